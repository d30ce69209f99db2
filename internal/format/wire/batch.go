package wire

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/kept"
)

// A Batch is one link of a shard's history. Its chain hash is the SHA-256 of its encoding, which is
// also what the WAL holds. What only helps to check or apply it goes beside it, in a ProvenBatch.
type Batch struct {
	Shard      uint32
	Generation uint64
	Seq        uint64
	Previous   Hash
	// Judged is the epoch by whose revocations the primary found the writes allowed.
	// The backups judge them by the same epoch, and so reach the same verdict.
	Judged uint64
	Action Action
}

// An Action is the one thing that a batch does: *Requests, *Commit, *Rollback, *SplitOff or *Merge.
type Action interface{ isAction() }

// Requests are what publishers sent. There is at least one.
type Requests struct {
	Writes []Write
	// Parts change no record. They become offers after the writes, and a Commit may then take them (T3).
	Parts []Txn
	// CutSeq, with Parts, is the seq of the sealed cut that the batch was closed on. No offer overwrites
	// a plain write of a later batch.
	CutSeq uint64
	// Favoured is how many of the Parts, from the first, are to get pages of their own (T3). It is zero with FlatIDs.
	Favoured uint16
	// Date, unless zero, is the only epoch in which the batch may take effect. Each of its Writes then leaves a version (H1).
	Date uint64
	// Kept has the prefixes under which the writes and the parts leave versions, in order of first use (H2).
	Kept kept.Prefixes
	// Provisional, with Parts, says that a part's failed condition ceases to count if a later batch of the same
	// cut writes a key that it tests (T8), and that the parts move no page until one is taken (T3). It is set from format 5 on.
	Provisional bool
	// FlatIDs marks a batch from before format 6. Its cut's ids were hashed as one string, of which no part can be proven.
	FlatIDs bool
}

// A Commit applies some parts of the batch before it. Only the sealers make one (T7).
type Commit struct {
	Taken Bitmap
}

// A Rollback undoes the dated batches before it, which have missed their date (H7). They stay in the chain, and count for nothing.
type Rollback struct {
	// To is the seq of the batch whose state the shard has again.
	To uint64
}

// A SplitOff gives the keys from At upward to the shard To. Its batch is the last of its generation.
type SplitOff struct {
	To uint32
	At []byte
	// FirstSeq is the sealers' SplitFirstSeq.
	FirstSeq uint64
	// Repacks has the pages of both halves cut anew (M7). It is set from format 5 on.
	Repacks bool
}

func (*Requests) isAction() {}
func (*Commit) isAction()   {}
func (*Rollback) isAction() {}
func (*SplitOff) isAction() {}

// Writes returns the batch's plain writes, if it has any.
func (b *Batch) Writes() []Write {
	if r, ok := b.Action.(*Requests); ok {
		return r.Writes
	}
	return nil
}

// Date returns that of the batch's Requests, or zero.
func (b *Batch) Date() uint64 {
	if r, ok := b.Action.(*Requests); ok {
		return r.Date
	}
	return 0
}

// MaxStride is by how many epochs the date of a batch with parts may follow its judged epoch. A shard's stride is a power
// of two, and it offers only for the epochs that are multiples of that, so shards of any strides meet (T10).
const MaxStride = 4

// OfferEpoch returns the only epoch that may take the batch's parts (T4).
func (b *Batch) OfferEpoch() uint64 { return max(b.Date(), b.Judged+1) }

// HasFlatIDs reports whether the batch has Requests with FlatIDs.
func (b *Batch) HasFlatIDs() bool {
	r, ok := b.Action.(*Requests)
	return ok && r.FlatIDs
}

// Parts returns the batch's parts of transactions, if it has any.
func (b *Batch) Parts() []Txn {
	if r, ok := b.Action.(*Requests); ok {
		return r.Parts
	}
	return nil
}

// Proof returns where the proof of write i is kept. Parts are numbered on after the writes.
func (b *Batch) Proof(i int) *WriteProof {
	r := b.Action.(*Requests)
	if i < len(r.Writes) {
		return &r.Writes[i].Proof
	}
	return &r.Parts[i-len(r.Writes)].Proof
}

// Commit returns the batch's action if that is a commit, and otherwise nil.
func (b *Batch) Commit() *Commit {
	commit, _ := b.Action.(*Commit)
	return commit
}

