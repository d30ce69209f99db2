package wire

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
)

// This file holds a transaction as its publisher signs and sends it (T1).

// Limits on a transaction.
const (
	MaxTxnKeys  = 128
	MaxTxnBytes = 2 << 20 // of keys and values
)

// A transaction's width is the bytes of all its keys, once for each shard that has some. Every node takes
// NarrowTxnBytes of that in its own shards, and more as its memory allows.
const (
	NarrowTxnBytes = 4 << 20
	WidestTxnBytes = MaxTxnKeys * MaxTxnKeys * MaxKeyBytes
)

// txnTag starts what a transaction's digest covers. A write's digest starts with its id's epoch,
// and no registry reaches the epoch that these bytes spell.
const txnTag = "shardroot txn 1\n"

// An OpKind is what an operation does to its key.
type OpKind uint8

// The kinds of operation.
const (
	OpPut OpKind = iota
	OpDelete
	OpCheck // it only tests its condition
)

// An Op is what a transaction does to one key, and requires of it.
type Op struct {
	Kind      OpKind
	Condition Condition
	ValueHash Hash // only with IfValueHash
	Key       []byte
	Value     []byte // only with OpPut, unless Withheld is set
	// Withheld is the SHA-256 of a put's value, in a part that is for another shard than the key's.
	Withheld *Hash
}

// walkOperands walks all that follows the Kind.
func (o *Op) walkOperands(c *codec.C) {
	codec.Uint(c, &o.Condition)
	if o.Condition == IfValueHash {
		c.Fixed(o.ValueHash[:])
	}
	c.Bytes(&o.Key)
	if codec.Optional(c, &o.Withheld); o.Withheld == nil {
		c.Bytes(&o.Value)
	}
}

// ValueSum returns the SHA-256 of the operation's own value, which is empty unless it is a put.
func (o *Op) ValueSum() Hash {
	if o.Withheld != nil {
		return *o.Withheld
	}
	return sha256.Sum256(o.Value)
}

// Write returns the plain write with the operation's key, condition and effect.
// For an OpCheck, only the key and the condition have a meaning.
func (o *Op) Write(id RequestID) Write {
	return Write{
		ID: id, Key: o.Key, Value: o.Value, Delete: o.Kind == OpDelete, Condition: o.Condition, ValueHash: o.ValueHash,
	}
}

func (o *Op) validate() error {
	switch {
	case o.Kind > OpCheck:
		return errors.New("unknown operation")
	case o.Kind != OpPut && (len(o.Value) > 0 || o.Withheld != nil):
		return errors.New("only a put has a value")
	case o.Kind == OpCheck && o.Condition == Always:
		return errors.New("a check needs a condition")
	}
	return new(o.Write(RequestID{})).Validate()
}

// A Txn is a transaction, or one part of it. A part is what one shard gets: every operation,
// but only the values of that shard's keys. All parts have the Digest and Proof of the whole.
type Txn struct {
	ID  RequestID
	Ops []Op // in ascending order of their keys
	// Before and After count the operations on either side of those that the part is for.
	// The Digest does not cover them.
	Before, After uint8
	ofWrite       bool  // it comes from Write.AsPart. Walk leaves that out, so no publisher can set it
	versions      uint8 // that WithVersions added

	// These are what Hash last computed.
	hashed bool
	digest Hash

	// Proof is as in a Write.
	Proof WriteProof
}

// Walk implements codec.Walker. It leaves out the Proof.
func (t *Txn) Walk(c *codec.C) {
	t.ID.Walk(c)
	codec.Each(c, &t.Ops, func(c *codec.C, o *Op) {
		if o != &t.Ops[0] {
			codec.Uint(c, &o.Kind)
		} else if kind := t.ID.walkOperation(c, o.Kind); c.Decoding() {
			o.Kind = kind
		}
		o.walkOperands(c)
	})
	codec.Uint(c, &t.Before)
	codec.Uint(c, &t.After)
}

// Hash computes the Digest and keeps it. Call it again after any change to the transaction.
func (t *Txn) Hash() {
	t.hashed = false
	t.digest, t.hashed = t.Digest(), true
}

// Hashed reports whether Hash has been called.
func (t *Txn) Hashed() bool { return t.hashed }

// Digest returns the hash of all that the transaction says, which its publisher signs.
func (t *Txn) Digest() Hash {
	if t.hashed {
		return t.digest
	} else if t.ofWrite {
		return new(t.Ops[0].Write(t.ID)).Digest()
	}
	var room [512]byte
	in := append(binary.BigEndian.AppendUint64(append(room[:0], txnTag...), t.ID.Epoch), t.ID.Nonce[:]...)
	in = binary.AppendUvarint(in, uint64(len(t.Ops)))
	for i := range t.Ops {
		o, code := &t.Ops[i], uint8(t.Ops[i].Kind)
		if i == 0 {
			code = t.ID.operationCode(o.Kind)
		}
		if in = append(in, code, byte(o.Condition)); o.Condition == IfValueHash {
			in = append(in, o.ValueHash[:]...)
		}
		sum := o.ValueSum()
		in = append(binary.AppendUvarint(append(in, sum[:]...), uint64(len(o.Key))), o.Key...)
	}
	return sha256.Sum256(in)
}

