package offers

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file has all shards offer the same transactions when they cannot offer all (T10). No node can choose alone:
// it knows neither which of its parts have their partners, nor how many the others have time for. See journal/turns.md.

// backlogSeals is for how many rounds a backlog counts, so that one report may be late.
const backlogSeals = 2

// With more than one in crowdedPart of the nodes full, a quarter of the new transactions of four parts would lack one.
const crowdedPart = 16

// A round is to take fillPercent of the time until its seal.
const fillPercent = 85

type turns struct {
	backlogs     map[wire.Peer]*backlog
	shardNumbers int                       // more than any that those name
	incomplete   map[wire.Fingerprint]bool // as the last round ended
	// tooManyDropped says that the last seal had no time to subtract its dropped offers.
	tooManyDropped bool
	shedding
}

type backlog struct {
	wire.Backlog
	seals           int // that it has counted for
	heardAt         time.Duration
	offered, timely int // the work of its round, and how much of that the last seal had
}

// A Call is one node's turns, and the sealer that is to pass them on.
type Call struct {
	Home wire.Peer
	wire.Turns
	of   *backlog
	room int // what the called transactions leave
}

// A waiter is one transaction, as the backlogs show it.
type waiter struct {
	wire.WaitingPart // the first
	parts            []waitingPart
	here             int // operations
	rank             uint8
	room             [usualParts]waitingPart
}

type waitingPart struct {
	*wire.WaitingPart
	at *Call
}

// HearBacklog takes the backlog of a node's current boot, which may be nil. A node speaks only for the shards that it leads.
func (b *Book) HearBacklog(s *ledger.State, from wire.Peer, m *wire.Backlog, now time.Duration) {
	if m == nil {
		return
	}
	if b.backlogs == nil {
		b.backlogs = map[wire.Peer]*backlog{}
	}
	own, sheds := &backlog{Backlog: *m, heardAt: now}, b.shedsOf(from)
	own.Parts = slices.DeleteFunc(slices.Clone(m.Parts), func(p wire.WaitingPart) bool {
		shard := s.Shard(p.Shard)
		return shard == nil || shard.Primary != from || sheds.Has(p.Sender, p.Fingerprint) ||
			b.last.took(p.Fingerprint) // The node may have yet to apply that seal.
	})
	if before := b.backlogs[from]; before != nil && before.SitsOut(b.last.epoch) && m.SitsOut(b.last.epoch) {
		own.heardAt = before.heardAt // Its round began before the last seal.
	}
	b.backlogs[from], b.shardNumbers = own, max(b.shardNumbers, len(s.Shards))
	for i := range own.Parts {
		if p := &own.Parts[i]; p.InRound && !own.SitsOut(s.Epoch+1) {
			b.expected.Add(int(p.Shard))
		}
	}
}

// waitingBytes is about what a listed part takes, with its share of the calls.
const waitingBytes = 128

func (t *turns) backlogBytes() (n int64) {
	for _, own := range t.backlogs {
		n += int64(cap(own.Parts)) * waitingBytes
	}
	return n
}

func (r *record) took(f wire.Fingerprint) bool {
	t := r.txns[f]
	return t != nil && !t.dropped
}

// AwaitsOffbeat reports whether a shard may have dated its offers for a seal after the next.
func (b *Book) AwaitsOffbeat() bool {
	for _, own := range b.backlogs {
		if own.Stride > 1 {
			return true
		}
	}
	return false
}

