package complaints

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/nodetest"
	"github.com/shardroot/shardroot/internal/node/shards"
)

// A rig is a backup of one shard, whose primary is node 2. It stands in for the room and the appeals.
type rig struct {
	*nodetest.Node
	stuck, ignored bool
}

func (r *rig) Full() bool                         { return r.stuck }
func (*rig) Declines(*shards.Shard) bool          { return false }
func (r *rig) StuckIn(*shards.Shard) bool         { return r.stuck }
func (r *rig) FailedIn(*shards.Shard) (_, _ bool) { return r.ignored, false }
func (*rig) Bypassed(*shards.Shard) (bool, bool)  { return false, false }
func (r *rig) LacksTerms(*shards.Shard) bool      { return false }
func (r *rig) StartedAt() (time.Duration, bool)   { return 0, false }
func (r *rig) Rushing() bool                      { return false }
func (r *rig) Offered() uint64                    { return 0 }
func (r *rig) BusyPercent() uint8                 { return 0 }

func TestR8ABackupSaysWhatItSeesOfItsPrimaryAndOfItself(t *testing.T) {
	type seen struct{ complains, gone, ignored, able bool }
	for name, test := range map[string]struct {
		change func(*rig)
		want   seen
	}{
		"all is well":               {func(*rig) {}, seen{}},
		"the other backup is down":  {func(r *rig) { r.Peers.Down(3) }, seen{}},
		"the primary is down":       {func(r *rig) { r.Peers.Down(2) }, seen{complains: true, gone: true, able: true}},
		"and this node is stuck":    {func(r *rig) { r.stuck = r.Peers.Down(2) }, seen{complains: true, gone: true}},
		"the primary is stuck":      {func(r *rig) { r.Pulse(2, wire.Pulse{Stuck: true}) }, seen{complains: true, able: true}},
		"it has ignored some write": {func(r *rig) { r.ignored = true }, seen{complains: true, ignored: true, able: true}},
	} {
		r := &rig{Node: nodetest.New(t)}
		s := r.Serve(nodetest.State(0, 2))
		test.change(r)
		New(Config{
			Env: r.Env, Session: r.Session, Peers: r.Peers, Room: r, Appeals: r, Start: r,
			Late: func() bool { return false }, Delay: func() time.Duration { return 0 },
		}).Complain(s)
		var got seen
		for _, c := range r.Session.Report().Complaints {
			got = seen{true, c.Gone, c.Ignored, c.Able}
		}
		if got != test.want {
			t.Errorf("%s: got %+v, want %+v", name, got, test.want)
		}
	}
}
