package api

import (
	"bytes"
	"net/http"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/net/http1/server"
	"github.com/shardroot/shardroot/internal/node/reads"
)

// This file serves the requests that a node gets by the thousand: one key, a batch
// of keys and a range, all in binary. The replies are those that ServeHTTP would give. A refusal or a
// long reply goes the long way, but is not worked out a second time.

// ServeBrief implements server.Shortcut.
func (s *Server) ServeBrief(b *server.Brief) {
	var serve func(*Server, *server.Brief, *exchange)
	switch get := b.Method == http.MethodGet; {
	case get && b.Path == httpwire.PathKey:
		serve = (*Server).briefKey
	case get && b.Path == httpwire.PathRange:
		serve = (*Server).briefRange
	case !get && b.Path == httpwire.PathKeys && b.ContentType == httpwire.TypeBinary:
		serve = (*Server).briefKeys
	default:
		return
	}
	x := exchanges.Get().(*exchange)
	defer func() {
		if b.Handler == nil {
			x.release()
		} else {
			b.Done = x.release
		}
	}()
	if s.understandBrief(x, b) {
		s.keepFresh()
		serve(s, b, x)
	}
}

// understandBrief parses b's query, and reports whether it is one for the short way.
func (s *Server) understandBrief(x *exchange, b *server.Brief) bool {
	x.replyBytes, x.q = s.replyBytes, httpwire.Query{KeyRoom: x.keyRoom[:]}
	// A read that has to wait for its epoch needs a context, to notice a client that goes.
	return s.parseQuery(&x.q, b.Method, b.Path, b.Query) == nil && x.q.Binary && !x.q.Shared &&
		(b.Path != httpwire.PathKey || len(x.q.Key) > 0) && max(x.q.Epoch.N, x.q.MinEpoch) <= s.prover.Newest().Epoch
}

func (s *Server) briefKey(b *server.Brief, x *exchange) {
	epoch, found, err := s.findKey(b.Context(), x)
	if err == nil && len(found.Proof) > server.ShortReplyBytes {
		b.Handler = s.finishing(s.keyRoute, nil, x.passedTo(func(x *exchange) error { return s.sendKey(x, epoch, found) }))
		return
	}
	s.answerKey(b, x, epoch, found, err)
	b.Gather = s.cfg.Reads != nil && b.Handler == nil
}

// answerKey gives b its reply or its Handler. It keeps none of found.Proof.
func (s *Server) answerKey(b *server.Brief, x *exchange, epoch uint64, found reads.Found, err error) {
	if err == nil && len(found.Proof) <= server.ShortReplyBytes {
		x.answer.Proof = found.Proof
		if x.answer.Head, err = s.head(x, epoch); err == nil {
			x.answerBrief(b, s.keyRoute, &x.answer, x.answerPolicy())
			return
		}
	}
	found.Proof = bytes.Clone(found.Proof)
	kept := &exchange{immutable: x.immutable, proof: found.Proof} // A round's exchanges do not outlast it.
	b.Handler = s.finishing(s.keyRoute, err, kept.passedTo(func(x *exchange) error {
		if err := x.holdProof(); err != nil {
			return err
		}
		return s.sendKey(x, epoch, found)
	}))
}

func (s *Server) briefKeys(b *server.Brief, x *exchange) {
	// A request to a sealer may hold a key for longer than the body is lent.
	questions, err := parseQuestions(bytes.Clone(b.Body))
	if err != nil {
		return
	}
	answers, err := s.answerAll(b.Context(), x, questions)
	if err == nil && b.MakeRoom(len(x.proof)) {
		x.answerBrief(b, s.keysRoute, answers, cacheNever)
		return
	}
	b.Handler = s.finishing(s.keysRoute, err, x.passedTo(func(x *exchange) error { return x.sendBinary(answers) }))
}

func (s *Server) briefRange(b *server.Brief, x *exchange) {
	epoch, _, err := s.findSegment(b.Context(), x)
	if err == nil && b.MakeRoom(len(x.proof)) {
		x.answer.Proof = x.proof
		if x.answer.Head, err = s.head(x, epoch); err == nil {
			x.answerBrief(b, s.rangeRoute, &x.answer, x.answerPolicy())
			return
		}
	}
	b.Handler = s.finishing(s.rangeRoute, err, x.passedTo(func(x *exchange) error { return s.sendAnswer(x, epoch) }))
}

// passedTo returns send for an exchange that first takes over x's proof, and what x holds for it.
func (x *exchange) passedTo(send handler) handler {
	return func(next *exchange) error {
		next.immutable = x.immutable
		next.proof, x.proof = x.proof, nil
		next.neededBytes, next.heldBytes, x.heldBytes = x.neededBytes, x.heldBytes, 0
		return send(next)
	}
}

func (x *exchange) answerBrief(b *server.Brief, r *route, reply codec.Walker, policy []string) {
	b.Reply = x.encoder.Append(b.Reply, reply)
	b.Fields = append(append(b.Fields, "Access-Control-Allow-Origin: *\r\nCache-Control: "...), policy[0]...)
	b.Fields = append(b.Fields, "\r\nContent-Type: "+httpwire.TypeBinary+"\r\n"...)
	r.meter.Observe(time.Since(b.Began).Seconds())
}

// finishing returns the Handler that refuses a request of r with err, or if that is nil has send reply.
func (s *Server) finishing(r *route, err error, send handler) http.Handler {
	if err != nil {
		send = func(*exchange) error { return err }
	}
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		s.serveRoute(&route{get: send, post: send, meter: r.meter}, w, request)
	})
}
