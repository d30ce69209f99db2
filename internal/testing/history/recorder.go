package history

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/sys/wait"
	"github.com/shardroot/shardroot/verify"
)

const (
	retryInterval  = 200 * time.Millisecond
	layoutInterval = 3 * time.Second
	askTimeout     = 3 * time.Second
	// hastyPatience is the write patience of the client that soon gives up.
	hastyPatience = time.Second
)

// Options say how hard a Recorder works.
type Options struct {
	Rate int // writes a second, with about as many reads, and a tenth as many transactions
	// AuditInterval is the time between audits, each of which fetches every
	// shard's commitment, and the keys of AuditShards shards.
	AuditInterval time.Duration
	AuditShards   int
	// FullAudit makes the last audit fetch the keys of all shards.
	FullAudit bool
	// Patience is how long a healthy registry gets to meet a Demand.
	Patience time.Duration
	// Kept, unless nil, is a prefix of the config's history. A share of the keys lies under it, and their versions are read.
	Kept *verify.KeptPrefix
	// Local is needed for DemandService.
	Local Local
}

// Local describes a registry that runs on the recorder's machine. The zero value is any other.
type Local struct {
	Dir           string // on the disk that it uses
	EpochInterval time.Duration
	WindowEpochs  uint64
}

// DefaultOptions returns a load that a small cluster hardly notices.
func DefaultOptions() Options {
	return Options{Rate: 200, AuditInterval: 10 * time.Second, AuditShards: 2, Patience: 2 * time.Minute}
}

// Validate returns why o cannot be used, or nil.
func (o Options) Validate() error {
	if o.Rate < 1 || o.AuditInterval <= 0 || o.AuditShards < 0 || o.Patience <= 0 {
		return errors.New("the rate, the audit interval and the patience must be positive, and the shards audited not negative")
	}
	return nil
}

// A Recorder puts a registry under load and writes a history. It judges nothing.
type Recorder struct {
	options Options
	log     *log
	// The patient client retries as a publisher's would. The hasty one gives up
	// early, which leaves writes in doubt.
	patient, hasty *client.Client
	http           *http.Client
	layout         atomic.Pointer[client.Layout]
	archives       atomic.Pointer[[]client.Archive]

	keys      keyring
	bank      []*key // the accounts
	roots     rootBook
	unproven  backlog
	auditing  sync.Mutex // keeps each Audit together with its Pages
	ops       atomic.Int64
	demandIDs atomic.Int64

	ctx               context.Context // ends at Close
	stop, stopLoad    context.CancelFunc
	loading, watching sync.WaitGroup
}

// Record starts the load, which runs until Finish or Close. Only the start is
// bounded by ctx.
func Record(ctx context.Context, config client.Config, w io.Writer, options Options) (_ *Recorder, err error) {
	if err := options.Validate(); err != nil {
		return nil, err
	} else if config.Key == "" {
		return nil, client.ErrReadOnly
	}
	r := &Recorder{options: options, log: &log{started: time.Now(), out: bufio.NewWriter(w)}, http: newHTTPClient()}
	start := &Start{
		Version: Version, Time: r.log.started, RegistryKey: config.RegistryKey,
		EpochMs: options.Local.EpochInterval.Milliseconds(), WindowEpochs: options.Local.WindowEpochs,
	}
	if options.Kept != nil {
		r.keys.kept, start.Kept = options.Kept.Prefix, []verify.KeptPrefix{*options.Kept}
	}
	r.log.add(Event{Start: start})
	onBadAnswer := func(node string, err error) { r.log.add(Event{Lie: fmt.Sprintf("%s: %v", node, err)}) }
	if r.patient, err = client.New(config, client.Options{OnBadAnswer: onBadAnswer}); err != nil {
		return nil, err
	}
	if r.hasty, err = client.New(config, client.Options{OnBadAnswer: onBadAnswer, WritePatience: hastyPatience}); err != nil {
		r.patient.Close()
		return nil, err
	}
	r.ctx, r.stop = context.WithCancel(context.WithoutCancel(ctx))
	first, err := r.patient.Root(ctx)
	if err == nil {
		err = r.refreshLayout(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, r.Close())
	}
	r.roots.start(first.Epoch)
	r.openBank()

	var load context.Context
	load, r.stopLoad = context.WithCancel(r.ctx)
	rate := float64(options.Rate)
	r.loading.Go(func() { r.drive(load, rate, maxWritesUnderWay, r.randomWrite) })
	r.loading.Go(func() { r.drive(load, rate/writesPerTxn, maxWritesUnderWay/writesPerTxn, r.randomTxn) })
	r.loading.Go(func() { r.watchBank(load) })
	r.loading.Go(func() { r.drive(load, rate, maxReadsUnderWay, r.randomRead) })
	r.loading.Go(func() { every(load, options.AuditInterval, func() { _ = r.audit(load, options.AuditShards) }) })
	if len(r.refreshArchives(ctx)) > 0 {
		r.loading.Go(func() { r.drive(load, rate, maxReadsUnderWay, r.randomPastRead) })
	}
	r.watching.Go(func() { every(r.ctx, retryInterval, r.followRoots) })
	r.watching.Go(func() { every(r.ctx, retryInterval, r.proveAcknowledged) })
	r.watching.Go(func() {
		every(r.ctx, layoutInterval, func() {
			_ = r.refreshLayout(r.ctx)
			_ = r.log.flush() // Close reports the error.
		})
	})
	if options.Local.Dir != "" {
		r.watching.Go(func() { r.takePulse(options.Local.Dir) })
	}
	return r, nil
}

