package watchlog

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"

	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file has a reader remember how far it has finished each feed, which is all the runs of a watch with one state.
//
// A watch that gets no confirmations passes steps that its reader may still lose. The next reader cannot get those
// back, but its bookmark shows that they are missing, and from which epoch they must be watched again.
// A bookmark is a file with only a readerPart, and is locked as the confirmations are. One that is torn counts as none.

// A GapError says that a run begins after changes which no reader is known to have finished.
type GapError struct {
	Changed uint64 // the epoch of the last of those
	// End is the epoch before which all steps are finished, or zero if none is known to be.
	End uint64
}

func (e *GapError) Error() string {
	if e.End == 0 {
		return fmt.Sprintf("the watch has passed changes up to epoch %d, and nothing here shows that they were imported", e.Changed)
	}
	return fmt.Sprintf("the watch has passed changes up to epoch %d, and only those up to epoch %d are known to be imported", e.Changed, e.End-1)
}

// lockBookmark opens the bookmark of an offer's feed, and waits for its lock. Where none can be kept, the result has no File.
func (c *Confirmer) lockBookmark(ctx context.Context, offer Offer) (confirmations, error) {
	if c.Folder == "" || offer.Feed == "" || os.MkdirAll(c.Folder, 0o700) != nil {
		return confirmations{}, nil
	}
	// An offer is input, so it does not choose the name.
	name := sha256.Sum256([]byte(c.Target + "\n" + offer.Feed))
	file, err := os.OpenFile(filepath.Join(c.Folder, fmt.Sprintf("%x", name[:16])), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return confirmations{}, nil //nolint:nilerr // The next run stops if it needs one.
	}
	f := confirmations{file}
	if f.tryLock() {
		return f, nil
	}
	holder := f.readBookmark().run
	for c.Waits(); err == nil && !f.tryLock(); {
		if !wait.For(ctx, pollGap) {
			err = ctx.Err()
		}
	}
	if err == nil && f.readBookmark().run != holder {
		err = errOvertaken
	}
	if err != nil {
		_ = file.Close() // Nothing was written.
		return confirmations{}, err
	}
	return f, nil
}
