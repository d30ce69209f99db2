package reshape

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/store"
)

func TestAQueuesWritesAreNarrow(t *testing.T) {
	params := scheme.Params{Shape: scheme.Shape{Top: []int{8}, Lower: []int{16, 16}}}
	s, err := store.Open(vfs.NewMem(), "store", store.Options{Params: params, PageRecords: 4})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	writes := func(each func(i int) (key int, deletes bool)) (list []wire.Write) {
		for i := range 256 {
			key, deletes := each(i)
			list = append(list, wire.Write{Key: fmt.Appendf(nil, "%04d", key), Delete: deletes})
		}
		return list
	}
	v, _, err := s.Apply(s.Empty(0, nil, nil), 1, writes(func(i int) (int, bool) { return i, false }))
	if err != nil {
		t.Fatal(err)
	}
	for want, each := range map[bool]func(int) (int, bool){
		true:  func(i int) (int, bool) { return i + i%2*1000, i%2 == 0 },
		false: func(i int) (int, bool) { return i, i%2 == 0 },
	} {
		batch := &replica.Batch{Body: wire.Batch{Action: &wire.Requests{Writes: writes(each)}}}
		if got := focusOf(v, batch).narrow; got != want {
			t.Errorf("got narrow %v, want %v", got, want)
		}
	}
}
