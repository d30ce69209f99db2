package health

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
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

func awaitedNodes(tracker *Tracker, state *ledger.State) (nodes []wire.Peer) {
	status := &wire.Status{Shards: tracker.Shards(state)}
	tracker.AddHistory(state, status)
	for _, e := range status.Awaited {
		nodes = append(nodes, e.Node)
	}
	slices.Sort(nodes)
	return nodes
}

func TestANodeIsAwaitedWhileAnotherMayHaveTheLastCopy(t *testing.T) {
	type peers = []wire.Peer
	for name, c := range map[string]struct {
		answers     [4]answer // of three members and a former holder
		removed     wire.Peer
		window, pin peers
	}{
		"all have it":                       {answers: [4]answer{has, has, has, has}},
		"two copies":                        {answers: [4]answer{lacks, has, has, lacks}, pin: peers{1}},
		"two copies and two dead nodes":     {answers: [4]answer{silent, has, has, silent}, pin: peers{1}},
		"the former holder has the second":  {answers: [4]answer{lacks, lacks, has, has}, pin: peers{1, 2}},
		"the former holder has lost it too": {answers: [4]answer{lacks, lacks, has, lacks}, window: peers{1, 2, 4}, pin: peers{1, 2, 4}},
		"a new disk is not yet heard of":    {answers: [4]answer{lacks, silent, has, lacks}, window: peers{1, 2, 4}, pin: peers{1, 2, 4}},
		"the last holder is silent":         {answers: [4]answer{lacks, lacks, silent, lacks}, window: peers{1, 2, 4}, pin: peers{1, 2, 4}},
		"the last holder is starting":       {answers: [4]answer{lacks, lacks, unsure, lacks}, window: peers{1, 2, 4}, pin: peers{1, 2, 4}},
		"the former holder is starting":     {answers: [4]answer{lacks, lacks, lacks, unsure}, window: peers{1, 2, 3}, pin: peers{1, 2, 3}},
		"the silent one has been removed":   {answers: [4]answer{lacks, lacks, lacks, silent}, removed: 4},
		"it is gone":                        {answers: [4]answer{lacks, lacks, lacks, lacks}},
	} {
		for gap, want := range map[wire.Gap]peers{{First: 90, Last: 95}: c.window, {First: 5, Last: 5, Pinned: true}: c.pin} {
			tracker, state := fourNodes()
			if state.Epoch, state.WindowEpochs = 100, 10; gap.Pinned {
				state.Pins = []uint64{5}
			}
			for i, a := range c.answers {
				n, r := state.Nodes[i+1], &wire.Report{Epoch: state.Epoch, HasHealth: true}
				if gap.Unsure = a == unsure; a != has {
					r.Gaps = []wire.Gap{gap}
				}
				if n.ID == c.removed {
					n.Standing = ledger.Gone
				} else if a != silent {
					tracker.Hear(n.CurrentBoot(), r)
				}
			}
			if got := awaitedNodes(tracker, state); !slices.Equal(got, want) {
				t.Errorf("%s, pinned %v: %v are awaited, want %v", name, gap.Pinned, got, want)
			}
		}
	}
}

func TestAReportFromBeforeANodeWasListedIsNoCopy(t *testing.T) {
	tracker, state := fourNodes()
	state.Epoch, state.WindowEpochs = 100, 10
	shard, gaps := state.Shards[0], []wire.Gap{{First: 90, Last: 95}}
	shard.Learners, shard.Leaving, shard.ChangedEpoch = shard.Leaving, nil, 100
	for i, gaps := range [][]wire.Gap{gaps, gaps, nil, nil} {
		tracker.Hear(state.Nodes[i+1].CurrentBoot(), &wire.Report{Epoch: 99, HasHealth: true, Gaps: gaps})
	}
	if got := awaitedNodes(tracker, state); !slices.Contains(got, 2) {
		t.Errorf("%v are awaited, want node 2 among them", got)
	}
	if got := tracker.Uncopied(state, &wire.UncopiedRequest{Epoch: 92}); len(got.One) != 1 {
		t.Errorf("got %+v, want a shard with one copy", got)
	}
	tracker.Hear(state.Nodes[4].CurrentBoot(), &wire.Report{Epoch: 100, HasHealth: true})
	if got := awaitedNodes(tracker, state); len(got) > 0 {
		t.Errorf("%v are awaited, though the learner has a second copy", got)
	}
}

