package client

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/testing/known"
	"github.com/shardroot/shardroot/verify"
)

func rightTime(epoch uint64) time.Time { return time.Unix(18e8+2*int64(epoch), 0) }

// misdating returns roots that are 2 s apart, of which those from first to last are out by an offset.
func misdating(first, last uint64, offset time.Duration) func(uint64) (*verify.SignedRoot, error) {
	return func(epoch uint64) (*verify.SignedRoot, error) {
		root := new(verify.SignedRoot)
		if root.Epoch, root.Time = epoch, rightTime(epoch); first <= epoch && epoch <= last {
			root.Time = root.Time.Add(offset)
		}
		return root, nil
	}
}

// searchBesideWrongClocks looks for each rightly dated root of 70, when those from first to last are out by an offset.
// mayRefuse allows that for a time which those clocks have passed too, unless their dates are still in the future.
func searchBesideWrongClocks(first, last uint64, offset time.Duration, mayRefuse bool) error {
	misdated := func(epoch uint64) bool { return first <= epoch && epoch <= last }
	fetch := misdating(first, last, offset)
	var steps []uint64
	from, to := rightTime(first-1), rightTime(last).Add(offset)
	if offset > 0 {
		steps = []uint64{last + 1}
	} else if from, to = rightTime(first).Add(offset), rightTime(last+1); offset < 0 && first > 1 {
		steps = []uint64{first}
	}
	for newest := last + 1; newest <= 70; newest++ {
		latest, _ := fetch(newest)
		possible := mayRefuse && !rightTime(first).Add(offset).After(latest.Time)
		for epoch := uint64(1); epoch < newest; epoch++ {
			at := rightTime(epoch).Add(time.Second)
			got, err := searchRoots(at, latest.Time, latest, survey{steps: steps}, fetch)
			if misdated(epoch) || misdated(epoch+1) || possible && at.After(from) && at.Before(to) && errors.Is(err, ErrAmbiguousTime) {
				continue
			} else if err != nil || got.Epoch != epoch {
				return errors.Join(fmt.Errorf("epoch %d of %d was not found, when %d to %d are %v out", epoch, newest, first, last, offset), err)
			}
		}
	}
	return nil
}

