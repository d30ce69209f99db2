package node

import (
	"errors"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

const (
	// pruneEpochs is how often each shard's history is trimmed to the window.
	pruneEpochs = 16
	// The scrub reads scrubBytes at a time. It means to pass over the store in scrubPeriod,
	// with rests of minScrubRest to maxScrubRest. So it reads at most 43 GB a day.
	scrubBytes   = 1 << 20
	scrubPeriod  = 6 * time.Hour
	minScrubRest = 2 * time.Second
	maxScrubRest = 30 * time.Second
)

// upkeep is the node's background work on its store.
type upkeep struct {
	pruning  bool
	dropping bool

	scrubbing  bool
	scrubAt    time.Duration
	scrubShard uint32
	scrubKey   []byte

	space space
}

func (n *Node) tickUpkeep() {
	n.measureSpace()
	n.scrub()
}

// ageShards lets go of what has left the proof window (R16), for a part of the
// shards each epoch, and of the shards that have left the node.
func (n *Node) ageShards() {
	n.dropShards()
	n.relay.Age()
	n.ids.Forget(n.oldestKeptID(n.epoch))
	n.reviewFit()
	n.commits.tidier.start()
	if n.upkeep.pruning {
		return
	}
	oldest := n.epoch - min(n.epoch, n.config.Settings.WindowEpochs)
	var due []uint32
	for _, s := range n.ordered {
		if (uint64(s.Shard())+n.epoch)%pruneEpochs != 0 || !s.ready() {
			continue
		}
		due = append(due, s.Shard())
		s.ForgetIDs(n.oldestKeptID(n.epoch))
		s.aging = append(s.aging, wire.Mark{Seq: s.Base().Seq, Epoch: n.epoch})
		for len(s.aging) > 0 && s.aging[0].Epoch <= oldest {
			s.prover.Forget(s.aging[0].Seq)
			s.aging = s.aging[1:]
		}
	}
	if len(due) == 0 || oldest == 0 {
		return
	}
	n.upkeep.pruning = true
	pins := n.pins
	n.env.Go(machine.Bulk, func() {
		for _, number := range due {
			n.store.Prune(number, oldest, pins)
		}
	}, func() { n.upkeep.pruning = false })
}

// noteUpkeepError runs in jobs, whose work is all tried again later.
func (n *Node) noteUpkeepError(shard uint32, err error) {
	if errors.Is(err, store.ErrDamaged) {
		n.reportDamage(shard, err)
	} else if err != nil {
		n.env.Log().Warn("upkeep of a shard failed", "shard", shard, "error", err)
	}
}

// dropShards deletes the shards that committed state no longer gives this node
// in any role (R12). A split's upper half is read from its parent until it is
// committed, so nothing is recovering meanwhile.
func (n *Node) dropShards() {
	gone := func(s *shard) bool {
		return !s.listed && s.atRest() && (s.Splits() == nil || !n.replays(s))
	}
	if n.upkeep.dropping || n.recovery.running > 0 || len(n.recovery.waiting) > 0 || !slices.ContainsFunc(n.ordered, gone) {
		return
	}
	var dropped []uint32
	for _, s := range n.ordered {
		if gone(s) {
			s.Reset()
			s.Evict()
			dropped = append(dropped, s.Shard())
			n.readers.close(s)
			delete(n.shards, s.Shard())
			if s.prover != nil {
				s.prover.Close()
			}
		}
	}
	n.reorder()
	n.upkeep.dropping = true
	var left []uint32
	n.env.Go(machine.Urgent, func() {
		for _, number := range dropped {
			if err := errors.Join(n.store.Drop(number), n.config.Keys.Remove(number)); err != nil {
				n.env.Log().Warn("a shard that has left was not deleted, and will be tried again", "shard", number, "error", err)
				left = append(left, number)
			}
		}
	}, func() {
		n.upkeep.dropping = false
		// What is left is not loaded, since a part may be gone. The next epoch drops it
		// again, or repairs it if the shard has come back.
		for _, number := range left {
			if s := n.shard(number); s.life == absent {
				s.life = recovering
			}
		}
		n.reorder()
	})
}

// scrub reads the next piece of the store, checking values against their hashes.
func (n *Node) scrub() {
	u, now := &n.upkeep, n.env.Now()
	if u.scrubbing || now < u.scrubAt {
		return
	}
	var versions []*store.Version
	var bytes, storedBytes int64
	for _, s := range n.ordered {
		if !s.ready() {
			continue
		}
		v := s.Base().Version
		if storedBytes += v.Bytes(); s.Shard() >= u.scrubShard && bytes < scrubBytes {
			versions, bytes = append(versions, v), bytes+v.Bytes()
		}
	}
	if len(versions) == 0 {
		u.scrubShard, u.scrubKey, u.scrubAt = 0, nil, now+minScrubRest
		return
	}
	u.scrubAt = now + min(max(scrubPeriod/time.Duration(1+storedBytes/scrubBytes), minScrubRest), maxScrubRest)
	u.scrubbing = true
	shard, key := u.scrubShard, u.scrubKey
	n.env.Go(machine.Bulk, func() {
		for _, v := range versions {
			if v.Shard() != shard {
				shard, key = v.Shard(), nil
			}
			var err error
			key, err = n.store.Scrub(v, key, scrubBytes)
			if n.noteUpkeepError(shard, err); err == nil && key != nil {
				return
			}
			shard, key = shard+1, nil
		}
	}, func() {
		u.scrubbing, u.scrubShard, u.scrubKey = false, shard, key
		n.counts.ScrubbedBytes += uint64(min(bytes, scrubBytes))
	})
}
