package wire

import (
	"crypto/sha256"

	"github.com/shardroot/shardroot/internal/crypto/idtable"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// This file holds what nodes and sealers tell each other of transactions (T4 to T7).

// MaxParts is how many parts one batch may have.
const MaxParts = 1024

// An Offer says what one part would do to its shard, if the sealers took it.
type Offer struct {
	Part        uint16 // its index in the batch
	Fingerprint Fingerprint
	// Here is how many of the transaction's operations lie in this shard, and Total how many it has.
	Here, Total uint8
	// Needs has the earlier parts that were the last to write its pages, ascending. Its Moves are right only with them.
	Needs []uint16
	// Checkers has the earlier parts that check a key which it writes, ascending. It can be taken with none of them.
	Checkers []uint16
	// Moves has one for each page that it changes.
	Moves []Move
}

// A Move changes a shard's commitment by a multiple of one of the Units of its Offers.
type Move struct {
	Unit uint32
	By   scheme.Scalar // the difference of two digests of a page
}

// Walk implements codec.Walker.
func (m *Move) Walk(c *codec.C) {
	codec.Uint(c, &m.Unit)
	var by [32]byte
	if !c.Decoding() {
		by = m.By.Bytes()
	}
	if c.Fixed(by[:]); c.Decoding() && m.By.SetBytesCanonical(by[:]) != nil {
		c.Fail("a move is out of range")
	}
}

// Walk implements codec.Walker.
func (o *Offer) Walk(c *codec.C) {
	codec.Uint(c, &o.Part)
	c.Fixed(o.Fingerprint[:])
	codec.Uint(c, &o.Here)
	codec.Uint(c, &o.Total)
	codec.Each(c, &o.Needs, codec.Uint[uint16])
	codec.Each(c, &o.Checkers, codec.Uint[uint16])
	codec.List(c, &o.Moves)
}

// Writes reports whether the part changes a record.
func (o *Offer) Writes() bool { return len(o.Moves) > 0 }

// Offers are those of an attestation's head. They count only in a seal of that head in Epoch, and
// only if both attesters give the same Epoch and Hash (T4).
type Offers struct {
	Epoch uint64
	Hash  Hash // the Sum
	// Work is that of all the batch's parts, as in a WaitingPart.
	Work uint32
	// The rest comes from the primary only. List is ascending by Part, and may be empty.
	List []Offer
	// All is the shard's commitment if every offer is taken.
	All Commitment
	// Units has what adding 1 to each changed slot does to that. So the leader can subtract an offer, and needs no opening key.
	Units []Unit
	// Failed has the batch's parts whose conditions are false. It is a hint, and not attested.
	Failed []Fingerprint
}

// Walk implements codec.Walker.
func (o *Offers) Walk(c *codec.C) {
	codec.Uint(c, &o.Epoch)
	o.Hash.Walk(c)
	codec.Uint(c, &o.Work)
	o.walkList(c)
	walkFingerprints(c, &o.Failed)
	o.All.Walk(c)
	codec.List(c, &o.Units)
}

// walkList has the offers that make one move share an allocation for it.
func (o *Offers) walkList(c *codec.C) {
	var room []Move
	codec.Each(c, &o.List, func(c *codec.C, offer *Offer) {
		if !c.Decoding() {
			offer.Walk(c)
			return
		}
		if len(room) == 0 {
			room = make([]Move, cap(o.List)-len(o.List)+1)
		}
		offer.Moves, room = room[:0:1], room[1:]
		if offer.Walk(c); !offer.Writes() {
			offer.Moves = nil
		}
	})
}

// Sum returns the hash of all that a backup computes of o, which is all but the terms and the hint.
func (o *Offers) Sum() Hash {
	room := sumRoom.Get()
	defer sumRoom.Put(room)
	*room = codec.Append((*room)[:0], (*computedOffers)(o))
	return sha256.Sum256(*room)
}

var sumRoom spare.List[[]byte]

type computedOffers Offers

// Walk implements codec.Walker, for encoding only.
func (o *computedOffers) Walk(c *codec.C) {
	codec.List(c, &o.List)
	c.Point(&o.All.Data)
	codec.Each(c, &o.Units, func(c *codec.C, unit *Unit) { c.Fixed((*unit)[:codec.PointBytes]) })
}

// A Unit is an encoded Commitment. Units are most of what the leader hears, and it uses few of them.
type Unit []byte

// UnitOf encodes one.
func UnitOf(m Commitment) Unit { return codec.Append(make([]byte, 0, UnitBytes(len(m.Terms))), &m) }

// UnitBytes returns the length of one with so many terms, which are fewer than 128.
func UnitBytes(terms int) int { return 1 + (1+terms)*codec.PointBytes }

// Open decodes u. If it is malformed the result has no terms, and so passes no check.
func (u Unit) Open() (m Commitment) {
	if codec.Decode(u, &m) != nil {
		return Commitment{}
	}
	return m
}

// Walk implements codec.Walker.
func (u *Unit) Walk(c *codec.C) {
	c.Verbatim((*[]byte)(u), func(c *codec.C) {
		var terms []struct{}
		c.SkimPoint()
		codec.Each(c, &terms, func(c *codec.C, _ *struct{}) { c.SkimPoint() })
	})
}

// A Bitmap is a set of a batch's parts. Part i is bit i%8 of byte i/8, and the last byte is not zero.
type Bitmap []byte

// Add puts part i in the set.
func (m *Bitmap) Add(i int) {
	*m = append(*m, make([]byte, max(0, i/8+1-len(*m)))...)
	(*m)[i/8] |= 1 << (i % 8)
}

// Has reports whether part i is in the set.
func (m Bitmap) Has(i int) bool { return i/8 < len(m) && m[i/8]>>(i%8)&1 == 1 }

// Walk implements codec.Walker.
func (m *Bitmap) Walk(c *codec.C) { c.Bytes((*[]byte)(m)) }

// Ranks has a number for each of a batch's parts. Those after its end are zero.
type Ranks []byte

// Set gives part i a rank.
func (r *Ranks) Set(i int, rank uint8) {
	*r = append(*r, make([]byte, max(0, i+1-len(*r)))...)
	(*r)[i] = rank
}

// Of returns the rank of part i.
func (r Ranks) Of(i int) uint8 {
	if i >= len(r) {
		return 0
	}
	return r[i]
}

// Walk implements codec.Walker.
func (r *Ranks) Walk(c *codec.C) { c.Bytes((*[]byte)(r)) }

// CommitBatch returns the encoding and position of the batch that the sealers append to a cut with
// the given head, when they take some of its offers in epoch (T7).
func CommitBatch(shard uint32, generation uint64, head Position, epoch uint64, taken Bitmap) ([]byte, Position) {
	raw := codec.Append(nil, &Batch{
		Shard: shard, Generation: generation, Seq: head.Seq + 1, Previous: head.Hash, Judged: epoch - 1,
		Action: &Commit{Taken: taken},
	})
	return raw, Position{Seq: head.Seq + 1, Hash: sha256.Sum256(raw)}
}

// CompareFingerprints orders fingerprints by their bytes.
func CompareFingerprints(a, b Fingerprint) int { return idtable.Compare(a, b) }

// CommittedIDs returns what a cut with a commit batch adds to its shard's IDChain, in place of the
// attested hash of its ids. taken has the fingerprints of the parts that were taken (T8).
func CommittedIDs(attested Hash, taken []Fingerprint) Hash {
	return idtable.CutHash(attested, idtable.Taken(taken).Hash())
}
