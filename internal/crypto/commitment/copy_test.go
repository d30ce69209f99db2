package commitment_test

import (
	"errors"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
)

// A pair is a primary and a backup that is sent its terms.
type pair struct {
	t               *testing.T
	setup           *committest.Setup
	primary, backup *commitment.Prover
	state
}

func newPair(t *testing.T, used int) *pair {
	setup := committest.New(t, testShape)
	return &pair{t, setup, setup.Prover(t, testShard), setup.Prover(t, testShard), state{values: filled(newRandom(1), used)}}
}

// write changes a slot, and returns the copy of the new state, which is then sealed.
func (p *pair) write(slot uint32) commitment.Copy {
	p.seq++
	p.values = p.values.With([]commitment.Change{{Slot: slot, Value: number(1000 + int64(p.seq))}})
	p.Report = prepare(p.t, p.primary, p.seq, p.values)
	c, ok := p.primary.Copy(p.seq)
	if !ok {
		p.t.Fatalf("no copy of seq %d", p.seq)
	}
	p.primary.Sealed(p.seq)
	return c
}

func (p *pair) adopt(c commitment.Copy) error {
	p.backup.Receive(&c)
	return commitment.Check([]commitment.State{{Prover: p.backup, Seq: p.seq, Data: p.Data}})
}

// ready reports whether the backup opens a slot without deriving, and checks the opening.
func (p *pair) ready(slot uint32) bool {
	if !p.open(slot) {
		return false
	}
	checkOpen(p.t, p.setup, p.backup, testShard, p.seq, p.values, p.Report, slot)
	return true
}

func (p *pair) open(slot uint32) bool {
	requests := []commitment.Request{{State: commitment.State{Prover: p.backup, Seq: p.seq, Data: p.Data}, Values: p.values, Slots: []uint32{slot}}}
	commitment.OpenAll(requests)
	return requests[0].Err == nil
}

func TestABackupOpensWithCopiedTermsAsTheShardGrows(t *testing.T) {
	p, points := newPair(t, 1), 0
	for slot := uint32(1); slot < 40; slot++ {
		c := p.write(slot)
		if err := p.adopt(c); err != nil || !p.ready(slot/2) {
			t.Fatalf("with %d slots the backup is not ready: %v", slot+1, err)
		}
		points = len(c.Points)
	}
	if points != 5 {
		t.Errorf("the copy of one changed slot has %d points, want its data and two levels' terms", points)
	}
	if live, thin := p.backup.Held(); len(live)+len(thin) > 0 {
		t.Errorf("the backup derived the versions %v and %v", live, thin)
	}
}

func TestABackupThatMissesACopyCatchesUp(t *testing.T) {
	p := newPair(t, 50)
	_ = p.adopt(p.write(0))
	p.write(1)
	unready := 0
	for range 20 {
		if err := p.adopt(p.write(2)); err != nil {
			t.Fatal(err)
		} else if !p.ready(3) {
			unready++
		}
	}
	if unready == 0 || !p.ready(3) {
		t.Errorf("the backup was not ready at %d states, and is now: %v; want a few, and true", unready, p.ready(3))
	}
}

// The primary hears late of each seal, and the backup only after the next epoch's copies have come.
func TestEpochsOfThreeStatesSendEachChangeOnceAndLoseNoSealedCopy(t *testing.T) {
	p := newPair(t, 50)
	_ = p.adopt(p.write(0))
	var states []state
	for slot := range uint32(6) {
		p.seq++
		p.values = p.values.With([]commitment.Change{{Slot: 7 * slot, Value: number(1000 + int64(p.seq))}})
		p.Report = prepare(t, p.primary, p.seq, p.values)
		c, _ := p.primary.Copy(p.seq)
		if len(c.Points) != 5 {
			t.Errorf("copy %d has %d points, want those of one changed slot", slot, len(c.Points))
		}
		p.backup.Receive(&c)
		states = append(states, p.state)
	}
	for _, p.state = range []state{states[2], states[5]} {
		if p.backup.KeepCopy(p.seq, p.Data, false); !p.ready(3) {
			t.Errorf("the backup lacks the terms of the sealed batch %d", p.seq)
		}
	}
}

func TestACopyThatComesAfterTheSealIsUsed(t *testing.T) {
	p := newPair(t, 50)
	c := p.write(0)
	p.backup.Receive(&c)
	checkOpen(t, p.setup, p.backup, testShard, p.seq, p.values, p.Report, 20)
	if live, _ := p.backup.Held(); len(live) > 0 {
		t.Error("the backup derived its terms")
	}
}

