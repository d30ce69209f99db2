package sim_test

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads"
)

// This file requires that a root is on some node's disk before a client hears of it (R14).

func TestARootThatNoNodeHasKeptIsNotShown(t *testing.T) {
	c := scenario(t, oneShard)
	w := c.newWrite(keyName(1))
	for _, p := range c.nodes {
		p.Disk.SlowPart, p.Disk.SlowTime = "root.", 8*c.interval
	}
	c.submit(1, w)
	c.await("the write to be sealed", func() bool { return w.fate.Epoch != 0 })
	c.Run(c.interval)
	shown := false
	c.read(c.nodes[1], func(s *reads.Service) error {
		_, err := s.Root(w.fate.Epoch)
		return err
	}, func(err error) { shown = err == nil })
	c.Run(c.interval)
	for _, p := range c.nodes {
		shown = shown || p.node().Reads().Newest().Epoch >= w.fate.Epoch
	}
	if shown || w.answers > 0 {
		t.Errorf("R14: epoch %d is on no node's disk; shown: %v, answers: %d", w.fate.Epoch, shown, w.answers)
	}
	c.heal()
	c.await("the answer", w.decided)
	c.settle()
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
	var hello *wire.Hello
	c.onSend = func(_, _ wire.Peer, m wire.Message) {
		if h, ok := m.(*wire.Hello); ok && hello == nil {
			hello = h
		}
	}
	p.CutPower()
	c.await("it to start", func() bool { return hello != nil })
	if root, err := c.key.CheckSignedRoot(hello.Witness); err != nil || root.Epoch < shown {
		t.Errorf("R14: it showed epoch %d, and starts with %+v, %v", shown, root, err)
	}
	c.finish()
}

func TestANodeWhoseDiskHangsServesWhatItsPeersHaveKept(t *testing.T) {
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

// Sealers on old disks would be shown their own root, and take the node for one that has forgotten nothing.
func TestNoReaderGivesAnEmptiedNodeItsFirstRoot(t *testing.T) {
	c := scenario(t, oneShard)
	c.seals(2)
	p, epoch := c.nodes[2], c.epoch()
	c.Blocked = func(from, _ wire.Peer, m wire.Message) bool {
		_, greets := m.(*wire.Hello)
		return greets && from == p.ID
	}
	c.wipe(p)
	c.await("it to start", func() bool { return p.node() != nil })
	asked, hellos := false, 0
	c.read(p, func(s *reads.Service) error {
		_, err := s.Root(epoch)
		return err
	}, func(error) { asked = true })
	c.await("the answer", func() bool { return asked })
	c.onSend = func(from, _ wire.Peer, m wire.Message) {
		if h, ok := m.(*wire.Hello); ok && from == p.ID {
			if hellos++; len(h.Witness) > 0 {
				t.Error("R14: the emptied node greets the sealers with a root")
			}
		}
	}
	c.Blocked = nil
	c.await("its greeting", func() bool { return hellos > 0 })
	c.onSend = nil
	c.finish()
}

func fiveNodes() layout {
	l := oneShard
	l.nodes = 5
	return l
}

func TestAFullStopEndsWithoutTheNodesThatWereDownBefore(t *testing.T) {
	c := scenario(t, fiveNodes())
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

// In an idle registry nothing else would tell the sealers before the next seal that a root was kept.
func TestANodeThatWasAwayGetsItsFirstEpochWithTheOthers(t *testing.T) {
	c := scenario(t, fiveNodes())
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
