package health

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestANodeIsKeptForThePastThatOthersLack(t *testing.T) {
	pin, window := wire.Gap{First: 5, Last: 5, Pinned: true}, wire.Gap{First: 90, Last: 95}
	unsure, later := pin, wire.Gap{First: 96, Last: wire.NoEpoch}
	unsure.Unsure = true
	for name, c := range map[string]struct {
		gaps [4][]wire.Gap // of the nodes 1 to 4
		down wire.Peer
		want uint64 // the epoch that needs node 4
	}{
		"all have everything":           {},
		"one lacks the pin":             {gaps: [4][]wire.Gap{{pin}}},
		"two lack the pin":              {gaps: [4][]wire.Gap{{pin}, {pin}}, want: 5},
		"one lacks it and one is down":  {gaps: [4][]wire.Gap{{pin}}, down: 2, want: 5},
		"two do not know yet":           {gaps: [4][]wire.Gap{{unsure}, {unsure}}, want: 5},
		"the node lacks it too":         {gaps: [4][]wire.Gap{{pin}, {pin}, {pin}, {pin}}},
		"the node is down":              {gaps: [4][]wire.Gap{{pin}, {pin}, {pin}}, down: 4, want: 5},
		"two lack some of the window":   {gaps: [4][]wire.Gap{{window}, {window}, {}, {later}}},
		"three lack some of the window": {gaps: [4][]wire.Gap{{window}, {window}, {{First: 93, Last: 94}}, {later}}, want: 93},
		"three lack different epochs":   {gaps: [4][]wire.Gap{{window}, {window}, {later}}},
		"three lack what has left it":   {gaps: [4][]wire.Gap{{{Last: 89}}, {{Last: 89}}, {{Last: 89}}}},
		"a pin comes before the window": {gaps: [4][]wire.Gap{{window, pin}, {window, pin}, {window}}, want: 5},
	} {
		tracker, state := fourNodes()
		state.Epoch, state.WindowEpochs, state.Pins = 100, 10, []uint64{5}
		for i, gaps := range c.gaps {
			if n := state.Nodes[i+1]; n.ID != c.down {
				tracker.Hear(n.CurrentBoot(), &wire.Report{Epoch: state.Epoch, HasHealth: true, Gaps: gaps})
			}
		}
		var got uint64
		if e := tracker.Keeping(state, 4); e != nil {
			got = e.Epoch
		}
		if got != c.want {
			t.Errorf("%s: the node is kept for epoch %d, want %d", name, got, c.want)
		}
	}
}
