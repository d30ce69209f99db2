package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// frameDelay is how long results wait for others to share their frame.
const frameDelay = 10 * time.Millisecond

// A submission gathers the results of one request's writes.
type submission struct {
	mu      sync.Mutex
	fresh   []httpwire.Decided // not yet taken
	pending int
	some    chan struct{} // signalled when fresh stops being empty
	all     chan struct{} // closed when nothing is pending
}

// submit passes on the writes to which there is no objection. It reuses the
// memory of writes.
func (s *Server) submit(p *publisher, writes []wire.Write) *submission {
	sub := &submission{
		fresh: make([]httpwire.Decided, 0, len(writes)), pending: len(writes),
		some: make(chan struct{}, 1), all: make(chan struct{}),
	}
	allowed, indexes := writes[:0], make([]uint32, 0, len(writes))
	for i := range writes {
		if reason := p.objection(&writes[i]); reason != wire.NoReason {
			sub.decide(uint32(i), wire.Result{Outcome: wire.Refused, Reason: reason})
		} else {
			allowed, indexes = append(allowed, writes[i]), append(indexes, uint32(i))
		}
	}
	if len(allowed) > 0 {
		s.cfg.Writer.Submit(allowed, func(i int, r wire.Result) { sub.decide(indexes[i], r) })
	}
	return sub
}

func (sub *submission) decide(index uint32, r wire.Result) {
	sub.mu.Lock()
	defer sub.mu.Unlock()
	sub.fresh = append(sub.fresh, httpwire.Decided{Index: index, Result: r})
	if sub.pending--; sub.pending == 0 {
		close(sub.all)
	} else if len(sub.fresh) == 1 {
		select {
		case sub.some <- struct{}{}:
		default:
		}
	}
}

// next waits for more results, and reports whether they are the last: all are
// decided, or ctx has ended.
func (sub *submission) next(ctx context.Context) (results []httpwire.Decided, last bool) {
	select {
	case <-sub.all:
	case <-ctx.Done():
	case <-sub.some:
		select {
		case <-sub.all:
		case <-time.After(frameDelay):
		}
	}
	sub.mu.Lock()
	defer sub.mu.Unlock()
	results, sub.fresh = sub.fresh, sub.fresh[len(sub.fresh):]
	return results, sub.pending == 0 || ctx.Err() != nil
}

// receive reads a publisher's body and submits the writes that parse finds in
// it. From then on their memory is the node's to bound.
func (s *Server) receive(x *exchange, p *publisher, mostBytes int64, parse func([]byte) ([]wire.Write, error)) (*submission, error) {
	defer x.giveBack(s.limits.writeBytes)
	body, err := x.readBody(mostBytes, s.limits.writeBytes)
	if err != nil {
		x.giveBack(s.limits.writeBytes)
		x.discardBody()
		return nil, err
	}
	writes, err := parse(body)
	if err != nil {
		return nil, err
	}
	return s.submit(p, writes), nil
}

func (x *exchange) sealWait() (context.Context, context.CancelFunc) {
	return context.WithTimeout(x.r.Context(), cmp.Or(x.q.Wait, httpwire.DefaultWait))
}

// writeBatch streams results as they are decided. Once anything is submitted it
// must not return an error, which would claim that nothing was applied.
func (s *Server) writeBatch(x *exchange) error {
	p, err := s.publishers.admit(x.r)
	if err != nil {
		return err
	}
	sub, err := s.receive(x, p, httpwire.MaxBodyBytes, func(body []byte) ([]wire.Write, error) {
		var batch httpwire.Writes
		if err := decodeBody(body, &batch); err != nil {
			return nil, err
		}
		if len(batch.Writes) == 0 {
			return nil, httpwire.Errorf(httpwire.BadInput, "the batch is empty")
		}
		return batch.Writes, nil
	})
	if err != nil {
		return err
	}
	ctx, cancel := x.sealWait()
	defer cancel()
	x.w.Header()["Content-Type"] = typeBinary
	for {
		decided, last := sub.next(ctx)
		s.meters.countWrites(decided)
		newest := s.cfg.Reads.Newest()
		frame := httpwire.Results{Epoch: newest.Epoch, MapVersion: newest.MapVersion, Decided: decided}
		x.body = frame.AppendFrame(x.body[:0])
		if _, err := x.w.Write(x.body); err != nil || last || http.NewResponseController(x.w).Flush() != nil {
			return nil
		}
	}
}