// Rollback returns the batch's action if that is a rollback, and otherwise nil.
func (b *Batch) Rollback() *Rollback {
	rollback, _ := b.Action.(*Rollback)
	return rollback
}

// Split returns the batch's action if that is a split, and otherwise nil.
func (b *Batch) Split() *SplitOff {
	split, _ := b.Action.(*SplitOff)
	return split
}

// BatchVersion is the newest format version of batches.
const BatchVersion = 4

// Version 3 has the kind of action after the header. It is used only for what version 2 cannot
// say, so each batch still has one encoding. Version 4 is the same for Requests without FlatIDs.
const (
	plainVersion, kindsVersion = 2, 3

	writesKind = 0 // only in version 4
	partsKind  = 1
	commitKind = 2
	keptKind   = 3 // partsKind, and then what history adds
	reuseKind  = 4 // a split to a number that has been used before
	mergeKind  = 5
	// These two are from format 6 on.
	rollbackKind = 6
	datedKind    = 7 // a date, and then any kind of Requests

	provisionalBit = 64 // is added to partsKind or keptKind
	repacksBit     = 32 // is added to mergeKind, or to reuseKind for any split
)

// Walk implements codec.Walker. It also decodes version 1, which a WAL may still
// hold. Such a batch has no Judged epoch, and a checksum after each write.
func (b *Batch) Walk(c *codec.C) {
	version, kind := uint8(kindsVersion), uint8(writesKind)
	switch {
	case len(b.Parts()) > 0 && len(b.Action.(*Requests).Kept) > 0:
		kind = keptKind
	case len(b.Parts()) > 0:
		kind = partsKind
	case b.Commit() != nil:
		kind = commitKind
	case b.Rollback() != nil:
		kind = rollbackKind
	case b.Split() != nil && b.Split().Repacks:
		kind = reuseKind | repacksBit
	case b.Split() != nil && b.Split().FirstSeq > 0:
		kind = reuseKind
	case b.Merge() != nil && b.Merge().Repacks:
		kind = mergeKind | repacksBit
	case b.Merge() != nil:
		kind = mergeKind
	default:
		version = plainVersion
	}
	if len(b.Parts()) > 0 && b.Action.(*Requests).Provisional {
		kind |= provisionalBit
	}
	if r, ok := b.Action.(*Requests); ok && !r.FlatIDs {
		version = BatchVersion
	}
	c.Versions(&version, BatchVersion)
	codec.Uint(c, &b.Shard)
	codec.Uint(c, &b.Generation)
	codec.Uint(c, &b.Seq)
	c.Fixed(b.Previous[:])
	if version > 1 {
		codec.Uint(c, &b.Judged)
	}
	if version <= plainVersion {
		b.walkWritesOrSplit(c, version)
		return
	}
	if b.Date() != 0 {
		codec.Uint(c, new(uint8(datedKind)))
		b.walkDated(c, kind)
	} else if codec.Uint(c, &kind); kind == datedKind && version == BatchVersion {
		b.walkDated(c, 0)
	} else {
		b.walkAction(c, kind, version)
	}
	if !c.Decoding() {
		return
	}
	r, ok := b.Action.(*Requests)
	if version == BatchVersion && !ok || version == kindsVersion && kind == writesKind {
		c.Fail("the action is of another version")
	} else if ok {
		r.FlatIDs = version == kindsVersion
	}
}

// walkDated walks what follows datedKind.
func (b *Batch) walkDated(c *codec.C, kind uint8) {
	date := b.Date()
	codec.Uint(c, &date)
	codec.Uint(c, &kind)
	b.walkAction(c, kind, BatchVersion)
	r, ok := b.Action.(*Requests)
	if !ok {
		c.Fail("only requests have a date")
		return
	}
	if kind == writesKind {
		r.walkKept(c, BatchVersion)
	}
	if !c.Decoding() {
		return
	}
	if r.Date = date; date <= b.Judged || len(r.Parts) > 0 && date-b.Judged > MaxStride {
		c.Fail("a batch cannot be sealed at its date")
	}
	for i := range r.Writes {
		if key := r.Writes[i].Key; r.Kept.Of(key) == nil || kept.ValidateKey(key) != nil {
			c.Fail("a write of a dated batch can have no version")
		}
	}
}

