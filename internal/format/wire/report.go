package wire

import (
	"time"

	"github.com/consensys/gnark-crypto/ecc/bn254"

	"github.com/shardroot/shardroot/internal/format/codec"
)

// This file holds the stream messages from a node to its home sealer.

func init() { register(10, &Hello{}, &Report{}) }

// Hello asks that Boot become the node's one current boot. The sealers commit
// that only while their record of the node's boot is Replaces, so a delayed
// Hello displaces nobody. Any other Hello is answered with a BootIs.
type Hello struct {
	Boot, Replaces Boot
	ShownRoot      []byte // as in Report
}

// Walk implements codec.Walker.
func (h *Hello) Walk(c *codec.C) {
	codec.Uint(c, &h.Boot)
	codec.Uint(c, &h.Replaces)
	c.Bytes(&h.ShownRoot)
}

// A Report is everything that a registered node tells the sealers. One goes
// out at least once an epoch. The sealer that receives it becomes the node's
// home: it sends the newest Notice at once if that is newer than Epoch, and
// each later one for as long as reports keep coming. A report from a boot that
// is not current counts for nothing, and is answered with a BootIs.
type Report struct {
	Boot  Boot
	Epoch uint64 // the newest Notice that this boot has; NoEpoch before the first
	// ShownRoot is the newest signed root on the node's disk. It comes with the
	// reports to a new home, until that home has sent a Notice (R14).
	ShownRoot []byte
	// Uptime is the node's when this was sent, for Notice.SentAfter.
	Uptime time.Duration
	// Revocations is how many of them this boot knows.
	Revocations uint64
	SlowDisk    bool // as in Pulse

	Attestations []Attestation
	Complaints   []Complaint
	Misses       []Miss
	Heat         []Heat
	Backlog      *Backlog // once an epoch, unless it is empty
	Watch        *Watch   // likewise

	// The rest comes once an epoch, soon after each Notice, with HasHealth set.
	HasHealth bool
	Stuck     bool // its disk is full or does not finish fsyncs
	Cores     uint32
	Room      int64 // the bytes it can store before it is short of disk; -1 if it is short of that or memory, 0 if not known
	// MemoryRoom is the same for the sum of its shards' Load.MemoryBytes.
	MemoryRoom int64
	// Hold is nil unless epochs are held for archives, and the node is nearly out of room.
	Hold    *HoldCost
	Pace    *Pace    // nil after an interim seal
	Unready []uint32 // the shards it follows whose cut at Epoch it does not hold, or has not checked
	Found   []uint32 // some shards on its disk that it is not listed for, and did not see released
	Stalled []uint32 // those that it finds no source for or has just failed to copy, or holds but for a pin too large for it
	Lags    []Lag    // one for each of Unready, and one for the WholeNode
	Loads   []Load   // the shards that it is a member of, or that were read
	Gaps    []Gap    // of the shards that it holds
}

// NoEpoch stands in Report.Epoch for a boot that has had no Notice.
const NoEpoch = ^uint64(0)

// Walk implements codec.Walker.
func (r *Report) Walk(c *codec.C) {
	codec.Uint(c, &r.Boot)
	codec.Uint(c, &r.Epoch)
	c.Bytes(&r.ShownRoot)
	codec.Int(c, &r.Uptime)
	codec.Uint(c, &r.Revocations)
	c.Bool(&r.SlowDisk)
	codec.List(c, &r.Attestations)
	codec.List(c, &r.Complaints)
	codec.List(c, &r.Misses)
	codec.List(c, &r.Heat)
	codec.Optional(c, &r.Backlog)
	codec.Optional(c, &r.Watch)
	c.Bool(&r.HasHealth)
	c.Bool(&r.Stuck)
	codec.Uint(c, &r.Cores)
	codec.Int(c, &r.Room)
	codec.Int(c, &r.MemoryRoom)
	codec.Optional(c, &r.Hold)
	codec.Optional(c, &r.Pace)
	codec.Each(c, &r.Unready, codec.Uint[uint32])
	codec.Each(c, &r.Found, codec.Uint[uint32])
	codec.Each(c, &r.Stalled, codec.Uint[uint32])
	codec.List(c, &r.Lags)
	codec.List(c, &r.Loads)
	codec.List(c, &r.Gaps)
}

// A Commitment is what a replica computed for one state of a shard.
type Commitment struct {
	Data bn254.G1Affine
	// Terms come from the primary only: the tag sum, then one P for each top level.
	Terms []bn254.G1Affine
}

// Walk implements codec.Walker.
func (m *Commitment) Walk(c *codec.C) {
	c.Point(&m.Data)
	codec.Each(c, &m.Terms, (*codec.C).Point)
}

// An Attestation says that a member has a state on its disk and computed its
// commitment (R1). A member attests the batches of a generation as it finishes
// them, and again with the new Base after a seal that leaves some unsealed.
// Sealing takes the highest one that the primary and another member agree on.
type Attestation struct {
	Shard      uint32
	Generation uint64
	Base       Position // the sealed cut that it descends from
	Head       Position
	Commitment
	Split *Split
	// Merges says that Head takes over the records of ShardState.Absorbs, and that they give its commitment (M3).
	Merges bool
	// Judged is the oldest Batch.Judged after Base, and IDs is the hash of those
	// batches' request ids and outcomes.
	Judged uint64
	IDs    Hash
	// Date, unless zero, is the only epoch in which the cut may be sealed (H1).
	Date uint64
	// Offers is nil unless Head has parts, and can still be sealed in the epoch that they need.
	Offers *Offers
}

