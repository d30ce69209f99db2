package seating

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/verify"
)

// This file judges a registry key that is shown as the end of a process's root log (B12).

// An Ending is a sound key of the process's registry, which has gone on to a later root log.
type Ending struct {
	Key *verify.RegistryKey
	// Branches says that it lacks a succession that the process knows. Then the backup has missed
	// that succession, or the keys that signed the hand-over had been dismissed.
	Branches bool
	log      uint64 // that it ends
}

// Ending checks an encoded key. Anyone may have sent it.
func (r *Record) Ending(encoded []byte) (*Ending, error) {
	own := r.known.Load().key
	// A key with other founders could have a thousand successions, each signed by those. The last byte counts them.
	if founded := rootlog.Founding(own).Bytes(); !bytes.HasPrefix(encoded, founded[:len(founded)-1]) {
		return nil, errors.New("that is not this registry's key")
	}
	shown, err := verify.ParseRegistryKey(encoded)
	if err != nil {
		return nil, err
	} else if shown.Log() <= own.Log() {
		return nil, errors.New("that key does not end this root log")
	}
	_, differs := own.Follow(shown.Successions())
	return &Ending{Key: shown, Branches: differs != nil, log: own.Log()}, nil
}

// SignedByMost reports whether most of some recovery keys have signed a hand-over to a later root log.
func (e *Ending) SignedByMost(appointed []ed25519.PublicKey) bool {
	return slices.ContainsFunc(e.Key.Successions(), func(s verify.Succession) bool {
		if s.Handover == nil || verify.LogOf(s.Epoch) <= e.log {
			return false
		}
		signers := 0
		for _, signature := range s.Signatures {
			if slices.ContainsFunc(appointed, func(k ed25519.PublicKey) bool { return k.Equal(s.Handover.RecoveryKeys[signature.Sealer]) }) {
				signers++
			}
		}
		return signers > len(appointed)/2
	})
}
