package history

import (
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/testing/e2e"
	"github.com/shardroot/shardroot/verify"
)

// testService gives a true history a sequel, of a minute in which service is demanded. It has one
// flaw, which must count unless the history excuses it.
func testService(t *testing.T, c *e2e.Cluster, truth []byte) {
	var last *verify.SignedRoot
	original := parse(t, truth)
	for _, e := range original {
		if e.Root != nil && (last == nil || e.Root.Epoch > last.Epoch) {
			var err error
			last, err = verify.ParseSignedRoot(e.Root.Signed)
			e2e.Check(t, err)
		}
	}
	const window, keptFrom = 10, 100
	// The sequel starts well after any true stall.
	start := original[len(original)-1].Ms + 2*aftermath.Milliseconds()
	at := func(second int64, e Event) *Event {
		e.Ms = start + 1000*second
		return &e
	}
	root := func(second int64, step uint64) *Event {
		header := last.Header
		header.Epoch, header.Time = last.Epoch+step, original[0].Start.Time.Add(time.Duration(start+1000*second)*time.Millisecond)
		return at(second, Event{Root: &Root{Epoch: header.Epoch, Signed: signAgain(t, c, header)}})
	}
	write := func(from, to int64, result Result) tape {
		result.Op = -1
		return tape{at(from, Event{Sent: &Sent{Op: -1, Key: Hex("sequel")}}), at(to, Event{Result: &result})}
	}
	// read is refused, and the next write is sealed in the given epoch.
	read := func(r Read, next uint64) tape {
		r.Key, r.TookMs = Hex("sequel"), 10_000
		return append(tape{at(30, Event{Read: &r})}, write(31, 32, Result{Outcome: "sealed", Epoch: next})...)
	}
	var (
		refused    = Result{Outcome: "refused", Reason: client.NoQuorum, GaveUp: true}
		latest     = Read{Refusal: "recovering", GaveUp: true}
		past       = Read{Refusal: "not_held", GaveUp: true, At: new(uint64(keptFrom))}
		disowned   = Read{Refusal: "outside_window", Local: true, At: new(uint64(keptFrom - 1))}
		pause      = tape{root(0, 1), root(20, 2)}
		stall      = at(15, Event{StallMs: 300})
		earlyStall = at(5, Event{StallMs: 300})
	)
	for _, test := range []struct {
		name   string
		kind   Kind
		counts bool
		sequel tape
	}{
		{"a refused write", RefusedWrite, true, write(20, 30, refused)},
		{"a write left in doubt", RefusedWrite, true, write(20, 50, Result{Outcome: "unknown", GaveUp: true})},
		{"a write refused long after a stall", RefusedWrite, true, append(write(20, 30, refused), earlyStall)},
		{"a write refused just after a stall", RefusedWrite, false, append(write(20, 30, refused), stall)},
		{"a write that was cut short", RefusedWrite, false, write(20, 30, Result{Outcome: "unknown", Reason: client.Canceled})},
		{"a write sent before the demand", RefusedWrite, false, write(-1, 30, refused)},
		{"a write that outlasts the demand", RefusedWrite, false, write(55, 65, refused)},

		{"a refused read", RefusedRead, true, read(latest, keptFrom)},
		{"a read refused just after a stall", RefusedRead, false, append(read(latest, keptFrom), stall)},
		{"a read that one node refuses", RefusedRead, false, read(Read{Refusal: "recovering", Local: true}, keptFrom)},
		{"a read of the window's oldest epoch", RefusedRead, true, read(past, keptFrom+window+1)},
		{"a read that may have left the window", RefusedRead, false, read(past, keptFrom+window+2)},
		{"a read from before the loss of a disk", RefusedRead, false, read(Read{Refusal: "not_held", GaveUp: true, At: disowned.At}, keptFrom+1)},
		{"a window that is too short, stall or not", RefusedRead, true, append(read(disowned, keptFrom+window), stall)},
		{"a window that may have passed", RefusedRead, false, read(disowned, keptFrom+window+1)},

		{"a pause between roots", LateRoot, true, pause},
		{"a pause during a stall", LateRoot, false, append(slices.Clone(pause), stall)},
		{"a pause that is mostly before the demand", LateRoot, false, tape{root(-10, 1), root(3, 2)}},
		{"a pause that outlasts the demand", LateRoot, true, tape{root(-2, 1), root(70, 2)}},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			doctored := parse(t, truth)
			doctored[0].Start.WindowEpochs = window
			doctored = slices.Concat(doctored, tape{at(0, Event{Demand: &Demand{ID: -1, Kind: MustServe, KeptFrom: keptFrom}})},
				test.sequel, tape{at(60, Event{Release: &Release{ID: -1}})})
			report, err := Check(doctored.reader(t))
			e2e.Check(t, err)
			if got := report.kinds[test.kind] > 0; got != test.counts {
				t.Errorf("got violations %v; want one of kind %s: %v", report.kinds, test.kind, test.counts)
			}
		})
	}
}

func TestRecorderSaysWhenAPatientClientGivesUp(t *testing.T) {
	c := e2e.Start(t, func(o *devcluster.Options) { o.Nodes = 3 })
	r, out := record(t, c)
	for _, p := range c.Nodes {
		p.Kill()
	}
	r.put(t.Context(), r.patient, r.keys.add(client.Placement{}))
	r.readByClient(t.Context(), &Read{Key: Hex("k")})
	e2e.Check(t, r.Close())
	recorded := parse(t, out.Bytes())
	recorded.index(t, func(e *Event) bool { return e.Result != nil && e.Result.GaveUp })
	recorded.index(t, func(e *Event) bool { return e.Read != nil && e.Read.GaveUp })
	if slices.ContainsFunc(recorded, func(e *Event) bool { return e.Result != nil && e.Result.GaveUp && e.Result.Reason == client.Canceled }) {
		t.Error("a write that the recorder's end cut short is said to have been given up")
	}
}

func TestServiceThatStallsMostlyExcuseHasNotPassed(t *testing.T) {
	for judgedMs, stalls := range map[int64][]span{
		100: {{0, 50}, {300, 400}},
		50:  {{180, 250}, {90, 120}, {110, 130}},
		49:  {{110, 161}, {120, 130}},
		0:   {{0, 300}},
	} {
		r := &run{checker: &checker{roots: newRootLog()}, service: service{stalls: stalls}}
		r.demands = []*demand{{Demand: &Demand{Kind: MustServe}, span: span{100, 200}, to: 1}}
		if r.checkService(); r.JudgedMs != judgedMs || r.ServiceUnjudged() != (judgedMs < 50) {
			t.Errorf("%v: got %d ms judged, and unjudged %v; want %d ms", stalls, r.JudgedMs, r.ServiceUnjudged(), judgedMs)
		}
	}
}
