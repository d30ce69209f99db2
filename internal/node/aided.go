package node

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/aids"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// This file has a backup whose pages do not fit in memory ask for aids, wait for them, and
// do without. Its own pages are always there to fall back on, so only time depends on any of this.

const (
	// An attestation reaches the sealers within one part in attestPart of an epoch.
	attestPart = 16
	// A link has no room for extracts if overtakingPulses pass one on its way.
	overtakingPulses = 3
)

// aided is a backup's side of one shard's aids.
type aided struct {
	aids.Inbox
	briefed                bool // an unsealed batch may be
	extractRest, briefRest aids.Rest
	awaited                *replica.Batch // the first that waits for aids, as of the last advance
}

// batchAids are what a job applies one batch with, and what it makes of it.
type batchAids struct {
	store.Aids
	agreed []byte // the brief that both other members have sent
}

func (n *Node) otherBackup(s *shard) wire.Peer {
	return thirdMember(s.State(), n.config.Self, s.State().Primary)
}

// askForAids adds a shard to the lists in the pulse for its primary.
func (n *Node) askForAids(s *shard) {
	if !s.Cold || !s.Member() || !s.Linked() || n.keepsTerms(s) {
		return
	}
	p, now := n.peers.Get(s.State().Primary), n.env.Now()
	if p == nil {
		return
	}
	if !tracked(s).aided.extractRest.Lasts(now) && !linkTo(p).extractRest.Lasts(now) {
		p.Draft.WantsExtracts = append(p.Draft.WantsExtracts, s.Shard())
	}
	if s.Serves() && n.reliesOnOther(s) && n.standsBy(s) {
		p.Draft.WantsBriefs = append(p.Draft.WantsBriefs, s.Shard())
	}
}

// reliesOnOther reports whether this backup may leave the attesting of a shard to the other.
func (n *Node) reliesOnOther(s *shard) bool {
	return !tracked(s).aided.briefRest.Lasts(n.env.Now()) && n.attestsInTime(n.otherBackup(s), s)
}

func (n *Node) onAids(from wire.Peer, m *wire.Aids) {
	p, now := n.peers.Get(from), n.env.Now()
	if p == nil {
		return
	}
	if p.Pulse.Count >= m.Pulses+overtakingPulses {
		linkTo(p).extractRest.Begin(now, n.config.Settings.EpochInterval)
	}
	for _, aid := range m.List {
		s := n.shards.Get(aid.Shard)
		if s == nil || !s.Member() || !slices.Contains(s.State().Members, from) {
			continue
		}
		if n.aidBytes+int64(len(aid.Data)) > n.allowance.HeldLimit()/2 {
			aid.Data = nil // Its batch then waits no longer.
		}
		n.aidBytes += int64(len(aid.Data))
		tracked(s).aided.Add(from, aid, now)
		n.shards.Touch(s)
	}
}

// reviewAids lets go of the aids whose batches have not come, and looks again at the shards that wait.
func (n *Node) reviewAids() {
	n.aidBytes = 0
	before := n.env.Now() - max(2*n.config.Settings.EpochInterval, pace.HopelessLag) // A backup that lags needs them most.
	for _, s := range n.shards.All() {
		n.aidBytes += tracked(s).aided.Expire(before)
		if tracked(s).aided.awaited != nil || firstBriefed(s) != nil && !n.reliesOnOther(s) {
			n.shards.Touch(s)
		}
	}
}

// mayCompute reports whether a shard has a batch to apply that need not wait for aids.
func (n *Node) mayCompute(s *shard) bool {
	if tracked(s).aided.awaited = nil; !s.Advances() {
		return false
	}
	n.reviewBriefed(s)
	if s.Head().Version != nil {
		return false
	}
	ready := false
	for _, batch := range s.After(0) {
		if batch.Version == nil && n.awaitsAids(s, batch) {
			tracked(s).aided.awaited = batch
			break
		}
		ready = ready || batch.Version == nil
	}
	return ready
}

// firstBriefed is FirstBriefed, without a walk along the chain for each of a node's many shards.
func firstBriefed(s *shard) (first *replica.Batch) {
	if tracked(s).aided.briefed {
		first = s.FirstBriefed()
		tracked(s).aided.briefed = first != nil
	}
	return first
}

// reviewBriefed has a shard's briefed batches computed after all, if the other backup does not get them sealed.
func (n *Node) reviewBriefed(s *shard) {
	first, epoch := firstBriefed(s), n.config.Settings.EpochInterval
	if first == nil {
		return
	}
	if first.BriefedAt+epoch/attestPart < n.schedule.SealedAt() {
		tracked(s).aided.briefRest.Begin(n.env.Now(), epoch)
	}
	if s.Idle() && !n.reliesOnOther(s) {
		n.counts.FailedAids += uint64(s.Unbrief())
		n.relieve(s)
	}
}

