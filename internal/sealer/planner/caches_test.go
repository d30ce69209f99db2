package planner

import (
	"cmp"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

func serversOf(s *ledger.Shard) []wire.Peer { return slices.Concat(s.Members, s.Caches) }

// askedWorld has 240 small machines with large shards. The readers of the first hot ones each want
// so many reads a second, of which a member serves byMember and a cache byCache. What is not served waits.
func askedWorld(t *testing.T, hot uint32, asked, byMember, byCache float64) *world {
	w := newWorld(t, 240, 512)
	for i := range w.loads {
		w.loads[i].Bytes = 85e6
	}
	w.pace = func(p wire.Peer) wire.Pace { return wire.Pace{MachinePercent: uint8(35 + 10*oneIf(p%8 > 0))} }
	w.run(2 * settleEpochs)
	backlogs, countedAt := make([]float64, hot), make([]uint64, hot)
	w.heat = func(p wire.Peer) (heat []wire.Heat) {
		for number := range hot {
			s, most := w.Shard(number), byCache
			serving := s.Caches
			if len(serving) == 0 {
				serving, most = []wire.Peer{s.Primary}, byMember
			}
			if countedAt[number] != w.Epoch {
				backlogs[number], countedAt[number] = max(0, backlogs[number]+asked-most*float64(len(serving))), w.Epoch
			}
			h, waits := wire.Heat{Shard: number}, backlogs[number] > 0
			if slices.Contains(serving, p) {
				if h.ReadsPerSecond = uint32(asked) / uint32(len(serving)); waits {
					h.ReadsPerSecond, h.Overrun = uint32(most), true
				}
			}
			if slices.Contains(serversOf(s), p) {
				heat = append(heat, h)
			}
		}
		return heat
	}
	return w
}

func TestOneOverrunHolderOfASmallShardDoesNotBringAllCaches(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 240, 512)
	w.run(2 * settleEpochs)
	w.heat = func(p wire.Peer) []wire.Heat {
		if p != w.Shard(0).Primary {
			return nil
		}
		return []wire.Heat{{ReadsPerSecond: 700, Overrun: true}}
	}
	if w.run(calmEpochs / 2); len(w.Shard(0).Caches) == 0 || len(w.Shard(0).Caches) >= overrunGrowth {
		t.Errorf("got %d caches, want some, and under %d", len(w.Shard(0).Caches), overrunGrowth)
	}
}

func TestCachesThatAreSlowerThanTheMembersGetASecondWave(t *testing.T) {
	t.Parallel()
	w := askedWorld(t, 1, 50_000, 8000, 2500)
	if w.run(3); len(w.Shard(0).Caches) < 30 {
		t.Errorf("got %d caches once the first were overrun, want at least 30", len(w.Shard(0).Caches))
	}
}

func TestShardsThatTurnHotTogetherGetDifferentCaches(t *testing.T) {
	t.Parallel()
	w := askedWorld(t, 2, 25_000, 700, 2500)
	w.run(1)
	both := slices.Sorted(slices.Values(slices.Concat(w.Shard(0).Caches, w.Shard(1).Caches)))
	if copies, machines := len(both), len(slices.Compact(both)); copies < 3*overrunGrowth || machines != min(copies, 240-6) {
		t.Errorf("got %d caches on %d machines that are nearly half busy, want at least %d, and two on none while one is free", copies, machines, 3*overrunGrowth)
	}
}

func TestTheMembersOfAHotShardCacheNoOther(t *testing.T) {
	t.Parallel()
	const hot = 4
	w := askedWorld(t, hot, 25_000, 700, 2500)
	w.run(2)
	for i := range uint32(hot * hot) {
		if s, other := w.Shard(i/hot), w.Shard(i%hot); len(s.Caches) == 0 || slices.ContainsFunc(other.Members, func(p wire.Peer) bool { return slices.Contains(s.Caches, p) }) {
			t.Errorf("shard %d has the caches %v, and shard %d the members %v", s.Shard, s.Caches, other.Shard, other.Members)
		}
	}
}