// writeOne serves a PUT or DELETE, for clients that know neither the shard map
// nor how to make a request id or a signature.
func (s *Server) writeOne(x *exchange) error {
	p, err := s.publishers.admit(x.r)
	if err != nil {
		return err
	}
	w, err := s.writeOf(x)
	if err != nil {
		x.discardBody()
		return err
	}
	reply := func(status int, r wire.Result) error {
		body := httpwire.WriteJSON{Outcome: r.Outcome.String(), Reason: r.Reason.String(), Epoch: r.Epoch, ID: httpwire.FormatID(w.ID)}
		if r.Reason == wire.Forbidden {
			body.Message = p.id.Rights()
		}
		return x.sendJSON(status, body)
	}
	if primary, ok := s.cfg.Reads.Primary(w.Key); ok && primary.ID != s.cfg.Self && s.redirect(x, []httpwire.Node{primary}) {
		x.discardBody()
		return reply(http.StatusTemporaryRedirect, wire.Result{Outcome: wire.Refused, Reason: wire.NotPrimary})
	}
	var etag string
	sub, err := s.receive(x, p, wire.MaxValueBytes, func(body []byte) ([]wire.Write, error) {
		w.Value, etag = body, etagOf(body)
		if err := w.Validate(); err != nil {
			return nil, httpwire.Errorf(httpwire.BadInput, "%v", err)
		}
		return []wire.Write{w}, nil
	})
	if err != nil {
		return err
	}
	ctx, cancel := x.sealWait()
	defer cancel()
	result := wire.Result{Outcome: wire.Unknown, Reason: wire.TimedOut}
	if decided, _ := sub.next(ctx); len(decided) > 0 {
		s.meters.countWrites(decided)
		result = decided[0].Result
	}
	if result.Outcome == wire.Sealed && !w.Delete {
		x.w.Header().Set("ETag", etag)
	}
	return reply(statusOf(result), result)
}

// writeOf returns the write that a query describes, without its value.
func (s *Server) writeOf(x *exchange) (wire.Write, error) {
	q := &x.q
	w := wire.Write{Key: q.Key, Delete: x.r.Method == http.MethodDelete}
	if len(q.Key) == 0 {
		return w, errNoKey
	}
	if err := x.setCondition(&w); err != nil {
		return w, err
	}
	var given bool
	if w.ID, given = q.RequestID(); !given {
		w.ID.Epoch = s.cfg.Reads.Newest().Epoch
		_, _ = rand.Read(w.ID.Nonce[:]) // It never fails.
	}
	return w, nil
}

// statusOf keeps 200 for an acknowledgement, so that curl --fail means what a
// script expects.
func statusOf(r wire.Result) int {
	switch r.Outcome {
	case wire.Sealed:
		return http.StatusOK
	case wire.Superseded:
		return http.StatusConflict
	case wire.Unknown:
		return http.StatusGatewayTimeout
	}
	switch r.Reason {
	case wire.ConditionFailed:
		return http.StatusPreconditionFailed
	case wire.BadInput:
		return http.StatusBadRequest
	case wire.Forbidden:
		return http.StatusForbidden
	case wire.Overloaded, wire.RateLimited:
		return http.StatusTooManyRequests
	case wire.DiskFull:
		return http.StatusInsufficientStorage
	}
	return http.StatusServiceUnavailable
}
