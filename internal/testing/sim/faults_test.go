package sim_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// A ward keeps the faults within what the promises cover: the disks of at most one
// node and one sealer have lost synced data that they have not got back.
type ward struct {
	harmed [2]*process // a node and a sealer
	// rotten has those whose damage may lie unnoticed. They never count as mended.
	rotten  map[wire.Peer]bool
	twinned map[wire.Peer]bool
	twin    *process // a second process that is running as some peer
}

func (w *ward) rots(id wire.Peer) bool { return w.rotten[id] }

func (w *ward) bed(p *process) **process {
	if p.ID.IsSealer() {
		return &w.harmed[1]
	}
	return &w.harmed[0]
}

// harm returns the process of p's kind whose disk may be harmed now: p, unless
// another has yet to recover.
func (c *cluster) harm(p *process) *process {
	bed := c.bed(p)
	if *bed == nil || c.mended(*bed) {
		*bed = p
	}
	(*bed).harmedAt = c.Now()
	return *bed
}

// mended reports whether a harmed process has all its data again.
func (c *cluster) mended(p *process) bool {
	if c.rots(p.ID) || c.twin != nil && c.twin.ID == p.ID || p.Disk.Stalled || p.Disk.Full {
		return false
	}
	return c.caughtUp(p)
}

// caughtUp reports whether p serves everything that it should of the newest epoch.
func (c *cluster) caughtUp(p *process) bool {
	if s := p.sealer(); s != nil {
		return s.Ready() && s.State().Epoch == c.epoch()
	}
	n := p.node()
	return n != nil && n.Status().Ready() && n.Reads().Newest().Epoch == c.epoch() &&
		!slices.ContainsFunc(n.Reads().Replicas(), func(r httpwire.ReplicaStats) bool { return !r.Ready })
}

// stop cuts a process's power, and keeps it down.
func (p *process) stop() {
	p.heldDown = true
	p.CutPower()
}

func (p *process) resume() {
	p.heldDown = false
	p.Start()
}

// replaceDisk restarts p, unless it is held down, with other files.
func (c *cluster) replaceDisk(p *process, files *sim.Files) {
	p.CutPower()
	c.Tell("%v gets a disk of %d bytes", p.ID, files.Bytes())
	p.Disk.Files, p.harmedAt = files, c.Now()
}

// rot damages one of p's files whose path contains part, if there is one.
func (c *cluster) rot(p *process, part string, spoil func(*sim.Files, string)) {
	paths := slices.DeleteFunc(p.Disk.Files.Paths(), func(path string) bool { return !strings.Contains(path, part) })
	if len(paths) == 0 {
		return
	}
	path := pick(c, paths)
	c.Tell("%v has %s damaged", p.ID, path)
	c.rotten[p.ID] = true
	spoil(p.Disk.Files, path)
}

func (c *cluster) flipBit(f *sim.Files, path string)  { f.FlipBit(path, c.Rand) }
func (c *cluster) truncate(f *sim.Files, path string) { f.Truncate(path, c.Rand) }

func (c *cluster) openStore(files *sim.Files) *store.Store {
	s, err := store.Open(files.FS(), dataDir+"/"+node.StoreDir, store.Options{Params: c.setup.Params, PageRecords: c.pageRecords, MemoryBytes: c.memoryBytes})
	c.must(err)
	return s
}

// forge gives a stopped node a store that is sound in itself and at the right
// position, but in which a shard has one wrong record in place of all its own.
// Only recomputing the commitment can tell (R10).
func (c *cluster) forge(p *process) {
	s := c.openStore(p.Disk.Files)
	defer func() { c.must(s.Close()) }()
	p.harmedAt, c.rotten[p.ID] = c.Now(), true
	for _, shard := range s.Shards() {
		v, meta, err := s.Load(shard)
		if err != nil || v.Seq() == 0 {
			continue
		}
		c.Tell("%v has shard %d forged at batch %d", p.ID, shard, v.Seq())
		lo, hi := v.Range()
		forged, _, err := s.Apply(s.Empty(shard, lo, hi), v.Seq(), []wire.Write{{Key: append(slices.Clone(lo), 1)}})
		c.must(errors.Join(err, s.Drop(shard)))
		c.must(s.Commit([]store.VersionEdit{{To: forged, Epoch: c.epoch(), Meta: meta}}))
		return
	}
}

