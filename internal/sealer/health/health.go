// Package health is what the leading sealer has heard from the nodes: who is up,
// who holds which cut, and how large and busy the shards are. None of it is
// replicated; a new leader learns it within an epoch.
package health

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

const (
	// silentEpochs is how many epochs of silence make a node count as down.
	silentEpochs = 3
	// minSilence keeps short epochs from making a busy node look down.
	minSilence = time.Second
	// A node is recovering if it has over one unready shard for recoveringPart that are ready.
	recoveringPart = 8
	// heatLife is how long a node's word on its hot shards counts. It repeats it
	// four times a second, but one that is overrun is often late.
	heatLife = time.Second
	// slowDiskMemory is how long a disk counts as slow, since one that is overloaded stalls only now and then.
	slowDiskMemory = 30 * time.Second
)

// Silence returns how long a node may say nothing before it counts as down.
func Silence(epochInterval time.Duration) time.Duration {
	return max(silentEpochs*epochInterval, minSilence)
}

type node struct {
	nodeBoot    ledger.NodeBoot
	heard       time.Duration
	steadySince time.Duration
	failed      bool          // as a primary, since it was last heard
	newest      uint64        // the epoch of its newest notice
	slowUntil   time.Duration // its disk counts as slow

	reach

	heat   []wire.Heat
	heatAt time.Duration

	// The rest is from its last report with HasHealth.
	known   bool
	epoch   uint64
	stuck   bool
	cores   int
	paces   paces
	delay   time.Duration
	unready []uint32   // ascending
	stalled []uint32   // ascending
	lags    []wire.Lag // by ascending shard
	room    int64
	memory  int64
	found   []uint32
	gaps    []wire.Gap // by ascending shard
	// recoveringAt is the epoch of its last report in which it was recovering, and copyingAt of the last in which that took more than checks.
	recoveringAt, copyingAt uint64
	loads                   []wire.Load
}

// A Tracker gathers nodes' reports. It is safe for concurrent use.
type Tracker struct {
	now     func() time.Duration
	silence time.Duration
	// mostDelay is the Settings'.
	mostDelay time.Duration

	probing atomic.Bool // see ExpectProbes

	mu        sync.Mutex
	nodes     []node                    // by number
	repairs   []wire.Repair             // by shard number; replaced and never changed
	obstacles map[wire.Peer]wire.Repair // the same
	outgoing  map[uint32]wire.Peer      // the same
	slow      map[wire.Peer]bool        // the same
	pinnedBy  map[uint64]uint64         // for each pin, an epoch from which on the notices list it
}

// NewTracker returns a Tracker that has heard nothing.
func NewTracker(now func() time.Duration, epochInterval time.Duration) *Tracker {
	return &Tracker{now: now, silence: Silence(epochInterval), mostDelay: (&wire.Settings{EpochInterval: epochInterval}).MostDelay(), pinnedBy: map[uint64]uint64{}}
}

// record returns the place of what p has said. The caller holds mu.
func (t *Tracker) record(p wire.Peer) *node {
	if missing := p.Number() + 1 - len(t.nodes); missing > 0 {
		t.nodes = append(t.nodes, make([]node, missing)...)
	}
	return &t.nodes[p.Number()]
}

