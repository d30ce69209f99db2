package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/shardroot/shardroot/internal/client/asking"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/kept"
	"github.com/shardroot/shardroot/verify"
)

// This file surveys a watch: it proves all its pages afresh, with one request that also brings the root. That
// suits names, which have a page or two in each shard.

// A watch is surveyed if it has at most fewPages pages, or namePages for each of its shards, or as many for each of
// its spans within one request a shard. With more, it is cheaper to ask each shard which of them changed.
const fewPages, namePages = 32, 4

// surveyRounds bounds the requests for a page that has grown. The slower way reads a large range in less memory.
const surveyRounds = 3

// spans returns the keys that o names, in order and joined where they touch. A kept key comes with its versions.
func (o *WatchOptions) spans(history kept.Prefixes) ([]verify.Span, error) {
	prefixes := o.Prefixes
	if len(o.Prefix) > 0 || len(prefixes)+len(o.Keys) == 0 {
		prefixes = append(slices.Clip(prefixes), o.Prefix)
	}
	var all []verify.Span
	for _, prefix := range prefixes {
		q := verify.Prefix(bytes.Clone(prefix))
		if err := q.Validate(); err != nil {
			return nil, err
		}
		all = append(all, verify.Span{Start: q.Start, End: q.End})
	}
	for _, key := range o.Keys {
		if err := verify.ValidateKey(key); err != nil {
			return nil, err
		}
		end := append(bytes.Clone(key), 0)
		if len(key) == MaxKeyBytes {
			end = page.PrefixEnd(key)
		}
		all = append(all, verify.Span{Start: bytes.Clone(key), End: end})
	}
	slices.SortFunc(all, func(a, b verify.Span) int { return bytes.Compare(a.Start, b.Start) })
	return withVersions(all, history, math.MaxUint64), nil
}

// withVersions has sorted spans take in the versions of each of their keys that is kept at an epoch, and joins those that touch.
func withVersions(spans []verify.Span, history kept.Prefixes, epoch uint64) (joined []verify.Span) {
	for _, span := range spans {
		if key, among := kept.KeyOf(span.End); among && keptAt(history, key, epoch) != nil && kept.ValidateKey(key) == nil && bytes.Compare(span.Start, key) <= 0 {
			span.End = kept.End(key)
		}
		if n := len(joined) - 1; n < 0 || len(joined[n].End) > 0 && bytes.Compare(joined[n].End, span.Start) < 0 {
			joined = append(joined, span)
		} else if len(joined[n].End) > 0 && page.Below(joined[n].End, span.End) {
			joined[n].End = span.End
		}
	}
	return joined
}

// commonPrefix returns the longest prefix that all of o's keys have.
func (o *WatchOptions) commonPrefix() []byte {
	names := slices.Concat(o.Prefixes, o.Keys)
	if len(o.Prefix) > 0 || len(names) == 0 {
		names = append(names, o.Prefix)
	}
	first, last, n := slices.MinFunc(names, bytes.Compare), slices.MaxFunc(names, bytes.Compare), 0
	for n < len(first) && first[n] == last[n] {
		n++
	}
	return bytes.Clone(first[:n])
}

// spansOf joins pages that touch.
func spansOf(pages []watchedPage) (spans []verify.Span) {
	for _, p := range pages {
		if n := len(spans); n > 0 && bytes.Equal(spans[n-1].End, p.lo) {
			spans[n-1].End = p.hi
		} else {
			spans = append(spans, verify.Span{Start: p.lo, End: p.hi})
		}
	}
	return spans
}

// Spans returns the watched keys, in order. They must not be changed.
func (s *WatchState) Spans() []verify.Span { return spansOf(s.pages) }

// IsWatchOf reports whether s is the state of a watch of just the keys that options name.
func (c *Client) IsWatchOf(s *WatchState, options WatchOptions) bool {
	if s.RootsOnly || options.RootsOnly {
		return s.RootsOnly == options.RootsOnly
	}
	spans, err := options.spans(c.kept)
	return err == nil && sameSpans(spans, withVersions(s.Spans(), c.kept, math.MaxUint64))
}

func sameSpans(a, b []verify.Span) bool {
	return slices.EqualFunc(a, b, func(a, b verify.Span) bool { return bytes.Equal(a.Start, b.Start) && bytes.Equal(a.End, b.End) })
}

