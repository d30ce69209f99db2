package sim_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads"
)

func TestARestartedNodeFetchesNoRootThatWasReplaced(t *testing.T) {
	c := scenario(t, oneShard)
	c.Sent = nil // The model knows only one history.
	for _, p := range c.sealers {
		p.Stepped = nil
	}
	seat := slices.IndexFunc(c.sealers, func(p *process) bool { return p.sealer().Leading() })
	stale, other, third := c.sealers[seat], c.sealers[(seat+1)%3], c.sealers[(seat+2)%3]
	late, timely := c.nodes[0], c.nodes[1]
	epoch := stale.sealer().State().Epoch + 2
	c.await("the last common root", func() bool { return late.node().Reads().Newest().Epoch == epoch-1 })
	c.Run(c.interval / 2)
	twin, oldDisk := c.Add(stale.ID, stale.open), other.Disk.Files.Clone()
	twin.Disk.Files = stale.Disk.Files.Clone()
	c.Blocked = func(from, to wire.Peer, _ wire.Message) bool {
		return !to.IsSealer() || from == third.ID || to == third.ID
	}
	c.Run(c.interval)

	// The late node gets no root from here on.
	stale.ID = wire.Sealer(9)
	c.Blocked = func(from, to wire.Peer, m wire.Message) bool {
		_, isNotice := m.(*wire.Notice)
		return from == stale.ID || isNotice && to == late.ID
	}
	other.stop()
	other.Disk.Files = oldDisk
	other.resume()
	twin.Start()
	c.await("another root", func() bool { return timely.node().Reads().Newest().Epoch >= epoch })
	var logged, shown *reads.Root
	c.must(c.ask(timely, func(s *reads.Service) (err error) { logged, err = s.Root(epoch); return err }))

	twin.CutPower()
	late.stop()
	c.Blocked = func(from, to wire.Peer, _ wire.Message) bool {
		return (from == stale.ID || from == late.ID) != (to == twin.ID || to == late.ID)
	}
	c.Run(c.interval / 10) // Messages for the twin would tell of it.
	stale.ID = twin.ID
	late.resume()
	err := c.ask(late, func(s *reads.Service) (err error) { shown, err = s.Root(epoch); return err })
	if err == nil && !bytes.Equal(shown.Leaf(), logged.Leaf()) {
		t.Errorf("epoch %d has two roots", epoch)
	}
}
