package verify

import (
	"bytes"
	"fmt"

	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/format/kept"
)

// A Verifier checks proofs for one registry. It is safe for concurrent use.
// The values in its answers alias the proofs.
type Verifier struct {
	key     *RegistryKey
	pairing *curve.Pairing // with [b]_2, [1]_2 and each level's [a_i]_2
	kept    kept.Prefixes
}

// NewVerifier returns a verifier for key's registry. It takes a few
// milliseconds, so keep the result.
func NewVerifier(key *RegistryKey) *Verifier {
	return &Verifier{key: key, pairing: newPairing(&key.vk)}
}

// Key returns the key that v was made from.
func (v *Verifier) Key() *RegistryKey { return v.key }

// A Shard is a shard's number and the key range [Lo, Hi) that it is shown to own
// under a root. An empty Hi means no bound.
type Shard struct {
	Number uint32
	Lo, Hi []byte
}

// An Answer is what a proof shows of one key.
type Answer struct {
	Present bool
	Value   []byte // if Present; an empty value is a record
	Shard   Shard  // the key's owner
}

// CheckKey returns what p shows of key under root: its record, or its absence.
func (v *Verifier) CheckKey(root Root, key, p []byte) (Answer, error) {
	answers, err := v.CheckKeys(root, [][]byte{key}, [][]byte{p})
	if err != nil {
		return Answer{}, err
	}
	return answers[0], nil
}

// CheckRecord returns nil only if p shows that key has value under root.
func (v *Verifier) CheckRecord(root Root, key, value, p []byte) error {
	a, err := v.CheckKey(root, key, p)
	if err == nil && (!a.Present || !bytes.Equal(a.Value, value)) {
		return invalid("the proof shows that the key has another value, or none")
	}
	return err
}

// CheckAbsence returns nil only if p shows that key has no record under root.
func (v *Verifier) CheckAbsence(root Root, key, p []byte) error {
	a, err := v.CheckKey(root, key, p)
	if err == nil && a.Present {
		return invalid("the proof shows that the key has a record")
	}
	return err
}

// CheckKeys is CheckKey for many keys under one root, with one pairing check for
// all of them. If any proof is bad it fails, and does not say which.
func (v *Verifier) CheckKeys(root Root, keys, proofs [][]byte) ([]Answer, error) {
	if len(keys) != len(proofs) {
		return nil, invalid("%d proofs for %d keys", len(proofs), len(keys))
	}
	answers := make([]Answer, len(keys))
	runs := make([]proof.Run, len(keys))
	for i, key := range keys {
		r, err := v.readKey(key, proofs[i])
		if err != nil {
			return nil, err
		}
		answers[i], runs[i] = answerOf(r), *r
	}
	if err := v.checkRuns(root, runs); err != nil {
		return nil, err
	}
	return answers, nil
}

// UncheckedKey returns what p claims of key. IT VERIFIES NOTHING: anyone can make
// a proof that passes. It is for tools that already know the answer, such as a
// load generator that checks only a sample.
func (v *Verifier) UncheckedKey(key, p []byte) (Answer, error) {
	r, err := v.readKey(key, p)
	if err != nil {
		return Answer{}, err
	}
	return answerOf(r), nil
}

// readKey returns the run in p if it would settle key, were it under the root.
func (v *Verifier) readKey(key, p []byte) (*proof.Run, error) {
	if err := ValidateKey(key); err != nil {
		return nil, err
	}
	r, err := proof.ParseKey(p, v.key.params.Shape, key)
	if err != nil {
		return nil, invalid("%w", err)
	}
	return r, checkSettles(r, key)
}

// ValidateKey returns why no record can have key, or nil.
func ValidateKey(key []byte) error {
	if len(key) == 0 || len(key) > page.MaxKeyBytes {
		return fmt.Errorf("the key has %d bytes; keys have 1 to %d", len(key), page.MaxKeyBytes)
	}
	return nil
}

// checkSettles returns nil if r's one cell shows key's record or its absence.
func checkSettles(r *proof.Run, key []byte) error {
	cell := &r.Cells[0]
	if !cell.HasValue && bytes.Equal(cell.Key, key) {
		return invalid("an absence proof shows the key itself")
	}
	return checkHolds(r, cell, key)
}

func answerOf(r *proof.Run) Answer {
	return Answer{Present: r.Cells[0].HasValue, Value: r.Cells[0].Value, Shard: shardOf(r)}
}

// checkHolds returns nil if a cell of r holds key, and its shard may speak of
// that key (condition 4).
func checkHolds(r *proof.Run, cell *proof.Cell, key []byte) error {
	if !page.Within(key, r.DeedLo, r.DeedHi) {
		return invalid("shard %d speaks of a key outside its deed", r.Shard)
	}
	if !page.Within(key, cell.Lo, cell.Hi) {
		return invalid("the proof shows another part of the key space")
	}
	return nil
}

func shardOf(r *proof.Run) Shard { return Shard{Number: r.Shard, Lo: r.DeedLo, Hi: r.DeedHi} }
