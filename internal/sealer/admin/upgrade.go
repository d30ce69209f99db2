package admin

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file finds out what the processes run. Each one that is up has a connection to some sealer, and has greeted it.

// surveyTimeout is how long a silent sealer is waited for.
const surveyTimeout = 2 * time.Second

// format returns the registry's. A ledger that an earlier release left has an earlier one until its next entry.
func format(state *ledger.State) release.Format {
	if state == nil {
		return release.InUse()
	}
	return max(state.Format, release.InUse())
}

// releases lists every member of the registry.
func (d *Desk) releases(ctx context.Context, state *ledger.State) *wire.Releases {
	all := map[wire.Peer]wire.Running{}
	for _, n := range state.Nodes {
		if n != nil && n.Standing != ledger.Gone {
			all[n.ID] = wire.Running{Peer: n.ID}
		}
	}
	for _, a := range state.Archives {
		all[a.ID] = wire.Running{Peer: a.ID}
	}
	replies := make(chan []wire.Running, len(state.Sealers))
	for _, seat := range state.Sealers {
		all[seat.ID] = wire.Running{Peer: seat.ID}
		go func() {
			reply, err := wire.As[*wire.Releases](d.Survey(seat.ID))
			if err != nil {
				reply = new(wire.Releases) // Those that only it hears stay unheard.
			}
			replies <- reply.Processes
		}()
	}
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	for range state.Sealers {
		select {
		case <-ctx.Done():
		case heard := <-replies:
			for _, r := range heard {
				if known, member := all[r.Peer]; member && (!known.Heard() || r.Program.Newest < known.Program.Newest) {
					all[r.Peer] = r
				}
			}
		}
	}
	list := &wire.Releases{Format: format(state)}
	for _, p := range slices.Sorted(maps.Keys(all)) {
		list.Processes = append(list.Processes, all[p])
	}
	return list
}

// checkFormat returns nil if every process that is up can use a format. One that is down, or goes back
// to its old release just after this, is refused by its peers until it is upgraded. That costs it only time.
func (d *Desk) checkFormat(ctx context.Context, state *ledger.State, to release.Format) error {
	if to <= format(state) {
		return nil
	}
	status, err := wire.As[*wire.Status](d.Sealer.Ask(d.Sealer.Leader(), &wire.StatusRequest{}))
	if err != nil {
		return wire.Failf(wire.Unavailable, "no sealer says which processes are up: %v", err)
	}
	down := slices.Clone(status.Down)
	for directory, i := state.Directory(), 0; i < len(directory.All); i++ {
		if !directory.Up(&directory.All[i]) {
			down = append(down, directory.All[i].ID)
		}
	}
	return allCanUse(to, d.releases(ctx, state).Processes, down)
}

func allCanUse(to release.Format, processes []wire.Running, down []wire.Peer) (err error) {
	behind := slices.DeleteFunc(slices.Clone(processes), func(r wire.Running) bool { return !r.Heard() || r.Program.Knows(to) })
	if len(behind) > 0 {
		return wire.Failf(wire.Invalid, "%d of %d processes cannot use format %d, such as %v, which runs %v: upgrade them first",
			len(behind), len(processes), to, behind[0].Peer, behind[0].Program)
	}
	slices.Sort(down)
	for _, r := range processes {
		if _, isDown := slices.BinarySearch(down, r.Peer); !r.Heard() && !isDown {
			return wire.Failf(wire.Unavailable, "%v may be up, and no sealer knows its release", r.Peer)
		}
	}
	return nil
}
