package sim_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node"
	"github.com/shardroot/shardroot/internal/node/proving"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// This file overloads a registry whose nodes pay for their work, with the real gate, flow control and planner.

const (
	// There is a read for each readsApart writes.
	readsApart = 4
	// Loads are offered every loadStep. A write that has had no room for writePatience is given up, as bench does.
	loadStep, writePatience = 10 * time.Millisecond, 2 * time.Second
	// Writes leave together, at most once in sendGap, and not while the loop is further behind than that.
	sendGap = 100 * time.Millisecond
	// A read is late after readLimit. The cores are slow, so that is more than a real one's.
	readLimit = 100 * time.Millisecond
	// A proof is verified for one read in verifiedReads.
	verifiedReads = 100
)

// peakRate is how many writes a second, with their reads, take four fifths of a node's core.
const peakRate = 0.8 * float64(time.Second) / float64(3*(jobPrice+loopPrice)+readPrice/readsApart)

// A pricedCluster has a sender and a read port for each node.
type pricedCluster struct {
	*cluster
	ports map[wire.Peer]*port
	paid  paid
	tally
}

// A tally counts what has ended.
type tally struct{ decided, lateWrites, answered, lateReads, refusedReads int }

// A port has what waits for one node.
type port struct {
	unsent    []*write
	openBytes int64
	sentAt    time.Duration
	reads     []pricedRead
	// Readers stay away until awayUntil, as the node has told them to.
	awayUntil time.Duration
}

type pricedRead struct {
	key            []byte
	bornAt, cameAt time.Duration
	left           []wire.Peer // the holders that it has yet to try
}

// newPricedCluster returns one of four nodes. Unless they press, they never tell the gate that senders wait, which is how it was in 17d23150.
func newPricedCluster(t *testing.T, press bool) *pricedCluster {
	l := layout{sealers: 1, nodes: 4, shards: 16, top: []int{4, 8}, pageRecords: 64, interval: 2 * time.Second, window: 40, memoryBytes: 64 << 20, planner: newPlanner}
	c := &pricedCluster{ports: map[wire.Peer]*port{}}
	l.priced = func(p *process) { price(p, l.interval, &c.paid) }
	l.configure = func(env machine.Env, config *node.Config) {
		gate := sim.CoreOf(env).Gate()
		if config.Crowded = gate.Crowded; press {
			config.Gate = gate
		}
	}
	c.cluster = scenario(t, l)
	for _, p := range c.nodes {
		c.ports[p.ID] = new(port)
	}
	return c
}

// offer runs so many times the peak for a while, and returns what ended meanwhile.
func (c *pricedCluster) offer(times float64, d time.Duration) tally {
	c.tally = tally{}
	due, count := 0.0, 0
	for end := c.Now() + d; c.Now() < end; c.Run(loadStep) {
		for due += times * peakRate * float64(len(c.nodes)) * loadStep.Seconds(); due >= 1; due-- {
			key := keyName(c.Rand.IntN(keyCount))
			shard := shardOf(c.current, key)
			if to := c.ports[shard.Primary]; to != nil {
				to.unsent = append(to.unsent, &write{Write: wire.Write{Key: key}, bornAt: c.Now()})
			}
			if count++; count%readsApart == 0 {
				c.pass(pricedRead{key: key, bornAt: c.Now(), left: readOrder(c.cluster, shard)})
			}
		}
		for _, p := range c.nodes {
			if at := c.ports[p.ID]; p.node() == nil {
				*at = port{}
			} else {
				c.send(p)
				c.serve(p)
			}
		}
	}
	return c.tally
}

// readOrder returns a cache if the shard has any, then its primary, and then a backup.
func readOrder(c *cluster, shard *ledger.Shard) (order []wire.Peer) {
	if len(shard.Caches) > 0 {
		order = append(order, pick(c, shard.Caches))
	}
	backups := slices.DeleteFunc(slices.Clone(shard.Members), func(id wire.Peer) bool { return id == shard.Primary })
	return append(order, shard.Primary, pick(c, backups))
}

