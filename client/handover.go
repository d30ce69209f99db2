package client

import (
	"fmt"
	"maps"
	"time"

	"github.com/shardroot/shardroot/internal/client/routing"
	"github.com/shardroot/shardroot/verify"
)

// This file takes a client across the hand-over of its registry to a new root log (B11, B12).

// A Loss says that a registry was restored from a backup that lacked an epoch which the client had seen.
type Loss struct {
	// Base is the last epoch that has stayed, and BaseTime its date. Every write that was acknowledged with a later one, up to Seen, is undone.
	Base     uint64
	BaseTime time.Time
	// Seen is the last epoch that the client knew of.
	Seen uint64
}

// Key returns the registry key with every succession and hand-over that the client has seen. Its IsLost
// says whether an acknowledgement still holds. Save it, and receipts of lost epochs are marked so offline too.
func (c *Client) Key() *verify.RegistryKey {
	key, _ := c.log.trusted()
	return key
}

func errLost(epoch uint64) error {
	return fmt.Errorf("%w: epoch %d was %w", ErrOutsideWindow, epoch, ErrLost)
}

// checkCluster refuses a node's word if its epoch, or the version of its map, is that of a root log which has ended.
func (c *Client) checkCluster(number uint64) error {
	if log := c.Key().Log(); verify.LogOf(number) < log {
		return fmt.Errorf("%w: the node is not in root log %d, so it may be of the cluster that was %w", ErrStale, log, ErrLost)
	}
	return nil
}

// follow takes up successions that have been checked, unless they contradict those known.
func (l *rootLog) follow(chain []verify.Succession) {
	if key, _ := l.trusted(); len(chain) <= len(key.Successions()) {
		return
	}
	l.mu.Lock()
	before := l.key
	if followed, err := l.key.Follow(chain); err == nil {
		l.key = followed
	}
	var loss *Loss
	if l.key.Log() > before.Log() {
		loss = l.forgetLost(before)
	}
	l.mu.Unlock()
	l.report(loss)
}

// forgetLost goes back to the last root that has stayed, with which the new log must be consistent. The caller holds mu.
func (l *rootLog) forgetLost(before *verify.RegistryKey) *Loss {
	if l.tip.Size > 0 && l.key.IsLost(l.tip.Size-1) {
		l.tip, l.newest = verify.Checkpoint{}, nil
		for _, s := range l.roots {
			if !l.key.IsLost(s.Epoch) && s.Epoch >= l.tip.Size {
				l.tip, l.newest = endingWith(s), s
			}
		}
	}
	maps.DeleteFunc(l.roots, func(_ uint64, s *verify.SignedRoot) bool { return l.key.IsLost(s.Checkpoint.Size - 1) })
	if seen := l.seen.Load(); !before.IsLost(seen) {
		return lossOf(l.key, seen)
	}
	return nil
}

// lossOf returns nil unless key has declared an epoch lost.
func lossOf(key *verify.RegistryKey, seen uint64) (loss *Loss) {
	for _, s := range key.Successions() {
		if h := s.Handover; h != nil && h.Base < seen && seen < s.Epoch && (loss == nil || h.Base < loss.Base) {
			loss = &Loss{h.Base, h.BaseTime, seen}
		}
	}
	return loss
}

func (l *rootLog) report(loss *Loss) {
	if loss != nil && l.onLoss != nil {
		l.onLoss(*loss)
	}
}

// see notes an epoch that the caller may be told of, and returns the key by which to judge it. A hand-over
// that is not in that key will find the note.
func (l *rootLog) see(epoch uint64) *verify.RegistryKey {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if !l.key.IsLost(epoch) {
		routing.Raise(&l.seen, epoch)
	}
	return l.key
}
