package sim_test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// In these scenarios calls to the file system fail, on every copy at once, and then work again. No byte
// is harmed, so nothing may be lost.

// A lapse is a kind of call that fails.
type lapse struct {
	call sim.Call
	err  syscall.Errno
}

var lapses = []lapse{
	{sim.Read, syscall.EIO}, {sim.Read, syscall.ENOMEM}, {sim.Open, syscall.EIO}, {sim.Open, syscall.EMFILE},
	{sim.Create, syscall.EMFILE}, {sim.Create, syscall.EIO}, {sim.Write, syscall.EIO}, {sim.Sync, syscall.EIO},
	{sim.Stat, syscall.EIO}, {sim.List, syscall.EIO}, {sim.Rename, syscall.EIO}, {sim.Remove, syscall.EIO},
}

// A fragile cluster has history that only its disks hold: a pinned epoch far outside the window, and
// a shard that has long been idle. Its nodes have so little memory that they compact and clean all the time.
type fragile struct {
	*cluster
	pinned uint64
	// splits says that the first shard is to be split.
	splits bool
}

func newFragile(t *testing.T, seed uint64) *fragile {
	f, l := new(fragile), checkpointing()
	l.shards, l.window, l.keyDisks = 2, 4, map[wire.Peer]vfs.FS{}
	l.planner = func(*cluster) sealer.Planner {
		return plannerFunc(func(s *ledger.State, _ *health.Tracker) []ledger.Change {
			if first := s.Shard(0); f.splits && len(shardsOf(s)) == 2 && first.SplitTo == 0 {
				return []ledger.Change{{Kind: ledger.ReserveSplit, Generation: first.Generation}}
			}
			return nil
		})
	}
	for i := range l.nodes {
		calls := map[errorfs.OpKind]sim.Call{errorfs.OpOpen: sim.Open, errorfs.OpCreate: sim.Create, errorfs.OpFileReadAt: sim.Read, errorfs.OpFileRead: sim.Read}
		l.keyDisks[wire.Node(i+1)] = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if fault := f.nodes[i].Disk.Fault; fault != nil {
				return fault(calls[op.Kind], op.Path)
			}
			return nil
		}))
	}
	f.cluster = newCluster(t, seed, l)
	f.put(keys(0, keyCount)...)
	f.everyReplicaServes()
	f.pinned = f.put(keys(0, keyCount/2)...)[0].answer.Epoch
	f.sealers[0].sealer().Amend(wire.Amendment{Pin: []uint64{f.pinned}})
	for range 20 {
		f.putSome()
	}
	return f
}

// putSome rewrites a run of the busy shard's keys.
func (f *fragile) putSome() {
	first := f.Rand.IntN(keyCount / 4)
	f.put(keys(first, first+keyCount/4)...)
}

var asidePart = regexp.MustCompile(store.AsideDir + `/[^/]+/`)

// ownPath returns the path that a link in a folder which is set aside was made from, and any other as it is.
func ownPath(path string) string { return asidePart.ReplaceAllString(path, "") }

// failCalls has some percentage of the calls of one kind fail, on the paths that contain part.
func (c *cluster) failCalls(victims []*process, l lapse, part string, percent int) {
	c.Tell("%d%% of the calls to %s %q give %v", percent, l.call, part, l.err)
	for _, p := range victims {
		exited := p.Exited
		p.Exited = func(err error) {
			if err != nil && causedBy(err, l.err) {
				err = nil // It may end itself for that, and is started again.
			}
			exited(err)
		}
		p.Disk.Fault = func(call sim.Call, path string) error {
			if call == l.call && strings.Contains(ownPath(path), part) && c.Chance(percent) {
				return l.err
			}
			return nil
		}
	}
}

// writeFor sends writes to the busy shard for some time, and waits for none.
func (f *fragile) writeFor(d time.Duration) {
	for end := f.Now() + d; f.Now() < end; f.Run(f.interval) {
		for first, i := f.Rand.IntN(keyCount/4), 0; i < keyCount/4; i++ {
			if key := keyName(first + i); shardOf(f.current, key).Primary != 0 {
				f.submit(shardOf(f.current, key).Primary, f.newWrite(key))
			}
		}
		shard := pick(f.cluster, f.current)
		f.read(pick(f.cluster, f.nodes), f.recount(f.epoch()-1, shardOf(f.epochs[f.epoch()-1].shards, shard.Lo)), func(error) {})
	}
}

