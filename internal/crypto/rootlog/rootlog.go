// Package rootlog builds what package verify checks of the root log: its hashes,
// signed roots, successions of sealers, and the notes that witnesses exchange.
//
// The log is an RFC 6962 tree whose leaf number E is epoch E's header. Its owner
// stores hashes by tlog's stored hash index and lends them as a tlog.HashReader.
package rootlog

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/verify"
)

// Append returns the hashes that h adds to a log that holds all earlier epochs,
// and the stored hash index of the first. The others follow it without gaps.
func Append(h verify.Header, log tlog.HashReader) (first int64, hashes []tlog.Hash, err error) {
	hashes, err = tlog.StoredHashes(int64(h.Epoch), h.Leaf(), log)
	return tlog.StoredHashIndex(0, int64(h.Epoch)), hashes, err
}

// Head returns the checkpoint of the log's first size epochs.
func Head(size uint64, log tlog.HashReader) (verify.Checkpoint, error) {
	hash, err := tlog.TreeHash(int64(size), log)
	return verify.Checkpoint{Size: size, Hash: hash}, err
}

// ProveConsistency returns the proof for verify.CheckConsistency.
func ProveConsistency(oldSize, newSize uint64, log tlog.HashReader) ([]tlog.Hash, error) {
	return tlog.ProveTree(int64(newSize), int64(oldSize), log)
}

// ErrNotSealer means that a private key has no say in the epoch in question,
// because its sealer has not yet joined or has been replaced.
var ErrNotSealer = errors.New("not one of the epoch's sealers")

// Sign returns a sealer's signature of c. Sign only what is committed (R4).
func Sign(key *verify.RegistryKey, private ed25519.PrivateKey, c verify.Checkpoint) (verify.Signature, error) {
	return sign(key.Sealers(c.Size-1), private, key.CheckpointText(c))
}

// SignSuccession returns a sealer's consent that sealers take over from the
// given epoch. A majority of them, put in order by Sorted, make the Succession
// for key.Succeed.
func SignSuccession(key *verify.RegistryKey, private ed25519.PrivateKey, epoch uint64, sealers []ed25519.PublicKey) (verify.Signature, error) {
	return sign(key.Sealers(epoch), private, key.SuccessionText(epoch, sealers))
}

// SignAppointment returns the word of one of key's last sealers that the recovery keys are appointed.
func SignAppointment(key *verify.RegistryKey, private ed25519.PrivateKey, recoveryKeys []ed25519.PublicKey) (verify.Signature, error) {
	return sign(key.Sealers(math.MaxUint64), private, key.AppointmentText(recoveryKeys))
}

// SignHandover returns a recovery key's signature of s, as the next succession of key. It must sign no two for one root log.
func SignHandover(key *verify.RegistryKey, private ed25519.PrivateKey, s *verify.Succession) (verify.Signature, error) {
	return sign(s.Handover.RecoveryKeys, private, key.HandoverText(s))
}

func sign(sealers []ed25519.PublicKey, private ed25519.PrivateKey, text []byte) (verify.Signature, error) {
	i := slices.IndexFunc(sealers, func(k ed25519.PublicKey) bool { return k.Equal(private.Public()) })
	if i < 0 {
		return verify.Signature{}, ErrNotSealer
	}
	return verify.Signature{Sealer: uint8(i), Bytes: [ed25519.SignatureSize]byte(ed25519.Sign(private, text))}, nil
}

// Signed reports whether s is a good signature of c by one of its sealers.
func Signed(key *verify.RegistryKey, c verify.Checkpoint, s verify.Signature) bool {
	return signedBy(key.Sealers(c.Size-1), key.CheckpointText(c), s)
}

func signedBy(sealers []ed25519.PublicKey, text []byte, s verify.Signature) bool {
	return int(s.Sealer) < len(sealers) && ed25519.Verify(sealers[s.Sealer], text, s.Bytes[:])
}

// Sorted returns signatures in the order that verifiers require, one for each sealer.
func Sorted(signatures []verify.Signature) []verify.Signature {
	sorted := slices.SortedStableFunc(slices.Values(signatures), func(a, b verify.Signature) int { return cmp.Compare(a.Sealer, b.Sealer) })
	return slices.CompactFunc(sorted, func(a, b verify.Signature) bool { return a.Sealer == b.Sealer })
}

// Assemble returns the signed root of h under c, a checkpoint of log that ends
// with h or later. The signatures of c, in any order, have each passed Signed.
func Assemble(key *verify.RegistryKey, h verify.Header, c verify.Checkpoint, signatures []verify.Signature, log tlog.HashReader) (*verify.SignedRoot, error) {
	signatures, err := majorityOf(key, c.Size-1, signatures)
	if err != nil {
		return nil, fmt.Errorf("checkpoint of size %d: %w", c.Size, err)
	}
	inclusion, err := tlog.ProveRecord(int64(c.Size), int64(h.Epoch), log)
	if err != nil {
		return nil, fmt.Errorf("prove epoch %d in the root log: %w", h.Epoch, err)
	}
	return &verify.SignedRoot{Header: h, Checkpoint: c, Inclusion: inclusion, Signatures: signatures, Successions: successionsThrough(key, c.Size-1)}, nil
}

// majorityOf returns just enough of signatures for an epoch's sealers, in order.
func majorityOf(key *verify.RegistryKey, epoch uint64, signatures []verify.Signature) ([]verify.Signature, error) {
	signatures = Sorted(signatures)
	majority := len(key.Sealers(epoch))/2 + 1
	if len(signatures) < majority {
		return nil, fmt.Errorf("it has %d signatures and needs %d", len(signatures), majority)
	}
	return signatures[:majority], nil
}

// successionsThrough returns those that lead to an epoch's sealers.
func successionsThrough(key *verify.RegistryKey, epoch uint64) (chain []verify.Succession) {
	for _, succession := range key.Successions() {
		if succession.Epoch <= epoch {
			chain = append(chain, succession)
		}
	}
	return chain
}

// Move returns s under the checkpoint and signatures of to, whose log is no shorter
// than s's. consistency is the proof from the log that ends with s's header to
// that one. The result verifies only if the header is in to's log.
func Move(s, to *verify.SignedRoot, consistency []tlog.Hash) *verify.SignedRoot {
	moved := *to
	moved.Header, moved.Inclusion = s.Header, s.Inclusion
	if size := s.Epoch + 1; size < to.Checkpoint.Size {
		// The header ends a full subtree, inside which its path is the same in every
		// log. The consistency proof is that subtree's hash, unless it is the whole
		// older log, and then the rest of the path.
		inside := min(bits.TrailingZeros64(size), len(s.Inclusion))
		if bits.OnesCount64(size) > 1 && len(consistency) > 0 {
			consistency = consistency[1:]
		}
		moved.Inclusion = slices.Concat(s.Inclusion[:inside], consistency)
	}
	return &moved
}

// ErrNotKept means that a log in memory lacks a hash. A sealer has them all.
var ErrNotKept = errors.New("that part of the root log is not kept here")

// Founding returns a key without its successions.
func Founding(key *verify.RegistryKey) *verify.RegistryKey {
	founding, _ := verify.NewRegistryKey(key.Params(), *key.VerifyingKey(), key.Sealers(0)) // They have passed before.
	return founding
}
