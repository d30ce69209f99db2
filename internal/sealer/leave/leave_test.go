package leave

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// registry has a node on each machine, and a sealer on each of the last ones. Its one shard is on the first three.
func registry(machines, sealers int) *Facts {
	f := &Facts{
		State:   &ledger.State{Nodes: []*ledger.Node{nil}, Shards: []*ledger.Shard{{ShardState: wire.ShardState{Members: []wire.Peer{1, 2, 3}}}}},
		Status:  &wire.Status{Shards: []wire.ShardStatus{{Healthy: 3, Copies: 3}}},
		Sealers: map[wire.Peer]*wire.Readiness{},
	}
	s := f.State
	s.Epoch, s.WindowEpochs = 100+uint64(10*time.Second), 10 // Without an interval, an archive is down only after so many epochs.
	for i := 1; i <= machines; i++ {
		s.Nodes = append(s.Nodes, &ledger.Node{PeerInfo: wire.PeerInfo{ID: wire.Node(i), Domain: fmt.Sprint(i)}})
		if s.Committee.Keepers = append(s.Committee.Keepers, wire.Node(i)); i <= 3 {
			s.Nodes[i].Holds = []uint32{0}
		}
		if seat := i - (machines - sealers); seat > 0 {
			s.Sealers = append(s.Sealers, wire.PeerInfo{ID: wire.Sealer(seat), Domain: fmt.Sprint(i)})
			f.Sealers[wire.Sealer(seat)] = new(wire.Readiness)
		}
	}
	return f
}

func (f *Facts) dead(peers ...wire.Peer) *Facts {
	for _, p := range peers {
		delete(f.Sealers, p)
		f.Status.Down, f.SilentKeepers = append(f.Status.Down, p), append(f.SilentKeepers, p)
		if shard := &f.Status.Shards[0]; p <= 3 {
			shard.Healthy, shard.Copies, shard.Unhealthy = shard.Healthy-1, shard.Copies-1, append(shard.Unhealthy, p)
		}
	}
	return f
}

func (f *Facts) with(change func(*Facts)) *Facts {
	change(f)
	return f
}

// archive adds one that has the epochs from first up to 50.
func (f *Facts) archive(up bool, first uint64) *Facts {
	a := wire.ArchiveInfo{PeerInfo: wire.PeerInfo{ID: wire.Archive(len(f.State.Archives) + 1)}}
	if a.Kept = (wire.EpochSet{{First: first, End: 50}}); up {
		a.Seen = f.State.Epoch
	}
	f.State.Archives = append(f.State.Archives, ledger.Archive{ArchiveInfo: a})
	return f
}

func expect(t *testing.T, name string, got error, want string) {
	t.Helper()
	if (got == nil) != (want == "") || got != nil && !strings.Contains(got.Error(), want) {
		t.Errorf("%s: got %v, want the objection %q", name, got, want)
	}
}

func TestTheNextMachineGoesOnlyIfNoDutyNeedsIt(t *testing.T) {
	standsBy := func(f *Facts) {
		f.State.Shards[0].Learners, f.Status.Shards[0].Repair, f.Status.Shards[0].Copies = []wire.Peer{4}, wire.RepairStandby, 3
	}
	lacks := func(sources ...wire.Peer) func(*Facts) {
		return func(f *Facts) { f.Sealers[wire.Sealer(2)].Lack = wire.Lack{What: "it lacks a root", Sources: sources} }
	}
	awaits := func(e wire.ScarceEpoch) func(*Facts) {
		return func(f *Facts) { f.Status.Awaited = []wire.ScarceEpoch{e} }
	}
	damaged := func(i int) func(*Facts) { return func(f *Facts) { f.State.Archives[i].DamagedVolumes = 1 } }
	partial := func(f *Facts) {
		for i := range f.State.Archives {
			f.State.Archives[i].Partial = wire.EpochSet{{First: 3, End: 4}}
		}
	}
	mayCopy := func(from ...wire.Peer) func(*Facts) {
		return func(f *Facts) {
			f.Archives = map[wire.Peer]*wire.Readiness{wire.Archive(1): {Lack: wire.Lacking("epochs", from)}, wire.Archive(2): {}}
		}
	}
	sliced := func(f *Facts) { f.Custodians = [][]wire.Peer{{wire.Sealer(5), wire.Sealer(6), wire.Sealer(7)}} }
	for name, c := range map[string]struct {
		facts *Facts
		want  string
	}{
		"all is well":                       {registry(3, 3), ""},
		"an only sealer":                    {registry(3, 1), ""},
		"one sealer of three is dead":       {registry(5, 3).dead(5, wire.Sealer(3)), "sealer-3 is down"},
		"one sealer of five is dead":        {registry(5, 5).dead(5, wire.Sealer(5)), ""},
		"a sealer is catching up":           {registry(3, 3).with(lacks()), "sealer-2 is not ready"},
		"only a dead sealer has a root":     {registry(5, 5).dead(wire.Sealer(5)).with(lacks(wire.Sealer(5))), ""},
		"a slice has one custodian left":    {registry(7, 7).dead(wire.Sealer(6), wire.Sealer(7)).with(sliced), "opening key"},
		"one keeper of four is dead":        {registry(4, 3).dead(4), "too few keepers"},
		"two keepers of six are dead":       {registry(6, 3).dead(5, 6), "too few keepers"},
		"a member is dead":                  {registry(6, 3).dead(3), "shard 0"},
		"its learner stands by":             {registry(6, 3).dead(3).with(standsBy), ""},
		"a pin has one copy":                {registry(3, 3).with(func(f *Facts) { f.Status.Shards[0].PinCopiesLacking = 1 }), "pinned"},
		"this machine lacks a pin":          {registry(3, 3).with(awaits(wire.ScarceEpoch{Node: 1, Pinned: true})), "pinned"},
		"another lacks a third copy":        {registry(3, 3).with(awaits(wire.ScarceEpoch{Node: 2, Pinned: true})), ""},
		"the window has one copy elsewhere": {registry(3, 3).with(awaits(wire.ScarceEpoch{Node: 2})), "at most one failure domain"},
		"an only archive":                   {registry(3, 3).archive(true, 0), ""},
		"an only archive that is dead":      {registry(3, 3).archive(false, 0), ""},
		"one archive of two is dead":        {registry(3, 3).archive(true, 0).archive(false, 0), "archive-2"},
		"one archive of three is dead":      {registry(3, 3).archive(true, 0).archive(true, 0).archive(false, 0), ""},
		"the dead archive has more":         {registry(3, 3).archive(true, 9).archive(true, 9).archive(false, 0), "archive-3"},
		"an archive has yet to copy":        {registry(3, 3).archive(true, 9).archive(true, 0), "archive-1 has yet to copy"},
		"the other cannot copy a range":     {registry(3, 3).archive(true, 9).archive(true, 0).with(func(f *Facts) { f.State.Archives[1].Keys.Hi = []byte("k") }), ""},
		"or from a damaged one":             {registry(3, 3).archive(true, 9).archive(true, 0).with(damaged(1)).with(mayCopy()), ""},
		"it has yet to ask the damaged one": {registry(3, 3).archive(true, 9).archive(true, 0).with(damaged(1)).with(mayCopy(wire.Archive(2))), "archive-1 has yet to copy"},
		"it does not say whether it has":    {registry(3, 3).archive(true, 9).archive(true, 0).with(damaged(1)), "has yet to copy"},
		"a damaged one has yet to mend":     {registry(3, 3).archive(true, 0).archive(true, 0).with(damaged(0)).with(mayCopy(wire.Archive(2))), "archive-1 has yet to copy"},
		"both lack the same shard":          {registry(3, 3).archive(true, 0).archive(true, 0).with(partial).with(mayCopy()), ""},
		"they may lack different ones":      {registry(3, 3).archive(true, 0).archive(true, 0).with(partial).with(mayCopy(wire.Archive(2))), "archive-1 has yet to copy epoch 3"},
		"one of three has yet to copy":      {registry(3, 3).archive(true, 9).archive(true, 0).archive(true, 0), ""},
	} {
		expect(t, name, c.facts.NextMayGo(1), c.want)
	}
}

