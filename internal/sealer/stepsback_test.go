package sealer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestEverySealerTellsWhereTheTimesSteppedBack(t *testing.T) {
	w := agreeing(t)
	var want []uint64
	check := func(p *process) {
		t.Helper()
		got, err := wire.As[*wire.StepsBack](p.Answer(wire.Sealer(1), &wire.StepsBackRequest{}))
		if err != nil || !slices.Equal(got.Epochs, want) {
			t.Errorf("%v tells %v, %v; want %v", p.ID, got, err, want)
		}
	}
	for range 2 {
		for _, p := range w.sealers {
			p.Skew -= time.Minute
		}
		before := w.newestDate
		w.await("a step back", 5*interval, func() bool { return w.newestDate.Before(before) })
		want = append(want, w.newest)
		w.run(interval / 10)
		check(w.leader())
		w.seals(3)
	}
	killAll(w.sealers...)
	w.sealers[0].wipe()
	startAll(w.sealers...)
	w.seals(4)
	for _, p := range w.sealers {
		check(p)
	}
}
