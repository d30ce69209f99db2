package recovery

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file asks the sealers for the cuts that replicas have logged, but whose seals they missed. A replica
// stores those before it is repaired, and also if it has since been replaced (R9, R16).

// missedEpochs is for how many beats repairs wait for sealers that go on sealing, but do not name a past cut.
// They wait on while no other node is known to have it, unless the shard needs them for a quorum.
const missedEpochs = 8

type missedWork struct {
	asking   bool
	askAt    time.Duration
	giveUpAt uint64 // an epoch, or zero if the last requests were answered
	// scarce is the leader's answer that came with the last refusals, or nil.
	scarce *wire.Scarce
}

// nextMissed returns the next provable epoch to ask about for c, and whether there is one.
func (m *Manager) nextMissed(c *Copy) (epoch uint64, ok bool) {
	epoch, ok = c.Missed()
	if i, _ := slices.BinarySearch(m.pins, epoch); i < len(m.pins) && m.pins[i] < m.windowStart {
		return m.pins[i], ok
	}
	return max(epoch, m.windowStart), ok
}

// AskMissed returns the job that asks for them, if one is due.
func (m *Manager) AskMissed() []Job {
	w := &m.missed
	if w.asking || m.env.Now() < w.askAt {
		return nil
	}
	// The window may have moved on when the answers come, so each shard takes the one that was asked for it.
	var epochs []uint64
	asked, askedFor := map[*Copy]uint64{}, map[uint32]uint64{}
	for _, c := range m.copies {
		if epoch, ok := m.nextMissed(c); ok {
			if asked[c], askedFor[c.Shard()] = epoch, epoch; !slices.Contains(epochs, epoch) {
				epochs = append(epochs, epoch)
			}
		}
	}
	if len(epochs) == 0 {
		w.giveUpAt = 0
		return nil
	}
	numbers := m.numbers()
	got := map[uint64][]wire.SealedShard{}
	var scarce *wire.Scarce
	late := w.giveUpAt != 0 && m.epoch >= w.giveUpAt
	w.asking = true
	return job(machine.Urgent, func() {
		for _, epoch := range epochs {
			if shards, err := m.config.Cuts(epoch, numbers); err == nil {
				got[epoch] = nil // Each answer has all the shards, and many epochs may be asked for.
				for i := range shards {
					if wanted, ok := askedFor[shards[i].Shard]; ok && wanted == epoch {
						got[epoch] = append(got[epoch], shards[i])
					}
				}
			}
		}
		if late && len(got) < len(epochs) {
			scarce, _ = m.config.Scarce()
		}
	}, func() []Job {
		if w.asking, w.scarce = false, scarce; len(got) == len(epochs) {
			w.giveUpAt = 0
		} else if w.askAt = m.env.Now() + retryWait; w.giveUpAt == 0 {
			w.giveUpAt = m.epoch + m.config.Settings.EpochsFor(missedEpochs)
		}
		for _, c := range m.copies {
			if epoch, ok := asked[c]; ok {
				m.learnMissed(c, epoch, got)
			}
		}
		return m.AskMissed()
	})
}

// learnMissed takes the cut of c at an epoch from the sealers' answers, unless c has got past that meanwhile.
func (m *Manager) learnMissed(c *Copy, epoch uint64, got map[uint64][]wire.SealedShard) {
	if first, ok := c.Missed(); !ok || first > epoch {
		return
	}
	shards, answered := got[epoch]
	i := slices.IndexFunc(shards, func(then wire.SealedShard) bool { return then.Shard == c.Shard() })
	switch giveUpAt := m.missed.giveUpAt; {
	case i >= 0:
		c.LearnCut(&shards[i].ShardState, epoch)
		m.host.Touch(c)
	case answered || c.Follows() && giveUpAt != 0 && m.epoch >= giveUpAt && m.maySkip(c, epoch): // No repair waits for a former holder.
		m.env.Log().Warn("the sealers do not name a past cut, so this replica may not prove it", "shard", c.Shard(), "epoch", epoch)
		c.SkipMissed()
	}
}

// maySkip reports whether c may give up its cuts from an epoch on, though no sealer has named them.
func (m *Manager) maySkip(c *Copy, epoch uint64) bool {
	last := func(g wire.Gap) bool { return g.Shard == c.Shard() && g.Unsure && g.Last >= epoch }
	return m.host.Vital(c) || m.missed.scarce != nil && !slices.ContainsFunc(m.missed.scarce.Gaps, last)
}

// Missing returns the shards whose repairs wait for word of a missed cut.
func (m *Manager) Missing() (numbers []uint32) {
	for _, c := range m.copies {
		if _, ok := c.Missed(); ok {
			numbers = append(numbers, c.Shard())
		}
	}
	return numbers
}

// SkipMissed is for a node that no sealer answers. It gives up the missed cuts that have enough copies without its own.
func (m *Manager) SkipMissed(provenElsewhere func(s *wire.ShardState, epoch uint64) bool) {
	for _, c := range m.copies {
		if epoch, ok := m.nextMissed(c); ok && provenElsewhere(c.State(), epoch) {
			c.SkipMissed()
		}
	}
}

// ProvesFrom returns the epoch from which c proves every pin and all of the window, or wire.NoEpoch.
func (m *Manager) ProvesFrom(c *Copy) (epoch uint64) {
	if !m.keepsPins(c) {
		return wire.NoEpoch
	}
	for _, gap := range m.appendGaps(nil, c) {
		// Only a sealer names a pin's cut, but the window's gaps speak for the pins in it.
		if !gap.Pinned || !gap.Unsure || gap.First < m.windowStart {
			epoch = max(epoch, min(gap.Last, wire.NoEpoch-1)+1)
		}
	}
	return epoch
}
