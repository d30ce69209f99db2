package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sort"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/internal/client/asking"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

const (
	// maxCompareRequests is how many proofs a watcher asks for at once.
	maxCompareRequests = 16
	// batchPages is how many changed pages are asked for together. Their diff
	// usually fits in one reply, and a busy shard keeps several cores at work.
	batchPages = 128
)

// A comparison finds what differs between two epochs, whose roots are trusted.
type comparison struct {
	client       *Client
	older, newer verify.Header
	keysOnly     bool
}

// A pageBatch is some changed pages of one shard, and what has become of them.
type pageBatch struct {
	spans []verify.Span
	held  []verify.Record // under the older root

	pages []watchedPage // under the newer root
}

func inParallel(ctx context.Context, count int, work func(ctx context.Context, i int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxCompareRequests)
	for i := range count {
		group.Go(func() error { return work(ctx, i) })
	}
	return group.Wait()
}

// run returns pages as they are under the newer root. It passes what differs to take, in order.
func (c comparison) run(ctx context.Context, pages []watchedPage, take func([]Change) error) ([]watchedPage, error) {
	var shards [][]watchedPage
	for len(pages) > 0 {
		n := 1
		for n < len(pages) && pages[n].shard.Number == pages[0].shard.Number {
			n++
		}
		shards, pages = append(shards, pages[:n]), pages[n:]
	}
	same, changed := make([][]watchedPage, len(shards)), make([][]watchedPage, len(shards))
	err := inParallel(ctx, len(shards), func(ctx context.Context, i int) (err error) {
		same[i], changed[i], err = c.divide(ctx, shards[i])
		return err
	})
	if err != nil {
		return nil, err
	}
	var asked [][]watchedPage
	for _, pages := range changed {
		asked = slices.AppendSeq(asked, slices.Chunk(pages, batchPages))
	}
	fresh, err := c.refreshAll(ctx, asked, take)
	if err != nil {
		return nil, err
	}
	newer := slices.Concat(slices.Concat(same, fresh)...)
	slices.SortFunc(newer, func(a, b watchedPage) int { return bytes.Compare(a.lo, b.lo) })
	return newer, nil
}

// refreshAll proves the changed pages, and then the values that did not come with them.
func (c comparison) refreshAll(ctx context.Context, asked [][]watchedPage, take func([]Change) error) ([][]watchedPage, error) {
	fresh := make([][]watchedPage, len(asked))
	return fresh, c.withValues(ctx, take, func(ctx context.Context, workers *sync.WaitGroup, pass func([]Change) error) error {
		batches := conveyor{ctx: ctx, workers: workers, take: pass}
		for i := range asked {
			err := batches.start(func(j *job) error {
				b := newPageBatch(asked[i])
				err := c.refresh(ctx, b, j)
				fresh[i] = b.pages
				return err
			})
			if err != nil {
				return err
			}
		}
		return batches.drain(0)
	})
}