func TestNodesOfOneFailureDomainAreOneCopy(t *testing.T) {
	for name, c := range map[string]struct {
		domains [4]string // of three members and a former holder
		shared  bool      // by the nodes 3 and 4, which alone have the past
	}{
		"apart":               {domains: [4]string{"a", "b", "c", "d"}},
		"without domains":     {},
		"beside one who lost": {domains: [4]string{"a", "b", "c", "a"}},
		"together":            {domains: [4]string{"a", "b", "c", "c"}, shared: true},
	} {
		tracker, state := fourNodes()
		state.Epoch, state.WindowEpochs = 100, 10
		hear := func(gaps ...[]wire.Gap) {
			for i, n := range state.Nodes[1:] {
				n.Domain = c.domains[i]
				tracker.Hear(n.CurrentBoot(), &wire.Report{Epoch: state.Epoch, HasHealth: true, Gaps: gaps[i]})
			}
		}
		expect := func(what string, got bool) {
			if got != c.shared {
				t.Errorf("%s: %s: %v, want %v", name, what, got, c.shared)
			}
		}
		window, pin := []wire.Gap{{First: 90, Last: 95}}, []wire.Gap{{First: 5, Last: 5, Pinned: true}}
		hear(window, window, nil, nil)
		expect("node 2 is awaited", slices.Contains(awaitedNodes(tracker, state), 2))
		expect("a new pin has one copy", len(tracker.Uncopied(state, &wire.UncopiedRequest{Epoch: 92}).One) == 1)

		state.Pins = []uint64{5}
		hear(pin, nil, nil, nil)
		status := &wire.Status{Shards: tracker.Shards(state)}
		tracker.AddHistory(state, status)
		expect("the pin lacks a copy", status.Pins[0].Short == 1)
		expect("node 2 is kept", tracker.Keeping(state, 2) != nil)
		if e := tracker.Keeping(state, 4); e != nil {
			t.Errorf("%s: node 4 is kept for %+v, which two members have", name, e)
		}
	}
}

// Only node 3 is sure to have the epoch that is pinned after the seal of 100.
func TestAReportFromBeforeAPinIsNoCopyOfIt(t *testing.T) {
	skipped := []wire.Gap{{First: 90, Last: 95}}
	for name, c := range map[string]struct {
		pin, reported uint64
		gaps          []wire.Gap
		lacking       uint8
	}{
		"the others skipped it":           {93, 100, skipped, 1},
		"they have not reported that far": {100, 99, nil, 1},
		"they have it in the window":      {97, 100, skipped, 0},
		"they have copied it since":       {93, 101, skipped, 0},
	} {
		tracker, state := fourNodes()
		state.Epoch, state.WindowEpochs, state.Pins = 100, 10, []uint64{c.pin}
		tracker.NotePins(state)
		state.Epoch++
		tracker.NotePins(state)
		for _, n := range state.Nodes[1:] {
			tracker.Hear(n.CurrentBoot(), &wire.Report{Epoch: c.reported, HasHealth: true, Gaps: c.gaps})
		}
		tracker.Hear(state.Nodes[3].CurrentBoot(), &wire.Report{Epoch: state.Epoch, HasHealth: true})
		status := &wire.Status{Shards: tracker.Shards(state)}
		if tracker.AddHistory(state, status); status.Shards[0].PinCopiesLacking != c.lacking {
			t.Errorf("%s: the pin lacks %d copies, want %d", name, status.Shards[0].PinCopiesLacking, c.lacking)
		}
	}
}