// startTwin starts a second process from a copy of p's disk.
func (c *cluster) startTwin(p *process) {
	c.Tell("%v gets a twin", p.ID)
	c.twinned[p.ID], p.heldDown = true, true
	c.twin = c.supervise(p.ID, p.open)
	c.twin.Disk.Files, c.twin.heldDown = p.Disk.Files.Clone(), true
	c.twin.Start()
}

// endTwin keeps the disk of whichever of the two has lasted.
func (c *cluster) endTwin() {
	if c.twin == nil {
		return
	}
	p := c.process(c.twin.ID)
	lasted := !c.twin.Down()
	if c.twin.stop(); lasted {
		c.replaceDisk(p, c.twin.Disk.Files)
	}
	c.twin, p.harmedAt = nil, c.Now()
	p.resume()
}

// isolate cuts the links between the given peers and all others.
func (c *cluster) isolate(peers ...wire.Peer) {
	c.Tell("%v are cut off", peers)
	c.Blocked = func(from, to wire.Peer, _ wire.Message) bool {
		return slices.Contains(peers, from) != slices.Contains(peers, to)
	}
}

// cutFrom cuts the links between a peer and either the sealers or the nodes.
func (c *cluster) cutFrom(id wire.Peer, sealers bool) {
	c.Tell("%v is cut off from the sealers: %v, from the nodes: %v", id, sealers, !sealers)
	c.Blocked = func(from, to wire.Peer, _ wire.Message) bool {
		return from == id && to.IsSealer() == sealers || to == id && from.IsSealer() == sealers
	}
}

// cutLinks cuts some of the eligible links, each in one direction.
func (c *cluster) cutLinks(percent int, eligible func(from, to wire.Peer) bool) {
	cut := map[[2]wire.Peer]bool{}
	for _, from := range c.all() {
		for _, to := range c.all() {
			if from != to && eligible(from.ID, to.ID) && c.Chance(percent) {
				c.Tell("%v cannot reach %v", from.ID, to.ID)
				cut[[2]wire.Peer{from.ID, to.ID}] = true
			}
		}
	}
	c.Blocked = func(from, to wire.Peer, _ wire.Message) bool { return cut[[2]wire.Peer{from, to}] }
}

// heal ends every fault but damage, which is the cluster's to mend.
func (c *cluster) heal() {
	c.Tell("everything heals")
	c.Blocked, c.LossPercent, c.DoublePercent, c.ReorderPercent = nil, 0, 0, 0
	c.Received, c.onSend = nil, nil
	c.endTwin()
	for _, p := range c.all() {
		p.Disk = sim.Disk{Files: p.Disk.Files}
		p.resume()
	}
}

// A fault does something to a process. It returns how to undo that, or nil.
type fault func(c *cluster, p *process) (undo func())

var faults = []fault{
	func(_ *cluster, p *process) func() { p.Kill(); return nil },
	func(_ *cluster, p *process) func() { p.stop(); return p.resume },
	func(c *cluster, p *process) func() { p.Pause(c.UpTo(6 * time.Second)); return nil },
	crashInsideAJob, crashAtAMessage, crashLoop, crashEverything,
	partition, partition, loseMessages, skewClock, jumpClock,
	func(c *cluster, p *process) func() {
		c.Tell("%v's disk stalls", p.ID)
		p.Disk.Stalled = true
		return func() { p.Disk.Stalled = false }
	},
	func(c *cluster, p *process) func() {
		c.Tell("%v's disk fills up", p.ID)
		p.Disk.Full = true
		return func() { p.Disk.Full = false }
	},
	func(c *cluster, p *process) func() {
		p.Disk.SyncJitter = c.UpTo(c.interval)
		return func() { p.Disk.SyncJitter = 0 }
	},
	func(_ *cluster, p *process) func() { p.Disk.FailSync = true; return nil },
	func(c *cluster, p *process) func() { c.replaceDisk(c.harm(p), sim.NewFiles()); return nil },
	restoreOldDisk, damageFile, damageFile, twin, disaster, flipInMemory, forgeStore, drain, crashAtASplit, crashAtASplit,
	callsFail, callsFail, lieAboutOffers, lieAboutOffers, forgeCommits, replayATransaction,
}

