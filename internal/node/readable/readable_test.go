package readable

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/nodetest"
	"github.com/shardroot/shardroot/internal/node/store"
)

// A service notes the epochs that it is given, and how many it had at each offer.
type service struct {
	epochs    []uint64
	offeredAt []int
}

func (s *service) Offer(*store.Version)              { s.offeredAt = append(s.offeredAt, len(s.epochs)) }
func (*service) PublishHearsay([]*wire.Notice) error { return nil }

func (s *service) Publish(m *wire.Notice, _ []*store.Version) error {
	s.epochs = append(s.epochs, m.Epoch)
	return nil
}

func TestEpochsBecomeReadableInOrderAndOnlyTheNewestWait(t *testing.T) {
	n, got, published := nodetest.New(t), new(service), 0
	c := New(n.Env, n.Shards, 8, got, func() { published++ })
	for epoch := range uint64(20) {
		c.Publish(&wire.Notice{Epoch: epoch})
	}
	if !c.Behind() {
		t.Error("answers would leave before their epoch can be read")
	}
	n.Run()
	if want := []uint64{0, 12, 13, 14, 15, 16, 17, 18, 19}; !slices.Equal(got.epochs, want) || c.Behind() || published != 2 {
		t.Errorf("published %v in %d jobs, want %v in 2; behind: %v", got.epochs, published, want, c.Behind())
	}
}

func TestR10ReadersFindAProverOnlyWhileItsShardIsOpen(t *testing.T) {
	n := nodetest.New(t)
	c, s := New(n.Env, n.Shards, 8, new(service), nil), n.Serve(nodetest.State(3, 2))
	s.Prover = new(commitment.Prover)
	if c.KeepTerms(s); c.Terms(3) != s.Prover {
		t.Error("its terms are not kept before it is open")
	}
	before := c.Prover(3)
	c.Open(s)
	open := c.Prover(3)
	if c.Close(s); before != nil || open != s.Prover || c.Prover(3) != nil || c.Prover(8) != nil {
		t.Errorf("got %p before, %p while open and %p after, want only %p while open", before, open, c.Prover(3), s.Prover)
	}
}

// A replica that is a moment late with a sealed batch finishes while the epoch is on its way to the read path.
func TestAStateThatComesWhileItsEpochIsBeingPublishedIsServed(t *testing.T) {
	n, got := nodetest.New(t), new(service)
	c, s := New(n.Env, n.Shards, 8, got, func() {}), n.Serve(nodetest.State(3, 2))
	held, ahead := *s.State(), *s.State()
	ahead.Cut.Seq++
	s.SetState(&ahead, n.Session.Epoch())
	c.Publish(&wire.Notice{Epoch: 5, Shards: []wire.SealedShard{{ShardState: ahead}}})
	s.SetState(&held, n.Session.Epoch()) // It has the sealed cut again.
	c.Offer(s)
	if n.Run(); !slices.Contains(got.offeredAt, 1) {
		t.Errorf("the state was offered after %v epochs had been published, want once after 1", got.offeredAt)
	}
}