// withValues passes take the changes that find passes on, in order, once they have their values.
func (c comparison) withValues(ctx context.Context, take func([]Change) error, find func(context.Context, *sync.WaitGroup, func([]Change) error) error) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	values := conveyor{ctx: ctx, workers: &workers, take: take}
	err := find(ctx, &workers, func(changes []Change) error {
		for some := range slices.Chunk(changes, partKeys) {
			if err := values.start(func(j *job) error { return c.complete(ctx, slices.Clone(some), j) }); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return values.drain(0)
}

// divide tells one shard's pages apart. If no node can say which changed, as after
// a split or a long absence, any may have.
func (c comparison) divide(ctx context.Context, pages []watchedPage) (same, changed []watchedPage, err error) {
	slots, err := c.client.changedSlots(ctx, pages[0].shard, c.older, c.newer, cannotCompare)
	if cannotCompare(err) {
		return nil, pages, nil
	}
	for _, p := range pages {
		if _, found := slices.BinarySearch(slots, p.slot); found {
			changed = append(changed, p)
		} else {
			same = append(same, p)
		}
	}
	return same, changed, err
}

// cannotCompare reports whether err says that the nodes may prove the newer epoch by itself, but not from
// the older. One that was given a shard later needs a sealer for that, and without one says unavailable. Any other
// refusal may pass, and is no reason to ask for more, least of all from an overloaded node.
func cannotCompare(err error) bool {
	return asking.LacksEpoch(err) || remote.CodeOf(err) == httpwire.NotFound || remote.CodeOf(err) == httpwire.Unavailable
}

func newPageBatch(pages []watchedPage) *pageBatch {
	return &pageBatch{held: recordsOf(pages), spans: spansOf(pages)}
}

// advance takes in r, which starts the first span, and returns how it differs from what is held.
func (b *pageBatch) advance(r *verify.Range) (changes []Change) {
	b.pages = appendPages(b.pages, r)
	end := r.Next
	if r.Complete {
		end, b.spans = b.spans[0].End, b.spans[1:]
	} else {
		b.spans[0].Start = r.Next
	}
	n := sort.Search(len(b.held), func(i int) bool { return len(end) > 0 && bytes.Compare(b.held[i].Key, end) >= 0 })
	changes, b.held = differences(b.held[:n], r.Records), b.held[n:]
	return changes
}

// differences returns the changes that turn old into records.
func differences(old, records []verify.Record) (changes []Change) {
	for len(old) > 0 || len(records) > 0 {
		order := len(records) - len(old) // If only one has any left, it comes first.
		if len(old) > 0 && len(records) > 0 {
			order = bytes.Compare(old[0].Key, records[0].Key)
		}
		if order < 0 {
			changes, old = append(changes, Change{Record: verify.Record{Key: old[0].Key}, Deleted: true}), old[1:]
			continue
		}
		if order > 0 || old[0].ValueHash != records[0].ValueHash {
			changes = append(changes, Change{Record: records[0]})
		}
		if records = records[1:]; order == 0 {
			old = old[1:]
		}
	}
	return changes
}

// refresh proves all of b's spans under the newer root.
func (c comparison) refresh(ctx context.Context, b *pageBatch, j *job) error {
	for len(b.spans) > 0 {
		ranges, err := c.diff(ctx, b)
		if cannotCompare(err) {
			return c.reread(ctx, b, j)
		} else if err != nil {
			return err
		}
		for i := range ranges {
			if err := j.gather(b.advance(&ranges[i])); err != nil {
				return err
			}
		}
	}
	return nil
}

// diff proves the start of b's spans, and fetches only the records that b does not hold.
func (c comparison) diff(ctx context.Context, b *pageBatch) (ranges []verify.Range, err error) {
	r, err := c.client.beginRead(ctx, []ReadOption{AtRoot(c.newer.Epoch, c.newer.Root)})
	if err != nil {
		return nil, err
	}
	q, body := r.query(), codec.Append(nil, &httpwire.Spans{Spans: b.spans})
	q.Since, q.KeysOnly = c.older.Epoch, c.keysOnly
	a := newAsk(r, c.client.asker.BulkPace, httpwire.PathDiff, &q, r.holders(b.spans[0].Start),
		func(_ context.Context, n *remote.Node, reply *httpwire.Answer) (err error) {
			if ranges, err = c.client.verifier.CheckDiff(c.newer.Root, b.spans, b.held, c.keysOnly, reply.Proof); err != nil {
				return remote.BadProof(n, err)
			}
			return nil
		})
	a.Blameless = false // Both roots are signed.
	a.SlowerWay = cannotCompare
	a.Fetch = func(ctx context.Context, n *remote.Node) (*httpwire.Answer, error) {
		return remote.FetchBinary[httpwire.Answer](ctx, n, httpwire.PathDiff, q, body)
	}
	err = a.Run(ctx, c.client.asker)
	return ranges, err
}

// reread is refresh for when no node has the older epoch. It reads all the keys and value hashes again, but no values.
func (c comparison) reread(ctx context.Context, b *pageBatch, j *job) error {
	for len(b.spans) > 0 {
		q := verify.Question{Start: b.spans[0].Start, End: b.spans[0].End, KeysOnly: true}
		for segment, err := range c.client.Range(ctx, q, AtEpoch(c.newer.Epoch), ofWatch, WithVersions()) {
			if err == nil {
				err = j.gather(b.advance(&segment.Range))
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// complete passes changes on to j, each once it has its value. It keeps none of those values alive.
func (c comparison) complete(ctx context.Context, changes []Change, j *job) error {
	for {
		whole := slices.IndexFunc(changes, lacksValue)
		if c.keysOnly || whole < 0 {
			return j.gather(changes)
		}
		if err := j.gather(changes[:whole]); err != nil {
			return err
		}
		changes = slices.Delete(changes, 0, whole)
		if err := c.fetchValues(ctx, changes); err != nil {
			return err
		}
	}
}

var emptyValueHash = sha256.Sum256(nil)

func lacksValue(c Change) bool {
	return !c.Deleted && len(c.Value) == 0 && c.ValueHash != emptyValueHash
}

// fetchValues gives as many of the changes their values as one reply of each node holds.
func (c comparison) fetchValues(ctx context.Context, changes []Change) error {
	var lacking []*Change
	var keys [][]byte
	for i := range changes {
		if lacksValue(changes[i]) {
			lacking, keys = append(lacking, &changes[i]), append(keys, changes[i].Key)
		}
	}
	if len(keys) == 0 {
		return nil
	}
	many, err := c.client.GetMany(ctx, keys, AtEpoch(c.newer.Epoch), ofWatch, firstRepliesOnly)
	if err != nil {
		return err
	}
	for _, part := range many.Parts {
		for _, i := range part.Indexes {
			answer := many.Answers[i]
			if !answer.Present || sha256.Sum256(answer.Value) != lacking[i].ValueHash {
				return fmt.Errorf("%w: the root proves two different answers for key %.80q, so a shard's pages overlap", ErrBadProof, keys[i])
			}
			lacking[i].Value = answer.Value
		}
	}
	return nil
}
