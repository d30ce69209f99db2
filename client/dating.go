package client

import (
	"context"
	"time"

	"github.com/shardroot/shardroot/internal/client/asking"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/verify"
)

// This file finds the epoch for request ids. Nodes forget an id two minutes after its epoch, and it
// cannot change once its write has left. So a write is dated as it leaves, by a recent signed root.

const (
	// maxIDEpochAge is how long an epoch is used for request ids without looking for a newer one.
	maxIDEpochAge = 4 * time.Second
	// A root that is dated within recentRoot of now is taken for the newest. After an older one other nodes
	// are asked too, since a node that is cut off goes on serving its last.
	recentRoot = 10 * time.Second
	// A node that is more than maxStreamLead epochs ahead of every signed root gets no
	// write until there is a newer one, or for maxHold.
	maxStreamLead = 4
	maxHold       = 5 * time.Second
)

func isRecent(s *verify.SignedRoot) bool { return time.Since(s.Time).Abs() <= recentRoot }

// recentEpoch readies the client for writes, and returns an epoch for their ids.
func (c *Client) recentEpoch(ctx context.Context) (uint64, error) {
	if c.closed.Load() {
		return 0, ErrClosed
	}
	// Nodes that are away or starting get the time that a write would give them.
	for until := remote.Now() + c.options.WritePatience; ; {
		err := c.ready(ctx, true)
		if err == nil {
			break
		} else if !asking.MayPass(err) || remote.Now() >= until {
			return 0, err
		}
		select {
		case <-time.After(firstRetryDelay):
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
	if remote.Now()-time.Duration(c.log.datedAt.Load()) >= maxIDEpochAge {
		// After a pause every caller waits for the one poll. If it fails, the primary's stream tells of the epoch.
		polled := c.log.seeking.DoChan("latest", func() (any, error) {
			limited, cancel := context.WithTimeout(c.lifetime, followUpTimeout)
			defer cancel()
			defer func() { c.log.datedAt.Store(int64(remote.Now())) }()
			return nil, c.askSigned(limited, c.log.signed.Load(), nil, isRecent)
		})
		select {
		case <-polled:
		case <-ctx.Done():
		}
	}
	return c.log.signed.Load(), nil
}

// holdForRoot keeps writes from a stream whose node names a far later epoch than any that is known to be
// signed. The caller holds mu.
func (w *writer) holdForRoot(l *lane, s *stream, epoch uint64) {
	if s.heldUntil != 0 || s.undated || epoch <= w.client.log.signed.Load()+maxStreamLead {
		return
	}
	s.heldUntil = remote.Now() + maxHold
	go func() {
		err := w.client.seekSigned(epoch, w.client.router.Table().ReaderAt(l.url))
		w.mu.Lock()
		defer w.mu.Unlock()
		if s.heldUntil, s.undated = 0, err != nil; l.waiting() {
			w.wakeToFlush()
		}
	}()
}
