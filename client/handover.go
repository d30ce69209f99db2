package client

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/client/routing"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// This file takes a client across the hand-over of its registry to a new root log (B11, B12).

// A Loss says that a registry was restored from a backup that lacked an epoch which the client's caller had been given.
type Loss struct {
	// Base is the last epoch that has stayed, and BaseTime its date. Every write that was acknowledged with a later one, up to Seen, is undone.
	Base     uint64
	BaseTime time.Time
	// Seen is the last epoch that the caller was given.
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
	if log := c.log.number.Load(); verify.LogOf(number) < log {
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
	if l.key.Log() == before.Log() {
		l.mu.Unlock()
		return
	}
	l.number.Store(l.key.Log())
	loss := l.forgetLost(before)
	l.mu.Unlock()
	l.onHandover()
	l.report(loss)
}

// forgetLost goes back to the last root that has stayed, with which the new log must be consistent. The caller holds mu.
func (l *rootLog) forgetLost(before *verify.RegistryKey) *Loss {
	if l.tip.Size > 0 && l.key.IsLost(l.tip.Size-1) {
		l.tip, l.newest = logTip{}, nil
		for _, s := range l.roots {
			if !l.key.IsLost(s.Epoch) && s.Epoch >= l.tip.Size {
				l.tip, l.newest = logTip{endingWith(s), s}, s
			}
		}
	}
	maps.DeleteFunc(l.roots, func(_ uint64, s *verify.SignedRoot) bool { return l.key.IsLost(s.Checkpoint.Size - 1) })
	if given := l.given.Load(); !before.IsLost(given) {
		return l.untold(given)
	}
	return nil
}

// untold returns the loss of an epoch, unless the caller has been told of one since the last hand-over. The caller holds mu.
func (l *rootLog) untold(epoch uint64) *Loss {
	if loss := lossOf(l.key, epoch); loss != nil && l.toldInLog.Swap(l.key.Log()) != l.key.Log() {
		return loss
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

// give notes an epoch that the caller gets or holds. If it is lost, or once it is, the caller is told.
// The roots and statements that the client takes for its own use are not given.
func (l *rootLog) give(epoch uint64) {
	if given := l.given.Load(); epoch <= given && verify.LogOf(epoch) == verify.LogOf(given) {
		return // It can be lost only with that one.
	}
	l.mu.RLock()
	loss := l.untold(epoch)
	if !l.key.IsLost(epoch) {
		routing.Raise(&l.given, epoch)
	}
	l.mu.RUnlock()
	l.report(loss)
}

// show is give for an epoch as a whole, which no later read may go back before.
func (l *rootLog) show(epoch uint64) {
	routing.Raise(&l.shown, epoch)
	l.give(epoch)
}

// lookGap is far less than a recovery takes.
const lookGap = 30 * time.Second

// A lookout knows when a client last learned which root log is the present one.
type lookout struct {
	mu    sync.Mutex   // held to look
	until atomic.Int64 // it need not before then
}

func (l *lookout) note()       { l.until.Store(int64(remote.Now() + lookGap)) }
func (l *lookout) isDue() bool { return remote.Now() >= time.Duration(l.until.Load()) }

// lookForHandover asks a front for the latest root, unless the client has lately had one. A front keeps the replies for a
// named epoch for minutes, and those do not show that it has been lost since. They are true without that, so a failure is no error.
func (c *Client) lookForHandover(ctx context.Context, n *remote.Node) {
	if !n.IsFront() || !c.lookout.isDue() {
		return
	}
	c.lookout.mu.Lock()
	defer c.lookout.mu.Unlock()
	if !c.lookout.isDue() {
		return
	}
	if answer, err := followUp[httpwire.Answer](ctx, n, httpwire.PathRoot, httpwire.Query{Signed: true}); err == nil {
		if s, _, err := c.log.checkSigned(answer.SignedRoot); err == nil && verify.LogOf(s.Epoch) > c.log.number.Load() {
			c.log.follow(s.Successions)
		}
	}
	if ctx.Err() == nil {
		c.lookout.note()
	}
}

// leaveOldCluster follows a hand-over. The nodes that gave the client its map and its last root may still be running.
func (c *Client) leaveOldCluster() {
	if n := c.log.source.Load(); n != nil {
		c.tellOfHandover(n)
	}
	if t := c.router.Table(); t != nil {
		c.tellOfHandover(t.Source())
		c.router.Doubt()
	}
}
