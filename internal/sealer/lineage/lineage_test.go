package lineage_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/lineage"
)

const keys = 40

func key(i int) []byte { return []byte{byte(1 + i)} }

// A world splits and merges shards at random, and records who had each key at each epoch. Shard n is on node n+1.
type world struct {
	ledger.State
	owners [][keys]uint32
}

func newWorld() *world {
	w := &world{State: ledger.State{WindowEpochs: 20}}
	w.add(nil, nil)
	w.record()
	return w
}

func (w *world) add(lo, hi []byte) {
	s := &ledger.Shard{ShardState: wire.ShardState{Shard: uint32(len(w.Shards)), Lo: lo, Hi: hi, Members: []wire.Peer{wire.Node(len(w.Shards) + 1)}}}
	s.FirstEpoch, w.Shards = w.Epoch, append(w.Shards, s)
}

func (w *world) owner(key []byte) *ledger.Shard {
	return w.Shards[slices.IndexFunc(w.Shards, func(s *ledger.Shard) bool { return s.InRoot() && s.Covers(key) })]
}

func (w *world) record() {
	var now [keys]uint32
	for i := range now {
		now[i] = w.owner(key(i)).Shard
	}
	w.owners = append(w.owners, now)
}

func (w *world) step(r *rand.Rand) {
	w.Epoch++
	at := key(r.IntN(keys))
	switch s := w.owner(at); {
	case r.IntN(5) < 3 && !bytes.Equal(s.Lo, at):
		w.add(at, s.Hi)
		s.Hi = at
	case len(s.Hi) > 0:
		right := w.owner(s.Hi)
		s.Hi, right.AbsorbedEpoch = right.Hi, w.Epoch
	}
	if r.IntN(25) == 0 {
		w.Pins = append(w.Pins, w.Epoch)
	}
	w.record()
}

func TestAKeysHoldersNameItsFormerOnesAtEveryProvableEpoch(t *testing.T) {
	for seed := range uint64(30) {
		w, r := newWorld(), rand.New(rand.NewPCG(seed, 0))
		for range 100 {
			w.step(r)
			all := lineage.Of(&w.State)
			for epoch, owners := range w.owners {
				for i := 0; i < keys && w.Provable(uint64(epoch)); i++ {
					now := w.owner(key(i))
					var want []wire.Peer
					if owners[i] != now.Shard {
						want = w.Shards[owners[i]].Members
					}
					if got := all[now.Shard].Holders(now.Shard, key(i), uint64(epoch)); !slices.Equal(got, want) {
						t.Fatalf("seed %d, at epoch %d: key %d was with %v in epoch %d, want %v", seed, w.Epoch, i, got, epoch, want)
					}
				}
			}
		}
	}
}

func TestALineageEndsWithItsLastProvableEpoch(t *testing.T) {
	w := newWorld()
	w.Epoch = 5
	w.Shards[0].Hi = key(3)
	w.add(key(3), nil)
	w.Shards[0].Leaving, w.Shards[0].Left = []wire.Peer{7, 8}, []wire.Mark{{Epoch: 2}, {Epoch: 9}}
	w.Epoch = 10
	if got, want := lineage.Of(&w.State)[1].Holders(1, key(4), 3), []wire.Peer{1, 8}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v: the members, and who left after that epoch", got, want)
	}
	w.Epoch = 5 + w.WindowEpochs
	if got := lineage.Of(&w.State); len(got) != 0 {
		t.Errorf("got %v once the split has left the window, want nothing", got)
	}
}
