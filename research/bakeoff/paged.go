package main

import (
	"bytes"
	"crypto/sha256"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/codec"
)

// A vector commits to one scalar in each slot, with openings that are points.
type vector interface {
	set(changes []commitment.Change)
	root() scheme.Point
	open(slot uint32) []scheme.Point
	check(root scheme.Point, slot uint32, value scheme.Scalar, opening []scheme.Point) bool
}

// paged makes a vector a Scheme by giving it the product's pages. It has no
// deed, so its proofs do not show that the shard owns the key.
type paged struct {
	*pages
	vector   vector
	openings map[uint32][]scheme.Point // of the pages read since the last batch
}

func newPaged(v vector, slots int, records []Record) *paged {
	params := scheme.Params{Shape: scheme.Shape{Top: []int{1}, Lower: []int{slots}}}
	p := &paged{newPages(params, 0, records), v, map[uint32][]scheme.Point{}}
	v.set(p.digests())
	return p
}

// A pagedProof is one cell of a page. A record's proof leaves out the record.
type pagedProof struct {
	slot, cells, index uint32
	cell               page.Cell
	path               []page.Hash
	opening            []proof.Point
}

func (p *pagedProof) Walk(c *codec.C) {
	codec.Uint(c, &p.slot)
	codec.Uint(c, &p.cells)
	codec.Uint(c, &p.index)
	c.Bytes(&p.cell.Lo)
	c.Bytes(&p.cell.Hi)
	if c.Bytes(&p.cell.Key); len(p.cell.Key) > 0 {
		c.Fixed(p.cell.ValueHash[:])
	}
	codec.Each(c, &p.path, func(c *codec.C, h *page.Hash) { c.Fixed(h[:]) })
	codec.Each(c, &p.opening, func(c *codec.C, q *proof.Point) { c.Fixed(q[:]) })
}

// beside returns, from left to right, the subtrees of [from, to) beside cell i's path.
func beside(i, from, to int) [][2]int {
	if to-from <= 1 {
		return nil
	}
	mid := page.Middle(from, to)
	if i < mid {
		return append(beside(i, from, mid), [2]int{mid, to})
	}
	return append([][2]int{{from, mid}}, beside(i, mid, to)...)
}

func (p *paged) Update(batch []Record) error {
	clear(p.openings)
	p.vector.set(p.put(batch))
	return nil
}

func (p *paged) Root() []byte { return compress(p.vector.root()) }

func (p *paged) Prove(claim Record) ([]byte, error) {
	slot := p.find(claim.Key)
	at, tree := &p.list[slot], p.tree(slot)
	i := at.Find(claim.Key)
	out := pagedProof{slot: slot, cells: uint32(at.Cells()), index: uint32(i), cell: at.Cell(i)}
	if claim.Value != nil {
		out.cell.Key = nil
	}
	for _, span := range beside(i, 0, at.Cells()) {
		out.path = append(out.path, tree.Subtree(span[0], span[1]))
	}
	if p.openings[slot] == nil {
		p.openings[slot] = p.vector.open(slot)
	}
	for _, q := range p.openings[slot] {
		out.opening = append(out.opening, q.Bytes())
	}
	return codec.Append(nil, &out), nil
}

func (p *paged) Check(root []byte, claim Record, data []byte) error {
	var in pagedProof
	if err := codec.Decode(data, &in); err != nil {
		return err
	}
	if int(in.slot) >= p.params.Slots() || in.index >= in.cells || len(in.path) != len(beside(int(in.index), 0, int(in.cells))) ||
		!page.Within(claim.Key, in.cell.Lo, in.cell.Hi) || bytes.Equal(in.cell.Key, claim.Key) {
		return errForged
	}
	if claim.Value != nil {
		in.cell.Record = page.Record{Key: claim.Key, ValueHash: sha256.Sum256(claim.Value)}
	}
	var points []scheme.Point
	for _, b := range append(in.opening, proof.Point(root)) {
		q, err := scheme.Decompress(b)
		if err != nil {
			return err
		}
		points = append(points, q)
	}
	run := proof.Run{Slot: in.slot, PageCells: in.cells, First: in.index, Cells: []proof.Cell{{Cell: in.cell}}, Path: in.path}
	if n := len(in.opening); !p.vector.check(points[n], in.slot, run.Digest(p.params), points[:n]) {
		return errForged
	}
	return nil
}
