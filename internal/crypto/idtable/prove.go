package idtable

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// This file makes the proof of one shard's chain, and check.go reads it.
//
//	chain = [32] hash, varint epoch, list(varint epoch, table, table)
//	table = varint entries, [tree]
//	tree  = 0, [26] hash | 1, the leaf's entries | 1, tree, tree

// A tree starts with one of these.
const hidden, opened = 0, 1

// A Cut is what a shard decided in one epoch.
type Cut struct {
	Before          Link // of the cut before it
	Epoch           uint64
	Attested, Taken *Table
}

func (c *Cut) tables() [2]*Table { return [...]*Table{c.Attested, c.Taken} }

// A Question asks what has become of a write. No cut up to IDEpoch can have it.
type Question struct {
	ID      Fingerprint
	IDEpoch uint64
}

// A Search goes back along a chain, until it has the cuts that answer some questions.
// It keeps only their proofs, so its memory does not grow with the tables that it passes.
type Search struct {
	start Link       // of the oldest cut's predecessor
	open  []Question // that none of the cuts has
	// The proof shows that the cuts lack the first followed of those. It may take absenceBytes more for that.
	followed, absenceBytes int
	found                  int
	cuts                   [][]byte // newest first
}

// usualProofBytes show one write among the few dozen of a cut.
const usualProofBytes = 384

// A leafSet has a bit for each leaf that a proof shows of a table.
type leafSet []uint64

func (s leafSet) add(entry int) { s[entry/leafEntries/64] |= 1 << (entry / leafEntries % 64) }

// hasAny reports whether the set has one of the 2^level leaves from first on, which is a multiple of that number.
func (s leafSet) hasAny(first, level int) bool {
	if level < 6 {
		return s[first/64]>>(first%64)&(1<<(1<<level)-1) != 0
	}
	return slices.ContainsFunc(s[first/64:min(len(s), (first+1<<level)/64)], func(word uint64) bool { return word != 0 })
}

// NewSearch starts from the end of a chain, and takes the questions over. It shows absences
// for about absenceBytes, but unless that is zero at least one, so asking again makes progress.
func NewSearch(end Link, questions []Question, absenceBytes int) *Search {
	s := &Search{start: end, open: questions, absenceBytes: absenceBytes}
	if absenceBytes > 0 {
		s.followed = len(questions)
	}
	return s
}

// Next returns the link of the cut that the search needs next, if it needs one.
func (s *Search) Next() (_ Link, needed bool) {
	return s.start, slices.ContainsFunc(s.open, func(q Question) bool { return q.IDEpoch < s.start.Epoch })
}

// Add takes the cut that leads to the link from Next.
func (s *Search) Add(cut *Cut) {
	var shown [2]leafSet
	for i, t := range cut.tables() {
		shown[i] = make(leafSet, (leavesOf(len(t.Entries()))+63)/64)
		s.showFound(t.Entries(), shown[i])
	}
	s.showAbsent(cut, shown)
	out := binary.AppendUvarint(make([]byte, 0, usualProofBytes), cut.Epoch)
	for i, t := range cut.tables() {
		out = t.appendProof(out, shown[i])
	}
	s.start, s.cuts = cut.Before, append(s.cuts, out)
}

// showFound closes the questions that a table answers.
func (s *Search) showFound(es Entries, shown leafSet) {
	if len(es) == 0 {
		return
	}
	open, followed := s.open[:0], s.followed
	for i, q := range s.open {
		at, found := es.Search(q.ID)
		if !found {
			open = append(open, q)
			continue
		}
		shown.add(at)
		if s.found++; i < followed {
			s.followed--
		}
	}
	s.open = open
}

// showAbsent shows the entries on both sides of where each followed write would be. The cut gets an
// equal share of the bytes with all that may come before it, and the writes beyond that are followed no further.
func (s *Search) showAbsent(cut *Cut, shown [2]leafSet) {
	oldest := cut.Epoch - 1
	for _, q := range s.open[:s.followed] {
		oldest = min(oldest, q.IDEpoch)
	}
	share, spent := uint64(max(0, s.absenceBytes))/(cut.Epoch-oldest), 0
	for n, q := range s.open[:s.followed] {
		if uint64(spent) > share {
			s.followed = n
			break
		} else if q.IDEpoch >= cut.Epoch {
			continue
		}
		for i, t := range cut.tables() {
			es := t.Entries()
			at, _ := es.Search(q.ID)
			for entry := max(0, at-1); entry < min(len(es), at+1); entry++ {
				spent += shown[i].costOf(entry/leafEntries, height(len(es)))
				shown[i].add(entry)
			}
		}
	}
	s.absenceBytes -= spent
}

// Answered returns how many of the questions the Proof answers.
func (s *Search) Answered() int {
	answered := s.found
	for _, q := range s.open[:s.followed] {
		if q.IDEpoch >= s.start.Epoch {
			answered++
		}
	}
	return answered
}

// Proof returns the proof of all that the search has found, and of the absence of other writes as far as its cuts reach.
func (s *Search) Proof() []byte {
	size := len(s.start.Hash) + 2*binary.MaxVarintLen64
	for _, cut := range s.cuts {
		size += len(cut)
	}
	out := binary.AppendUvarint(append(make([]byte, 0, size), s.start.Hash[:]...), s.start.Epoch)
	out = binary.AppendUvarint(out, uint64(len(s.cuts)))
	for _, cut := range slices.Backward(s.cuts) {
		out = append(out, cut...)
	}
	return out
}

// costOf returns at most how many bytes it takes to show one more leaf.
func (s leafSet) costOf(leaf, height int) int {
	level := 0
	for level <= height && !s.hasAny(leaf>>level<<level, level) {
		level++
	}
	return min(level, 1)*leafEntries*EntryBytes + level*(2+nodeBytes)
}

// height returns the level of the root of a table's tree, whose leaves are level 0.
func height(entries int) int { return bits.Len(uint(leavesOf(entries) - 1)) }

func (t *Table) appendProof(out []byte, shown leafSet) []byte {
	entries := len(t.Entries())
	if out = binary.AppendUvarint(out, uint64(entries)); entries == 0 {
		return out
	}
	leaves := 0
	for _, word := range shown {
		leaves += bits.OnesCount64(word)
	}
	return t.appendSubtree(slices.Grow(out, leaves*(2+leafEntries*EntryBytes)), shown, 0, height(entries))
}

// appendSubtree appends the tree over the 2^level leaves from first on, or over as many of them as there are.
func (t *Table) appendSubtree(out []byte, shown leafSet, first, level int) []byte {
	switch {
	case !shown.hasAny(first, level):
		return append(append(out, hidden), t.node(first, level)[:]...)
	case level == 0:
		return append(append(out, opened), t.entries[first*leafEntries:min(len(t.entries), (first+1)*leafEntries)].Bytes()...)
	}
	right := first + 1<<(level-1)
	if right >= leavesOf(len(t.entries)) {
		return t.appendSubtree(out, shown, first, level-1)
	}
	return t.appendSubtree(t.appendSubtree(append(out, opened), shown, first, level-1), shown, right, level-1)
}

func (t *Table) node(first, level int) *node {
	if level == height(len(t.entries)) {
		return &t.root
	}
	t.treeOnce.Do(func() { t.tree = appendTree(nil, t.entries) })
	at := first >> level
	for width := leavesOf(len(t.entries)); level > 0; width, level = (width+1)/2, level-1 {
		at += width
	}
	return &t.tree[at]
}
