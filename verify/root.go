package verify

import (
	"crypto/ed25519"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/codec"
)

const (
	headerMagic        = "shardroot header 1\n"
	signedRootVersion  = 1
	maxSignedRootBytes = maxKeyBytes
	// maxLogSize keeps sizes exact in JavaScript, and clear of overflow in package tlog.
	maxLogSize = 1<<53 - 1
)

// A Root commits to a registry's whole state in one epoch. It is a compressed
// curve point. It does not name its epoch: a [SignedRoot] does (condition 10).
type Root [scheme.PointBytes]byte

// ParseRoot parses the output of [Root.String].
func ParseRoot(text string) (Root, error) {
	b, err := hex.DecodeString(text)
	if err != nil || len(b) != len(Root{}) {
		return Root{}, errors.New("a root is 64 hex digits")
	}
	if _, err := scheme.Decompress(Root(b)); err != nil {
		return Root{}, fmt.Errorf("not a root: %w", err)
	}
	return Root(b), nil
}

// String returns r in hex.
func (r Root) String() string { return hex.EncodeToString(r[:]) }

// A Header says which root an epoch has. It is leaf number Epoch of the root log.
type Header struct {
	Epoch uint64
	Root  Root
	Time  time.Time // when it was sealed; encodings keep whole milliseconds
}

// Leaf returns h as a record of the root log.
func (h Header) Leaf() []byte {
	leaf := binary.BigEndian.AppendUint64([]byte(headerMagic), h.Epoch)
	leaf = append(leaf, h.Root[:]...)
	return binary.BigEndian.AppendUint64(leaf, uint64(h.Time.UnixMilli()))
}

// A Checkpoint is the head of the root log when it held epochs 0 to Size-1.
type Checkpoint struct {
	Size uint64
	Hash tlog.Hash
}

// CheckpointText returns c in the C2SP form that sealers and witnesses sign.
func (k *RegistryKey) CheckpointText(c Checkpoint) []byte {
	return fmt.Appendf(nil, "%s\n%d\n%s\n", k.OriginAt(max(1, c.Size)-1), c.Size, c.Hash)
}

// A SignedRoot shows that the sealers put a header in the root log. Its
// checkpoint ends with that header, or with any later one.
type SignedRoot struct {
	Header
	Checkpoint   Checkpoint
	Inclusion    tlog.RecordProof // from the header to the checkpoint
	Signatures   []Signature      // of the checkpoint, by a majority of its sealers
	Cosignatures []Cosignature    // of the checkpoint, by witnesses
	Successions  []Succession     // from the founding sealers to the checkpoint's
	// Lost says that the key which checked it knows of a hand-over that has undone its epoch. It is not encoded.
	Lost bool
}

// A Cosignature is a witness's, as c2sp.org/tlog-cosignature defines it.
type Cosignature struct {
	KeyHash [4]byte
	Time    uint64 // seconds since 1970
	Bytes   [ed25519.SignatureSize]byte
}

// ParseSignedRoot parses the output of [SignedRoot.Bytes] and checks nothing
// more. Clients use [RegistryKey.CheckSignedRoot].
func ParseSignedRoot(data []byte) (*SignedRoot, error) {
	if len(data) > maxSignedRootBytes {
		return nil, invalid("a signed root has at most %d bytes", maxSignedRootBytes)
	}
	s := new(SignedRoot)
	if err := codec.Decode(data, codec.Func(s.walk)); err != nil {
		return nil, invalid("signed root: %w", err)
	}
	return s, nil
}

// Bytes encodes s.
func (s *SignedRoot) Bytes() []byte { return codec.Append(nil, codec.Func(s.walk)) }

// CheckSignedRoot parses a signed root, and returns it if a majority of the
// registry's sealers signed it. It follows any successions that the root brings;
// pass them to [RegistryKey.Follow] to keep them. No signature covers their list,
// so the result has k's own in their place, and verifies under the founding key too.
//
// The caller compares the epoch with the one it asked for, or the time with its
// clock: an old root stays validly signed for ever.
func (k *RegistryKey) CheckSignedRoot(data []byte) (*SignedRoot, error) {
	s, _, err := k.followSignedRoot(data)
	return s, err
}

// followSignedRoot also returns k with the root's successions.
func (k *RegistryKey) followSignedRoot(data []byte) (*SignedRoot, *RegistryKey, error) {
	s, err := ParseSignedRoot(data)
	if err == nil {
		k, err = k.Follow(s.Successions)
	}
	if err == nil {
		err = k.checkSignedRoot(s)
	}
	if err != nil {
		return nil, nil, err
	}
	return s, k, nil
}

func (k *RegistryKey) checkSignedRoot(s *SignedRoot) error {
	c := s.Checkpoint
	if k.lostBy(s.Epoch, c.Size-1) || tlog.CheckRecord(s.Inclusion, int64(c.Size), c.Hash, int64(s.Epoch), tlog.RecordHash(s.Leaf())) != nil {
		return invalid("the header of epoch %d is not in its checkpoint", s.Epoch)
	}
	if err := k.CheckSigned(c.Size-1, k.CheckpointText(c), s.Signatures); err != nil {
		return invalid("checkpoint of size %d: %w", c.Size, err)
	}
	n := len(s.Successions)
	for n < len(k.successions) && k.successions[n].Epoch < c.Size {
		n++
	}
	if n > 0 {
		if s.Successions = slices.Clone(k.successions[:n]); len(s.Bytes()) > maxSignedRootBytes {
			return invalid("the signed root has no room for its successions")
		}
	}
	s.Lost = k.IsLost(s.Epoch)
	return nil
}

// CheckConsistency returns nil only if proof shows that the log at newer starts
// with the log at older. For equal sizes the proof is empty.
func CheckConsistency(older, newer Checkpoint, proof []tlog.Hash) error {
	if newer.Size > maxLogSize || older.Size > newer.Size ||
		tlog.CheckTree(proof, int64(newer.Size), newer.Hash, int64(older.Size), older.Hash) != nil {
		return invalid("the root log of size %d is not shown to extend the one of size %d", newer.Size, older.Size)
	}
	return nil
}

func (s *SignedRoot) walk(c *codec.C) {
	c.Version(signedRootVersion)
	codec.Uint(c, &s.Epoch)
	c.Fixed(s.Root[:])
	millis := uint64(s.Time.UnixMilli())
	codec.Uint(c, &millis)
	codec.Uint(c, &s.Checkpoint.Size)
	c.Fixed(s.Checkpoint.Hash[:])
	if s.Epoch >= s.Checkpoint.Size || s.Checkpoint.Size > maxLogSize || millis > maxLogSize {
		c.Fail("epoch, time or size out of range")
	} else if c.Decoding() {
		s.Time = time.UnixMilli(int64(millis)).UTC()
	}
	codec.Hashes(c, (*[]tlog.Hash)(&s.Inclusion))
	walkSignatures(c, &s.Signatures)
	codec.Each(c, &s.Cosignatures, func(c *codec.C, w *Cosignature) {
		c.Fixed(w.KeyHash[:])
		codec.Uint(c, &w.Time)
		c.Fixed(w.Bytes[:])
	})
	walkSuccessions(c, &s.Successions)
}
