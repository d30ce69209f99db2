package sim_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/keeper"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// This file has real nodes as the sealers' keepers (R14).

// resumeLimit is how soon roots come again, once enough sealers and keepers are up.
const resumeLimit = 10 * time.Second

func ofSize(sealers, nodes, sites int) layout {
	l := oneShard
	l.sealers, l.nodes, l.sites = sealers, nodes, sites
	return l
}

// committee returns the keepers that a leader has applied.
func (c *cluster) committee() keeper.Committee {
	c.t.Helper()
	leads := func(p *process) bool { return p.sealer() != nil && p.sealer().Leading() && p.sealer().State() != nil }
	c.await("a leader", func() bool { return slices.ContainsFunc(c.sealers, leads) })
	return c.sealers[slices.IndexFunc(c.sealers, leads)].sealer().State().Committee
}

// resumesInTime requires that a node shows an epoch which is not sealed yet, within the limit from a given time.
func (c *cluster) resumesInTime(from time.Duration) {
	c.t.Helper()
	// The next epoch may have been committed before the fault.
	want := c.epoch() + 2
	c.await("a new root", func() bool {
		return slices.ContainsFunc(c.nodes, func(p *process) bool { return p.node() != nil && p.node().Status().Epoch >= want })
	})
	if c.t.Logf("roots resumed after %v", c.Now()-from); c.Now()-from > resumeLimit {
		c.t.Errorf("that is over %v", resumeLimit)
	}
}

func (c *cluster) fullStop() {
	for _, p := range c.all() {
		p.stop()
	}
}

func (c *cluster) startAllBut(left ...*process) {
	for _, p := range c.all() {
		if !slices.Contains(left, p) {
			c.After(c.UpTo(time.Second), p.resume)
		}
	}
}

func TestNothingIsSealedBeforeAKeeperHasItOnDisk(t *testing.T) {
	c := scenario(t, oneShard)
	w := c.newWrite(keyName(1))
	c.seals(1)
	epoch := c.epoch()
	for _, p := range c.nodes {
		p.Disk.SlowPart, p.Disk.SlowTime = keeper.FileName, 8*c.interval
	}
	c.submit(1, w)
	if c.Run(6 * c.interval); c.epoch() > epoch || w.answers > 0 {
		t.Errorf("R14: with no mark after epoch %d, epoch %d is sealed, and the write has %d answers", epoch, c.epoch(), w.answers)
	}
	for _, p := range c.sealers {
		if got := p.sealer().Waiting(); !strings.HasSuffix(got, "of the keepers node-1,node-2,node-3") {
			t.Errorf("%v says %q", p.ID, got)
		}
	}
	c.heal()
	c.await("the answer", w.decided)
	c.settle()
}

func TestAFoundingWaitsForNoNodesReplay(t *testing.T) {
	c := scenario(t, oneShard)
	c.fullStop()
	slow := c.nodes[2]
	slow.Disk.SlowPart, slow.Disk.SlowTime = "wal", 2*resumeLimit
	c.startAllBut()
	if c.resumesInTime(c.Now()); slow.node() != nil {
		t.Error("the node has opened its log already")
	}
	c.finish()
}

func TestRootsKeepTimeWithTwoNodesDown(t *testing.T) {
	for nodes := 3; nodes <= 6; nodes++ {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			c := scenario(t, ofSize(3, nodes, 0))
			c.nodes[0].stop()
			c.nodes[1].stop()
			c.seals(2)
			c.rootsKeepTime(12)
			c.finish()
		})
	}
}

// Only the two nodes and the sealers know of the write, and then the sealers forget it.
func TestTwoNodesOfFiveGoOnAndAreWaitedFor(t *testing.T) {
	c := scenario(t, ofSize(3, 5, 0))
	old := c.sealersDisks()
	for _, p := range c.nodes[2:] {
		p.stop()
	}
	c.put(keyName(1))
	c.fullStop()
	newer, epoch := c.sealersDisks(), c.epoch()
	for i, p := range c.sealers {
		c.replaceDisk(p, old[i])
	}
	c.startAllBut(c.nodes[:2]...)
	if c.Run(3 * resumeLimit); c.epoch() != epoch || slices.ContainsFunc(c.sealers, func(p *process) bool { return p.sealer().Ready() }) {
		t.Errorf("R14: the old disks go on\n%s", c.describe())
	}
	for i, p := range c.sealers {
		c.replaceDisk(p, newer[i])
	}
	c.finish()
}

