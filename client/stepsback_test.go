package client_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"filippo.io/torchwood"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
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

// Epochs 20 to 45 are dated a minute ahead, so they have the times of epochs 50 to 75 too.
func TestAStepBackIsSeenThoughNoNodeNamesIt(t *testing.T) {
	f := newFake(t, nil)
	start := time.Now()
	dated := func(epoch int) time.Time { return start.Add(time.Duration(epoch) * 2 * time.Second) }
	for epoch := 2; epoch <= 80; epoch++ {
		if f.clock = func() time.Time { return dated(epoch) }; 20 <= epoch && epoch <= 45 {
			f.clock = func() time.Time { return dated(epoch + 30) }
		}
		f.put(nil)
	}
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
		"an old list and false headers":  {list: list(old, old), falseTiles: true, fails: true},
	} {
		f.setAll(faults{pass: func(w http.ResponseWriter, r *http.Request, body []byte) {
			if r.URL.Path == httpwire.PathSteps {
				body = c.list
			} else if c.falseTiles && strings.HasPrefix(r.URL.Path, "/tile/entries") {
				body[len(body)-1]++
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
