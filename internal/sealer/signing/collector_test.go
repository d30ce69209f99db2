package signing_test

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/ledger/ledgertest"
	"github.com/shardroot/shardroot/internal/sealer/signing"
	"github.com/shardroot/shardroot/verify"
)

// collectors returns one for each sealer of r, which has signed r's newest epoch.
func collectors(r *ledgertest.Registry) (all []*signing.Collector) {
	for _, private := range r.Signers {
		c := signing.New(signing.Signer{Key: func() *verify.RegistryKey { return r.Key }, Private: private})
		c.Sign(r.Head, nil, 0)
		all = append(all, c)
	}
	return all
}

func signature(w signing.Work) *wire.RootSignature { return w.Broadcast.(*wire.RootSignature) }

func TestOnlyAMajorityOfGoodSignaturesMakesARoot(t *testing.T) {
	r := ledgertest.New(t)
	c, head := collectors(r), r.Seal().Head
	own, other := signature(c[0].Sign(head, nil, 0)), signature(c[1].Sign(head, nil, 0))
	forged := *other
	forged.Signature.Bytes[0]++
	for _, m := range []*wire.RootSignature{own, &forged} {
		if c[0].Hear(m, 0).Signed != nil || c[0].SignedRoot(head.Epoch) != nil {
			t.Fatalf("%+v has completed a root", m)
		}
	}
	if w := c[0].Hear(other, 0); w.Signed == nil || w.Err != nil {
		t.Fatalf("a second signature gives %+v, want a signed root", w)
	}
	if root, err := r.Key.CheckSignedRoot(c[0].SignedRoot(head.Epoch)); err != nil || root.Root != head.Root {
		t.Errorf("the signed root is %+v, %v", root, err)
	}
	if c[0].Hear(signature(c[2].Sign(head, nil, 0)), 0).Signed != nil {
		t.Error("the root was completed twice")
	}
}

func TestEarlySignaturesCountOnlyForNearEpochs(t *testing.T) {
	r := ledgertest.New(t)
	c := collectors(r)
	var states []*ledger.State
	for range signing.Epochs + 1 {
		states = append(states, r.Seal())
		c[0].Hear(signature(c[1].Sign(r.Head, nil, 0)), 0)
	}
	for _, state := range states {
		if got, want := c[0].Sign(state.Head, nil, 0).Signed != nil, state.Epoch <= signing.Epochs; got != want {
			t.Errorf("epoch %d is signed at once: %v, want %v", state.Epoch, got, want)
		}
	}
	if c[0].Head(0) != nil {
		t.Error("an old epoch's tally is kept")
	}
}

func TestAnAskerIsGivenEverySignatureAtHand(t *testing.T) {
	c := collectors(ledgertest.New(t))
	if w := c[0].Tick(time.Millisecond); w.Broadcast != nil {
		t.Error("it asks before the others could have signed")
	}
	c[1].Hear(signature(c[2].Tick(time.Second)), time.Second)
	replies := c[1].Hear(signature(c[0].Tick(time.Second)), time.Second).Replies
	if len(replies) != 2 || c[0].Waited(time.Second) != time.Second {
		t.Fatalf("it gets %d replies after a wait of %v, want 2 after 1s", len(replies), c[0].Waited(time.Second))
	}
	c[0].Hear(replies[1].(*wire.RootSignature), time.Second)
	if c[0].Waited(time.Minute) != 0 || c[0].Tick(time.Minute).Broadcast != nil {
		t.Error("it still waits with a majority's signatures")
	}
}

func TestAnEpochIsWholeOnlyOnceItsStatementIsSignedToo(t *testing.T) {
	r := ledgertest.New(t)
	c, state := collectors(r), r.Seal()
	early := signature(c[1].Sign(state.Head, state.Stated(), 0))
	other := state.Stated()
	other.WindowStart++
	ofAnother := signature(c[2].Sign(state.Head, other, 0))
	c[0].Sign(state.Head, state.Stated(), 0)
	if w := c[0].Hear(ofAnother, 0); w.Signed == nil || w.Whole {
		t.Fatalf("the signature of another statement gives %+v, want only the root", w)
	}
	if _, whole := c[0].Statement(state.Epoch); whole || c[0].Waited(time.Second) == 0 {
		t.Fatal("nothing is awaited")
	}
	for _, reply := range c[1].Hear(signature(c[0].Tick(time.Second)), time.Second).Replies {
		c[0].Hear(reply.(*wire.RootSignature), time.Second)
	}
	s, whole := c[0].Statement(state.Epoch)
	if _, err := r.Key.CheckStatement(s.Signed); !whole || err != nil || c[0].Hear(early, 0).Whole {
		t.Errorf("after asking: whole is %v, and the statement gives %v", whole, err)
	}
}
