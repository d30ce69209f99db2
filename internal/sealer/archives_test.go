package sealer_test

import (
	"errors"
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
