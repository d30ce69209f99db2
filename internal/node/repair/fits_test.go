package repair

import (
	"errors"
	"fmt"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

func TestALargePageIsWeighedAsItComes(t *testing.T) {
	const records = 6000
	open := func() node { return newNodeOf(t, nil, []int{8, 8}, records, 64<<20) }
	source, empty := open(), open()
	writes := make([]wire.Write, records)
	for i := range writes {
		writes[i] = wire.Write{Key: fmt.Appendf(nil, "\x01%01000d", i), Value: []byte("v")}
	}
	sealed, tooLarge, replies := source.seal(0, writes), errors.New("too large"), 0
	target := Target{Seq: sealed.Seq(), Fits: func(_ *store.Version, pageBytes int64) error {
		if pageBytes > replyBytes*3/2 {
			return tooLarge
		}
		return nil
	}}
	target.Lo, target.Hi = sealed.Range()
	_, err := Run(empty.Store, target, func(commitment.Vector) error { return nil }, source.peer(func(m wire.Message) error {
		if _, ok := m.(*wire.RepairRecords); ok {
			replies++
		}
		return nil
	}))
	if !errors.Is(err, tooLarge) || replies != 2 {
		t.Errorf("got %v after %d replies of records, want %v after 2", err, replies, tooLarge)
	}
}
