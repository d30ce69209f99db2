package reads

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file decides which epoch answers a read, and whether this node is too
// far behind to say what the latest is.

const (
	// maxLagBeats is how far behind a node may know itself to be and still
	// serve reads of the latest epoch. It is also how far ahead a reader may wait.
	maxLagBeats = 2
	// minLag keeps a short epoch interval from making a busy node count as behind.
	minLag = 2 * time.Second
	// namedWait covers the gap between the primary's learning of an epoch, which
	// it passes to a publisher, and this node's.
	namedWait = 500 * time.Millisecond
	// waitMargin is what a wait for a minimum epoch adds to the epoch interval.
	waitMargin       = time.Second
	refreshInterval  = time.Second
	askingGapPerNode = 2 * time.Millisecond
)

// lagEpochs returns the epochs of maxLagBeats, or more if beats are very short.
func lagEpochs(s *wire.Settings) uint64 {
	return s.EpochsFor(max(maxLagBeats, uint64(minLag/s.EpochInterval)))
}

// Heard records that the sealers have sealed epoch, before or without Publish.
func (s *Service) Heard(epoch uint64) { raise(&s.heard, epoch) }

// raise makes n at least the given number.
func raise(n *atomic.Uint64, to uint64) {
	for {
		if old := n.Load(); old >= to || n.CompareAndSwap(old, to) {
			return
		}
	}
}

func (s *Service) behind(v *view) bool { return v.empty() || s.heard.Load() > v.epoch+s.lagEpochs }

// overdue reports whether an epoch should have been published by now.
func (s *Service) overdue(v *view) bool {
	return v.hearsay || s.cfg.Now().Sub(v.published) > time.Duration(s.lagEpochs)*s.cfg.Settings.SealGap()
}

// NeedsRefresh reports whether it is time to call Refresh.
func (s *Service) NeedsRefresh() bool {
	if !s.overdue(s.view.Load()) {
		return false
	}
	last, gap := s.refreshed.Load(), refreshInterval
	if v := s.view.Load(); s.peersAgree.Load() && !v.hearsay {
		// Roots are probably late for all, and questions would make them later. Each node has its own moment for the first.
		if gap = s.askingGap(); last == nil || last.Before(v.published) {
			return s.cfg.Now().Sub(v.published) > time.Duration(s.cfg.Self.Number())*askingGapPerNode
		}
	}
	return last == nil || s.cfg.Now().Sub(*last) > gap
}

// PeersAgree says whether the node hears its peers, and none of them has a later epoch than it does.
func (s *Service) PeersAgree(agree bool) { s.peersAgree.Store(agree) }

// askingGap is the time between two questions of a node, such that all together ask one in each askingGapPerNode.
func (s *Service) askingGap() time.Duration {
	return max(refreshInterval, time.Duration(s.nodeCount())*askingGapPerNode)
}

// Refresh asks a sealer for the newest epoch, to learn whether this node is
// behind. If none answers, sealing may have stopped everywhere, and the node
// goes on serving the epoch that it has.
func (s *Service) Refresh() {
	if root, err := s.askRoot(wire.NoEpoch); err == nil {
		s.Heard(root.Epoch)
	}
	now := s.cfg.Now()
	s.refreshed.Store(&now)
}

// Await returns the epoch that answers a read: the named one if there is one,
// and otherwise the latest, which is at least minEpoch. For a replica of key that
// is a moment late, the latest is the epoch before the newest. Await waits briefly
// for an epoch that is about to come, unless ctx has ended. A refusal names the
// other holders of key.
func (s *Service) Await(ctx context.Context, key []byte, named httpwire.Optional, minEpoch uint64) (uint64, error) {
	want, wait := minEpoch, s.cfg.Settings.EpochInterval+waitMargin
	if named.Set {
		want, wait = named.N, namedWait
	}
	v := s.view.Load()
	if want > v.epoch && !s.behind(v) && (want <= v.epoch+s.lagEpochs || s.overdue(v)) {
		v = s.waitFor(ctx, want, wait)
	}
	switch {
	case v.empty():
		return 0, s.elsewhere(key, nil, httpwire.Recovering, "this node has just started")
	case named.Set && want <= v.epoch: // A node that is behind still has that.
	case s.behind(v), want > v.epoch && want <= s.heard.Load():
		return 0, s.elsewhere(key, nil, httpwire.Stale, "this node is at epoch %d, and the registry at %d", v.epoch, s.heard.Load())
	case want > v.epoch:
		return 0, futureEpoch(want)
	}
	return s.choose(v, key, named, minEpoch), nil
}