// widen returns the survey that takes in the versions of the watched keys, or nil if the watcher has them. It lacks them if it
// began with a config from before their history was kept. Those up to its own epoch are no changes.
func (w *Watcher) widen(ctx context.Context, signed *verify.SignedRoot) (*survey, error) {
	if len(w.client.kept) == 0 {
		return nil, nil
	}
	held := w.state.Spans()
	spans := withVersions(held, w.client.kept, signed.Epoch)
	if sameSpans(spans, held) {
		return nil, nil
	}
	pages, err := w.client.firstPages(ctx, spans, signed.Epoch, new(asking.Patience))
	if err != nil {
		return nil, err
	}
	changes := slices.DeleteFunc(differences(recordsOf(w.state.pages), recordsOf(pages)), func(c Change) bool {
		p := keptAt(w.client.kept, c.Key, signed.Epoch)
		if p == nil || w.state.follows(c.Key) {
			return false
		}
		_, wasMade := parseVersion(p, c.Key, c.ValueHash, w.state.Signed.Epoch)
		return wasMade
	})
	return &survey{signed: signed, pages: pages, changes: changes}, nil
}

// isSparse reports whether s is best surveyed. Over many epochs it is if one request will do, or it has only
// names, since shards may not know the first epoch.
func (s *WatchState) isSparse(leap bool) bool {
	shards := 0
	for i := range s.pages {
		if i == 0 || s.pages[i].shard.Number != s.pages[i-1].shard.Number {
			shards++
		}
	}
	ofNames := namePages * len(spansOf(s.pages))
	most := min(httpwire.MaxSpans*shards, max(fewPages, ofNames))
	if leap {
		most = max(httpwire.MaxSpans, ofNames)
	}
	return len(s.pages) > 0 && len(s.pages) <= max(most, namePages*shards)
}

// firstPages proves the keys and value hashes of spans.
func (c *Client) firstPages(ctx context.Context, spans []verify.Span, epoch uint64, patience *asking.Patience) ([]watchedPage, error) {
	when := func(r *read) { r.name(epoch, nil); r.patience = patience }
	proven := make([]verify.Range, len(spans))
	if len(spans) > 1 {
		asked := make([]httpwire.HeldSpan, len(spans))
		for i := range spans {
			asked[i].Span = spans[i]
		}
		_, ranges, err := c.proveSpans(ctx, when, asked, make([][]verify.Record, len(spans)), true)
		if err == nil {
			proven = ranges
		} else if !hasSlowerWay(ctx, err) {
			return nil, err
		}
	}
	var pages []watchedPage
	for i, span := range spans {
		if proven[i].Complete {
			pages = appendPages(pages, &proven[i])
			continue
		}
		for segment, err := range c.Range(ctx, verify.Question{Start: span.Start, End: span.End, KeysOnly: true}, when, WithVersions()) {
			if err != nil {
				return nil, err
			}
			pages = appendPages(pages, &segment.Range)
		}
	}
	return pages, nil
}

// hasSlowerWay reports whether to ask the holders themselves after a failure of proveSpans. One lying holder can spoil
// what every node gathers. But nodes that are overloaded are not asked for more.
func hasSlowerWay(ctx context.Context, err error) bool {
	code := remote.CodeOf(err)
	return ctx.Err() == nil && code != httpwire.Overloaded && !errors.Is(err, ErrWrongRegistry) && !errors.Is(err, ErrNotWitnessed) && !remote.IsFork(err)
}

// A survey is all of a watcher's pages under a later root, and how they differ. It may have only the root.
type survey struct {
	signed  *verify.SignedRoot
	pages   []watchedPage
	changes []Change
	newest  uint64 // of the node that sent it, by its own word
}

// survey returns nil if the step must go shard by shard.
func (w *Watcher) survey(ctx context.Context, when ReadOption, leap bool) (*survey, error) {
	if !w.state.isSparse(leap) {
		return nil, nil
	}
	var s *survey
	var fresh []watchedPage
	var changes []Change
	// What is left of a page, as after a split through it, is asked for again.
	for round, left := 0, w.state.pages; len(left) > 0; round++ {
		if round == surveyRounds {
			return nil, nil
		}
		asked, held := make([]httpwire.HeldSpan, len(left)), make([][]verify.Record, len(left))
		for i, p := range left {
			held[i] = recordsOf(left[i : i+1])
			asked[i] = httpwire.HeldSpan{Span: verify.Span{Start: p.lo, End: p.hi}, HeldEnd: w.state.Signed.Epoch + 1, Sum: httpwire.SumOf(held[i])}
		}
		var ranges []verify.Range
		var err error
		if s, ranges, err = w.client.proveSpans(ctx, when, asked, held, w.keysOnly); err != nil && hasSlowerWay(ctx, err) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		var rest []watchedPage
		for i, r := range ranges {
			passed := len(held[i])
			if !r.Complete {
				passed, _ = findRecord(left[i].records, r.Next)
				rest = append(rest, watchedPage{lo: r.Next, hi: left[i].hi, records: left[i].records[passed:]})
			}
			fresh, changes = appendPages(fresh, &r), append(changes, differences(held[i][:passed], r.Records)...)
		}
		left, when = rest, AtEpoch(s.signed.Epoch)
	}
	slices.SortFunc(fresh, func(a, b watchedPage) int { return bytes.Compare(a.lo, b.lo) })
	slices.SortFunc(changes, func(a, b Change) int { return bytes.Compare(a.Key, b.Key) })
	s.pages, s.changes = joinPages(fresh), changes
	return s, nil
}

