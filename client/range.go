package client

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

const (
	// A range reads ahead in one more shard for each segment consumed, up to
	// maxShardsAhead. It holds up to segmentsAhead segments of each of the
	// nearShards that come first, and one of each other. A node ends a segment at
	// about half a MiB.
	maxShardsAhead = 32
	nearShards     = 6
	segmentsAhead  = 48
)

// A Segment is one proven piece of a range: all the records from where the one
// before it ended up to Next, or to the end of the range if Complete.
type Segment struct {
	verify.Range
	Basis
	Question verify.Question // what Proof answers, for Verifier.CheckSegment
	Proof    []byte
}

// AddTo appends s to the receipt of its range, which starts as the zero Receipt.
func (s *Segment) AddTo(receipt *verify.Receipt) {
	if len(receipt.Proofs) == 0 {
		receipt.SignedRoot, receipt.Question = s.signedBytes(), s.Question
	}
	receipt.Proofs = append(receipt.Proofs, s.Proof)
}

// Range proves the records that q asks for, in its order and all at one epoch,
// however many shards they span. Memory stays bounded. The last segment is
// Complete unless q.Limit was reached first. An error ends the sequence.
// It leaves out the versions under the prefixes of Config.History, and fails with ErrOldConfig at any other.
func (c *Client) Range(ctx context.Context, q verify.Question, options ...ReadOption) iter.Seq2[*Segment, error] {
	return func(yield func(*Segment, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		if err := c.scan(ctx, q, options, func(s *Segment) bool { return yield(s, nil) }); err != nil {
			yield(nil, err)
		}
	}
}

func (c *Client) scan(ctx context.Context, q verify.Question, options []ReadOption, yield func(*Segment) bool) error {
	if err := q.Validate(); err != nil {
		return err
	}
	r, err := c.beginRead(ctx, options)
	if err != nil {
		return err
	}
	q.Start, q.End = bytes.Clone(q.Start), bytes.Clone(q.End)
	r.hideVersions(&q)
	s, err := r.firstSegment(ctx, q)
	if err != nil {
		return err
	}
	r.epoch = httpwire.Some(s.Epoch)
	ahead := readAhead{read: r}
	for {
		for i := 0; i < len(s.Records) && !r.withVersions && !r.withUnlisted; i++ {
			if err := c.refuseUnlisted(ctx, s.Records[i].Key, s.Epoch); err != nil {
				return err
			}
		}
		r.witnessSegment(s)
		var more bool
		if q, more = q.After(&s.Range); !yield(s) || !more {
			return nil
		}
		if s, err = ahead.next(ctx, q); err != nil {
			return err
		}
	}
}

// witnessSegment raises the floor of every shard of the map that s touches. The map
// may have splits that s's epoch lacks. One that comes meanwhile inherits the first raise.
func (r *read) witnessSegment(s *Segment) {
	first, last := &s.Pages[0], &s.Pages[len(s.Pages)-1]
	if s.Question.Descending {
		first, last = last, first
	}
	start, end := first.Lo, last.Hi
	r.witness(start, s.Epoch, true)
	t := r.client.router.Table()
	if t == nil {
		return
	}
	for i := t.Index(start) + 1; i < len(t.Routes) && page.Below(t.Routes[i].Lo, end); i++ {
		r.witness(t.Routes[i].Lo, s.Epoch, true)
	}
}

// firstSegment chooses the epoch, which must do for shards that are not known yet.
// Any shard's floor is safe, but just after a seal this shard's node may not have
// reached the highest. So a short range first tries to end within its own shard.
func (r *read) firstSegment(ctx context.Context, q verify.Question) (*Segment, error) {
	c := r.client
	highest := c.router.HighestFloor()
	if t := c.router.Table(); t != nil && !r.epoch.Set && !q.Descending && q.Limit > 0 && q.Limit <= httpwire.DefaultRangeRecords {
		first := t.Find(q.Start)
		r.raiseFloor(first.HighestFloor())
		s, err := r.segment(ctx, q, 0)
		if err != nil || s.Epoch >= highest {
			return s, err
		}
		_, more := q.After(&s.Range)
		if last := s.Shards[len(s.Shards)-1].Hi; !more && bytes.Equal(page.MinBound(last, first.Hi), last) {
			return s, nil
		}
	}
	r.raiseFloor(highest)
	return r.segment(ctx, q, 0)
}

// segment proves the start of the answer to q, when so much of its time is spent.
func (r *read) segment(ctx context.Context, q verify.Question, spent time.Duration) (*Segment, error) {
	c := r.client
	query := r.query()
	query.Start, query.End, query.KeysOnly, query.Limit = q.Start, q.End, q.KeysOnly, httpwire.MaxRangeRecords
	if query.Descending = q.Descending; q.Limit > 0 {
		query.Limit = min(query.Limit, recordsFor(&q))
	}
	s, p := &Segment{Question: q}, c.asker.RangePace
	if query.Limit > httpwire.DefaultRangeRecords {
		p = c.asker.BulkPace
	}
	a := newAsk(r, p, httpwire.PathRange, &query, r.holders(proof.Question(q).First()),
		func(ctx context.Context, n *remote.Node, reply *httpwire.Answer) (err error) {
			if s.Basis, err = r.basis(ctx, n, &reply.Head); err != nil {
				return err
			}
			var proven *verify.Range
			if r.unchecked {
				proven, err = c.verifier.UncheckedSegment(q, reply.Proof)
			} else {
				proven, err = c.verifier.CheckSegment(s.Root, q, reply.Proof)
			}
			if err != nil {
				return remote.BadProof(n, err)
			}
			s.Range, s.Proof = *proven, reply.Proof
			return nil
		})
	a.Spent += spent
	return s, a.Run(ctx, c.asker)
}

// A readAhead fetches and checks the later shards of an ascending range in parallel. It
// goes by the current map, which need not fit the range's epoch, so take uses a
// segment only if it is the one that a plain scan would need next.
type readAhead struct {
	*read
	spans []*prefetch // in key order
	width int
}

// A prefetch yields the segments that start before hi, from where the one before it ends.
type prefetch struct {
	hi       []byte
	segments chan *Segment
	stop     context.CancelFunc
	near     chan struct{} // closed when it is among the nearShards
	// Once segments is closed, err may say why the one at failedAt could not be had.
	err      error
	failedAt []byte
}

// next returns the first segment of the answer to q. If the wait for it has been in vain, it has only the rest of its time.
func (a *readAhead) next(ctx context.Context, q verify.Question) (*Segment, error) {
	began := remote.Now()
	if s := a.take(ctx, q); s != nil {
		return s, nil
	}
	if len(a.spans) == 0 || a.spans[0].err == nil || !bytes.Equal(a.spans[0].failedAt, q.Start) {
		return a.segment(ctx, q, 0)
	}
	s, err := a.segment(ctx, q, remote.Now()-began)
	if failure := a.spans[0].err; errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil && !errors.Is(failure, context.Canceled) {
		err = failure // It had all the time, so it tells more.
	}
	return s, err
}

// take returns the first segment of the answer to q, or nil if it has none.
func (a *readAhead) take(ctx context.Context, q verify.Question) *Segment {
	for len(a.spans) > 0 && !page.Below(q.Start, a.spans[0].hi) {
		a.spans[0].stop()
		if a.spans = a.spans[1:]; len(a.spans) >= nearShards {
			close(a.spans[nearShards-1].near)
		}
	}
	if a.only != nil || q.Descending {
		return nil
	}
	a.extend(ctx, q)
	for s := range a.spans[0].segments {
		// A segment that was asked with a higher limit may go on past this one.
		if bytes.Equal(s.Question.Start, q.Start) && (s.Question.Limit == q.Limit || len(s.Records) < q.Limit) {
			return s
		}
		a.spans[0].stop()
	}
	return nil
}

// extend starts spans for the shards from q.Start on.
func (a *readAhead) extend(ctx context.Context, q verify.Question) {
	a.width = min(a.width+1, maxShardsAhead)
	t := a.client.router.Table()
	for len(a.spans) < a.width {
		if n := len(a.spans); n > 0 {
			if q.Start = a.spans[n-1].hi; len(q.Start) == 0 || !page.Below(q.Start, q.End) {
				return
			}
		}
		ctx, stop := context.WithCancel(ctx)
		s := &prefetch{hi: t.Find(q.Start).Hi, segments: make(chan *Segment, segmentsAhead), stop: stop, near: make(chan struct{})}
		if len(a.spans) < nearShards {
			close(s.near)
		}
		a.spans = append(a.spans, s)
		go a.fill(ctx, s, q)
	}
}

// fill stops at the first error.
func (r *read) fill(ctx context.Context, into *prefetch, q verify.Question) {
	defer close(into.segments)
	for {
		s, err := r.segment(ctx, q, 0)
		if err != nil {
			into.err, into.failedAt = err, q.Start
			return
		}
		select {
		case into.segments <- s:
		case <-ctx.Done():
			return
		}
		var more bool
		if q, more = q.After(&s.Range); !more || !page.Below(q.Start, into.hi) {
			return
		}
		select {
		case <-into.near:
		case <-ctx.Done():
			return
		}
	}
}
