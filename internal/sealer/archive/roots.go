// Package archive keeps a sealer's past: the signed root log, for ever, and the
// shard table of each provable epoch.
//
// Every sealer's archive says the same, so nothing here is irreplaceable. What
// is missing or fails its checksum reads as ErrMissing, and is fetched from
// another sealer. An archive that was last written in another format version
// is refused when it is opened. All methods block, and are safe for concurrent use.
package archive

import (
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/verify"
)

const formatVersion = 1

// ErrMissing means that this sealer lacks the record. Ask another.
var ErrMissing = errors.New("not in this sealer's archive")

// checkVersion returns an error if data starts with an intact frame of another
// format version.
func checkVersion(data []byte) error {
	_, err := frame.Next(data, codec.Func(func(c *codec.C) { c.Version(formatVersion) }))
	if errors.Is(err, codec.ErrVersion) {
		return fmt.Errorf("archive: a record is in another format; run the release that wrote it: %w", err)
	}
	return nil
}

// slots is a file of numbered records of one size, which may have holes.
type slots struct {
	file vfs.File
	size int
}

// slotOverhead covers a slot's frame, version and number.
const slotOverhead = frame.Overhead + 1 + 8

type slot struct {
	number uint64
	walk   func(*codec.C)
}

func (s *slot) Walk(c *codec.C) {
	c.Version(formatVersion)
	codec.Uint(c, &s.number)
	s.walk(c)
}

func (s slots) put(number uint64, walk func(*codec.C)) error {
	data := make([]byte, s.size)
	if len(frame.Append(data[:0], &slot{number, walk})) > s.size {
		return fmt.Errorf("archive: record %d does not fit its slot", number)
	}
	_, err := s.file.WriteAt(data, int64(number)*int64(s.size))
	return err
}

func (s slots) get(number uint64, walk func(*codec.C)) error {
	data := make([]byte, s.size)
	if _, err := s.file.ReadAt(data, int64(number)*int64(s.size)); err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: %w", ErrMissing, err)
	}
	got := slot{walk: walk}
	if _, err := frame.Next(data, &got); err != nil || got.number != number {
		return ErrMissing
	}
	return nil
}

// checkVersion looks at the last slot, which a later release would have added,
// and at the first, which is in its place whatever size that release's slots have.
func (s slots) checkVersion() error {
	info, err := s.file.Stat()
	if err != nil {
		return err
	}
	size := int64(s.size)
	for _, number := range []int64{0, max(0, info.Size()-1) / size} {
		data := make([]byte, 2*size)
		n, _ := s.file.ReadAt(data, number*size) // What cannot be read is missing.
		if err := checkVersion(data[:n]); err != nil {
			return err
		}
	}
	return nil
}

// Roots is the root log. Headers and signatures are apart because they come at
// different times, and a torn write of the later must not harm the earlier.
type Roots struct {
	key                                 func() *verify.RegistryKey
	headers, hashes, signatures, marker slots
	whole                               atomic.Uint64
}

// OpenRoots opens or creates the root log in dir. The key must have followed
// the successions up to the newest epoch that is stored.
func OpenRoots(fs vfs.FS, dir string, key func() *verify.RegistryKey) (*Roots, error) {
	if err := durable.MakeDir(fs, dir); err != nil {
		return nil, err
	}
	r := &Roots{key: key}
	r.headers.size, r.hashes.size, r.marker.size = slotOverhead+32+10, slotOverhead+32, slotOverhead+10
	r.signatures.size = slotOverhead + 1 + r.Majority()*(1+64)
	for i, name := range []string{"headers", "hashes", "signatures", "whole"} {
		var err error
		if r.files()[i].file, err = fs.OpenReadWrite(fs.PathJoin(dir, name), vfs.WriteCategoryUnspecified); err == nil {
			err = r.files()[i].checkVersion()
		}
		if err != nil {
			return nil, errors.Join(err, r.Close())
		}
	}
	var whole uint64
	if r.marker.get(0, func(c *codec.C) { codec.Uint(c, &whole) }) == nil {
		r.whole.Store(whole)
	}
	return r, durable.SyncDir(fs, dir)
}

func (r *Roots) files() []*slots { return []*slots{&r.headers, &r.hashes, &r.signatures, &r.marker} }

// Majority returns how many signatures a signed root has.
func (r *Roots) Majority() int { return len(r.key().Sealers(0))/2 + 1 }

// Close releases the files.
func (r *Roots) Close() (err error) {
	for _, s := range r.files() {
		if s.file != nil {
			err = errors.Join(err, s.file.Close())
		}
	}
	return err
}