func eachWrongClock(t *testing.T, mayRefuse bool, offsets ...time.Duration) {
	for _, offset := range offsets {
		for _, wrong := range [][2]uint64{{1, 4}, {15, 15}, {15, 17}, {20, 45}} {
			if err := searchBesideWrongClocks(wrong[0], wrong[1], offset, mayRefuse); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestATimeIsFoundBesideMisdatedRoots(t *testing.T) {
	eachWrongClock(t, false, 0, time.Hour, -27*365*24*time.Hour)
}

func TestATimeThatTwoRootsHaveNeverLeadsToTheMisdatedOne(t *testing.T) {
	eachWrongClock(t, true, 6*time.Second, -6*time.Second, 20*time.Second, -20*time.Second, time.Minute, -time.Minute, -time.Hour)
}

// Sealing stops for two minutes after epoch 19, and from epoch 25 on the clocks are a minute behind.
func TestATimeInAnOutageThatTheClocksWereSetBackOverIsRefused(t *testing.T) {
	fetch := func(epoch uint64) (*verify.SignedRoot, error) {
		if epoch < 25 {
			return misdating(20, 24, 2*time.Minute)(epoch)
		}
		return misdating(25, 70, time.Minute)(epoch)
	}
	latest, _ := fetch(70)
	if got, err := searchRoots(rightTime(60), latest.Time.Add(time.Minute), latest, survey{steps: []uint64{25}}, fetch); !errors.Is(err, ErrAmbiguousTime) {
		t.Errorf("got %v and the error %v", got, err)
	}
}

func TestATimeAtWhichTheClocksWereWrongIsRefused(t *testing.T) {
	for offset, step := range map[time.Duration]uint64{time.Hour: 46, -time.Hour: 20} {
		fetch := misdating(20, 45, offset)
		latest, _ := fetch(70)
		if got, err := searchRoots(rightTime(30), latest.Time, latest, survey{steps: []uint64{step}}, fetch); !errors.Is(err, ErrAmbiguousTime) {
			t.Errorf("with clocks %v out: got %v and the error %v", offset, got, err)
		}
	}
}

// The clocks are out by one offset from epoch 20, by another from 40, and right from 150.
func TestNoTimeLeadsToAWrongRootAfterTheClocksWereWrongTwice(t *testing.T) {
	const reset = -27 * 365 * 24 * time.Hour
	for _, offsets := range [][2]time.Duration{{time.Hour, -2 * time.Minute}, {time.Hour, -20 * time.Second}, {time.Minute, 2 * time.Minute}, {reset, -20 * time.Second}} {
		fetch := func(epoch uint64) (*verify.SignedRoot, error) {
			if epoch < 40 {
				return misdating(20, 39, offsets[0])(epoch)
			}
			return misdating(40, 149, offsets[1])(epoch)
		}
		var steps []uint64
		for _, epoch := range []uint64{20, 40, 150} {
			before, _ := fetch(epoch - 1)
			if after, _ := fetch(epoch); after.Time.Before(before.Time) {
				steps = append(steps, epoch)
			}
		}
		latest, _ := fetch(300)
		for epoch := uint64(1); epoch < 40; epoch++ {
			got, err := searchRoots(rightTime(epoch).Add(time.Second), latest.Time, latest, survey{steps: steps}, fetch)
			if !errors.Is(err, ErrAmbiguousTime) && (err != nil || got.Epoch != epoch) {
				t.Errorf("%v out: got %v and %v for the time of epoch %d", offsets, got, err, epoch)
				break
			}
		}
	}
}

func TestATimeInASmallJumpIsRefused(t *testing.T) {
	for offset := 4 * time.Second; offset <= 14*time.Second; offset += time.Second {
		for _, c := range []struct {
			offset     time.Duration
			jump, step uint64
		}{{offset, 20, 46}, {-offset, 46, 20}} {
			fetch := misdating(20, 45, c.offset)
			latest, _ := fetch(70)
			after, _ := fetch(c.jump)
			if _, err := searchRoots(after.Time.Add(-time.Second), latest.Time, latest, survey{steps: []uint64{c.step}}, fetch); !errors.Is(err, ErrAmbiguousTime) {
				t.Errorf("with clocks %v out: got the error %v", c.offset, err)
			}
		}
	}
}

func TestATimeInAGapIsRefusedWhileTheClocksAreAhead(t *testing.T) {
	fetch := misdating(20, 70, time.Minute)
	latest, _ := fetch(70)
	if got, err := searchRoots(rightTime(30), rightTime(70), latest, survey{}, fetch); !errors.Is(err, ErrAmbiguousTime) {
		t.Errorf("after a jump: got %v and the error %v", got, err)
	}
	if got, err := searchRoots(rightTime(30), latest.Time, latest, survey{}, fetch); err != nil || got.Epoch != 19 {
		t.Errorf("after an outage: got %v and the error %v, want epoch 19", got, err)
	}
}

func TestALongEpochIsNoGapAmongOthersAsLong(t *testing.T) {
	fetch := func(epoch uint64) (*verify.SignedRoot, error) {
		root, err := misdating(20, 21, time.Minute)(epoch)
		root.Time = root.Time.Add(time.Duration(epoch) * 28 * time.Second)
		return root, err
	}
	latest, _ := fetch(70)
	want, _ := fetch(50)
	if got, err := searchRoots(want.Time, latest.Time, latest, survey{steps: []uint64{22}}, fetch); err != nil || got.Epoch != 50 {
		t.Errorf("got %v and the error %v, want epoch 50", got, err)
	}
}

// The clocks are 20 s ahead for 51 epochs. The same log has an outage at epoch 20 for its cause, if they fell behind later.
func TestATimeThatOnlyAMisdatedRootClaimsIsRefused(t *testing.T) {
	fetch := misdating(20, 70, 20*time.Second)
	latest, _ := fetch(100)
	var shown error
	if got, err := searchRoots(rightTime(50), latest.Time, latest, survey{steps: []uint64{71}}, fetch); err == nil && got.Epoch != 50 {
		shown = fmt.Errorf("got epoch %d for the time of epoch 50", got.Epoch)
	}
	known.Bug(t, "at-misses-the-root-after-clocks-step-back", shown)
}