// Hear takes a report from a node's current boot.
func (t *Tracker) Hear(from ledger.NodeBoot, r *wire.Report) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n, now := *t.record(from.Node), t.now()
	if n.nodeBoot != from || now-n.heard > t.silence {
		// Neither a silence nor a restart makes room.
		n = node{nodeBoot: from, steadySince: now, room: n.room, memory: n.memory, reach: reach{answered: n.answered}}
	}
	if r.SlowDisk {
		n.slowUntil = now + slowDiskMemory
	}
	if r.Epoch != wire.NoEpoch {
		n.newest = max(n.newest, r.Epoch)
	}
	if n.heard = now; len(r.Heat) > 0 {
		n.heat, n.heatAt = r.Heat, now
	}
	if r.HasHealth && r.Epoch != wire.NoEpoch && r.Epoch >= n.epoch {
		if r.Pace != nil && r.Epoch > n.epoch {
			n.paces = paces{*r.Pace, n.paces[0], n.paces[1]}
			// Loading and repairing fill any node's cores and disk, and say nothing of its speed.
			// A few unready shards are no sign of those: a busy node has some at every seal.
			// They do not stall its loop, whereas a stalled node always has shards to repair.
			if !n.known || max(len(n.unready), len(r.Unready)) > len(r.Loads)/recoveringPart {
				n.paces[0].BusyPercent, n.paces[0].LogWait = n.paces[1].BusyPercent, n.paces[1].LogWait
			}
		}
		if len(r.Unready) > len(r.Loads)/recoveringPart {
			n.recoveringAt = r.Epoch
		}
		if len(r.Unready)-attesting(r.Lags) > len(r.Loads)/recoveringPart {
			n.copyingAt = r.Epoch
		}
		n.known, n.epoch, n.stuck, n.loads = true, r.Epoch, r.Stuck, r.Loads
		n.room, n.memory = r.Room, r.MemoryRoom
		n.cores, n.stalled, n.found = int(r.Cores), slices.Sorted(slices.Values(r.Stalled)), r.Found
		n.lags = slices.SortedStableFunc(slices.Values(r.Lags), func(a, b wire.Lag) int { return cmp.Compare(a.Shard, b.Shard) })
		n.delay = t.delayOf(&n)
		n.unready = slices.Sorted(slices.Values(r.Unready))
		n.gaps = slices.SortedStableFunc(slices.Values(r.Gaps), func(a, b wire.Gap) int { return cmp.Compare(a.Shard, b.Shard) })
	}
	if n.stuck || n.failed {
		n.steadySince, n.failed = now, false
	}
	t.nodes[from.Node.Number()] = n
}

func attesting(lags []wire.Lag) (count int) {
	for _, l := range lags {
		if l.Attests {
			count++
		}
	}
	return count
}

// last returns what p has said, which is zero if nothing.
func (t *Tracker) last(p wire.Peer) node {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p.Number() >= len(t.nodes) {
		return node{}
	}
	return t.nodes[p.Number()]
}

// up returns what p's current boot has said, if it has spoken lately.
func (t *Tracker) up(s *ledger.State, p wire.Peer) (node, bool) {
	n := t.last(p)
	return n, s.IsCurrent(n.nodeBoot) && t.now()-n.heard <= t.silence
}

// Steady returns for how long p has been up with a working disk; 0 if it is not.
func (t *Tracker) Steady(s *ledger.State, p wire.Peer) time.Duration {
	if n, ok := t.up(s, p); ok && !n.stuck && !n.failed {
		return t.now() - n.steadySince
	}
	return 0
}

// Answers reports whether p is up, if only to be copied from: its disk may be full.
func (t *Tracker) Answers(s *ledger.State, p wire.Peer) bool {
	_, ok := t.up(s, p)
	return ok
}

// Works reports whether p is up with a working disk, even if it has just failed as a primary.
func (t *Tracker) Works(s *ledger.State, p wire.Peer) bool {
	n, ok := t.up(s, p)
	return ok && !n.stuck
}

// Known reports whether p is up, and has said which shards it holds.
func (t *Tracker) Known(s *ledger.State, p wire.Peer) bool {
	n, ok := t.up(s, p)
	return ok && n.known
}

// SlowDisk reports whether p has lately said that its disk is slow.
func (t *Tracker) SlowDisk(p wire.Peer) bool { return t.now() < t.last(p).slowUntil }

// Strained reports whether p has lately been late with its own work, for its disk or its cores.
func (t *Tracker) Strained(p wire.Peer) bool { return t.SlowDisk(p) || t.Delay(p) > Behind }

// Stalled reports whether p last said that its copy of the shard makes no progress.
// For a member that holds the shard, that is the copy of a pin which outgrows its memory.
func (t *Tracker) Stalled(p wire.Peer, shard uint32) bool {
	_, stalled := slices.BinarySearch(t.last(p).stalled, shard)
	return stalled
}

// Lag returns for how long p last said that it has lacked the shard's sealed cut, which is zero if it has that.
func (t *Tracker) Lag(p wire.Peer, shard uint32) wire.Lag {
	lags := t.last(p).lags
	if i, found := slices.BinarySearchFunc(lags, shard, func(l wire.Lag, shard uint32) int { return cmp.Compare(l.Shard, shard) }); found {
		return lags[i]
	}
	return wire.Lag{}
}

// Starting reports whether p last said that it has yet to check some copy after its start.
func (t *Tracker) Starting(p wire.Peer) bool {
	return slices.ContainsFunc(t.last(p).lags, func(l wire.Lag) bool { return l.Unchecked })
}

// Unsettle has p, which has just failed as a primary, count as steady only from its next
// report. Its last one may be recent enough for it to be handed its shards straight back.
func (t *Tracker) Unsettle(p wire.Peer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.record(p).failed = true
}