// Notef adds a line for people.
func (r *Recorder) Notef(format string, args ...any) {
	r.log.add(Event{Note: fmt.Sprintf(format, args...)})
}

// Fail adds a violation that clients cannot see, such as a crash.
func (r *Recorder) Fail(err error) { r.log.add(Event{Failure: err.Error()}) }

// NoteRoot records a signed root that was found elsewhere than at a node.
func (r *Recorder) NoteRoot(source string, epoch uint64, signed []byte) {
	r.log.add(Event{Root: &Root{Node: source, Epoch: epoch, Signed: signed}})
}

// Finish ends the load, and then demands what a healthy registry owes: writes to
// its shards, a transaction, two copies of every key, an audit and every root. Call it once the
// faults have ended, and Close after it.
func (r *Recorder) Finish(ctx context.Context) {
	r.stopLoad()
	r.loading.Wait()
	shards := r.options.AuditShards
	if r.options.FullAudit {
		shards = maxShards
	}
	r.DemandWrites(ctx, max(shards, minShardsProbed))
	r.demandTxn(ctx)
	r.DemandCopies(ctx, maxKeys)
	r.insist(ctx, r.unproven.empty)
	r.DemandArchives(ctx, false)
	r.readAllVersions(ctx)
	var err error
	if !r.insist(ctx, func() bool { err = r.audit(ctx, shards); return err == nil }) {
		r.Fail(fmt.Errorf("the last audit could not be finished: %w", err))
	}
	r.stop()
	r.watching.Wait()
	r.insist(ctx, func() bool { return r.fetchMissingRoots(ctx) })
	r.log.add(Event{End: ctx.Err() == nil})
}

// Close stops the Recorder, and returns any error in writing the history.
func (r *Recorder) Close() error {
	r.stop()
	r.loading.Wait()
	r.watching.Wait()
	r.patient.Close()
	r.hasty.Close()
	r.http.CloseIdleConnections()
	return r.log.flush()
}

func (r *Recorder) refreshLayout(ctx context.Context) error {
	layout, err := r.patient.Layout(ctx)
	if err == nil {
		r.layout.Store(layout)
	}
	return err
}

// insist repeats try until it succeeds or patience runs out.
func (r *Recorder) insist(ctx context.Context, try func() bool) bool {
	for deadline := time.Now().Add(r.options.Patience); !try(); {
		if time.Now().After(deadline) || !wait.For(ctx, retryInterval) {
			return false
		}
	}
	return true
}

func every(ctx context.Context, interval time.Duration, do func()) {
	for wait.For(ctx, interval) {
		do()
	}
}