// Walk implements codec.Walker.
func (a *Attestation) Walk(c *codec.C) {
	codec.Uint(c, &a.Shard)
	codec.Uint(c, &a.Generation)
	a.Base.Walk(c)
	a.Head.Walk(c)
	a.Commitment.Walk(c)
	codec.Optional(c, &a.Split)
	c.Bool(&a.Merges)
	codec.Uint(c, &a.Judged)
	a.IDs.Walk(c)
	codec.Uint(c, &a.Date)
	codec.Optional(c, &a.Offers)
}

// A Split is the upper half of a shard whose last batch split it.
type Split struct {
	Child uint32
	At    []byte
	Commitment
}

// Walk implements codec.Walker.
func (s *Split) Walk(c *codec.C) {
	codec.Uint(c, &s.Child)
	c.Bytes(&s.At)
	s.Commitment.Walk(c)
}

// A Complaint says that a member sees no progress from the primary of
// Generation, or that there is none. It is repeated several times a second
// while that lasts, and lapses after a second or two. When two current members
// complain, the sealers grant the next generation to one whose Holds is the
// sealed cut (R8). They favour Members[0], and wait a few seconds for it when
// the shard has never had a primary.
type Complaint struct {
	Shard      uint32
	Generation uint64
	Able       bool     // the member is ready to lead
	Holds      Position // with Able, the sealed cut that it has recovered
	Accuses    bool     // the primary has sent it a batch that no honest one would (R17)
	Ignored    bool     // the primary has had later work sealed, and left an Appeal out (R21)
	Late       bool     // nothing is wrong but that a batch has grown too old to seal (R17)

	Gone     bool // the primary's process has ended, or it says that it cannot lead the shard at all
	Heard    bool // its messages still come
	Unserved bool // it has not ordered an Appeal in time (R21)
	Bypassed bool // nothing is wrong but that writes have long come to it as appeals (R21)
	Excused  bool // with Bypassed, it has had excuses for that, such as a backlog
	Behind   bool // the member is late with its own computing
}

// Walk implements codec.Walker.
func (m *Complaint) Walk(c *codec.C) {
	codec.Uint(c, &m.Shard)
	codec.Uint(c, &m.Generation)
	c.Bool(&m.Able)
	m.Holds.Walk(c)
	c.Bool(&m.Accuses)
	c.Bool(&m.Ignored)
	c.Bool(&m.Late)
	c.Bool(&m.Gone)
	c.Bool(&m.Heard)
	c.Bool(&m.Unserved)
	c.Bool(&m.Bypassed)
	c.Bool(&m.Excused)
	c.Bool(&m.Behind)
}

// Heat says that a replica is much read at this moment. It is repeated several
// times a second while that lasts.
type Heat struct {
	Shard, ReadsPerSecond uint32
	// Overrun says that work queues for the node's cores, and that most of it is these reads.
	Overrun bool
	// BusyPercent is how much of those cores is taken, by anyone; zero if not known.
	BusyPercent uint8
	// Refusing says that a cache has lately had no pages or no time for some of these reads.
	Refusing bool
}

// Walk implements codec.Walker.
func (h *Heat) Walk(c *codec.C) {
	codec.Uint(c, &h.Shard)
	codec.Uint(c, &h.ReadsPerSecond)
	c.Bool(&h.Overrun)
	codec.Uint(c, &h.BusyPercent)
	c.Bool(&h.Refusing)
}

// Load is a replica's size, and its traffic since the last report of it.
type Load struct {
	Shard          uint32
	SlotsUsed      uint32
	Records, Bytes uint64
	// Writes counts each operation that a primary has taken once.
	Writes, Reads uint64
	// ExtraWeight is how many more plain writes the planner is to count, for the work that Writes does not show.
	ExtraWeight uint64
	// Narrow says that most writes go to one page, so that no split divides them.
	Narrow bool
	// MemoryBytes is what a replica needs however small its caches are.
	MemoryBytes uint64
}

// Walk implements codec.Walker.
func (l *Load) Walk(c *codec.C) {
	codec.Uint(c, &l.Shard)
	codec.Uint(c, &l.SlotsUsed)
	for _, v := range []*uint64{&l.Records, &l.Bytes, &l.Writes, &l.Reads, &l.ExtraWeight} {
		codec.Uint(c, v)
	}
	c.Bool(&l.Narrow)
	codec.Uint(c, &l.MemoryBytes)
}

// SlowLogWait is the LogWait from which batches are likely to miss their seal.
const SlowLogWait = 400 * time.Millisecond

// Pace says how near a node came to its limits in the last epoch.
type Pace struct {
	BusyPercent    uint8         // of the time in which its cores had batches to compute
	MachinePercent uint8         // of those cores that was taken, by anyone; zero if not known
	LogWait        time.Duration // the longest that anything waited to be durable, or for a store that holds writers up
	StalledPercent uint8         // of the time in which its loop should have run and did not
	Behind         bool          // its usual delay is over Settings.MostDelay
	Lagging        bool          // it has long been losing the sealed cuts of its shards, though its repairs make progress
}

// Walk implements codec.Walker.
func (p *Pace) Walk(c *codec.C) {
	codec.Uint(c, &p.BusyPercent)
	codec.Uint(c, &p.MachinePercent)
	codec.Int(c, &p.LogWait)
	codec.Uint(c, &p.StalledPercent)
	c.Bool(&p.Behind)
	c.Bool(&p.Lagging)
}
