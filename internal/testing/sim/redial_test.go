package sim_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// A caller writes to node 2 at each tick, and counts the reports that it is down.
type caller struct {
	machine.Machine
	env   machine.Env
	downs *int
}

func (c caller) Receive(wire.Peer, wire.Message) {}
func (c caller) PeerDown(wire.Peer)              { *c.downs++ }
func (c caller) Tick()                           { c.env.Send(2, new(wire.Done)) }

func TestAKilledPeerIsReportedAtEachRedialUntilItReturns(t *testing.T) {
	w, downs := sim.New(t, 1), 0
	open := func(env machine.Env, _ vfs.FS) (machine.Machine, error) { return caller{env: env, downs: &downs}, nil }
	w.Add(1, open).Start()
	peer := w.Add(2, open)
	peer.Start()
	w.Run(time.Second)
	peer.Kill()
	w.Run(3 * time.Second)
	reported := downs
	peer.Start()
	if w.Run(3 * time.Second); reported < 5 || downs != reported {
		t.Errorf("%d reports while it was down and %d after, want at least 5 and none", reported, downs-reported)
	}
}
