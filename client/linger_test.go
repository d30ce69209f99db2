package client

import (
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestLingerTakesOnlyTheTimeThatIsSpare(t *testing.T) {
	const ms = time.Millisecond
	var l linger
	for _, test := range []struct{ slowest, least, most time.Duration }{
		{2200 * ms, 350 * ms, maxLinger},
		{2600 * ms, 170 * ms, 350 * ms},
		{2900 * ms, freeLinger, freeLinger},
	} {
		random := rand.New(rand.NewPCG(1, 2))
		for range 50_000 {
			l.observe(test.slowest - time.Duration(random.Int64N(int64(2*time.Second))))
		}
		if got := l.among(3000); got < test.least || got > test.most {
			t.Errorf("with flights of up to %v: got %v, want %v to %v", test.slowest, got, test.least, test.most)
		}
		if got := l.among(16); got != minLinger {
			t.Errorf("among few nodes: got %v, want %v", got, minLinger)
		}
	}
}

func TestANodeThatRefusesAsOverloadedGetsFewerRequestsForAWhile(t *testing.T) {
	const url = "https://a:2"
	c, q := new(Client), new(writeQueue)
	c.options.WritePatience = time.Hour
	routes := &wire.Map{Version: 1, Routes: []wire.Route{{Primary: 1}}, Peers: []wire.PeerInfo{{ID: 1, WriteURL: url}}}
	if err := c.router.install(nil, routes, new(directory), 0); err != nil {
		t.Fatal(err)
	}
	w := &writer{client: c, room: semaphore.NewWeighted(1), queues: map[string]*writeQueue{url: q}, running: true}
	waits := func(at time.Duration) bool {
		q.sentAt = at - 2*minLinger
		return q.lingers(minLinger, at)
	}
	before := waits(now())
	w.settle([]*pending{{from: new(submission), last: verdict{outcome: Refused, reason: reasonOf(wire.Overloaded)}}})
	if during, after := waits(q.fullUntil-1), waits(now()+fullMemory); before || q.fullUntil == 0 || !during || after {
		t.Errorf("writes waited longer before, during and after the overload: %v, %v, %v; want only during it", before, during, after)
	}
}
