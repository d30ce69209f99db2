package client

import (
	"io"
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
