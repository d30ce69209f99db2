package bench

import (
	"math"
	"sync/atomic"
	"time"
)

// What is timed.
const (
	acks = iota
	latestReads
	oldReads
	rangeReads
	rootGaps
	rootAges  // from a root's sealing to its arrival, by two machines' clocks
	ownDelays // from when a read was due until this machine began it
	readEnds  // of latestReads, until an answer or a failure
	timings
)

// The service limits for the p99 of acks, of latestReads, and of the other reads.
const (
	ackLimit      = 3 * time.Second
	readLimit     = 25 * time.Millisecond
	longReadLimit = 100 * time.Millisecond
)

// A meter counts what happens, concurrently.
type meter struct {
	latency                                  [timings]histogram
	sealed, superseded, unknown, wrong, read atomic.Uint64
	verified, proofBytes, committed          atomic.Uint64
	stretches                                stretches
}

// A reading is a meter at one moment.
type reading struct {
	latency                                  [timings]snapshot
	sealed, superseded, unknown, wrong, read uint64
}

func (m *meter) reading() *reading {
	r := &reading{sealed: m.sealed.Load(), superseded: m.superseded.Load(), unknown: m.unknown.Load(), wrong: m.wrong.Load(), read: m.read.Load()}
	for i := range m.latency {
		r.latency[i] = m.latency[i].snapshot()
	}
	return r
}

// Figures describe a stretch of a run. A latency is Never if more than its
// share of the requests were refused or timed out.
type Figures struct {
	Seconds        float64 `json:"seconds"`
	SealedPerS     float64 `json:"sealed_per_s"`
	SupersededPerS float64 `json:"superseded_per_s"`
	AckP50MS       float64 `json:"ack_p50_ms"`
	AckP99MS       float64 `json:"ack_p99_ms"`
	AckMaxMS       float64 `json:"ack_max_ms"`
	ReadsPerS      float64 `json:"reads_per_s"`
	ReadP50MS      float64 `json:"read_p50_ms"`
	ReadP99MS      float64 `json:"read_p99_ms"` // records and absences at the latest epoch
	OldReadP99MS   float64 `json:"old_read_p99_ms"`
	RangeP99MS     float64 `json:"range_p99_ms"`
	MaxRootGapMS   float64 `json:"max_root_gap_ms"`
	RootAgeP50MS   float64 `json:"root_age_p50_ms"`
	// Unlike a p99, the shares past the limits can be averaged over several machines' parts.
	LateAcksPercent  float64 `json:"late_acks_percent"`
	LateReadsPercent float64 `json:"late_reads_percent"`
	// These time a read at the latest epoch until it ends, so one that is refused at once is not slow.
	ReadEndP99MS     float64 `json:"read_end_p99_ms"`
	SlowReadsPercent float64 `json:"slow_reads_percent"`
	// These tell how much of the reads' time had passed before the load machine began them.
	OwnDelayP99MS  float64 `json:"own_delay_p99_ms"`
	OwnLatePercent float64 `json:"own_late_percent"`

	Refused       uint64 `json:"refused"` // writes and reads, and those that timed out
	RefusedReads  uint64 `json:"refused_reads"`
	UnknownWrites uint64 `json:"unknown_writes"`
	WrongAnswers  uint64 `json:"wrong_answers"`
	// Timed adds up over parts and intervals, and so says exactly whether any of their sums kept the limits.
	Timed Timed `json:"timed"`
}

// Timed has a Tally for each kind of request that has a limit.
type Timed struct {
	Acks     Tally `json:"acks"`
	Reads    Tally `json:"reads"`
	OldReads Tally `json:"old_reads"`
	Ranges   Tally `json:"ranges"`
}

func (r *reading) since(earlier *reading, elapsed time.Duration) Figures {
	var l [timings]snapshot
	for i := range l {
		l[i] = r.latency[i].minus(&earlier.latency[i])
	}
	rate := func(n uint64) float64 { return math.Round(float64(n)/elapsed.Seconds()*10) / 10 }
	refusedReads := l[latestReads].failed() + l[oldReads].failed() + l[rangeReads].failed()
	return Figures{
		Seconds:    elapsed.Round(time.Millisecond).Seconds(),
		SealedPerS: rate(r.sealed - earlier.sealed), SupersededPerS: rate(r.superseded - earlier.superseded),
		AckP50MS: l[acks].quantileMS(0.5), AckP99MS: l[acks].quantileMS(0.99), AckMaxMS: l[acks].slowestMS(),
		ReadsPerS: rate(r.read - earlier.read),
		ReadP50MS: l[latestReads].quantileMS(0.5), ReadP99MS: l[latestReads].quantileMS(0.99),
		OldReadP99MS: l[oldReads].quantileMS(0.99), RangeP99MS: l[rangeReads].quantileMS(0.99),
		MaxRootGapMS: l[rootGaps].slowestMS(), RootAgeP50MS: l[rootAges].quantileMS(0.5),
		LateAcksPercent: l[acks].latePercent(ackLimit), LateReadsPercent: l[latestReads].latePercent(readLimit),
		ReadEndP99MS: l[readEnds].quantileMS(0.99), SlowReadsPercent: l[readEnds].latePercent(readLimit),
		OwnDelayP99MS: l[ownDelays].quantileMS(0.99), OwnLatePercent: l[ownDelays].latePercent(readLimit),
		Refused: l[acks].failed() + refusedReads, RefusedReads: refusedReads,
		UnknownWrites: r.unknown - earlier.unknown, WrongAnswers: r.wrong - earlier.wrong,
		Timed: Timed{
			Acks: l[acks].tally(ackLimit), Reads: l[latestReads].tally(readLimit),
			OldReads: l[oldReads].tally(longReadLimit), Ranges: l[rangeReads].tally(longReadLimit),
		},
	}
}

// total returns a whole run's figures. Its write rates are those of the reading inTime, or
// a backlog that was sealed after the load had ended would count as throughput.
func (r *reading) total(inTime *reading, elapsed time.Duration) Figures {
	counted := *r
	counted.sealed, counted.superseded = inTime.sealed, inTime.superseded
	return counted.since(&reading{}, elapsed)
}

// A Report describes a whole run. The server figures are the whole cluster's,
// even when this machine sent a part of the load, and zero with Options.SkipSurvey.
type Report struct {
	Figures
	StartedAt         int64          `json:"started_at"` // Unix time
	Sealed            uint64         `json:"sealed"`
	Transactions      uint64         `json:"transactions,omitempty"` // that were sealed; their writes are in Sealed
	Reads             uint64         `json:"reads"`
	FirstReadP99MS    float64        `json:"first_2s_read_p99_ms"` // of records and absences, at any epoch
	WorstReadP99MS    float64        `json:"worst_2s_read_p99_ms"` // of the later stretches of two seconds
	ProofsVerified    uint64         `json:"proofs_verified"`
	MeanProofBytes    uint64         `json:"mean_proof_bytes"` // of records and absences, beyond the value
	ServerCPUSeconds  float64        `json:"server_cpu_s"`
	SealedPerCPU      float64        `json:"sealed_per_cpu_s"`
	ServersLost       int            `json:"servers_lost"` // stopped or restarted, so that some of their CPU time is missing
	ServerMemoryBytes uint64         `json:"server_memory_bytes"`
	MedianSlotsUsed   uint32         `json:"median_slots_used"`
	PreloadSeconds    float64        `json:"preload_s"`
	Failures          map[string]int `json:"failures,omitempty"` // by cause
	Evidence          []Evidence     `json:"evidence,omitempty"` // of the first wrong answers
}
