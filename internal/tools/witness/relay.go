// Package witness has outside witnesses cosign the root log, by the protocol of
// c2sp.org/tlog-witness, and hands their cosignatures to clients.
//
// A relay is an ordinary reader of the registry. Sealing never waits for it,
// and nobody trusts it.
package witness

import (
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/sys/wait"
	"github.com/shardroot/shardroot/verify"
)

const (
	// keptRoots is how many checkpoints wait for slow witnesses' cosignatures.
	keptRoots = 64
	// maxWait is how long a client's request waits for cosignatures.
	maxWait = time.Second
	// retryPause follows a failure to get a root or a cosignature.
	retryPause      = time.Second
	maxRequestBytes = 1 << 10
)

// A Relay is the http.Handler that clients fetch cosignatures from.
type Relay struct {
	client *client.Client
	log    *slog.Logger

	mu      sync.Mutex
	roots   []*verify.SignedRoot // by ascending size; replaced, never changed
	changed chan struct{}        // closed when roots change
}

// NewRelay returns a relay for c's registry. c must require no witnesses itself.
func NewRelay(c *client.Client, log *slog.Logger) *Relay {
	return &Relay{client: c, log: log, changed: make(chan struct{})}
}

// Run offers each new checkpoint to the witnesses until ctx ends. A witness that
// is slow skips checkpoints, and delays no other.
func (r *Relay) Run(ctx context.Context, witnesses []Endpoint) {
	var feeding sync.WaitGroup
	defer feeding.Wait()
	for _, w := range witnesses {
		feeding.Go(func() { r.feed(ctx, w) })
	}
	for next := uint64(0); ctx.Err() == nil; {
		s, err := r.client.Root(ctx, client.MinEpoch(next))
		if err != nil {
			r.pause(ctx, "no new root", "error", err)
			continue
		}
		// Only cosignatures that were checked here are passed on.
		s = new(*s)
		next, s.Cosignatures = s.Checkpoint.Size, nil
		r.update(func() {
			r.roots = append(r.roots[max(0, len(r.roots)+1-keptRoots):], s)
		})
	}
}

func (r *Relay) feed(ctx context.Context, w Endpoint) {
	var cosigned, known uint64 // the sizes that it has cosigned for us, and last saw
	for {
		s := r.await(ctx, func(s *verify.SignedRoot) bool { return s.Checkpoint.Size > cosigned })
		if s == nil {
			return
		}
		cosignature, err := w.cosign(ctx, r.client, s, &known)
		if err != nil {
			r.pause(ctx, "a witness did not cosign", "witness", w.Name(), "size", s.Checkpoint.Size, "error", err)
			continue
		}
		if cosigned == 0 {
			r.log.Info("a witness is cosigning", "witness", w.Name(), "size", s.Checkpoint.Size)
		}
		cosigned = s.Checkpoint.Size
		r.update(func() {
			for i, kept := range r.roots {
				if kept.Checkpoint == s.Checkpoint {
					r.roots[i] = new(*kept)
					r.roots[i].Cosignatures = append(slices.Clip(kept.Cosignatures), cosignature)
				}
			}
		})
	}
}

func (r *Relay) pause(ctx context.Context, warning string, args ...any) {
	if wait.For(ctx, retryPause) {
		r.log.Warn(warning, args...)
	}
}

func (r *Relay) update(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change()
	close(r.changed)
	r.changed = make(chan struct{})
}

// await returns the newest root that suits, or nil if ctx ends first.
func (r *Relay) await(ctx context.Context, suits func(*verify.SignedRoot) bool) *verify.SignedRoot {
	for ctx.Err() == nil {
		r.mu.Lock()
		roots, changed := slices.Clone(r.roots), r.changed
		r.mu.Unlock()
		for _, s := range slices.Backward(roots) {
			if suits(s) {
				return s
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return nil
}

// ServeHTTP implements http.Handler.
func (r *Relay) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	var asked httpwire.CosignedRequest
	body, err := io.ReadAll(http.MaxBytesReader(w, req.Body, maxRequestBytes))
	if req.URL.Path != httpwire.PathCosigned || err != nil || codec.Decode(body, &asked) != nil {
		refuse(w, httpwire.Errorf(httpwire.BadInput, "this is a witness relay, and takes only requests to %s", httpwire.PathCosigned))
		return
	}
	ctx, cancel := context.WithTimeout(req.Context(), maxWait)
	defer cancel()
	s := r.await(ctx, func(s *verify.SignedRoot) bool {
		lacking := asked.Need
		for _, c := range s.Cosignatures {
			if slices.Contains(asked.KeyHashes, c.KeyHash) {
				lacking--
			}
		}
		return lacking <= 0 && s.Checkpoint.Size >= asked.MinSize
	})
	if s == nil {
		refuse(w, httpwire.Errorf(httpwire.Unavailable, "fewer than %d of those witnesses have cosigned a log of size %d", asked.Need, asked.MinSize))
		return
	}
	w.Header().Set("Content-Type", httpwire.TypeBinary)
	_, _ = w.Write(s.Bytes()) // Only a client that has gone fails it.
}

func refuse(w http.ResponseWriter, e *httpwire.Error) {
	w.Header().Set("Content-Type", httpwire.TypeJSON)
	w.WriteHeader(e.Code.HTTPStatus())
	_ = json.NewEncoder(w).Encode(e)
}
