package proposer

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/assert"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file chooses the changes that go with a seal.

// A Planner decides splits, moves and caches. The sealer itself hands primaries
// back and releases leaving holders.
type Planner interface {
	// Plan returns changes for the seal that follows state. The leading sealer
	// calls it once an epoch, perhaps in a job, and calls never overlap. Changes
	// may come too late for the seal or not fit when it is applied, so it should
	// plan from state and not from what it asked for before.
	Plan(state *ledger.State, health *health.Tracker) []ledger.Change
}

// A Reliever is a Planner that can also act between seals.
type Reliever interface {
	// Relieve returns the first caches of the shards that are overrun. Its calls
	// overlap neither each other nor Plan's.
	Relieve(state *ledger.State, health *health.Tracker) []ledger.FirstCaches
}

const (
	// maxChanges bounds each of the planned changes, handbacks, releases and relistings of one
	// seal. A new generation costs its shard the batches that are not yet sealed.
	maxChanges = 256
)

// A draftPlan is the Planner's work for one seal.
type draftPlan struct {
	epoch   uint64 // of that seal
	running bool
	changes []ledger.Change
}

func (p *Proposer) needsPlan() bool {
	return p.config.Planner != nil && !p.draft.running && p.draft.epoch != p.ledger.Epoch+1
}

// planAhead runs the Planner in a job, late enough in the epoch for the nodes
// to have reported, so that the seal need not wait for it.
func (p *Proposer) planAhead() {
	if !p.needsPlan() {
		return
	}
	state := p.ledger.Freeze()
	p.draft = draftPlan{epoch: state.Epoch + 1, running: true}
	var changes []ledger.Change
	p.env.Go(machine.Urgent, func() { changes = p.config.Planner.Plan(state, p.config.Health) }, func() {
		assert.That(p.draft.running && p.draft.epoch == state.Epoch+1, "the Planner's calls never overlap")
		p.draft.running, p.draft.changes = false, changes
	})
}

func (p *Proposer) hearHeat(heat []wire.Heat) {
	for _, h := range heat {
		if shard := p.ledger.Shard(h.Shard); h.Overrun && shard != nil && len(shard.Caches) == 0 {
			p.overrun = true
		}
	}
}

// relieve proposes caches for the shards that are overrun, without waiting for a seal.
func (p *Proposer) relieve() {
	reliever, ok := p.config.Planner.(Reliever)
	if !ok || !p.overrun || p.draft.running {
		return
	}
	p.overrun, p.draft.running = false, true
	state := p.ledger.Freeze()
	var entry ledger.Entry
	p.env.Go(machine.Urgent, func() { entry.Reliefs = reliever.Relieve(state, p.config.Health) }, func() {
		if p.draft.running = false; len(entry.Reliefs) > 0 {
			p.log.Propose(codec.Append(nil, &entry))
		}
	})
}

// plan returns the seal of some cuts, with its changes.
func (p *Proposer) plan(cuts []ledger.Cut) *ledger.Seal {
	seal := &ledger.Seal{Cuts: cuts}
	var planned, releases []ledger.Change
	if p.needsPlan() {
		planned = p.config.Planner.Plan(p.ledger.Freeze(), p.config.Health)
	} else if p.draft.epoch == p.ledger.Epoch+1 {
		planned = p.draft.changes
	}
	seal.Changes = planned[:min(len(planned), maxChanges)]
	handbacks := p.config.Failover.HandBacks(seal, p.pool.attester, maxChanges, p.env.Now())
	early := p.config.ReviewHold(&p.ledger.State)
	for _, shard := range p.ledger.Shards {
		if shard != nil && len(shard.Leaving) > 0 && len(releases) < maxChanges {
			if release, ok := p.config.Health.Release(&p.ledger.State, shard, early); ok {
				releases = append(releases, release)
			}
		}
	}
	seal.Changes = slices.Concat(seal.Changes, handbacks, releases, p.config.Health.Relistings(&p.ledger.State, maxChanges))
	return seal
}
