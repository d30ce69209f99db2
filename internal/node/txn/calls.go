package txn

import (
	"math"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
)

// This file tells the leading sealer which parts wait here, and takes its word on which to offer (T10).

// shedEpochs is for how long a node goes on shedding without a word. It gets none after a round in which it had no parts.
const shedEpochs = 4

// ReportBacklog comes as the round begins, so the leader has it even if all the round's offers are late.
func (f *Flow) ReportBacklog() {
	f.cutoff = f.rounds.Cutoff(f.now())
	// The leader times the epoch's offers from this report, so one that has had some gets no second.
	if f.toldIn == f.session.Epoch() && len(f.told) > 0 && slices.ContainsFunc(f.shards.Routes(), func(s *shards.Shard) bool { return partsOf(s).seq != 0 }) {
		return
	}
	if f.told, f.toldIn = nil, f.session.Epoch(); f.all.unanswered.Work == 0 {
		return
	}
	var waiting []*shards.Shard
	plain := f.session.Epoch() < f.plainUntil
	for _, s := range f.shards.Routes() {
		if plain = plain || s.IntakeBytes() > 0; s.Leads() && s.Unanswered().Work > 0 {
			waiting = append(waiting, s)
		}
	}
	if plain {
		f.budget.Restrain(f.lastPlain, f.rounds.Capacity()) // They would wait behind parts that prove too many, on the links and on the cores.
	}
	room := f.budget.Allows(math.MaxInt32)
	backlog, senders := &wire.Backlog{Home: f.session.Home(), Room: uint32(room), WasLate: f.budget.WasLate()}, replica.Senders{}
	for i, s := range waiting {
		backlog.Stride = max(backlog.Stride, uint8(f.stride(s)))
		most := (wire.MaxBacklog - len(backlog.Parts)) / (len(waiting) - i)
		backlog.Parts = s.AppendBacklog(backlog.Parts, senders, most, f.budget.Share(s.FreeWork(), f.all.freeWork), f.cutoffOf(s))
	}
	work := 0
	for _, p := range backlog.Parts {
		if p.InRound {
			work += int(p.Work)
		}
	}
	backlog.LateRoom = uint32(f.budget.AllowsIfLate(room, work))
	f.session.Report().Backlog, f.told = backlog, backlog.Parts
}

// Called takes a sealer's word on which parts to offer.
func (f *Flow) Called(from wire.Peer, m *wire.Turns) {
	if from == f.session.Home() && m.Epoch >= f.session.Epoch() && m.Epoch <= f.session.Epoch()+f.session.Settings().JudgedLag() {
		f.calls = *m
		f.passCalls()
	}
}

// renewCalls follows a seal, once that has moved the budget.
func (f *Flow) renewCalls() {
	if f.calls.Epoch == 0 {
		return
	}
	if f.calls.Shed == 0 && f.calls.Epoch < f.session.Epoch() || f.calls.Epoch+shedEpochs < f.session.Epoch() {
		f.calls = wire.Turns{}
	} else if f.calls.Epoch < f.session.Epoch() {
		f.calls = wire.Turns{Epoch: f.calls.Epoch, Sheds: f.calls.Sheds, Shed: f.calls.Shed}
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
	for _, s := range f.shards.All() {
		s.SetTurns(replica.Turns{Of: of, Full: called >= room || m.Crowded, Sheds: m.Sheds, Shed: m.Shed})
		f.Count(s)
	}
}
