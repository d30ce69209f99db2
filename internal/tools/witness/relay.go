// Package witness has outside witnesses cosign the root log, by the protocol of
// c2sp.org/tlog-witness, and hands their cosignatures to clients.
//
// A relay is an ordinary reader of the registry. Sealing never waits for it, and
// no client trusts it. Witnesses trust it to offer only the sealers' log.
//
// Clients ask a relay by POST /v1/cosigned. In the notation of docs/formats.md, the request is the byte 1, a varint
// least size, a varint number needed, and a list<[4]> of key hashes. The reply is a recent signed root that
// qualifies, or after one second a refusal. That is future_epoch if enough witnesses are at work, if only for
// another relay, so that the client should ask again, and otherwise unavailable. The witnesses must have cosigned
// the same checkpoint, among the last 64.
package witness

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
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
	// The first root in each period of this length is a milestone. Every witness has the time for all of them.
	milestonePeriod = requestTimeout
	longestEpoch    = 2 * time.Second
)

// A Relay is the http.Handler that clients fetch cosignatures from.
type Relay struct {
	client *client.Client
	signer ed25519.PrivateKey
	log    *slog.Logger

	mu      sync.Mutex
	state   progress
	changed chan struct{} // closed when state changes
}

// progress says which checkpoints the witnesses have cosigned. Its slices are
// replaced and never changed, so a copy can be read without the lock.
type progress struct {
	roots []*verify.SignedRoot // by ascending size
	feeds []feed
	// common is the size of a checkpoint that every witness is to cosign. Slow ones
	// skip checkpoints, and left to themselves two might never pick the same. It
	// moves to the newest once every witness that works has reached it.
	common uint64
	grewAt time.Time // when the newest root came
}

// A feed is how one witness is doing.
type feed struct {
	keyHash  [4]byte
	cosigned uint64 // the last size
	failing  bool
	// overtaken says that it fails here because it cosigns for another relay.
	overtaken bool
}

func (p *progress) add(s *verify.SignedRoot) {
	p.roots, p.grewAt = append(p.roots[max(0, len(p.roots)+1-keptRoots):], s), time.Now()
}

// milestone returns the newest milestone if it is larger than a given size, or nil. No relay skips one, so
// witnesses that are fed by different relays, which know nothing of each other, still cosign the same checkpoints.
func (p *progress) milestone(after uint64) *verify.SignedRoot {
	for i, s := range slices.Backward(p.roots) {
		if s.Checkpoint.Size > after && p.isMilestone(i) {
			return s
		}
	}
	return nil
}

func (p *progress) isMilestone(i int) bool {
	return i > 0 && !periodOf(p.roots[i]).Equal(periodOf(p.roots[i-1]))
}

func periodOf(s *verify.SignedRoot) time.Time { return s.Time.Truncate(milestonePeriod) }

func (p *progress) newest() *verify.SignedRoot { return p.roots[len(p.roots)-1] }

// next returns the checkpoint to offer a witness that has cosigned a given size,
// or nil. One that keeps up gets every checkpoint, and so waits for no other.
func (p *progress) next(cosigned uint64) *verify.SignedRoot {
	for i, s := range p.roots {
		size := s.Checkpoint.Size
		if size > cosigned && (p.common > cosigned && size >= p.common || size == cosigned+1 && i == len(p.roots)-1) {
			return s
		}
	}
	return nil
}

// answer returns the newest root that meets a request, or nil: a node that is cut off cannot link its old root to that.
// A client that puts several relays' cosignatures together asks for any one of its witnesses. While another relay
// has a witness, it gets the newest milestone if one will do, since that relay has it too.
func (p *progress) answer(asked *httpwire.CosignedRequest) (newest *verify.SignedRoot) {
	shared := slices.ContainsFunc(p.feeds, func(f feed) bool { return f.overtaken })
	pools := shared && asked.Need == 1 && len(asked.KeyHashes) > 1 && asked.MinSize > 0
	for i, s := range slices.Backward(p.roots) {
		lacking := asked.Need
		for _, c := range s.Cosignatures {
			if slices.Contains(asked.KeyHashes, c.KeyHash) {
				lacking--
			}
		}
		if lacking > 0 || s.Checkpoint.Size < asked.MinSize {
			continue
		}
		if !pools || p.isMilestone(i) {
			return s
		}
		newest = cmp.Or(newest, s)
	}
	return newest
}

// working returns how many of some witnesses are fed here, and at their last try cosigned, if only for another relay.
func (p *progress) working(keyHashes [][4]byte) (n int) {
	for _, f := range p.feeds {
		if (!f.failing || f.overtaken) && slices.Contains(keyHashes, f.keyHash) {
			n++
		}
	}
	return n
}

// NewRelay returns a relay for c's registry. c must require no witnesses itself.
// The witnesses know the registry by signer.
func NewRelay(c *client.Client, signer ed25519.PrivateKey, log *slog.Logger) *Relay {
	return &Relay{client: c, signer: signer, log: log, changed: make(chan struct{})}
}