// choose returns the epoch that answers a read, given a view that has reached the one asked for.
func (s *Service) choose(v *view, key []byte, named httpwire.Optional, minEpoch uint64) uint64 {
	switch {
	case named.Set:
		return named.N
	case v.hearsay && len(key) > 0:
		return s.lastKnown(v, key, minEpoch)
	case minEpoch < v.epoch && s.late(v, key):
		return v.epoch - 1
	case len(key) > 0 && len(v.latest().cached) > 0:
		return s.cachedLatest(v, key, minEpoch)
	}
	return v.epoch
}

// late reports whether key's replica lacks the latest cut but has the one of the
// epoch before. A seal waits for two replicas only, so the others often are late.
// Refusing meanwhile would move a hot shard's readers onto those two at once.
func (s *Service) late(v *view, key []byte) bool {
	if len(key) == 0 {
		return false
	}
	h := v.holding(key)
	return h != nil && h.lastHeld.Load() == v.epoch && s.newestVersion(v, h) == nil && s.provable(v, v.epoch-1) == nil
}

func futureEpoch(epoch uint64) error {
	return httpwire.Errorf(httpwire.FutureEpoch, "epoch %d is not sealed yet", epoch)
}

// waitFor returns the first view that reaches epoch, or the newest when the wait ends.
func (s *Service) waitFor(ctx context.Context, epoch uint64, wait time.Duration) *view {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	if ctx.Err() == nil {
		defer s.waiting.Add(-1)
		if s.waiting.Add(1) == 1 && s.cfg.Waits != nil {
			s.cfg.Waits()
		}
	}
	s.awaitView(ctx, func(v *view) bool { return v.epoch >= epoch })
	return s.view.Load()
}

// Waiting reports whether a reader waits for an epoch.
func (s *Service) Waiting() bool { return s.waiting.Load() > 0 }

// awaitView waits for a view that is wanted, and reports false if ctx ends first.
func (s *Service) awaitView(ctx context.Context, wanted func(*view) bool) bool {
	for v := s.view.Load(); !wanted(v) && ctx.Err() == nil; v = s.view.Load() {
		select {
		case <-v.replaced:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// Ready is Serving for a node that also gets each new epoch.
func (s *Service) Ready() error {
	if v := s.view.Load(); !v.empty() && s.overdue(v) {
		return httpwire.Errorf(httpwire.Stale, "this node has had no epoch since %d", v.epoch)
	}
	return s.Serving()
}

// Serving returns nil if this node serves the latest epoch that it knows of, for every
// shard of which it is a member, and otherwise the reason. That goes on without sealers.
func (s *Service) Serving() error {
	v := s.view.Load()
	if v.empty() {
		return httpwire.Errorf(httpwire.Recovering, "no sealer has sent this node an epoch yet")
	}
	if s.behind(v) {
		return httpwire.Errorf(httpwire.Stale, "this node is at epoch %d, and the registry at %d", v.epoch, s.heard.Load())
	}
	unready := 0
	for _, h := range v.holdings {
		if h.holders.Load().member && !s.keepsUp(v, h) {
			unready++
		}
	}
	if unready > 0 {
		return httpwire.Errorf(httpwire.Recovering, "%d of %d replicas are recovering", unready, len(v.holdings))
	}
	return nil
}