func TestAWrongCopyIsNeverServed(t *testing.T) {
	first := newPair(t, 50).write(0)
	for place := 1; place < len(first.Points); place++ { // With other data it is no copy of this state.
		p := newPair(t, 50)
		c := p.write(0)
		c.Points[place].Double(&c.Points[place])
		if err := p.adopt(c); !errors.Is(err, commitment.ErrBadCopy) || p.ready(7) {
			t.Errorf("point %d doubled: got %v, want ErrBadCopy", place, err)
		}
	}
	for name, spoil := range map[string]func(*commitment.Copy){
		"no span":          func(c *commitment.Copy) { c.Span = 0 },
		"too long a span":  func(c *commitment.Copy) { c.Span = 1 << 31 },
		"too short a span": func(c *commitment.Copy) { c.Span-- },
		"a missing point":  func(c *commitment.Copy) { c.Points = c.Points[1:] },
		"a distant place":  func(c *commitment.Copy) { c.Places[3] = 1 << 31 },
		"a wrong term":     func(c *commitment.Copy) { c.Points[4] = c.Points[3] },
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t, 50)
			_ = p.adopt(p.write(0))
			c := p.write(49)
			spoil(&c)
			if _ = p.adopt(c); p.ready(49) {
				t.Error("the copy is in use")
			}
			checkOpen(t, p.setup, p.backup, testShard, p.seq, p.values, p.Report, 49)
		})
	}
}

func TestAHastyRequestHasNoCopyChecked(t *testing.T) {
	p := newPair(t, 1)
	p.backup.Receive(new(p.write(0)))
	hasty := []commitment.Request{{
		State: commitment.State{Prover: p.backup, Seq: p.seq, Data: p.Data}, Values: p.values, Slots: []uint32{0}, Hasty: true,
	}}
	if commitment.OpenAll(hasty); hasty[0].Err == nil {
		t.Error("it was answered from an unchecked copy, or waited for the check")
	}
	if !p.ready(0) {
		t.Error("a patient request was not answered")
	}
	if commitment.OpenAll(hasty); hasty[0].Err != nil {
		t.Errorf("after the check: %v", hasty[0].Err)
	}
}

func TestABackupThatTakesOverSendsNoCoarseTerms(t *testing.T) {
	p := newPair(t, 50)
	if err := p.adopt(p.write(0)); err != nil {
		t.Fatal(err)
	}
	p.backup.KeepCopy(p.seq, p.Data, false)
	if c, ok := p.backup.WholeCopy(p.seq); ok {
		p.backup = p.setup.Prover(t, testShard)
		if err := p.adopt(c); err != nil {
			t.Errorf("the next backup was sent a copy, and says: %v", err)
		}
	}
}

func TestAWrongCopyThatNobodyReadsSpoilsOneCheck(t *testing.T) {
	good, bad := newPair(t, 50), newPair(t, 50)
	var states []commitment.State
	for _, p := range []*pair{good, bad} {
		if err := p.adopt(p.write(0)); err != nil || !p.open(3) || !p.open(20) || !p.open(40) {
			t.Fatal("the backup is not ready:", err)
		}
		c := p.write(1)
		if p == bad {
			c.Points[2].Double(&c.Points[2])
		}
		if p.backup.Receive(&c); !p.backup.WorthChecking(p.seq) {
			t.Fatal("a copy that was read is not worth checking")
		}
		states = append(states, commitment.State{Prover: p.backup, Seq: p.seq, Data: p.Data})
	}
	if err := commitment.Check(states); !errors.Is(err, commitment.ErrBadCopy) {
		t.Fatalf("got %v, want ErrBadCopy", err)
	}
	if !good.ready(3) || !good.ready(20) || !good.backup.WorthChecking(good.seq) {
		t.Error("the good copy is not served, or not worth checking again")
	}
	if bad.backup.WorthChecking(bad.seq) {
		t.Error("the wrong copy would fail the next epoch's check too")
	}
}

func TestACopyAmendsNoStateThatOnlyAReaderHasDerived(t *testing.T) {
	p := newPair(t, 50)
	if err := p.adopt(p.write(1)); err != nil {
		t.Fatal(err)
	}
	// The seal takes a batch that was computed together with the next, and so was not prepared.
	p.seq++
	p.values = p.values.With([]commitment.Change{{Slot: 2, Value: number(7)}})
	sealed := prepare(t, p.setup.Prover(t, testShard), p.seq, p.values)
	p.primary.Sealed(p.seq)
	checkOpen(t, p.setup, p.primary, testShard, p.seq, p.values, sealed, 2)

	if err := p.adopt(p.write(3)); err != nil || !p.ready(3) {
		t.Errorf("the backup cannot use the next copy: %v", err)
	}
}
