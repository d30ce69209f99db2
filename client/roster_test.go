package client

import (
	"context"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

const testMembers, testKeys = 3, 256

// hotRoute returns the route of a shard whose one-byte keys are read evenly. Its
// mirrors from the given one on are copying, and not to be probed.
func hotRoute(mirrors, ready int) *route {
	r := &route{mirrored: true, members: testMembers, history: new(history)}
	for i := range testMembers + mirrors {
		n := new(node)
		if r.holders = append(r.holders, n); i >= testMembers+ready {
			n.copyingUntil.Store(math.MaxInt64)
		}
	}
	var sample [][]byte
	for i := range sampleKeys {
		sample = append(sample, []byte{byte(i * testKeys / sampleKeys)})
	}
	r.hotUntil.Store(math.MaxInt64)
	r.spreadOf().inUse.Store(&sample)
	r.spreadOf().last = sample // The next is then a full one, which no test reads enough for.
	return r
}

func firstAsked(r *route, key int) int {
	return slices.Index(r.holders, r.readOrder([]byte{byte(key)})[0])
}

func TestKeysAreDividedAmongTheHoldersThatAreReady(t *testing.T) {
	for _, c := range []struct{ ready, firstHolder, holders int }{
		{0, 1, 2},
		{1, 0, 4},
		{5, 0, 8},
		{16, testMembers, 16},
		{32, testMembers, 32},
	} {
		r := hotRoute(32, c.ready)
		for key := range testKeys {
			if got, want := firstAsked(r, key), c.firstHolder+key*c.holders/testKeys; got != want {
				t.Fatalf("%d mirrors ready: key %d went to holder %d, want %d", c.ready, key, got, want)
			}
		}
		if order := r.readOrder([]byte{99}); !slices.Equal(order[2:][:testMembers], r.holders[:testMembers]) {
			t.Errorf("%d mirrors ready: the members are not asked after two holders", c.ready)
		}
	}
}

func TestACopyingMirrorGetsOneReadAtATimeUntilItAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(processStart) + time.Hour)
		r := hotRoute(1, 0)
		mirror := r.holders[testMembers]
		mirror.copyingUntil.Store(1)
		asked := func() (reads int) {
			time.Sleep(copyingShun + 1)
			for key := range testKeys {
				if firstAsked(r, key) == testMembers {
					reads++
				}
			}
			return reads
		}
		if first, second := asked(), asked(); first != 1 || second != 1 {
			t.Errorf("it got %d and %d reads while it copied, want one each time", first, second)
		}
		mirror.answered()
		if got, want := asked(), testKeys/len(r.holders); got != want {
			t.Errorf("it got %d reads once it had answered, want %d", got, want)
		}
	})
}

// A new mirror knows the shard map long before it has the shard.
func TestOnlyAnAnswerAboutAShardEndsAMirrorsCopying(t *testing.T) {
	for _, ofShard := range []bool{false, true} {
		c, n := &Client{lifetime: t.Context(), options: Options{ReadTimeout: time.Minute}}, new(node)
		n.copyingUntil.Store(1)
		n.probed.Store(true)
		err := ask[int]{
			pace: newPace(firstLatency, maxHedgeDelay), only: n, ofShard: ofShard,
			fetch:  func(context.Context, *node) (*int, error) { return new(int), nil },
			accept: func(context.Context, *node, *int) error { return nil },
		}.run(t.Context(), c)
		if err != nil || n.copying() == ofShard {
			t.Errorf("about a shard: %v: got %v, and copying: %v", ofShard, err, n.copying())
		}
	}
}

func TestCopyingMirrorsGetNoReadsWhenTheMembersAreShunned(t *testing.T) {
	r := hotRoute(32, 0)
	for _, n := range r.holders[:testMembers] {
		n.shunnedUntil.Store(math.MaxInt64)
	}
	for key := range testKeys {
		if got := firstAsked(r, key); got >= testMembers {
			t.Fatalf("key %d went to holder %d", key, got)
		}
	}
}

func TestReadsLeaveLongQueuesOnlyForNearbyHolders(t *testing.T) {
	r, key := hotRoute(32, 32), []byte{0}
	mirrors, overrun := r.holders[testMembers:], r.holders[0]
	if r.relief(key, mirrors[0]) != nil {
		t.Error("a read moved from its own holder's short queue")
	}
	for i := range reach {
		if got := r.relief(key, overrun); got != mirrors[i] {
			t.Errorf("with %d queues full, a read moved to mirror %d", i, slices.Index(mirrors, got))
		}
		mirrors[i].latestReads.length.Store(shortQueue)
	}
	if r.relief(key, overrun) != overrun {
		t.Error("a read did not stay though no holder near its key had room")
	}
	if mirrors[0].latestReads.length.Store(4 * shortQueue); r.readOrder(key)[0] != mirrors[1] {
		t.Error("a new read did not pass over a queue four times its neighbour's")
	}
}

func TestALaggingMemberShedsItsKeysAStripAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(processStart) + time.Hour)
		r := hotRoute(0, 0)
		lagging, ownKeys := r.holders[0], testKeys/testMembers+1
		// pass lets rosters go by with so many reads waiting, and then counts the keys that a long queue sheds.
		pass := func(rosters int, waiting int32) (shed, moved int) {
			lagging.latestReads.length.Store(waiting)
			for range rosters {
				time.Sleep(rosterLife)
				lagging.heardAt.Store(int64(now()))
				r.rosterAt(int64(now()))
			}
			lagging.latestReads.length.Store(longQueue)
			r.hotUntil.Store(math.MaxInt64)
			for key := range ownKeys {
				if firstAsked(r, key) != 0 {
					shed++
				}
				if r.relief([]byte{byte(key)}, lagging) != lagging {
					moved++
				}
			}
			return shed, moved
		}
		for _, c := range []struct {
			what        string
			rosters     int
			waiting     int32
			least, most int
		}{
			{"no lag", 1, 0, 0, 1},
			{"a short stall", 2, longQueue, 1, ownKeys / 10},
			{"a lasting lag", strips, longQueue, ownKeys, ownKeys},
			{"a short respite", 2, 0, ownKeys * 9 / 10, ownKeys},
			{"a long respite", strips * shedRosters, 0, 0, 1},
		} {
			if shed, moved := pass(c.rosters, c.waiting); min(shed, moved) < c.least || max(shed, moved) > c.most {
				t.Errorf("after %s, %d keys were shed and %d moved, want %d to %d", c.what, shed, moved, c.least, c.most)
			}
		}
		r.holders[1].namedReads.length.Store(shortQueue)
		if shed, _ := pass(strips, longQueue); shed > 1 {
			t.Errorf("%d keys were shed to a member with a queue of its own", shed)
		}
		time.Sleep(2 * maxHedgeDelay)
		if shed, _ := pass(0, 0); shed != ownKeys {
			t.Errorf("a silent member shed %d of its %d keys", shed, ownKeys)
		}
	})
}
