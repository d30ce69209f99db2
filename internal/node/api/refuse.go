package api

import (
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// asRefusal returns err as the API reports it.
func asRefusal(err error) httpwire.Error {
	if e, ok := errors.AsType[*httpwire.Error](err); ok {
		return *e
	}
	return httpwire.Error{Code: httpwire.Unavailable, Message: err.Error()}
}

// refuse answers with err, unless another node may do better: then it redirects or forwards.
func (s *Server) refuse(x *exchange, err error) {
	refusal := asRefusal(err)
	if x.q.Forward && len(refusal.Nodes) > 0 {
		if err = s.forward(x, refusal); err == nil {
			return
		}
		refusal = asRefusal(err)
	}
	refusal.Epoch = s.prover.Newest().Epoch
	s.meters.refusals.WithLabelValues(string(refusal.Code)).Inc()
	status := refusal.Code.HTTPStatus()
	if !x.publishing() && s.redirect(x, refusal.Nodes) {
		status = http.StatusTemporaryRedirect
	}
	askForWait(x.w.Header(), status)
	_ = x.sendJSON(status, &refusal) // A refusal is small, so nothing can refuse it.
}

// askForWait names a wait for a status that may pass. Our clients have a budget of retries, so theirs can be shorter than a second.
func askForWait(h http.Header, status int) {
	if status != http.StatusTooManyRequests && status != http.StatusServiceUnavailable {
		return
	}
	h.Set("Retry-After", "1")
	if h.Get(httpwire.HeaderRetryAfterMs) == "" {
		h.Set(httpwire.HeaderRetryAfterMs, "50")
	}
	h.Set("Access-Control-Expose-Headers", "Retry-After, "+httpwire.HeaderRetryAfterMs)
}

// redirect points the reply at the first of nodes that is up and has not had
// this request yet. Each hop adds itself to the query, so there are no loops.
func (s *Server) redirect(x *exchange, nodes []httpwire.Node) bool {
	if x.q.Local || len(x.q.Tried) >= httpwire.MaxTried || slices.Contains(x.q.Tried, s.cfg.Self) {
		return false
	}
	for _, node := range nodes {
		if slices.Contains(x.q.Tried, node.ID) || !s.liveness.up(node.URL) {
			continue
		}
		base := node.URL
		if x.publishing() {
			base = node.WriteURL
		}
		q := x.q
		q.Tried = slices.Concat(q.Tried, []wire.Peer{s.cfg.Self})
		x.w.Header().Set("Location", base+x.r.URL.Path+"?"+q.Encode())
		return true
	}
	return false
}

const (
	probeTimeout  = 500 * time.Millisecond
	probeLifetime = 500 * time.Millisecond
	// maxProbes bounds the results remembered.
	maxProbes = 256
)

// liveness finds out whether other nodes are up by asking them, since curl and
// browsers cannot recover from a redirect to a dead one. It asks only addresses
// from the shard map, and only when a redirect needs them.
type liveness struct {
	client *http.Client
	mu     sync.Mutex
	probes map[string]*probe
}

type probe struct {
	up      func() bool
	expires time.Time // zero while it runs
}

func newLiveness(files int) *liveness {
	return &liveness{probes: map[string]*probe{}, client: newPeerClient(files, probeTimeout)}
}

func (l *liveness) up(url string) bool {
	l.mu.Lock()
	p := l.probes[url]
	if p == nil || (!p.expires.IsZero() && time.Now().After(p.expires)) {
		if len(l.probes) >= maxProbes {
			clear(l.probes)
		}
		p = new(probe)
		p.up = sync.OnceValue(func() bool { return l.run(p, url) })
		l.probes[url] = p
	}
	l.mu.Unlock()
	return p.up()
}

func (l *liveness) run(p *probe, url string) bool {
	status, err := getStatus(l.client, url+httpwire.PathLive)
	l.mu.Lock()
	defer l.mu.Unlock()
	p.expires = time.Now().Add(probeLifetime)
	return err == nil && status == http.StatusOK
}