// losesNothing ends the faults, and requires every record, root and pinned record. It does so
// again after a power cut, since memory may have hidden what the disks have lost.
func (f *fragile) losesNothing() {
	f.t.Helper()
	for range 2 {
		f.heal()
		f.everyReplicaServes()
		for _, s := range f.epochs[f.pinned].shards {
			f.await(fmt.Sprint("the pinned epoch of shard ", s.Shard), func() bool {
				f.Run(f.interval)
				return slices.ContainsFunc(f.nodes, func(p *process) bool { return f.ask(p, f.recount(f.pinned, s)) == nil })
			})
		}
		f.putSome()
		for _, p := range f.all() {
			p.CutPower()
		}
	}
	f.finish()
	for epoch := range f.epoch() - 1 {
		f.serves(pick(f.cluster, f.nodes), f.rootAt(epoch+1))
	}
}

func (f *fragile) suffer(victims []*process, l lapse, part string, percent int, atStart bool, d time.Duration) {
	f.putSome()
	if f.failCalls(victims, l, part, percent); atStart {
		for _, p := range victims {
			f.crashOf(p)()
		}
	}
	f.writeFor(d)
	f.losesNothing()
}

func TestCallsThatFailForAWhileLoseNothing(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(1, *seeds/8); seed++ {
		for i, l := range lapses {
			t.Run(fmt.Sprint(seed, " ", l.call, " ", l.err), func(t *testing.T) {
				t.Parallel()
				f := newFragile(t, seed*uint64(len(lapses))+uint64(i))
				f.splits = f.Chance(50)
				part := pick(f.cluster, []string{"", "", "", ".table", ".rows", ".steps", ".wal", "key"})
				d := pick(f.cluster, []time.Duration{3 * time.Second, 20 * time.Second, 70 * time.Second})
				f.suffer(f.nodes, l, part, pick(f.cluster, []int{100, 100, 50, 10}), f.Chance(50), d)
			})
		}
	}
}

func TestReadsThatFailForAWhileLoseNothing(t *testing.T) {
	t.Parallel()
	for _, part := range []string{".table", ".rows", ".steps", ".wal"} {
		for when, atStart := range map[string]bool{"at the start": true, "later": false} {
			t.Run(part+" "+when, func(t *testing.T) {
				t.Parallel()
				f := newFragile(t, *firstSeed)
				f.suffer(f.nodes, lapses[0], part, 100, atStart, 70*time.Second)
			})
		}
	}
}

// The sealed cut is then only in the WALs, and every load of the shard fails.
func TestAStartThatLacksDescriptorsKeepsItsWAL(t *testing.T) {
	t.Parallel()
	f, opens := newFragile(t, *firstSeed), 0
	f.putSome()
	for _, p := range f.nodes {
		p.CutPower()
		p.Disk.Fault = func(call sim.Call, path string) error {
			// A slice is opened once to be checked, and again for its points.
			if call == sim.Open && strings.Contains(path, "key") {
				if opens++; opens%4 != 1 {
					return syscall.EMFILE
				}
			}
			return nil
		}
	}
	f.Run(70 * time.Second)
	f.losesNothing()
}

// Each replica meets an error just after it has attested a batch, which is then sealed. There are
// more shards than turns to repair them, so some wait, and give up the batches that they can.
func TestReplicasThatNoPeerCanRepairGoBackToTheirOwnBatches(t *testing.T) {
	l := checkpointing()
	l.shards = 8
	c := scenario(t, l)
	for _, s := range c.current {
		// The cache takes no value as long as this.
		c.attempt(s.Primary, c.newWrite(append(slices.Clone(s.Lo), '#'), func(w *wire.Write) { w.Value = append(w.Value, make([]byte, 20<<10)...) }))
	}
	c.seals(2)
	attested := map[[2]uint32]bool{}
	c.onSend = func(from, _ wire.Peer, m wire.Message) {
		if r, ok := m.(*wire.Report); ok {
			for _, a := range r.Attestations {
				attested[[2]uint32{uint32(from), a.Shard}] = true
			}
		}
	}
	var writes []*write
	for _, s := range c.current {
		writes = append(writes, c.newWrite(append(slices.Clone(s.Lo), '!')))
		c.submit(s.Primary, writes[len(writes)-1])
	}
	c.await("attestations", func() bool { return len(attested) == l.shards*l.nodes })
	c.failCalls(c.nodes, lapses[0], node.StoreDir, 100)
	c.Blocked = func(_, _ wire.Peer, m wire.Message) bool {
		_, tells := m.(*wire.Notice)
		return tells
	}
	heard := c.epoch()
	for _, s := range c.epochs[heard].shards {
		for _, p := range c.nodes {
			if c.ask(p, c.recount(heard, s)) == nil {
				t.Fatalf("%v has all of shard %d in memory", p.ID, s.Shard)
			}
		}
	}
	c.seals(1)
	c.Blocked = nil
	c.Run(70 * time.Second)
	c.finish()
	if slices.ContainsFunc(writes, func(w *write) bool { return w.fate.Epoch == 0 }) {
		t.Error("a write was not sealed")
	}
	if slices.ContainsFunc(c.nodes, func(p *process) bool { return p.boots > 0 }) {
		t.Error("it took a restart")
	}
}

