// Package chronicle keeps a sealer's past: the signed root log, for ever, and the
// shard table of each provable epoch.
//
// Every sealer's chronicle says the same, so nothing here is irreplaceable. What
// is missing or fails its checksum reads as ErrMissing, and is fetched from
// another sealer. A chronicle that was last written in another format version
// is refused when it is opened. All methods block, and are safe for concurrent use
// unless they say otherwise.
package chronicle

import (
	"errors"
	"fmt"
	"io"
	"math/bits"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/assert"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/verify"
)

const formatVersion = 1

// ErrMissing means that this sealer lacks the record. Ask another.
var ErrMissing = errors.New("not in this sealer's chronicle")

// ErrUnread is an ErrMissing that says nothing of the record, which may be intact.
var ErrUnread = fmt.Errorf("%w while its disk fails to read it", ErrMissing)

// checkVersion returns an error if data starts with an intact frame of another
// format version.
func checkVersion(data []byte, newest uint8) error {
	_, err := frame.Next(data, codec.Func(func(c *codec.C) { c.Versions(new(uint8), newest) }))
	if errors.Is(err, codec.ErrVersion) {
		return fmt.Errorf("chronicle: a record is in another format; run the release that wrote it: %w", err)
	}
	return nil
}

// slots is a file of numbered records of one size, which may have holes.
type slots struct {
	file vfs.File
	path string
	size int
	base uint64 // the number of the first
	// lost are the numbers that hand-overs have passed over. They take no room.
	lost rootlog.Lost
}

func (s slots) offset(number uint64) int64 {
	return int64(s.lost.Place(number)-s.lost.Place(s.base)) * int64(s.size)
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
		return fmt.Errorf("chronicle: record %d does not fit its slot", number)
	}
	_, err := s.file.WriteAt(data, s.offset(number))
	return err
}

func (s slots) get(number uint64, walk func(*codec.C)) error {
	return s.run(number, number+1)(number, walk)
}

// run reads the slots from first up to end at once, and returns a get for them.
func (s slots) run(first, end uint64) func(number uint64, walk func(*codec.C)) error {
	data := make([]byte, int(end-first)*s.size)
	_, err := s.file.ReadAt(data, s.offset(first))
	switch {
	case err == nil || errors.Is(err, io.EOF):
	case end-first > 1:
		return s.get // A bad sector hides only the slots that lie on it.
	default:
		return func(uint64, func(*codec.C)) error { return fmt.Errorf("%w: %w", ErrUnread, err) }
	}
	return func(number uint64, walk func(*codec.C)) error {
		got := slot{walk: walk}
		if _, err := frame.Next(data[int(number-first)*s.size:][:s.size], &got); err != nil || got.number != number {
			return ErrMissing
		}
		return nil
	}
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
		n, _ := s.file.ReadAt(data, number*size) // A bad sector must not stop the start.
		if err := checkVersion(data[:n], formatVersion); err != nil {
			return err
		}
	}
	return nil
}

// Roots is the root log. Headers and signatures are apart because they come at
// different times, and a torn write of the later must not harm the earlier.
type Roots struct {
	fs                                  vfs.FS
	key                                 func() *verify.RegistryKey
	headers, hashes, signatures, marker slots
	// wide has the signatures from the first epoch whose majority is larger than the first sealers'.
	// Most registries have no such epoch, so its file is opened when it is first needed.
	wide  atomic.Pointer[slots]
	dirty atomic.Bool // something was written since the last Sync began
	mending
}

// OpenRoots opens or creates the root log in dir. The key must have followed
// the successions up to the newest epoch that is stored.
func OpenRoots(fs vfs.FS, dir string, key func() *verify.RegistryKey) (*Roots, error) {
	if err := durable.MakeDir(fs, dir); err != nil {
		return nil, err
	}
	r := newRoots(fs, dir, key)
	for _, s := range r.files() {
		var err error
		if s.file, err = fs.OpenReadWrite(s.path, vfs.WriteCategoryUnspecified); err == nil {
			err = s.checkVersion()
		}
		if err != nil {
			return nil, errors.Join(err, r.Close())
		}
	}
	if r.marker.get(0, walkMarker(&r.marked)) != nil {
		r.marked = 0
	}
	r.settled = r.marked
	r.dirty.Store(true)
	return r, durable.SyncDir(fs, dir)
}

