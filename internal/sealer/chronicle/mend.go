package chronicle

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// This file lets the root log be checked, and be mended from other copies.
//
// After a failed fsync the system goes on showing bytes that it will never write. So
// the file "whole" marks the epoch before which all writes have been synced, and what
// a new process reads from there on counts only once it has written it again.

// BlockEpochs is how many epochs are checked or fetched together.
const BlockEpochs = 1024

// ErrSync means that Mend has failed to sync. Whatever the cause, the process must end (R13).
var ErrSync = errors.New("sync the root log's marker")

// mending is the state of Check, Mend and Settle, whose calls do not overlap.
type mending struct {
	marked  uint64 // no lower than in the file
	settled uint64 // what will be marked after the next Sync

	doubtsMu sync.Mutex
	doubts   map[uint64]bool
}

func walkMarker(epoch *uint64) func(*codec.C) { return func(c *codec.C) { codec.Uint(c, epoch) } }

func (r *Roots) doubt(epoch uint64) {
	r.doubtsMu.Lock()
	defer r.doubtsMu.Unlock()
	r.doubts[epoch/BlockEpochs] = true
}

// Doubts returns the blocks in which a lookup has missed something since the last call.
func (r *Roots) Doubts() []uint64 {
	r.doubtsMu.Lock()
	defer r.doubtsMu.Unlock()
	defer clear(r.doubts)
	return slices.Sorted(maps.Keys(r.doubts))
}

// Read returns whatever is intact of the epochs from first up to end, or up to the first that is lost.
func (r *Roots) Read(first, end uint64) []wire.StoredRoot {
	end = r.Lost().Clip(first, end)
	if split := r.firstWide(); first < split && split < end {
		return append(r.Read(first, split), r.Read(split, end)...)
	}
	headers, signatures := r.headers.run(first, end), r.signatureRun(first, end)
	hashes := r.hashes.run(firstHash(first), firstHash(end))
	roots := make([]wire.StoredRoot, end-first)
	for i := range roots {
		root, epoch := &roots[i], first+uint64(i)
		intact := func(err error) bool {
			root.Unread = root.Unread || errors.Is(err, ErrUnread)
			return err == nil
		}
		if root.HasHeader = intact(headers(epoch, walkHeader((*[32]byte)(&root.Root), &root.UnixMilli))); !root.HasHeader {
			root.LoggedRoot = wire.LoggedRoot{}
		}
		if !intact(signatures(epoch, walkSignatures(&root.Signatures))) {
			root.Signatures = nil
		}
		root.Hashes = make([]wire.Hash, firstHash(epoch+1)-firstHash(epoch))
		for j := range root.Hashes {
			if !intact(hashes(firstHash(epoch)+uint64(j), root.Hashes[j].Walk)) {
				root.Hashes[j] = wire.Hash{}
			}
		}
	}
	return roots
}

// Check is Read, with the promise that what it returns is durable after the next
// Sync. It must meet the epochs in ascending order the first time.
func (r *Roots) Check(first, end uint64) ([]wire.StoredRoot, error) {
	roots := r.Read(first, end)
	for epoch := max(first, r.settled); epoch < first+uint64(len(roots)); epoch++ {
		root := &roots[epoch-first]
		if err := r.write(epoch, root); err != nil {
			return nil, err
		}
		if epoch == r.settled && !root.Unread {
			r.settled = r.Lost().Skip(epoch + 1)
		}
	}
	return roots, nil
}

// Mend stores the parts that root has. Signatures must be a majority's, or none.
func (r *Roots) Mend(epoch uint64, root *wire.StoredRoot) error {
	if epoch < r.marked {
		if err := r.marker.put(0, walkMarker(&epoch)); err != nil {
			return err
		}
		if err := r.marker.file.Sync(); err != nil {
			return fmt.Errorf("%w: %w", ErrSync, err)
		}
		r.marked = epoch
	}
	return r.write(epoch, root)
}

// Settle follows a Sync that began after the last Check and Mend.
func (r *Roots) Settle() {
	if r.marked != r.settled {
		r.marked = r.settled
		_ = r.marker.put(0, walkMarker(&r.marked)) // Losing it costs only more writing after the next start.
	}
}

// CheckNames returns an error if a file has been deleted or replaced since it was opened.
// It would go on passing every other check, and be gone at the next start.
func (r *Roots) CheckNames() error {
	for _, s := range r.records() {
		// Each file grows with every epoch, perhaps at this moment, and one that took its name does not.
		before, errBefore := s.file.Stat()
		named, err := r.fs.Stat(s.path)
		after, errAfter := s.file.Stat()
		if errors.Is(err, fs.ErrNotExist) ||
			errors.Join(errBefore, err, errAfter) == nil && (named.Size() < before.Size() || named.Size() > after.Size()) {
			return fmt.Errorf("%s was deleted or replaced while in use; the next start fetches what is missing", s.path)
		}
	}
	return nil
}

// Uncache has the next reads come from the disk, where the system allows that.
// Its cache would otherwise hide damage until the machine restarts.
func (r *Roots) Uncache() {
	for _, s := range r.files() {
		durable.Uncache(s.file)
	}
}

// Scrub checks an epoch's file as it is on the disk. One that is not intact is then Missing.
func (t *Tables) Scrub(epoch uint64) {
	if file, err := t.fs.Open(t.path(epoch)); err == nil {
		durable.Uncache(file)
		_ = file.Close() // Nothing was written.
	}
	_ = t.Check(epoch)
}
