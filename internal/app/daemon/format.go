package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file keeps a process in its registry's format. A folder gets a later one only on a sealer's word: a
// sealer has it from its log, and the others from a sealer's greeting. The program alone never raises it.

const (
	conversionPoll = 250 * time.Millisecond
	// stopWitness is how long a sealer listens for processes of an earlier release before it believes that they have stopped.
	stopWitness = 3 * time.Second
)

// ErrFullStop means that a process has been upgraded while others of its registry still run a release that it cannot work with.
var ErrFullStop = errors.New("this upgrade cannot go one machine at a time. Stop `serve` on every machine, install this release " +
	"on all, and start them again; on Kubernetes, delete all the pods at once. Until then this folder is unchanged, " +
	"so you can also put the earlier program back")

func (p *process) greeting() release.Greeting {
	return release.Greeting{Program: release.This(), Format: p.gate.format(), Domain: p.Self.Domain}
}

// greeted is transport.Config.Greeted.
func (p *process) greeted(from wire.Peer, g release.Greeting) {
	if from.IsSealer() && release.This().Knows(g.Format) {
		p.gate.raiseFormat(g.Format)
	}
}

// useFormat is told the format that the folder has on its disk.
func (p *process) useFormat(f release.Format) {
	release.Use(f)
	p.env.Greet(f)
}

// followFormat takes up the format that a sealer's log has finalized.
func (p *process) followFormat(ctx context.Context) {
	for wait.For(ctx, p.Settings.EpochInterval/2) {
		if state := p.gate.ledger(); state != nil && state.Format > release.Newest {
			p.env.Fail(fmt.Errorf("the registry uses format %d, and this is release %v: upgrade it", state.Format, release.This()))
		} else if state != nil {
			p.gate.raiseFormat(state.Format)
		}
	}
}

// survey is admin.Desk.Survey.
func (e *env) survey(sealer wire.Peer) (wire.Message, error) {
	if sealer != e.self {
		return e.Call(sealer, &wire.ReleasesRequest{})
	}
	connected, _ := e.Greetings()
	list := &wire.Releases{Format: release.InUse(), Processes: []wire.Running{{Peer: e.self, Program: release.This(), Format: e.gate.format()}}}
	for p, g := range connected {
		list.Processes = append(list.Processes, wire.Running{Peer: p, Program: g.Program, Format: g.Format})
	}
	return list, nil
}

// shutOut says why the process cannot be ready because of its release, or returns nil.
func (p *process) shutOut() error {
	var refusals []error
	seats := p.gate.seats.Seats()
	for _, seat := range seats {
		if err := p.env.Misfit(seat.ID); err != nil {
			refusals = append(refusals, err)
		}
	}
	switch why := p.heldBack.Load(); {
	case len(refusals) > 0 && p.gate.format() < release.Oldest:
		return fmt.Errorf("%w: %w", refusals[0], ErrFullStop)
	case 2*len(refusals) > len(seats), len(refusals) > 0 && why != nil:
		return refusals[0]
	case why != nil:
		return *why
	}
	return nil
}

// awaitConversion holds back a process whose folder has a format that this program can only convert. Until it
// returns, the release that wrote the folder can still run it.
func (p *process) awaitConversion(ctx context.Context) (allowed bool) {
	defer p.heldBack.Store(nil)
	logged := ""
	for began := time.Now(); p.gate.format() < release.Oldest; {
		var seats []wire.Peer
		for _, seat := range p.gate.seats.Seats() {
			if seat.ID != p.Self.ID && !slices.Contains(p.Lost, seat.ID) {
				seats = append(seats, seat.ID)
				p.env.Meet(seat.ID) // Each sealer counts only the nodes that it hears itself.
			}
		}
		connected, refused := p.env.Greetings()
		why := errors.New("no sealer has converted its own")
		if p.Self.ID.IsSealer() {
			why = stoppedForUpgrade(seats, connected, refused)
		} else if slices.ContainsFunc(seats, func(seat wire.Peer) bool { return p.env.Misfit(seat) != nil }) {
			why = ErrFullStop
		}
		witnessed := time.Since(began) >= stopWitness
		if why == nil && witnessed {
			p.gate.raiseFormat(release.Oldest)
		} else if why != nil {
			why = fmt.Errorf("its folder stays in format %d until the whole registry runs this release: %w", p.gate.format(), why)
			if p.heldBack.Store(&why); witnessed && logged != why.Error() {
				logged = why.Error()
				p.Log.Warn("waiting; the earlier release can still run this folder", "why", logged)
			}
		}
		if !wait.For(ctx, conversionPoll) {
			return false
		}
	}
	return true
}

// stoppedForUpgrade returns nil if a sealer's peers show that the registry as a whole has this release. Silence
// shows nothing, since a machine that was upgraded alone may also be cut off. A few stragglers do not hold it up.
func stoppedForUpgrade(otherSeats []wire.Peer, connected, refused map[wire.Peer]release.Greeting) error {
	sealers, nodes, domains := 1, 0, map[string]bool{}
	for p, g := range connected {
		if slices.Contains(otherSeats, p) {
			sealers++
		} else if !p.IsSealer() && !p.IsArchive() {
			nodes, domains[cmp.Or(g.Domain, p.String())] = nodes+1, true
		}
	}
	stragglers := 0
	for p := range refused {
		if !p.IsArchive() {
			stragglers++
		}
		if p.IsSealer() || 2*stragglers > nodes {
			return ErrFullStop
		}
	}
	switch {
	case 2*sealers <= 1+len(otherSeats):
		return errors.New("most sealers have yet to start with it; name any that is gone for good with --lost")
	case len(domains) < 2:
		return errors.New("nodes in two failure domains have yet to start with it")
	}
	return nil
}
