package client

import (
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/client/routing"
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
	if departures, _ := w.board(true); len(departures) != 2*parts {
		t.Errorf("%d messages left, want one for each of %d parts", len(departures), 2*parts)
	}
}

// Senders keep all lanes full, and the nodes answer by turns, so that the lanes never have much room at once.
func TestATransactionOfManyLanesIsNotStarved(t *testing.T) {
	const nodes, senders, steps = 4, 1000, 1000
	w := &writer{client: &Client{}, lanes: map[string]*lane{}, unsent: map[obstacle]unsentQueue{}}
	routes, random := &routing.Table{}, rand.New(rand.NewPCG(1, 2))
	var lanes []*lane
	for n := range byte(nodes) {
		route := routing.Route{Lo: []byte{n}, WriteURL: fmt.Sprint(n), History: new(routing.History)}
		routes.Routes, lanes = append(routes.Routes, route), append(lanes, w.lane(route.WriteURL+partsLane))
		lanes[n].stream = &stream{conn: io.Discard, credit: 16 << 10}
	}
	since, count := map[*transaction]time.Duration{}, 0
	send := func(at time.Duration) {
		txn, whole := unsentTxn{since: at}, new(transaction)
		for _, n := range random.Perm(nodes)[:1+random.IntN(nodes)] {
			p := &pending{from: new(submission), part: &part{Txn: wire.Txn{Ops: []wire.Op{{Value: make([]byte, 200)}}}, of: whole}}
			p.Key, txn.parts = []byte{byte(n)}, append(txn.parts, p)
		}
		since[whole], count, w.unsent[obstacle{}] = at, count+1, append(w.unsent[obstacle{}], txn)
	}
	for range senders {
		send(0)
	}
	var longest time.Duration
	for at := range time.Duration(steps) {
		s := lanes[random.IntN(nodes)].stream
		s.unansweredBytes = 0
		r := release{writer: w, routes: routes, at: at, added: map[string]int64{}}
		r.look(false)
		for _, p := range r.sent {
			w.lanes[p.laneIn(routes)].stream.unansweredBytes += int64(p.Size())
			if _, waited := since[p.part.of]; waited {
				delete(since, p.part.of)
				send(at)
			}
		}
		if at%10 == 0 {
			longest = max(longest, at-slices.Min(slices.Collect(maps.Values(since))))
		}
	}
	mean := time.Duration(steps * senders / count)
	if longest > 5*mean {
		t.Errorf("one waited for %d steps, and the mean is %d", longest, mean)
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

func TestAShedTransactionHoldsUpNoOther(t *testing.T) {
	for refusals, wantFirst := range map[int]uint64{1: 1, 2: 2} {
		txn := &transaction{unfinished: 2}
		old := []*pending{{part: &part{of: txn}, place: 1}, {part: &part{of: txn}, place: 1}}
		for _, p := range old[:refusals] {
			p.last = verdict{outcome: Refused, reason: Overloaded}
			p.recordPart()
		}
		var l lane
		l.add(old[refusals-1], 0)
		takesRoom := l.partRoom() < assumedCreditBytes
		l.add(&pending{part: new(part), place: 2}, 0)
		if first := slices.MinFunc(l.again, comparePlaces).place; first != wantFirst || takesRoom != (refusals == 1) {
			t.Errorf("with %d of two parts refused, transaction %d leaves first, and the refused one takes room: %t", refusals, first, takesRoom)
		}
	}
}
