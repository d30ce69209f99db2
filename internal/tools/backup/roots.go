package backup

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/chronicle"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/verify"
)

// This file brings back the root log.

// blockListings bounds how often the blocks are listed. An archive that runs replaces the last one now and then.
const blockListings = 3

// WriteRoots checks the root log up to the base, and gives it to a chronicle unless that is nil. The Plan names what it lacks.
func (r *Recovery) WriteRoots(ctx context.Context, to *chronicle.Roots, progress Progress) error {
	w, tried := &rootsWriter{Recovery: r, to: to}, map[string]bool{}
	for _, run := range r.Key.Lost() {
		w.done = append(w.done, wire.Epochs(run))
	}
	for listing := 1; ; listing++ {
		var names []string
		for name, epochs := range r.blocks {
			if !tried[name] && epochs.First <= r.Base.Signed.Epoch {
				names, tried[name] = append(names, name), true
			}
		}
		if err := inParallel(ctx, names, progress, w.writeBlock); err != nil {
			return err
		} else if !w.missed.Swap(false) || listing == blockListings {
			break
		} else if err := r.listRoots(ctx); err != nil {
			return err
		}
	}
	// The last minute is only in the segments.
	if err := w.write(&objects.Block{First: r.Base.Signed.Bytes()}); err != nil {
		return err
	}
	err := r.Base.findings.EachRoot(ctx, w.lacking(), func(signed []byte) error { return w.write(&objects.Block{First: signed}) })
	r.lackedRoots = w.lacking()
	return err
}

type rootsWriter struct {
	*Recovery
	to   *chronicle.Roots
	mu   sync.Mutex
	done []wire.Epochs
	// missed says that a listed block was not there.
	missed atomic.Bool
}

func (w *rootsWriter) lacking() wire.EpochSet {
	return wire.EpochSet{{End: w.Base.Signed.Epoch + 1}}.Without(wire.SetOf(w.done...))
}

// writeBlock passes over one that is damaged. Another may have its epochs.
func (w *rootsWriter) writeBlock(ctx context.Context, name string) error {
	block, err := objects.ReadBlock(ctx, w.place, w.Key.ID(), name)
	if err == nil {
		err = w.write(block)
	}
	if errors.Is(err, fs.ErrNotExist) {
		w.missed.Store(true)
	}
	if isDamage(err) {
		return nil
	}
	return err
}

// write checks the last root of a block that has stayed, whose checkpoint covers the others, and then stores them.
func (w *rootsWriter) write(block *objects.Block) error {
	first, err := w.Key.CheckSignedRoot(block.First)
	if err != nil {
		return err
	}
	lost := rootlog.Lost(w.Key.Lost())
	end := lost.Clip(first.Epoch, min(first.Epoch+1+uint64(len(block.Rest)), w.Base.Signed.Epoch+1))
	if end <= first.Epoch || first.Checkpoint.Size != first.Epoch+1 {
		return damaged(errors.New("the roots are not of the log"))
	}
	heads, signatures := []ledger.Head{ledger.HeadOf(first)}, make([][]wire.Signature, 1)
	for _, s := range first.Signatures {
		signatures[0] = append(signatures[0], wire.Signature(s))
	}
	for _, root := range block.Rest[:end-first.Epoch-1] {
		heads, signatures = append(heads, heads[len(heads)-1].Then(verify.Root(root.Root), root.UnixMilli)), append(signatures, root.Signatures)
		if len(root.Signatures) <= len(w.Key.Sealers(heads[len(heads)-1].Epoch))/2 {
			return damaged(errors.New("a root lacks signatures"))
		}
	}
	last := heads[len(heads)-1].Checkpoint()
	if slices.ContainsFunc(signatures[len(heads)-1], func(s wire.Signature) bool { return !rootlog.Signed(w.Key, last, verify.Signature(s)) }) {
		return damaged(errors.New("the sealers did not sign those roots"))
	}
	if w.to != nil {
		err = w.to.PutEdge(&heads[0])
		for i := 0; i < len(heads) && err == nil; i++ {
			err = errors.Join(w.to.Put(&heads[i]), w.to.PutSignatures(heads[i].Epoch, signatures[i]))
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.done = append(w.done, wire.Epochs{First: first.Epoch, End: end})
	return err
}
