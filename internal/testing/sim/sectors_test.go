package sim_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// A siege is minutes of bad sectors and churn at once, under the real planner. One node may lose its disk.
type siege struct {
	*cluster
	pins   []uint64
	loser  *process
	over   bool
	faults int
}

var readErrors = []syscall.Errno{syscall.EIO, syscall.EILSEQ, syscall.ENODATA, syscall.ENXIO, syscall.ESTALE, syscall.EINVAL}

func newSiege(t *testing.T, seed uint64, leastNodes int) *siege {
	r, l := rand.New(rand.NewPCG(seed, 1)), churnLayout(0, 0)
	l.nodes, l.shards, l.window = leastNodes+r.IntN(4), 1+r.IntN(3), []uint64{4, 4, 20}[r.IntN(3)]
	l.memoryBytes, l.pageRecords = []int64{64 << 10, 64 << 10, 1 << 20}[r.IntN(3)], 2+r.IntN(7)
	l.scaling = wire.Scaling{SplitWrites: []int{0, 3}[r.IntN(2)], ReplaceAfter: []time.Duration{0, 20 * time.Second}[r.IntN(2)]}
	s := &siege{cluster: newCluster(t, seed, l)}
	s.Tell("%+v", l)
	for _, p := range s.nodes {
		exited := p.Exited
		p.Exited = func(err error) {
			if err != nil && slices.ContainsFunc(readErrors, func(e syscall.Errno) bool { return causedBy(err, e) }) {
				s.Tell("%v ends: %v", p.ID, err)
				err = nil
			}
			exited(err)
		}
	}
	s.put(keys(0, keyCount)...)
	for range 1 + s.Rand.IntN(2) {
		s.write(time.Duration(2+s.Rand.IntN(20)) * s.interval)
		s.pins = append(s.pins, s.pin(s.epoch()))
	}
	s.write(time.Duration(2+s.Rand.IntN(20)) * s.interval)
	s.awaitPins()
	s.loser = pick(s.cluster, s.nodes)
	return s
}

// write sends writes and reads for some time, and waits for none.
func (s *siege) write(d time.Duration) {
	for end := s.Now() + d; s.Now() < end; s.Run(s.interval) {
		for first, i := s.Rand.IntN(keyCount/2), 0; i < 8; i++ {
			key := keyName(first + i)
			if primary := shardOf(s.current, key).Primary; primary != 0 {
				s.submit(primary, s.newWrite(key, func(w *wire.Write) {
					if s.Chance(15) {
						w.Delete, w.Value = true, nil
					}
				}))
			}
		}
		epoch := pick(s.cluster, append([]uint64{s.epoch() - 1, s.before(s.epoch())}, s.pins...))
		s.read(pick(s.cluster, s.nodes), s.recount(epoch, pick(s.cluster, s.epochs[epoch].shards)), func(error) {})
	}
}

// spoil gives p bad sectors, which work again when it says so.
func (s *siege) spoil(p *process, mended func() bool) {
	part := pick(s.cluster, []string{node.StoreDir, node.StoreDir, ".table", ".rows", ".steps", ".wal", ""})
	percent, often := pick(s.cluster, []int{20, 50, 100}), pick(s.cluster, []int{100, 100, 100, 90, 50})
	sizeBytes, errno := pick(s.cluster, []int64{1, 512, 1 << 30}), pick(s.cluster, readErrors)
	p.harmedAt = s.Now()
	for _, path := range p.Disk.Files.Paths() {
		if strings.Contains(path, part) && !strings.Contains(path, "keeper") && s.Chance(percent) {
			s.Tell("%v fails %d%% of the reads of %d bytes of %s", p.ID, often, sizeBytes, path)
			p.Disk.Files.FailReads(path, sizeBytes, s.Rand, func() error {
				if !mended() && s.Chance(often) {
					return errno
				}
				return nil
			})
		}
	}
}

func (s *siege) strike() {
	p, d := pick(s.cluster, s.nodes), s.UpTo(pick(s.cluster, []time.Duration{20 * time.Second, 90 * time.Second}))
	later := func(undo func()) {
		s.After(d, func() {
			if !s.over {
				undo()
			}
		})
	}
	switch s.faults++; s.Rand.IntN(12) {
	case 0:
		s.crashOf(p)()
	case 1:
		p.Disk.CrashAfter(1+s.Rand.IntN(100), s.crashOf(p))
	case 2, 3:
		p.stop()
		later(p.resume)
	case 4:
		p := pick(s.cluster, s.sealers)
		s.crashOf(p)()
	case 5:
		s.Tell("%v's disk fills up", p.ID)
		p.Disk.Full = true
		later(func() { p.Disk.Full = false })
	case 6:
		call, percent := pick(s.cluster, []sim.Call{sim.Open, sim.Stat, sim.List, sim.Link, sim.Rename, sim.Remove, sim.Create, sim.Write, sim.Sync}), pick(s.cluster, []int{100, 20})
		s.Tell("%v fails %d%% of %s", p.ID, percent, call)
		p.Disk.Fault = func(c sim.Call, path string) error {
			if c == call && strings.Contains(path, node.StoreDir) && s.Chance(percent) {
				return syscall.EIO
			}
			return nil
		}
		later(func() { p.Disk.Fault = nil })
	case 7:
		later(drain(s.cluster, p))
	case 8:
		later(partition(s.cluster, p))
	case 9:
		if s.loser != nil {
			s.wipe(s.loser)
			s.loser = nil
		}
	case 10:
		if p, old := s.loser, s.loser; p != nil {
			files := old.Disk.Files.Clone()
			s.loser = nil
			later(func() { s.replaceDisk(p, files) })
		}
	case 11:
		s.spoil(p, func() bool { return s.over })
	}
}

