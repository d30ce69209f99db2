package model

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
)

var seeds = flag.Int("seeds", 4, "histories for each setup")

func failed(outcome string) bool {
	return outcome != "ok" && outcome != "slow" && !strings.HasPrefix(outcome, "stopped")
}

func TestHistories(t *testing.T) {
	for name, setup := range map[string]Setup{
		"1+3, one node back":                          {Sealers: 1, Keepers: 3, Nodes: 3, BackNodes: 1},
		"1+3, sealer back":                            {Sealers: 1, Keepers: 3, Nodes: 3, BackSealers: 1},
		"1+6, sealer and one node back":               {Sealers: 1, Keepers: 6, Nodes: 6, BackSealers: 1, BackNodes: 1},
		"3+3, one machine back":                       {Sealers: 3, Keepers: 3, Nodes: 3, BackSealers: 1, BackNodes: 1},
		"3+3, one machine back, no full stop":         {Sealers: 3, Keepers: 3, Nodes: 3, BackSealers: 1, BackNodes: 1, NoFullStop: true},
		"3+3, machines back in turn":                  {Sealers: 3, Keepers: 3, Nodes: 3, BackSealers: 1, BackNodes: 1, InTurn: true, NoFullStop: true},
		"5+24 of 30, all sealers and four nodes back": {Sealers: 5, Keepers: 24, Nodes: 30, BackSealers: 31, BackNodes: 15, NoFullStop: true},
		"3+4, a lying keeper, one sealer back":        {Sealers: 3, Keepers: 4, Nodes: 6, BackSealers: 1, Liars: 2, NoFullStop: true},
		"3+3, all sealers back":                       {Sealers: 3, Keepers: 3, Nodes: 3, BackSealers: 7},
		"3+3, all sealers back, one node emptied":     {Sealers: 3, Keepers: 3, Nodes: 3, BackSealers: 7, EmptyNodes: 1},
		"3+4, all sealers back, one node emptied":     {Sealers: 3, Keepers: 4, Nodes: 4, BackSealers: 7, EmptyNodes: 1},
		"3+5, all sealers back, two nodes emptied":    {Sealers: 3, Keepers: 5, Nodes: 5, BackSealers: 7, EmptyNodes: 3},
		"3+5, all sealers back":                       {Sealers: 3, Keepers: 5, Nodes: 5, BackSealers: 7},
		"3+5, one machine back":                       {Sealers: 3, Keepers: 5, Nodes: 5, BackSealers: 1, BackNodes: 1},
		"3+4, all sealers back":                       {Sealers: 3, Keepers: 4, Nodes: 4, BackSealers: 7},
		"3+6, all sealers and one node back":          {Sealers: 3, Keepers: 6, Nodes: 6, BackSealers: 7, BackNodes: 1},
		"3+3, dead machine named as lost":             {Sealers: 3, Keepers: 3, Nodes: 3, DeadSealers: 4, DeadNodes: 4, Lost: 4},
		"3+4 of 10, one dead, one node back":          {Sealers: 3, Keepers: 4, Nodes: 10, BackNodes: 1, DeadSealers: 4, DeadNodes: 4},
		"3+3 of 9, all sealers back":                  {Sealers: 3, Keepers: 3, Nodes: 9, BackSealers: 7},
		"3+3 of 9, one machine back":                  {Sealers: 3, Keepers: 3, Nodes: 9, BackSealers: 1, BackNodes: 1},
		"3 to 5 +6 of 9, one machine back":            {Sealers: 3, GrowTo: 5, Keepers: 6, Nodes: 9, BackSealers: 1, BackNodes: 1, NoFullStop: true},
		"5+9, a site dead, one node back":             {Sealers: 5, Keepers: 9, Nodes: 9, BackNodes: 2, DeadSealers: 0b1001, DeadNodes: 0b1001001},
		"5+9, all sealers and one node back":          {Sealers: 5, Keepers: 9, Nodes: 9, BackSealers: 31, BackNodes: 1},
		"5+12 of 18, two machines back":               {Sealers: 5, Keepers: 12, Nodes: 18, BackSealers: 3, BackNodes: 3, DeadNodes: 3 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			outcomes, entries, foundings, exchanges := map[string]int{}, 0, 0, 0
			for seed := range *seeds {
				w := NewWorld(setup, uint64(seed))
				outcome := w.History()
				if outcomes[outcome]++; failed(outcome) && outcomes[outcome] == 1 {
					t.Errorf("seed %d: %s", seed, outcome)
				}
				entries, foundings, exchanges = entries+int(w.newest.Index), foundings+w.Foundings, exchanges+w.Exchanges
			}
			t.Logf("%s: %v; %d entries, %d foundings, %d exchanges", name, outcomes, entries, foundings, exchanges)
		})
	}
}

