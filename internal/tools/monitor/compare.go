package monitor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/verify"
)

// maxRequests is how many proofs a monitor asks for at once.
const maxRequests = 32

// A stretch is adjacent pages of one shard that all changed, or all did not.
type stretch struct {
	pages   []page
	dirty   bool
	changes []Change
	// lacking lists the ranges in which every record is a change that needs its value.
	lacking []lack
}

type lack struct {
	question verify.Question
	changes  []int // their indexes in the stretch
	in       *stretch
}

func inParallel[T any](ctx context.Context, items []T, work func(ctx context.Context, i int, item T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxRequests)
	for i, item := range items {
		group.Go(func() error { return work(ctx, i, item) })
	}
	return group.Wait()
}

// runs cuts items into the longest runs whose members are alike.
func runs[T any](items []T, alike func(a, b *T) bool) (all [][]T) {
	for len(items) > 0 {
		n := 1
		for n < len(items) && alike(&items[0], &items[n]) {
			n++
		}
		all, items = append(all, items[:n]), items[n:]
	}
	return all
}

// compare returns the monitor's pages as they are under newer, and what differs.
func (m *Monitor) compare(ctx context.Context, older, newer verify.Header) (pages []page, changes []Change, err error) {
	shards := runs(m.State.pages, func(a, b *page) bool { return a.Shard.Number == b.Shard.Number })
	perShard := make([][]*stretch, len(shards))
	err = inParallel(ctx, shards, func(ctx context.Context, i int, pages []page) (err error) {
		perShard[i], err = m.stretches(ctx, pages, older, newer)
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	stretches := slices.Concat(perShard...)
	err = inParallel(ctx, stretches, func(ctx context.Context, _ int, s *stretch) error {
		return m.refresh(ctx, s, newer.Epoch)
	})
	if err != nil {
		return nil, nil, err
	}
	var lacking []lack
	for _, s := range stretches {
		lacking = append(lacking, s.lacking...)
	}
	if !m.KeysOnly {
		err = inParallel(ctx, lacking, func(ctx context.Context, _ int, l lack) error { return m.fetchValues(ctx, l, newer.Epoch) })
	}
	for _, s := range stretches {
		pages, changes = append(pages, s.pages...), append(changes, s.changes...)
	}
	return pages, changes, err
}

// stretches divides one shard's pages. If nodes decline to say which changed,
// as they do after a split or a long absence, any may have.
func (m *Monitor) stretches(ctx context.Context, pages []page, older, newer verify.Header) ([]*stretch, error) {
	slots, err := m.Client.ChangedSlots(ctx, pages[0].Shard, older, newer)
	if _, declined := errors.AsType[*client.Refusal](err); declined {
		return []*stretch{{pages: pages, dirty: true}}, nil
	} else if err != nil {
		return nil, err
	}
	dirty := func(p *page) bool {
		_, found := slices.BinarySearch(slots, p.Slot)
		return found
	}
	var all []*stretch
	for _, run := range runs(pages, func(a, b *page) bool { return dirty(a) == dirty(b) }) {
		all = append(all, &stretch{pages: run, dirty: dirty(&run[0])})
	}
	return all, nil
}

// scan proves the keys and value hashes in [lo, hi).
func (m *Monitor) scan(ctx context.Context, epoch uint64, lo, hi []byte) (pages []page, err error) {
	for segment, err := range m.Client.Range(ctx, verify.Question{Start: lo, End: hi, KeysOnly: true}, client.AtEpoch(epoch)) {
		if err != nil {
			return nil, err
		}
		records := segment.Records
		for _, p := range segment.Pages {
			if n := len(pages); n == 0 || pages[n-1].Shard.Number != p.Shard.Number || pages[n-1].Slot != p.Slot {
				pages = append(pages, page{Shard: p.Shard, Slot: p.Slot, Lo: lo})
			}
			last := &pages[len(pages)-1]
			last.Hi, lo = p.Hi, p.Hi
			last.add(records[:p.Records])
			records = records[p.Records:]
		}
	}
	return pages, nil
}

// refresh replaces the pages of a dirty stretch, and works out its changes.
func (m *Monitor) refresh(ctx context.Context, s *stretch, epoch uint64) error {
	if !s.dirty {
		return nil
	}
	hi := s.pages[len(s.pages)-1].Hi
	pages, err := m.scan(ctx, epoch, s.pages[0].Lo, hi)
	if err != nil {
		return err
	}
	old := recordsOf(s.pages)
	deleteFirst := func() {
		s.changes, old = append(s.changes, Change{Record: verify.Record{Key: old[0].Key}, Deleted: true}), old[1:]
	}
	var open *lack
	for _, r := range recordsOf(pages) {
		for len(old) > 0 && bytes.Compare(old[0].Key, r.Key) < 0 {
			deleteFirst()
		}
		same := false
		if len(old) > 0 && bytes.Equal(old[0].Key, r.Key) {
			same, old = old[0].ValueHash == r.ValueHash, old[1:]
		}
		if same {
			if open != nil {
				open.question.End, open = r.Key, nil
			}
			continue
		}
		if open == nil {
			s.lacking = append(s.lacking, lack{question: verify.Question{Start: r.Key, End: hi}, in: s})
			open = &s.lacking[len(s.lacking)-1]
		}
		open.changes, s.changes = append(open.changes, len(s.changes)), append(s.changes, Change{Record: r})
	}
	for len(old) > 0 {
		deleteFirst()
	}
	s.pages = pages
	return nil
}

func (m *Monitor) fetchValues(ctx context.Context, l lack, epoch uint64) error {
	var records []verify.Record
	for segment, err := range m.Client.Range(ctx, l.question, client.AtEpoch(epoch)) {
		if err != nil {
			return err
		}
		records = append(records, segment.Records...)
	}
	same := slices.EqualFunc(l.changes, records, func(i int, r verify.Record) bool {
		c := &l.in.changes[i]
		c.Value = r.Value
		return bytes.Equal(c.Key, r.Key) && c.ValueHash == r.ValueHash
	})
	if !same {
		return fmt.Errorf("%w: the root proves two different answers from key %.80q on, so a shard's pages overlap", client.ErrBadProof, l.question.Start)
	}
	return nil
}
