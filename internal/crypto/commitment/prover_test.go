package commitment_test

import (
	"errors"
	"maps"
	"reflect"
	"slices"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
)

const testShard = 1

// The top radix is the largest, so that L is more than the lower levels need.
var testShape = scheme.Shape{Top: []int{6}, Lower: []int{4, 4, 4}}

// A state is a shard after one batch.
type state struct {
	seq    uint64
	values Vector
	commitment.Report
}

// checkLikeFresh compares an opening with that of a Prover that has seen nothing else.
func checkLikeFresh(t rapid.TB, p *commitment.Prover, slice *commitment.Slice, s state, slot uint32) {
	t.Helper()
	got, err := p.Open(s.seq, s.values, s.Data, slot)
	want, wantErr := commitment.NewProver(slice, commitment.NewBudget(0)).Open(s.seq, s.values, s.Data, slot)
	if err != nil || wantErr != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("seq %d, slot %d: got %v, %v; want %v, %v", s.seq, slot, got, err, want, wantErr)
	}
}

func TestDeltasEqualRecomputation(t *testing.T) {
	setup := committest.New(t, testShape)
	slice := setup.Slice(t, testShard)
	rapid.Check(t, func(t *rapid.T) {
		budget := commitment.NewBudget(rapid.SampledFrom([]int64{0, 1 << 30}).Draw(t, "budget"))
		primary, backup := commitment.NewProver(slice, budget), commitment.NewProver(slice, budget)
		sealed, head := []state{{}}, state{}
		for _, action := range rapid.SliceOfN(rapid.SampledFrom([]byte("wwwsssrrdf")), 8, 20).Draw(t, "actions") {
			last, old := sealed[len(sealed)-1], rapid.SampledFrom(sealed).Draw(t, "old")
			switch action {
			case 'w':
				next := state{seq: head.seq + 1, values: head.values.With(changesIn(setup.Params.Slots()).Draw(t, "changes"))}
				reports, err := commitment.Prepare([]commitment.Job{
					{Prover: primary, Seq: next.seq, Values: next.values},
					{Prover: commitment.NewProver(slice, commitment.NewBudget(0)), Values: next.values},
				})
				moved, moveErr := commitment.MoveData([]commitment.Move{{Slice: slice, Data: head.Data, From: head.values, To: next.values}})
				if err != nil || moveErr != nil {
					t.Fatal(err, moveErr)
				}
				if !reflect.DeepEqual(reports[0], reports[1]) || moved[0] != reports[1].Data {
					t.Fatalf("seq %d: deltas give %v and %v, want %v", next.seq, reports[0], moved[0], reports[1])
				}
				next.Report = reports[0]
				head = next
			case 's':
				primary.Sealed(head.seq)
				sealed = append(sealed, head)
			case 'd':
				primary.DropAfter(last.seq)
				head = last
			case 'f':
				primary.Forget(old.seq)
			case 'r':
				if slots := slices.Sorted(maps.Keys(maps.Collect(old.values.All()))); len(slots) > 0 {
					slot := rapid.SampledFrom(slots).Draw(t, "slot")
					checkLikeFresh(t, primary, slice, old, slot)
					checkLikeFresh(t, backup, slice, old, slot)
				}
			}
		}
		if got, want := head.Data, recompute(setup.Params, testShard, head.values); got != want {
			t.Fatalf("data = %v, want %v", got, want)
		}
		primary.Close()
		backup.Close()
		if got := budget.UsedBytes(); got != 0 {
			t.Fatalf("%d bytes stay charged after Close", got)
		}
	})
}

// history prepares and seals n states, each of which changes two of the used slots.
func history(t *testing.T, p *commitment.Prover, n, used int) []state {
	t.Helper()
	return historyOf(t, p, n, used, 2)
}

