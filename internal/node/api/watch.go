package api

import (
	"bytes"
	"context"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/node/proving"
	"github.com/shardroot/shardroot/verify"
)

// This file gives a watcher a whole step in one reply: the root, and each of its spans under that. A node keeps
// nothing about a watcher. It proves the spans that it holds, and gathers the rest as it does many keys.

const maxWatchedBytes = maxSpansBytes + httpwire.MaxSpans*(httpwire.SumBytes+16)

func (s *Server) watch(x *exchange) error {
	spans, err := readWatched(x)
	if err != nil {
		return err
	}
	g := &gathering{refusals: make([]*httpwire.Error, len(spans)), query: httpwire.Query{KeysOnly: x.q.KeysOnly}}
	g.question = func(indexes []int) codec.Walker { return &httpwire.Watched{Spans: pick(spans, indexes)} }
	g.newReply = func() (codec.Walker, *httpwire.Parts) {
		survey := new(httpwire.Survey)
		return survey, &survey.Parts
	}
	if g.epoch, err = s.watchedEpoch(x); err != nil {
		return withoutNodes(asRefusal(err))
	}
	// Each span takes a turn of its own, so only this bounds them together.
	ctx, cancel := context.WithDeadline(x.ctx, x.askedAt.Add(readTimeout))
	defer cancel()
	for i := range spans {
		if spans[i].HeldEnd > g.epoch+1 {
			return httpwire.Errorf(httpwire.BadInput, "span %d is held at a later epoch than %d", i, g.epoch)
		} else if ctx.Err() != nil {
			return httpwire.Errorf(httpwire.Overloaded, "only %d of %d spans were proven in time; ask for fewer or narrower ones", i, len(spans))
		}
		if err := s.addSpan(x, g, i, &spans[i]); err != nil {
			if g.refuse(x, i, err); !x.q.Local && len(g.refusals[i].Nodes) == 0 {
				return g.refusals[i] // Nobody else is to be asked, so the other spans would be proven in vain.
			}
		}
	}
	s.gatherAll(x, g)
	// A step needs all its spans. Only a node that gathers can use some.
	for _, refusal := range g.refusals {
		if refusal != nil && !x.q.Local {
			return withoutNodes(*refusal)
		}
	}
	if len(g.parts) == 0 {
		return g.refusals[0]
	}
	reply := httpwire.Survey{Parts: httpwire.Parts{Parts: g.parts}, Newest: s.prover.Newest().Epoch}
	if reply.Head, err = s.head(x, g.epoch); err != nil {
		return err
	}
	return x.sendBinary(&reply)
}

// withoutNodes keeps a refusal from becoming a redirect. No one node holds all the spans.
func withoutNodes(refusal httpwire.Error) error {
	refusal.Nodes = nil
	return &refusal
}

func readWatched(x *exchange) ([]httpwire.HeldSpan, error) {
	body, err := x.readBody(maxWatchedBytes)
	if err != nil {
		return nil, err
	}
	var asked httpwire.Watched
	if err := decodeBody(body, &asked); err != nil {
		return nil, err
	}
	if len(asked.Spans) == 0 {
		return nil, httpwire.Errorf(httpwire.BadInput, "there is no span")
	}
	for i, span := range asked.Spans {
		if err := (verify.Question{Start: span.Start, End: span.End}).Validate(); err != nil {
			return nil, httpwire.Errorf(httpwire.BadInput, "span %d: %v", i, err)
		}
	}
	return asked.Spans, nil
}

// watchedEpoch is Server.epoch, but waits for a named epoch as long as for a least one. A watcher names the next.
func (s *Server) watchedEpoch(x *exchange) (uint64, error) {
	if x.q.Epoch.Set && x.q.Epoch.N > s.prover.Newest().Epoch && !x.q.Local {
		if _, err := s.prover.Await(x.ctx, nil, httpwire.Optional{}, x.q.Epoch.N); err != nil {
			return 0, err
		}
		x.askedAt = time.Now() // The wait is no part of its turn.
	}
	return s.epoch(x, nil)
}

// addSpan adds the part for the span at index i, if this node can prove it.
func (s *Server) addSpan(x *exchange, g *gathering, i int, span *httpwire.HeldSpan) error {
	if g.bytes >= fullAnswersBytes {
		return errAnswersFull
	}
	p, err := s.proveSpan(g.epoch, span, x.q.KeysOnly)
	if err != nil {
		return err
	}
	if err := x.hold(2 * int64(cap(p))); err != nil {
		return err
	}
	g.parts, g.bytes = append(g.parts, verify.Part{Indexes: []int{i}, Proof: p}), g.bytes+len(p)
	return nil
}

// proveSpan leaves out the records that the reader holds, as far as this node can tell which they are.
// It asks no archive for the older epoch, so an answer costs the same however old that is.
func (s *Server) proveSpan(epoch uint64, span *httpwire.HeldSpan, keysOnly bool) ([]byte, error) {
	spans := []proof.Span{span.Span}
	if span.HeldEnd > 0 {
		if p, err := s.prover.Diff(nil, span.HeldEnd-1, epoch, spans, keysOnly); err == nil || codeOf(err) == httpwire.Overloaded {
			return p, err
		}
	}
	q := proof.Question{Start: span.Start, End: span.End, Limit: proving.MaxShortRange, KeysOnly: true}
	p, err := s.prover.Range(nil, epoch, q)
	if err != nil || len(span.Sum) == 0 {
		return p, err
	}
	shown, err := s.verifier().UncheckedSegment(verify.Question(q), p)
	if err != nil || !shown.Complete || !bytes.Equal(httpwire.SumOf(shown.Records), span.Sum) {
		return p, err
	}
	return s.prover.Diff(nil, epoch, epoch, spans, true)
}