func TestWeakenedRulesFail(t *testing.T) {
	for _, c := range []struct {
		from int // the first seed that failed in a search from zero
		Setup
	}{
		{0, Setup{Flaw: ApplyAtCommit, Sealers: 3, Keepers: 3, Nodes: 3, BackSealers: 7}},
		{3, Setup{Flaw: NoPromise, Sealers: 3, Keepers: 3, Nodes: 3, BackSealers: 7}},
		{2, Setup{Flaw: MajorityFounds, Sealers: 3, Keepers: 3, Nodes: 3, BackSealers: 1, BackNodes: 1}},
		{0, Setup{Flaw: OwnLog, Sealers: 3, Keepers: 3, Nodes: 3, BackSealers: 7}},
		{166, Setup{Flaw: NoJoint, Sealers: 3, Keepers: 3, Nodes: 9, BackSealers: 7}},
		{8863, Setup{Flaw: NoFoundingMark, Sealers: 3, Keepers: 6, Nodes: 6}},
		{0, Setup{Flaw: MarkEarly, Sealers: 3, Keepers: 4, Nodes: 4, DeadSealers: 1}},
		{0, Setup{Flaw: SeatIsID, Sealers: 3, Keepers: 3, Nodes: 3}},
		{38, Setup{Flaw: HalfHeard, Sealers: 3, Keepers: 3, Nodes: 3, BackSealers: 1, NoFullStop: true}},
		{774, Setup{Flaw: NoFsync, Sealers: 3, Keepers: 3, Nodes: 3}},
		{26, Setup{Flaw: MostSealers, Sealers: 3, Keepers: 3, Nodes: 3, BackSealers: 1, BackNodes: 1}},
		{13, Setup{Flaw: UnaskedSealers, Sealers: 3, Keepers: 3, Nodes: 3, BackSealers: 1, BackNodes: 1}},
		{21, Setup{Flaw: OneOfFour, Sealers: 1, Keepers: 4, Nodes: 4, BackSealers: 1}},
		{237, Setup{Flaw: ReliefForAll, Sealers: 1, Keepers: 6, Nodes: 6, BackSealers: 1, BackNodes: 1}},
		{0, Setup{Flaw: ServeOwnDisk, Sealers: 3, Keepers: 3, Nodes: 3, BackNodes: 1}},
		{579, Setup{Flaw: TrustEmptied, Sealers: 3, Keepers: 3, Nodes: 3, BackSealers: 7, EmptyNodes: 1}},
		// These are beyond the limits.
		{58, Setup{Sealers: 3, Keepers: 3, Nodes: 3, BackNodes: 7}},
		{0, Setup{Sealers: 3, Keepers: 3, Nodes: 3, BackSealers: 3, BackNodes: 3}},
		{130, Setup{Sealers: 1, Keepers: 3, Nodes: 3, BackSealers: 1, BackNodes: 1}},
		{72, Setup{Sealers: 3, Keepers: 3, Nodes: 3, BackSealers: 7, BackNodes: 1}},
		{0, Setup{Sealers: 5, Keepers: 9, Nodes: 9, BackSealers: 31, BackNodes: 0b1001001}},
	} {
		setup := c.Setup
		name := fmt.Sprintf("%d+%d, %d nodes back: %s", setup.Sealers, setup.Keepers, setup.BackNodes.Len(), setup.Flaw)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := c.from; seed < 10000; seed++ {
				if outcome := NewWorld(setup, uint64(seed)).History(); failed(outcome) {
					t.Logf("%s: %s in history %d", name, outcome, seed+1)
					return
				}
			}
			t.Error("no history failed")
		})
	}
}

// timed runs a scenario over three sites that are 90, 150 and 220 ms apart.
func timed(t *testing.T, setup Setup, limit int, scenario func(*World) int) {
	var all []int
	for seed := range *seeds {
		setup.Epoch = 2000
		w := NewWorld(setup, uint64(seed))
		w.sites = true
		w.run(12000 + w.rand.IntN(2000))
		took := scenario(w)
		if took < 0 || took > limit || w.Failure != "" {
			t.Errorf("seed %d: %d ms %s", seed, took, w.Failure)
		}
		all = append(all, took)
	}
	slices.Sort(all)
	t.Logf("%s: median %d ms, most %d ms", t.Name(), all[len(all)/2], all[len(all)-1])
}

