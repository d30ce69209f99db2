package ledger

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

const judgedLag = 4

// state applies a seal two seconds after the last, as it comes out of the log, and returns its statement.
func state(t *testing.T, l *Ledger, e Seal) *Stated {
	t.Helper()
	e.Epoch, e.UnixMilli, e.StepsBack, e.IDSeals = l.Epoch+1, l.UnixMilli+2000+e.Step.Milliseconds(), true, 6
	if e.JudgedLag == 0 {
		e.JudgedLag = judgedLag
	}
	var logged Entry
	if err := codec.Decode(codec.Append(nil, &Entry{Seal: &e}), &logged); err != nil {
		t.Fatal(err)
	}
	apply(t, l, &logged)
	return l.Stated()
}

func annexOf(t *testing.T, s *Stated) *verify.Annex {
	t.Helper()
	annex, err := s.CheckAnnex(s.AnnexBytes)
	if err != nil {
		t.Fatal(err)
	}
	return annex
}

func TestNoBatchIsSealedOnceAStatementHasClosedItsBeat(t *testing.T) {
	// Epochs 3, 4 and 9 are interim, so epochs 2 to 4 have beat 2, and epoch 10 has beat 7.
	for judged, want := range map[uint64]bool{1: false, 4: false, 5: true, 10: true} {
		l := started(t)
		for l.Epoch < 10 {
			state(t, l, Seal{Interim: l.Epoch == 2 || l.Epoch == 3 || l.Epoch == 8})
		}
		if s := l.Stated(); s.Beat != 7 || s.JudgedFromBeat != 3 || s.OldestID != 1 {
			t.Fatalf("got %+v", s.Statement)
		}
		// A leader with a longer lag takes nothing back.
		cut := nextCut(l)
		cut.Judged = judged
		s := state(t, l, Seal{Cuts: []Cut{cut}, SealTerms: SealTerms{JudgedLag: 100}})
		if got := l.Shard(0).CutEpoch == l.Epoch; got != want || s.JudgedFromBeat != 3 {
			t.Errorf("a cut judged by epoch %d: sealed is %v, and batches are now judged from beat %d", judged, got, s.JudgedFromBeat)
		}
	}
}

func TestASnapshotFromBetweenTwoSealsHasTheSameStatement(t *testing.T) {
	l := started(t)
	state(t, l, Seal{})
	want := state(t, l, Seal{Cuts: []Cut{nextCut(l)}, SealTerms: SealTerms{Step: time.Hour}})
	retain := &wire.ArchiveChange{EpochInterval: time.Second, Retain: &wire.Retention{For: time.Minute}}
	apply(t, l, &Entry{Amendment: wire.Amendment{Archive: retain}, Grants: []Grant{{Generation: 1, Holds: l.Shard(0).Cut, To: nodeBoot(2), Supporter: nodeBoot(3)}}})
	restored, err := Restore(params, codec.Append(nil, &l.State))
	if err != nil {
		t.Fatal(err)
	}
	same := func(a, b *Stated) bool {
		return bytes.Equal(codec.Append(nil, &a.Statement), codec.Append(nil, &b.Statement)) && bytes.Equal(a.AnnexBytes, b.AnnexBytes)
	}
	if got := restored.Stated(); !same(got, want) {
		t.Errorf("got %+v, want %+v", got.Statement, want.Statement)
	}
	if got, want := state(t, restored, Seal{}), state(t, l, Seal{}); !same(got, want) || annexOf(t, got).Retention != time.Minute {
		t.Errorf("after the next seal: got %+v, want %+v with the new retention", got.Statement, want.Statement)
	}
}

func TestAConvertedLedgerTakesItsOldStepsOnce(t *testing.T) {
	l := started(t)
	for l.Epoch < 5 {
		state(t, l, Seal{})
	}
	l.Format, l.Stating = release.Five, Stating{}
	if l.Stated() != nil {
		t.Fatal("an epoch of format 5 has a statement")
	}
	first := state(t, l, Seal{SealTerms: SealTerms{Untimed: true}})
	if a := annexOf(t, first); first.Beat != 6 || a.StepsFrom != 5 || len(a.Steps) != 1 || !l.StepsOwed {
		t.Fatalf("got %+v with %+v", first.Statement, a)
	}
	old := SealTerms{HasOldSteps: true, OldSteps: []verify.ClockStep{{Epoch: 3, Before: time.UnixMilli(9).UTC(), After: time.UnixMilli(4).UTC()}}}
	state(t, l, Seal{SealTerms: old})
	got, want := annexOf(t, state(t, l, Seal{SealTerms: old})), append(old.OldSteps, annexOf(t, first).Steps...)
	if got.StepsFrom != 0 || !reflect.DeepEqual(got.Steps, want) {
		t.Errorf("got the steps %+v after epoch %d, want %+v", got.Steps, got.StepsFrom, want)
	}
}

func TestTheOldestStepsMakeRoom(t *testing.T) {
	l := started(t)
	state(t, l, Seal{})
	for l.Epoch <= MaxSteps+2 {
		l.Apply(&Entry{Seal: &Seal{Epoch: l.Epoch + 1, SealTerms: SealTerms{Untimed: true}}})
	}
	if a := annexOf(t, l.Stated()); len(a.Steps) != MaxSteps || a.StepsFrom != 3 || a.Steps[0].Epoch != 4 {
		t.Errorf("got %d steps after epoch %d, from epoch %d on", len(a.Steps), a.StepsFrom, a.Steps[0].Epoch)
	}
}
