package aids

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/assert"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// This file has a backup whose pages do not fit in memory ask for aids, wait for them, and
// do without. Its own pages are always there to fall back on, so only time depends on any of this.

const (
	// An attestation reaches the sealers within one part in attestPart of an epoch.
	attestPart = 16
	// A link has no room for multiproofs if overtakingPulses pass one on its way.
	overtakingPulses = 3
	// A node whose batches are under way for overloadedPercent of the time has a queue of them.
	overloadedPercent = 75
)

// aided is a backup's side of one shard's aids.
type aided struct {
	Inbox
	fromDiff                      bool // an unsealed batch may be
	multiproofRest, stateDiffRest Rest
	awaited                       *replica.Batch // the first that waits for aids, as of the last advance
}

// A Use is what a job applies one batch with, and what it makes of it.
type Use struct {
	store.Aids
	Agreed wire.Aid // the state diff that both other members have sent, unless its Data is nil
}

func (x *Exchange) otherBackup(s *shards.Shard) wire.Peer {
	return thirdMember(s.State(), x.session.Self(), s.State().Primary)
}

// AskInPulses adds each shard that needs aids to the lists in the pulse for its primary.
func (x *Exchange) AskInPulses() {
	for _, s := range x.shards.All() {
		x.askFor(s)
	}
}

func (x *Exchange) askFor(s *shards.Shard) {
	if !s.Listed() || !s.Cold || !s.Member() || !s.Linked() || !x.mayUse(s) || x.host.KeepsTerms(s) {
		return
	}
	p, now := x.peers.Get(s.State().Primary), x.env.Now()
	if p == nil {
		return
	}
	if !aidedOf(s).multiproofRest.Lasts(now) && !linkTo(p).multiproofRest.Lasts(now) {
		p.Draft.WantsMultiproofs = append(p.Draft.WantsMultiproofs, s.Shard())
	}
	if s.Active() && x.reliesOnOther(s) && x.StandsBy(s) {
		p.Draft.WantsStateDiffs = append(p.Draft.WantsStateDiffs, s.Shard())
	}
}

// mayUse reports whether this backup may take a batch without reading the pages that it changes. One that is unchecked
// may only while the other backup keeps up. It could otherwise be the second copy of a page that it lacks (R10).
func (x *Exchange) mayUse(s *shards.Shard) bool {
	return !s.Unchecked() || x.attestsInTime(x.otherBackup(s), s)
}

// reliesOnOther reports whether this backup may leave the attesting of a shard to the other.
func (x *Exchange) reliesOnOther(s *shards.Shard) bool {
	return !aidedOf(s).stateDiffRest.Lasts(x.env.Now()) && x.attestsInTime(x.otherBackup(s), s)
}

// Receive keeps the aids that a member has sent.
func (x *Exchange) Receive(from wire.Peer, m *wire.Aids) {
	p, now := x.peers.Get(from), x.env.Now()
	if p == nil {
		return
	}
	if p.Pulse.Count >= m.Pulses+overtakingPulses {
		x.multiproofLate(&linkTo(p).multiproofRest)
	}
	for _, aid := range m.List {
		s := x.shards.Get(aid.Shard)
		if s == nil || !s.Member() || !slices.Contains(s.State().Members, from) {
			continue
		}
		room := x.allowance.HeldLimit() / 2
		if !aid.IsStateDiff { // Those spare more work, in a twentieth of the bytes.
			room -= room / 4
		}
		if x.keptBytes+int64(len(aid.Data)) > room {
			aid.Data = nil // Its batch then waits no longer.
		}
		x.keptBytes += int64(len(aid.Data))
		// Nobody waits for what a state diff gives until its seal. So the next review takes all that have come, in one job.
		if aidedOf(s).Add(from, aid, now); !aid.IsStateDiff || aid.Batch.Seq <= s.State().Cut.Seq {
			x.shards.Touch(s)
		}
	}
}

