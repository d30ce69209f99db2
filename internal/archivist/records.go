package archivist

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/archivist/volume"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file fetches the records of a shard's changed pages, from as many sources as it takes.

// maxPageRecords ends a reply that would never end. No node has the memory for such a page.
const maxPageRecords = 1 << 22

// maxHintBytes of a shard's hints stay in memory for their check. More are read back from the index.
const maxHintBytes = 2 * wire.PullBytes

// fetchRows gives the changed pages their rows. It first asks for the keys that were written, which are only
// a hint. A page that they do not make right is fetched whole. A copy has no hint, but keeps what earlier ones left.
func (p *puller) fetchRows(ctx context.Context, c *change) (err error) {
	if c.before != nil && (c.begun || p.resumed) {
		if err := p.writer.Undo(wire.KeyRange{Lo: c.Lo, Hi: c.Hi}); err != nil {
			return own(err)
		}
	}
	wrong := c.list.Unlike(c.older)
	if c.before != nil {
		wrong, err = p.fetchHints(ctx, c, wrong)
	} else {
		wrong, err = p.writer.Check(c.list, c.older, wrong)
		err = own(err)
	}
	if err != nil {
		return err
	}
	if len(wrong) > 0 {
		err = p.gather(ctx, c, false, wrong, p.writer.Replace, func(wire.Peer) ([]int, error) {
			if wrong, err = p.writer.Check(c.list, c.older, wrong); err != nil {
				return nil, own(err)
			} else if len(wrong) > 0 {
				return wrong, fmt.Errorf("%w: %d pages do not match their digests", errBadReply, len(wrong))
			}
			return nil, nil
		})
	}
	if c.checked = err == nil; !c.checked && !errors.Is(err, errLater) {
		// The commitment does not bind the list's fences, so those may be what is false.
		p.peers.failed.note(c.lister)
		c.list = nil
	}
	return err
}

// fetchHints stores the keys that were written in some pages, and returns the pages that are still wrong.
func (p *puller) fetchHints(ctx context.Context, c *change, wrong []int) ([]int, error) {
	if taken, err := p.takeHints(c, wrong); taken {
		if err == nil {
			wrong, err = p.writer.CheckWritten(c.list, c.older, wrong, c.delta.Written)
		}
		return wrong, own(err)
	}
	// all has every row that has been stored, until those are too many, or pages are asked for a second time.
	all, roomBytes := []wire.Written{}, maxHintBytes
	store := func(_ wire.KeyRange, written []wire.Written) error {
		if roomBytes -= new(wire.Delta{Written: written}).Bytes(); roomBytes < 0 {
			all = nil
		} else if all != nil {
			all = append(all, written...)
		}
		return p.writer.Write(written)
	}
	err := p.gather(ctx, c, true, wrong, store, func(last wire.Peer) (_ []int, err error) {
		if all != nil {
			wrong, err = p.writer.CheckWritten(c.list, c.older, wrong, all)
		} else {
			wrong, err = p.writer.Check(c.list, c.older, wrong)
		}
		// Damaged archives may each have lost another write to a page. Then none has it whole, but one has this write.
		if all = nil; len(wrong) > 0 && last.IsArchive() {
			return wrong, wire.Failf(wire.NotHeld, "some writes are missing")
		}
		return nil, own(err)
	})
	if _, isOwn := errors.AsType[ownError](err); isOwn || someSaid(err, wire.TooNew) {
		return nil, err
	} else if err != nil {
		wrong, err = p.writer.Check(c.list, c.older, wrong)
	}
	return wrong, own(err)
}