func TestASiteIsCutOffAndAnotherMachineLosesPower(t *testing.T) {
	timed(t, Setup{Sealers: 5, Keepers: 9, Nodes: 9}, 10000, func(w *World) int {
		site := w.rand.IntN(2)
		w.each(func(p *process) {
			if p.machine%3 == site {
				p.side = 1
			}
		})
		w.run(w.rand.IntN(8000))
		machine := []int{1 - site, 2, 4 - site}[w.rand.IntN(3)]
		w.each(func(p *process) { p.down = p.down || p.machine == machine })
		w.run(2000)
		w.startAll()
		if took := w.resumes(); took >= 0 {
			return 2000 + took
		}
		return -1
	})
}

func TestASiteIsCutOffAndAnotherNodeDies(t *testing.T) {
	timed(t, Setup{Sealers: 5, Keepers: 9, Nodes: 9}, 5000, func(w *World) int {
		site := w.rand.IntN(2)
		w.each(func(p *process) {
			if p.machine%3 == site {
				p.side = 1
			}
		})
		w.keepers[8][0].down = true
		return w.resumes()
	})
}

func TestAMachineOfNineNeverReturnsFromAPowerCut(t *testing.T) {
	timed(t, Setup{Sealers: 5, Keepers: 9, Nodes: 9}, 10000, func(w *World) int {
		w.DeadNodes = 1 << w.rand.IntN(9)
		w.DeadSealers = w.DeadNodes
		w.each(func(p *process) { p.down = true })
		w.run(1000)
		w.startAll()
		return w.resumes()
	})
}

func TestTheWaitForKeepers(t *testing.T) {
	timed(t, Setup{Sealers: 5, Keepers: 9, Nodes: 9}, 220, func(w *World) int {
		w.waits = nil
		w.run(10000)
		return slices.Max(w.waits)
	})
}

// Each second one of the keepers leaves for 20 s. The result is the longest wait for keepers.
func TestChurn(t *testing.T) {
	timed(t, Setup{Sealers: 5, Keepers: 24, Nodes: 63}, 500, func(w *World) int {
		w.waits, w.gap = nil, 0
		for range 30 {
			for _, i := range w.rand.Perm(w.Nodes) {
				if k := w.keepers[i][0]; w.newest.Keepers.Has(i) && !k.down {
					k.down = true
					w.after(20000, func() { w.restartNode(i, k.disk) })
					break
				}
			}
			w.run(1000)
		}
		if w.gap > 2500 || w.now-w.newestAt > 2500 {
			return -1
		}
		return slices.Max(w.waits)
	})
}

// A failed founding must not fence a group that could go on with two keepers of three.
func TestASurveyFencesNobody(t *testing.T) {
	for _, flaw := range []Flaw{"", NoSurvey} {
		w := NewWorld(Setup{Sealers: 3, Keepers: 3, Nodes: 3, Flaw: flaw}, 1)
		w.run(8000)
		w.keepers[2][0].down = true
		w.sealers[1][0].side, w.sealers[2][0].side = 1, 2
		w.run(3000)
		w.each(func(p *process) { p.side = 0 })
		w.run(10000)
		if took := w.resumes(); took < 0 != (flaw == NoSurvey) {
			t.Errorf("%q: resumed after %d ms", flaw, took)
		}
	}
}

func TestRootsGoOnWithTwoNodesDown(t *testing.T) {
	for nodes := 3; nodes <= 6; nodes++ {
		timed(t, Setup{Sealers: 3, Keepers: nodes, Nodes: nodes}, 2500, func(w *World) int {
			for _, i := range w.rand.Perm(nodes)[:2] {
				w.keepers[i][0].down = true
			}
			w.gap = 0
			w.run(10000)
			return max(w.gap, w.now-w.newestAt)
		})
	}
}

func TestANodeServesAgainWithNoSealerUp(t *testing.T) {
	timed(t, Setup{Sealers: 3, Keepers: 3, Nodes: 3}, 500, func(w *World) int {
		for _, s := range w.sealers {
			s[0].down = true
		}
		w.run(1000)
		w.restartNode(0, Register{})
		start := w.now
		for k := w.keepers[0][0]; !k.serving || k.root != w.keepers[1][0].root && k.root != w.keepers[2][0].root; w.run(10) {
			if w.now-start > 10000 {
				return -1
			}
		}
		return w.now - start
	})
}