func TestANodeGoesForGoodOnlyIfTheKeepersCanSpareIt(t *testing.T) {
	removed := func(f *Facts) { f.State.Nodes[5].Standing, f.State.Nodes[6].Standing = ledger.Gone, ledger.Gone }
	dropped := func(f *Facts) { f.State.Committee.Keepers = []wire.Peer{1, 2, 3} }
	dropping := func(f *Facts) { f.State.Committee = *f.State.Committee.Begin([]wire.Peer{1, 2, 3}) }
	for name, c := range map[string]struct {
		facts            *Facts
		drained, removed string
	}{
		"a keeper":                    {registry(4, 3), "still a keeper", ""},
		"one that is being dropped":   {registry(4, 3).with(dropping), "still a keeper", ""},
		"no keeper":                   {registry(4, 3).with(dropped).dead(3), "", ""},
		"beside a dead one":           {registry(4, 3).dead(3), "still a keeper", "node-3"},
		"dead, beside a dead one":     {registry(4, 3).dead(3, 4), "still a keeper", ""},
		"beside two that are removed": {registry(6, 3).with(removed), "still a keeper", "too few keepers"},
	} {
		expect(t, name, c.facts.MayGo(Drained, 4), c.drained)
		expect(t, name, c.facts.MayGo(Removed, 4), c.removed)
	}
}

// The disk budget has made the second archive give up the first 30 epochs. The third is to keep them, and has only the last 10.
func TestAnArchiveWaitsForOneThatStillCopiesWhatAnotherHasGivenUp(t *testing.T) {
	for name, test := range map[string]struct {
		change func(second, third *ledger.Archive)
		want   string
	}{
		"the third is copying":       {func(_, _ *ledger.Archive) {}, "archive-3 has yet to copy epoch 1 "},
		"the third is down":          {func(_, third *ledger.Archive) { third.Seen = 0 }, "first start or remove archive-3"},
		"it has the same budget":     {func(_, third *ledger.Archive) { third.Oldest = 30 }, ""},
		"the epochs have expired":    {func(second, _ *ledger.Archive) { second.Expired = 30 }, ""},
		"the third has got them all": {func(_, third *ledger.Archive) { third.Kept[0].First = 1 }, ""},
	} {
		f := registry(3, 3).archive(true, 1).archive(true, 30).archive(true, 40)
		f.State.Archives[1].Oldest = 30
		test.change(&f.State.Archives[1], &f.State.Archives[2])
		expect(t, name, f.MayGo(Stopped, wire.Archive(1)), test.want)
	}
}

// BenchmarkEveryMachineAsks is what one survey costs a sealer after a power cut, when each machine runs ready.
func BenchmarkEveryMachineAsks(b *testing.B) {
	const machines = 1000
	f := registry(machines, 5)
	f.State.Committee.Keepers = f.State.Committee.Keepers[:24]
	for b.Loop() {
		nextMayGo := f.NextMayGoForAny()
		for i := range machines {
			if err := nextMayGo(wire.Node(1 + i)); err != nil {
				b.Fatal(err)
			}
		}
	}
}
