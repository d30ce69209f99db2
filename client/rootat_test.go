package client_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// These tests are of how a client comes by the steps. Package dates has those of the search itself.

// sealEach adds the epochs up to last at an interval from now, each dated wrongly by its offset. It lists the steps
// as the sealers would, but a drift of at most a second an epoch goes unseen. It returns the right dates.
func (f *fake) sealEach(interval time.Duration, last int, offset func(epoch int) time.Duration) (dated func(epoch int) time.Time) {
	start := f.states[1].signed.Time
	dated = func(epoch int) time.Time { return start.Add(time.Duration(epoch-1) * interval) }
	for epoch := 2; epoch <= last; epoch++ {
		step := verify.ClockStep{Epoch: uint64(epoch), Before: f.states[epoch-1].signed.Time, After: dated(epoch).Add(offset(epoch)), Timed: true, Took: interval}
		if step.By().Abs() > time.Second {
			f.steps = append(f.steps, step)
		}
		f.clock = func() time.Time { return step.After }
		f.put(nil)
	}
	return dated
}

func outBy(offset time.Duration, first, last int) func(int) time.Duration {
	return func(epoch int) time.Duration {
		if first <= epoch && epoch <= last {
			return offset
		}
		return 0
	}
}

// newMisdatedFake has 80 epochs. Those from 20 to 45 are dated a minute ahead, so they have the times of 50 to 75 too.
func newMisdatedFake(t *testing.T) (f *fake, dated func(epoch int) time.Time) {
	f = newFake(t, nil)
	return f, f.sealEach(2*time.Second, 80, outBy(time.Minute, 20, 45))
}

// patientClient takes a root of any date for the latest, and waits for any node that will answer.
func (f *fake) patientClient() *client.Client {
	return f.client(client.Options{ReadTimeout: time.Hour, MaxRootAge: -1})
}

// notFinding is the fault of a node that finds nothing for some requests.
func notFinding(lacks func(*http.Request) bool) faults {
	return faults{intercept: func(r *http.Request) *httpwire.Error {
		if lacks(r) {
			return httpwire.Errorf(httpwire.NotFound, "no")
		}
		return nil
	}}
}

func lackingRoots(epochs ...string) faults {
	return notFinding(func(r *http.Request) bool { return slices.Contains(epochs, r.URL.Query().Get("epoch")) })
}

// The first node that is asked for the statement never answers, and no request times out before the search does.
func TestASearchByTimeGoesPastANodeThatHangs(t *testing.T) {
	f, dated := newMisdatedFake(t)
	var first sync.Once
	for _, n := range f.nodes {
		n.set(notFinding(func(r *http.Request) bool {
			if r.URL.Path == httpwire.PathAnnex {
				first.Do(func() { n.set(faults{stall: r.URL.Path}) })
			}
			return false
		}))
	}
	if root, err := f.client(client.Options{ReadTimeout: time.Hour}).RootAt(t.Context(), dated(10).Add(time.Second)); err != nil || root.Epoch != 10 {
		t.Errorf("got %v and %v for epoch 10", root, err)
	}
}

// The first root comes from a node that has heard of nothing since epoch 45.
func TestANodeThatIsCutOffHidesNoStepBack(t *testing.T) {
	f, dated := newMisdatedFake(t)
	for _, seeds := range []int{4, 1} {
		f.config.Seeds = f.config.Seeds[:seeds]
		var first sync.Once
		for _, n := range f.nodes {
			n.set(notFinding(func(*http.Request) bool {
				first.Do(func() { n.set(faults{lag: 35}) })
				return false
			}))
		}
		c := f.client(client.Options{ReadTimeout: time.Hour})
		if root, err := c.RootAt(t.Context(), dated(55).Add(time.Second)); !errors.Is(err, client.ErrAmbiguousTime) {
			t.Errorf("with %d seeds: got %v and %v for a time that two roots have", seeds, root, err)
		}
		if root, err := c.RootAt(t.Context(), dated(10).Add(time.Second)); err != nil || root.Epoch != 10 {
			t.Errorf("with %d seeds: got %v and %v for epoch 10", seeds, root, err)
		}
	}
}

func TestASearchByTimeNeedsNoTiles(t *testing.T) {
	f, dated := newMisdatedFake(t)
	f.setAll(notFinding(func(r *http.Request) bool { return strings.Contains(r.URL.Path, httpwire.PathTiles) }))
	reader := f.client(client.Options{})
	if root, err := reader.RootAt(t.Context(), dated(10).Add(time.Second)); err != nil || root.Epoch != 10 {
		t.Errorf("got %v and %v for epoch 10", root, err)
	}
	if root, err := reader.RootAt(t.Context(), dated(55).Add(time.Second)); !errors.Is(err, client.ErrAmbiguousTime) {
		t.Errorf("got %v and %v for a time that two roots have", root, err)
	}
}

func TestASearchByTimeDoesWithoutAnOldRoot(t *testing.T) {
	f := newFake(t, nil)
	dated := f.sealEach(time.Minute, 40, outBy(0, 0, 0))
	for _, lost := range []string{"1", "20", "24", "29", "32", "38"} {
		f.setAll(lackingRoots(lost))
		if root, err := f.patientClient().RootAt(t.Context(), dated(30)); err != nil || root.Epoch != 30 {
			t.Errorf("without root %s: got %v and %v, want epoch 30", lost, root, err)
		}
	}
}

