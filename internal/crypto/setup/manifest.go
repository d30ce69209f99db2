// Package setup makes, stores and hands out a registry's opening key.
//
// A key folder holds a manifest, and a slice for each shard number:
//
//	manifest
//	slices/0
//	slices/1
//
// All of it is public. The manifest must come from a trusted source. A slice may
// come from anyone, because the manifest has its hash.
package setup

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// Point is an element of G1.
type Point = commitment.Point

const (
	manifestName    = "manifest"
	manifestVersion = 1
)

// A Manifest describes an opening key. It takes about 290 bytes for each shard
// number, or 32 if it is abridged.
//
// Its file is the fields in order, in the encoding of package codec, after a
// version number and before the SHA-256 of all that.
type Manifest struct {
	Params       scheme.Params
	VerifyingKey scheme.VerifyingKey
	// DeedKeys holds, for each shard number, g_s and then W for each top level.
	// There is no tag or lower-level key for a g_s (condition 11).
	// Only sealers need them, so an abridged manifest has their hash instead.
	DeedKeys  []Point
	deedsHash [sha256.Size]byte
	// SliceHashes holds the SHA-256 of each slice's header.
	SliceHashes [][sha256.Size]byte
}

// Walk implements codec.Walker. Decoding validates the manifest.
func (m *Manifest) Walk(c *codec.C) {
	c.Version(manifestVersion)
	c.Fixed(m.Params.ID[:])
	codec.Each(c, &m.Params.Top, codec.Int[int])
	codec.Each(c, &m.Params.Lower, codec.Int[int])
	WalkG2(c, &m.VerifyingKey.B)
	codec.Each(c, &m.VerifyingKey.A, WalkG2)
	if codec.Each(c, &m.DeedKeys, (*codec.C).Point); m.IsAbridged() {
		c.Fixed(m.deedsHash[:])
	}
	codec.Hashes(c, &m.SliceHashes)
	if c.Decoding() {
		if err := m.validate(); err != nil {
			c.Fail(err.Error())
		}
	}
}

// WalkG2 walks a compressed point of G2. Decoding checks its subgroup.
func WalkG2(c *codec.C, q *scheme.G2) {
	b := q.Bytes()
	c.Fixed(b[:])
	if c.Decoding() {
		if _, err := q.SetBytes(b[:]); err != nil || q.Bytes() != b {
			c.Fail("not a point of G2")
		}
	}
}

func (m *Manifest) validate() error {
	if err := m.Params.Validate(); err != nil {
		return err
	}
	if n := m.Params.Shards(); len(m.SliceHashes) != n || !m.IsAbridged() && len(m.DeedKeys) != n*(1+len(m.Params.Top)) {
		return errors.New("the lists do not fit the shape")
	}
	return m.VerifyingKey.Validate(m.Params.Shape)
}

// Bytes returns the manifest's file.
func (m *Manifest) Bytes() []byte {
	b := codec.Append(nil, m)
	sum := sha256.Sum256(b)
	return append(b, sum[:]...)
}

// IsAbridged reports whether m lacks the deed keys.
func (m *Manifest) IsAbridged() bool { return len(m.DeedKeys) == 0 }

// Abridged returns m without its deed keys, which is all that a node needs.
func (m *Manifest) Abridged() *Manifest {
	if m.IsAbridged() {
		return m
	}
	return &Manifest{
		Params: m.Params, VerifyingKey: m.VerifyingKey, SliceHashes: m.SliceHashes,
		deedsHash: sha256.Sum256(codec.Append(nil, (*pointList)(&m.DeedKeys))),
	}
}

type pointList []Point

func (l *pointList) Walk(c *codec.C) { codec.Each(c, (*[]Point)(l), (*codec.C).Point) }

// Hash names the whole key: it is the SHA-256 that ends the abridged manifest's file.
func (m *Manifest) Hash() [sha256.Size]byte { return sha256.Sum256(codec.Append(nil, m.Abridged())) }

// ParseManifest is the inverse of Bytes.
func ParseManifest(data []byte) (*Manifest, error) {
	n := len(data) - sha256.Size
	if n < 0 || sha256.Sum256(data[:n]) != [sha256.Size]byte(data[n:]) {
		return nil, errors.New("the key's manifest is damaged")
	}
	m := new(Manifest)
	if err := codec.Decode(data[:n], m); err != nil {
		return nil, fmt.Errorf("the key's manifest: %w", err)
	}
	return m, nil
}

// ReadManifest reads the manifest of a key folder.
func ReadManifest(fs vfs.FS, dir string) (*Manifest, error) {
	data, err := durable.ReadFile(fs, fs.PathJoin(dir, manifestName))
	if err != nil {
		return nil, fmt.Errorf("%s is not a finished key folder: %w", dir, err)
	}
	m, err := ParseManifest(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	return m, nil
}

// WriteManifest gives a key folder its manifest, with which slices can be fetched into it.
func WriteManifest(fs vfs.FS, dir string, m *Manifest) error {
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return durable.WriteFile(fs, fs.PathJoin(dir, manifestName), m.Bytes())
}

// LinkManifest gives the key folder at dir a hard link to the manifest of another, on the same file system.
func LinkManifest(fs vfs.FS, from, dir string) error {
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return vfs.LinkOrCopy(fs, fs.PathJoin(from, manifestName), fs.PathJoin(dir, manifestName))
}
