package repair

import (
	"bytes"
	"cmp"
	"errors"
	"iter"
	"slices"
	"sort"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/kept"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/store/versions"
)

// This file pieces together a page that no source has whole: from older forms of it, the rows that
// have survived on each disk, and the writes in each WAL. Only its digest decides.

var errNoFit = errors.New("what the sources have of a page does not give its digest")

// maxClueBytes bounds what one source may say of a page.
const maxClueBytes = 16 << 20

// maxClues are more than that.
const maxClues = maxClueBytes / (4 * itemBytes)

func clueBytes(c *wire.Clue) int { return len(c.Key) + len(c.End) + 4*itemBytes }

// piece is SetPages for the one page that the sources' clues make.
func (m *mender) piece(one []uint32) ([]page.Record, error) {
	lo, hi := m.version.PageInfo(int(one[0])).Lo, m.version.PageEnd(int(one[0]))
	keys := wire.KeyRange{Lo: lo, Hi: hi}
	if key, among := kept.KeyOf(lo); among { // Its versions depend on it.
		keys.Lo = key
	}
	var stores, logs [][]wire.Clue
	_ = m.fromAny(func() error {
		clues, err := m.fetchClues(keys)
		first := len(clues)
		for first > 0 && clues[first-1].Logged {
			first--
		}
		stores, logs = append(stores, clues[:first]), append(logs, inOrder(clues[first:]))
		return cmp.Or(err, errNoFit)
	})
	// A source that is far behind may only add records that have been deleted since, so each is also tried alone.
	if stores = slices.DeleteFunc(stores, func(rows []wire.Clue) bool { return len(rows) == 0 }); len(stores) != 1 {
		stores = slices.Insert(stores, 0, slices.Concat(stores...))
	}
	for _, guess := range []func([]wire.Clue, [][]wire.Clue, wire.KeyRange) iter.Seq[[]page.Record]{guesses, longShots} {
		for _, stored := range stores {
			for records := range guess(stored, logs, wire.KeyRange{Lo: lo, Hi: hi}) {
				if missing, err := m.rebuild.SetPages(one, [][]page.Record{records}); err == nil {
					return missing, nil
				}
			}
		}
		if m.lacksPage {
			break // The mend fails anyway, and the next may have another source.
		}
	}
	m.lacksPage = true
	return nil, errNoFit
}

// pageOf returns the records that a log and some rows give a page.
func pageOf(keys wire.KeyRange, log, rows []wire.Clue) []page.Record {
	return slices.DeleteFunc(versions.RecordsOf(inOrder(slices.Concat(log, rows))), func(r page.Record) bool { return !keys.Has(r.Key) })
}

// withNone returns an empty log, and those that are not.
func withNone(logs [][]wire.Clue) [][]wire.Clue {
	return slices.Insert(slices.DeleteFunc(slices.Clone(logs), func(log []wire.Clue) bool { return len(log) == 0 }), 0, nil)
}

// guesses yields what a page's records may be, given all the sources' rows and each one's log.
func guesses(stored []wire.Clue, logs [][]wire.Clue, keys wire.KeyRange) iter.Seq[[]page.Record] {
	// A store that has lost a file, or a part of its log of rows, does not know which keys it lacks.
	present := slices.DeleteFunc(slices.Clone(stored), func(c wire.Clue) bool { return c.Kind == wire.ClueEmpty })
	recent := slices.DeleteFunc(slices.Clone(present), func(c wire.Clue) bool { return c.Former })
	recordsOf := func(log, rows []wire.Clue) []page.Record { return pageOf(keys, log, rows) }
	logs = withNone(logs)
	sure, doubtful := newestRows(stored)
	return func(yield func([]page.Record) bool) {
		for log := range histories(logs) {
			if !yield(recordsOf(log, stored)) || !yield(recordsOf(log, present)) || len(recent) < len(present) && !yield(recordsOf(log, recent)) ||
				!yield(recordsOf(log, sure)) || len(doubtful) > 0 && !yield(recordsOf(log, slices.Concat(sure, doubtful))) {
				return
			}
		}
		// Of the older records that such a store lacks, one run may be lost and the others deleted.
		for _, log := range logs {
			known := recordsOf(log, stored)
			runs := make([][]page.Record, len(known)+1)
			for _, r := range recordsOf(log, present) {
				if at, found := slices.BinarySearchFunc(known, r, func(a, b page.Record) int { return bytes.Compare(a.Key, b.Key) }); !found {
					runs[at] = append(runs[at], r)
				}
			}
			for at, run := range runs {
				if run != nil && !yield(slices.Concat(known[:at], run, known[at:])) {
					return
				}
			}
		}
	}
}

// histories yields the writes that may have been sealed. A log's last batches may be
// unsealed, and another log may go on from there. The first of the logs is empty.
func histories(logs [][]wire.Clue) iter.Seq[[]wire.Clue] {
	return func(yield func([]wire.Clue) bool) {
		if !yield(nil) {
			return
		}
		for i, log := range logs {
			for end := len(log); end > 0; end-- {
				if end < len(log) && byAge(log[end], log[end-1]) == 0 {
					continue
				}
				for k, other := range logs {
					later := other[sort.Search(len(other), func(at int) bool { return byAge(other[at], log[end-1]) > 0 }):]
					if (k == 0 || k != i && len(later) > 0) && !yield(slices.Concat(log[:end], later)) {
						return
					}
				}
			}
		}
	}
}

// inOrder sorts clues from the oldest on, and keeps the order of those of one batch.
func inOrder(clues []wire.Clue) []wire.Clue {
	slices.SortStableFunc(clues, byAge)
	return clues
}

func byAge(a, b wire.Clue) int {
	switch {
	case a.Former == b.Former:
		return cmp.Compare(a.Seq, b.Seq)
	case a.Former:
		return -1
	}
	return 1
}

func (r *run) fetchClues(keys wire.KeyRange) (clues []wire.Clue, _ error) {
	for size := 0; size < maxClueBytes; {
		reply, err := ask[*wire.RepairClues](r, wire.RepairRequest{Part: wire.CluesPart, Skip: uint32(len(clues)), Page: wire.PageInfo{Lo: keys.Lo}, Hi: keys.Hi})
		if err != nil {
			return nil, err
		}
		if clues = append(clues, reply.Clues...); !reply.More {
			return clues, nil
		}
		size += replyBytes
	}
	return nil, errBadReply
}

func serveClues(s *store.Store, u *Unreplayed, request *wire.RepairRequest) (wire.Message, error) {
	keys := wire.KeyRange{Lo: request.Page.Lo, Hi: request.Hi}
	if !keys.Valid() {
		return nil, invalid("no such range")
	}
	all, err := s.Clues(request.Shard, request.Seq, keys)
	all = append(all, u.excerpt(keys).clues(request.Shard, request.Seq)...)
	rest, n := all[min(int(request.Skip), len(all)):], 0
	for size := 0; n < len(rest) && size < replyBytes; n++ {
		size += clueBytes(&rest[n])
	}
	return &wire.RepairClues{Clues: rest[:n], More: n < len(rest)}, err
}
