package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"filippo.io/torchwood"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/testing/known"
)

func rawReply(data []byte) codec.Walker { return codec.Func(func(c *codec.C) { c.Fixed(data) }) }

func (h *history) tile(path string) codec.Walker {
	tile := must(torchwood.ParseTilePath(path[1:]))
	if tile.L >= 0 {
		return rawReply(must(tlog.ReadTileData(tile, h.log)))
	}
	var data []byte
	for _, s := range h.states[tile.N<<tile.H:][:tile.W] {
		data = must(torchwood.AppendTileEntry(data, s.signed.Leaf()))
	}
	return rawReply(data)
}

// newMisdatedFake has 80 epochs. Those from 20 to 45 are dated a minute ahead, so they have the times of 50 to 75 too.
func newMisdatedFake(t *testing.T) (f *fake, dated func(epoch int) time.Time) {
	f = newFake(t, nil)
	start := time.Now()
	dated = func(epoch int) time.Time { return start.Add(time.Duration(epoch) * 2 * time.Second) }
	for epoch := 2; epoch <= 80; epoch++ {
		if f.clock = func() time.Time { return dated(epoch) }; 20 <= epoch && epoch <= 45 {
			f.clock = func() time.Time { return dated(epoch + 30) }
		}
		f.put(nil)
	}
	return f, dated
}

func isOfTile(r *http.Request) bool { return strings.Contains(r.URL.Path, httpwire.PathTiles) }

// notFinding is the fault of a node that finds nothing for some requests.
func notFinding(lacks func(*http.Request) bool) faults {
	return faults{intercept: func(r *http.Request) *httpwire.Error {
		if lacks(r) {
			return httpwire.Errorf(httpwire.NotFound, "no")
		}
		return nil
	}}
}

func TestASearchByTimeNeedsNoTiles(t *testing.T) {
	f, dated := newMisdatedFake(t)
	f.setAll(notFinding(isOfTile))
	reader := f.client(client.Options{})
	if root, err := reader.RootAt(t.Context(), dated(10).Add(time.Second)); err != nil || root.Epoch != 10 {
		t.Errorf("got %v and %v for epoch 10", root, err)
	}
	if root, err := reader.RootAt(t.Context(), dated(55).Add(time.Second)); !errors.Is(err, client.ErrAmbiguousTime) {
		t.Errorf("got %v and %v for a time that two roots have", root, err)
	}
}