// gather stores the records of some pages. Where one source fails the next goes on, and all are asked again for as
// long as that gets further, so sources that are damaged in different places make a whole. Once all the
// records have come, check is told who gave the last. With an error, it returns the pages to ask the next source for.
func (p *puller) gather(ctx context.Context, c *change, withBase bool, indexes []int,
	store func(wire.KeyRange, []wire.Written) error, check func(last wire.Peer) ([]int, error),
) error {
	t := transfer{pull: p.pullOf(c, withBase), store: store}
	t.aim(c.list, indexes)
	var beginner wire.Peer // gave the transfer's first records
	var failures unsupplied
	for sources := c.sources; ; {
		var spent []wire.Peer
		further := false
		err := p.firstOf(sources, func(peer wire.Peer) error {
			before := t.roomRecords
			if err := p.records(ctx, peer, c, &t); err != nil {
				if t.roomRecords < before {
					further, beginner = true, cmp.Or(beginner, peer)
				}
				return err
			}
			left, err := check(peer)
			if len(left) == len(indexes) {
				// One that gives a false start and then refuses must not keep the next from giving it all.
				spent = append(spent, cmp.Or(beginner, peer))
			}
			further, beginner, indexes = further || beginner != 0 || len(left) < len(indexes), 0, left
			t.aim(c.list, indexes)
			return err
		})
		sources = slices.DeleteFunc(slices.Clone(sources), func(peer wire.Peer) bool { return slices.Contains(spent, peer) })
		more, ofPeers := errors.AsType[unsupplied](err)
		if !ofPeers {
			return err
		} else if failures == nil {
			failures = more // Only the first round asks every source.
		}
		if !further || len(sources) == 0 {
			return failures
		}
	}
}

// A transfer is what is left to fetch of some pages.
type transfer struct {
	pull wire.Pull
	// store is passed each range, or part of one, with the records that lie in it.
	store       func(wire.KeyRange, []wire.Written) error
	left        []wire.KeyRange
	roomRecords int // how many more there can be
}

func (t *transfer) aim(list *volume.List, indexes []int) {
	t.left, t.roomRecords = list.Ranges(indexes), maxPageRecords*len(indexes)
}

// records takes a transfer as far as a peer can.
func (p *puller) records(ctx context.Context, peer wire.Peer, c *change, t *transfer) error {
	for len(t.left) > 0 {
		if err := p.mayGoOn(ctx, c); err != nil {
			return err
		}
		request := &wire.RecordsRequest{Pull: t.pull, Ranges: slices.Clone(t.left[:min(len(t.left), wire.MaxPulledRanges)])}
		reply, err := askOf[*wire.Records](p, peer, request, t.pull.Base != nil)
		if err != nil {
			return err
		}
		done, parts, ok := divide(reply, request.Ranges)
		if !ok || len(reply.Written) > t.roomRecords {
			return fmt.Errorf("%w: records are out of order, or were not asked for", errBadReply)
		}
		if t.roomRecords -= len(reply.Written); t.pull.Base != nil {
			done, parts = done[:1], [][]wire.Written{reply.Written} // Hints need no range, and go in one batch.
		}
		for i := range done {
			c.begun = true
			if err := t.store(done[i], parts[i]); err != nil {
				return own(err)
			}
		}
		if p.countPulled(reply.Written); len(reply.Next) == 0 {
			t.left = t.left[len(request.Ranges):]
		} else {
			t.left = t.left[slices.IndexFunc(t.left, func(r wire.KeyRange) bool { return r.Has(reply.Next) }):]
			t.left[0].Lo = bytes.Clone(reply.Next)
		}
	}
	return nil
}

func (p *puller) countPulled(written []wire.Written) {
	for _, w := range written {
		p.pulledBytes.Add(uint64(len(w.Key) + len(w.Value)))
	}
}

// divide returns the ranges that a reply covers, and the records of each. It reports whether the reply is well formed.
func divide(reply *wire.Records, asked []wire.KeyRange) (done []wire.KeyRange, parts [][]wire.Written, ok bool) {
	left, cutShort := reply.Written, len(reply.Next) > 0
	for i, w := range left {
		if len(w.Key) == 0 || len(w.Key) > wire.MaxKeyBytes || len(w.Value) > wire.MaxValueBytes || i > 0 && bytes.Compare(left[i-1].Key, w.Key) >= 0 {
			return nil, nil, false
		}
	}
	for _, keys := range asked {
		last := cutShort && keys.Has(reply.Next)
		if last {
			keys.Hi = reply.Next
		}
		n := 0
		for n < len(left) && keys.Has(left[n].Key) {
			n++
		}
		if done, parts, left = append(done, keys), append(parts, left[:n]), left[n:]; last {
			return done, parts, len(left) == 0 && len(reply.Written) > 0 && len(reply.Next) <= wire.MaxKeyBytes
		}
	}
	return done, parts, len(left) == 0 && !cutShort
}
