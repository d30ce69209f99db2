package protocol

import (
	"flag"
	"reflect"
	"testing"
)

var (
	runs       = flag.Uint64("runs", 500, "runs of the design")
	flawsRuns  = flag.Uint64("flaw-runs", 1000, "runs of each weakened variant")
	countFlaws = flag.Bool("count-flaws", false, "go on after a variant has been caught")
)

func TestTheDesignHolds(t *testing.T) {
	var total Stats
	for seed := range *runs {
		violation, stats := Run(seed, None)
		if violation != "" {
			t.Fatalf("seed %d: %s", seed, violation)
		}
		for i, sum := 0, reflect.ValueOf(&total).Elem(); i < sum.NumField(); i++ {
			sum.Field(i).SetInt(sum.Field(i).Int() + reflect.ValueOf(stats).Field(i).Int())
		}
	}
	t.Logf("%d runs: %+v", *runs, total)
}

func TestEachWeakenedVariantFails(t *testing.T) {
	for _, flaw := range Flaws {
		caught, first := 0, ""
		for seed := range *flawsRuns {
			if violation, _ := Run(seed, flaw); violation != "" {
				if caught++; first == "" {
					first = violation
				}
				if !*countFlaws {
					break
				}
			}
		}
		if t.Logf("%4d of %d  %s  =>  %s", caught, *flawsRuns, flaw, first); caught == 0 {
			t.Errorf("not caught: %s", flaw)
		}
	}
}
