package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/conns"
	"github.com/shardroot/shardroot/internal/node/pace"
)

var errNoCredit = httpwire.Errorf(httpwire.Overloaded, "the node has had no room for this publisher's writes; try again soon")

// A request is a submission that came in an HTTP request of its own.
type request struct {
	submission
	some chan struct{} // signalled when there are results to collect
	ctx  context.Context
	end  func()
}

// receive reads a publisher's body, waits for credit, and submits the writes that parse
// finds in it. Unless it fails, the caller must call the request's end.
func (s *Server) receive(x *exchange, p *publisher, mostBytes int64, parse func([]byte) (*httpwire.Writes, error)) (*request, error) {
	body, err := x.readBody(mostBytes)
	if err != nil {
		x.discardBody()
		return nil, err
	}
	batch, err := parse(body)
	if err == nil && len(batch.Writes) > 0 && batch.Writes[0].Proof.Group == nil && p.id.MayWrite(&batch.Writes[0]) {
		err = s.publishers.checkUnsigned(p)
	}
	if err != nil {
		return nil, err
	}
	wait, appeal := cmp.Or(x.q.Wait, defaultWait(batch)), x.r.URL.Path == httpwire.PathAppeals
	if appeal {
		wait = cmp.Or(x.q.Wait, httpwire.DefaultTxnWait)
	}
	account, leave := s.senders.addRequest(p.id.Name, kindOf(batch))
	if err := takeCredit(x.r.Context(), account, sizeOf(batch), wait); err != nil {
		leave()
		return nil, errNoCredit
	}
	// From here on the credit bounds the body's memory.
	x.conn.Free(x.connBytes)
	x.connBytes = 0
	r := &request{some: make(chan struct{}, 1)}
	r.appeal, r.proving = appeal, x.q.Proof
	r.account, r.ready = account, func(*submission) {
		select {
		case r.some <- struct{}{}:
		default:
		}
	}
	p.barred = s.publishers.check(p) != nil // It may have been revoked while it waited.
	s.submit(&r.submission, p, batch, max(wait, defaultWait(batch)))
	ctx := x.r.Context()
	if x.r.ProtoMajor == 1 {
		// Noticing that the publisher has gone would take a goroutine. Noticing that the port has closed it takes none.
		ctx = conns.NewContext(x.conn)
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	r.ctx, r.end = ctx, func() { cancel(); leave() }
	return r, nil
}

func takeCredit(ctx context.Context, account *pace.Account, bytes int64, wait time.Duration) error {
	if account.TryTake(bytes) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	return account.Take(ctx, bytes)
}

// next waits for more results, and reports whether they are the last: all are
// decided, or the wait has ended.
func (s *Server) next(r *request) (results report, last bool) {
	select {
	case <-r.ctx.Done():
		last = true
	case <-r.some:
		if len(r.slots) > 1 {
			time.Sleep(gatherDelay)
		}
	}
	undecided := r.collect(&results)
	s.senders.credit.Grant()
	if s.meters.countWrites(results.runs); last && undecided > 0 {
		s.meters.countWrites([]httpwire.Run{{Count: uint32(undecided), Result: timedOut}})
	}
	return results, last || undecided == 0
}

// writeBatch streams results as they are decided. Once anything is submitted it
// must not return an error, which would claim that nothing was applied.
func (s *Server) writeBatch(x *exchange) error {
	p, err := s.publishers.admit(x.r)
	if err != nil {
		return err
	}
	appeal := x.r.URL.Path == httpwire.PathAppeals
	sub, err := s.receive(x, p, httpwire.MaxBodyBytes, func(body []byte) (*httpwire.Writes, error) {
		var batch httpwire.Writes
		if err := decodeBody(body, &batch); err != nil {
			return nil, err
		}
		if batch.Len() == 0 {
			return nil, httpwire.Errorf(httpwire.BadInput, "the batch is empty")
		}
		if !appeal && (len(batch.Parts) > 0) != (x.r.URL.Path == httpwire.PathTxns) {
			return nil, httpwire.Errorf(httpwire.BadInput, "writes go to %s, and signed parts of transactions to %s",
				httpwire.PathWrites, httpwire.PathTxns)
		}
		if appeal && (batch.Len() > wire.MaxTxnKeys || len(batch.Writes) > 0 && (batch.Len() > 1 || batch.Writes[0].Proof.Group == nil)) {
			return nil, httpwire.Errorf(httpwire.BadInput, "an appeal is one signed write, or parts of one transaction")
		}
		if appeal {
			batch.RestoreKeys()
		}
		return &batch, nil
	})
	if err != nil {
		return err
	}
	defer sub.end()
	x.w.Header()["Content-Type"] = typeBinary
	for {
		results, last := s.next(sub)
		newest := s.cfg.Reads.Newest()
		frame := httpwire.Results{Epoch: newest.Epoch, MapVersion: newest.MapVersion}
		for _, run := range results.runs {
			for i := range run.Count {
				frame.Decided = append(frame.Decided, httpwire.Decided{Index: run.First + i, Result: run.Result})
			}
		}
		if x.q.Proof {
			x.body = httpwire.AppendFrame(x.body[:0], &httpwire.ProvenResults{Results: frame, Proven: s.prove(&results)})
		} else {
			x.body = frame.AppendFrame(x.body[:0])
		}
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
		switch r.Reason {
		case wire.Forbidden:
			body.Message = p.id.WhyForbidden(p.id.MayWrite(&w))
		case wire.DiskFull, wire.MemoryFull:
			body.Message = httpwire.AdviceOnHold(s.cfg.Reads.HeldFor())
		}
		askForWait(x.w.Header(), status)
		return x.sendJSON(status, body)
	}
	if primary, ok := s.cfg.Reads.Primary(w.Key); ok && primary.ID != s.cfg.Self && s.redirect(x, []httpwire.Node{primary}) {
		x.discardBody()
		return reply(http.StatusTemporaryRedirect, wire.Result{Outcome: wire.Refused, Reason: wire.NotPrimary})
	}
	var etag string
	sub, err := s.receive(x, p, wire.MaxValueBytes, func(body []byte) (*httpwire.Writes, error) {
		w.Value, etag = body, etagOf(body)
		if err := w.Validate(); err != nil {
			return nil, httpwire.Errorf(httpwire.BadInput, "%v", err)
		}
		return &httpwire.Writes{Writes: []wire.Write{w}}, nil
	})
	if err != nil {
		return err
	}
	defer sub.end()
	result := timedOut
	if results, _ := s.next(sub); len(results.runs) > 0 {
		result = results.runs[0].Result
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
	case wire.DiskFull, wire.MemoryFull:
		return http.StatusInsufficientStorage
	}
	return http.StatusServiceUnavailable
}