func (c *cluster) crashOf(p *process) func() { return pick(c, []func(){p.Kill, p.CutPower}) }

// callsFail harms no byte, so it may strike any number of disks at once.
func callsFail(c *cluster, p *process) func() {
	victims := pick(c, [][]*process{{p}, {p}, c.nodes, c.sealers, c.all()})
	c.failCalls(victims, pick(c, lapses), "", pick(c, []int{100, 50, 10}))
	return func() {
		for _, p := range victims {
			p.Disk.Fault = nil
		}
	}
}

func crashInsideAJob(c *cluster, p *process) func() {
	p.Disk.CrashAfter(1+c.Rand.IntN(24), c.crashOf(p))
	return nil
}

// crashAtAMessage ends p just after it has sent something other than a heartbeat.
func crashAtAMessage(c *cluster, p *process) func() {
	left, crash := 1+c.Rand.IntN(12), c.crashOf(p)
	c.onSend = func(from, _ wire.Peer, m wire.Message) {
		if h, ok := m.(wire.Heartbeat); from == p.ID && (!ok || !h.IsHeartbeat()) {
			if left--; left == 0 {
				c.After(0, crash)
			}
		}
	}
	return func() { left = 0 }
}

// crashLoop ends each boot of p at some point of its start or recovery.
func crashLoop(c *cluster, p *process) func() {
	looping := true
	var again func()
	again = func() {
		if looping {
			c.crashOf(p)()
			c.After(time.Millisecond, p.Start)
			p.Disk.CrashAfter(1+c.Rand.IntN(60), c.crashOf(p))
			c.After(c.UpTo(3*c.interval)+2*time.Millisecond, again)
		}
	}
	again()
	return func() { looping = false }
}

func crashEverything(c *cluster, _ *process) func() {
	for _, p := range pick(c, [][]*process{c.all(), c.nodes, c.sealers}) {
		p.CutPower()
	}
	return nil
}

// disaster is the most that the promises cover: every node loses power, and one
// of them its disk. Each sealed cut must then be rebuilt from a single other.
func disaster(c *cluster, _ *process) func() {
	lost := c.harm(pick(c, c.nodes))
	for _, p := range c.nodes {
		p.CutPower()
	}
	c.replaceDisk(lost, sim.NewFiles())
	return nil
}

// flipInMemory flips a bit in the next batch that a backup takes, after every check. In a
// key that gives a wrong commitment, and in a value one that does not match its hash.
func flipInMemory(c *cluster, p *process) func() {
	if p.ID.IsSealer() {
		return nil
	}
	p = c.harm(p)
	c.miscomputes[p.ID], c.rotten[p.ID] = true, true
	flipped := false
	c.afterCheck(p, func(raw []byte) {
		var b wire.Batch
		if !flipped && codec.Decode(raw, &b) == nil && len(b.Writes()) > 0 && !b.Writes()[0].Delete {
			c.Tell("%v has a bit flipped in batch %d of shard %d", p.ID, b.Seq, b.Shard)
			part := pick(c, [][]byte{b.Writes()[0].Key, b.Writes()[0].Value})
			part[len(part)-1] ^= 1 // It aliases the message, as the node's copy does.
			flipped = true
		}
	})
	return nil
}

func forgeStore(c *cluster, _ *process) func() {
	if p := c.harm(pick(c, c.nodes)); !c.rots(p.ID) {
		p.CutPower()
		c.forge(p)
	}
	return nil
}

// crashAtASplit keeps a node down for a while, from about when it attests a split.
func crashAtASplit(c *cluster, _ *process) func() {
	c.onSend = func(from, _ wire.Peer, m wire.Message) {
		r, ok := m.(*wire.Report)
		if ok && slices.ContainsFunc(r.Attestations, func(a wire.Attestation) bool { return a.Split != nil }) && c.Chance(40) {
			c.onSend = nil
			p, wait := c.process(from), c.UpTo(2*c.interval)
			c.After(wait, func() {
				if c.writeGap != 0 { // The faults have not ended.
					p.stop()
				}
			})
			c.After(wait+c.UpTo(4*c.interval), p.resume)
		}
	}
	return nil
}

