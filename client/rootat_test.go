package client

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/testing/known"
	"github.com/shardroot/shardroot/verify"
)

// misdating returns roots that are 2 s apart, of which those from first to last are out by an offset.
func misdating(first, last uint64, offset time.Duration) func(uint64) (*verify.SignedRoot, error) {
	return func(epoch uint64) (*verify.SignedRoot, error) {
		root := new(verify.SignedRoot)
		if root.Epoch, root.Time = epoch, time.Unix(1e9+2*int64(epoch), 0); first <= epoch && epoch <= last {
			root.Time = root.Time.Add(offset)
		}
		return root, nil
	}
}

// searchBesideWrongClocks looks for each rightly dated root of 70, when those from first to last are out by an offset.
// It may be refused only if a misdated root has the same time. told says whether some node names the step back.
func searchBesideWrongClocks(first, last uint64, offset time.Duration, told bool) error {
	misdated := func(epoch uint64) bool { return first <= epoch && epoch <= last }
	fetch := misdating(first, last, offset)
	var steps [][]uint64
	if lie := []uint64{7, 1 << 40}; told && offset > 0 {
		steps = [][]uint64{lie, {last + 1}}
	} else if told {
		steps = [][]uint64{{first}, lie}
	}
	for newest := last + 1; newest <= 70; newest++ {
		latest, _ := fetch(newest)
		for epoch := uint64(1); epoch < newest; epoch++ {
			want, _ := fetch(epoch)
			got, err := searchRoots(want.Time.Add(time.Second), latest, steps, fetch)
			if misdated(epoch) || misdated(epoch+1) || misdated(epoch-uint64(offset/(2*time.Second))) && errors.Is(err, ErrAmbiguousTime) {
				continue
			} else if err != nil || got.Epoch != epoch {
				return errors.Join(fmt.Errorf("epoch %d of %d was not found, when %d to %d are %v out", epoch, newest, first, last, offset), err)
			}
		}
	}
	return nil
}

func eachWrongClock(t *testing.T, told bool, offsets ...time.Duration) {
	for _, offset := range offsets {
		for _, wrong := range [][2]uint64{{1, 4}, {15, 15}, {15, 17}, {20, 45}} {
			if err := searchBesideWrongClocks(wrong[0], wrong[1], offset, told); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestATimeIsFoundBesideMisdatedRoots(t *testing.T) {
	eachWrongClock(t, false, 0, time.Hour, -time.Hour)
	eachWrongClock(t, true, 0, time.Hour, -time.Hour)
}

func TestATimeThatTwoRootsHaveNeverLeadsToTheMisdatedOne(t *testing.T) {
	eachWrongClock(t, true, 6*time.Second, -6*time.Second, 20*time.Second, -20*time.Second, time.Minute, -time.Minute)
}

func TestAStepBackIsSeenThoughNoNodeNamesIt(t *testing.T) {
	known.Bug(t, "at-misses-the-root-after-clocks-step-back", searchBesideWrongClocks(20, 45, time.Minute, false))
}

func TestATimeAtWhichTheClocksWereWrongIsRefused(t *testing.T) {
	for offset, step := range map[time.Duration]uint64{time.Hour: 46, -time.Hour: 20} {
		fetch := misdating(20, 45, offset)
		latest, _ := fetch(70)
		if got, err := searchRoots(time.Unix(1e9+2*30, 0), latest, [][]uint64{{step}}, fetch); !errors.Is(err, ErrAmbiguousTime) {
			t.Errorf("with clocks %v out: got %v and the error %v", offset, got, err)
		}
	}
}