// Sync makes all earlier writes durable.
func (r *Roots) Sync() error {
	whole := r.Whole()
	for _, s := range r.files()[:3] {
		if err := s.file.Sync(); err != nil {
			return err
		}
	}
	// Losing the marker costs only a longer check after the next start.
	return r.marker.put(0, func(c *codec.C) { codec.Uint(c, &whole) })
}

// Whole returns the first epoch that is not known to be stored in full. It goes
// back whenever a read finds a hole.
func (r *Roots) Whole() uint64 { return r.whole.Load() }

// Advance moves Whole past epoch, if that is Whole and is stored in full.
func (r *Roots) Advance(epoch uint64) bool {
	var added []int64
	for i := tlog.StoredHashCount(int64(epoch)); i < tlog.StoredHashCount(int64(epoch+1)); i++ {
		added = append(added, i)
	}
	root, err := r.Get(epoch)
	if err == nil {
		_, err = r.ReadHashes(added)
	}
	return err == nil && root.Signatures != nil && r.whole.CompareAndSwap(epoch, epoch+1)
}

func (r *Roots) hole(epoch uint64) {
	for whole := r.Whole(); epoch < whole && !r.whole.CompareAndSwap(whole, epoch); {
		whole = r.Whole()
	}
}

func walkHeader(root *[32]byte, unixMilli *int64) func(*codec.C) {
	return func(c *codec.C) {
		c.Fixed(root[:])
		codec.Int(c, unixMilli)
	}
}

// Put stores a committed epoch.
func (r *Roots) Put(h *ledger.Head) error {
	first, hashes, err := rootlog.Append(h.Header(), h.Hashes())
	for i := 0; i < len(hashes) && err == nil; i++ {
		err = r.hashes.put(uint64(first)+uint64(i), func(c *codec.C) { c.Fixed(hashes[i][:]) })
	}
	if err != nil {
		return err
	}
	return r.headers.put(h.Epoch, walkHeader((*[32]byte)(&h.Root), &h.UnixMilli))
}

// PutSignatures stores good signatures of an epoch by a majority.
func (r *Roots) PutSignatures(epoch uint64, signatures []wire.Signature) error {
	signatures = signatures[:r.Majority()]
	return r.signatures.put(epoch, func(c *codec.C) { codec.List(c, &signatures) })
}

// Get returns an epoch, with a majority's signatures or with none.
func (r *Roots) Get(epoch uint64) (root wire.LoggedRoot, err error) {
	err = r.headers.get(epoch, walkHeader((*[32]byte)(&root.Root), &root.UnixMilli))
	if err != nil || r.signatures.get(epoch, func(c *codec.C) { codec.List(c, &root.Signatures) }) != nil {
		root.Signatures = nil
		r.hole(epoch)
	}
	return root, err
}

// Head returns the Head that root would make of the stored epochs before it.
func (r *Roots) Head(epoch uint64, root *wire.LoggedRoot) (*ledger.Head, error) {
	inclusion, err := tlog.ProveRecord(int64(epoch+1), int64(epoch), r)
	return &ledger.Head{Epoch: epoch, Root: verify.Root(root.Root), UnixMilli: root.UnixMilli, Inclusion: inclusion}, err
}

// SignedRoot returns the encoded signed root of an epoch.
func (r *Roots) SignedRoot(epoch uint64) ([]byte, error) {
	root, err := r.Get(epoch)
	if err != nil || root.Signatures == nil {
		return nil, ErrMissing
	}
	head, err := r.Head(epoch, &root)
	if err != nil {
		return nil, err
	}
	return Assemble(r.key(), head, root.Signatures)
}

// Assemble returns the encoded signed root of h, given a majority's signatures.
func Assemble(key *verify.RegistryKey, h *ledger.Head, signatures []wire.Signature) ([]byte, error) {
	converted := make([]verify.Signature, len(signatures))
	for i, s := range signatures {
		converted[i] = verify.Signature(s)
	}
	signed, err := rootlog.Assemble(key, h.Header(), h.Checkpoint(), converted, h.Hashes())
	if err != nil {
		return nil, err
	}
	return signed.Bytes(), nil
}

// ReadHashes implements tlog.HashReader.
func (r *Roots) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for i, index := range indexes {
		if err := r.hashes.get(uint64(index), func(c *codec.C) { c.Fixed(hashes[i][:]) }); err != nil {
			level, n := tlog.SplitStoredHashIndex(index)
			r.hole(uint64(n+1)<<level - 1)
			return nil, err
		}
	}
	return hashes, nil
}
