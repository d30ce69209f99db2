package client

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestAllPartsOfATransactionCrossANarrowLinkAtOnce(t *testing.T) {
	const parts = 40
	w := &writer{client: &Client{}, lanes: map[string]*lane{}, alarm: time.NewTimer(0), running: true}
	for _, url := range []string{"a", "b"} {
		l := w.lane(url + partsLane)
		l.stream = &stream{conn: io.Discard, credit: 1 << 20, narrowBytes: minNarrowBytes}
		for range parts {
			l.add(&pending{part: &part{Txn: wire.Txn{Ops: make([]wire.Op, MaxTxnKeys)}}}, remote.Now())
		}
	}
	if departures, _ := w.board(); len(departures) != 2*parts {
		t.Errorf("%d messages left, want one for each of %d parts", len(departures), 2*parts)
	}
}

// After an outage, each node's parts come back to its lane in another order, and their credit is for only some.
func TestEveryNodeGetsThePartsOfTheSameTransactionsFirst(t *testing.T) {
	l := &lane{stream: &stream{conn: io.Discard, credit: 1}}
	for _, place := range []uint64{3, 1, 4, 2} {
		l.add(&pending{part: new(part), place: place}, 0)
	}
	var got []uint64
	for l.waiting() {
		got = append(got, l.board(0)[0][0].place)
	}
	if !slices.IsSorted(got) {
		t.Errorf("they left in the order %v", got)
	}
}