// newRoots returns a root log whose files are not open.
func newRoots(fs vfs.FS, dir string, key func() *verify.RegistryKey) *Roots {
	r := &Roots{fs: fs, key: key, mending: mending{doubts: map[uint64]bool{}}}
	r.headers.size, r.hashes.size, r.marker.size = slotOverhead+32+10, slotOverhead+32, slotOverhead+10
	r.signatures.size = signaturesSize(r.Majority(0))
	r.headers.lost, r.signatures.lost = key().Lost(), key().Lost()
	for _, run := range r.Lost() {
		r.hashes.lost = append(r.hashes.lost, verify.Run{First: firstHash(run.First), End: firstHash(run.End)})
	}
	for i, name := range []string{"headers", "hashes", "signatures", "whole"} {
		r.files()[i].path = fs.PathJoin(dir, name)
	}
	return r
}

// IsForeign reports whether dir has signed roots of the first epochs, and none of them is by key's sealers. It changes nothing.
func IsForeign(fs vfs.FS, dir string, key *verify.RegistryKey) (foreign bool) {
	r := newRoots(fs, dir, func() *verify.RegistryKey { return key })
	defer r.Close()
	for _, s := range r.records() {
		file, err := fs.Open(s.path)
		if err != nil {
			return false
		}
		s.file = file
	}
	for epoch := range min(BlockEpochs, r.firstWide()) {
		root, err := r.Get(epoch)
		if err != nil || len(root.Signatures) == 0 {
			continue
		}
		head, err := r.Head(epoch, &root)
		if err == nil && rootlog.Signed(key, head.Checkpoint(), verify.Signature(root.Signatures[0])) {
			return false
		}
		foreign = foreign || err == nil
	}
	return foreign
}

func signaturesSize(count int) int { return slotOverhead + 1 + count*(1+64) }

func (r *Roots) files() []*slots { return append(r.records(), &r.marker) }

// records returns the open files that hold parts of epochs.
func (r *Roots) records() []*slots {
	files := []*slots{&r.headers, &r.hashes, &r.signatures}
	if wide := r.wide.Load(); wide != nil {
		files = append(files, wide)
	}
	return files
}

// Lost returns the epochs that hand-overs have declared lost. Nothing is stored of them.
func (r *Roots) Lost() rootlog.Lost { return r.headers.lost }

// Majority returns how many signatures the signed root of an epoch has.
func (r *Roots) Majority(epoch uint64) int { return len(r.key().Sealers(epoch))/2 + 1 }

// firstWide returns the first epoch whose signatures do not fit the slots of the first sealers', or wire.NoEpoch.
func (r *Roots) firstWide() uint64 {
	first := r.Majority(0)
	for _, s := range r.key().Successions() {
		if len(s.Sealers)/2+1 > first {
			return s.Epoch
		}
	}
	return wire.NoEpoch
}

