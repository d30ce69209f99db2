package replica

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/idtable"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file holds the ids and outcomes of one sealed cut, as a note in the store has them.

type cutIDs struct {
	epoch    uint64
	attested *idtable.Table // its writes, and the parts that failed their conditions
	taken    *idtable.Table // the parts that its commit batch took
	sum      wire.Hash      // of both
	before   *wire.IDChain  // up to the cut before it; nil if not known
	// flat marks a cut from before format 6. It still keeps a write from being applied twice, but proves nothing to a client.
	flat bool
	// obsolete marks a note of version 1, whose fingerprints were made another way.
	obsolete bool
}

// Version 3 is that of a Note. A flat cut has version 2, or 4 if it took parts.
const flatVersion, flatTakenVersion, cutVersion = 2, 4, 5

// Walk implements codec.Walker.
func (cut *cutIDs) Walk(c *codec.C) {
	version, attested, taken := uint8(cutVersion), cut.attested.Entries(), cut.takenIDs()
	if cut.flat {
		if version, attested = flatVersion, inFlatOrder(attested); len(taken) > 0 {
			version = flatTakenVersion
		}
	}
	if c.Versions(&version, cutVersion); version == noteVersion {
		c.Fail("a note is not a cut")
	}
	codec.Uint(c, &cut.epoch)
	codec.Each(c, (*[]idtable.Entry)(&attested), func(c *codec.C, e *idtable.Entry) {
		c.Fixed(e.ID[:])
		// Otherwise a flat cut's entries could pose as what another hash covers.
		if codec.Uint(c, &e.Outcome); e.Outcome < idtable.Sealed || e.Outcome > idtable.Failed {
			c.Fail("unknown outcome")
		}
	})
	if version >= flatVersion {
		codec.Optional(c, &cut.before)
	}
	if version >= flatTakenVersion {
		codec.Each(c, &taken, func(c *codec.C, id *wire.Fingerprint) { c.Fixed(id[:]) })
	}
	if !c.Decoding() {
		return
	}
	if cut.flat, cut.obsolete = version < cutVersion, version < flatVersion; cut.flat {
		attested = idtable.Sorted(attested)
	}
	cut.attested, cut.taken = idtable.NewTable(attested), idtable.Taken(taken)
	cut.hash()
}

func (cut *cutIDs) takenIDs() (ids []wire.Fingerprint) {
	for _, e := range cut.taken.Entries() {
		ids = append(ids, e.ID)
	}
	return ids
}

// hash sets the sum.
func (cut *cutIDs) hash() {
	if !cut.flat {
		cut.sum = idtable.CutHash(cut.attested.Hash(), cut.taken.Hash())
		return
	}
	if cut.sum = sha256.Sum256(inFlatOrder(cut.attested.Entries()).Bytes()); cut.taken != nil {
		in := append([]byte("shardroot taken 1\n"), cut.sum[:]...)
		for _, id := range cut.takenIDs() {
			in = append(in, id[:]...)
		}
		cut.sum = sha256.Sum256(in)
	}
}

// inFlatOrder returns a copy of es in the order of a flat cut, which takes each half of an id for a little-endian number.
func inFlatOrder(es idtable.Entries) idtable.Entries {
	half := func(e *idtable.Entry, at int) uint64 { return binary.LittleEndian.Uint64(e.ID[at:]) }
	return slices.SortedFunc(slices.Values(es), func(a, b idtable.Entry) int {
		return cmp.Or(cmp.Compare(half(&a, 0), half(&b, 0)), cmp.Compare(half(&a, 8), half(&b, 8)))
	})
}

// find returns how a write or a transaction ended, if the cut has it.
func (cut *cutIDs) find(id wire.Fingerprint) (wire.Result, bool) {
	e := cut.attested.Entries().Find(id)
	if e == nil && cut.taken != nil {
		e = cut.taken.Entries().Find(id)
	}
	if e == nil {
		return wire.Result{}, false
	}
	return resultOf(e, cut.epoch), true
}

// link returns the chain up to a cut that knows the one before.
func (cut *cutIDs) link() wire.IDChain { return cut.before.Next(cut.epoch, cut.sum) }

// provable returns a cut that knows the one before as a proof needs it, or nil if it is flat.
func (cut *cutIDs) provable() *idtable.Cut {
	if cut.flat {
		return nil
	}
	return &idtable.Cut{Before: cut.before.Link(), Epoch: cut.epoch, Attested: cut.attested, Taken: cut.taken}
}

func (cut *cutIDs) count() int { return len(cut.attested.Entries()) + len(cut.taken.Entries()) }

// bytes returns about the length of its encoding.
func (cut *cutIDs) bytes() int {
	const headerBytes = 64
	return headerBytes + idtable.EntryBytes*cut.count()
}

func (cut *cutIDs) encode() []byte { return codec.Append(make([]byte, 0, cut.bytes()), cut) }