// From the root that is lost, the clocks are behind.
func TestALostRootHidesNoStepBack(t *testing.T) {
	f := newFake(t, nil)
	dated := f.sealEach(time.Minute, 60, outBy(-15*time.Minute, 20, 50))
	f.setAll(lackingRoots("20"))
	// The first time is rightly dated and has a second root, and the clocks jumped over the other.
	for _, epoch := range []int{10, 45} {
		if root, err := f.patientClient().RootAt(t.Context(), dated(epoch)); !errors.Is(err, client.ErrAmbiguousTime) {
			t.Errorf("got %v and %v for the time of epoch %d", root, err, epoch)
		}
	}
}

// The clocks are ahead for some time, and are set right after the last epoch that any node in reach has.
// The same log is that of clocks which were behind at first, so the times before the step are in doubt too.
func TestNodesThatAreAllCutOffHideNoStepBack(t *testing.T) {
	for _, c := range []struct{ aheadFrom, epoch int }{{40, 10}, {40, 55}, {10, 55}} {
		f := newFake(t, nil)
		dated := f.sealEach(time.Minute, 60, outBy(20*time.Minute, c.aheadFrom, 45))
		cutOff := notFinding(func(r *http.Request) bool { return r.URL.Query().Get("min_epoch") == "46" })
		cutOff.lag = 15
		f.setAll(cutOff)
		if root, err := f.patientClient().RootAt(t.Context(), dated(c.epoch)); !errors.Is(err, client.ErrAmbiguousTime) {
			t.Errorf("%+v: got %v and %v", c, root, err)
		}
	}
}

// searchLately looks for the time of epoch 20, a minute ago, in a log whose dates rise by an hour after epoch 10.
// The log goes on with a root that is dated so far from now. It returns an error unless that epoch is found.
func searchLately(t *testing.T, isOutage bool, skew time.Duration) error {
	f := newFake(t, nil)
	f.states[1].signed.Time = f.states[1].signed.Time.Add(-time.Hour - time.Minute)
	dated := f.sealEach(time.Second, 30, outBy(time.Hour, 11, 30))
	if isOutage {
		f.steps[0].Timed, f.steps[0].Took = false, 0
	}
	f.clock = func() time.Time { return time.Now().Add(skew) }
	var once sync.Once
	f.setAll(notFinding(func(r *http.Request) bool {
		if r.URL.Query().Get("min_epoch") == "31" {
			once.Do(func() { f.put(nil) })
		}
		return false
	}))
	root, err := f.patientClient().RootAt(t.Context(), dated(20).Add(time.Hour))
	if err == nil && root.Epoch != 20 {
		t.Errorf("got epoch %d, want 20", root.Epoch)
	}
	return err
}

func TestAnOutageNeedsNoNewRootAndNoRightClock(t *testing.T) {
	if err := searchLately(t, true, -20*time.Second); err != nil {
		t.Error(err)
	}
}

func TestANewRootShowsThatAJumpWasNotUndone(t *testing.T) {
	if err := searchLately(t, false, 0); err != nil {
		t.Error(err)
	}
}

// The next root may be the last of another node that is cut off.
func TestARootThatIsNotDatedAboutNowShowsNoCurrentLog(t *testing.T) {
	if err := searchLately(t, false, -20*time.Second); !errors.Is(err, client.ErrAmbiguousTime) {
		t.Errorf("got %v, want a refusal", err)
	}
}

func TestNoNodeCanHideAStep(t *testing.T) {
	f, dated := newMisdatedFake(t)
	whole, old := f.annexed(f.history, 80), f.annexed(f.history, 19)
	stepless := must(verify.ParseStatement(whole.Statement))
	stepless.Annex = must(verify.ParseStatement(old.Statement)).Annex
	for name, lie := range map[string]*httpwire.Annexed{
		"a statement from before the steps":    old,
		"an annex from before the steps":       {Statement: whole.Statement, Annex: old.Annex},
		"a statement that names such an annex": {Statement: stepless.Bytes(), Annex: old.Annex},
		"no annex":                             {Statement: whole.Statement},
	} {
		liar := faults{pass: func(w http.ResponseWriter, r *http.Request, body []byte) {
			if r.URL.Path == httpwire.PathAnnex {
				body = codec.Append(nil, lie)
			}
			_, _ = w.Write(body)
		}}
		search := func(epoch int) error {
			root, err := f.client(client.Options{}).RootAt(t.Context(), dated(epoch).Add(time.Second))
			if err == nil && root.Epoch != uint64(epoch) {
				return fmt.Errorf("got epoch %d", root.Epoch)
			}
			return err
		}
		f.setAll(liar)
		if err := search(55); !errors.Is(err, client.ErrBadProof) && !errors.Is(err, client.ErrStale) {
			t.Errorf("%s, from every node: got %v", name, err)
		}
		f.nodes[3].set(faults{})
		if right, twice := search(10), search(55); right != nil || !errors.Is(twice, client.ErrAmbiguousTime) {
			t.Errorf("%s, from all nodes but one: got %v and %v", name, right, twice)
		}
	}
}