// relieve tells the sealers if batches are late because the other backup has failed.
func (n *Node) relieve(s *shard) {
	if p := n.peers.Get(n.otherBackup(s)); p != nil && n.peers.Failing(p) {
		n.session.Report().Relieves = true
	}
}

// awaitsAids reports whether the aids that were promised for a batch are still worth waiting for.
func (n *Node) awaitsAids(s *shard, batch *replica.Batch) bool {
	if !batch.Promise.Has(wire.ExtractFollows | wire.BriefsFollow) {
		return false
	}
	state, now, epoch := s.State(), n.env.Now(), n.config.Settings.EpochInterval
	_, came := tracked(s).aided.Extract(batch.Position, state.Primary)
	deadline, rest, hopeful := batch.LinkedAt()+epoch, &tracked(s).aided.extractRest, true
	if batch.Promise.Has(wire.BriefsFollow) {
		_, came = tracked(s).aided.Brief(batch.Position, state.Primary, n.otherBackup(s))
		deadline, rest, hopeful = n.briefDeadline(s, batch), &tracked(s).aided.briefRest, n.reliesOnOther(s)
	}
	if came {
		return false
	}
	if now >= deadline {
		rest.Begin(now, epoch)
	} else if hopeful && batch.Seq > state.Cut.Seq && n.peers.Able(state.Primary, s.Shard()) {
		return true
	}
	if batch.Promise.Has(wire.BriefsFollow) && batch.Seq > state.Cut.Seq {
		n.relieve(s)
	}
	batch.Promise &^= wire.ExtractFollows | wire.BriefsFollow
	n.counts.FailedAids++
	return false
}

// briefDeadline allows the primary an epoch for its brief, and then the other backup half of one.
func (n *Node) briefDeadline(s *shard, batch *replica.Batch) time.Duration {
	if at, came := tracked(s).aided.BriefedAt(batch.Position, s.State().Primary); came {
		return at + n.config.Settings.EpochInterval/2
	}
	return batch.LinkedAt() + n.config.Settings.EpochInterval
}

// planAids gives a task the aids that have come, and says which it must make.
func (n *Node) planAids(t *task) {
	s := t.shard
	t.aids = make([]batchAids, len(t.batches))
	for i, batch := range t.batches {
		a := &t.aids[i]
		for _, to := range n.owedAids(s, batch) {
			a.WantsExtract, a.WantsBrief = a.WantsExtract || to.Has(wire.ExtractFollows), a.WantsBrief || to.Has(wire.BriefsFollow)
		}
		if t.attests {
			continue
		}
		a.Given, _ = tracked(s).aided.Extract(batch.Position, s.State().Primary)
		// Briefs that were given up on are still good once nothing is left to attest.
		standsBy := batch.Promise.Has(wire.BriefsFollow) && n.reliesOnOther(s) || batch.Seq <= s.State().Cut.Seq
		if standsBy && len(batch.Body.Parts()) == 0 {
			var came bool
			a.agreed, came = tracked(s).aided.Brief(batch.Position, s.State().Primary, n.otherBackup(s))
			if came && a.agreed == nil {
				n.aidFailed(&tracked(s).aided.briefRest)
			}
		}
	}
}

func (n *Node) aidFailed(rest *aids.Rest) {
	n.counts.FailedAids++
	rest.Begin(n.env.Now(), n.config.Settings.EpochInterval)
}

// finishAids follows the computing of a shard's batches.
func (n *Node) finishAids(t *task) {
	s := t.shard
	s.Cold = t.cold
	for i, batch := range t.batches {
		switch a := &t.aids[i]; {
		case batch.Briefed:
			batch.BriefedAt, _ = tracked(s).aided.BriefedAt(batch.Position, n.otherBackup(s))
			at, _ := tracked(s).aided.BriefedAt(batch.Position, s.State().Primary)
			batch.BriefedAt = max(batch.BriefedAt, at)
			tracked(s).aided.briefed = true
			n.counts.BriefedBatches++
		case a.agreed != nil:
			n.aidFailed(&tracked(s).aided.briefRest)
		case a.Refused:
			n.aidFailed(&tracked(s).aided.extractRest)
		case len(a.Given) > 0:
			n.counts.ExtractedBatches++
		}
		n.aidBytes -= tracked(s).aided.Drop(batch.Position)
		spare.Give(t.aids[i].Given)
		spare.Give(t.aids[i].agreed)
	}
	n.sendAids(t)
}