// Fingerprint returns the transaction's name in a table of request ids, and among the sealers.
func (t *Txn) Fingerprint() Fingerprint {
	digest := t.Digest()
	return Fingerprint(digest[:])
}

// Validate returns why no replica would accept t, or nil.
func (t *Txn) Validate() error {
	if len(t.Ops) > MaxTxnKeys {
		return fmt.Errorf("the transaction has %d keys; transactions have at most %d", len(t.Ops), MaxTxnKeys)
	}
	size, writes := 0, false
	for i := range t.Ops {
		o := &t.Ops[i]
		if err := o.validate(); err != nil {
			return fmt.Errorf("key %.80q: %w", o.Key, err)
		}
		if own := i >= int(t.Before) && i < len(t.Ops)-int(t.After); o.Kind == OpPut && own == (o.Withheld != nil) {
			return errors.New("a part has the values of its own operations, and no others")
		}
		if i > 0 {
			switch bytes.Compare(t.Ops[i-1].Key, o.Key) {
			case 0:
				return fmt.Errorf("the transaction has key %.80q twice", o.Key)
			case 1:
				return errors.New("the transaction's keys are not in ascending order")
			}
		}
		size, writes = size+len(o.Key)+len(o.Value), writes || o.Kind != OpCheck
	}
	switch {
	case !writes:
		return errors.New("the transaction writes nothing")
	case t.ofWrite && len(t.Ops) > 1:
		return errors.New("a write has one key")
	case int(t.Before)+int(t.After) >= len(t.Ops):
		return errors.New("the part is for no operation")
	case size > MaxTxnBytes:
		return fmt.Errorf("the transaction has %d bytes of keys and values; transactions have at most %d",
			size, MaxTxnBytes)
	}
	return nil
}

const opOverheadBytes = 8 + 2*sha256.Size

// Size returns about how many bytes t takes when encoded.
func (t *Txn) Size() int {
	size := writeOverheadBytes
	for i := range t.Ops {
		size += len(t.Ops[i].Key) + len(t.Ops[i].Value) + opOverheadBytes
	}
	return size
}

// KeyBytes returns the size of all of t's keys.
func (t *Txn) KeyBytes() (size int) {
	for i := range t.Ops {
		size += len(t.Ops[i].Key)
	}
	return size
}

// IsLarge reports whether t takes its turns apart from smaller parts. A few that wait for a dead shard could otherwise have all the room.
func (t *Txn) IsLarge() bool { return t.Size() >= 16<<10 }

// In returns the operations of a valid transaction whose keys are from lo up to hi, which is
// empty for no end. They are a run of t.Ops.
func (t *Txn) In(lo, hi []byte) []Op {
	first, end := t.before(lo), len(t.Ops)
	if len(hi) > 0 {
		end = max(first, t.before(hi))
	}
	return t.Ops[first:end:end]
}

func (t *Txn) before(key []byte) int {
	n, _ := slices.BinarySearchFunc(t.Ops, key, func(o Op, key []byte) int { return bytes.Compare(o.Key, key) })
	return n
}

// Own returns the operations that a valid part is for. There is at least one.
func (t *Txn) Own() []Op { return t.Ops[t.Before : len(t.Ops)-int(t.After)] }

// Serves reports whether a valid part is for exactly the operations in a shard's range.
func (t *Txn) Serves(lo, hi []byte) bool {
	return t.before(lo) == int(t.Before) && len(t.In(lo, hi)) == len(t.Own())
}

// Part returns the part for a range in which t has some keys, and all their values.
func (t *Txn) Part(lo, hi []byte) Txn {
	first := t.before(lo)
	return t.part(first, first+len(t.In(lo, hi)))
}

// Bare returns t with every value withheld.
func (t *Txn) Bare() Txn { return t.part(0, 0) }

func (t *Txn) part(first, end int) Txn {
	part := *t
	part.Ops, part.Before, part.After = slices.Clone(t.Ops), uint8(first), uint8(len(t.Ops)-end)
	for i := range part.Ops {
		if o := &part.Ops[i]; o.Kind == OpPut && o.Withheld == nil && (i < first || i >= end) {
			o.Value, o.Withheld = nil, new(o.ValueSum())
		}
	}
	return part
}

// A Leaf is what a publisher signs as one leaf of a Group.
type Leaf interface {
	Digest() Hash
	// LeafProof returns where its Proof is kept.
	LeafProof() *WriteProof
	// LeafID returns its request id.
	LeafID() *RequestID
}

// LeafID implements Leaf.
func (t *Txn) LeafID() *RequestID { return &t.ID }

// LeafID implements Leaf.
func (w *Write) LeafID() *RequestID { return &w.ID }

// LeafProof implements Leaf.
func (t *Txn) LeafProof() *WriteProof { return &t.Proof }

// LeafProof implements Leaf.
func (w *Write) LeafProof() *WriteProof { return &w.Proof }
