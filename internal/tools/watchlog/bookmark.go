package watchlog

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file has a reader remember how far it has finished each feed, which is all the runs of a watch with one state.
//
// A watch that gets no confirmations passes steps that its reader may still lose. The next reader cannot get those
// back, but its bookmark shows that they are missing, and from which epoch they must be watched again.
// A bookmark is a file with only a mark, and is locked as the confirmations are. One that is torn counts as none.

// bookmarkPath hashes the name of a feed, which is input.
func (c *Confirmer) bookmarkPath(feed string) string {
	return filepath.Join(c.Folder, fmt.Sprintf("%x", idOf(c.Target+"\n"+feed)))
}

// markOfFiles returns how far the files were imported that an offer's state had printed before it got its feed, or zero.
func (c *Confirmer) markOfFiles(offer *Offer) mark {
	if c.Folder == "" || !offer.AfterFiles || offer.BeginEnd == 0 {
		return mark{}
	}
	file, err := os.Open(c.bookmarkPath(offer.Source))
	if err != nil {
		return mark{}
	}
	defer file.Close()
	return confirmations{file}.readBookmark()
}

// lockBookmark opens the bookmark of an offer's feed, and waits for its lock. Where none can be kept, the result has no File.
func (c *Confirmer) lockBookmark(ctx context.Context, offer Offer) (confirmations, error) {
	if c.Folder == "" || offer.Feed == "" || offer.stateless || os.MkdirAll(c.Folder, 0o700) != nil {
		return confirmations{}, nil
	}
	file, err := os.OpenFile(c.bookmarkPath(offer.Feed), os.O_RDWR|os.O_CREATE, 0o600)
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
