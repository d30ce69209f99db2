package bench

import (
	"context"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

const (
	// An open loop cannot slow down, so it gives up a write that has had no credit for
	// maxCreditWait. That one would miss the limit on acknowledgements anyway.
	maxCreditWait = 2 * time.Second
	connectAhead  = 40 * time.Second
	// pace is the step in which due operations are sent.
	pace = time.Millisecond
)

// Options say how to run a Load.
type Options struct {
	// SkipPreload is for a cluster that has it already. Untouched says that no
	// run has changed it since, so that it can be checked.
	SkipPreload, Untouched bool
	// SkipSurvey leaves the servers' figures to another load machine.
	SkipSurvey bool
	// StartAt, unless zero, is when several load machines start together.
	StartAt time.Time
	// VerifyShare is the share of proofs to verify, chosen after they arrive.
	VerifyShare  float64
	BatchedReads bool
	// Crowd, unless empty, has the publishers that send the timed run, one write at a time.
	Crowd []client.Config
	// WritePatience is client.Options.WritePatience for the timed run.
	WritePatience time.Duration
	// Progress is told how far the preload is, and Interim of each Interval of the run.
	Progress func(done, total int)
	Interval time.Duration
	Interim  func(Figures)
}

type runner struct {
	options Options
	crowd   crowd
	client  *client.Client // the first of the crowd, which also follows the roots
	ledger  *ledger
	meter   meter

	start         time.Time
	first, newest atomic.Uint64 // epochs since the run began
	underWay      sync.WaitGroup
	reading       atomic.Int64

	mu       sync.Mutex
	failures map[string]int
	evidence []Evidence
}

// Run sends a load and reports on it. Wrong answers are in the report, and are no error.
func Run(ctx context.Context, config client.Config, load Load, options Options) (*Report, error) {
	r := &runner{options: options, ledger: newLedger(), failures: map[string]int{}}
	defer func() { _ = r.ledger.spool.close() }() // Its failure matters only to a run that is judged.
	began := time.Now()
	if !options.SkipPreload {
		if err := r.preload(ctx, config, load); err != nil {
			return nil, fmt.Errorf("preload: %w", err)
		}
	}
	report := &Report{PreloadSeconds: time.Since(began).Round(time.Millisecond).Seconds()}

	configs := options.Crowd
	if len(configs) == 0 {
		configs = []client.Config{config}
	}
	defer r.crowd.close()
	err := r.crowd.open(configs, client.Options{
		UnbatchedReads: !options.BatchedReads, MaxPendingBytes: math.MaxInt32, WritePatience: options.WritePatience,
		MaxCreditWait: maxCreditWait,
		OnBadAnswer:   func(_ string, err error) { r.wrong(Evidence{What: err.Error()}) },
	})
	if err != nil {
		return nil, err
	}
	r.client = r.crowd.clients[0]
	before, err := r.prepare(ctx, load)
	if err != nil {
		return nil, err
	}
	inTime := r.send(ctx, load)
	after, err := r.survey(ctx)
	if err != nil {
		return nil, err
	}
	report.Figures = r.meter.reading().total(inTime, max(load.Duration, pace))
	report.StartedAt, report.Sealed, report.Reads = r.start.Unix(), r.meter.sealed.Load(), r.meter.read.Load()
	report.FirstReadP99MS, report.WorstReadP99MS = r.meter.stretches.firstMS, r.meter.stretches.worstMS
	report.Transactions = r.meter.committed.Load()

	r.readBack(ctx, load)
	wrong, mismatches := r.wrongAnswers(load)
	if err := r.ledger.spool.close(); err != nil {
		return nil, err
	}
	report.Evidence = append(r.evidence, r.ledger.explain(mismatches, slices.Concat(load.Preload, load.Run))...)
	if wrong > 0 {
		r.failures["wrong: not what was acknowledged"] = int(wrong)
		r.meter.wrong.Add(wrong)
	}
	report.WrongAnswers, report.ProofsVerified = r.meter.wrong.Load(), r.meter.verified.Load()
	report.MeanProofBytes = r.meter.proofBytes.Load() / max(1, report.Reads)
	report.ServerCPUSeconds, report.ServersLost = after.cpuSince(before)
	if report.ServerCPUSeconds > 0 {
		report.SealedPerCPU = math.Round(float64(report.Sealed) / report.ServerCPUSeconds)
	}
	report.ServerMemoryBytes, report.MedianSlotsUsed, report.Failures = after.memoryBytes(), before.medianSlotsUsed(), r.failures
	return report, ctx.Err()
}

// wrongAnswers judges the run. An earlier run may have changed any preloaded record,
// and then those are judged only from their first write in this one.
func (r *runner) wrongAnswers(load Load) (uint64, []mismatch) {
	if !load.Distinct || r.options.SkipPreload && !r.options.Untouched {
		return r.ledger.wrongAnswers(slices.Concat(load.Preload, load.Run))
	}
	if load.PreloadNear != nil {
		load.Preload = load.PreloadNear(r.ledger.spans(load.Run))
	}
	r.ledger.addPreload(load.Preload, r.first.Load())
	return r.ledger.wrongAnswers(load.Run)
}

func (op *Op) write() client.Write {
	if op.Kind == Delete {
		return client.Write{Key: op.Key, Delete: true}
	}
	return client.Write{Key: op.Key, Value: op.appendValue(make([]byte, 0, op.ValueSize))}
}

func eachLane(lanes []iter.Seq[Op], f func(iter.Seq[Op])) {
	var wg sync.WaitGroup
	for _, lane := range lanes {
		wg.Go(func() { f(lane) })
	}
	wg.Wait()
}

// prepare does everything that comes between the preload and the first request.
func (r *runner) prepare(ctx context.Context, load Load) (servers, error) {
	// Going through a large trace's preload can take longer than connectAhead.
	assumed := r.options.SkipPreload && r.options.Untouched
	var preloadEnds []client.Write
	if assumed && load.PreloadEnds != nil {
		preloadEnds = lastWrites(load.PreloadEnds)
	} else if assumed {
		preloadEnds = lastWrites(load.Preload)
	}
	// Connections that were made long before the start would be closed as idle.
	sleepUntil(ctx, r.options.StartAt.Add(-connectAhead))
	if err := r.crowd.connect(ctx, load.Start, load.End); err != nil {
		return nil, err
	}
	root, err := r.client.Root(ctx)
	if err == nil {
		// The node asked may be an epoch behind the end of the preload.
		root, err = r.client.Root(ctx, client.MinEpoch(root.Epoch+1))
	}
	if err != nil {
		return nil, err
	}
	// The same writes again would change nothing, and so cost little, and the checks
	// would take what the first run left for wrong answers.
	if load.Round > 0 && load.wasRun(func(key []byte) []byte { return r.valueOf(ctx, key) }) {
		return nil, fmt.Errorf("round %d was already run on this preload; choose a new one", load.Round)
	}
	if assumed {
		if err := r.assumePreload(ctx, load, preloadEnds, root.Epoch); err != nil {
			return nil, err
		}
	}
	r.first.Store(root.Epoch)
	if late := time.Since(r.options.StartAt); !r.options.StartAt.IsZero() && late > 0 {
		return nil, fmt.Errorf("ready %v after the time to start", late.Round(time.Millisecond))
	}
	// The survey takes a moment, and must not count the CPU time of the wait.
	sleepUntil(ctx, r.options.StartAt.Add(-statsTimeout))
	before, err := r.survey(ctx)
	sleepUntil(ctx, r.options.StartAt)
	if err == nil {
		root, err = r.client.Root(ctx)
	}
	if err != nil {
		return nil, err
	}
	r.newest.Store(root.Epoch)
	return before, nil
}

func sleepUntil(ctx context.Context, t time.Time) { wait.For(ctx, time.Until(t)) }

// send runs the timed part, and waits for the last answer. It returns the meter as it stood
// when the last write should have been acknowledged.
func (r *runner) send(ctx context.Context, load Load) (inTime *reading) {
	r.start = time.Now()
	watching, stop := context.WithCancel(ctx)
	var watchers sync.WaitGroup
	watchers.Go(func() { r.followRoots(watching) })
	watchers.Go(func() { r.meter.stretches.follow(watching, r.start) })
	watchers.Go(func() { r.reportIntervals(watching) })
	watchers.Go(func() {
		sleepUntil(watching, r.start.Add(load.Duration+ackLimit))
		inTime = r.meter.reading()
	})
	eachLane(load.Run, func(lane iter.Seq[Op]) { r.sendLane(ctx, lane) })
	r.underWay.Wait()
	stop()
	watchers.Wait()
	return inTime
}

// sendLane sends each operation at its time, whatever has become of the earlier ones.
func (r *runner) sendLane(ctx context.Context, lane iter.Seq[Op]) {
	var (
		writes, txn []client.Write
		times       []time.Duration
		now         time.Duration
	)
	for op := range lane {
		if op.At > now {
			r.submit(ctx, writes, times)
			writes, times = nil, nil
			if wait := op.At - time.Since(r.start); wait > pace {
				sleepUntil(ctx, r.start.Add(op.At))
			} else if wait > 0 {
				time.Sleep(pace)
			}
			if now = time.Since(r.start); ctx.Err() != nil {
				return
			}
		}
		switch {
		case op.Kind > Delete:
			r.startRead(ctx, op)
		case op.TxnKeys > 0:
			if txn = append(txn, op.write()); len(txn) == op.TxnKeys {
				r.commit(ctx, txn, op.At)
				txn = nil
			}
		case len(r.options.Crowd) > 0:
			r.submit(ctx, []client.Write{op.write()}, []time.Duration{op.At})
		default:
			writes, times = append(writes, op.write()), append(times, op.At)
		}
	}
	r.submit(ctx, writes, times)
}

func (r *runner) submit(ctx context.Context, writes []client.Write, times []time.Duration) {
	if len(writes) == 0 {
		return
	}
	r.underWay.Add(len(writes))
	done := func(i int, result client.Result) {
		defer r.underWay.Done()
		r.count(&writes[i], times[i], result)
	}
	if err := r.crowd.nextWriter().Submit(ctx, writes, done); err != nil {
		for i := range writes {
			done(i, client.Result{Outcome: client.Refused, Reason: client.Reason(err.Error())})
		}
	}
}

// commit sends writes as one transaction. Each of them counts as a write does.
func (r *runner) commit(ctx context.Context, writes []client.Write, at time.Duration) {
	c := r.crowd.nextWriter()
	r.underWay.Go(func() {
		result, err := c.Commit(ctx, client.Txn{Writes: writes})
		if err != nil {
			result = client.Result{Outcome: client.Refused, Reason: client.Reason(err.Error())}
		} else if result.Outcome == client.Sealed {
			r.meter.committed.Add(1)
		}
		for i := range writes {
			r.count(&writes[i], at, result)
		}
	})
}

// count takes the result of a write that was due at that time.
func (r *runner) count(w *client.Write, at time.Duration, result client.Result) {
	r.ledger.wrote(w, result)
	switch result.Outcome {
	case client.Sealed:
		r.meter.sealed.Add(1)
	case client.Superseded:
		r.meter.superseded.Add(1)
	case client.Unknown:
		r.meter.unknown.Add(1)
		fallthrough
	default:
		r.fail(acks, fmt.Sprintf("write %v: %s", result.Outcome, result.Reason))
		return
	}
	r.meter.latency[acks].add(time.Since(r.start) - at)
}

// Causes of failure are cut to maxCauseBytes, and at most maxCauses are told apart.
const (
	maxCauses     = 20
	maxCauseBytes = 200
)

func (r *runner) noteCause(cause string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if cause = cause[:min(len(cause), maxCauseBytes)]; r.failures[cause] == 0 && len(r.failures) >= maxCauses {
		cause = "others"
	}
	r.failures[cause]++
}

func (r *runner) fail(timing int, cause string) {
	r.meter.latency[timing].fail()
	r.noteCause(cause)
}

func (r *runner) wrong(e Evidence) {
	r.meter.wrong.Add(1)
	r.noteCause("wrong: " + e.What)
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.evidence) < maxEvidence {
		r.evidence = append(r.evidence, e)
	}
}

// followRoots times each root as a client would see it come.
func (r *runner) followRoots(ctx context.Context) {
	last := time.Now()
	for ctx.Err() == nil {
		root, err := r.client.Root(ctx, client.MinEpoch(r.newest.Load()+1))
		if err != nil {
			sleepUntil(ctx, time.Now().Add(10*pace))
			continue
		}
		r.newest.Store(root.Epoch)
		r.meter.latency[rootGaps].add(time.Since(last))
		r.meter.latency[rootAges].add(time.Since(root.Time))
		last = time.Now()
	}
	r.meter.latency[rootGaps].add(time.Since(last))
}

func (r *runner) reportIntervals(ctx context.Context) {
	if r.options.Interval <= 0 {
		return
	}
	last := &reading{}
	for at := r.options.Interval; ; at += r.options.Interval {
		if sleepUntil(ctx, r.start.Add(at)); ctx.Err() != nil {
			return
		}
		now := r.meter.reading()
		figures := now.since(last, r.options.Interval)
		figures.Seconds, last = at.Seconds(), now
		r.options.Interim(figures)
	}
}