func TestAFewReadsThatOverrunATroubledNodeBringFewCaches(t *testing.T) {
	t.Parallel()
	w := askedWorld(t, 1, 300, 200, 2500)
	if w.run(3); len(w.Shard(0).Caches) > surge {
		t.Errorf("got %d caches, want at most %d", len(w.Shard(0).Caches), surge)
	}
}

func TestCachesStayWhileTheyRefuseTheirFewReads(t *testing.T) {
	t.Parallel()
	w := askedWorld(t, 1, 50_000, 700, 2500)
	w.run(6)
	caches, refusing := w.Shard(0).Caches, true
	w.heat = func(p wire.Peer) []wire.Heat {
		if !slices.Contains(w.Shard(0).Caches, p) {
			return nil
		}
		return []wire.Heat{{ReadsPerSecond: 5, Refusing: refusing}}
	}
	if w.run(4 * calmEpochs); len(w.Shard(0).Caches) != len(caches) {
		t.Errorf("%d of %d caches are left", len(w.Shard(0).Caches), len(caches))
	}
	refusing = false
	if w.run(10 * calmEpochs); len(w.Shard(0).Caches) > 0 {
		t.Errorf("they answer all their few reads, and %d are left", len(w.Shard(0).Caches))
	}
}

func TestCachesOutlastAFullStop(t *testing.T) {
	t.Parallel()
	w := askedWorld(t, 1, 50_000, 700, 2500)
	w.run(6)
	caches := w.Shard(0).Caches
	var all []wire.Peer
	for p := range wire.Peer(240) {
		all = append(all, p+1)
	}
	w.heat = nil
	w.stop(all...)
	w.changeLeader()
	w.run(2 * learnerSilence)
	w.start(all...)
	w.run(learnerSilence)
	if got := w.Shard(0).Caches; !slices.Equal(got, caches) {
		t.Errorf("%d of %d caches are left before their readers can be back", len(got), len(caches))
	}
	if w.run(10 * calmEpochs); len(w.Shard(0).Caches) > 0 {
		t.Errorf("nobody reads the shard, and it has %d caches", len(w.Shard(0).Caches))
	}
}

func TestAHotShardsReplicaMovesToNoneOfItsCaches(t *testing.T) {
	t.Parallel()
	w := askedWorld(t, 1, 200_000, 700, 2500)
	w.run(6)
	caches, members := w.Shard(0).Caches, w.Shard(0).Members
	for _, p := range members {
		w.drain(p)
		w.run(4 * settleEpochs)
	}
	if s := w.Shard(0); slices.ContainsFunc(s.Members, func(p wire.Peer) bool { return slices.Contains(members, p) || slices.Contains(caches, p) }) {
		t.Errorf("the members %v became %v, want none of those or of its caches", members, s.Members)
	}
}

func TestBusyMachinesBringNoFewMoreCaches(t *testing.T) {
	t.Parallel()
	w := askedWorld(t, 1, 50_000, 700, 2500)
	w.pace = func(wire.Peer) wire.Pace { return wire.Pace{MachinePercent: 55} }
	heat := w.heat
	w.heat = nil
	w.run(3)
	w.heat = func(p wire.Peer) []wire.Heat {
		all := heat(p)
		for i := range all {
			all[i].BusyPercent = 80
		}
		return all
	}
	w.run(2)
	first := len(w.Shard(0).Caches)
	if w.run(4 * busyEpochs); first < 2*overrunGrowth || len(w.Shard(0).Caches) != first {
		t.Errorf("it got %d caches, and then had %d", first, len(w.Shard(0).Caches))
	}
}

