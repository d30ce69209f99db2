package sealer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

func TestEverySealerTellsWhereTheTimesSteppedBack(t *testing.T) {
	w := agreeing(t)
	var want []uint64
	check := func(p *process) {
		t.Helper()
		got := askInAJob[*wire.StepsBack](p, &wire.StepsBackRequest{})
		if !slices.Equal(got.Epochs, want) {
			t.Fatalf("%v tells %v, want %v", p.ID, got.Epochs, want)
		}
		var signatures []verify.Signature
		for _, signature := range got.Signatures {
			signatures = append(signatures, verify.Signature(signature))
		}
		key, _ := verify.ParseRegistryKey(p.State().RegistryKey)
		steps := rootlog.StepsBack{Through: got.Through, Epochs: got.Epochs}
		if !steps.Signed(key, signatures) || steps.Signed(key, []verify.Signature{signatures[0], signatures[0]}) {
			t.Errorf("%v gives too few signatures, or one is enough", p.ID)
		}
	}
	for range 2 {
		for _, p := range w.sealers {
			p.Skew -= time.Minute
		}
		before := w.newestDate
		w.await("a step back", 5*interval, func() bool { return w.newestDate.Before(before) })
		want = append(want, w.newest)
		w.seals(1)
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
	w.followers()[0].kill()
	w.seals(2)
	check(w.leader())
}
