package txn

import (
	"math"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
)

// This file tells the leading sealer which parts wait here, and takes its word on which to offer (T10).

// ReportBacklog comes as the main round begins, so the leader has it even if all the round's offers are late.
func (f *Flow) ReportBacklog() {
	if f.told = nil; f.all.unanswered.Work == 0 {
		return
	}
	var waiting []*shards.Shard
	for _, s := range f.shards.Routes() {
		if s.Leads() && s.Unanswered().Work > 0 {
			waiting = append(waiting, s)
		}
	}
	room := f.budget.Allows(math.MaxInt32)
	backlog, senders := &wire.Backlog{Home: f.session.Home(), Room: uint32(room), WasLate: f.budget.WasLate()}, replica.Senders{}
	backlog.Cramped, backlog.Slow = f.rounds.Cramped(), f.rounds.NeedsWholeEpochs()
	for i, s := range waiting {
		backlog.Slow = backlog.Slow || partsOf(s).pace.Early(f.session.Epoch())
		most := (wire.MaxBacklog - len(backlog.Parts)) / (len(waiting) - i)
		backlog.Parts = s.AppendBacklog(backlog.Parts, senders, most, f.budget.Share(s.FreeWork(), f.all.freeWork))
	}
	work := 0
	for _, p := range backlog.Parts {
		if p.InRound {
			work += int(p.Work)
		}
	}
	backlog.LateRoom = uint32(f.budget.AllowsIfLate(room, work))
	f.session.Report().Backlog, f.told, f.toldRoom = backlog, backlog.Parts, room
}

// Called takes a sealer's word on which parts to offer. It reports whether
// that has come after the seal that it follows, so that the round must be planned again.
func (f *Flow) Called(from wire.Peer, m *wire.Turns) (replan bool) {
	if from != f.session.Home() || m.Epoch < f.sealedEpoch || m.Epoch > f.session.Epoch()+f.session.Settings().JudgedLag() {
		return false
	}
	f.calls = *m
	f.passCalls()
	return m.Epoch == f.session.Epoch()
}

// Halves reports whether that word gives the coming epoch a seal in its middle.
func (f *Flow) Halves() bool { return f.calls.Halved }

// renewCalls follows a seal that ends a round, once that has moved the budget.
func (f *Flow) renewCalls() {
	if f.sealedEpoch = f.session.Epoch(); f.calls.Epoch == 0 {
		return
	}
	if f.calls.Epoch < f.session.Epoch() {
		f.calls = wire.Turns{}
	}
	f.passCalls()
}

// passCalls passes the calls to the shards.
func (f *Flow) passCalls() {
	m, work := &f.calls, map[wire.Fingerprint]int{}
	for _, p := range f.told {
		work[p.Fingerprint] += int(p.Work)
	}
	of, room, called, queued := map[wire.Fingerprint]replica.Turn{}, f.budget.Allows(math.MaxInt32), 0, 0
	for _, id := range m.Called {
		of[id], called = replica.Called, called+work[id]
	}
	for _, id := range m.Queued {
		of[id], queued = replica.Queued, queued+work[id]
	}
	for _, id := range m.Incomplete {
		of[id] = replica.Incomplete
	}
	f.budget.Reserve(called, queued)
	f.rounds.Called(called, queued > 0 && called >= min(room, f.toldRoom))
	for _, s := range f.shards.All() {
		s.SetTurns(replica.Turns{Of: of, Full: called >= room || m.Crowded})
		f.Count(s)
	}
}