// Review lets go of the aids whose batches have not come, and looks again at the shards that wait.
func (x *Exchange) Review() {
	x.keptBytes = 0
	before := x.env.Now() - max(2*x.session.Interval(), pace.HopelessLag)
	for _, s := range x.shards.All() {
		// A backup that lags needs them most. Without them it has five times the work, and may never catch up.
		x.keptBytes += aidedOf(s).Expire(before, func(at wire.Position) bool {
			return slices.ContainsFunc(s.After(0), func(b *replica.Batch) bool { return b.Position == at && b.Version == nil })
		})
		if aidedOf(s).awaited != nil || firstFromDiff(s) != nil && !x.reliesOnOther(s) {
			x.shards.Touch(s)
		}
	}
}

// MayCompute reports whether a shard has a batch to apply that need not wait for aids.
func (x *Exchange) MayCompute(s *shards.Shard) bool {
	if aidedOf(s).awaited = nil; !s.Advances() {
		return false
	}
	x.reviewFromDiff(s)
	if s.Head().Version != nil {
		return false
	}
	ready := false
	for _, batch := range s.After(0) {
		if batch.Version == nil && x.awaitsAids(s, batch) {
			aidedOf(s).awaited = batch
			break
		}
		ready = ready || batch.Version == nil
	}
	return ready
}

// firstFromDiff is FirstFromDiff, without a walk along the chain for each of a node's many shards.
func firstFromDiff(s *shards.Shard) (first *replica.Batch) {
	if aidedOf(s).fromDiff {
		first = s.FirstFromDiff()
		aidedOf(s).fromDiff = first != nil
	}
	return first
}

// reviewFromDiff has a shard's batches from state diffs computed after all, if the other backup does not get them sealed.
func (x *Exchange) reviewFromDiff(s *shards.Shard) {
	first, epoch := firstFromDiff(s), x.session.Interval()
	if first == nil {
		return
	}
	if first.StateDiffAt+epoch/attestPart < x.host.SealedAt() {
		x.stateDiffLate(&aidedOf(s).stateDiffRest)
	}
	if s.Idle() && !x.reliesOnOther(s) {
		x.counts.Failed += uint64(s.Recompute())
	}
}

// awaitsAids reports whether the aids that were promised for a batch are still worth waiting for.
func (x *Exchange) awaitsAids(s *shards.Shard, batch *replica.Batch) bool {
	if !batch.Promise.Has(wire.MultiproofFollows|wire.StateDiffsFollow) || s.Void(batch) {
		return false
	}
	state, now := s.State(), x.env.Now()
	_, came := aidedOf(s).Multiproof(batch.Position, state.Primary)
	deadline, late, rest, hopeful := x.primarysDeadline(s, batch), x.multiproofLate, &aidedOf(s).multiproofRest, true
	if batch.Promise.Has(wire.StateDiffsFollow) {
		_, came = aidedOf(s).StateDiff(batch.Position, state.Primary, x.otherBackup(s))
		deadline, late, rest, hopeful = x.stateDiffDeadline(s, batch), x.stateDiffLate, &aidedOf(s).stateDiffRest, x.reliesOnOther(s)
	}
	if came {
		return false
	}
	if now >= deadline {
		late(rest)
	} else if hopeful && (batch.Seq > state.Cut.Seq || x.overloaded()) && x.peers.Able(state.Primary, s.Shard()) {
		return true
	}
	// A multiproof leaves before its batch is attested, so one that the seal has overtaken waits on a full link.
	if p := x.peers.Get(state.Primary); p != nil && batch.Seq <= state.Cut.Seq && batch.Promise.Has(wire.MultiproofFollows) {
		x.multiproofLate(&linkTo(p).multiproofRest)
	}
	batch.Promise &^= wire.MultiproofFollows | wire.StateDiffsFollow
	x.counts.Failed++
	return false
}

// primarysDeadline allows the primary an epoch for its aid, or most of the batch's life if it is overloaded. No seal takes
// the batch before it has computed that, and to do without aids then would triple the work, and keep the nodes overloaded.
func (x *Exchange) primarysDeadline(s *shards.Shard, batch *replica.Batch) time.Duration {
	if p := x.peers.Get(s.State().Primary); p != nil && p.Pulse.BusyPercent >= overloadedPercent {
		return batch.LinkedAt() + x.session.Settings().BatchLife()*3/4
	}
	return batch.LinkedAt() + x.session.Interval()
}