func TestTheBacklogOfAStartBringsNoMoreCaches(t *testing.T) {
	t.Parallel()
	w := askedWorld(t, 1, 50_000, 700, 2500)
	heat := w.heat
	w.heat, w.pace = nil, func(wire.Peer) wire.Pace { return wire.Pace{MachinePercent: 2} }
	w.run(3)
	w.heat = heat
	w.run(1)
	first := len(w.Shard(0).Caches)
	overrun := func(p wire.Peer) []wire.Heat {
		if !slices.Contains(w.Shard(0).Caches, p) {
			return nil
		}
		return []wire.Heat{{ReadsPerSecond: 2500, Overrun: true}}
	}
	w.heat = overrun
	w.run(2)
	w.heat = heat
	if w.run(4 * busyEpochs); first == 0 || len(w.Shard(0).Caches) != first {
		t.Errorf("it got %d caches, and then had %d", first, len(w.Shard(0).Caches))
	}
	w.heat = overrun
	if w.run(2); len(w.Shard(0).Caches) <= first {
		t.Errorf("its %d caches are overrun long after the start, and it has no more", first)
	}
}

// A node that has lost much of its core is overrun by any shard's readers. Their cache once kept it from relief for 24 s.
func TestOnlyAFloodOfReadsExcusesANodeThatIsBehind(t *testing.T) {
	t.Parallel()
	for reads, relieved := range map[uint32]bool{170: true, 5000: false} {
		w := newWorld(t, paceNodes, paceShards)
		w.loads[0].Records = fullRecords / 4 // It has so few pages that caches are worth their cost.
		w.run(2 * settleEpochs)
		slow := w.Shard(0).Primary
		w.pace = func(p wire.Peer) wire.Pace { return wire.Pace{BusyPercent: 40, Behind: p == slow} }
		w.heat = func(p wire.Peer) []wire.Heat {
			if p != slow {
				return nil
			}
			return []wire.Heat{{ReadsPerSecond: reads, Overrun: true}}
		}
		if w.run(6); len(w.Shard(0).Caches) == 0 || (w.leads(slow) < paceShards/paceNodes/2) != relieved {
			t.Errorf("at %d reads a second the shard has %d caches, and the node leads %d shards", reads, len(w.Shard(0).Caches), w.leads(slow))
		}
	}
}

func TestFullMachinesCacheOnlyIfNoOthersAreLeft(t *testing.T) {
	t.Parallel()
	w, full := askedWorld(t, 2, 25_000, 700, 2500), func(p wire.Peer) bool { return p%5 == 0 }
	heat := w.heat
	w.heat, w.pace = nil, func(p wire.Peer) wire.Pace { return wire.Pace{MachinePercent: uint8(45 + 40*oneIf(full(p)))} }
	w.run(3)
	w.heat = heat
	w.run(1)
	for number := range uint32(2) {
		if caches := w.Shard(number).Caches; len(caches) < 2*overrunGrowth || slices.ContainsFunc(caches, full) {
			t.Errorf("shard %d has the caches %v, want many, and no multiple of five", number, caches)
		}
	}
}

// overloadedWorld has 24 machines that are so busy, each of which is overrun by the reads of the first shard that it leads.
// Those are some a second for all but shard 0.
func overloadedWorld(t *testing.T, busyPercent uint8, some, first uint32) *world {
	w := newWorld(t, 24, 96)
	w.pace = func(wire.Peer) wire.Pace { return wire.Pace{MachinePercent: busyPercent} }
	for i := range w.loads {
		w.loads[i].Reads = uint64(float64(some) * testInterval.Seconds())
	}
	w.run(2 * settleEpochs)
	w.loads[0].Reads = uint64(float64(first) * testInterval.Seconds())
	w.heat = func(p wire.Peer) []wire.Heat {
		for _, s := range w.used() {
			if s.Shard == 0 && s.Primary == p {
				return []wire.Heat{{ReadsPerSecond: first, BusyPercent: busyPercent, Overrun: true}}
			} else if s.Primary == p {
				return []wire.Heat{{Shard: s.Shard, ReadsPerSecond: 2 * some, BusyPercent: busyPercent, Overrun: true}}
			}
		}
		return nil
	}
	return w
}

