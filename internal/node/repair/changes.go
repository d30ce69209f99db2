package repair

import (
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

// This file gives a replica that is only behind the keys that were written since its
// last batch. They are a hint: a page that they do not make right is left to the rounds of Run.

// changedPages is the content of a wire.RepairChanges.
type changedPages [][]store.Change

func (p *changedPages) Walk(c *codec.C) {
	codec.Each(c, (*[][]store.Change)(p), func(c *codec.C, changes *[]store.Change) {
		codec.Each(c, changes, func(c *codec.C, change *store.Change) {
			c.Bytes(&change.Key)
			if c.Bool(&change.Deleted); !change.Deleted {
				c.Bytes(&change.Value)
			}
		})
	})
}

// serveChanges returns the changes to the pages from first on, as many as fit.
func serveChanges(s *store.Store, v *store.Version, since uint64, first int) (wire.Message, error) {
	if first >= v.SlotsUsed() {
		return nil, invalid("no such page")
	}
	var pages changedPages
	var changes []store.Change
	var room replyRoom
	err := s.DumpChanges(v, since, first, func(c store.Change) {
		if room.keep(&c.Pair) {
			changes = append(changes, c)
		}
	}, func() bool {
		if room.endPage() {
			pages, changes = append(pages, changes), nil
		}
		// A page that was read and does not fit is read again, so the reply ends early.
		return room.usedBytes < replyBytes
	})
	if err != nil {
		return nil, err
	}
	return &wire.RepairChanges{Data: room.encode(&pages)}, nil
}

// catchUp applies the changes after the batch since, and returns the pages that still differ.
func (r *run) catchUp(since uint64, pages int) (differing []uint32, err error) {
	first, err := r.firstDiffering(pages)
	if err != nil {
		return nil, err
	}
	for first < pages {
		reply, err := ask[*wire.RepairChanges](r, wire.RepairRequest{Part: wire.ChangesPart, Skip: uint32(first), Since: since})
		if err != nil {
			return nil, err
		}
		var got changedPages
		if codec.Decode(reply.Data, &got) != nil || len(got) > pages-first {
			return nil, errBadReply
		}
		if len(got) == 0 {
			got = changedPages{nil} // The first page's changes fit no reply.
		}
		wrong, err := r.rebuild.PutChanges(first, got)
		if err != nil {
			return nil, err
		}
		first, differing = first+len(got), append(differing, wrong...)
	}
	return differing, nil
}

// firstDiffering returns how many pages are right already, as after an attempt that was cut short.
func (r *run) firstDiffering(pages int) (int, error) {
	var none [16][]store.Change
	for first := 0; first < pages; first += len(none) {
		wrong, err := r.rebuild.PutChanges(first, none[:min(len(none), pages-first)])
		if err != nil {
			return 0, err
		}
		if len(wrong) > 0 {
			return int(wrong[0]), nil
		}
	}
	return pages, nil
}
