package api

import (
	"bytes"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/net/http1/server"
	"github.com/shardroot/shardroot/internal/node/proving"
	"github.com/shardroot/shardroot/internal/node/reads"
)

// This file is the transport for the requests that a node gets by the thousand: one key, a batch of keys and a range, all
// in binary. They take the steps in read.go, as those of ServeHTTP do, but need no http.Request. A refusal or a long
// reply is handed over to be sent the long way, and is not worked out a second time.

// ServeShort implements server.Shortcut.
func (s *Server) ServeShort(r *server.ShortRequest) {
	x, route := exchanges.Get().(*exchange), s.shortRoute(r)
	defer func() {
		if r.Handler == nil {
			x.release()
		} else {
			r.Done = x.release
		}
	}()
	if route == nil || !s.understandShort(x, r) {
		return
	}
	if retryAfter := s.Gate().Enter(); retryAfter > 0 {
		s.shedShort(r, retryAfter)
		r.Gather = route == s.keyRoute
		return
	}
	s.keepFresh()
	var err error
	switch route {
	case s.keyRoute:
		err = s.proveKey(x)
	case s.rangeRoute:
		err = s.proveRange(x)
	default:
		err = s.proveBatch(x, bytes.Clone(r.Body)) // A request to a sealer may hold a key for longer than the body is lent.
	}
	replied := false
	if err == nil {
		replied, err = s.replyShort(r, route, x)
	}
	if !replied {
		r.Handler = s.longWay(route, x, err)
	}
	r.Gather = route == s.keyRoute && s.cfg.Reads != nil && r.Handler == nil
}

// A round is the memory of one ServeRound.
type round struct {
	requests  [server.MaxRound]*server.ShortRequest
	exchanges [server.MaxRound]exchange
	lookups   [server.MaxRound]proving.Lookup
	proofs    []byte
}

var rounds = sync.Pool{New: func() any { return new(round) }}

// Cores implements server.Shortcut.
func (s *Server) Cores() int {
	if s.cfg.Reads == nil {
		return 1
	}
	return s.cfg.Reads.Cores()
}

// ServeRound implements server.Shortcut. It proves the keys of several clients' requests together,
// which is as cheap as if one had sent them all.
func (s *Server) ServeRound(requests []*server.ShortRequest, haste server.Haste) {
	g, n, retryAfter := rounds.Get().(*round), 0, s.Gate().Shed(requests[0].Behind)
	for _, r := range requests {
		x := &g.exchanges[n]
		if s.shortRoute(r) != s.keyRoute {
			continue
		} else if retryAfter > 0 {
			s.shedShort(r, retryAfter)
			continue
		} else if !s.understandShort(x, r) || len(x.q.Key) == 0 {
			continue
		}
		if epoch, ok := s.cfg.Reads.AwaitAtOnce(&x.q); ok {
			x.settle(epoch)
			g.requests[n], g.lookups[n] = r, proving.Lookup{Epoch: epoch, Key: x.q.Key}
			n++
		}
	}
	lookups := g.lookups[:n]
	if s.keepFresh(); haste == server.AtOnce {
		g.proofs = s.cfg.Reads.KeysAtOnce(g.proofs[:0], lookups)
	} else {
		g.proofs = s.cfg.Reads.KeysSoon(g.proofs[:0], lookups)
	}
	for i := range lookups {
		r, x, err := g.requests[i], &g.exchanges[i], lookups[i].Err
		if r.Gather = errors.Is(err, reads.ErrSoon); r.Gather || errors.Is(err, reads.ErrAlone) {
			continue
		}
		replied := false
		if x.proof = lookups[i].Proof; err == nil {
			replied, err = s.replyShort(r, s.keyRoute, x)
		}
		if !replied {
			// The round's memory does not outlast it, and nothing would give back what it held of the allowance.
			kept := &exchange{answer: x.answer, proof: bytes.Clone(x.proof), neededBytes: proofCopies * int64(len(x.proof))}
			r.Handler = s.longWay(s.keyRoute, kept, err)
		}
	}
	clear(lookups)
	rounds.Put(g)
}

// shortRoute returns r's route, or nil unless that has a short way.
func (s *Server) shortRoute(r *server.ShortRequest) *route {
	switch get := r.Method == http.MethodGet; {
	case get && r.Path == httpwire.PathKey:
		return s.keyRoute
	case get && r.Path == httpwire.PathRange:
		return s.rangeRoute
	case !get && r.Path == httpwire.PathKeys && r.ContentType == httpwire.TypeBinary:
		return s.keysRoute
	}
	return nil
}

// understandShort parses r's query, and reports whether it is one for the short way.
func (s *Server) understandShort(x *exchange, r *server.ShortRequest) bool {
	x.ctx, x.posted, x.replyBytes = r.Context(), r.Method == http.MethodPost, s.replyBytes
	x.q = httpwire.Query{KeyRoom: x.keyRoom[:]}
	// A read that has to wait for its epoch needs a context that notices a client that goes.
	return s.parseQuery(&x.q, r.Method, r.Path, r.Query) == nil && x.q.Binary && !x.q.Shared &&
		max(x.q.Epoch.N, x.q.MinEpoch) <= s.prover.Newest().Epoch
}

// replyShort gives r the reply for what x has proven, and reports true, unless that is long or refused.
func (s *Server) replyShort(r *server.ShortRequest, route *route, x *exchange) (replied bool, _ error) {
	// A key's reply gets no more room, so that it goes the same way alone and in a round.
	if len(x.proof) > server.ShortReplyBytes && (route == s.keyRoute || !r.MakeRoom(len(x.proof))) {
		return false, nil
	}
	reply, err := s.binaryAnswer(x)
	if err != nil {
		return false, err
	}
	r.Reply = x.encoder.Append(r.Reply, reply)
	r.Fields = append(append(r.Fields, "Access-Control-Allow-Origin: *\r\nCache-Control: "...), x.answerPolicy()[0]...)
	r.Fields = append(r.Fields, "\r\nContent-Type: "+httpwire.TypeBinary+"\r\n"...)
	route.meter.Observe(time.Since(r.Began).Seconds())
	return true, nil
}

// longWay returns the Handler that ends a short request of r. Its exchange takes over what x
// has proven, and what x holds or needs for that. Then it refuses with err, or sends the answer.
func (s *Server) longWay(r *route, x *exchange, err error) http.Handler {
	finish := func(next *exchange) error {
		if next.answer = x.answer; err != nil {
			return err
		}
		next.proof, x.proof = x.proof, nil
		next.neededBytes, next.heldBytes, x.heldBytes = x.neededBytes, x.heldBytes, 0
		if next.heldBytes == 0 { // It is short, or comes from a round.
			if err := next.hold(0); err != nil {
				return err
			}
		}
		return s.sendAnswer(next)
	}
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		s.serveRoute(&route{get: finish, post: finish, meter: r.meter}, w, request)
	})
}
