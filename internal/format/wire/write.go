package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/codec"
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
}

// Walk implements codec.Walker.
func (id *RequestID) Walk(c *codec.C) {
	codec.Uint(c, &id.Epoch)
	c.Fixed(id.Nonce[:])
}

// A Condition is what a write requires of its key's current state.
type Condition uint8

// The conditions.
const (
	Always      Condition = iota
	IfAbsent              // the key has no record
	IfValueHash           // the key has a record whose value hashes to Write.ValueHash
)

// A Write puts or deletes one record.
type Write struct {
	ID        RequestID
	Key       []byte
	Value     []byte
	ValueHash Hash   // only with IfValueHash
	Checksum  uint32 // Sum, made by the client and checked by every replica
	Delete    bool
	Condition Condition
}

// Walk implements codec.Walker.
func (w *Write) Walk(c *codec.C) {
	w.ID.Walk(c)
	c.Bool(&w.Delete)
	codec.Uint(c, &w.Condition)
	if w.Condition == IfValueHash {
		c.Fixed(w.ValueHash[:])
	}
	c.Bytes(&w.Key)
	c.Bytes(&w.Value)
	codec.Uint(c, &w.Checksum)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Sum returns the checksum of everything in w but the checksum itself.
func (w *Write) Sum() uint32 {
	seed := uint32(len(w.Key))<<8 | uint32(w.Condition)<<1
	if w.Delete {
		seed |= 1
	}
	sum := crc32.Update(seed, castagnoli, w.ID.Nonce[:])
	if w.Condition == IfValueHash {
		sum = crc32.Update(sum, castagnoli, w.ValueHash[:])
	}
	sum = crc32.Update(sum, castagnoli, w.Key)
	return crc32.Update(sum, castagnoli, w.Value) ^ uint32(w.ID.Epoch)
}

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
	case w.Checksum != w.Sum():
		return errors.New("the checksum does not match")
	}
	return nil
}

// writeOverheadBytes is about what a write takes beyond its key and value.
const writeOverheadBytes = 32

// Size returns about how many bytes w takes when encoded.
func (w *Write) Size() int { return len(w.Key) + len(w.Value) + writeOverheadBytes }

// A Fingerprint tells writes apart in a table of request ids. It includes the
// checksum, so that an id reused for other content is another write.
type Fingerprint [2]uint64

// Fingerprint returns w's fingerprint.
func (w *Write) Fingerprint() Fingerprint {
	n := w.ID.Nonce[:]
	return Fingerprint{binary.LittleEndian.Uint64(n), binary.LittleEndian.Uint64(n[8:]) ^ uint64(w.Checksum)*0x9e3779b97f4a7c15}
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
	DiskFull               // the primary has no room
	ConditionFailed        // decided in Result.Epoch; final for this id, whatever earlier attempts gave
	BadInput               // Validate fails, or the id's epoch lies in the future
	Forbidden              // the publisher has no right to the key
	RateLimited            // the publisher is over its rate
	IDTooOld               // with Unknown: the table of ids does not reach back to this one (R7)
	TimedOut               // with Unknown: the wait ended first
)

var reasonNames = [...]string{
	"", "not_primary", "no_quorum", "overloaded", "recovering", "disk_full",
	"condition_failed", "bad_input", "forbidden", "rate_limited", "id_too_old", "timed_out",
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