func (b *Batch) walkAction(c *codec.C, kind, version uint8) {
	switch kind {
	case writesKind:
		r := actionOf[Requests](c, b)
		if codec.List(c, &r.Writes); len(r.Writes) == 0 {
			c.Fail("a batch has no writes")
		}
	case partsKind, keptKind, partsKind | provisionalBit, keptKind | provisionalBit:
		r := actionOf[Requests](c, b)
		if c.Decoding() {
			r.Provisional = kind&provisionalBit != 0
		}
		codec.List(c, &r.Writes)
		codec.List(c, &r.Parts)
		if codec.Uint(c, &r.CutSeq); len(r.Parts) == 0 || len(r.Parts) > MaxParts || r.CutSeq >= b.Seq {
			c.Fail("a batch has no parts or too many, or does not follow its cut")
		}
		if version == BatchVersion {
			if codec.Uint(c, &r.Favoured); int(r.Favoured) > len(r.Parts) {
				c.Fail("a batch favours more parts than it has")
			}
		}
		if kind&^provisionalBit == keptKind {
			r.walkKept(c, version)
		}
	case commitKind:
		actionOf[Commit](c, b).Taken.Walk(c)
	case rollbackKind:
		rollback := actionOf[Rollback](c, b)
		if codec.Uint(c, &rollback.To); rollback.To >= b.Seq {
			c.Fail("a rollback does not go back")
		}
	case reuseKind, reuseKind | repacksBit:
		split := actionOf[SplitOff](c, b)
		if c.Decoding() {
			split.Repacks = kind&repacksBit != 0
		}
		codec.Uint(c, &split.To)
		c.Bytes(&split.At)
		if codec.Uint(c, &split.FirstSeq); split.FirstSeq == 0 && !split.Repacks || !split.wellFormed() {
			c.Fail("a split is malformed")
		}
	case mergeKind, mergeKind | repacksBit:
		merge := actionOf[Merge](c, b)
		if merge.Walk(c); c.Decoding() {
			merge.Repacks = kind&repacksBit != 0
		}
	default:
		c.Fail("unknown action")
	}
}

func (r *Requests) walkKept(c *codec.C, version uint8) {
	if codec.List(c, (*[]kept.Prefix)(&r.Kept)); len(r.Kept) == 0 || r.Kept.Validate() != nil {
		c.Fail("a batch has no kept prefixes, or bad ones")
	}
	for i := range r.Parts {
		if version < BatchVersion { // Until format 6, a write under a kept prefix went as a part.
			c.Bool(&r.Parts[i].ofWrite)
		}
		for _, op := range r.Parts[i].Ops {
			if c.Decoding() && r.Kept.Of(op.Key) != nil && kept.ValidateKey(op.Key) != nil {
				c.Fail("a key can have no version")
			}
		}
	}
}

// actionOf returns the action that c is to walk, which is a new one if c decodes.
func actionOf[T any, P interface {
	*T
	Action
}](c *codec.C, b *Batch) P {
	if c.Decoding() {
		b.Action = P(new(T))
	}
	return b.Action.(P)
}

// walkWritesOrSplit walks the fields of both actions, of which one is empty.
func (b *Batch) walkWritesOrSplit(c *codec.C, version uint8) {
	writes, split := b.Writes(), SplitOff{}
	if s := b.Split(); s != nil {
		split = *s
	}
	codec.Each(c, &writes, func(c *codec.C, w *Write) {
		if w.Walk(c); version == 1 {
			codec.Uint(c, new(uint32))
		}
	})
	codec.Uint(c, &split.To)
	c.Bytes(&split.At)
	switch {
	case !c.Decoding():
	case len(writes) > 0 && split.To == 0 && len(split.At) == 0:
		b.Action = &Requests{Writes: writes, FlatIDs: true}
	case len(writes) == 0 && split.wellFormed():
		b.Action = new(split)
	default:
		c.Fail("a batch must have either writes or a split")
	}
}

func (s *SplitOff) wellFormed() bool { return s.To != 0 && len(s.At) > 0 && len(s.At) <= MaxKeyBytes }

// ChildPosition returns the first position of the shard that a split made,
// given the position of the batch that split its parent.
func ChildPosition(parent Position, child uint32, firstSeq uint64) Position {
	return Position{max(parent.Seq, firstSeq), sha256.Sum256(binary.BigEndian.AppendUint32(parent.Hash[:], child))}
}

// RestoredPosition returns a shard's cut in the first epoch after a hand-over. It stands for one batch with all its records.
func RestoredPosition(epoch uint64, shard uint32) Position {
	return Position{1, sha256.Sum256(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte("restored"), epoch), shard))}
}
