package sim_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/archivist"
	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/crypto/setup"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sealer/leave"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/testing/sim"
	"github.com/shardroot/shardroot/verify"
)

// This file runs real archives beside a simulated cluster.

// An archive is a guest under a supervisor. It loses what it has not synced whenever it ends.
type archive struct {
	*process
	disk    *vfs.MemFS
	running *archivist.Archive
	halt    func()
}

type archiveMachine struct{ *archivist.Archive }

func (archiveMachine) Receive(wire.Peer, wire.Message) {}
func (archiveMachine) PeerDown(wire.Peer)              {}
func (archiveMachine) Tick()                           {}
func (archiveMachine) Close() error                    { return nil }

func (m archiveMachine) Answer(_ wire.Peer, request wire.Message) (wire.Message, error) {
	return m.Archive.Answer(request)
}

type archived struct {
	*cluster
	guests   *sim.Guests
	archives []*archive
}

func (c *archived) leader() *sealer.Sealer {
	c.await("a leader", func() bool {
		return slices.ContainsFunc(c.sealers, func(p *process) bool { return p.sealer() != nil && p.sealer().Leading() && p.sealer().State() != nil })
	})
	return c.leadingSealer().sealer()
}

func (c *archived) directory() *wire.Archives { return c.leader().State().Directory() }

// admit lists another archive, and does not start it.
func (c *archived) admit() wire.Peer {
	id := wire.Archive(len(c.archives) + 1)
	for digest := (wire.Hash{byte(id.Number())}); c.directory().Find(id) == nil; c.seals(1) {
		s, place := c.leader(), wire.PeerInfo{ID: wire.NewArchive, Addr: id.String() + ":1"}
		s.Amend(wire.Amendment{
			Invite:  &wire.Invite{Digest: digest, Place: place, ValidFor: time.Hour},
			Archive: &wire.ArchiveChange{EpochInterval: c.interval},
		})
		s.Amend(wire.Amendment{Join: &wire.Join{Digest: digest, Key: digest}})
	}
	return id
}

func (c *archived) join() {
	id := c.admit()
	a := &archive{process: new(process), disk: vfs.NewCrashableMem(), halt: func() {}}
	a.Process = c.Add(id, func(env machine.Env, _ vfs.FS) (machine.Machine, error) { return c.open(a, env) })
	a.Exited = func(err error) {
		if a.halt(); err != nil {
			c.Failf("%v ended itself: %v", id, err)
		}
		c.After(c.UpTo(restartTime), func() {
			if !a.heldDown {
				a.Start()
			}
		})
	}
	c.t.Cleanup(func() { a.halt() })
	c.archives = append(c.archives, a)
	a.Start()
}

func (c *archived) open(a *archive, env machine.Env) (machine.Machine, error) {
	ctx, cancel := context.WithCancel(context.Background())
	opening := time.Now()
	opened, err := archivist.Open(archivist.Config{
		Self: a.ID, Settings: c.genesis.Settings, Keys: setup.NewFolder(vfs.NewMem(), "key", c.setup.Manifest, c.setup.Folder.Piece),
		FS: a.disk, Dir: "volumes", ObjectsDir: "objects", VolumeBytes: 64 << 10, MemoryBytes: 16 << 20, Cores: 2, Files: 256, Log: env.Log(),
		Call:    func(to wire.Peer, m wire.Message) (wire.Message, error) { return c.guests.Call(ctx, a.ID, to, m) },
		Learn:   func([]wire.PeerInfo) {},
		Hear:    func(*wire.Introduction) {},
		Sealers: func() []wire.PeerInfo { return c.genesis.Sealers },
		Uptime:  func() time.Duration { return time.Since(opening) + time.Hour },
		Fits:    func(int) error { return nil },
		Fail:    func(err error) { panic(err) },
	})
	if err != nil {
		cancel()
		return nil, err
	}
	var running sync.WaitGroup
	running.Go(func() { opened.Run(ctx) })
	a.running, a.halt = opened, sync.OnceFunc(func() {
		synctest.Wait()
		a.disk = a.disk.CrashClone(vfs.CrashCloneCfg{})
		cancel()
		running.Wait()
		if err := opened.Close(); err != nil {
			c.t.Error(err)
		}
	})
	return archiveMachine{opened}, nil
}

// answerArchive leads an archive to a node's read path, as the daemon does. That takes one read at a time here.
func (c *archived) answerArchive(to *sim.Process, env machine.Env, from wire.Peer) func(wire.Peer, wire.Message) (wire.Message, error) {
	n, isNode := to.Machine.(*node.Node)
	if !isNode || !from.IsArchive() {
		return nil
	}
	return func(_ wire.Peer, request wire.Message) (wire.Message, error) {
		if _, ok := request.(*wire.StatementRequest); ok {
			return sim.FirstOf(env).Answer(from, request)
		}
		p := c.process(to.ID)
		for p.node() == n && p.reading {
			env.Sleep(5 * time.Millisecond)
		}
		if p.node() != n {
			return nil, wire.Failf(wire.Busy, "it has ended, or is a twin")
		}
		p.reading = true
		defer func() { p.reading = p.reading && p.node() != n }()
		return n.Reads().Pull(request)
	}
}

