package commitment

import "sync/atomic"

// This file decides which work a replica does ahead of its readers. Each kind goes on until it has
// cost, without a read, about what a reader would pay for its lack (journal/term-checks.md).

const (
	// checkSlots is how many changed slots' copied terms cost as much to check with their epochs as a reader pays to check them alone.
	checkSlots = 1 << 8
	// No leaves are dropped before leastUnread slots have changed without a read.
	leastUnread = 1 << 10
	// readSlots is how many slots' terms can be moved for what a reader spends on one leaf.
	readSlots = 6
	// hotSlots is the most slots that change for each read of a shard whose old states are worth scarce memory.
	hotSlots = 2
	// steadyLead is by how many slots' worth reads must outrun writes before they count as steady.
	steadyLead = 1 << 10
	// maxHeat outlasts a batch that changes a whole shard.
	maxHeat = 1 << 14
)

// A demand compares a shard's reads with its writes. Its counts race, and need not be exact.
type demand struct {
	unread atomic.Int64 // slots that have changed since one was last opened
	credit atomic.Int64 // like lead, for checkSlots
	lead   atomic.Int64 // from 0 to twice steadyLead
	steady atomic.Bool
	heat   atomic.Int64 // like lead, for hotSlots
	hot    atomic.Bool
}

// opened counts a reader's use of one leaf.
func (d *demand) opened() {
	if d.unread.Load() != 0 {
		d.unread.Store(0)
	}
	if d.credit.Load() < 2*steadyLead {
		d.credit.Add(checkSlots)
	}
	if d.lead.Load() < 2*steadyLead {
		d.lead.Add(readSlots)
	}
	if d.heat.Load() < maxHeat {
		d.heat.Add(hotSlots)
	}
}

// changed counts the slots of one batch.
func (d *demand) changed(slots int) {
	d.unread.Add(int64(slots))
	d.credit.Store(max(0, d.credit.Load()-int64(slots)))
	heat := max(0, d.heat.Load()-int64(slots))
	d.heat.Store(heat)
	d.hot.Store(heat >= steadyLead)
	if lead := d.lead.Add(-int64(slots)); lead <= 0 {
		d.lead.Store(0)
		d.steady.Store(false)
	} else if lead >= steadyLead {
		d.steady.Store(true)
	}
}

// hasEnded reports whether the leaves of a shard with so many slots have changed twice over without a read.
func (d *demand) hasEnded(span int) bool { return d.unread.Load() > int64(max(2*span, leastUnread)) }

// WorthChecking reports whether a sealed state's terms should be checked with the rest of its
// epoch. Otherwise its first reader pays for a pairing. A copy is worth it only while reads come more often than one in checkSlots changes,
// as the few that a stalled primary sends astray do not.
func (p *Prover) WorthChecking(seq uint64) bool {
	return p.Made(seq) || p.slice.demand.credit.Load() > checkSlots
}

// WorthPreparing reports whether a backup is read so steadily that it had better move terms of its
// own than have readers make leaves for its copies, and has the memory for that.
func (p *Prover) WorthPreparing() bool {
	d := &p.slice.demand
	if d.steady.Load() && p.budget.isTight() {
		d.lead.Store(0)
		d.steady.Store(false)
	}
	return d.steady.Load()
}

// WorthWarming reports, once, that p is not Ready. Its caller then prepares the shard before a batch or a read needs that.
func (p *Prover) WorthWarming(forReads bool) bool {
	return !p.warmed.Load() && !p.warmed.Swap(true) && !p.Ready(forReads)
}