// pass takes a read to its next holder that is up, unless that is full.
func (c *pricedCluster) pass(r pricedRead) {
	for i, id := range r.left {
		if to := c.ports[id]; to != nil && c.process(id).node() != nil {
			if c.Now() < to.awayUntil {
				break
			}
			r.cameAt, r.left = c.Now(), r.left[i+1:]
			to.reads = append(to.reads, r)
			return
		}
	}
	c.refusedReads++
}

// send submits as many of the waiting writes as p's window has room for, under one signature.
func (c *pricedCluster) send(p *process) {
	const valueBytes, writeBytes = 200, 256
	to := c.ports[p.ID]
	for len(to.unsent) > 0 && c.Now()-to.unsent[0].bornAt > writePatience {
		to.unsent = to.unsent[1:]
	}
	room := min(int((p.node().Window()-to.openBytes)/writeBytes), len(to.unsent))
	if room <= 0 || c.Now()-to.sentAt < sendGap || p.Core().Loop.Owed() > sendGap {
		return
	}
	to.sentAt = c.Now()
	group, signed, sent := to.unsent[:room], make([]*wire.Write, room), make([]wire.Write, room)
	to.unsent, to.openBytes = to.unsent[room:], to.openBytes+int64(room)*writeBytes
	for i, w := range group {
		w.ID.Epoch, w.attempts, signed[i] = c.epoch(), 1, &w.Write
		binary.LittleEndian.PutUint64(w.ID.Nonce[:], c.Rand.Uint64())
		w.Value = append(slices.Clone(w.ID.Nonce[:tagBytes]), make([]byte, valueBytes-tagBytes)...)
	}
	c.sign(signed...)
	for i, w := range group {
		c.writes[w.Fingerprint()], sent[i] = w, w.Write
	}
	p.node().Submit(sent, func(i int, r wire.Result) {
		w := group[i]
		if to.openBytes -= writeBytes; r.Epoch == 0 {
			return
		} else if r != w.fate {
			c.Failf("promise 1, R5: %v answered %v with %+v; the sealed history gives %+v", p.ID, w, r, w.fate)
		}
		if c.decided++; c.Now()-w.bornAt > 3*time.Second {
			c.lateWrites++
		}
	})
}

// serve takes reads as a port's worker does: while the gate has no delay, and no faster than its thread can go.
func (c *pricedCluster) serve(p *process) {
	at, core := c.ports[p.ID], p.Core()
	for gate := core.Gate(); len(at.reads) > 0 && core.Port.Owed() < loadStep && gate.Delay() == 0; {
		r := at.reads[0]
		at.reads = at.reads[1:]
		refuse := func(then func()) {
			gate.Charge(1, refusalPrice)
			core.Port.Spend(refusalPrice, then)
		}
		if retryAfter := gate.Shed(c.Now() - r.cameAt); retryAfter > 0 {
			at.awayUntil = c.Now() + retryAfter
			refuse(func() { c.refusedReads++ })
			continue
		}
		more, answered := c.prove(p, r.key)
		if !answered {
			refuse(func() { c.pass(r) })
			continue
		}
		gate.Charge(1, readCharge+more)
		core.Port.Spend(readPrice+more, func() {
			if c.answered++; c.Now()-r.bornAt > readLimit {
				c.lateReads++
			}
		})
	}
}

// prove has p answer a read, and returns what that costs beyond a usual one.
func (c *pricedCluster) prove(p *process, key []byte) (more time.Duration, ok bool) {
	service := p.node().Reads()
	epoch, before := service.Newest().Epoch, service.Counts()
	// The node counts all the reads that this one stands for, and so asks for caches when a real one would.
	lookups := slices.Repeat([]proving.Lookup{{Epoch: epoch, Key: key}}, slowness)
	service.Keys(nil, lookups, nil)
	err := lookups[0].Err
	if err == nil && c.Rand.IntN(verifiedReads) == 0 {
		c.checkKey(epoch, key, lookups[0].Found)
	}
	if shard := shardOf(c.current, key); shard.Primary != p.ID && !slices.Contains(shard.Caches, p.ID) {
		more = leafPrice
	}
	return more + time.Duration(service.Counts().SlowOpenings-before.SlowOpenings)*derivingPrice, err == nil
}