// faultAnArchive harms no synced byte.
func (c *archived) faultAnArchive(*cluster, *process) (undo func()) {
	switch a := pick(c.cluster, c.archives); c.Rand.IntN(3) {
	case 0:
		a.CutPower()
		return nil
	case 1:
		a.stop()
		return a.resume
	default:
		c.isolate(a.ID)
		return func() { c.Blocked = nil }
	}
}

// prove has an archive prove every record of an epoch, and compares those with the model's.
func (c *archived) prove(a *archive, epoch uint64) (err error) {
	var done atomic.Bool
	records, root := map[string][]byte{}, c.epochs[epoch].header.Root
	go func() {
		defer done.Store(true)
		for q := (verify.Question{Limit: 1000}); ; {
			var segment []byte
			if segment, err = a.running.Range(nil, epoch, proof.Question(q)); err != nil {
				return
			}
			r, err := c.verifier.CheckSegment(root, q, segment)
			if err != nil {
				c.t.Errorf("promise 2: %v at epoch %d: %v", a.ID, epoch, err)
				return
			}
			for _, record := range r.Records {
				records[string(record.Key)] = record.Value
			}
			if q.Start = r.Next; r.Complete {
				return
			}
		}
	}()
	synctest.Wait()
	if c.await("an archive's proof", done.Load); err == nil {
		c.checkRecords(epoch, nil, nil, records)
	}
	return err
}

// awaitReady waits as the command does, until reports from after its start let an archive stop.
func (c *archived) awaitReady(next *archive) {
	c.t.Helper()
	for began := c.epoch(); ; c.seals(1) {
		f := &leave.Facts{State: c.leader().State(), Status: new(wire.Status), Archives: map[wire.Peer]*wire.Readiness{}}
		fresh := true
		for _, a := range c.archives {
			if fresh = fresh && a.Machine != nil && f.State.Directory().Find(a.ID).Seen > began; fresh {
				f.Archives[a.ID], _ = wire.As[*wire.Readiness](a.running.Answer(&wire.ReadinessRequest{}))
			}
		}
		if err := f.MayGo(leave.Stopped, next.ID); fresh && err == nil {
			return
		} else if c.epoch() > began+100 {
			c.t.Fatalf("at %v: %v cannot stop: %v\n%+v", c.Now(), next.ID, err, f.State.Archives)
		}
	}
}

// runArchived runs a seed with two archives, and then gives each a new disk as soon as the sealers allow it.
func runArchived(t *testing.T, seed uint64) {
	c, l := new(archived), randomLayout(seed)
	if seed%4 == 0 {
		l = mergingLayout(seed)
	}
	prelude := l.prelude
	l.window, l.moreFaults = min(l.window, 8), append(slices.Clone(l.moreFaults), c.faultAnArchive)
	l.prelude = func(started *cluster) {
		c.cluster, c.guests = started, started.Host()
		c.Answering = c.answerArchive
		c.join()
		if c.join(); prelude != nil {
			prelude(started)
		}
	}
	runLayout(t, seed, l)
	c.heal()
	t.Logf("%d epochs, %d shards, trace %016x", c.epoch(), len(c.current), c.Trace())
	past := wire.Epochs{First: c.directory().All[0].Joined, End: c.epoch() + 1}
	for c.directory().WindowStart < past.End {
		if c.seals(1); c.epoch() > past.End+100 {
			t.Fatalf("at %v: the archives do not catch up: %+v\n%s", c.Now(), c.directory().All, c.describe())
		}
	}
	whole := c.directory().Whole(wire.KeyRange{}, 0)
	for _, a := range c.archives {
		c.awaitReady(a)
		a.stop()
		c.Run(c.interval / 4)
		a.disk = vfs.NewCrashableMem()
		a.resume()
	}
	c.awaitReady(c.archives[0])
	for epoch := past.First; epoch < past.End; epoch++ {
		mayBeLost := !whole.Has(epoch) && slices.ContainsFunc(keys(0, keyCount), func(key []byte) bool { return c.mayBeLost(epoch, key) })
		if err := c.prove(c.archives[1], epoch); err != nil && !mayBeLost {
			t.Fatalf("at %v: R18: epoch %d is lost, and the archives had %v: %v", c.Now(), epoch, whole, err)
		}
	}
}

func TestArchivesKeepEveryEpochThroughFaultsAndNewDisks(t *testing.T) {
	t.Parallel()
	committest.New(t, shape) // All tests share it, so no bubble may make it.
	for seed := *firstSeed; seed < *firstSeed+max(1, *seeds/4); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runArchived(t, seed) })
		})
	}
}

// The nodes are light, and the writes come in each of their beats in turn.
func TestAnIdleArchiveHasEachWriteWithinABeat(t *testing.T) {
	t.Parallel()
	committest.New(t, shape)
	synctest.Test(t, func(t *testing.T) {
		c := &archived{cluster: seededScenario(t, *firstSeed, usualEpochs(oneShard))}
		c.guests, c.Answering = c.Host(), c.answerArchive
		c.join()
		c.seals(40)
		for i := range 12 {
			epoch := c.put(keyName(0))[0].answer.Epoch
			if !c.RunUntil(c.interval, func() bool { return c.archives[0].running.Newest().Epoch >= epoch }) {
				t.Errorf("a beat after write %d was confirmed, the archive lacks its epoch", i)
			}
			c.Run(time.Duration(1+i%4) * c.interval)
		}
	})
}