// Run offers each new checkpoint to the witnesses until ctx ends. A witness that
// is slow skips checkpoints, and delays none that keeps up.
func (r *Relay) Run(ctx context.Context, witnesses []Endpoint) {
	var feeding sync.WaitGroup
	defer feeding.Wait()
	feeds := make([]feed, len(witnesses))
	for i, w := range witnesses {
		feeds[i].keyHash = w.KeyHash()
	}
	r.update(func(p *progress) { p.feeds = feeds })
	for i, w := range witnesses {
		var known uint64 // the size that it last saw
		cosign := func(s *verify.SignedRoot, onConflict func()) (verify.Cosignature, error) {
			return w.cosign(ctx, r.client, r.signer, s, &known, onConflict)
		}
		feeding.Go(func() { r.feed(ctx, i, w.Witness, cosign) })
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
		r.update(func(p *progress) { p.add(s) })
	}
}

// awaitOffer returns the checkpoint to offer a witness next, or nil if ctx ends first. The witness
// has cosigned a given size here, has passed another, and took so long for its last cosignature.
func (r *Relay) awaitOffer(ctx context.Context, cosigned, passed uint64, took time.Duration) *verify.SignedRoot {
	if p, _ := r.current(); took > milestonePeriod {
		passed = p.newest().Checkpoint.Size - 1 // It is late, and an old milestone would make it late for all that follow.
	}
	milestone := func(p *progress) *verify.SignedRoot { return p.milestone(max(cosigned, passed)) }
	s := r.await(ctx, func(p *progress) *verify.SignedRoot { return cmp.Or(milestone(p), p.next(cosigned)) })
	if s == nil {
		return nil
	}
	p, _ := r.current()
	due := periodOf(p.newest()).Add(milestonePeriod).Sub(p.newest().Time)
	if took <= max(due, longestEpoch) {
		return s
	}
	// Any other checkpoint would make it late for the next milestone.
	ctx, cancel := context.WithDeadline(ctx, p.grewAt.Add(due+2*longestEpoch))
	defer cancel()
	s = r.await(ctx, milestone)
	p, _ = r.current()
	return cmp.Or(s, p.newest()) // While sealing stands, every relay offers the last.
}

func (r *Relay) feed(ctx context.Context, index int, w verify.Witness, cosign func(s *verify.SignedRoot, onConflict func()) (verify.Cosignature, error)) {
	var cosigned, passed uint64 // the sizes that it has cosigned for us, and will not go back to
	var took time.Duration
	fail := func(overtaken bool) {
		r.update(func(p *progress) { p.feeds[index].failing, p.feeds[index].overtaken = true, overtaken })
	}
	for {
		s := r.awaitOffer(ctx, cosigned, passed, took)
		if s == nil {
			return
		}
		began := time.Now()
		cosignature, err := cosign(s, func() { fail(true) }) // The other witnesses wait for no second try.
		if err != nil {
			overtaken := errors.Is(err, errOvertaken)
			if fail(overtaken); overtaken {
				passed = s.Checkpoint.Size
			}
			r.pause(ctx, "a witness did not cosign", "witness", w.Name(), "size", s.Checkpoint.Size, "error", err)
			continue
		}
		if cosigned == 0 {
			r.log.Info("a witness is cosigning", "witness", w.Name(), "size", s.Checkpoint.Size)
		}
		cosigned, took = s.Checkpoint.Size, time.Since(began)
		r.update(func(p *progress) {
			p.feeds[index] = feed{keyHash: w.KeyHash(), cosigned: cosigned}
			for i, kept := range p.roots {
				if kept.Checkpoint == s.Checkpoint {
					p.roots[i] = new(*kept)
					p.roots[i].Cosignatures = append(slices.Clip(kept.Cosignatures), cosignature)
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

func (r *Relay) update(change func(*progress)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := &r.state
	p.roots, p.feeds = slices.Clone(p.roots), slices.Clone(p.feeds)
	change(p)
	if len(p.roots) > 0 && !slices.ContainsFunc(p.feeds, func(f feed) bool { return !f.failing && f.cosigned < p.common }) {
		p.common = p.newest().Checkpoint.Size
	}
	close(r.changed)
	r.changed = make(chan struct{})
}

func (r *Relay) current() (*progress, <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return new(r.state), r.changed
}

// await returns the first root that find comes up with, or nil if ctx ends first.
func (r *Relay) await(ctx context.Context, find func(*progress) *verify.SignedRoot) *verify.SignedRoot {
	for ctx.Err() == nil {
		p, changed := r.current()
		if s := find(p); s != nil {
			return s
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
	s := r.await(ctx, func(p *progress) *verify.SignedRoot { return p.answer(&asked) })
	if s == nil {
		// Clients go on asking only while the cosignatures are on their way.
		code := httpwire.Unavailable
		if p, _ := r.current(); p.working(asked.KeyHashes) >= asked.Need {
			code = httpwire.FutureEpoch
		}
		refuse(w, httpwire.Errorf(code, "fewer than %d of those witnesses have cosigned a log of size %d", asked.Need, asked.MinSize))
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
