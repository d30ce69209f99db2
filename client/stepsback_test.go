package client_test

import (
	"context"
	"encoding/json"
	"errors"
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
	start := time.Now()
	for epoch := 2; epoch <= 40; epoch++ {
		f.clock = func() time.Time { return start.Add(time.Duration(epoch) * time.Second) }
		f.put(nil)
	}
	search := func(list []byte) error {
		lost := notFinding(func(r *http.Request) bool { return isOfTile(r) || r.URL.Query().Get("epoch") == "1" })
		lost.pass = func(w http.ResponseWriter, r *http.Request, body []byte) {
			if r.URL.Path == httpwire.PathSteps {
				body = list
			}
			_, _ = w.Write(body)
		}
		f.setAll(lost)
		root, err := f.client(client.Options{ReadTimeout: time.Hour}).RootAt(t.Context(), start.Add(30*time.Second))
		if err == nil && root.Epoch != 30 {
			t.Errorf("got epoch %d, want 30", root.Epoch)
		}
		return err
	}
	signature := must(rootlog.StepsBack{Through: 39}.Sign(f.key, f.sealer))
	if err := search(must(json.Marshal(httpwire.StepsBack{Through: 39, Signatures: map[uint8][]byte{0: signature.Bytes[:]}}))); err != nil {
		t.Errorf("with the sealers' list: %v", err)
	}
	known.Bug(t, "at-needs-every-header-without-the-list", search(nil))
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