// signaturesOf returns the file that has an epoch's signatures.
func (r *Roots) signaturesOf(epoch uint64) (_ *slots, err error) {
	first := r.firstWide()
	if epoch < first {
		return &r.signatures, nil
	} else if wide := r.wide.Load(); wide != nil {
		return wide, nil
	}
	dir := r.fs.PathDir(r.signatures.path)
	wide := &slots{path: r.fs.PathJoin(dir, "wide-signatures"), size: signaturesSize(wire.MaxSealers/2 + 1), base: first, lost: r.Lost()}
	if wide.file, err = r.fs.OpenReadWrite(wide.path, vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	if err = durable.SyncDir(r.fs, dir); err != nil || !r.wide.CompareAndSwap(nil, wide) {
		err = errors.Join(err, wide.file.Close())
	}
	return r.wide.Load(), err
}

// signatureRun is slots.run for epochs whose signatures are in one file.
func (r *Roots) signatureRun(first, end uint64) func(uint64, func(*codec.C)) error {
	file, err := r.signaturesOf(first)
	if err != nil {
		return func(uint64, func(*codec.C)) error { return fmt.Errorf("%w: %w", ErrUnread, err) }
	}
	return file.run(first, end)
}

// Close releases the files.
func (r *Roots) Close() (err error) {
	for _, s := range r.files() {
		if s.file != nil {
			err = errors.Join(err, s.file.Close())
		}
	}
	return err
}

// Sync makes all earlier writes durable. Its calls do not overlap.
func (r *Roots) Sync() error {
	if !r.dirty.Swap(false) {
		return nil
	}
	for _, s := range r.records() {
		if err := s.file.Sync(); err != nil {
			return err
		}
	}
	return nil
}

func walkSignatures(signatures *[]wire.Signature) func(*codec.C) {
	return func(c *codec.C) { codec.List(c, signatures) }
}

func walkHeader(root *[32]byte, unixMilli *int64) func(*codec.C) {
	return func(c *codec.C) {
		c.Fixed(root[:])
		codec.Int(c, unixMilli)
	}
}

// Parts returns the header and the hashes of h's epoch.
func Parts(h *ledger.Head) (wire.StoredRoot, error) {
	root := wire.StoredRoot{LoggedRoot: wire.LoggedRoot{Root: wire.Hash(h.Root), UnixMilli: h.UnixMilli}, HasHeader: true}
	_, hashes, err := rootlog.Append(h.Header(), h.Hashes())
	for _, hash := range hashes {
		root.Hashes = append(root.Hashes, wire.Hash(hash))
	}
	return root, err
}

// Put stores a committed epoch.
func (r *Roots) Put(h *ledger.Head) error {
	root, err := Parts(h)
	if err != nil {
		return err
	}
	return r.write(h.Epoch, &root)
}

// PutEdge stores the hashes that an epoch is joined with, so that it can be proven even if earlier ones are missing.
func (r *Roots) PutEdge(h *ledger.Head) error {
	defer r.dirty.Store(true)
	for i, rest := 0, h.Epoch; rest > 0; i, rest = i+1, rest&(rest-1) {
		level := bits.TrailingZeros64(rest)
		if index := tlog.StoredHashIndex(level, int64(rest>>level-1)); !r.Lost().Has(rest - 1) {
			if err := r.hashes.put(uint64(index), (*wire.Hash)(&h.Inclusion[i]).Walk); err != nil {
				return err
			}
		}
	}
	return nil
}

// PutSignatures stores good signatures of an epoch by a majority.
func (r *Roots) PutSignatures(epoch uint64, signatures []wire.Signature) error {
	return r.write(epoch, &wire.StoredRoot{LoggedRoot: wire.LoggedRoot{Signatures: signatures[:r.Majority(epoch)]}})
}

// firstHash returns the index of the first hash that an epoch adds.
func firstHash(epoch uint64) uint64 { return uint64(tlog.StoredHashCount(int64(epoch))) }

// write stores the parts that root has.
func (r *Roots) write(epoch uint64, root *wire.StoredRoot) (err error) {
	assert.That(!r.Lost().Has(epoch), "no root is stored for an epoch that is lost")
	defer r.dirty.Store(true)
	for i := 0; i < len(root.Hashes) && err == nil; i++ {
		if root.Hashes[i] != (wire.Hash{}) {
			err = r.hashes.put(firstHash(epoch)+uint64(i), root.Hashes[i].Walk)
		}
	}
	if err == nil && root.HasHeader {
		err = r.headers.put(epoch, walkHeader((*[32]byte)(&root.Root), &root.UnixMilli))
	}
	if err != nil || len(root.Signatures) == 0 {
		return err
	}
	file, err := r.signaturesOf(epoch)
	if err != nil {
		return err
	}
	return file.put(epoch, walkSignatures(&root.Signatures))
}

// Get returns an epoch, with a majority's signatures or with none.
func (r *Roots) Get(epoch uint64) (root wire.LoggedRoot, err error) {
	if r.Lost().Has(epoch) {
		return root, wire.Failf(wire.TooOld, "epoch %d was lost when the registry was restored", epoch)
	}
	err = r.headers.get(epoch, walkHeader((*[32]byte)(&root.Root), &root.UnixMilli))
	if err != nil || r.signatureRun(epoch, epoch+1)(epoch, walkSignatures(&root.Signatures)) != nil {
		root.Signatures = nil
		r.doubt(epoch)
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
	if r.Lost().Has(epoch) {
		return nil, err
	} else if err != nil || root.Signatures == nil {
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
	return r.Lost().Fill(tlog.HashReaderFunc(r.readStored)).ReadHashes(indexes)
}

func (r *Roots) readStored(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for i, index := range indexes {
		if err := r.hashes.get(uint64(index), func(c *codec.C) { c.Fixed(hashes[i][:]) }); err != nil {
			level, n := tlog.SplitStoredHashIndex(index)
			r.doubt(uint64(n+1)<<level - 1)
			return nil, err
		}
	}
	return hashes, nil
}