func historyOf(t *testing.T, p *commitment.Prover, n, used, dirty int) []state {
	t.Helper()
	random := newRandom(5)
	values := filled(random, used)
	var states []state
	prepare(t, p, 0, values)
	if err := p.ReadAll(); err != nil {
		t.Fatal(err)
	}
	for seq := range uint64(n) {
		values = dirtied(random, values, dirty, used)
		states = append(states, state{seq, values, prepare(t, p, seq, values)})
		p.Sealed(seq)
	}
	return states
}

func checkHeld(t *testing.T, p *commitment.Prover, wantLive, wantThin []uint64) {
	t.Helper()
	if live, thin := p.Held(); !slices.Equal(live, wantLive) || !slices.Equal(thin, wantThin) {
		t.Fatalf("live %v and thin %v, want %v and %v", live, thin, wantLive, wantThin)
	}
}

func TestVersionsAreThinnedAndDropped(t *testing.T) {
	setup := committest.New(t, testShape)
	p := setup.Prover(t, testShard)
	s := history(t, p, 5, 50)[1]
	checkHeld(t, p, []uint64{3, 4}, []uint64{0, 1, 2})

	for seq := uint64(5); seq <= 8; seq++ {
		prepare(t, p, seq, s.values)
	}
	p.Sealed(7)
	checkHeld(t, p, []uint64{4, 7, 8}, []uint64{0, 1, 2, 3})
	p.DropAfter(7)
	p.Forget(3)
	checkHeld(t, p, []uint64{4, 7}, []uint64{3})
	checkOpen(t, setup, p, testShard, s.seq, s.values, s.Report, 0)
	checkHeld(t, p, []uint64{4, 7}, []uint64{1, 3})
}

func TestOnlyTheLastUnsealedVersionsStayLive(t *testing.T) {
	setup := committest.New(t, testShape)
	p := setup.Prover(t, testShard)
	s := history(t, p, 2, 50)[0]
	for seq := uint64(2); seq <= 9; seq++ {
		prepare(t, p, seq, s.values)
	}
	checkHeld(t, p, []uint64{0, 1, 5, 6, 7, 8, 9}, []uint64{2, 3, 4})
	p.Sealed(3)
	checkOpen(t, setup, p, testShard, 3, s.values, s.Report, 0)
}

// keyless returns a Prover, and a function after which it can load no key, and so multiply nothing.
func keyless(t *testing.T, setup *committest.Setup, budget *commitment.Budget) (p *commitment.Prover, loseKeys func()) {
	t.Helper()
	keys, err := setup.Folder.ShardKeys(testShard)
	if err != nil {
		t.Fatal(err)
	}
	var lost error
	slice := commitment.NewSlice(setup.Checker, testShard, func(_ int, part commitment.Part) ([]Point, error) {
		return [][]Point{keys.Bases, keys.Keys}[part], lost
	})
	return commitment.NewProver(slice, budget), func() {
		lost = errors.New("the keys are gone")
		slice.Unload()
	}
}

func TestOldStatesOpenFromTheTermsThatWritesReplaced(t *testing.T) {
	const used = 50
	setup := committest.New(t, testShape)
	p, loseKeys := keyless(t, setup, commitment.NewBudget(1<<30))
	states := history(t, p, 30, used)
	loseKeys()
	for _, s := range states {
		for slot := uint32(s.seq % 7); slot < used; slot += 7 {
			checkLikeFresh(t, p, setup.Slice(t, testShard), s, slot)
		}
	}
	// Every term of these values is kept, but for another state.
	mixed := commitment.Request{State: commitment.State{Prover: p, Data: states[0].Data}, Values: states[20].values}
	for slot := range uint32(used) {
		mixed.Slots = append(mixed.Slots, slot)
	}
	requests := []commitment.Request{mixed}
	if commitment.OpenAll(requests); !errors.Is(requests[0].Err, commitment.ErrMismatch) {
		t.Errorf("another state's values: got %v, want ErrMismatch", requests[0].Err)
	}
}