func TestASiteIsCutOffAndAnotherMachineLosesPower(t *testing.T) {
	for _, machine := range []int{1, 2, 4, 8} {
		t.Run(fmt.Sprint(machine), func(t *testing.T) {
			c := scenario(t, ofSize(5, 9, 3))
			c.isolate(1, 4, 7, wire.Sealer(1), wire.Sealer(4))
			c.seals(5)
			lost := []*process{c.nodes[machine]}
			if machine < len(c.sealers) {
				lost = append(lost, c.sealers[machine])
			}
			for _, p := range lost {
				p.stop()
				c.After(2*time.Second, p.resume)
			}
			c.resumesInTime(c.Now())
			c.put(keyName(1))
			c.finish()
		})
	}
}

func TestATenthOfTheNodesNeverReturnsFromAFullStop(t *testing.T) {
	for _, nodes := range []int{4, 9, 30} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			c := scenario(t, ofSize(3, nodes, 0))
			dead := []*process{c.sealers[0]}
			for _, id := range c.committee().Keepers[2:][:(nodes+9)/10] {
				dead = append(dead, c.process(id))
			}
			c.fullStop()
			c.startAllBut(dead...)
			c.resumesInTime(c.Now())
			c.put(keyName(1))
			c.finish()
		})
	}
}

// Each second a keeper leaves, so that in the end none of the first ones is left.
func TestRootsKeepTimeWhileTheKeepersChurn(t *testing.T) {
	c := scenario(t, ofSize(3, 40, 0))
	first := c.committee().Keepers
	for _, id := range first {
		p := c.process(id)
		p.stop()
		c.After(10*time.Second, p.resume)
		c.rootsKeepTime(1)
	}
	// The churn goes on through a restart of all the sealers.
	last := c.committee().Keepers[:5]
	for i, id := range last {
		c.After(time.Duration(i)*time.Second, c.process(id).stop)
	}
	over := c.Now() + time.Duration(len(last)-1)*time.Second
	for _, p := range c.sealers {
		p.CutPower()
	}
	c.resumesInTime(c.Now())
	if now := c.committee(); len(now.Keepers) != keeper.MaxKeepers || now.Version < uint64(len(first)) {
		t.Errorf("the keepers went from %v to %v", first, now)
	}
	for c.Now() <= over { // A node that stopped after the healing would stay down.
		c.rootsKeepTime(1)
	}
	c.finish()
}

func TestAKeeperThatIsNamedAsLostIsNotWaitedFor(t *testing.T) {
	c := scenario(t, oneShard)
	c.fullStop()
	c.startAllBut(c.nodes[2])
	c.Run(resumeLimit)
	for _, p := range c.sealers {
		if got, want := p.sealer().Waiting(), fmt.Sprint(wire.SealingWaits, "1 more of the keepers node-3, before ", p.ID, " can trust that no sealer was replaced"); got != want {
			t.Errorf("%v says %q, want %q", p.ID, got, want)
		}
	}
	c.lost = []wire.Peer{3}
	for _, p := range c.sealers {
		p.Kill()
	}
	c.resumesInTime(c.Now())
	c.put(keyName(1))
	c.finish()
}

// The sealers date a root as they propose it. From there to a node are five messages in a row, without the keepers.
func TestKeepersCostOneRoundTrip(t *testing.T) {
	const distance = 50 * time.Millisecond
	c := scenario(t, ofSize(3, 9, 0))
	c.Distance, c.MaxDelay = distance, time.Millisecond
	c.seals(4)
	var longest time.Duration
	seen := map[[2]uint64]bool{}
	c.Received = func(p *sim.Process, m wire.Message) {
		if notice, ok := m.(*wire.Notice); ok && !seen[[2]uint64{uint64(p.ID), notice.Epoch}] {
			seen[[2]uint64{uint64(p.ID), notice.Epoch}] = true
			longest = max(longest, c.TrueTime().Sub(c.epochs[notice.Epoch].header.Time))
		}
	}
	if c.seals(8); longest == 0 || longest > 7*distance+distance/2 {
		t.Errorf("a notice took %v", longest)
	}
}