// Calls follows Adopt for a seal that was due at dueAt, and returns the nodes' turns.
func (b *Book) Calls(seal *ledger.Seal, dueAt time.Duration) (calls []*Call) {
	b.last.strides = map[wire.Peer]uint64{}
	for node, own := range b.backlogs {
		own.offered, own.timely = 0, 0
		satOut, sheds := own.SitsOut(seal.Epoch), b.shedsOf(node)
		own.Parts = slices.DeleteFunc(own.Parts, func(p wire.WaitingPart) bool {
			if p.InRound && !satOut {
				own.offered += int(p.Work)
			}
			if p.InRound && !satOut && b.last.shard(p.Shard).timely {
				own.timely += int(p.Work)
			}
			return sheds.Has(p.Sender, p.Fingerprint) || b.last.took(p.Fingerprint) || b.failed[p.Fingerprint] >= seal.Epoch // Only an offer can be doomed.
		})
		if own.Stride > 1 {
			b.last.strides[node] = uint64(own.Stride)
		}
		if own.offered > 0 && own.seals == 0 {
			if b.last.rounds++; own.WasLate && wire.LateRound(own.offered, own.timely) {
				b.last.late = append(b.last.late, node)
			}
		}
	}
	calls, waiters := b.gatherBacklogs(seal.Epoch, dueAt)
	before := b.incomplete
	b.incomplete = map[wire.Fingerprint]bool{}
	whole := slices.DeleteFunc(waiters, func(w *waiter) bool {
		if w.isWhole(b.last.txns[w.Fingerprint]) {
			return false
		}
		// The first time, its other parts have most likely come just after their rounds began.
		if b.incomplete[w.Fingerprint] = true; before[w.Fingerprint] {
			w.tell(func(c *Call) *[]wire.Fingerprint { return &c.Incomplete })
		}
		return true
	})
	places := make([]int, b.shardNumbers)
	for _, w := range inOrder(whole) {
		if w.takeRoom(places) {
			w.tell(func(c *Call) *[]wire.Fingerprint { return &c.Called })
		} else {
			w.tell(func(c *Call) *[]wire.Fingerprint { return &c.Queued })
			b.last.noteQueued(w, places)
		}
	}
	b.last.whole = len(whole)
	b.planRound(calls)
	return calls
}

// Summary follows Calls, and returns the attributes of a line in the log. It is nil if there are no transactions.
func (b *Book) Summary(calls []*Call) []any {
	if len(calls)+len(b.last.txns) == 0 {
		return nil
	}
	var taken, full, unchecked int
	var shed wire.Shed
	for _, t := range b.last.txns {
		if !t.dropped {
			taken++
		}
	}
	for _, c := range calls {
		if shed, unchecked = max(shed, c.Shed), unchecked+len(c.Unchecked); c.room <= 0 {
			full++
		}
	}
	return []any{
		"offered", len(b.last.txns), "taken", taken, "too_many_dropped", b.tooManyDropped, "unchecked_shards", unchecked,
		"whole_left", b.last.whole, "incomplete", len(b.incomplete), "rounds", b.last.rounds, "late_rounds", len(b.last.late),
		"full_nodes", full, "shed_percent", 100 * int(shed) / wire.ShedParts,
	}
}

// planRound decides whether the next round has room for new parts.
func (b *Book) planRound(calls []*Call) {
	full := 0
	for _, c := range calls {
		if c.room <= 0 {
			full++
		}
	}
	for _, c := range calls {
		c.Crowded = b.tooManyDropped || full > 1 && full*crowdedPart > len(calls) // One alone may lie.
	}
}

func (b *Book) gatherBacklogs(epoch uint64, dueAt time.Duration) (calls []*Call, waiters []*waiter) {
	parts := 0
	for _, own := range b.backlogs {
		parts += len(own.Parts)
	}
	byName := make(map[wire.Fingerprint]*waiter, parts/(usualParts-1))
	var spare []waiter
	for _, node := range slices.Sorted(maps.Keys(b.backlogs)) {
		own := b.backlogs[node]
		if own.seals++; own.seals == backlogSeals {
			delete(b.backlogs, node)
		}
		timeFor, room := own.measure(b.last.primary(node).readyAt, dueAt)
		call := &Call{own.Home, wire.Turns{Node: node, Epoch: epoch, Unchecked: b.last.primary(node).unchecked, TimeFor: uint32(timeFor)}, own, room}
		call.Sheds = b.shedsOf(node)
		call.Shed = largest(call.Sheds)
		calls = append(calls, call)
		for i := range own.Parts {
			p := &own.Parts[i]
			w := byName[p.Fingerprint]
			if w == nil {
				if len(spare) == 0 {
					spare = make([]waiter, min(parts, txnsAtOnce))
				}
				w, spare = &spare[0], spare[1:]
				w.WaitingPart, w.parts, w.rank = *p, w.room[:0], b.favoured[p.Fingerprint].rank
				byName[p.Fingerprint], waiters = w, append(waiters, w)
			}
			w.parts, w.here = append(w.parts, waitingPart{p, call}), w.here+int(p.Here)
		}
	}
	return calls, waiters
}

