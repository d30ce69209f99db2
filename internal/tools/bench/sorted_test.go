package bench

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/verify"
)

func TestASortedPreloadIsFoundFromItsKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, spec := range []Spec{
		{Records: 5000, Parts: 1},
		{Records: 70_001, Part: 2, Parts: 3, Prefix: []byte("m/")},
		{Records: 2*sweeps*maxStretch + 999, Part: 1, Parts: 2},
	} {
		spec.Seed, spec.Sorted, spec.Lanes, spec.Keys = 1, true, 1, RandomKeys(spec.Prefix, 32)
		load := spec.Registry()
		all := opsOf(load.Preload)
		some := func() []byte { return all[random.IntN(len(all))].Key }
		one, short := some(), some()[:len(spec.Prefix)+1]
		for _, span := range [][2][]byte{
			{one, one}, {short, slices.Concat(short, []byte{0x80})}, {nil, slices.Concat(spec.Prefix, []byte{1})},
			{slices.Concat(spec.Prefix, []byte{0xff}), nil}, {[]byte("m/\xfe"), []byte("n")},
		} {
			found, want := map[string]Op{}, 0
			near := opsOf(load.PreloadNear(func(yield func(_, _ []byte) bool) { _ = yield(span[0], span[1]) && yield(one, one) }))
			for _, op := range near {
				found[string(op.Key)] = op
			}
			for _, op := range all {
				if bytes.Compare(op.Key, span[0]) >= 0 && (span[1] == nil || bytes.Compare(op.Key, span[1]) <= 0) {
					if want++; found[string(op.Key)].ValueSeed != op.ValueSeed {
						t.Fatalf("%d records: %x is not found in %x", spec.Records, op.Key, span)
					}
				}
			}
			if len(near) > want+3 {
				t.Errorf("%d records: found %d in %x, which has %d", spec.Records, len(near), span, want)
			}
		}
	}
}

func TestASortedPreloadIsJudgedWithoutAPassOverIt(t *testing.T) {
	spec := Spec{
		Seed: 1, Records: 3_000_000_000, ValueBytes: 20, Duration: time.Second, ReadRate: 1000,
		Keys: RandomKeys(nil, 32), Sorted: true, Part: 4, Parts: 12, Lanes: 1,
	}
	load, r := spec.Registry(), &runner{ledger: newLedger()}
	ops := opsOf(load.Run)
	r.ledger.saw(ops[slices.IndexFunc(ops, func(op Op) bool { return op.Kind == Get })].Key, nil, false, 6)
	r.ledger.sawSegment(&client.Segment{
		Question: verify.Question{Start: spec.preloaded(200_000_002), End: spec.preloaded(199_999_999)},
		Range:    verify.Range{Complete: true, Records: []verify.Record{{Key: spec.preloaded(200_000_001), Value: []byte("other")}}},
		Basis:    client.Basis{Epoch: 6},
	})
	if got, _ := r.wrongAnswers(load); got != 4 {
		t.Errorf("got %d wrong answers, want one lost, one changed and two omitted", got)
	}
	if got := lastWrites(load.PreloadEnds); len(got) != preloadLanes {
		t.Errorf("the preload ends with %d writes, want one for each lane", len(got))
	}
}

func TestThePreloadsEndsAreItsLastWrites(t *testing.T) {
	for _, records := range []int{1, 17, 5000, 33_333} {
		load := (&Spec{Seed: 1, Records: records, Keys: RandomKeys(nil, 32), Parts: 1, Lanes: 1}).Registry()
		got, want := lastWrites(load.PreloadEnds), lastWrites(load.Preload)
		byKey := func(a, b client.Write) int { return bytes.Compare(a.Key, b.Key) }
		slices.SortFunc(got, byKey)
		if slices.SortFunc(want, byKey); slices.CompareFunc(got, want, byKey) != 0 {
			t.Errorf("%d records: got %d last writes that are not the %d wanted", records, len(got), len(want))
		}
	}
}
