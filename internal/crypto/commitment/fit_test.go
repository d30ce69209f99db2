package commitment_test

import (
	"errors"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
)

func prepareUnchecked(t *testing.T, p *commitment.Prover, seq uint64, values Vector) state {
	t.Helper()
	reports, err := commitment.Prepare([]commitment.Job{{Prover: p, Seq: seq, Values: values, CheckLater: true}})
	if err != nil {
		t.Fatal(err)
	}
	return state{seq, values, reports[0]}
}

func (s state) of(p *commitment.Prover) commitment.State {
	return commitment.State{Prover: p, Seq: s.seq, Data: s.Data}
}

func (s state) with(slot uint32, value int64) Vector {
	return s.values.With([]commitment.Change{{Slot: slot, Value: number(value)}})
}

// The batch that made the wrong term is never sealed, and the next leaves that term alone.
func TestAWrongTermOfAnUncheckedBatchIsNeverServed(t *testing.T) {
	setup := committest.New(t, testShape)
	for _, byReader := range []bool{false, true} {
		p, other := setup.Prover(t, testShard), setup.Prover(t, 0)
		all := history(t, p, 4, 20)
		s := prepareUnchecked(t, p, 4, all[3].with(9, 3))
		for slot := 8; slot < 12; slot++ {
			_, term := p.SlotTerm(slot)
			term.Double(term)
		}
		s = prepareUnchecked(t, p, 5, s.with(0, 4))
		checkOpen(t, setup, p, testShard, 0, all[0].values, all[0].Report, 9) // It gathers terms from other versions.
		if !byReader {
			good := prepareUnchecked(t, other, 1, history(t, other, 1, 20)[0].with(9, 3))
			if err := commitment.Check([]commitment.State{good.of(other), s.of(p)}); !errors.Is(err, commitment.ErrBadTerms) {
				t.Errorf("got %v, want ErrBadTerms", err)
			}
			checkHeld(t, other, []uint64{0, 1}, nil)
			checkHeld(t, p, nil, nil)
		}
		checkOpen(t, setup, p, testShard, s.seq, s.values, s.Report, 8)
	}
}

// Each lie stays in the copies that amend it, and nobody has any of them checked before a reader comes.
func TestALieInAnUncheckedCopyIsNeverServed(t *testing.T) {
	t.Run("another point", func(t *testing.T) { testLies(t, func(p *Point) { p.Double(p) }) })
	t.Run("off the curve", func(t *testing.T) { testLies(t, func(p *Point) { p.Y.SetUint64(7) }) })
}

func testLies(t *testing.T, spoil func(*Point)) {
	for place := 1; place < len(newPair(t, 50).write(0).Points); place++ {
		p := newPair(t, 50)
		var all []state
		for i := range 7 {
			c := p.write(49)
			if i == 0 {
				spoil(&c.Points[place])
			}
			p.backup.Receive(&c)
			p.backup.KeepCopy(p.seq, p.Data, i == 1)
			p.backup.Sealed(p.seq)
			all = append(all, p.state)
		}
		for _, s := range []state{all[0], all[1], all[6]} { // Coarse, whole and recent.
			for slot := uint32(1); slot < 50; slot += 8 {
				checkLikeFresh(t, p.backup, p.setup.Slice(t, testShard), s, slot)
			}
		}
	}
}

// With the weights of a node's own terms, one try in 31 would pass.
func TestLiesThatCancelUnderEqualWeightsAreFound(t *testing.T) {
	p := newPair(t, 50)
	c := p.write(0)
	first, second := &c.Points[len(c.Points)-2], &c.Points[len(c.Points)-3]
	*first, *second = plus(*first, p.Data), minus(*second, p.Data)
	for try := range 300 {
		if err := p.adopt(c); !errors.Is(err, commitment.ErrBadCopy) {
			t.Fatalf("try %d: got %v, want ErrBadCopy", try, err)
		}
	}
}

func TestAnEpochsCheckTellsWhichPartIsWrong(t *testing.T) {
	for _, c := range []struct{ top, terms error }{{}, {top: commitment.ErrBadTop}, {terms: commitment.ErrBadCopy}} {
		p := newPair(t, 50)
		sent, honest := p.write(0), p.setup.Prover(t, testShard)
		if honest.Receive(&sent); c.terms != nil {
			sent.Points[len(sent.Points)-1] = p.Data
		}
		p.backup.Receive(&sent)
		changed := change(testShard, p.Report)
		top := p.setup.Top().Update([]commitment.TopChange{changed})
		tops := []commitment.SealedTop{{Shard: testShard, Lo: changed.Lo, Hi: changed.Hi, Data: p.Data, Opening: top.Open([]uint32{testShard})[0]}}
		if c.top != nil {
			tops[0].Opening.B = p.Data
		}
		topErr, termsErr := p.setup.Checker.CheckEpoch(top.Root(), tops, []commitment.State{p.of(honest), p.of(p.backup)})
		if !errors.Is(topErr, c.top) || !errors.Is(termsErr, c.terms) || p.ready(7) != (c.terms == nil) {
			t.Errorf("got %v and %v, want %v and %v", topErr, termsErr, c.top, c.terms)
		}
		if p.backup = honest; !p.ready(7) {
			t.Error("an honest copy was dropped")
		}
	}
}

