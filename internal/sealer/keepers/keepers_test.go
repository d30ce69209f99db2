package keepers_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/keepers"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/ledger/ledgertest"
)

func roster(silences map[wire.Peer]time.Duration) *keepers.Roster {
	return keepers.New(keepers.Config{
		EpochInterval: ledgertest.Interval,
		Silence:       func(p wire.Peer) time.Duration { return silences[p] },
		Steady:        func(*ledger.State, wire.Peer) time.Duration { return time.Hour },
	})
}

func TestALongSilentKeeperIsLeftOutOfTheNextCommittee(t *testing.T) {
	l, silences := ledgertest.New(t), map[wire.Peer]time.Duration{}
	r, silent := roster(silences), l.Committee.Keepers[0]
	if review := r.Review(&l.State, time.Second); review == nil || review.Next != nil {
		t.Fatalf("with every keeper answering, the review is %+v", review)
	}
	silences[silent] = ledger.KeeperAbsence
	if review := r.Review(&l.State, time.Second+time.Millisecond); review != nil {
		t.Errorf("the committee is reviewed again at once: %+v", review)
	}
	if next := r.Review(&l.State, time.Minute).Next; next == nil || slices.Contains(next.Keepers, silent) {
		t.Errorf("the next committee is %+v, want one without %v", next, silent)
	}
	if got := r.Silent(l.Committee); !slices.Equal(got, []wire.Peer{silent}) {
		t.Errorf("the silent keepers are %v, want %v", got, silent)
	}
}

func TestOneMissedMarkCostsNoSpareKeeper(t *testing.T) {
	committee := ledgertest.New(t).Committee
	spare := func(silence time.Duration) int {
		r := roster(map[wire.Peer]time.Duration{committee.Keepers[0]: silence})
		r.Count(committee)
		_, spare := r.Counted()
		return spare
	}
	if all, one, two := spare(0), spare(ledgertest.Interval), spare(2*ledgertest.Interval); one != all || two != all-1 {
		t.Errorf("%d keepers are spare, %d after one missed mark, and %d after two", all, one, two)
	}
}

func TestAnAddressIsPassedOnOnceAndNeverAnOlderOne(t *testing.T) {
	r := roster(nil)
	for i, c := range []struct {
		version uint64
		want    int
	}{{2, 1}, {2, 0}, {1, 0}, {3, 1}} {
		state := &ledger.State{Nodes: []*ledger.Node{{MapVersion: c.version}, {MapVersion: c.version}}}
		if got := r.Locate(state, []wire.Peer{1, 9}); len(got) != c.want {
			t.Errorf("step %d passes on %v, want %d addresses", i, got, c.want)
		}
	}
}
