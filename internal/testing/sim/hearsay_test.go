package sim_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// This file is about nodes that start while no sealer is up (R10).

// hearsayTime is how long such a node gets to serve, from its start.
const hearsayTime = 10 * time.Second

func (c *cluster) stopSealers() {
	c.Tell("every sealer stops")
	for _, p := range c.sealers {
		p.stop()
	}
}

// latest reads key at the latest epoch, which must be least or a later one.
func (c *cluster) latest(key []byte, least uint64) reading {
	return func(s *reads.Service) error {
		epoch, err := s.Await(context.Background(), key, httpwire.Optional{}, 0)
		if err == nil {
			err = c.keyAt(epoch, key)(s)
		}
		if err == nil && epoch < least {
			c.Failf("R10: %s is served at epoch %d as the latest, and its other members have epoch %d", key, epoch, least)
		}
		return err
	}
}

// servesSoon requires that p comes to serve, and checks each answer on the way.
func (c *cluster) servesSoon(p *process, r reading) {
	c.t.Helper()
	start := c.Now()
	if c.serves(p, r); c.Now()-start > hearsayTime {
		c.t.Errorf("%v took %v to serve", p.ID, c.Now()-start)
	}
}

// keepsRefusing requires that p gives no answer for as long as it would have needed.
func (c *cluster) keepsRefusing(p *process, r reading) {
	c.t.Helper()
	for end := c.Now() + hearsayTime; c.Now() < end; c.Run(c.interval / 2) {
		if c.ask(p, r) == nil {
			c.t.Fatalf("at %v: %v has answered", c.Now(), p.ID)
		}
	}
}

// restEpoch stops the sealers once every running node has the newest epoch, and returns that.
func (c *cluster) restEpoch() uint64 {
	c.seals(1)
	c.Run(c.interval / 2)
	c.stopSealers()
	return c.epoch()
}

// keepPast does for every running node what its daemon does all the time.
func (c *cluster) keepPast() {
	for _, p := range c.nodes {
		if p.node() != nil {
			c.must(c.ask(p, func(s *reads.Service) error {
				s.KeepMap()
				_, err := s.KeepPast()
				return err
			}))
		}
	}
}

func TestWithoutSealersANodeCatchesUpAndServes(t *testing.T) {
	for name, leave := range map[string]func(c *cluster, p *process) (back func()){
		"it missed nothing": func(_ *cluster, p *process) func() { return p.CutPower },
		"it was down":       func(_ *cluster, p *process) func() { p.stop(); return p.resume },
		"its disk is empty": func(c *cluster, p *process) func() { return func() { c.replaceDisk(p, sim.NewFiles()) } },
		"its disk is old": func(c *cluster, p *process) func() {
			old := p.Disk.Files.Clone()
			return func() { c.replaceDisk(p, old) }
		},
		"it missed the seal of a batch that it attested": func(c *cluster, p *process) func() {
			c.onSend = func(from, _ wire.Peer, m wire.Message) {
				if r, ok := m.(*wire.Report); ok && from == p.ID && len(r.Attestations) > 0 {
					c.onSend = nil
					c.After(10*time.Millisecond, p.stop)
				}
			}
			return p.resume
		},
	} {
		for _, fullStop := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", full stop: ", fullStop), func(t *testing.T) {
				c := scenario(t, oneShard)
				p := c.nodes[2]
				back := leave(c, p)
				for range 4 {
					c.put(keys(0, 20)...)
				}
				epoch := c.restEpoch()
				if back(); fullStop {
					c.nodes[0].CutPower()
					c.nodes[1].CutPower()
				}
				for _, p := range slices.Backward(c.nodes) {
					c.servesSoon(p, c.latest(keyName(0), epoch))
					c.must(c.ask(p, c.recount(epoch, c.shard())))
				}
				c.refuses(p.ID, wire.Recovering)
				c.finish()
			})
		}
	}
}

func TestWithoutSealersANodeServesNothingUntilAMemberAnswers(t *testing.T) {
	c := scenario(t, oneShard)
	p, old := c.nodes[0], c.nodes[0].Disk.Files.Clone()
	for range 4 {
		c.put(keys(0, 20)...)
	}
	epoch := c.restEpoch()
	c.nodes[2].stop()
	c.replaceDisk(p, old)
	c.nodes[1].stop()
	c.keepsRefusing(p, c.latest(keyName(0), epoch))
	c.nodes[2].resume()
	c.servesSoon(p, c.latest(keyName(0), epoch))
	c.finish()
}