// stateDiffDeadline allows the other backup half an epoch after the primary.
func (x *Exchange) stateDiffDeadline(s *shards.Shard, batch *replica.Batch) time.Duration {
	if at, came := aidedOf(s).StateDiffAt(batch.Position, s.State().Primary); came {
		return at + x.session.Interval()/2
	}
	return x.primarysDeadline(s, batch)
}

// Awaited returns the first batch of s that waited for aids at the last MayCompute, or nil.
func (x *Exchange) Awaited(s *shards.Shard) *replica.Batch { return aidedOf(s).awaited }

// Plan returns, for each batch of a job, the aids that have come and those that it must make.
func (x *Exchange) Plan(s *shards.Shard, batches []*replica.Batch) []Use {
	uses := make([]Use, len(batches))
	for i, batch := range batches {
		a := &uses[i]
		for _, to := range x.owedAids(s, batch) {
			a.WantsMultiproof, a.WantsStateDiff = a.WantsMultiproof || to.Has(wire.MultiproofFollows), a.WantsStateDiff || to.Has(wire.StateDiffsFollow)
		}
		if s.Leads() || s.Void(batch) || !x.mayUse(s) {
			continue
		}
		a.Given, _ = aidedOf(s).Multiproof(batch.Position, s.State().Primary)
		// State diffs that were given up on are still good once nothing is left to attest.
		standsBy := batch.Promise.Has(wire.StateDiffsFollow) && x.reliesOnOther(s) || batch.Seq <= s.State().Cut.Seq
		if standsBy && len(batch.Body.Parts()) == 0 {
			var came bool
			a.Agreed, came = aidedOf(s).StateDiff(batch.Position, s.State().Primary, x.otherBackup(s))
			if came && a.Agreed.Data == nil {
				x.aidFailed(&aidedOf(s).stateDiffRest)
			}
		}
	}
	return uses
}

func (x *Exchange) aidFailed(rest *Rest) {
	x.counts.Failed++
	rest.Begin(x.env.Now(), x.session.Interval(), mostEpochs)
}

// overloaded reports whether this node has no time to do without aids. It also reads its messages late, so that they only seem to be.
func (x *Exchange) overloaded() bool {
	return x.host.Behind() || x.host.BusyPercent() >= overloadedPercent
}

// multiproofLate begins a rest, unless this node would be later still without multiproofs.
func (x *Exchange) multiproofLate(rest *Rest) {
	if !x.overloaded() {
		rest.Begin(x.env.Now(), x.session.Interval(), lateEpochs)
	}
}

// stateDiffLate begins a rest in any case, since a seal may need this backup's attestation.
func (x *Exchange) stateDiffLate(rest *Rest) {
	most := lateEpochs
	if x.overloaded() {
		most = firstEpochs
	}
	rest.Begin(x.env.Now(), x.session.Interval(), most)
}

// Finish follows the computing of a shard's batches.
func (x *Exchange) Finish(s *shards.Shard, batches []*replica.Batch, uses []Use) {
	for i, batch := range batches {
		switch a := &uses[i]; {
		case batch.FromDiff:
			assert.That(len(batch.Body.Parts()) == 0, "parts are tried on the replica's own pages (R20)")
			batch.StateDiffAt, _ = aidedOf(s).StateDiffAt(batch.Position, x.otherBackup(s))
			at, _ := aidedOf(s).StateDiffAt(batch.Position, s.State().Primary)
			batch.StateDiffAt = max(batch.StateDiffAt, at)
			aidedOf(s).fromDiff = true
			x.counts.FromDiff++
		case a.Agreed.Data != nil:
			x.aidFailed(&aidedOf(s).stateDiffRest)
		case a.Refused:
			x.aidFailed(&aidedOf(s).multiproofRest)
		case len(a.Given) > 0:
			x.counts.WithMultiproof++
		}
		x.keptBytes -= aidedOf(s).Drop(batch.Position)
		spare.Give(uses[i].Given)
		spare.Give(uses[i].Agreed.Data)
	}
	x.send(s, batches, uses)
}