func cachedShards(w *world) (numbers []uint32) {
	for _, s := range w.used() {
		if len(s.Caches) > 0 {
			numbers = append(numbers, s.Shard)
		}
	}
	return numbers
}

func TestOnlyAShardThatStandsOutGetsCachesWhenAllNodesAreOverrun(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		busyPercent uint8
		some, first uint32
		want        []uint32
	}{
		{100, 200, 400, nil},
		{100, 10, 600, nil}, // The nodes serve few reads, and this is a burst.
		{50, 200, 400, nil}, // They have yet to say that they are full.
		{100, 200, 5000, []uint32{0}},
		{50, 200, 1500, []uint32{0}},
	} {
		w := overloadedWorld(t, c.busyPercent, c.some, c.first)
		if w.run(calmEpochs / 2); !slices.Equal(cachedShards(w), c.want) {
			t.Errorf("%+v: the shards %v have caches", c, cachedShards(w))
		}
	}
}

func TestABurstOfHeldBackReadersBringsNoCachesToFullMachines(t *testing.T) {
	t.Parallel()
	w := overloadedWorld(t, 100, 200, 5000)
	w.loads[0].Reads = w.loads[1].Reads
	if w.run(2); len(cachedShards(w)) > 0 {
		t.Errorf("the shards %v have caches", cachedShards(w))
	}
}

func TestAShardThatHasCooledLosesItsCachesThoughAllNodesAreFull(t *testing.T) {
	t.Parallel()
	w := overloadedWorld(t, 100, 200, 5000)
	if w.run(2); len(w.Shard(0).Caches) == 0 {
		t.Fatal("it got no caches")
	}
	w.loads[0].Reads = w.loads[1].Reads
	w.heat = func(p wire.Peer) []wire.Heat {
		if !slices.Contains(w.Shard(0).Caches, p) {
			return nil
		}
		return []wire.Heat{{ReadsPerSecond: 10, BusyPercent: 100, Overrun: true, Refusing: true}}
	}
	if w.run(3 * calmEpochs); len(w.Shard(0).Caches) > 0 {
		t.Errorf("it has %d caches", len(w.Shard(0).Caches))
	}
}

func TestASuddenFloodGetsCachesAtOnceOnFullMachines(t *testing.T) {
	t.Parallel()
	for usual, want := range map[float64]bool{0: true, 10: true, 100: false} {
		w := newWorld(t, 240, 512)
		w.pace = func(wire.Peer) wire.Pace { return wire.Pace{MachinePercent: 90} }
		for i := range w.loads {
			w.loads[i].Reads = uint64(usual * testInterval.Seconds())
		}
		w.run(2 * settleEpochs)
		w.heat = func(p wire.Peer) []wire.Heat {
			if p != w.Shard(0).Primary {
				return nil
			}
			return []wire.Heat{{ReadsPerSecond: 600, Overrun: true}}
		}
		if w.run(1); len(w.Shard(0).Caches) > 0 != want {
			t.Errorf("after %v reads a second, 600 that overran its primary brought %d caches", usual, len(w.Shard(0).Caches))
		}
	}
}

func TestTheFullestMachinesCacheNoneOfFourHotShards(t *testing.T) {
	t.Parallel()
	const hot = 4
	w, starved := askedWorld(t, hot, 12_500, 1000, 2500), func(p wire.Peer) bool { return p%4 == 0 }
	heat := w.heat
	w.heat, w.pace = nil, func(p wire.Peer) wire.Pace {
		return wire.Pace{MachinePercent: uint8(60 + 15*oneIf(p%2 == 0 || p%8 == 1) + 20*oneIf(starved(p)))}
	}
	w.run(3)
	w.heat = heat
	w.run(2)
	for number := range uint32(hot) {
		if caches := w.Shard(number).Caches; len(caches) < 2*overrunGrowth || slices.ContainsFunc(caches, starved) {
			t.Errorf("shard %d has the caches %v, want many, and no multiple of four", number, caches)
		}
	}
}

