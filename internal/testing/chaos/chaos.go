// Package chaos runs a local cluster of real processes under load and injects
// faults into it, while package history records what clients see.
//
// Faults stay within what the promises cover: the cluster is whole before each
// one, and each destroys at most one disk. A seed fixes the faults, their order
// and their victims, but not the timing of the processes.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/testing/history"
)

const (
	// HistoryFile is the history's name in the cluster's folder.
	HistoryFile = "history.jsonl"
	// shardsProbed is how many shards must take a write after each fault.
	shardsProbed = 16
	minSealers   = 3
)

// Options say what to run.
type Options struct {
	// Cluster's Dir must not hold a cluster yet.
	Cluster devcluster.Options
	Load    history.Options
	// Duration is for how long faults are started.
	Duration time.Duration
	Seed     uint64
	// Faults names the faults to draw from. Empty means all.
	Faults []string
	// Done, unless nil, is told of each fault once the cluster is whole again.
	Done func(Injected)
}

// Injected describes one fault.
type Injected struct {
	Fault  string   `json:"fault"`
	AtMs   int64    `json:"at_ms"`
	Steps  []string `json:"steps"`
	HealMs int64    `json:"heal_ms"` // from its end until the cluster was whole and took writes
}

// A Result is the checker's report on a run.
type Result struct {
	*history.Report
	Faults int    `json:"faults"`
	Splits int    `json:"splits"`
	Moves  int    `json:"moves"` // replicas that were on a new node after a fault
	Seed   uint64 `json:"seed"`
}

// Validate returns why o cannot be run, or nil.
func (o *Options) Validate() error {
	for _, name := range o.Faults {
		if !slices.Contains(FaultNames(), name) {
			return fmt.Errorf("there is no fault %q; there are %v", name, FaultNames())
		}
	}
	if o.Cluster.Sealers < minSealers {
		return fmt.Errorf("it takes %d sealers to survive the loss of one", minSealers)
	}
	if _, err := devcluster.ReadSpec(o.Cluster.Dir); err == nil {
		return fmt.Errorf("%s holds a cluster already, and faults would damage it", o.Cluster.Dir)
	}
	return errors.Join(o.Cluster.Validate(), o.Load.Validate())
}

// A runner injects one fault at a time.
type runner struct {
	Options
	ctx      context.Context
	rand     *rand.Rand
	cluster  *devcluster.Cluster
	config   client.Config
	client   *client.Client // not recorded
	recorder *history.Recorder
	steps    []string
	layout   *client.Layout // after the last fault
	result   Result
	joins    int

	mu sync.Mutex
	// mayEnd holds the processes whose end would be no surprise.
	mayEnd  map[*devcluster.Process]bool
	crashes []error
}

// Run starts a cluster, injects faults, stops it and checks the history, which
// stays in the cluster's folder. An error means that there is no verdict.
func Run(ctx context.Context, o Options) (*Result, error) {
	if err := o.Validate(); err != nil {
		return nil, err
	}
	r := &runner{Options: o, ctx: ctx, mayEnd: map[*devcluster.Process]bool{}, result: Result{Seed: o.Seed}}
	if err := r.run(); err != nil {
		return nil, err
	}
	file, err := os.Open(filepath.Join(o.Cluster.Dir, HistoryFile))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	r.result.Report, err = history.Check(file)
	return &r.result, err
}

func (r *runner) run() (err error) {
	r.Cluster.Partitions, r.Cluster.Exited = true, r.exited
	if r.cluster, err = devcluster.Start(r.ctx, r.Cluster); err != nil {
		return err
	}
	defer r.cluster.Close()
	if r.config, err = client.LoadConfig(r.cluster.ConfigPath()); err != nil {
		return err
	}
	if r.client, err = client.New(r.config, client.Options{}); err != nil {
		return err
	}
	defer r.client.Close()
	file, err := os.Create(filepath.Join(r.cluster.Dir, HistoryFile))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if r.recorder, err = history.Record(r.ctx, r.config, file, r.Load); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.recorder.Close(), r.ctx.Err()) }()

	err = r.injectAll()
	if errors.Is(err, errStalled) {
		r.recorder.Fail(err)
		return nil
	} else if err == nil {
		r.recorder.Finish(r.ctx)
	}
	r.reportCrashes()
	return err
}

// injectAll deals faults from a shuffled deck, so that a long run has them all.
func (r *runner) injectAll() error {
	var deck []fault
	dealer := rand.New(rand.NewPCG(r.Seed, 0))
	if err := r.heal(); err != nil {
		return err
	}
	for started := time.Now(); time.Since(started) < r.Duration && r.ctx.Err() == nil; deck = deck[1:] {
		if len(deck) == 0 {
			deck = slices.DeleteFunc(slices.Clone(faults), func(f fault) bool {
				return len(r.Faults) > 0 && !slices.Contains(r.Faults, f.name)
			})
			dealer.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
		}
		r.result.Faults++
		count := r.result.Faults
		// Each fault has its own source, so that what one draws cannot shift the next.
		r.rand, r.steps = rand.New(rand.NewPCG(r.Seed, uint64(count))), nil
		done := Injected{Fault: deck[0].name, AtMs: time.Since(started).Milliseconds()}
		r.recorder.Notef("fault %d: %s", count, done.Fault)
		err := deck[0].inject(r)
		ended := time.Now()
		if err == nil {
			err = r.heal()
		}
		if r.reportCrashes(); err != nil {
			return fmt.Errorf("fault %d, %s %q: %w", count, done.Fault, r.steps, err)
		}
		if done.Steps, done.HealMs = r.steps, time.Since(ended).Milliseconds(); r.Done != nil {
			r.Done(done)
		}
	}
	return nil
}

var errStalled = errors.New("the cluster did not recover")

// heal ends every fault, and waits until the cluster is whole and takes writes.
func (r *runner) heal() error {
	r.cluster.Network.Partition(nil)
	if err := r.wake(r.cluster.Processes()...); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.ctx, r.Load.Patience)
	defer cancel()
	if err := r.cluster.WaitReady(ctx); err != nil {
		return fmt.Errorf("%w: %w", errStalled, err)
	}
	r.recorder.DemandWrites(r.ctx, shardsProbed)
	layout, err := r.client.Layout(r.ctx)
	if err != nil {
		return fmt.Errorf("%w: %w", errStalled, err)
	}
	if r.layout != nil {
		r.countChanges(r.layout, layout)
	}
	r.layout = layout
	return nil
}

// countChanges shows that shards did split and move amid the faults.
func (r *runner) countChanges(before, after *client.Layout) {
	r.result.Splits += len(after.Shards) - len(before.Shards)
	held := map[uint32][]string{}
	for _, s := range before.Shards {
		held[s.Number] = s.Holders
	}
	for _, s := range after.Shards {
		for _, url := range s.Holders {
			if old, ok := held[s.Number]; ok && !slices.Contains(old, url) {
				r.result.Moves++
			}
		}
	}
}

func (r *runner) exited(p *devcluster.Process, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.mayEnd[p] {
		r.crashes = append(r.crashes, fmt.Errorf("%s ended by itself (%w):\n%s", p.Name, err, p.LogTail()))
	}
}

func (r *runner) reportCrashes() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, err := range r.crashes {
		r.recorder.Fail(err)
	}
	r.crashes = nil
}
