package sealer_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestAnArchiveIsToldThatNoSealerHasATable(t *testing.T) {
	w := running(t, 3)
	w.seals(5)
	for _, p := range append(w.followers(), w.leader()) {
		p.ForgetEpoch(2)
		p.spoil("tables/2", 20)
	}
	var err error
	p, answered := w.leader(), false
	p.Go(func() { _, err = p.Answer(wire.Archive(1), &wire.CutsRequest{Epoch: 2}) }, func() { answered = true })
	w.await("an answer", 10*time.Second, func() bool { return answered })
	if failure, ok := errors.AsType[*wire.Failure](err); !ok || failure.Code != wire.NotHeld {
		t.Errorf("got %#v, want NotHeld", err)
	}
}

func TestASealerPassesOnlyAnArchivesRequestForTheCharterOn(t *testing.T) {
	w := running(t, 3)
	w.seals(5)
	p, other := w.leader(), w.followers()[0]
	ask := func(p *process, from wire.Peer, request wire.Message) (signed *wire.SignedCharter, err error) {
		answered := false
		p.Go(func() { signed, err = wire.As[*wire.SignedCharter](p.Answer(from, request)) }, func() { answered = true })
		w.await("an answer", 10*time.Second, func() bool { return answered })
		return signed, err
	}
	relay := &wire.CharterRelay{To: other.Self, CharterRequest: wire.CharterRequest{Epoch: 2}}
	want, _ := ask(other, wire.Archive(1), &relay.CharterRequest)
	if got, err := ask(p, wire.Archive(1), relay); err != nil || !slices.Equal(got.Signatures, want.Signatures) {
		t.Errorf("got %+v and %v, want the other sealer's signature", got, err)
	}
	if _, err := ask(p, wire.Node(1), relay); err == nil {
		t.Error("a node's request was passed on")
	}
}