func TestReplacedTermsGoBeforeVersionsDo(t *testing.T) {
	const states, used = 40, 64
	setup := committest.New(t, testShape)
	ample := commitment.NewBudget(1 << 30)
	history(t, commitment.NewProver(setup.Slice(t, testShard), ample), states, used)
	p := commitment.NewProver(setup.Slice(t, testShard), commitment.NewBudget(ample.UsedBytes()-ample.CombBytes()-1000))
	oldest := history(t, p, states, used)[0]
	if kept := p.ReplacedTerms(); len(kept) != states || kept[0] != 0 || kept[states-3] == 0 {
		t.Errorf("the versions keep %v replaced terms, want %d versions of which only the oldest have none", kept, states)
	}
	checkLikeFresh(t, p, setup.Slice(t, testShard), oldest, 9)
}

func TestProversStayWithinTheBudget(t *testing.T) {
	const limit, oneState = 100 << 10, 16 << 10
	setup, budget := committest.New(t, testShape), commitment.NewBudget(limit)
	p := commitment.NewProver(setup.Slice(t, testShard), budget)
	states := historyOf(t, p, 100, 64, 20)
	if got := budget.UsedBytes(); got > limit+oneState || got < limit/2 {
		t.Errorf("%d bytes are in use, want about %d", got, limit)
	}
	s := states[0]
	checkOpen(t, setup, p, testShard, s.seq, s.values, s.Report, 7)
	prepare(t, p, 100, s.values)
	if _, thin := p.Held(); thin[0] != s.seq {
		t.Errorf("the thin versions are %v, and lack the one being read", thin)
	}
}

func TestValuesThatAreNotTheSealedOnesAreRefused(t *testing.T) {
	setup := committest.New(t, testShape)
	p := setup.Prover(t, testShard)
	states := history(t, p, 4, 20)
	for _, prover := range []*commitment.Prover{p, setup.Prover(t, testShard)} {
		for _, s := range states {
			for _, slot := range []uint32{5, 40, 64} {
				wrong := s.values.With([]commitment.Change{{Slot: slot, Value: number(1)}})
				if _, err := prover.Open(s.seq, wrong, s.Data, slot); err == nil || (slot < 64 && !errors.Is(err, commitment.ErrMismatch)) {
					t.Errorf("seq %d, slot %d: got %v, want ErrMismatch", s.seq, slot, err)
				}
			}
			if _, err := prover.Open(s.seq, s.values, s.Data, 30); err == nil {
				t.Errorf("seq %d: an unused slot was opened", s.seq)
			}
		}
	}
	checkHeld(t, p, []uint64{2, 3}, []uint64{0, 1})
}

func TestFlippedBitInAnyCachedTermIsNeverServed(t *testing.T) {
	const used = 5
	setup := committest.New(t, scheme.Shape{Top: []int{5}, Lower: []int{2, 3}})
	random := newRandom(6)
	// Each run reads an old and a new state, changes every slot, and reads again.
	run := func(flip int, writeFirst bool) (results []any, cached int) {
		p := setup.Prover(t, testShard)
		states := history(t, p, 3, used)
		open := func(s state, slots uint32) {
			for slot := range slots {
				o, err := p.Open(s.seq, s.values, s.Data, slot)
				if err != nil {
					t.Fatalf("point %d: %v", flip, err)
				}
				results = append(results, slices.Clone(o.A), o.B)
			}
		}
		open(states[2], 1)
		points := p.CachedPoints()
		if flip >= 0 {
			bit := random.Uint64() % 512
			coordinate := &points[flip].X
			if bit >= 256 {
				coordinate = &points[flip].Y
			}
			coordinate[bit%256/64] ^= 1 << (bit % 64)
		}
		if !writeFirst {
			open(states[0], used)
			open(states[2], used)
		}
		next := state{seq: 3, values: filled(newRandom(7), used)}
		next.Report = prepare(t, p, next.seq, next.values)
		open(next, used)
		return append(results, next.Report), len(points)
	}
	for _, writeFirst := range []bool{false, true} {
		want, cached := run(-1, writeFirst)
		for flip := range cached {
			if got, _ := run(flip, writeFirst); !reflect.DeepEqual(got, want) {
				t.Errorf("a flipped bit in point %d of %d was served", flip, cached)
			}
		}
	}
}

