package repair

import (
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

// This file gives a replica that is only behind the keys that were written since its
// last batch. They are a hint: a page that they do not make right is left to the rounds of Run.

// A peer that has itself copied the shard since that batch takes every record for a change. One that sends
// surplusChanges times as many as were needed is asked for no more, since the rounds then move less.
const surplusChanges = 4

// serveChanges returns the changes to the pages from first on, as many as fit.
func serveChanges(s *store.Store, v *store.Version, since uint64, first int) (wire.Message, error) {
	if first >= v.SlotsUsed() {
		return nil, invalid("no such page")
	}
	var w pageWriter
	// What was read of a page that does not fit is read again, so the reply ends early.
	err := s.DumpChanges(v, since, first, w.add, func() bool { return w.endPage() && w.ended < replyBytes })
	if err != nil {
		return nil, err
	}
	return &wire.RepairChanges{Data: w.pages()}, nil
}

// NoChanges returns the reply of a source that knows of none.
func NoChanges() wire.Message { return &wire.RepairChanges{Data: new(pageWriter).pages()} }

// catchUp applies the changes after the batch since, and returns the pages that still differ.
func (r *run) catchUp(since uint64, pages int) (differing []uint32, err error) {
	if r.target.Sound {
		r.rebuild.SkipUnchanged()
	}
	first, err := r.firstDiffering(pages)
	if err != nil {
		return nil, err
	}
	for sent := 0; first < pages; {
		if sent > surplusChanges*r.rebuild.Needed() {
			wrong, err := r.rebuild.PutChanges(first, make([][]store.Change, pages-first))
			return append(differing, wrong...), err
		}
		reply, err := ask[*wire.RepairChanges](r, wire.RepairRequest{Part: wire.ChangesPart, Skip: uint32(first), Since: since})
		if err != nil {
			return nil, err
		}
		got, err := r.replies.read(reply.Data)
		if err != nil || len(got) > pages-first {
			return nil, errBadReply
		}
		if len(got) == 0 {
			got = [][]store.Change{nil} // The first page's changes fit no reply.
		}
		wrong, err := r.rebuild.PutChanges(first, got)
		if err != nil {
			return nil, err
		}
		for _, changes := range got {
			sent += len(changes)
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
