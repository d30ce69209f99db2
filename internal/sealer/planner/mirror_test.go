package planner

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// askedWorld has 240 small machines with large shards. The readers of the first hot ones each want
// so many reads a second, of which a member serves byMember and a mirror byMirror. What is not served waits.
func askedWorld(t *testing.T, hot uint32, asked, byMember, byMirror float64) *world {
	w := newWorld(t, 240, 512)
	for i := range w.loads {
		w.loads[i].Bytes = 85e6
	}
	w.pace = func(p wire.Peer) wire.Pace { return wire.Pace{MachinePercent: uint8(35 + 10*oneIf(p%8 > 0))} }
	w.run(2 * settleEpochs)
	backlogs, countedAt := make([]float64, hot), make([]uint64, hot)
	w.heat = func(p wire.Peer) (heat []wire.Heat) {
		for number := range hot {
			s, most := w.Shard(number), byMirror
			serving := slices.DeleteFunc(slices.Clone(s.Mirrors), func(p wire.Peer) bool { return slices.Contains(w.copying[p], number) })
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
			if s.Follows(p) {
				heat = append(heat, h)
			}
		}
		return heat
	}
	return w
}

// Only an eighth of the machines have time to spare.
func TestAReaderWhoOverrunsOneHolderGetsOnlyOneWaveOfMirrors(t *testing.T) {
	t.Parallel()
	w := askedWorld(t, 1, 500_000, 700, 2500)
	w.report()
	w.Apply(&ledger.Entry{Reliefs: w.planner.Relieve(w.Freeze(), w.tracker)})
	stillCopying := func() {
		for _, p := range w.Shard(0).Mirrors {
			w.copying[p] = []uint32{0}
		}
	}
	stillCopying()
	if w.run(calmEpochs, stillCopying); len(w.Shard(0).Mirrors) != 240/wavePart {
		t.Errorf("got %d mirrors, want %d", len(w.Shard(0).Mirrors), 240/wavePart)
	}
}

func TestOneOverrunHolderOfASmallShardDoesNotBringAllMirrors(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 240, 512)
	w.run(2 * settleEpochs)
	w.heat = func(p wire.Peer) []wire.Heat {
		if p != w.Shard(0).Primary {
			return nil
		}
		return []wire.Heat{{ReadsPerSecond: 700, Overrun: true}}
	}
	if w.run(calmEpochs / 2); len(w.Shard(0).Mirrors) == 0 || len(w.Shard(0).Mirrors) >= overrunGrowth {
		t.Errorf("got %d mirrors, want some, and under %d", len(w.Shard(0).Mirrors), overrunGrowth)
	}
}

func TestMirrorsThatAreSlowerThanTheMembersGetASecondWave(t *testing.T) {
	t.Parallel()
	w := askedWorld(t, 1, 50_000, 8000, 2500)
	if w.run(3); len(w.Shard(0).Mirrors) < 30 {
		t.Errorf("got %d mirrors once the first were overrun, want at least 30", len(w.Shard(0).Mirrors))
	}
}

func TestShardsThatTurnHotTogetherGetDifferentMirrors(t *testing.T) {
	t.Parallel()
	w := askedWorld(t, 2, 25_000, 700, 2500)
	w.run(1)
	both := slices.Sorted(slices.Values(slices.Concat(w.Shard(0).Mirrors, w.Shard(1).Mirrors)))
	if copies, machines := len(both), len(slices.Compact(both)); copies != 30 || machines != 30 {
		t.Errorf("got %d copies on %d machines, want 30 on 30", copies, machines)
	}
}

func TestMirrorsOutlastAFullStop(t *testing.T) {
	t.Parallel()
	w := askedWorld(t, 1, 50_000, 700, 2500)
	w.run(6)
	mirrors := w.Shard(0).Mirrors
	var all []wire.Peer
	for p := range wire.Peer(240) {
		all = append(all, p+1)
	}
	w.heat = nil
	w.stop(all...)
	w.changeLeader()
	w.run(2 * learnerSilence)
	w.start(all...)
	w.run(60, func() {
		for _, p := range mirrors {
			w.copying[p] = []uint32{0}
		}
	})
	if got := w.Shard(0).Mirrors; !slices.Equal(got, mirrors) {
		t.Errorf("%d of %d mirrors are left after they loaded for two minutes", len(got), len(mirrors))
	}
	if w.run(calmEpochs + 2); len(w.Shard(0).Mirrors) > 0 {
		t.Errorf("nobody reads the shard, and it has %d mirrors", len(w.Shard(0).Mirrors))
	}
}