// overload offers four fifths of the peak, which must be served in time, and then three times the peak. It returns
// the shares of the peak's writes and reads that are served once that has gone on for a while.
func (c *pricedCluster) overload() (writes, reads float64) {
	const measured = 10 * time.Second
	peak := peakRate * float64(len(c.nodes)) * measured.Seconds()
	if got := c.offer(0.8, 4*time.Second); !got.inTime() {
		c.t.Errorf("below the peak: %+v", got)
	}
	c.offer(3, 4*time.Second)
	got := c.offer(3, measured)
	writes, reads = float64(got.decided)/peak, float64(got.answered)*readsApart/peak
	c.t.Logf("at three times the peak, %.2f of its writes and %.2f of its reads are served: %+v", writes, reads, got)
	return writes, reads
}

func (t tally) inTime() bool {
	return t.decided > 0 && t.answered > 0 && t.lateWrites*100 <= t.decided && (t.lateReads+t.refusedReads)*100 <= t.answered
}

// Were this to fail, the prices would be too low for the next tests to show anything.
func TestOverloadCollapsesIfTheGateIsNotToldThatSendersWait(t *testing.T) {
	if writes, _ := newPricedCluster(t, false).overload(); writes > 0.7 {
		t.Errorf("%.2f of the peak's writes are sealed", writes)
	}
}

func TestOverloadSealsThePeakAndPasses(t *testing.T) {
	c := newPricedCluster(t, true)
	if writes, reads := c.overload(); writes < 0.9 || reads < 0.4 {
		t.Errorf("%.2f of the peak's writes and %.2f of its reads are served", writes, reads)
	}
	c.offer(0.5, 11*time.Second)
	if got := c.offer(0.5, 4*time.Second); !got.inTime() {
		t.Errorf("up to 15 s after the load has halved: %+v", got)
	}
}

func TestOverloadSealsThePeakBesideCopiesAndCaches(t *testing.T) {
	const valueBytes = 128 << 10
	c := newPricedCluster(t, true)
	var large []*write
	for _, key := range keys(0, keyCount) {
		large = append(large, c.newWrite(append(key, '+'), func(w *wire.Write) { w.Value = append(w.Value, make([]byte, valueBytes)...) }))
		c.persist(large[len(large)-1])
	}
	c.await("the large values", func() bool { return !slices.ContainsFunc(large, func(w *write) bool { return !w.decided() }) })
	c.onSend = func(from, _ wire.Peer, m wire.Message) {
		if from == c.shard().Primary {
			feignOverrun(m, c.shard().Shard)
		}
	}
	c.await("a cache", func() bool { return len(c.shard().Caches) > 0 })
	lost := c.nodes[2]
	c.After(6*time.Second, func() { c.wipe(lost) })
	// The other three nodes do the lost one's work, and it has all its shards to copy.
	if writes, _ := c.overload(); writes < 0.9 {
		t.Errorf("%.2f of the peak's writes are sealed", writes)
	}
	c.offer(0.5, 10*time.Second)
	c.await("the copies", func() bool { return lost.node() != nil && c.caughtUp(lost) })
	c.t.Log("copies and caches cost", c.paid[machine.Upkeep], c.paid[machine.Vital])
	if c.paid[machine.Upkeep] < time.Second || c.paid[machine.Vital] == 0 {
		t.Errorf("copies have cost %v, and caches %v", c.paid[machine.Upkeep], c.paid[machine.Vital])
	}
}
