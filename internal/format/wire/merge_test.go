package wire

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/codec"
)

func TestAMergeThatNoShardCouldGiveIsRefused(t *testing.T) {
	for name, spoil := range map[string]func(*Merge){
		"":                      func(*Merge) {},
		"no page":               func(m *Merge) { m.Pages = nil },
		"two pages in one slot": func(m *Merge) { m.Pages[1].Slot = 0 },
		"pages out of order":    func(m *Merge) { m.Pages[1].Lo = []byte("z") },
		"a key twice":           func(m *Merge) { m.Pages[0].Records[1].Key = []byte("b") },
		"a key in another page": func(m *Merge) { m.Pages[0].Records[1].Key = []byte("m") },
		"an overlong value":     func(m *Merge) { m.Pages[0].Records[1].Value = make([]byte, MaxValueBytes+1) },
	} {
		records := []WholeRecord{{Key: []byte("b")}, {Key: []byte("c")}}
		m := &Merge{1, []byte("t"), Contents{[]WholePage{{0, []byte("a"), records}, {1, []byte("m"), nil}}}, false}
		spoil(m)
		if err := codec.Decode(codec.Append(nil, m), new(Merge)); (err == nil) != (name == "") {
			t.Errorf("%q: got %v", name, err)
		}
	}
}
