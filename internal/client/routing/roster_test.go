package routing

import (
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/client/asking"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

const testMembers, testKeys, longQueue = 3, 256, 8 * remote.ShortQueue

// hotRoute returns the route of a shard whose one-byte keys are read evenly. Its
// mirrors from the given one on are copying, and not to be probed.
func hotRoute(mirrors, ready int) *Route {
	r := &Route{mirrored: true, members: testMembers, History: new(History)}
	for i := range testMembers + mirrors {
		n := new(remote.Node)
		if r.Holders = append(r.Holders, n); i >= testMembers+ready {
			n.ExpectCopying()
			n.MayAsk(int64(remote.Now() + time.Hour))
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

func firstAsked(r *Route, key int) int {
	return slices.Index(r.Holders, r.readOrder([]byte{byte(key)}, httpwire.Optional{}, keyPace())[0])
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
		if order := r.readOrder([]byte{99}, httpwire.Optional{}, keyPace()); !slices.Equal(order[2:][:testMembers], r.Holders[:testMembers]) {
			t.Errorf("%d mirrors ready: the members are not asked after two holders", c.ready)
		}
	}
}

func TestACopyingMirrorGetsOneReadAtATimeUntilItAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Hour - remote.Now())
		r := hotRoute(1, 0)
		mirror := r.Holders[testMembers]
		mirror.NoteCopying()
		asked := func() (reads int) {
			time.Sleep(200 * time.Millisecond)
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
		mirror.Answered()
		if got, want := asked(), testKeys/len(r.Holders); got != want {
			t.Errorf("it got %d reads once it had answered, want %d", got, want)
		}
	})
}

func TestCopyingMirrorsGetNoReadsWhenTheMembersAreShunned(t *testing.T) {
	r := hotRoute(32, 0)
	for _, n := range r.Holders[:testMembers] {
		n.ShunAsLiar()
	}
	for key := range testKeys {
		if got := firstAsked(r, key); got >= testMembers {
			t.Fatalf("key %d went to holder %d", key, got)
		}
	}
}

func TestReadsLeaveLongQueuesOnlyForNearbyHolders(t *testing.T) {
	r, key := hotRoute(32, 32), []byte{0}
	mirrors, overrun := r.Holders[testMembers:], r.Holders[0]
	if r.Relief(key, mirrors[0]) != nil {
		t.Error("a read moved from its own holder's short queue")
	}
	for i := range reach {
		if got := r.Relief(key, overrun); got != mirrors[i] {
			t.Errorf("with %d queues full, a read moved to mirror %d", i, slices.Index(mirrors, got))
		}
		mirrors[i].PretendBacklog(remote.ShortQueue, 0)
	}
	if r.Relief(key, overrun) != overrun {
		t.Error("a read did not stay though no holder near its key had room")
	}
	if mirrors[0].PretendBacklog(4*remote.ShortQueue, 0); r.readOrder(key, httpwire.Optional{}, keyPace())[0] != mirrors[1] {
		t.Error("a new read did not pass over a queue four times its neighbour's")
	}
}

func TestALaggingMemberShedsItsKeysAStripAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Hour - remote.Now())
		r := hotRoute(0, 0)
		lagging, ownKeys := r.Holders[0], testKeys/testMembers+1
		// pass lets rosters go by with so many reads waiting, and then counts the keys that a long queue sheds.
		pass := func(rosters int, waiting int32) (shed, moved int) {
			lagging.PretendBacklog(waiting, 0)
			for range rosters {
				time.Sleep(rosterLife)
				lagging.Heard()
				r.rosterAt(int64(remote.Now()))
			}
			lagging.PretendBacklog(longQueue, 0)
			r.hotUntil.Store(math.MaxInt64)
			for key := range ownKeys {
				if firstAsked(r, key) != 0 {
					shed++
				}
				if r.Relief([]byte{byte(key)}, lagging) != lagging {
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
		r.Holders[1].PretendBacklog(0, remote.ShortQueue)
		if shed, _ := pass(strips, longQueue); shed > 1 {
			t.Errorf("%d keys were shed to a member with a queue of its own", shed)
		}
		time.Sleep(2 * asking.MaxHedgeDelay)
		if shed, _ := pass(0, 0); shed != ownKeys {
			t.Errorf("a silent member shed %d of its %d keys", shed, ownKeys)
		}
	})
}
