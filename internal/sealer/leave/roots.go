package leave

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/keeper"
)

// This file has the duties that roots rest on. A registry may be laid out so that it cannot do without
// some machine at all, as with an only sealer. No wait would help then, so that is no objection.

func (d *departure) seats() (seats []wire.Peer) {
	for _, p := range d.State.Sealers {
		seats = append(seats, p.ID)
	}
	return seats
}

// fault returns why a sealer cannot stand in for another, or nothing.
func (d *departure) fault(p wire.Peer) string {
	answers := func(p wire.Peer) bool { return d.Sealers[p] != nil }
	switch r := d.Sealers[p]; {
	case r == nil:
		return "is down"
	case r.What != "" && (len(r.Sources) == 0 || slices.ContainsFunc(r.Sources, answers)):
		return "is not ready: " + r.What // What only silent sealers may have gets no scarcer.
	case slices.Contains(d.Status.Down, p):
		return "does not keep up with the others"
	}
	return ""
}

// lacking returns what is wrong with those of some sealers that stay, if it leaves fewer than are needed.
func (d *departure) lacking(sealers []wire.Peer, needed int) string {
	staying := those(sealers, d.stays)
	if len(staying) == len(sealers) || len(staying) < needed {
		return ""
	}
	var faults []string
	for _, p := range staying {
		if fault := d.fault(p); fault != "" {
			faults = append(faults, fmt.Sprintf("%v %s", p, fault))
		}
	}
	if len(staying)-len(faults) >= needed {
		return ""
	}
	return strings.Join(faults, "; ")
}

func (d *departure) sealers() error {
	if faults := d.lacking(d.seats(), keeper.Majority(len(d.State.Sealers))); faults != "" {
		return fmt.Errorf("too few sealers would be left for roots to go on: %s", faults)
	}
	return nil
}

func (d *departure) keySlices() error {
	for _, custodians := range d.Custodians {
		if faults := d.lacking(custodians, 1); faults != "" {
			return fmt.Errorf("no sealer would be known to have some slices of the opening key: %s", faults)
		}
	}
	return nil
}

func (d *departure) keepers() error {
	c := d.State.Committee
	if !slices.ContainsFunc(c.All(), d.goes) {
		return nil
	}
	mute := those(c.All(), func(p wire.Peer) bool {
		_, removed := d.State.Member(p)
		return removed != nil || slices.Contains(d.SilentKeepers, p)
	})
	awaited := those(mute, d.stays)
	left := func(p wire.Peer) bool { return d.stays(p) && !slices.Contains(mute, p) }
	everySealerMarks := d.how == Stopped && !slices.ContainsFunc(d.seats(), func(p wire.Peer) bool { return d.goes(p) || d.fault(p) != "" })
	switch {
	case d.how == Drained:
		return errors.New("it is still a keeper; if that lasts, start or remove the nodes that are down")
	case len(those(c.All(), d.goes)) == len(mute)-len(awaited): // Roots do without them already.
	case len(awaited) == 0, c.Has(c.Keeping, left), everySealerMarks && c.Has(c.Meeting, left):
	default:
		return fmt.Errorf("too few keepers would be left for roots to go on: first start or remove %v", wire.Names(awaited))
	}
	return nil
}
