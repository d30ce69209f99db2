// Package backup writes one epoch's state to a folder or a bucket, checks it offline, and
// brings it back: a shard into its own registry, or everything into a new one. It reads archives' objects in the same way.
//
//	manifest       the signed root, and the shards that the epoch had
//	shard-00012    a part: the range proof of all that shard's records
//	reader.json    a copy of the registry key, which nothing here trusts
package backup

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/bucket"
	"github.com/shardroot/shardroot/internal/tools/audit"
	"github.com/shardroot/shardroot/verify"
)

const (
	manifestFile  = "manifest"
	partPrefix    = "shard-"
	manifestMagic = "shardroot export 1\n"
	// ReaderFile is the client config, without a credential, that an export keeps.
	ReaderFile = "reader.json"
)

// A manifest says which parts make an export whole. It need not be trusted:
// its ranges must tile the key space, and each part proves its own.
type manifest struct {
	signedRoot []byte
	shards     []verify.Shard // in key order
}

func (m *manifest) Walk(c *codec.C) {
	c.Magic(manifestMagic)
	c.Bytes(&m.signedRoot)
	codec.Each(c, &m.shards, walkShard)
}

func walkShard(c *codec.C, s *verify.Shard) {
	codec.Uint(c, &s.Number)
	c.Bytes(&s.Lo)
	c.Bytes(&s.Hi)
}

func sameShard(a, b verify.Shard) bool {
	return a.Number == b.Number && bytes.Equal(a.Lo, b.Lo) && bytes.Equal(a.Hi, b.Hi)
}

// damaged marks err as a fault in a file's bytes.
func damaged(err error) error {
	if err == nil || errors.Is(err, verify.ErrInvalid) || errors.Is(err, bucket.ErrUnreadable) { // The last says nothing of the bytes.
		return err
	}
	return fmt.Errorf("%w: %w", verify.ErrInvalid, err)
}

// An Export is a folder, or a prefix of a bucket, whose manifest has been checked. Any of its parts may
// be missing or damaged.
type Export struct {
	Dir    string
	Signed *verify.SignedRoot
	Shards []verify.Shard // in key order

	// Charter is the newest beside archives' objects, or nil.
	Charter *wire.Charter

	verifier *verify.Verifier
	place    place // nil stands for the folder Dir
	// These are nil unless it was replayed from archives' objects.
	replayed *replayed
	stock    *stock
	findings *objects.Findings // that have given its epoch
}

func (e *Export) files() place {
	if e.place == nil {
		return folderAt(e.Dir)
	}
	return e.place
}

// IsArchived reports whether e was replayed from archives' objects.
func (e *Export) IsArchived() bool { return e.replayed != nil }

// Close deletes what OpenAny has replayed, unless that was to be kept. e may be nil.
func (e *Export) Close() error {
	if e == nil || e.replayed == nil {
		return nil
	}
	return e.replayed.close()
}

// Open reads the manifest in dir. A fault in it wraps verify.ErrInvalid.
func Open(v *verify.Verifier, dir string) (*Export, error) {
	where, err := placeOf(dir)
	if err != nil {
		return nil, err
	}
	path := where.path(manifestFile)
	data, err := readFile(where, manifestFile)
	if bucket.MayPass(err) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%s is not an export: %w", dir, err)
	}
	var m manifest
	if err := codec.Decode(data, &m); err != nil {
		return nil, fmt.Errorf("%s: %w", path, damaged(err))
	}
	signed, err := v.Key().CheckSignedRoot(m.signedRoot)
	if err != nil {
		return nil, fmt.Errorf("%s is damaged, or of another registry: %w", path, err)
	}
	if err := audit.CheckTiling(v.Key().Params(), m.shards); err != nil {
		return nil, fmt.Errorf("%s: %w", path, damaged(err))
	}
	return &Export{Dir: dir, Signed: signed, Shards: m.shards, verifier: v, place: where}, nil
}

func partName(shard uint32) string { return fmt.Sprintf("%s%05d", partPrefix, shard) }

func partPath(dir string, shard uint32) string { return filepath.Join(dir, partName(shard)) }

// A Share is one of several machines' portion of the shards: number Index of
// Count, from 1. The zero value is all of them.
type Share struct{ Index, Count int }

// Of returns the share's shards. Neighbours go to different shares, since they
// tend to be alike in size.
func (s Share) Of(all []verify.Shard) []verify.Shard {
	if s.Count == 0 {
		return all
	}
	var shards []verify.Shard
	for i := s.Index - 1; i < len(all); i += s.Count {
		shards = append(shards, all[i])
	}
	return shards
}
