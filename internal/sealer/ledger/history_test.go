package ledger

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/kept"
	"github.com/shardroot/shardroot/internal/format/wire"
)

func amendHistory(t *testing.T, l *Ledger, change wire.HistoryChange) error {
	t.Helper()
	var e Entry
	if err := codec.Decode(codec.Append(nil, &Entry{Amendment: wire.Amendment{History: &change}}), &e); err != nil {
		t.Fatal(err)
	}
	return apply(t, l, &e).Refusal
}

func TestH4APrefixIsKeptOnlyAfterItHasStayedClosed(t *testing.T) {
	l := started(t)
	closing := wire.HistoryChange{Prefix: "k/", JudgedLag: 2}
	ending := func(action wire.HistoryAction, closed uint64) wire.HistoryChange {
		return wire.HistoryChange{Action: action, Prefix: "k/", Closed: closed}
	}
	for epoch, step := range []struct {
		wire.HistoryChange
		refused    bool
		judgedFrom uint64
	}{
		{closing, false, 0},
		{ending(wire.KeepPrefix, 1), true, 0},
		{ending(wire.OpenPrefix, 1), false, 0},
		{closing, false, 0},
		{wire.HistoryChange{Prefix: "k"}, true, 0},
		{wire.HistoryChange{Prefix: "k/", Era: 1}, true, 0},
		{ending(wire.KeepPrefix, 1), true, 4},
		{ending(wire.KeepPrefix, 4), false, 4},
		{ending(wire.KeepPrefix, 4), false, 4},
		{ending(wire.OpenPrefix, 4), false, 4},
		{closing, false, 4},
		{wire.HistoryChange{}, true, 4},
	} {
		if err := amendHistory(t, l, step.HistoryChange); (err != nil) != step.refused || l.JudgedFrom(2) != step.judgedFrom {
			t.Errorf("epoch %d: got %v, and batches count from epoch %d", epoch, err, l.JudgedFrom(2))
		}
		seal(t, l, nil)
	}
	restored, err := Restore(params, codec.Append(nil, &l.State))
	if err != nil || len(restored.Histories) != 1 || restored.Histories[0].From != 8 {
		t.Errorf("got %+v, %v", restored.Histories, err)
	}
}

func TestH1ADatedCutIsSealedOnlyAtItsDate(t *testing.T) {
	for date, want := range map[uint64]bool{0: true, 1: false, 2: true, 3: false} {
		l := started(t)
		state(t, l, Seal{})
		cut := nextCut(l)
		cut.Date, cut.Judged = date, l.Epoch
		if state(t, l, Seal{Cuts: []Cut{cut}}); l.Epoch != 2 || (l.Shard(cut.Shard).Cut == cut.Head) != want {
			t.Errorf("with the date %d, epoch %d has the cut %v", date, l.Epoch, l.Shard(cut.Shard).Cut)
		}
	}
}

func TestH3NoShardStartsBetweenAKeyAndItsNextVersion(t *testing.T) {
	for at, fits := range map[string]bool{
		"g": true, string(kept.UpTo([]byte("g"), 0, 2)): true, "g\x00": false, string(kept.Stamp{Epoch: 3, Deleted: true}.Of([]byte("g"))): false,
	} {
		for _, closedFirst := range []bool{true, false} {
			l := started(t)
			if closedFirst {
				_ = amendHistory(t, l, wire.HistoryChange{Prefix: "g"})
			}
			seal(t, l, nil, Change{Kind: ReserveSplit})
			cut := nextCut(l)
			cut.Split = &Split{Child: 2, At: []byte(at), Sums: sums(5)}
			seal(t, l, []Cut{cut})
			if err := amendHistory(t, l, wire.HistoryChange{Prefix: "g"}); (err == nil && l.Shard(2) != nil) != fits {
				t.Errorf("%q, closed first %v: got %v and the child %v", at, closedFirst, err, l.Shard(2))
			}
		}
	}
}