// drain is no fault, but an operator may do it amid any.
func drain(c *cluster, _ *process) func() {
	amend := func(a wire.Amendment) {
		if s := pick(c, c.sealers).sealer(); s != nil {
			c.Tell("an operator drains %v and undrains %v", a.Drain, a.Undrain)
			s.Amend(a)
		}
	}
	id := pick(c, c.nodes).ID
	amend(wire.Amendment{Drain: id})
	return func() { amend(wire.Amendment{Undrain: id}) }
}

func partition(c *cluster, p *process) func() {
	switch kind := c.Rand.IntN(6); kind {
	case 0:
		c.isolate(p.ID)
	case 1:
		c.isolate(p.ID, pick(c, c.nodes).ID, pick(c, c.sealers).ID)
	case 2, 3:
		c.cutFrom(p.ID, kind == 2)
	case 4:
		deaf := c.Chance(50)
		c.Tell("%v is deaf: %v, mute: %v", p.ID, deaf, !deaf)
		c.Blocked = func(from, to wire.Peer, _ wire.Message) bool { return deaf && to == p.ID || !deaf && from == p.ID }
	default:
		c.cutLinks(25, func(_, _ wire.Peer) bool { return true })
	}
	return func() { c.Tell("the partition ends"); c.Blocked = nil }
}

func loseMessages(c *cluster, _ *process) func() {
	c.LossPercent, c.DoublePercent, c.ReorderPercent = c.Rand.IntN(30), c.Rand.IntN(30), c.Rand.IntN(50)
	c.Tell("the network loses %d%%", c.LossPercent)
	return func() { c.LossPercent, c.DoublePercent, c.ReorderPercent = 0, 0, 0 }
}

func skewClock(c *cluster, p *process) func() {
	scale := pick(c, []time.Duration{time.Second, time.Hour})
	p.Skew, p.DriftPercent = c.UpTo(2*scale)-scale, c.Rand.IntN(21)-10
	c.Tell("%v's clock is %v out, and its timer %d%% fast", p.ID, p.Skew, p.DriftPercent)
	if slices.Contains(c.sealers, p) {
		c.sealersDrifts = append(c.sealersDrifts, p.DriftPercent)
	}
	c.noteWrongClocks() // One may be set right again before the root that they date is seen.
	return nil
}

// restoreOldDisk copies p's disk now, and puts the copy back later.
func restoreOldDisk(c *cluster, p *process) func() {
	old := p.Disk.Files.Clone()
	return func() {
		if c.harm(p) == p {
			c.replaceDisk(p, old)
		}
	}
}

func damageFile(c *cluster, p *process) func() {
	p = c.harm(p)
	part := pick(c, []string{"", ".table", ".rows", ".steps", "wal", "log"})
	if c.Chance(70) {
		c.rot(p, part, c.flipBit)
		return pick(c, []func(){nil, p.Kill})
	}
	p.CutPower()
	c.rot(p, part, c.truncate)
	return nil
}

func twin(c *cluster, p *process) func() {
	if c.twin != nil || p.Down() {
		return nil
	}
	c.startTwin(c.harm(p))
	return c.endTwin
}

// answerForEmptiedKeepers plays the operator until stop is called. If the sealers of a registry with three nodes, beside
// drained ones, ask for the word that their disks are the newest, it restarts one with the emptied node named as lost. It answers
// only for a node whose disk a fault has harmed, and never in a larger registry, so that any other wait fails the test.
func (c *cluster) answerForEmptiedKeepers() (stop func()) {
	lost, stopped := c.lost, len(c.nodes)-c.drained > 3
	var look func()
	look = func() {
		if stopped {
			return
		}
		for _, p := range c.sealers {
			for _, n := range c.nodes {
				asks := fmt.Sprint("the operator's word that no sealer has a newer disk, since the marks of ", n.ID, " are gone")
				if n.harmedAt != 0 && p.sealer() != nil && strings.Contains(p.sealer().Waiting(), asks) {
					c.t.Log("the operator gives the word")
					c.lost = []wire.Peer{n.ID}
					p.Kill()
					return
				}
			}
		}
		c.After(time.Second, look)
	}
	c.After(5*time.Second, look)
	return func() { c.lost, stopped = lost, true }
}