// joinPages joins the neighbouring parts of one page, as merges leave them.
func joinPages(pages []watchedPage) []watchedPage {
	joined := pages[:0]
	for _, p := range pages {
		if n := len(joined) - 1; n >= 0 && joined[n].shard.Number == p.shard.Number && joined[n].slot == p.slot && bytes.Equal(joined[n].hi, p.lo) {
			joined[n].hi, joined[n].records = p.hi, slices.Concat(joined[n].records, p.records)
		} else {
			joined = append(joined, p)
		}
	}
	return joined
}

// proveSpans proves the start of each span, at the epoch that when chooses. It needs no shard map.
func (c *Client) proveSpans(ctx context.Context, when ReadOption, asked []httpwire.HeldSpan, held [][]verify.Record, keysOnly bool) (*survey, []verify.Range, error) {
	ranges := make([]verify.Range, len(asked))
	prove := func(ctx context.Context, piece int, when ReadOption) (*survey, error) {
		from := piece * httpwire.MaxSpans
		to := min(from+httpwire.MaxSpans, len(asked))
		return c.askSpans(ctx, when, asked[from:to], held[from:to], keysOnly, ranges[from:to])
	}
	first, err := prove(ctx, 0, when)
	if err != nil {
		return nil, nil, err
	}
	return first, ranges, inParallel(ctx, (len(asked)-1)/httpwire.MaxSpans, func(ctx context.Context, i int) error {
		_, err := prove(ctx, i+1, AtEpoch(first.signed.Epoch))
		return err
	})
}

// askSpans makes one request of proveSpans, and fills ranges.
func (c *Client) askSpans(ctx context.Context, when ReadOption, asked []httpwire.HeldSpan, held [][]verify.Record, keysOnly bool, ranges []verify.Range) (*survey, error) {
	r, err := c.newRead([]ReadOption{when, ofWatch})
	if err != nil {
		return nil, err
	}
	if !r.epoch.Set {
		r.raiseFloor(max(c.router.HighestFloor(), c.log.have().N))
	}
	q, body := r.query(), codec.Append(nil, &httpwire.Watched{Spans: asked})
	q.Have, q.KeysOnly, q.Local = c.log.have(), keysOnly, false
	var found *survey
	a := newAsk(r, c.asker.RangePace, httpwire.PathWatch, &q, r.nearNodes(), func(ctx context.Context, n *remote.Node, reply *httpwire.Survey) error {
		at, err := r.basis(ctx, n, &reply.Head)
		if err != nil {
			return err
		}
		parts := reply.Parts.Parts
		if len(parts) != len(asked) || !reply.Fits(len(asked)) {
			return remote.BadProof(n, errors.New("it did not answer for each watched span"))
		}
		proofs := make([]verify.SpanProof, len(asked))
		for _, part := range parts {
			i := part.Indexes[0]
			proofs[i] = verify.SpanProof{Span: asked[i].Span, Held: held[i], Proof: part.Proof}
		}
		proven, err := c.verifier.CheckSpans(at.Root, proofs, keysOnly)
		if err != nil {
			return remote.BadProof(n, fmt.Errorf("it, or a holder that it asked: %w", err))
		}
		copy(ranges, proven)
		found = &survey{signed: at.Signed, newest: reply.Newest}
		return nil
	})
	if max(q.Epoch.N, q.MinEpoch) > c.log.signed.Load() {
		// Whoever follows the roots should see those of many nodes.
		a.Pace, a.Nodes = c.asker.SlowPace, func(int) []*remote.Node { return c.router.AnyNodes() }
	}
	a.SlowerWay = func(err error) bool { return cannotCompare(err) || remote.CodeOf(err) == httpwire.TooLarge }
	a.Fetch = func(ctx context.Context, n *remote.Node) (*httpwire.Survey, error) {
		return remote.FetchBinary[httpwire.Survey](ctx, n, httpwire.PathWatch, q, body)
	}
	err = a.Run(ctx, c.asker)
	return found, err
}

// surveyed passes take the changes of s, with their values.
func (c comparison) surveyed(ctx context.Context, s *survey, take func([]Change) error) error {
	return c.withValues(ctx, take, func(_ context.Context, _ *sync.WaitGroup, pass func([]Change) error) error { return pass(s.changes) })
}