// Heard returns when p last reported, or zero, and whether it has since failed as a primary.
func (t *Tracker) Heard(p wire.Peer) (at time.Duration, failed bool) {
	n := t.last(p)
	return n.heard, n.failed
}

// Cores returns how many cores p last said it has, or 0.
func (t *Tracker) Cores(p wire.Peer) int { return t.last(p).cores }

// Room returns how many more bytes p last said it can store. That is negative if it is short of disk or memory.
func (t *Tracker) Room(p wire.Peer) int64 { return cmp.Or(t.last(p).room, math.MaxInt64) }

// MemoryRoom is Room for the memory that p's shards cannot do without.
func (t *Tracker) MemoryRoom(p wire.Peer) int64 { return cmp.Or(t.last(p).memory, math.MaxInt64) }

// Holds reports whether p, a follower of the shard, has said that it holds the
// cut of the newest epoch of s. The NodeBoot is the evidence for a ledger.Change.
func (t *Tracker) Holds(s *ledger.State, shard uint32, p wire.Peer) (ledger.NodeBoot, bool) {
	n, ok := t.up(s, p)
	return n.nodeBoot, ok && n.epoch == s.Epoch && n.ready(shard)
}

// Needing returns the shards of p that lack two other members who Hold them.
func (t *Tracker) Needing(s *ledger.State, p wire.Peer) (shards []uint32) {
	if s.Node(p) == nil {
		return nil
	}
	for _, shard := range s.Node(p).Holds {
		others := 0
		for _, member := range s.Shard(shard).Members {
			if _, holds := t.Holds(s, shard, member); holds && member != p {
				others++
			}
		}
		if others < 2 {
			shards = append(shards, shard)
		}
	}
	return shards
}

// Serves reports whether p, a follower of the shard, was ready at its last report.
func (t *Tracker) Serves(p wire.Peer, shard uint32) bool {
	n := t.last(p)
	return n.ready(shard)
}

// Heat sums what a shard's holders have just said of its reads.
type Heat struct {
	Reads float64 // a second
	// BusyCores is how many of the holders' cores are taken, by these reads or anything else.
	BusyCores float64
	// Overrun holders have OverrunCores, and manage OverrunReads a second.
	Overrun                    int
	OverrunCores, OverrunReads float64
	Refusing                   bool // some cache is
}

// Heat returns the shards that are much read at this moment.
func (t *Tracker) Heat() map[uint32]Heat {
	t.mu.Lock()
	defer t.mu.Unlock()
	all, now := map[uint32]Heat{}, t.now()
	for i := range t.nodes {
		n := &t.nodes[i]
		if now-n.heatAt > heatLife {
			continue
		}
		for _, h := range n.heat {
			sum, reads := all[h.Shard], float64(max(1, h.ReadsPerSecond))
			sum.BusyCores += float64(max(1, n.cores)) * float64(min(h.BusyPercent, 100)) / 100
			sum.Refusing = sum.Refusing || h.Refusing
			if sum.Reads += reads; h.Overrun {
				sum.Overrun++
				sum.OverrunCores += float64(max(1, n.cores))
				sum.OverrunReads += reads
			}
			all[h.Shard] = sum
		}
	}
	return all
}

func (n *node) ready(shard uint32) bool {
	_, unready := slices.BinarySearch(n.unready, shard)
	return n.known && !n.stuck && !unready
}

// NoteRepairs takes how each shard's repair stands, by shard number, for Shards to show, and each
// wire.NodeStatus.Obstacle.
func (t *Tracker) NoteRepairs(repairs []wire.Repair, obstacles map[wire.Peer]wire.Repair) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.repairs, t.obstacles = repairs, obstacles
}

// NoteOutgoing takes the primaries whose own replicas are being moved, by shard number.
func (t *Tracker) NoteOutgoing(primaries map[uint32]wire.Peer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.outgoing = primaries
}

// Outgoing returns the primary whose replica of a shard was being moved at the last plan, or zero.
func (t *Tracker) Outgoing(shard uint32) wire.Peer {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.outgoing[shard]
}