func TestBatchCheckCatchesAWrongTermThatIsOnTheCurve(t *testing.T) {
	setup := committest.New(t, testShape)
	for _, damageU := range []bool{true, false} {
		provers := []*commitment.Prover{setup.Prover(t, 0), setup.Prover(t, testShard), setup.Prover(t, 2)}
		var jobs []commitment.Job
		for _, p := range provers {
			values := history(t, p, 1, 20)[0].values.With([]commitment.Change{{Slot: 9, Value: number(3)}})
			jobs = append(jobs, commitment.Job{Prover: p, Seq: 1, Values: values})
		}
		u, p := provers[1].SlotTerm(9)
		if damageU {
			u.Double(u)
		} else {
			p.Double(p)
		}
		reports, err := commitment.Prepare(jobs)
		if err != nil {
			t.Fatal(err)
		}
		checkOpen(t, setup, provers[1], testShard, 1, jobs[1].Values, reports[1], 8)
	}
}

func TestAnotherShardsKeysAreRefused(t *testing.T) {
	setup := committest.New(t, testShape)
	keys, err := setup.Folder.ShardKeys(0)
	if err != nil {
		t.Fatal(err)
	}
	slice := commitment.NewSlice(setup.Checker, testShard, func(_ int, part commitment.Part) ([]Point, error) {
		if part == commitment.Keys {
			return keys.Keys, nil
		}
		own, err := setup.Folder.ShardKeys(testShard)
		return own.Bases, err
	})
	for _, later := range []bool{false, true} {
		p := commitment.NewProver(slice, commitment.NewBudget(0))
		_, err = commitment.Prepare([]commitment.Job{{Prover: p, Values: filled(newRandom(8), 3), CheckLater: later}})
		if !errors.Is(err, commitment.ErrDamaged) {
			t.Errorf("with CheckLater %v: got %v, want ErrDamaged", later, err)
		}
	}
}

func TestReadersAndTheWriterShareAProver(t *testing.T) {
	const used = 30
	setup := committest.New(t, testShape)
	slice, model := setup.Slice(t, testShard), setup.Prover(t, testShard)
	states, p := history(t, model, 8, used), commitment.NewProver(slice, commitment.NewBudget(40<<10))
	var readers sync.WaitGroup
	for _, s := range states {
		prepare(t, p, s.seq, s.values)
		p.Sealed(s.seq)
		for reader := range 3 {
			readers.Go(func() {
				for slot := range uint32(used) {
					s := states[int(s.seq)*reader/2]
					got, err := p.Open(s.seq, s.values, s.Data, slot)
					want, _ := model.Open(s.seq, s.values, s.Data, slot)
					if err != nil || !reflect.DeepEqual(got, want) {
						t.Errorf("seq %d, slot %d: got %v, %v; want %v", s.seq, slot, got, err, want)
					}
				}
			})
		}
	}
	readers.Wait()
}

func TestLeavesAreMadeForTheFamiliesThatAreRead(t *testing.T) {
	setup, random := committest.New(t, testShape), newRandom(9)
	p, values := setup.Prover(t, testShard), filled(random, 50)
	seq := uint64(0)
	for _, c := range []struct {
		reads      []uint32
		wantLeaves int
	}{{nil, 0}, {[]uint32{1, 2, 49}, 0}, {[]uint32{3, 20}, 2}, {[]uint32{21}, 3}, {nil, 3}} {
		seq, values = seq+1, dirtied(random, values, 9, 50)
		report := prepare(t, p, seq, values)
		if got := p.Leaves(); got != c.wantLeaves {
			t.Errorf("seq %d has %d leaves, want %d", seq, got, c.wantLeaves)
		}
		for _, slot := range c.reads {
			checkOpen(t, setup, p, testShard, seq, values, report, slot)
		}
	}
}