func TestSlowNodesCacheOnlyIfFewOthersAreLeft(t *testing.T) {
	t.Parallel()
	w, slow := askedWorld(t, 2, 25_000, 700, 2500), func(p wire.Peer) bool { return p%5 == 0 }
	heat := w.heat
	w.heat, w.pace = nil, func(p wire.Peer) wire.Pace {
		return wire.Pace{MachinePercent: 45, BusyPercent: uint8(25 + 30*oneIf(slow(p)))}
	}
	w.run(3)
	w.heat = heat
	w.run(1)
	for number := range uint32(2) {
		if caches := w.Shard(number).Caches; len(caches) < 2*overrunGrowth || slices.ContainsFunc(caches, slow) {
			t.Errorf("shard %d has the caches %v, want many, and no multiple of five", number, caches)
		}
	}
}

func TestTheHomesStayWhenMostCachesGo(t *testing.T) {
	t.Parallel()
	const homes = 16
	w := askedWorld(t, 1, 50_000, 700, 2500)
	w.run(6)
	before := w.Shard(0).Caches
	w.heat = func(p wire.Peer) []wire.Heat {
		if caches := w.Shard(0).Caches; slices.Contains(caches, p) {
			return []wire.Heat{{ReadsPerSecond: uint32(6000 / len(caches)), BusyPercent: 100}}
		}
		return nil
	}
	w.run(3 * calmEpochs)
	after, stayed := w.Shard(0).Caches, 0
	for i := range homes {
		home := slices.MinFunc(before[i*len(before)/homes:(i+1)*len(before)/homes], func(a, b wire.Peer) int {
			return cmp.Compare(wire.HomeRank(0, a), wire.HomeRank(0, b))
		})
		stayed += oneIf(slices.Contains(after, home))
	}
	if len(after) > len(before)/4 || stayed < homes*3/4 {
		t.Errorf("%d of %d caches stayed, and %d of %d homes", len(after), len(before), stayed, homes)
	}
}

func TestASmallFloodKeepsAFewCachesUntilItEnds(t *testing.T) {
	t.Parallel()
	w, reads := newWorld(t, 240, 512), 700
	w.pace = func(wire.Peer) wire.Pace { return wire.Pace{MachinePercent: 75} }
	w.run(2 * settleEpochs)
	w.heat = func(p wire.Peer) []wire.Heat {
		if s := w.Shard(0); slices.Contains(s.Caches, p) {
			return []wire.Heat{{ReadsPerSecond: uint32(reads / len(s.Caches)), BusyPercent: 75}}
		} else if len(s.Caches) == 0 && p == s.Primary {
			return []wire.Heat{{ReadsPerSecond: uint32(reads), Overrun: reads > floodReads}}
		}
		return nil
	}
	for range 6 * calmEpochs {
		if w.run(1); len(w.Shard(0).Caches) < fewCaches {
			t.Fatalf("while the flood lasted it had %d caches", len(w.Shard(0).Caches))
		}
	}
	reads = 100
	if w.run(3 * calmEpochs); len(w.Shard(0).Caches) > 0 {
		t.Errorf("after the flood it has %d caches", len(w.Shard(0).Caches))
	}
}

func TestAShardWithFewerReadsThanPagesGetsCachesOnlyForAFlood(t *testing.T) {
	t.Parallel()
	for reads, want := range map[uint32]bool{450: false, 800: false, 1200: true} {
		w := newWorld(t, 24, 96)
		for i := range w.loads {
			w.loads[i].SlotsUsed = 1500
		}
		w.run(2 * settleEpochs)
		w.heat = func(p wire.Peer) []wire.Heat {
			if i := slices.Index(w.Shard(0).Members, p); i >= 0 && i < 2 {
				return []wire.Heat{{ReadsPerSecond: reads / 2, Overrun: true}}
			}
			return nil
		}
		if w.run(2); len(w.Shard(0).Caches) > 0 != want {
			t.Errorf("%d reads a second, which overran two members, brought %d caches", reads, len(w.Shard(0).Caches))
		}
	}
}