// Shards returns the health and load of each shard in use, by ascending number.
// SlotsUsed is zero for a shard whose size no holder has reported.
func (t *Tracker) Shards(s *ledger.State) []wire.ShardStatus {
	all := make([]wire.ShardStatus, len(s.Shards))
	sizedAt := make([]uint64, len(s.Shards))
	counted := make([]bool, len(s.Nodes))
	t.mu.Lock()
	repairs := t.repairs
	t.mu.Unlock()
	for i, shard := range s.Shards {
		if shard == nil {
			continue
		}
		if all[i].Shard = shard.Shard; i < len(repairs) {
			all[i].Repair = repairs[i]
		}
		for rank, p := range slices.Concat(shard.Followers(), shard.Caches) {
			n, ok := t.up(s, p)
			healthy := ok && n.keepsUp(s, shard)
			// A learner that has yet to hear of the shard does not name it as unready either.
			learned := rank < len(shard.Members)+len(shard.Learners) && (n.epoch == s.Epoch || all[i].Repair == wire.RepairStandby)
			if healthy && (rank < len(shard.Members) || learned) {
				all[i].Copies++
			}
			if healthy && rank < len(shard.Members) {
				all[i].Healthy++
				all[i].Led = all[i].Led || p == shard.Primary && s.Node(p).Boot == shard.PrimaryBoot
			} else if rank < len(shard.Members) {
				all[i].Unhealthy = append(all[i].Unhealthy, p)
			}
			if !counted[p.Number()] {
				counted[p.Number()] = true
				addLoads(all, sizedAt, s, &n, ok)
			}
		}
	}
	used := all[:0]
	for i, shard := range s.Shards {
		if shard != nil {
			used = append(used, all[i])
		}
	}
	return used
}

// keepsUp reports whether a node that is up holds a shard's sealed cut.
func (n *node) keepsUp(s *ledger.State, shard *ledger.Shard) bool {
	return n.ready(shard.Shard) && s.BeatsSince(n.epoch) <= silentEpochs
}

// FirstWithQuorum returns one shard that has two healthy members, or none. It says only how many that has.
func (t *Tracker) FirstWithQuorum(s *ledger.State) []wire.ShardStatus {
	for _, shard := range s.Shards {
		if !shard.InRoot() {
			continue
		}
		status := wire.ShardStatus{Load: wire.Load{Shard: shard.Shard}}
		for _, p := range shard.Members {
			if n, ok := t.up(s, p); ok && n.keepsUp(s, shard) {
				status.Healthy++
			}
		}
		if status.Healthy >= 2 {
			return []wire.ShardStatus{status}
		}
	}
	return nil
}

// addLoads adds a node's loads. A shard's size comes from the newest report of it,
// whose epoch sizedAt keeps, so a node that is down gives it only if no other does.
func addLoads(all []wire.ShardStatus, sizedAt []uint64, s *ledger.State, n *node, up bool) {
	for _, load := range n.loads {
		shard := s.Shard(load.Shard)
		if shard != nil && up && slices.Contains(shard.Caches, n.nodeBoot.Node) {
			all[load.Shard].Reads += load.Reads
		}
		if shard == nil || !shard.Follows(n.nodeBoot.Node) {
			continue
		}
		sum := &all[load.Shard]
		leads := n.nodeBoot.Node == shard.Primary
		if at := &sizedAt[load.Shard]; sum.SlotsUsed == 0 || n.epoch > *at || n.epoch == *at && leads {
			sum.SlotsUsed, sum.Records, sum.Bytes, *at = load.SlotsUsed, load.Records, load.Bytes, n.epoch
			sum.MemoryBytes = load.MemoryBytes
		}
		if leads {
			sum.Narrow = load.Narrow
		}
		if up {
			sum.Writes += load.Writes
			sum.ExtraWeight += load.ExtraWeight
			sum.Reads += load.Reads
		}
	}
}

// Unaware counts the nodes that are up or lead a shard, and have not said that they
// have heard of an epoch. Any other node does before it is given a shard.
func (t *Tracker) Unaware(s *ledger.State, epoch uint64) (count int) {
	for _, record := range s.Nodes {
		if record == nil {
			continue
		}
		n, up := t.up(s, record.ID)
		leads := slices.ContainsFunc(record.Holds, func(shard uint32) bool { return s.Shards[shard].Primary == record.ID })
		if (up || leads) && n.newest < epoch {
			count++
		}
	}
	return count
}

// Down returns the silent nodes that have not been removed. It visits every node, so it is for an
// operator's question and not for each epoch.
func (t *Tracker) Down(s *ledger.State) (down []wire.Peer) {
	for _, n := range s.Nodes {
		if n == nil || n.Standing == ledger.Gone {
			continue
		}
		if _, ok := t.up(s, n.ID); !ok {
			down = append(down, n.ID)
		}
	}
	return down
}