// measure returns how much work the node's round had time for, if its last offers were ready then, and its room in the next.
// The node learns how that round went only with the turns, too late to say so itself.
func (b *backlog) measure(readyAt, dueAt time.Duration) (timeFor, room int) {
	if timeFor = b.timely * fillPercent / 100; wire.LateRound(b.offered, b.timely) {
		return timeFor, max(timeFor, int(b.LateRoom))
	}
	if lead := dueAt - b.heardAt; lead > 0 {
		timeFor = int(float64(b.timely) * min(float64(lead*fillPercent/100)/float64(max(1, readyAt-b.heardAt)), wire.MostGrowth))
	}
	return timeFor, max(timeFor, int(b.Room))
}

// inOrder has the senders take turns, each with its favoured transactions and then its oldest.
func inOrder(waiters []*waiter) []*waiter {
	slices.SortFunc(waiters, func(a, b *waiter) int {
		if order := cmp.Or(cmp.Compare(b.rank, a.rank), cmp.Compare(a.IDEpoch, b.IDEpoch)); order != 0 {
			return order
		}
		return wire.CompareFingerprints(a.Fingerprint, b.Fingerprint)
	})
	type place struct{ ahead, index int } // ahead is what its sender's earlier ones take
	taken, places := map[uint64]int{}, make([]place, len(waiters))
	for i, w := range waiters {
		takes := 0
		for _, p := range w.parts {
			takes += int(max(p.Work, p.Places))
		}
		places[i] = place{taken[w.Sender], i}
		taken[w.Sender] += takes
	}
	slices.SortFunc(places, func(a, b place) int { return cmp.Or(a.ahead-b.ahead, a.index-b.index) })
	ordered := make([]*waiter, len(waiters))
	for i, p := range places {
		ordered[i] = waiters[p.index]
	}
	return ordered
}

// isWhole reports whether all of w's parts wait or have just been offered. It is given what the offers show, or nil.
// Those have two members' word, so no primary can offer a part and yet keep its partners from being called.
func (w *waiter) isWhole(offered *txn) bool {
	if offered == nil {
		return w.here >= int(w.Total)
	}
	here := offered.here
	for _, p := range w.parts {
		if !slices.Contains(offered.shards, p.Shard) {
			here += int(p.Here)
		}
	}
	return here >= offered.total
}

// lacksRoom reports whether the node or the shard of p is full. places has what each shard has given.
func (p waitingPart) lacksRoom(places []int) bool {
	return p.at.room <= 0 || places[p.Shard] >= wire.MaxParts
}

// takeRoom reports whether all of w's nodes and shards have room left, and if so takes its share.
func (w *waiter) takeRoom(places []int) bool {
	if slices.ContainsFunc(w.parts, func(p waitingPart) bool { return p.lacksRoom(places) }) {
		return false
	}
	for _, p := range w.parts {
		p.at.room -= int(p.Work)
		places[p.Shard] += int(p.Places)
	}
	return true
}

// tell adds w to one list of each of its nodes.
func (w *waiter) tell(listOf func(*Call) *[]wire.Fingerprint) {
	for i, p := range w.parts {
		if list := listOf(p.at); i == 0 || p.at != w.parts[i-1].at {
			*list = append(*list, w.Fingerprint)
		}
	}
}