func TestANodeWithoutRoomKeepsItsNewestRoot(t *testing.T) {
	c := scenario(t, oneShard)
	p := c.nodes[0]
	c.nodes[1].stop()
	c.nodes[2].stop()
	p.Disk.Full = true
	c.seals(4)
	c.await("it to show the epoch", func() bool { return p.node().Reads().Newest().Epoch == c.epoch() })
	shown := c.epoch()
	c.Run(c.interval / 4) // It shows a root while it writes that.
	var hello *wire.Hello
	c.onSend = func(_, _ wire.Peer, m wire.Message) {
		if h, ok := m.(*wire.Hello); ok && hello == nil {
			hello = h
		}
	}
	p.CutPower()
	c.await("it to start", func() bool { return hello != nil })
	if root, err := c.key.CheckSignedRoot(hello.ShownRoot); err != nil || root.Epoch < shown {
		t.Errorf("R14: it showed epoch %d, and starts with %+v, %v", shown, root, err)
	}
	c.finish()
}

func TestANodeWhoseDiskHangsServesNewEpochs(t *testing.T) {
	c := scenario(t, oneShard)
	p := c.nodes[2]
	p.Disk.Stalled = true
	c.seals(3)
	epoch := c.epoch()
	if c.Run(c.interval); p.node().Reads().Newest().Epoch < epoch {
		t.Errorf("it shows epoch %d, want %d", p.node().Reads().Newest().Epoch, epoch)
	}
	c.finish()
}

func TestAFullStopEndsWithoutTheNodesThatWereDownBefore(t *testing.T) {
	c := scenario(t, ofSize(3, 5, 0))
	c.nodes[0].stop()
	c.nodes[4].stop()
	c.seals(6)
	for _, p := range c.all() {
		p.stop()
	}
	for _, p := range slices.Concat(c.sealers, c.nodes[1:4]) {
		p.resume()
	}
	c.put(keyName(1))
	c.finish()
}

func TestANodeThatWasAwayGetsItsFirstEpochWithTheOthers(t *testing.T) {
	c := scenario(t, ofSize(3, 5, 0))
	p := c.nodes[4]
	p.stop()
	for _, other := range c.nodes {
		other.Disk.SlowPart, other.Disk.SlowTime = "root.", c.interval/20
	}
	c.seals(6)
	var first *wire.Notice
	var registered uint64
	c.onSend = func(from, to wire.Peer, m wire.Message) {
		if _, ok := m.(*wire.Report); ok && from == p.ID && registered == 0 {
			registered = c.epoch()
		}
		if notice, ok := m.(*wire.Notice); ok && to == p.ID && first == nil {
			first = notice
		}
	}
	p.resume()
	c.await("its notice", func() bool { return first != nil })
	if first.Epoch > registered+1 {
		t.Errorf("it was registered by epoch %d, and its first notice is of epoch %d", registered, first.Epoch)
	}
	c.finish()
}

// A mark could have come from a sealer that was frozen, so only a notice shows that the sealers went on after the loss.
func TestAnEmptiedNodeOfThreeNeedsNoOperatorOnceItHasHadANotice(t *testing.T) {
	for _, noticed := range []bool{false, true} {
		t.Run(fmt.Sprint(noticed), func(t *testing.T) {
			c := scenario(t, oneShard)
			emptied := c.nodes[2]
			c.Blocked = func(_, to wire.Peer, m wire.Message) bool {
				_, isNotice := m.(*wire.Notice)
				return isNotice && to == emptied.ID && !noticed
			}
			c.wipe(emptied)
			c.Run(3 * c.interval)
			c.fullStop()
			c.startAllBut()
			if noticed {
				c.resumesInTime(c.Now())
			} else {
				c.Run(resumeLimit)
				asks := func(p *process) bool { return strings.HasSuffix(p.sealer().Waiting(), "the marks of node-3 are gone") }
				if !slices.ContainsFunc(c.sealers, asks) {
					t.Error("no sealer waits for the operator")
				}
			}
			c.finish()
		})
	}
}
