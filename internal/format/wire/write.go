package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"sync"
	"unsafe"

	"github.com/shardroot/shardroot/internal/crypto/idtable"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/sys/prefetch"
)

// Limits on a record.
const (
	MaxKeyBytes   = page.MaxKeyBytes
	MaxValueBytes = page.MaxValueBytes
)

// A RequestID makes retries of one write apply at most once (R7).
type RequestID struct {
	Epoch uint64 // an epoch that the client saw sealed before it first sent the write
	Nonce [16]byte
	// Bound says that the nonce starts as a write key does. Only that key can sign the write, and only with a deadline.
	Bound bool
}

// OwnerBytes is how much of a bound id's nonce names its write key.
const OwnerBytes = 8

// boundBit is added to the code of a request's first operation if its id is Bound.
const boundBit = 4

// Walk implements codec.Walker. It leaves out Bound, which goes with the first operation.
func (id *RequestID) Walk(c *codec.C) {
	codec.Uint(c, &id.Epoch)
	c.Fixed(id.Nonce[:])
}

// operationCode returns the byte of the request's first operation.
func (id *RequestID) operationCode(kind OpKind) uint8 {
	if id.Bound {
		return uint8(kind) | boundBit
	}
	return uint8(kind)
}

// walkOperation walks that byte, and returns the operation.
func (id *RequestID) walkOperation(c *codec.C, kind OpKind) OpKind {
	code := id.operationCode(kind)
	if codec.Uint(c, &code); c.Decoding() {
		id.Bound = code&boundBit != 0
	}
	return OpKind(code &^ boundBit)
}

// A Condition is what a write requires of its key's current state.
type Condition uint8

// The conditions.
const (
	Always      Condition = iota
	IfAbsent              // the key has no record
	IfValueHash           // the key has a record whose value hashes to Write.ValueHash
	// IfChanged is for a version alone, and no publisher can name it. The write before it has changed its own key.
	IfChanged
)

// A Write puts or deletes one record.
type Write struct {
	Key       []byte
	Value     []byte
	ID        RequestID
	Delete    bool
	Condition Condition

	// These are what Hash last computed. Most stages need only those from ID to the digest, which lie together.
	hashed           bool
	keyHash          uint32
	digest, valueSum Hash

	ValueHash Hash // only with IfValueHash
	// Proof shows who made the write. It travels beside the write, and is not stored.
	Proof WriteProof
}

// Walk implements codec.Walker. It leaves out the Proof.
func (w *Write) Walk(c *codec.C) {
	w.ID.Walk(c)
	if kind := w.ID.walkOperation(c, w.Kind()); kind > OpDelete {
		c.Fail("a write is a put or a delete")
	} else if c.Decoding() {
		w.Delete = kind == OpDelete
	}
	codec.Uint(c, &w.Condition)
	if w.Condition == IfValueHash {
		c.Fixed(w.ValueHash[:])
	}
	c.Bytes(&w.Key)
	c.Bytes(&w.Value)
}

// Kind returns the write's operation.
func (w *Write) Kind() OpKind {
	if w.Delete {
		return OpDelete
	}
	return OpPut
}

// Hash computes the write's ValueSum and Digest, and keeps them, so that each
// is computed once on a node. Call it again after any change to the write.
func (w *Write) Hash() {
	w.valueSum = sha256.Sum256(w.Value)
	w.digest, w.keyHash, w.hashed = w.digestWith(&w.valueSum), hashKey(w.Key), true
}

// Hashed reports whether Hash has been called. A decoded write has yet to be.
func (w *Write) Hashed() bool { return w.hashed }

var keySeed = maphash.MakeSeed()

func hashKey(key []byte) uint32 { return uint32(maphash.Bytes(keySeed, key)) }

// KeyHash returns a hash of the key for tables in this process.
func (w *Write) KeyHash() uint32 {
	if w.hashed {
		return w.keyHash
	}
	return hashKey(w.Key)
}

// ValueSum returns the SHA-256 of the write's own value.
func (w *Write) ValueSum() Hash {
	if w.hashed {
		return w.valueSum
	}
	return sha256.Sum256(w.Value)
}

// Digest returns the hash of all that the write says, which its publisher signs.
func (w *Write) Digest() Hash {
	if w.hashed {
		return w.digest
	}
	return w.digestWith(new(w.ValueSum()))
}

func (w *Write) digestWith(valueSum *Hash) Hash {
	var room [256]byte
	return sha256.Sum256(w.appendDigested(room[:0], valueSum))
}

// appendDigested appends what the Digest is the hash of.
func (w *Write) appendDigested(in []byte, valueSum *Hash) []byte {
	in = append(binary.BigEndian.AppendUint64(in, w.ID.Epoch), w.ID.Nonce[:]...)
	in = append(in, w.ID.operationCode(w.Kind()), byte(w.Condition))
	if w.Condition == IfValueHash {
		in = append(in, w.ValueHash[:]...)
	}
	return append(append(in, valueSum[:]...), w.Key...)
}

// hashedAtOnce is how many writes fill the lanes well, and still fit the processor's cache.
const hashedAtOnce = 256

type hashRoom struct {
	messages [hashedAtOnce]page.Message
	digested []byte
}

var hashRooms = sync.Pool{New: func() any { return new(hashRoom) }}

