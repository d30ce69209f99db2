package rootlog

import (
	"maps"
	"math/bits"
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/verify"
)

// A Tail is the recent end of the root log, rebuilt from signed roots alone. It
// lets a node prove consistency among recent epochs without asking a sealer. It
// is a tlog.HashReader, and safe for concurrent use.
//
// The inclusion proof of a log's last leaf lists every complete subtree to the
// left of it, so a Tail can start at any epoch, and go on after any gap.
type Tail struct {
	epochs uint64

	mu       sync.RWMutex
	hashes   map[int64]keptHash // by stored hash index
	headers  map[uint64]verify.Header
	prunedAt uint64
}

type keptHash struct {
	hash  tlog.Hash
	epoch uint64 // the last whose signed root showed it
}

// NewTail returns a Tail that remembers at least the given number of epochs, and
// at most twice as many, at about 300 bytes each.
func NewTail(epochs uint64) *Tail {
	return &Tail{epochs: epochs, hashes: map[int64]keptHash{}, headers: map[uint64]verify.Header{}}
}

// Add learns from a signed root that has been checked. It ignores one whose
// checkpoint does not end with its own header.
func (t *Tail) Add(s *verify.SignedRoot) {
	if s.Checkpoint.Size != s.Epoch+1 || len(s.Inclusion) != bits.OnesCount64(s.Epoch) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	keep := func(level int, n uint64, hash tlog.Hash) {
		index := tlog.StoredHashIndex(level, int64(n))
		t.hashes[index] = keptHash{hash, max(s.Epoch, t.hashes[index].epoch)}
	}
	t.headers[s.Epoch] = s.Header
	hash := tlog.RecordHash(s.Leaf())
	keep(0, s.Epoch, hash)
	// Each set bit of the epoch stands for one subtree on the left. The lowest
	// run of set bits stands for those that this leaf joins into a complete one.
	rest := s.Epoch
	for i, left := range s.Inclusion {
		level := bits.TrailingZeros64(rest)
		rest &= rest - 1
		keep(level, rest>>level, left)
		if level == i {
			hash = tlog.NodeHash(left, hash)
			keep(level+1, s.Epoch>>(level+1), hash)
		}
	}
	if s.Epoch > t.prunedAt+t.epochs {
		t.prunedAt = s.Epoch
		maps.DeleteFunc(t.hashes, func(_ int64, k keptHash) bool { return k.epoch+t.epochs < s.Epoch })
		maps.DeleteFunc(t.headers, func(epoch uint64, _ verify.Header) bool { return epoch+t.epochs < s.Epoch })
	}
}

// Header returns an epoch's header, unless that is too old, too new or was missed.
func (t *Tail) Header(epoch uint64) (verify.Header, bool) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	header, ok := t.headers[epoch]
	return header, ok
}

// Consistency returns the proof for verify.CheckConsistency, or ErrNotKept if it
// needs an epoch that is too old, too new or was missed.
func (t *Tail) Consistency(oldSize, newSize uint64) ([]tlog.Hash, error) {
	if newSize >= 1<<53 {
		return nil, ErrNotKept
	}
	return ProveConsistency(oldSize, newSize, t)
}

// ReadHashes implements tlog.HashReader.
func (t *Tail) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	hashes := make([]tlog.Hash, len(indexes))
	for i, index := range indexes {
		k, ok := t.hashes[index]
		if !ok {
			return nil, ErrNotKept
		}
		hashes[i] = k.hash
	}
	return hashes, nil
}
