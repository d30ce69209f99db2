package client

import (
	"fmt"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
)

// This file defines "the latest epoch". A floor is the oldest epoch that a read of the latest
// may answer from, and only an epoch that the sealers' signatures bear out ever raises one.

// floor returns the floor of every key. It is the greatest of three epochs: the last that the
// caller was shown as a whole or gave; the first of the last sealers, since retired ones can sign
// any root for an epoch before; and the last of the longest log, once nodes have had time to hear of it.
func (l *rootLog) floor() uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	floor := l.shown.Load()
	if successions := l.key.Successions(); len(successions) > 0 {
		floor = max(floor, successions[len(successions)-1].Epoch)
	}
	if remote.Now() < l.awaitedUntil {
		floor = max(floor, l.awaited)
	}
	behind := uint64(1)
	if remote.Now() < l.settledAt {
		behind++
	}
	return max(floor, max(l.tip.Size, behind)-behind)
}

// await has floor go by epoch too, as if it were in the log. That lapses, since witnesses may never put it there.
func (l *rootLog) await(epoch uint64, patience time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.awaited, l.awaitedUntil = epoch, remote.Now()+patience
}

// checkAge returns an error if a root in the log with that date may be older than limit. One that is
// dated far ahead may be of any age, and none is younger than the log has been without growing.
func (l *rootLog) checkAge(date time.Time, limit time.Duration) error {
	l.mu.RLock()
	still := remote.Now() - l.grewAt
	l.mu.RUnlock()
	if ahead := time.Until(date); ahead > limit {
		return fmt.Errorf("is dated %v ahead of this machine's clock, so its age is unknown", ahead.Round(time.Second))
	}
	if age := max(time.Since(date), still); age > limit {
		return fmt.Errorf("is %v old", age.Round(time.Second))
	}
	return nil
}