func (s *siege) lift() {
	s.over = true
	s.heal()
	s.seals(3)
	for _, p := range s.nodes {
		s.leadingSealer().sealer().Amend(wire.Amendment{Undrain: p.ID})
	}
}

func (s *siege) losesNothing() {
	s.Run(time.Minute)
	s.putToEachShard()
	s.awaitPins()
	s.Run(time.Minute)
	s.awaitPins()
	s.membersProve(s.pins...)
	s.awaitNoneAside()
	for _, p := range s.all() {
		p.CutPower()
	}
	s.Run(10 * time.Second)
	s.putToEachShard()
	s.awaitPins()
	s.membersProve(s.pins...)
	s.count()
}

func TestBadSectorsAmidChurnLoseNothing(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(1, *seeds/16); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSiege(t, seed, 3)
			for _, p := range s.nodes {
				if seed%2 == 0 { // With so little room they delete parts of their folders early.
					p.Disk.FreeBytes = func() uint64 { return 140 << 20 }
				}
			}
			for range 1 + s.Rand.IntN(2) {
				percent := pick(s.cluster, []int{40, 70, 100})
				for _, p := range s.nodes {
					if s.Chance(percent) {
						until := s.Now() + store.Lasting + s.UpTo(3*store.Lasting)
						s.faults++
						if s.spoil(p, func() bool { return s.over || s.Now() > until }); s.Chance(50) {
							s.crashOf(p)()
						}
					}
				}
				for range s.Rand.IntN(4) {
					s.strike()
					s.write(s.UpTo(10 * time.Second))
				}
				s.write(10 * time.Second)
				s.Run(store.Lasting - 40*time.Second)
				for range 2 + s.Rand.IntN(10) {
					s.strike()
					s.write(s.UpTo(16 * time.Second))
				}
			}
			s.lift()
			s.losesNothing()
		})
	}
}

// The sectors never read well again, though some do now and then. Some member of each shard is sound.
func TestNodesOutliveSectorsThatStayBad(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(1, *seeds/16); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSiege(t, seed, 3)
			for range 1 + s.Rand.IntN(2) {
				p := pick(s.cluster, s.nodes)
				if s.spoil(p, func() bool { return false }); s.Chance(50) {
					s.crashOf(p)()
				}
				s.faults++
			}
			for range 4 {
				s.write(30 * time.Second)
				s.Run(store.Lasting)
			}
			s.putToEachShard()
			s.awaitPins()
			s.membersProve(s.pins...)
			s.Run(store.Lasting)
			s.awaitNoneAside()
			s.count()
		})
	}
}

func (s *siege) count() { s.t.Logf("%d faults, %d writes acknowledged", s.faults, s.acknowledged) }

// harass strikes holders, and learners above all, in ways that pass and harm no byte.
func (s *siege) harass() {
	shard := pick(s.cluster, s.current)
	p := s.process(pick(s.cluster, slices.Concat(shard.Members, shard.Learners, shard.Learners, shard.Learners)))
	d := s.UpTo(70 * time.Second)
	switch s.faults++; s.Rand.IntN(6) {
	case 0:
		s.crashOf(pick(s.cluster, s.sealers))()
	case 1:
		s.cutFromNodes(func(id wire.Peer) bool { return id == p.ID })
		s.After(d, func() { s.Blocked = nil })
	case 2:
		p.Disk.Full = true
		s.After(d, func() { p.Disk.Full = false })
	case 3:
		until := s.Now() + d
		s.spoil(p, func() bool { return s.Now() > until })
	default:
		if !p.heldDown {
			p.stop()
			s.After(d, p.resume)
		}
	}
}

// awaitCopies waits until the status gives every shard and pin three copies, which may be learners'.
func (s *siege) awaitCopies() {
	s.t.Helper()
	for deadline := s.Now() + 3*patience; ; {
		status := s.health()
		if !slices.ContainsFunc(status.Shards, func(h wire.ShardStatus) bool { return h.Copies < 3 }) &&
			!slices.ContainsFunc(status.Pins, func(p wire.PinStatus) bool { return p.Short > 0 }) {
			return
		} else if s.Now() > deadline {
			s.t.Fatalf("at %v: copies are still lacking: %+v, %+v\n%s", s.Now(), status.Shards, status.Pins, s.describe())
		}
	}
}

// Whenever the status shows three copies, any two of them may die for good.
func TestTwoCopiesMayDieWheneverTheStatusShowsThree(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(1, *seeds/16); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSiege(t, seed, 16)
			for range 3 {
				for range s.Rand.IntN(5) {
					s.harass()
					s.write(s.UpTo(25 * time.Second))
				}
				s.seals(3)
				s.awaitCopies()
				shard := pick(s.cluster, s.current)
				living := slices.DeleteFunc(slices.Concat(shard.Members, shard.Learners), func(id wire.Peer) bool { return s.process(id).heldDown })
				for _, i := range s.Rand.Perm(len(living))[:2] {
					s.faults++
					s.bury(s.process(living[i]))
				}
			}
			s.Run(time.Minute)
			s.putToEachShard()
			s.awaitCopies()
			for _, epoch := range append(s.pins, s.epoch()-1) {
				for _, then := range s.epochs[epoch].shards {
					s.await(fmt.Sprint("shard ", then.Shard, " at epoch ", epoch), func() bool {
						return slices.ContainsFunc(s.nodes, func(p *process) bool { return p.node() != nil && s.ask(p, s.recount(epoch, then)) == nil })
					})
				}
			}
			s.count()
		})
	}
}