// The first node that is asked for a tile never answers, and no request times out before the search does.
func TestASearchByTimeGoesPastANodeThatHangs(t *testing.T) {
	f, dated := newMisdatedFake(t)
	var first sync.Once
	for _, n := range f.nodes {
		n.set(notFinding(func(r *http.Request) bool {
			if isOfTile(r) {
				first.Do(func() { n.set(faults{stall: r.URL.Path}) })
			}
			return false
		}))
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if root, err := f.client(client.Options{ReadTimeout: time.Hour}).RootAt(ctx, dated(10).Add(time.Second)); err != nil || root.Epoch != 10 {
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
		if root, err := f.client(client.Options{ReadTimeout: time.Hour}).RootAt(t.Context(), dated(55).Add(time.Second)); !errors.Is(err, client.ErrAmbiguousTime) {
			t.Errorf("with %d seeds: got %v and %v for a time that two roots have", seeds, root, err)
		}
	}
}

func TestASearchByTimeDoesWithoutAnOldRoot(t *testing.T) {
	f := newFake(t, nil)
	dated := f.sealEach(time.Minute, 40, func(int) time.Duration { return 0 })
	search := func(list []byte, lostEpoch string) error {
		lost := notFinding(func(r *http.Request) bool { return isOfTile(r) || r.URL.Query().Get("epoch") == lostEpoch })
		lost.pass = func(w http.ResponseWriter, r *http.Request, body []byte) {
			if r.URL.Path == httpwire.PathSteps {
				body = list
			}
			_, _ = w.Write(body)
		}
		f.setAll(lost)
		root, err := f.patientClient().RootAt(t.Context(), dated(30))
		if err == nil && root.Epoch != 30 {
			t.Errorf("got epoch %d, want 30", root.Epoch)
		}
		return err
	}
	signature := must(rootlog.StepsBack{Through: 39}.Sign(f.key, f.sealer))
	list := must(json.Marshal(httpwire.StepsBack{Through: 39, Signatures: map[uint8][]byte{0: signature.Bytes[:]}}))
	if err := errors.Join(search(list, "1"), search(list, "38"), search(nil, "1"), search(nil, "20")); err != nil {
		t.Error(err)
	}
	known.Bug(t, "at-needs-every-header-without-the-list", search(nil, "38"))
}

// sealEach adds the epochs up to last at an interval from now, each dated wrongly by its offset. It returns their right dates.
func (f *fake) sealEach(interval time.Duration, last int, offset func(epoch int) time.Duration) (dated func(epoch int) time.Time) {
	start := time.Now()
	dated = func(epoch int) time.Time { return start.Add(time.Duration(epoch-1) * interval) }
	for epoch := 2; epoch <= last; epoch++ {
		f.clock = func() time.Time { return dated(epoch).Add(offset(epoch)) }
		f.put(nil)
	}
	return dated
}

// patientClient takes a root of any date for the latest, and waits for any node that will answer.
func (f *fake) patientClient() *client.Client {
	return f.client(client.Options{ReadTimeout: time.Hour, MaxRootAge: -1})
}

func outBy(offset time.Duration, first, last int) func(int) time.Duration {
	return func(epoch int) time.Duration {
		if first <= epoch && epoch <= last {
			return offset
		}
		return 0
	}
}

// From the root that is lost, the clocks are behind. So the later roots are dated before the time, but are too few to be so old.
func TestALostRootHidesNoStepBack(t *testing.T) {
	f := newFake(t, nil)
	dated := f.sealEach(time.Minute, 60, outBy(-15*time.Minute, 20, 50))
	f.setAll(notFinding(func(r *http.Request) bool { return isOfTile(r) || r.URL.Query().Get("epoch") == "20" }))
	// The first time is rightly dated and has a second root, and the clocks jumped over the other.
	for _, epoch := range []int{10, 45} {
		if root, err := f.patientClient().RootAt(t.Context(), dated(epoch)); err == nil {
			t.Errorf("got epoch %d for the time of epoch %d", root.Epoch, epoch)
		}
	}
}

// The clocks are ahead for some time, and are set right after the last epoch that any node in reach has.
func TestNodesThatAreAllCutOffHideNoStepBack(t *testing.T) {
	search := func(offset func(int) time.Duration, epoch int) error {
		f := newFake(t, nil)
		dated := f.sealEach(time.Minute, 60, offset)
		cutOff := faults{lag: 15, intercept: func(r *http.Request) *httpwire.Error {
			if r.URL.Query().Get("min_epoch") == "46" {
				return httpwire.Errorf(httpwire.NotFound, "no")
			}
			return nil
		}}
		f.setAll(cutOff)
		root, err := f.patientClient().RootAt(t.Context(), dated(epoch))
		if err == nil && root.Epoch != uint64(epoch) || err != nil && (epoch <= 45 && offset(epoch) == 0 || !errors.Is(err, client.ErrAmbiguousTime)) {
			return errors.Join(fmt.Errorf("the time of epoch %d did not get its root", epoch), err)
		}
		return nil
	}
	lately, forLong := outBy(20*time.Minute, 40, 45), outBy(20*time.Minute, 10, 45)
	if err := errors.Join(search(lately, 10), search(lately, 55), search(forLong, 55)); err != nil {
		t.Error(err)
	}
	known.Bug(t, "cut-off-node-hides-a-step-back", search(func(epoch int) time.Duration {
		return outBy(time.Duration(epoch)*30*time.Second, 2, 45)(epoch) // They ran fast, and never jumped.
	}, 55))
}

// searchAfterAnOutage looks for the time of epoch 20, in a log that goes on with a root that is dated so far from now.
func searchAfterAnOutage(t *testing.T, skew time.Duration) error {
	f := newFake(t, nil)
	dated := f.sealEach(time.Second, 30, func(epoch int) time.Duration { return outBy(-time.Hour, 2, 10)(epoch) - time.Minute })
	f.clock = func() time.Time { return time.Now().Add(skew) }
	var once sync.Once
	f.setAll(notFinding(func(r *http.Request) bool {
		if r.URL.Query().Get("min_epoch") == "31" {
			once.Do(func() { f.put(nil) })
		}
		return false
	}))
	root, err := f.patientClient().RootAt(t.Context(), dated(20).Add(-time.Minute))
	if err == nil && root.Epoch != 20 {
		t.Errorf("got epoch %d, want 20", root.Epoch)
	}
	return err
}

func TestANewRootShowsThatAGapWasAnOutage(t *testing.T) {
	if err := searchAfterAnOutage(t, 0); err != nil {
		t.Error(err)
	}
}

// The next root may be the last of another node that is cut off. But it may also be new, and the client's clock wrong.
func TestARootThatIsNotDatedAboutNowShowsNoCurrentLog(t *testing.T) {
	err := searchAfterAnOutage(t, -20*time.Second)
	if !errors.Is(err, client.ErrAmbiguousTime) {
		t.Errorf("got %v, want a refusal", err)
	}
	known.Bug(t, "at-refuses-after-an-outage", err)
}

func TestAStepBackIsSeenThoughNoNodeNamesIt(t *testing.T) {
	f, dated := newMisdatedFake(t)
	list := func(signed, shown rootlog.StepsBack) []byte {
		signature := must(signed.Sign(f.key, f.sealer))
		return must(json.Marshal(httpwire.StepsBack{Through: shown.Through, Epochs: shown.Epochs, Signatures: map[uint8][]byte{0: signature.Bytes[:]}}))
	}
	whole, old, none := rootlog.StepsBack{Through: 80, Epochs: []uint64{46}}, rootlog.StepsBack{Through: 45}, rootlog.StepsBack{Through: 80}
	for name, c := range map[string]struct {
		list              []byte
		falseTiles, fails bool
	}{
		"no list":                        {},
		"a list from before the step":    {list: list(old, old)},
		"a list without the step":        {list: list(whole, none)},
		"an old list that is called new": {list: list(old, none)},
		"a whole list and false headers": {list: list(whole, whole), falseTiles: true},
		"an old list and false headers":  {list: list(old, old), falseTiles: true},
		"false headers and a false root": {list: list(old, old), falseTiles: true, fails: true},
	} {
		f.setAll(faults{pass: func(w http.ResponseWriter, r *http.Request, body []byte) {
			if r.URL.Path == httpwire.PathSteps {
				body = c.list
			} else if c.falseTiles && strings.Contains(r.URL.Path, "/tile/entries") {
				body[len(body)-1]++
			} else if c.fails && r.URL.Query().Get("epoch") == "46" {
				body = nil
			}
			_, _ = w.Write(body)
		}})
		reader := f.client(client.Options{})
		if root, err := reader.RootAt(t.Context(), dated(10).Add(time.Second)); (err != nil) != c.fails || err == nil && root.Epoch != 10 {
			t.Errorf("%s: got %v and %v for epoch 10", name, root, err)
		}
		if root, err := reader.RootAt(t.Context(), dated(55).Add(time.Second)); err == nil || errors.Is(err, client.ErrAmbiguousTime) == c.fails {
			t.Errorf("%s: got %v and %v for a time that two roots have", name, root, err)
		}
	}
}