func TestAReadersLeafIsCheckedBeforeItIsKept(t *testing.T) {
	setup, random := committest.New(t, testShape), newRandom(11)
	for _, damageU := range []bool{true, false} {
		p, values := setup.Prover(t, testShard), filled(random, 20)
		checkOpen(t, setup, p, testShard, 1, values, prepare(t, p, 1, values), 8)
		if u, term := p.SlotTerm(9); damageU {
			u.Double(u)
		} else {
			term.Double(term)
		}
		values = values.With([]commitment.Change{{Slot: 0, Value: number(3)}})
		checkOpen(t, setup, p, testShard, 2, values, prepare(t, p, 2, values), 10)
	}
}

func TestABackupThatKeptTermsForReadsCanReport(t *testing.T) {
	setup, random := committest.New(t, testShape), newRandom(10)
	p, values := setup.Prover(t, testShard), filled(random, 50)
	reports, err := commitment.Prepare([]commitment.Job{{Prover: p, Seq: 1, Values: values, ForReads: true}})
	if err != nil || reports[0].Terms != nil || reports[0].Data != recompute(setup.Params, testShard, values) {
		t.Fatalf("got %v, %v; want the data alone", reports, err)
	}
	if !p.Ready(true) || p.Ready(false) {
		t.Errorf("ready for reads: %v, and to report: %v; want true and false", p.Ready(true), p.Ready(false))
	}
	values = dirtied(random, values, 3, 50)
	if got, want := prepare(t, p, 2, values), prepare(t, setup.Prover(t, testShard), 2, values); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

// The last family here is not full, and one request fails among the others.
func TestOpeningsMadeTogetherEqualThoseMadeAlone(t *testing.T) {
	const used = 62
	setup := committest.New(t, testShape)
	p := setup.Prover(t, testShard)
	states := history(t, p, 4, used)
	top := commitment.Opening{A: []Point{states[0].Data}, B: states[1].Data}
	var requests []commitment.Request
	for i, s := range states {
		r := commitment.Request{State: commitment.State{Prover: p, Seq: s.seq, Data: s.Data}, Values: s.values, TopB: top.B}
		for slot := uint32(i); slot < used; slot += uint32(1 + 2*i) {
			r.Slots = append(r.Slots, slot)
		}
		failing := r
		failing.Slots = []uint32{3, 4, used}
		requests = append(requests, r, failing)
	}
	commitment.OpenAll(requests)
	for i, r := range requests {
		if (r.Err != nil) != (i%2 == 1) {
			t.Fatalf("request %d: %v", i, r.Err)
		}
		for j, got := range r.Openings {
			want, err := setup.Prover(t, testShard).Open(r.Seq, r.Values, r.Data, r.Slots[j])
			lowerB := commitment.Rejoin(&got.B, &top.B, new(Point))
			if err != nil || !slices.Equal(got.A, want.A) || got.B != commitment.Join(top, want).B || lowerB != want.B {
				t.Errorf("seq %d, slot %d: got %v; want %v, %v", r.Seq, r.Slots[j], got, want, err)
			}
		}
		if r.Err == nil && len(r.Openings) != len(r.Slots) {
			t.Errorf("request %d has %d openings for %d slots", i, len(r.Openings), len(r.Slots))
		}
	}
}

func TestCombsChangeNoResultAndKeepToHalfTheBudget(t *testing.T) {
	const used, limitBytes, batchBytes = 64, 128 << 10, 8 << 10
	setup, random := committest.New(t, testShape), newRandom(9)
	slice, err := setup.Folder.Slice(testShard)
	if err != nil {
		t.Fatal(err)
	}
	budget := commitment.NewBudget(limitBytes)
	p, values := commitment.NewProver(slice, budget), filled(random, used)
	if prepare(t, p, 1, values); budget.CombBytes() != 0 || p.ReadAll() != nil {
		t.Errorf("a cold start made %d bytes of combs", budget.CombBytes())
	}
	for seq := uint64(2); seq < 40; seq++ {
		values = dirtied(random, values, 3, used)
		s := state{seq, values, prepare(t, p, seq, values)}
		if p.Sealed(seq); s.Data != recompute(setup.Params, testShard, values) {
			t.Fatalf("batch %d has the wrong data", seq)
		}
		checkOpen(t, setup, p, testShard, seq, values, s.Report, uint32(random.Uint64()%used))
		p.Forget(seq)
	}
	if got := budget.CombBytes(); got < limitBytes/2 || got > limitBytes/2+batchBytes {
		t.Errorf("combs take %d bytes of %d", got, limitBytes)
	}
	for seq := uint64(40); seq < 70; seq++ {
		values = dirtied(random, values, used/2, used)
		prepare(t, p, seq, values)
		p.Sealed(seq)
	}
	if _, thin := p.Held(); budget.CombBytes() != 0 || len(thin) < 29 || len(p.Coarse()) > 0 {
		t.Errorf("with a longer window, combs take %d bytes beside %d old versions; want the combs to give way", budget.CombBytes(), len(thin))
	}
	if p.Close(); budget.UsedBytes() != 0 {
		t.Errorf("%d bytes are left after Close", budget.UsedBytes())
	}
}

func TestAStretchedBudgetKeepsVersionsAndNothingElse(t *testing.T) {
	const limit, states = 64 << 10, 100
	setup := committest.New(t, testShape)
	held := func(limitBytes, extraBytes int64) (versions int, usedBytes int64) {
		budget := commitment.NewBudget(limitBytes)
		budget.Stretch(extraBytes)
		p := commitment.NewProver(setup.Slice(t, testShard), budget)
		historyOf(t, p, states, 64, 64)
		live, thin := p.Held()
		return len(live) + len(thin), budget.UsedBytes()
	}
	few, _ := held(limit, 0)
	got, gotBytes := held(limit, 1<<30)
	if _, ampleBytes := held(1<<30, 0); got != states || few >= states || gotBytes >= ampleBytes {
		t.Errorf("got %d versions in %d bytes, and %d unstretched; want all %d in less than an ample budget's %d bytes", got, gotBytes, few, states, ampleBytes)
	}
}

func TestAPinchedBudgetKeepsNoCombsOrReplacedTerms(t *testing.T) {
	const used = 64
	setup, random, budget := committest.New(t, testShape), newRandom(9), commitment.NewBudget(1<<30)
	p, values := commitment.NewProver(setup.Slice(t, testShard), budget), filled(random, used)
	var states []state
	for _, short := range []bool{false, true, false} {
		budget.Pinch(short)
		for range 6 {
			seq := uint64(len(states) + 1)
			values = dirtied(random, values, 3, used)
			states = append(states, state{seq, values, prepare(t, p, seq, values)})
			p.Sealed(seq)
			for slot := range uint32(used) {
				checkOpen(t, setup, p, testShard, seq, values, states[seq-1].Report, slot)
			}
		}
		if combs, replaced := budget.CombBytes(), slices.Max(p.ReplacedTerms()); (combs == 0) != short || (replaced == 0) != short {
			t.Errorf("short %v: got %d bytes of combs, and a version with %d replaced terms", short, combs, replaced)
		}
		for _, s := range states {
			checkOpen(t, setup, p, testShard, s.seq, s.values, s.Report, uint32(random.Uint64()%used))
		}
	}
}
