package idtable

import (
	"errors"
	"math/bits"
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
)

// maxEntries is far more than a cut has.
const maxEntries = 1 << 30

// A Chain is what a proof shows of a shard's newest cuts.
type Chain struct {
	start Link
	cuts  []shownCut // oldest first
}

type shownCut struct {
	epoch  uint64
	tables []shownTable // those that are not empty
}

// A shownTable is the entries that a proof shows of a table.
type shownTable struct {
	entries Entries
	// gaps has, in order, the index of each entry before which some are hidden, and len(entries) if the last ones are.
	gaps []int
}

// Check returns what a proof shows of the chain that ends with the given link.
func Check(end Link, proof []byte) (*Chain, error) {
	chain, link := new(Chain), Link{}
	err := codec.Decode(proof, codec.Func(func(c *codec.C) {
		c.Fixed(link.Hash[:])
		codec.Uint(c, &link.Epoch)
		chain.start = link
		codec.Each(c, &chain.cuts, func(c *codec.C, cut *shownCut) {
			codec.Uint(c, &cut.epoch)
			attested := cut.readTable(c)
			link = link.Next(cut.epoch, CutHash(attested, cut.readTable(c)))
		})
	}))
	if err != nil {
		return nil, err
	} else if link != end {
		return nil, errors.New("the cuts do not lead to the end of the chain")
	}
	return chain, nil
}

// readTable reads the cut's next table, and returns its hash.
func (cut *shownCut) readTable(c *codec.C) Hash {
	var entries uint32
	if codec.Uint(c, &entries); entries > maxEntries {
		c.Fail("a table has too many entries")
	}
	if entries == 0 || entries > maxEntries {
		return emptyHash
	}
	var t shownTable
	root := t.readTree(c, int(entries))
	cut.tables = append(cut.tables, t)
	return hashTable(int(entries), &root)
}

// readTree reads the tree over the table's next entries, and returns its root.
// After an error the decoder gives only zeros, so the recursion ends.
func (t *shownTable) readTree(c *codec.C, entries int) (root node) {
	var open bool
	switch c.Bool(&open); {
	case !open:
		c.Fixed(root[:])
		t.gaps = append(t.gaps, len(t.entries))
		return root
	case entries <= leafEntries:
		t.entries = append(t.entries, make(Entries, entries)...)
		leaf := t.entries[len(t.entries)-entries:]
		c.Fixed(leaf.Bytes())
		if slices.ContainsFunc(leaf, func(e Entry) bool { return e.Outcome < Sealed || e.Outcome > Failed }) {
			c.Fail("unknown outcome")
		}
		return hashNode(leaf.Bytes())
	}
	left := leafEntries << (bits.Len(uint(leavesOf(entries)-1)) - 1)
	var children [2 * nodeBytes]byte
	*(*node)(children[:]) = t.readTree(c, left)
	*(*node)(children[nodeBytes:]) = t.readTree(c, entries-left)
	return hashNode(children[:])
}

// A Finding is what a Chain shows of one write. It may show nothing.
type Finding struct {
	// Outcome, unless zero, was decided in Epoch.
	Outcome Outcome
	Epoch   uint64
	// Absent says that no cut after the id's epoch has the write.
	Absent bool
}

// Find answers a question. Two members have attested each table, so at least one honest member has sorted it.
func (c *Chain) Find(q Question) Finding {
	absent := c.start.Epoch <= q.IDEpoch
	for _, cut := range slices.Backward(c.cuts) {
		if cut.epoch <= q.IDEpoch {
			break
		}
		for _, t := range cut.tables {
			at, found := t.entries.Search(q.ID)
			if found {
				return Finding{Outcome: t.entries[at].Outcome, Epoch: cut.epoch}
			}
			if _, mayBeHidden := slices.BinarySearch(t.gaps, at); mayBeHidden {
				absent = false
			}
		}
	}
	return Finding{Absent: absent}
}
