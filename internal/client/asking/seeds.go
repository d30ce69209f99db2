package asking

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// This file gives the seeds their turn when the shard map's nodes give no answer. The map is one
// node's word, and so is each referral, so every seed leads its own search and no other can use that up.

const (
	// maxSeeds is how many seeds one read asks, and maxReferrals how many further nodes each may lead it to.
	maxSeeds     = 12
	maxReferrals = 8
	// The seeds' turn comes at the latest when one part in seedsShare of a read's time has passed.
	seedsShare = 3
	// A read that every node of the map has refused waits this long for a silent seed.
	lastResortPatience = 3 * time.Second
	// For vainTime after a read that a busy holder refused has gone to other nodes in vain, one such read in each searchGap goes to the seeds.
	vainTime, searchGap = 5 * time.Second, time.Second
)

// SomeSeeds returns up to maxSeeds in random order.
func (k *Asker) SomeSeeds() []*remote.Node {
	seeds := slices.Clone(k.Seeds)
	remote.Shuffle(seeds)
	return seeds[:min(len(seeds), maxSeeds)]
}

// turnToSeeds begins the seeds' turn, and reports false if they have had it or get none.
func (s *asking[T]) turnToSeeds() bool {
	if s.seeds != nil || s.Only != nil || len(s.asker.Seeds) == 0 || s.asker.BehindFront() || s.busy && !s.asker.maySearch() {
		return false
	}
	s.seeds, s.mapped = s.asker.SomeSeeds(), slices.Clone(s.queue)
	remote.PutLast(s.seeds, (*remote.Node).Shunned)
	return true
}

// maySearch lets one of those reads go. That is enough to find out a false map. After a power cut all
// of them would otherwise come to the same few nodes, which then had no time to start (journal/power-cut.md).
func (k *Asker) maySearch() bool {
	at, now := k.searchAt.Load(), remote.Now()
	return !k.SearchedInVain() || int64(now) >= at && k.searchAt.CompareAndSwap(at, int64(now+searchGap))
}

// SearchedInVain reports whether nodes beyond the map have lately been of no use to a read whose holders were busy.
func (k *Asker) SearchedInVain() bool { return int64(remote.Now()) < k.vainUntil.Load() }

// noteVain follows a refusal by a node that lacks the shard, or the end of a search.
func (s *asking[T]) noteVain() {
	if s.busy {
		s.asker.vainUntil.Store(int64(remote.Now() + vainTime))
	}
}

// isBusy reports whether a node has said that it holds the shard, and cannot serve it just now.
func isBusy(n *remote.Node, err error) bool {
	code := remote.CodeOf(err)
	return !n.IsFront() && (code == httpwire.Recovering || code == httpwire.Overloaded || code == httpwire.Unavailable)
}

// reach returns a seed and the nodes that it has led to so far, whoever had them asked.
func (s *asking[T]) reach(seed *remote.Node) []*remote.Node {
	nodes := []*remote.Node{seed}
	for i := 0; i < len(nodes); i++ {
		for _, n := range s.named[nodes[i]] {
			if len(nodes) <= maxReferrals && !slices.Contains(nodes, n) {
				nodes = append(nodes, n)
			}
		}
	}
	return nodes
}

// nextBySeeds returns a node that a seed leads to and that has not been asked, or nil. Each
// step down a seed's list counts as one down the list of seeds, so neither waits long for the other.
func (s *asking[T]) nextBySeeds() (next *remote.Node) {
	least := len(s.seeds) + maxReferrals
	for i, seed := range s.seeds {
		for depth, n := range s.reach(seed) {
			if i+depth < least && s.failures[n] == nil && s.waitingFor(n) < 0 {
				next, least = n, i+depth
			}
		}
	}
	return next
}

// onlySilentSeedsLeft reports whether the read's last resort has nobody left to ask, and has waited long enough.
func (s *asking[T]) onlySilentSeedsLeft() bool {
	return s.lastResort && s.nextBySeeds() == nil &&
		!slices.ContainsFunc(s.waiting, func(a attempt) bool { return remote.Now()-a.sentAt < lastResortPatience || a.to.Sending() })
}