// Nodes 1 to 3 hold the first shard, and nodes 3 to 5 the third. Only node 1 gets the last notice.
func TestAfterAFullStopEachShardIsServedAtTheNewestEpochThatAMemberHas(t *testing.T) {
	l := oneShard
	l.nodes, l.shards = 5, 3
	c := scenario(t, l)
	c.seals(1)
	c.Run(c.interval / 4)
	c.Blocked = func(_, to wire.Peer, m wire.Message) bool {
		_, notice := m.(*wire.Notice)
		return notice && to != 1
	}
	w := c.newWrite(keyName(0))
	epoch := c.attempt(1, w).Epoch
	c.Run(c.interval / 4)
	c.stopSealers()
	for _, p := range c.nodes {
		p.stop()
	}
	// Two members that start before it rightly go by each other until it answers.
	c.nodes[0].resume()
	c.await("node 1 to start", func() bool { return c.nodes[0].Machine != nil })
	for _, p := range c.nodes[1:] {
		p.resume()
	}
	for _, p := range c.nodes[:3] {
		c.servesSoon(p, c.latest(w.Key, epoch))
	}
	for _, p := range c.nodes[2:] {
		c.servesSoon(p, c.latest(keyName(keyCount-1), epoch-1))
	}
	c.finish()
}

func TestWithoutSealersALiarIsNotBelieved(t *testing.T) {
	for name, forge := range map[string]func(*wire.Notice){
		"a later cut":      func(n *wire.Notice) { n.Shards[0].Cut.Seq += 100 },
		"other members":    func(n *wire.Notice) { n.Shards[0].Members = []wire.Peer{1, 2} },
		"a shorter window": func(n *wire.Notice) { n.WindowInterims-- },
		"a later epoch":    func(n *wire.Notice) { n.Epoch += 100 },
		"no signature":     func(n *wire.Notice) { n.Signature = nil },
	} {
		t.Run(name, func(t *testing.T) {
			c := scenario(t, oneShard)
			p := c.nodes[0]
			p.stop()
			c.put(keys(0, 20)...)
			epoch := c.restEpoch()
			c.nodes[2].stop()
			c.onSend = func(from, _ wire.Peer, m wire.Message) {
				if h, ok := m.(*wire.Hearsay); ok && from == 2 && len(h.Notices) > 0 {
					h.Notices[0].Shards = slices.Clone(h.Notices[0].Shards)
					forge(&h.Notices[0])
				}
			}
			p.resume()
			c.keepsRefusing(p, c.latest(keyName(0), epoch))
			c.nodes[2].resume()
			c.servesSoon(p, c.latest(keyName(0), epoch))
			c.finish()
		})
	}
}

func TestANodeThatGoesByHearsayAttestsAndLeadsNothing(t *testing.T) {
	c := scenario(t, oneShard)
	c.startWriting(c.interval / 3)
	p := c.nodes[0]
	// Its boot is registered, and may be granted the shard.
	c.Blocked = func(_, to wire.Peer, m wire.Message) bool {
		_, notice := m.(*wire.Notice)
		return notice && to == p.ID
	}
	p.CutPower()
	c.await("a start", func() bool { return p.node() != nil })
	c.onSend = func(from, _ wire.Peer, m wire.Message) {
		r, report := m.(*wire.Report)
		if _, replicates := m.(*wire.Replicate); from == p.ID && (replicates || report && len(r.Attestations)+len(r.Complaints) > 0) {
			c.Failf("R10: %v sends %+v before its first notice", from, m)
		}
	}
	c.Run(3 * c.interval)
	c.writeGap = 0
	c.seals(4)
	c.servesSoon(p, c.latest(keyName(0), c.epoch()-2))
	c.finish()
}

func TestANodeThatFollowsItsPeersByHearsayForLongPrunesItsStore(t *testing.T) {
	l := oneShard
	l.window = 4
	c := scenario(t, l)
	p, first := c.nodes[2], c.shard().Cut.Seq
	c.cutFrom(p.ID, true)
	p.CutPower()
	c.startWriting(c.interval)
	c.seals(40)
	c.writeGap = 0
	c.seals(3)
	c.servesSoon(p, c.latest(keyName(0), c.epoch()-2))
	if _, err := p.node().Answer(1, &wire.RepairRequest{Seq: first, Part: wire.PagesPart}); err == nil {
		t.Errorf("batch %d is still stored, of %d", first, c.shard().Cut.Seq)
	}
	c.finish()
}

