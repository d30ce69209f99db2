package sim_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// This file gives the sealers wrong clocks, and old disks all at once.

// clockTolerance covers the clocks that count as right, and a slow network.
const clockTolerance = 3 * time.Second

// wrongClocks returns how many sealers' clocks are over a second out.
func (c *cluster) wrongClocks() (count int) {
	for _, p := range c.sealers {
		if p.Skew.Abs() > time.Second {
			count++
		}
	}
	return count
}

func (c *cluster) noteWrongClocks() {
	c.clocksOutvoted = c.clocksOutvoted || c.wrongClocks() > len(c.sealers)/2
}

// checkDate requires that e is dated after the last epoch, and with the time at which it
// was sealed, unless most clocks have been wrong.
func (c *cluster) checkDate(last, e *sealedEpoch) {
	if c.noteWrongClocks(); c.clocksOutvoted {
		return
	}
	switch date := e.header.Time; {
	case date.After(e.seenAt.Add(clockTolerance)), date.Before(last.seenAt.Add(-clockTolerance)):
		c.Failf("epoch %d is dated %v, and was sealed between %v and %v", e.header.Epoch, date, last.seenAt, e.seenAt)
	case !date.After(last.header.Time):
		c.Failf("epoch %d is no later than the one before", e.header.Epoch)
	}
}

// jumpClock puts a sealer's clock days out for a while, the leader's if it can.
func jumpClock(c *cluster, _ *process) func() {
	p := pick(c, c.sealers)
	if i := slices.IndexFunc(c.sealers, func(p *process) bool { return p.sealer() != nil && p.sealer().Leading() }); i >= 0 {
		p = c.sealers[i]
	}
	if c.wrongClocks() >= len(c.sealers)/2 {
		return nil
	}
	p.Skew = pick(c, []time.Duration{-24 * time.Hour, 24 * time.Hour, 400 * 24 * time.Hour})
	c.Tell("%v's clock is %v out", p.ID, p.Skew)
	return func() {
		c.Tell("%v's clock is set right", p.ID)
		p.Skew = 0
	}
}

func (c *cluster) sealersDisks() (disks []*sim.Files) {
	for _, p := range c.sealers {
		disks = append(disks, p.Disk.Files.Clone())
	}
	return disks
}

// oldSealers starts every sealer from an old disk, long before the nodes. The model
// fails the run if they sign any epoch again. They then get their newer disks back.
func (c *cluster) oldSealers(old []*sim.Files) {
	c.t.Helper()
	c.seals(3)
	c.everyReplicaServes()
	c.Run(c.interval / 2)
	for _, p := range c.all() {
		p.stop()
	}
	newer := c.sealersDisks()
	for i, p := range c.sealers {
		exited := p.Exited
		defer func() { p.Exited = exited }()
		p.Exited = func(err error) {
			if errors.Is(err, sealer.ErrHistoryLost) {
				err = nil
			}
			exited(err)
		}
		c.replaceDisk(p, old[i])
		p.resume()
	}
	c.Run(3*c.interval + c.UpTo(10*time.Second))
	for _, p := range c.nodes {
		p.resume()
		c.Run(c.UpTo(2 * c.interval))
	}
	c.Run(c.UpTo(15 * time.Second))
	for i, p := range c.sealers {
		c.replaceDisk(p, newer[i])
	}
	c.Run(restartTime)
	c.settle()
}

func TestEverySealerComesBackFromAnOldDisk(t *testing.T) {
	c := scenario(t, oneShard)
	old := c.sealersDisks()
	c.put(keys(0, 8)...)
	c.oldSealers(old)
}

func TestLeadingSealersClockJumps(t *testing.T) {
	c := scenario(t, oneShard)
	for range 4 {
		undo := jumpClock(c, nil)
		c.put(keyName(1))
		undo()
		c.seals(2)
	}
	c.finish()
}
