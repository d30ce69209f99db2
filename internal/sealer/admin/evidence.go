package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file gives a sealer's seat to a newcomer. That waits until the others have
// shown, after the request came, that they can do without the old one. The ledger then makes sure
// that nothing has come between that evidence and the change.

const (
	// Evidence is awaited for evidenceEpochs and evidenceSlack, and asked for every evidencePoll.
	evidenceEpochs = 3
	evidenceSlack  = 3 * time.Second
	evidencePoll   = 20 * time.Millisecond
	// sealersWait is how long the sealers have to store an entry and say so. It outlasts a
	// connection's attempt, so that one that is gone has failed by then.
	sealersWait = 3 * time.Second
	// maxEvidenceWait leaves time to answer within one visit.
	maxEvidenceWait = 12 * time.Second
)

// patience is how long the nodes' evidence is awaited.
func (d *Desk) patience() time.Duration {
	return min(evidenceEpochs*d.Welcome.Settings.EpochInterval+evidenceSlack, maxEvidenceWait)
}

// replace commits a, which gives seat, or a new one, to a newcomer, if enough other sealers are ready to
// go on without that and to hand it all that they keep.
func (d *Desk) replace(ctx context.Context, a wire.Amendment, seat wire.Peer, lost bool) (*ledger.State, error) {
	// A sealer that has applied this entry has a disk that works now.
	state, err := d.commit(ctx, wire.Amendment{})
	if err != nil {
		return nil, err
	}
	if err := d.checkReplaceable(ctx, state, seat, d.Sealer.Applied(), lost, a.Join.Without); err != nil {
		return nil, err
	}
	// The staying sealers follow the old one no further, so its marks cannot stand in for those of keepers.
	silent := d.Sealer.SilentKeepers()
	if short, among := state.Committee.Lacks(state.Committee.Keeping, func(p wire.Peer) bool { return !slices.Contains(silent, p) }); short > 0 && seat != wire.NewSealer {
		return nil, wire.Failf(wire.Invalid, "replacing %v needs %d more of the keepers %s", seat, short, wire.Names(among))
	}
	a.Unchecked = state.Epoch + 1
	if state, err = d.commit(ctx, a); errors.Is(err, ledger.ErrOvertaken) {
		return nil, wire.Failf(wire.Unavailable, "%v", err)
	}
	return state, err
}

// checkReplaceable returns nil if enough sealers other than seat are ready, and have applied an entry of the log.
// A silent sealer may only be paused, so what it alone may have is given up only if the operator has called it lost.
func (d *Desk) checkReplaceable(ctx context.Context, state *ledger.State, seat wire.Peer, applied uint64, lost bool, without []wire.Peer) error {
	ctx, cancel := context.WithTimeout(ctx, sealersWait)
	defer cancel()
	said := map[wire.Peer]*wire.Readiness{}
	answers := make(chan func())
	for _, p := range state.Sealers {
		go d.pollReadiness(ctx, p.ID, func(r *wire.Readiness) {
			select {
			case answers <- func() { said[p.ID] = r }:
			case <-ctx.Done():
			}
		})
	}
	for {
		late := ctx.Err() != nil // read once for each verdict, so that all of it goes by one moment
		silent := func(p wire.Peer) bool { return late && said[p] == nil }
		refusal := judgeReplacement(state, seat, applied, said, silent, lost)
		unnamed := judgeStaying(state, seat, applied, said, without)
		switch {
		case refusal == nil && (unnamed == nil || late):
			return unnamed
		case late && judgeReplacement(state, seat, applied, said, silent, true) != nil:
			return refusal
		case late:
			return wire.Failf(wire.Invalid, "%v does not answer, and may have the last copy of something: start it, or give join --lost if it is gone for good; %v", seat, refusal)
		}
		select {
		case note := <-answers:
			note()
		case <-ctx.Done():
		}
	}
}

// judgeReplacement is checkReplaceable for the answers so far.
func judgeReplacement(state *ledger.State, seat wire.Peer, applied uint64, said map[wire.Peer]*wire.Readiness, silent func(wire.Peer) bool, lost bool) error {
	answers := func(p wire.Peer) bool { return !silent(p) }
	// What only silent sealers may have must not keep a seat empty for ever.
	inVain := func(l wire.Lack) bool {
		return silent(seat) && len(l.Sources) > 0 && !slices.ContainsFunc(l.Sources, answers) && (lost || !slices.Contains(l.Sources, seat))
	}
	var unready []string
	for _, p := range state.Sealers {
		switch r := said[p.ID]; {
		case p.ID == seat:
		case r == nil:
			unready = append(unready, fmt.Sprintf("%v is down", p.ID))
		case r.What != "" && !inVain(r.Lack):
			unready = append(unready, fmt.Sprintf("%v is not ready: %s", p.ID, r.What))
		case r.Applied < applied:
			unready = append(unready, fmt.Sprintf("%v does not keep up with the others", p.ID))
		}
	}
	if seat == wire.NewSealer {
		// A larger majority must sign from the next epoch on, before the newcomer can help. Each sealer's share of the opening key changes too.
		if len(unready) > 0 {
			return wire.Failf(wire.Invalid, "adding a sealer needs all the others ready: %s", strings.Join(unready, "; "))
		}
		return nil
	}
	needed := len(state.Sealers)/2 + 1
	if !lost || answers(seat) {
		// A slice of the opening key may have only three custodians, and one of the other two must be ready.
		needed = max(needed, len(state.Sealers)-2)
	}
	if ready := len(state.Sealers) - 1 - len(unready); ready < needed {
		return wire.Failf(wire.Invalid, "replacing %v needs %d other sealers up, and there are %d: %s", seat, needed, ready, strings.Join(unready, "; "))
	}
	return nil
}

// judgeStaying returns nil if each sealer that stays can promise to follow seat no further, or is off by the operator's word.
func judgeStaying(state *ledger.State, seat wire.Peer, applied uint64, said map[wire.Peer]*wire.Readiness, without []wire.Peer) error {
	for _, p := range state.Sealers {
		if r := said[p.ID]; p.ID != seat && (r == nil || r.Applied < applied) && !slices.Contains(without, p.ID) {
			return wire.Failf(wire.Invalid, "%v is down or stuck, and if it is only cut off it would go on trusting %v: "+
				"start it, or make sure that it is off and give join --without %[1]v", p.ID, seat)
		}
	}
	return nil
}

// pollReadiness passes on each of a sealer's answers until ctx ends.
func (d *Desk) pollReadiness(ctx context.Context, p wire.Peer, heard func(*wire.Readiness)) {
	for ; ctx.Err() == nil; wait.For(ctx, evidencePoll) {
		r, err := wire.As[*wire.Readiness](d.Sealer.Ask(p, &wire.ReadinessRequest{}))
		if failure, answered := errors.AsType[*wire.Failure](err); answered {
			heard(&wire.Readiness{Lack: wire.Lack{What: failure.Detail}})
		} else if err == nil {
			heard(r)
		}
	}
}