// HashWrites is Hash for each of the writes, in about a third of the time.
func HashWrites(writes []*Write) {
	room := hashRooms.Get().(*hashRoom)
	defer hashRooms.Put(room)
	for some := range slices.Chunk(writes, hashedAtOnce) {
		messages := room.messages[:len(some)]
		for i, w := range some {
			messages[i] = page.Message{Data: w.Value, Sum: (*[sha256.Size]byte)(&w.valueSum)}
		}
		page.SumAll(messages)
		in := room.digested[:0]
		for i, w := range some {
			start := len(in)
			in, w.keyHash, w.hashed = w.appendDigested(in, &w.valueSum), hashKey(w.Key), true
			messages[i] = page.Message{Data: in[start:], Sum: (*[sha256.Size]byte)(&w.digest)}
		}
		page.SumAll(messages)
		room.digested = in
		clear(messages)
	}
}

// PrefetchWrites brings writes and their keys into the processor's cache. A batch waits between
// its stages for so long that each of them finds it cold.
func PrefetchWrites(writes []Write) {
	writes = writes[:min(len(writes), maxPrefetchedWrites)]
	for i := range writes {
		prefetch.Value(&writes[i])
	}
	for i := range writes {
		prefetch.Slice(writes[i].Key)
	}
}

// PrefetchHashes is PrefetchWrites for a stage that needs only their ids, key hashes and fingerprints.
func PrefetchHashes(writes []Write) {
	const spanBytes = unsafe.Offsetof(Write{}.digest) + unsafe.Sizeof(Fingerprint{}) - unsafe.Offsetof(Write{}.ID)
	for i := range min(len(writes), maxPrefetchedWrites) {
		prefetch.Value((*[spanBytes]byte)(unsafe.Pointer(&writes[i].ID)))
	}
}

// maxPrefetchedWrites fit the cache with room to spare.
const maxPrefetchedWrites = 1024

// Validate returns why no replica would accept w, or nil.
func (w *Write) Validate() error {
	switch {
	case len(w.Key) == 0 || len(w.Key) > MaxKeyBytes:
		return fmt.Errorf("the key has %d bytes; keys have 1 to %d", len(w.Key), MaxKeyBytes)
	case len(w.Value) > MaxValueBytes:
		return fmt.Errorf("the value has %d bytes; values have at most %d", len(w.Value), MaxValueBytes)
	case w.Delete && len(w.Value) > 0:
		return errors.New("a delete has no value")
	case w.Condition > IfValueHash:
		return errors.New("unknown condition")
	}
	return nil
}

// writeOverheadBytes is about what a write takes beyond its key and value.
const writeOverheadBytes = 32

// Size returns about how many bytes w takes when encoded.
func (w *Write) Size() int { return len(w.Key) + len(w.Value) + writeOverheadBytes }

// A Fingerprint tells writes apart in a table of request ids. It is the start of the Digest.
type Fingerprint = idtable.Fingerprint

// Fingerprint returns w's fingerprint.
func (w *Write) Fingerprint() Fingerprint {
	if w.hashed {
		return Fingerprint(w.digest[:])
	}
	digest := w.Digest()
	return Fingerprint(digest[:])
}

// An Outcome is how one attempt at a write ended.
type Outcome uint8

// The outcomes. Only Sealed is an acknowledgement.
const (
	Unknown    Outcome = iota // it may yet be applied; retry with the same id
	Sealed                    // a proof at Result.Epoch shows it
	Superseded                // a later write to the key landed in the same epoch
	Refused                   // this attempt was not applied, and never will be (R6)
)

var outcomeNames = [...]string{"unknown", "sealed", "superseded", "refused"}

func (o Outcome) String() string { return name(outcomeNames[:], o) }

// A Reason says why a write was refused or its outcome is unknown.
type Reason uint8

// The reasons.
const (
	NoReason        Reason = iota
	NotPrimary             // refresh the shard map and retry; comes with Unknown if the role moved after the write was taken
	NoQuorum               // the shard lacks a second replica, or no epoch is being sealed
	Overloaded             // back off and retry
	Recovering             // the primary is not ready yet; retry soon
	DiskFull               // fewer than two of the shard's members have room on their disks
	ConditionFailed        // decided in Result.Epoch; final for this id, whatever earlier attempts gave
	BadInput               // Validate fails, or the id's epoch lies far in the future
	Forbidden              // the publisher has no right to the write, or has not signed it
	RateLimited            // the publisher is over its rate
	IDTooOld               // with Unknown: the table of ids does not reach back to this one (R7)
	TimedOut               // with Unknown: the wait ended first
	MemoryFull             // as DiskFull, for their memory budgets
	Conflict               // a transaction was not taken in time, for others' keys or a missing part; retry
	Expired                // the deadline of its signature has passed; sign it again
)

var reasonNames = [...]string{
	"", "not_primary", "no_quorum", "overloaded", "recovering", "disk_full",
	"condition_failed", "bad_input", "forbidden", "rate_limited", "id_too_old", "timed_out", "memory_full",
	"conflict", "expired",
}

func (r Reason) String() string { return name(reasonNames[:], r) }

func name[T ~uint8](names []string, v T) string {
	if int(v) < len(names) {
		return names[v]
	}
	return fmt.Sprintf("code_%d", uint8(v))
}

// A Result answers one attempt at a write. The zero Result is Unknown.
type Result struct {
	Epoch   uint64 // with Sealed, Superseded and ConditionFailed
	Outcome Outcome
	Reason  Reason
}

// Walk implements codec.Walker.
func (r *Result) Walk(c *codec.C) {
	codec.Uint(c, &r.Outcome)
	codec.Uint(c, &r.Reason)
	codec.Uint(c, &r.Epoch)
}