func TestWithoutSealersAFreshClientGetsTheMapAndThePast(t *testing.T) {
	t.Run("after kills", func(t *testing.T) { testThePastOutlasts(t, func(p *process) { p.Kill() }) })
	t.Run("after a power cut", func(t *testing.T) { testThePastOutlasts(t, func(p *process) { p.CutPower() }) })
}

func testThePastOutlasts(t *testing.T, end func(*process)) {
	c := scenario(t, oneShard)
	w := c.newWrite(keyName(0))
	past := c.attempt(1, w).Epoch
	for range 4 {
		c.put(keys(0, 20)...)
		c.keepPast()
	}
	epoch := c.restEpoch()
	c.keepPast()
	for _, p := range c.nodes {
		end(p)
	}
	c.replaceDisk(c.nodes[2], sim.NewFiles())
	for _, p := range c.nodes {
		c.servesSoon(p, c.latest(w.Key, epoch))
		c.keepPast()
		c.must(c.ask(p, func(s *reads.Service) error {
			m, err := s.Map(0)
			if err == nil && (len(m.Routes) != 1 || !slices.Equal(m.Routes[0].Members, c.shard().Members)) {
				err = fmt.Errorf("the map has the routes %+v", m.Routes)
			}
			if err == nil {
				_, err = s.Consistency(past+1, epoch+1)
			}
			return err
		}))
	}
	c.must(c.ask(c.nodes[0], c.keyAt(past, w.Key)))
	c.finish()
}

// blackout stops the sealers amid writes, splits and moves, and restarts nodes meanwhile. One of those
// may have been down for long, or come back with an old or empty disk. Their shards must be served all the same.
func (c *cluster) blackout() {
	c.t.Helper()
	c.startWriting(c.interval / 3)
	c.startReading(c.interval / 2)
	p := c.harm(pick(c, c.nodes))
	old, fate := p.Disk.Files.Clone(), c.Rand.IntN(5)
	if fate == 0 {
		c.After(c.UpTo(c.interval), p.stop)
	}
	c.Run(c.interval + c.UpTo(8*c.interval))
	c.stopSealers()
	c.writeGap = 0
	c.Run(c.UpTo(c.interval / 4))
	switch fate {
	case 1:
		c.replaceDisk(p, old)
	case 2:
		c.replaceDisk(p, sim.NewFiles())
	}
	for _, other := range c.nodes {
		if c.Chance(70) {
			c.crashOf(other)()
		}
	}
	p.resume()
	// Then some of them end again in the midst of catching up, or messages are lost.
	undo := pick(c, []fault{crashInsideAJob, crashAtAMessage, crashLoop, loseMessages, partition})(c, pick(c, c.nodes))
	if c.Run(c.UpTo(hearsayTime / 2)); undo != nil {
		undo()
	}
	// One that may have the second copy of a cut only as logged batches waits for a sealer.
	waits := map[wire.Peer]bool{}
	c.onSend = func(from, _ wire.Peer, m wire.Message) {
		if want, ok := m.(*wire.WantHearsay); ok {
			waits[from] = len(want.Missed) > 0
		}
	}
	c.Run(hearsayTime)
	c.readGap = 0
	// The last seal may have reached no node, and a node that kept running does not catch up.
	for _, s := range c.epochs[c.epoch()-1].shards {
		key, now, served := append(slices.Clone(s.Lo), '!'), shardOf(c.current, s.Lo), false
		if !s.Covers(key) {
			key = s.Lo // It ends at that very key.
		}
		read := c.latest(key, c.epoch()-2)
		for _, id := range s.Members {
			p := c.process(id)
			c.await("a start", func() bool { return p.node() != nil })
			if p.node().Status().Informed || waits[id] || !slices.Contains(now.Members, id) || !now.Covers(key) {
				served = c.ask(p, read) == nil || served
			} else {
				c.serves(p, read)
				served = true
			}
		}
		if !served {
			c.t.Errorf("at %v: no member serves shard %d\n%s", c.Now(), s.Shard, c.describe())
		}
	}
	c.finish()
}

func TestBlackouts(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, seed, randomLayout(seed))
			c.Tell("%+v", c.layout)
			c.put(keys(0, keyCount)...)
			c.settle()
			c.blackout()
		})
	}
}
