package main

import (
	"bufio"
	"context"
	"encoding/json"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/setup"
	"github.com/shardroot/shardroot/internal/format/wire"
)

const (
	// stateCount is how many commitments a shard goes round. It is more than the
	// epochs between two of its cuts, so every cut changes the root.
	stateCount    = 7
	flushInterval = 200 * time.Millisecond
	// One stand-in in mapShare is asked for the whole shard map, as by a client.
	mapShare = 30
	// One stand-in in leavingShare comes and goes.
	leavingShare = 10
	// standInPeers is how many others each tells of a silent sealer.
	standInPeers = 2
)

// The lines that a crowd takes on its standard input. It answers each with a done event.
const (
	restartCommand = "restart" // with new boots
	foundCommand   = "found"   // start with an empty disk
	mapCommand     = "map"
	// The stand-ins that come and go stop without a word, and start again with a new boot.
	leaveCommand, returnCommand = "leave", "return"
)

// An event is a line of a crowd's output: notices of one epoch, or the end of a command.
type event struct {
	Done bool

	Epoch    uint64
	SealedAt time.Time
	DelaysMs []int // from the proposal to each notice
	Cuts     int   // the shards with a cut in this epoch or the last
}

// A crowd is the stand-ins of one process.
type crowd struct {
	run               int // how often all stand-ins have been started
	interval          time.Duration
	began             time.Time
	states            [][stateCount]wire.Commitment // by shard number
	all               []*standIn
	away              atomic.Bool
	returns, restarts atomic.Uint64

	eventsMu sync.Mutex
	events   map[uint64]*event
}

// bootOf lets a stand-in tell a live primary from a dead one without any pulses.
func (c *crowd) bootOf(p wire.Peer) wire.Boot {
	run := uint64(c.run) + c.restarts.Load()<<48
	if comesAndGoes(p) {
		run += c.returns.Load() << 32
	}
	return wire.Boot(rand.NewPCG(run, uint64(p)).Uint64() | 1)
}

func comesAndGoes(p wire.Peer) bool { return rand.NewPCG(0, uint64(p)).Uint64()%leavingShare == 0 }

func (c *crowd) isAway(p wire.Peer) bool { return c.away.Load() && comesAndGoes(p) }

func (c *crowd) tally(epoch uint64, sealedAt time.Time, delay time.Duration, cuts int) {
	c.eventsMu.Lock()
	defer c.eventsMu.Unlock()
	if c.events[epoch] == nil {
		c.events[epoch] = &event{Epoch: epoch, SealedAt: sealedAt}
	}
	e := c.events[epoch]
	e.DelaysMs, e.Cuts = append(e.DelaysMs, int(delay.Milliseconds())), e.Cuts+cuts
}

func (c *crowd) flush(more ...*event) {
	c.eventsMu.Lock()
	defer c.eventsMu.Unlock()
	for _, e := range append(slices.Collect(maps.Values(c.events)), more...) {
		if err := json.NewEncoder(os.Stdout).Encode(e); err != nil {
			fatal(err)
		}
	}
	clear(c.events)
}

// commitments returns valid commitments of each shard: k+1 in slot 0.
func commitments(keyDir string, shards int) ([][stateCount]wire.Commitment, error) {
	manifest, err := setup.ReadManifest(vfs.Default, keyDir)
	if err != nil {
		return nil, err
	}
	keys, budget := setup.NewFolder(vfs.Default, keyDir, manifest, nil), commitment.NewBudget(math.MaxInt32)
	var jobs []commitment.Job
	for shard := range uint32(shards) {
		slice, err := keys.Slice(shard)
		if err != nil {
			return nil, err
		}
		for k := range uint64(stateCount) {
			values := commitment.Vector{}.With([]commitment.Change{{Value: *new(commitment.Scalar).SetUint64(k + 1)}})
			jobs = append(jobs, commitment.Job{Prover: commitment.NewProver(slice, budget), Values: values})
		}
	}
	reports, err := commitment.Prepare(jobs)
	states := make([][stateCount]wire.Commitment, shards)
	for i, r := range reports {
		states[i/stateCount][i%stateCount] = wire.Commitment(r)
	}
	return states, err
}

// runCrowd hosts the nodes of one part of the machines, until its input ends.
func runCrowd(ctx context.Context, dir string, part, parts, run int) error {
	spec, err := registry.ReadSpec(dir)
	if err != nil {
		return err
	}
	sealers, err := readSealers(dir, &spec)
	if err != nil {
		return err
	}
	c := &crowd{run: run, interval: spec.EpochInterval, began: time.Now(), events: map[uint64]*event{}}
	if c.states, err = commitments(sealers[0].Path(registry.KeyDir), spec.Shards); err != nil {
		return err
	}
	for i := 1 + part; i < len(spec.Machines); i += parts {
		folders, err := registry.ReadMachine(spec.MachineDir(dir, i))
		if err != nil {
			return err
		}
		for _, folder := range folders {
			_, err := c.newStandIn(ctx, folder)
			if err != nil {
				return err
			}
		}
	}
	go func() {
		for range time.Tick(flushInterval) {
			c.flush()
		}
	}()
	c.flush(&event{Done: true})
	commands := bufio.NewScanner(os.Stdin)
	for commands.Scan() {
		var all sync.WaitGroup
		if c.away.Store(commands.Text() == leaveCommand); commands.Text() == returnCommand {
			c.returns.Add(1)
		} else if commands.Text() == restartCommand {
			c.restarts.Add(1)
		}
		for i, n := range c.all {
			switch command := commands.Text(); {
			case command == leaveCommand:
				n.step(func(now time.Duration) { n.complainAt = now })
			case command == restartCommand, command == returnCommand && comesAndGoes(n.id):
				n.reboot()
			case command == foundCommand:
				all.Go(n.start)
			case command == mapCommand && i%mapShare == 0:
				all.Go(n.fetchMap)
			}
		}
		all.Wait()
		c.flush(&event{Done: true})
	}
	return commands.Err()
}