func TestCopiesAreWorthCheckingWhileTheyAreRead(t *testing.T) {
	p := newPair(t, 50)
	c := p.write(0)
	if p.backup.Receive(&c); p.backup.WorthChecking(p.seq) || !p.primary.WorthChecking(p.seq) {
		t.Error("before any read, want only the primary's terms to be worth checking")
	}
	if !p.open(3) || p.backup.WorthChecking(p.seq) {
		t.Error("a copy is worth checking after one stray read")
	}
	if !p.open(30) || !p.backup.WorthChecking(p.seq) {
		t.Error("a copy is not worth checking after two reads")
	}
	p.follow(2000)
	if p.backup.WorthChecking(p.seq) {
		t.Error("a copy is worth checking long after the last read")
	}
}

func TestABackupsReadersMultiplyOnlyWhatHasChanged(t *testing.T) {
	p, budget := newPair(t, 50), commitment.NewBudget(1<<30)
	var loseKeys func()
	p.backup, loseKeys = keyless(t, p.setup, budget)
	if err := p.adopt(p.write(0)); err != nil || !p.ready(1) || !p.ready(20) {
		t.Fatal("the backup is not ready:", err)
	}
	if err := p.adopt(p.write(21)); err != nil || !p.ready(22) {
		t.Fatal("the backup is not ready after a write:", err)
	}
	loseKeys()
	if err := p.adopt(p.write(2)); err != nil || !p.ready(23) || p.ready(1) {
		t.Errorf("without keys, want only the family that has not changed to open: %v", err)
	}
	if p.values = p.with(23, 5); p.ready(23) {
		t.Error("a value that is not the sealed one was opened")
	}
	if p.backup.Close(); budget.UsedBytes() != 0 {
		t.Errorf("%d bytes are left after Close", budget.UsedBytes())
	}
}

func TestAShardThatIsNoLongerReadDropsItsLeaves(t *testing.T) {
	setup, random := committest.New(t, testShape), newRandom(3)
	p := setup.Prover(t, testShard)
	s := history(t, p, 1, 64)[0]
	for _, read := range []bool{true, false} {
		for range 20 {
			if s = prepareUnchecked(t, p, s.seq+1, filled(random, 64)); read {
				checkLikeFresh(t, p, setup.Slice(t, testShard), s, 5)
			}
		}
		if got := p.Leaves(); (got > 0) != read {
			t.Errorf("read: %v, and %d leaves are kept", read, got)
		}
	}
	checkOpen(t, setup, p, testShard, s.seq, s.values, s.Report, 5)
}

// follow has the backup move its data by so many slots, ten to a batch.
func (p *pair) follow(slots int) {
	for range slots / 10 {
		if _, err := commitment.MoveData([]commitment.Move{{Slice: p.backup.Slice(), To: filled(newRandom(1), 10)}}); err != nil {
			p.t.Fatal(err)
		}
	}
}

func TestABackupPreparesWhileItIsReadSteadilyAndHasRoom(t *testing.T) {
	for _, budgetBytes := range []int64{1 << 30, 0} {
		p := newPair(t, 50)
		p.backup, _ = keyless(t, p.setup, commitment.NewBudget(budgetBytes))
		_ = p.adopt(p.write(0))
		for _, c := range []struct {
			reads int
			want  bool
		}{{1, false}, {3, budgetBytes > 0}, {0, false}} {
			for range 200 {
				for range c.reads {
					if _, err := p.backup.Open(p.seq, p.values, p.Data, 3); err != nil {
						t.Fatal(err)
					}
				}
				p.follow(10)
			}
			if got := p.backup.WorthPreparing(); got != c.want {
				t.Errorf("%d bytes, and %d reads for ten slots: got %v, want %v", budgetBytes, c.reads, got, c.want)
			}
		}
	}
}

// The last terms of a copy are the families' U's, and then as many P's.
func TestACopyMustPassBothItsSumsAndItsPairing(t *testing.T) {
	const families = 13
	for name, lie := range map[string]func(u, p []Point){
		"a U and its P fit each other": func(u, p []Point) { u[0], p[0] = plus(u[0], u[0]), plus(p[0], p[0]) },
		"two U's keep their sum":       func(u, p []Point) { u[0], u[1] = plus(u[0], p[0]), minus(u[1], p[0]) },
	} {
		p := newPair(t, 50)
		if err := p.adopt(p.write(49)); err != nil {
			t.Fatal(err)
		}
		p.primary = p.setup.Prover(t, testShard) // Its first copy is whole.
		c := p.write(49)
		last := c.Points[len(c.Points)-2*families:]
		if lie(last[:families], last[families:]); !errors.Is(p.adopt(c), commitment.ErrBadCopy) {
			t.Errorf("%s: the copy has passed", name)
		}
	}
}

func TestAKeptLeafDoesNotVouchForOldValues(t *testing.T) {
	p := newPair(t, 50)
	if err := p.adopt(p.write(0)); err != nil || !p.ready(1) {
		t.Fatalf("the first copy is not in use: %v", err)
	}
	old := p.values
	if err := p.adopt(p.write(0)); err != nil {
		t.Fatal(err)
	}
	if _, err := p.backup.Open(p.seq, old, p.Data, 1); !errors.Is(err, commitment.ErrMismatch) {
		t.Errorf("got %v, want ErrMismatch", err)
	}
}