func TestABadSectorKeepsNoNodeDown(t *testing.T) {
	t.Parallel()
	for _, part := range []string{".table", ".rows", ".steps", ".wal"} {
		for when, atStart := range map[string]bool{"at the start": true, "later": false} {
			t.Run(part+" "+when, func(t *testing.T) {
				t.Parallel()
				f := newFragile(t, *firstSeed)
				p := f.harm(f.nodes[0])
				paths := p.Disk.Files.Paths()
				bad := paths[slices.IndexFunc(paths, func(path string) bool { return strings.HasSuffix(path, part) })]
				isBad := func(path string) bool { return ownPath(path) == bad }
				if f.failCalls([]*process{p}, lapses[0], bad, 100); atStart {
					p.Kill()
				}
				f.putSome()
				f.everyReplicaServes()
				// Only the pin may need the file, and then it stays.
				f.sealers[0].sealer().Amend(wire.Amendment{Unpin: []uint64{f.pinned}})
				for end := f.Now() + store.Lasting + patience; slices.ContainsFunc(p.Disk.Files.Paths(), isBad); f.Run(4 * f.interval) {
					if f.putSome(); f.Now() > end {
						t.Fatalf("%s is still there\n%s", bad, f.describe())
					}
				}
				p.CutPower()
				f.everyReplicaServes()
			})
		}
	}
}

func TestCallsThatFailOnEverySealerLoseNothing(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(1, *seeds/8); seed++ {
		for i, l := range lapses {
			t.Run(fmt.Sprint(seed, " ", l.call, " ", l.err), func(t *testing.T) {
				t.Parallel()
				f := newFragile(t, seed*uint64(len(lapses))+uint64(i))
				victims := pick(f.cluster, [][]*process{f.sealers, f.sealers, f.all()})
				part := pick(f.cluster, []string{"", "", "log", "tables", "root"})
				d := pick(f.cluster, []time.Duration{3 * time.Second, 20 * time.Second, 70 * time.Second})
				f.suffer(victims, l, part, pick(f.cluster, []int{100, 100, 50, 10}), f.Chance(50), d)
			})
		}
	}
}

// Without its steps the shard looks like what a first repair has left.
func TestAReleasedNodeKeepsAShardWhoseStepsItCannotRead(t *testing.T) {
	l := oneShard
	l.nodes, l.window = 4, 4
	l.planner = func(c *cluster) sealer.Planner { return plannerFunc(c.move) }
	c := scenario(t, l)
	c.seals(62) // The WAL lets go of the batches.
	p := c.nodes[2]
	p.stop()
	c.mover = p.ID
	c.await("the release", func() bool { return !slices.Contains(c.shard().Holders(), p.ID) })
	c.mover = 0
	for _, id := range c.shard().Members {
		c.replaceDisk(c.process(id), sim.NewFiles())
	}
	c.failCalls([]*process{p}, lapses[0], ".steps", 100)
	p.resume()
	c.seals(10)
	c.finish()
}

// The other two go on sealing, deletes among the rest, so its repairs skip batches.
func TestANodeThatIsRepairedWhileItsReadsFailKeepsAWholeCopy(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newFragile(t, seed)
			p := f.nodes[2]
			if f.failCalls([]*process{p}, lapse{sim.Read, syscall.EIO}, ".table", 100); seed%2 == 1 {
				p.Kill()
			}
			f.startWriting(f.interval / 20)
			f.Run(4 * f.interval)
			f.writeGap = 0
			f.heal()
			f.unharmedStoresAreWhole()
			f.losesNothing()
		})
	}
}
