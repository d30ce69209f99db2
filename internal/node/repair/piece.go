package repair

import (
	"cmp"
	"errors"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/kept"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

// This file pieces together a page that no source has whole: from older forms of it, the rows that
// have survived on each disk, and the writes of batches that were never applied. Only its digest decides.

var errNoFit = errors.New("what the sources have of a page does not give its digest")

// maxClueBytes bounds what one source may say of a page.
const maxClueBytes = 16 << 20

func clueBytes(c *wire.Clue) int { return len(c.Key) + len(c.End) + 4*itemBytes }

// piece is SetPages for the one page that the sources' clues make.
func (m *mender) piece(one []uint32) ([]page.Record, error) {
	lo, hi := m.version.PageInfo(int(one[0])).Lo, m.version.PageEnd(int(one[0]))
	keys := wire.KeyRange{Lo: lo, Hi: hi}
	if key, among := kept.KeyOf(lo); among { // Its versions depend on it.
		keys.Lo = key
	}
	var stored []wire.Clue
	var logs [][]wire.Clue
	_ = m.fromAny(func() error {
		clues, err := m.fetchClues(keys)
		first := len(clues)
		for first > 0 && clues[first-1].Logged {
			first--
		}
		stored, logs = append(stored, clues[:first]...), append(logs, inOrder(clues[first:]))
		return cmp.Or(err, errNoFit)
	})
	tries := [][]wire.Clue{nil}
	for _, log := range logs {
		for end := len(log); end > 0; end-- { // Its last batches may be unsealed.
			if end == len(log) || log[end].Seq != log[end-1].Seq {
				tries = append(tries, log[:end])
			}
		}
	}
	// A store that has lost a whole file does not know which keys it lacks.
	present := slices.DeleteFunc(slices.Clone(stored), func(c wire.Clue) bool { return c.Kind == wire.ClueEmpty })
	for _, rows := range [][]wire.Clue{stored, present} {
		for _, log := range tries {
			records := slices.DeleteFunc(store.RecordsOf(inOrder(slices.Concat(log, rows))), func(r page.Record) bool { return !page.Within(r.Key, lo, hi) })
			if missing, err := m.rebuild.SetPages(one, [][]page.Record{records}); err == nil {
				return missing, nil
			}
		}
	}
	return nil, errNoFit
}

// inOrder sorts clues from the oldest on, and keeps the order of those of one batch.
func inOrder(clues []wire.Clue) []wire.Clue {
	slices.SortStableFunc(clues, func(a, b wire.Clue) int {
		switch {
		case a.Former == b.Former:
			return cmp.Compare(a.Seq, b.Seq)
		case a.Former:
			return -1
		}
		return 1
	})
	return clues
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
	all = append(all, u.clues(request.Shard, request.Seq, keys)...)
	rest, n := all[min(int(request.Skip), len(all)):], 0
	for size := 0; n < len(rest) && size < replyBytes; n++ {
		size += clueBytes(&rest[n])
	}
	return &wire.RepairClues{Clues: rest[:n], More: n < len(rest)}, err
}
