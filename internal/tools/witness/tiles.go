package witness

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"filippo.io/torchwood"

	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

const (
	tileTimeout  = 3 * time.Second
	maxTileBytes = 1 << 20
)

// WithLog returns r's handler with the root log beside it, as c2sp.org/tlog-tiles says. No sealer signs every
// checkpoint, and the relay does, so this is for the tools that take one key. The tiles come from the URLs of sources,
// and those tools check them against the checkpoint.
func (r *Relay) WithLog(sources []string) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", r)
	mux.HandleFunc("GET /checkpoint", r.serveCheckpoint)
	mux.Handle("GET /tile/", &tiles{sources: sources})
	return mux
}

func (r *Relay) serveCheckpoint(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Cache-Control", "no-store")
	p, _ := r.current()
	if len(p.roots) == 0 {
		refuse(w, httpwire.Errorf(httpwire.Unavailable, "the relay has no root yet"))
		return
	}
	key, err := r.client.Verifier().Key().Follow(p.newest().Successions)
	if err != nil {
		refuse(w, httpwire.Errorf(httpwire.Unavailable, "%v", err))
		return
	}
	_, _ = w.Write(rootlog.RelayedNote(key, r.signer, p.newest())) // Only a client that has gone fails it.
}

type tiles struct {
	sources []string
	good    atomic.Int64 // the source that last had a tile
}

func (t *tiles) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	refusal := httpwire.Errorf(httpwire.NotFound, "there is no such tile")
	tile, err := torchwood.ParseTilePath(strings.TrimPrefix(req.URL.Path, "/"))
	if err != nil {
		refuse(w, refusal)
		return
	}
	denied, first := false, int(t.good.Load())
	for i := range t.sources {
		at := (first + i) % len(t.sources)
		status, data := fetch(req.Context(), strings.TrimSuffix(t.sources[at], "/")+"/"+torchwood.TilePath(tile))
		if status == http.StatusOK {
			t.good.Store(int64(at))
			w.Header().Set("Content-Type", httpwire.TypeBinary)
			_, _ = w.Write(data) // Only a client that has gone fails it.
			return
		}
		denied = denied || status == http.StatusNotFound
	}
	if !denied {
		refusal = httpwire.Errorf(httpwire.Unavailable, "no node gave the relay that tile")
	}
	refuse(w, refusal)
}

// fetch returns a zero status unless a whole reply came.
func fetch(ctx context.Context, url string) (status int, body []byte) {
	ctx, cancel := context.WithTimeout(ctx, tileTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0, nil
	}
	response, err := web.RoundTrip(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(http.MaxBytesReader(nil, response.Body, maxTileBytes)); err != nil {
		return 0, nil
	}
	return response.StatusCode, body
}
