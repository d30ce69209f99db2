// Package chaos runs a local cluster of real processes under load and injects
// faults into it, while package history records what clients see.
//
// Faults stay within what the promises cover: they come in rounds, in which they may overlap.
// The cluster is whole before each round, and a round destroys at most one disk. A seed fixes the faults, their order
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
	"github.com/shardroot/shardroot/internal/app/operator"
	"github.com/shardroot/shardroot/internal/format/kept"
	"github.com/shardroot/shardroot/internal/testing/history"
)

const (
	// HistoryFile is the history's name in the cluster's folder.
	HistoryFile = "history.jsonl"
	// shardsProbed is how many shards must take a write after each fault.
	shardsProbed = 16
	minSealers   = 3
	keptPrefix   = "kept/"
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
	// KeepHistory puts a share of the load under a prefix whose history is kept.
	KeepHistory bool
	// Done, unless nil, is told of each round once the cluster is whole again.
	Done func(Injected)
}

// Injected describes one round. The names of faults that overlapped are joined by "+".
type Injected struct {
	Fault  string   `json:"fault"`
	AtMs   int64    `json:"at_ms"`
	Steps  []string `json:"steps"`
	HealMs int64    `json:"heal_ms"` // from its end until the cluster was whole and took writes
}

// A Result is the checker's report on a run.
type Result struct {
	*history.Report
	Faults int `json:"faults"`
	Splits int `json:"splits"`
	Merges int `json:"merges"`
	// Frozen counts the shards that were watched while they had no quorum.
	Frozen int    `json:"frozen"`
	Moves  int    `json:"moves"` // replicas that were on a new node after a fault
	Seed   uint64 `json:"seed"`
}

// Validate returns why o cannot be run, or nil.
func (o *Options) Validate() error {
	for _, name := range o.Faults {
		if !slices.Contains(FaultNames(), name) {
			return fmt.Errorf("there is no fault %q; there are %v", name, FaultNames())
		} else if !slices.ContainsFunc(o.possibleFaults(), func(f fault) bool { return f.name == name }) {
			return fmt.Errorf("the fault %q needs %d archives", name, minArchives)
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

// A runner injects one round of faults at a time.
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
	keptFrom uint64 // the first epoch since the last lossy fault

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
	if r.KeepHistory {
		if err := r.operate(r.keepHistory); err != nil {
			return err
		}
	}
	file, err := os.Create(filepath.Join(r.cluster.Dir, HistoryFile))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	r.Load.Local = history.Local{Dir: r.cluster.Dir, EpochInterval: r.cluster.Spec.EpochInterval, WindowEpochs: r.cluster.Spec.WindowEpochs}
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

// keepHistory has a prefix kept for the load. The cluster is new, so that needs no proof of being empty.
func (r *runner) keepHistory(op *operator.Operator) (err error) {
	r.config.History, err = op.KeepHistory(r.ctx, r.client, kept.Prefixes{{Prefix: keptPrefix}}, func(kept.Prefixes, uint64) error { return nil })
	if err == nil {
		r.Load.Kept = &r.config.History[0]
	}
	return err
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
	r.recorder.DemandArchives(r.ctx, true)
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

// countChanges shows that shards did split, merge and move amid the faults.
func (r *runner) countChanges(before, after *client.Layout) {
	held := map[string][]string{} // by first key, since a number may serve again
	for _, s := range before.Shards {
		held[string(s.Lo)] = s.Holders
	}
	for _, s := range after.Shards {
		old, ok := held[string(s.Lo)]
		if delete(held, string(s.Lo)); !ok {
			r.result.Splits++
			continue
		}
		for _, url := range s.Holders {
			if !slices.Contains(old, url) {
				r.result.Moves++
			}
		}
	}
	r.result.Merges += len(held)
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
