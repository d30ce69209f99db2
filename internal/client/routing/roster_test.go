package routing

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/client/asking"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/sys/wait"
	"github.com/shardroot/shardroot/internal/testing/known"
)

const testMembers, testKeys, longQueue = 3, 256, 8 * remote.ShortQueue

// hotRoute returns the route of a shard whose one-byte keys are read evenly. Its
// caches from the given one on are copying, and not to be probed.
func hotRoute(caches, ready int) *Route {
	r := &Route{cached: true, members: testMembers, History: new(History)}
	for i := range testMembers + caches {
		n := new(remote.Node)
		if r.Holders = append(r.Holders, n); i >= testMembers+ready {
			n.NoteCopying()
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
	if caches > 0 {
		r.roster.Store(new(roster)) // They are warm.
	}
	return r
}

func firstAsked(r *Route, key int) int {
	return slices.Index(r.Holders, r.readOrder([]byte{byte(key)}, httpwire.Optional{}, keyPace())[0])
}

func TestKeysAreDividedAmongTheHoldersThatAreReady(t *testing.T) {
	for _, c := range []struct{ ready, firstHolder, holders int }{
		{0, 0, 1},
		{1, 0, 4},
		{5, 0, 8},
		{8, testMembers, 8},
		{32, testMembers, 32},
	} {
		r := hotRoute(max(c.ready, 1), c.ready)
		for key := range testKeys {
			if got, want := firstAsked(r, key), c.firstHolder+key*c.holders/testKeys; got != want {
				t.Fatalf("%d caches ready: key %d went to holder %d, want %d", c.ready, key, got, want)
			}
		}
		if order := r.readOrder([]byte{99}, httpwire.Optional{}, keyPace()); !slices.Equal(order[2:][:testMembers], r.Holders[:testMembers]) {
			t.Errorf("%d caches ready: the members are not asked after two holders", c.ready)
		}
	}
}

func TestAReadLeavesTheMembersAloneWhileItsCachesAnswer(t *testing.T) {
	r := hotRoute(8, 8)
	for _, n := range r.Holders {
		n.Heard()
	}
	asked := func() []*remote.Node { return r.sparingMembers(r.readOrder([]byte{0}, httpwire.Optional{}, keyPace())) }
	if got := asked(); !slices.Equal(got, r.Holders[testMembers:][:reach]) {
		t.Errorf("the first round has %d nodes, want the key's cache and those within reach", len(got))
	}
	for i, n := range asked() {
		if r.Spares([]byte{0}, n, 0) != (i >= 2) {
			t.Errorf("once the others have refused, cache %d is spared: %v", i, i < 2)
		}
	}
	for _, n := range r.Holders[testMembers:] {
		n.ShunAsLiar()
	}
	if !slices.Contains(asked(), r.Holders[0]) {
		t.Error("all the caches have failed, and the first round has no member")
	}
}

func TestACacheThatSeemsFarMovesNoOthersKeys(t *testing.T) {
	const caches, slow = 8, testMembers + 4
	r, d := hotRoute(caches, caches), remote.NewDirectory(t.Context(), 0, "")
	for i, n := range r.Holders {
		d.Locate(n, "")
		n.Replied(time.Millisecond * time.Duration(1+100*oneIf(i == slow)))
	}
	for key := range testKeys {
		if got, own := firstAsked(r, key), testMembers+key*caches/testKeys; (got == own) != (own != slow) {
			t.Fatalf("key %d of holder %d went to holder %d", key, own, got)
		}
	}
}

func TestACrowdDividesTheKeysByStripsUnlessItIsAfterOne(t *testing.T) {
	const caches = 8
	var strips fences
	for key := 1; key < testKeys; key++ {
		strips = append(strips, []byte{byte(key)})
	}
	for _, c := range []struct {
		read [][]byte
		want bool
	}{{nil, false}, {[][]byte{{7}, {7}, {7}}, false}, {[][]byte{{7}, {200}}, true}, {append(slices.Repeat([][]byte{{7}}, 20), []byte{200}), false}} {
		r := hotRoute(caches, caches)
		r.spread.Store(&spread{next: c.read})
		r.strips.fences.Store(&strips)
		roster := r.rosterAt(int64(remote.Now()))
		if got := roster.fences != nil; got != c.want || got && roster.stripOf([]byte{100})/2 != 100*caches/testKeys {
			t.Errorf("after reads of %v it goes by strips: %v, want %v", c.read, got, c.want)
		}
	}
}

// A reader has no strips until it has read twice and then asked for them. Each read that strays takes a referral.
func TestTheFirstReadsOfACrowdGoToTheirKeysOwners(t *testing.T) {
	const caches, readers = 64, 200
	strays := 0
	for key := range readers {
		r := hotRoute(caches, caches)
		r.spread.Store(nil)
		strays += oneIf(firstAsked(r, key) != testMembers+key*caches/testKeys)
	}
	var shown error
	if strays > readers/10 {
		shown = fmt.Errorf("of %d readers' first reads, %d went to another cache", readers, strays)
	}
	known.Bug(t, "hot-shard-starts-cold", shown)
}

// Each read that strays has a second cache fetch its page, and each client of a crowd has a backlog when the caches come.
func TestTheBacklogOfACrowdGoesToItsKeysOwners(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Hour - remote.Now())
		const caches = 64
		var strips fences
		for key := 1; key < testKeys; key++ {
			strips = append(strips, []byte{byte(key)})
		}
		for _, come := range []bool{true, false} {
			r := hotRoute(caches, caches)
			r.roster.Store(nil)
			r.spread.Store(&spread{next: [][]byte{{7}, {200}}})
			moved := func(key int) int {
				return slices.Index(r.Holders, r.Relief([]byte{byte(key)}, httpwire.Optional{}, r.Holders[0]))
			}
			if !r.Spares([]byte{100}, r.Holders[testMembers], longStall) || !r.Divided() {
				t.Error("before the strips came, a read was hedged early")
			}
			if got := moved(100); got != 0 {
				t.Errorf("before the strips came, a read moved to holder %d", got)
			}
			if time.Sleep(rosterLife); come {
				r.strips.fences.Store(&strips)
			} else {
				time.Sleep(stripsPatience)
			}
			for key := range testKeys {
				if got := moved(key); got < testMembers || come && got != testMembers+key*caches/testKeys {
					t.Fatalf("the strips came: %v, and key %d then moved to holder %d", come, key, got)
				}
			}
		}
	})
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}

func TestOnlyTheKeysOfAFailedCacheMoveHalfToEachSide(t *testing.T) {
	const caches, failed = 8, testMembers + 4
	r := hotRoute(caches, caches)
	r.Holders[failed].ShunAsLiar()
	for key := range testKeys {
		want := testMembers + key*caches/testKeys
		if want == failed {
			want += key*2*caches/testKeys%2*2 - 1
		}
		if got := firstAsked(r, key); got != want {
			t.Fatalf("key %d went to holder %d, want %d", key, got, want)
		}
		if got := r.Relief([]byte{byte(key)}, httpwire.Optional{}, r.Holders[failed]); got != r.Holders[want] {
			t.Fatalf("a queued read of key %d moved to holder %d, want %d", key, slices.Index(r.Holders, got), want)
		}
	}
}

func TestARecoveringHolderGetsOneReadAtATimeUntilItAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Hour - remote.Now())
		r := hotRoute(1, 0)
		cache := r.Holders[testMembers]
		cache.NoteCopying()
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
		cache.Answered()
		if got, want := asked(), testKeys/len(r.Holders); got != want {
			t.Errorf("it got %d reads once it had answered, want %d", got, want)
		}
	})
}

func TestRecoveringCachesGetNoReadsWhenTheMembersAreShunned(t *testing.T) {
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
	caches, overrun := r.Holders[testMembers:], r.Holders[0]
	if r.Relief(key, httpwire.Optional{}, caches[0]) != nil {
		t.Error("a read moved from its own holder's short queue")
	}
	for i := range 2 {
		if got := r.Relief(key, httpwire.Optional{}, caches[5]); got != caches[i] {
			t.Errorf("with %d queues full, a read moved to cache %d", i, slices.Index(caches, got))
		}
		caches[i].PretendBacklog(remote.ShortQueue, 0)
	}
	if r.Relief(key, httpwire.Optional{}, caches[5]) != caches[5] {
		t.Error("a read did not stay though no holder near its key had room")
	}
	for _, epoch := range []httpwire.Optional{{}, {Set: true, N: 7}} {
		if r.Relief(key, epoch, overrun) != caches[0] {
			t.Errorf("a read at %+v stayed with a member, which has the caches to supply", epoch)
		}
	}
	if caches[0].PretendBacklog(4*remote.ShortQueue, 0); r.readOrder(key, httpwire.Optional{}, keyPace())[0] != caches[0] {
		t.Error("a new read left its cache for one that is late too")
	}
	if caches[1].PretendBacklog(remote.ShortQueue/2, 0); r.readOrder(key, httpwire.Optional{}, keyPace())[0] != caches[1] {
		t.Error("a new read did not pass over a queue eight times its neighbour's")
	}
}

func TestReadsGoOnlyToTheirOwnCacheWhileMostAreLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Hour - remote.Now())
		r := hotRoute(8, 8)
		r.roster.Store(nil)
		own, next, others := r.Holders[testMembers], r.Holders[testMembers+1], r.Holders[testMembers+2:]
		own.PretendBacklog(longQueue, 0)
		own.PretendSilence(time.Second)
		for _, when := range []string{"at the start", "long after it"} {
			for _, n := range others {
				n.PretendSilence(time.Second)
			}
			if got := firstAsked(r, 0); got != testMembers || !r.Divided() || !r.Spares([]byte{0}, next, leaveTime/2) {
				t.Errorf("%s a read went to holder %d or was hedged, and Divided() = %v", when, got, r.Divided())
			}
			time.Sleep(rosterLife)
			for _, n := range others {
				n.Heard()
			}
			if got := firstAsked(r, 0); got != testMembers+1 || r.Divided() {
				t.Errorf("%s, once the others answered, a read went to holder %d, and Divided() = %v", when, got, r.Divided())
			}
			time.Sleep(warmTime)
		}
	})
}

func TestReadsAndTheirHedgesPassOverCachesThatKeepStalling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Hour - remote.Now())
		for stalling, want := range map[[2]int][2]int{{0, 1}: {2, 3}, {0, 2}: {1, 3}, {1, 2}: {0, 3}} {
			r := hotRoute(8, 8)
			caches := r.Holders[testMembers:]
			for _, i := range stalling {
				caches[i].PretendStalling()
			}
			if order := r.readOrder([]byte{0}, httpwire.Optional{}, keyPace()); order[0] != caches[want[0]] || order[1] != caches[want[1]] {
				t.Errorf("while the caches %v stalled, a read went to %d and then to %d, want %v", stalling, slices.Index(caches, order[0]), slices.Index(caches, order[1]), want)
			}
		}
	})
}

func TestAFewColdCachesLeaveTheirReadsToThePrimary(t *testing.T) {
	r := hotRoute(2, 2)
	r.roster.Store(nil)
	r.Holders[testMembers+1].PretendBacklog(longQueue, 0)
	if got := firstAsked(r, testKeys-1); got != 0 {
		t.Errorf("while the primary had time, a read went to holder %d", got)
	}
}

// readsBeside sends a read to each of 64 caches while some holders keep theirs for a time, and
// returns how many requests the members got, and how long the slowest read took.
func readsBeside(t *testing.T, r *Route, keep time.Duration, keeps func(holder int) bool) (toMembers int64, slowest time.Duration) {
	for i, n := range r.Holders {
		if n.Connected(0); i >= testMembers && keeps(i) {
			n.PretendSilence(time.Microsecond)
		}
	}
	k := asking.New(asking.Config{Lifetime: t.Context(), Timeout: 10 * time.Second, Seeds: r.Holders[:1], Shards: noMap{}})
	var reads sync.WaitGroup
	var requests atomic.Int64
	began := remote.Now()
	for key := 0; key < testKeys; key += 4 {
		order := r.sparingMembers(r.readOrder([]byte{byte(key)}, httpwire.Optional{}, k.KeyPace))
		reads.Go(func() {
			err := asking.Ask[int]{
				Pace: k.HotKeyPace, Subject: r.SubjectOf([]byte{byte(key)}),
				Spares: func(n *remote.Node, kept time.Duration) bool { return r.Spares([]byte{byte(key)}, n, kept) },
				Nodes:  func(int) []*remote.Node { return order },
				Fetch: func(ctx context.Context, n *remote.Node) (*int, error) {
					holder := slices.Index(r.Holders, n)
					if holder < testMembers {
						requests.Add(1)
					} else if keeps(holder) && !wait.For(ctx, began+keep-remote.Now()) {
						return nil, ctx.Err()
					}
					return new(int), nil
				},
				Accept: func(context.Context, *remote.Node, *int) error { return nil },
			}.Run(t.Context(), k)
			if err != nil {
				t.Error(err)
			}
		})
	}
	reads.Wait()
	return requests.Load(), remote.Now() - began
}

type noMap struct{}

func (noMap) Refresh(...*remote.Node) {}
func (noMap) Doubt()                  {}

func TestReadsThatCachesKeepDoNotFallOnTheMembers(t *testing.T) {
	const caches = 64
	all, one := func(int) bool { return true }, func(holder int) bool { return holder == testMembers+9 }
	for name, c := range map[string]struct {
		cold      bool
		keep      time.Duration
		keeps     func(int) bool
		toMembers bool
		within    time.Duration
	}{
		"all wait for their first pages": {true, 2 * time.Second, all, false, 2 * time.Second},
		"all are late with an epoch":     {false, 700 * time.Millisecond, all, false, 700 * time.Millisecond},
		"one has stopped":                {false, time.Hour, one, false, 400 * time.Millisecond},
		"one has stopped at the start":   {true, time.Hour, one, false, 400 * time.Millisecond},
		"all have stopped":               {false, time.Hour, all, true, time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Hour - remote.Now())
			r := hotRoute(caches, caches)
			if c.cold {
				r.roster.Store(nil)
			}
			if toMembers, slowest := readsBeside(t, r, c.keep, c.keeps); toMembers > 0 != c.toMembers || slowest > c.within {
				t.Errorf("%s: the members got %d requests, and a read took %v; want at most %v", name, toMembers, slowest, c.within)
			}
		})
	}
}

func TestAReadLeavesAStalledCacheForOneThatIsOnlyALittleSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Hour - remote.Now())
		r := hotRoute(8, 8)
		next := r.Holders[testMembers+1]
		for silence, want := range map[time.Duration]bool{longStall / 2: false, 2 * longStall: true} {
			if next.PretendSilence(silence); r.Spares([]byte{0}, next, 10*time.Millisecond) != want {
				t.Errorf("a neighbour that has been silent for %v is spared: %v", silence, !want)
			}
		}
	})
}

func TestReadsThatWaitForOneCacheLeaveTurnsForTheOthers(t *testing.T) {
	r := hotRoute(8, 8)
	var strips fences
	for key := 1; key < testKeys; key++ {
		strips = append(strips, []byte{byte(key)})
	}
	r.strips.fences.Store(&strips)
	k, begun := asking.New(asking.Config{Lifetime: t.Context(), Timeout: time.Hour}), map[byte]int{}
	for _, key := range []byte{0, 128} {
		for range 10_000 {
			k.Enter(t.Context(), r.SubjectOf([]byte{key}), func(_ asking.Permit, err error) {
				if err == nil {
					begun[key]++
				}
			})
		}
	}
	if begun[128] < 1000 {
		t.Errorf("beside %d reads that wait for the first cache, %d of another's could begin", begun[0], begun[128])
	}
}

func TestKeysStayWithTheirFormerOwnersJustAfterASplit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Hour - remote.Now())
		const caches, at = 13, 110
		whole, strips := hotRoute(caches, caches), fences{}
		for key := 1; key < testKeys; key++ {
			strips = append(strips, []byte{byte(key)})
		}
		whole.strips.fences.Store(&strips)
		firstAsked(whole, 0)
		half := &Route{cached: true, members: testMembers, Hi: []byte{at}, Holders: whole.Holders[:testMembers+7], History: new(History)}
		half.inherit(whole)
		for _, owner := range []func(key int) int{func(key int) int { return key * caches / testKeys }, func(key int) int { return key * 7 / at }} {
			for key := range at {
				if got, want := firstAsked(half, key), testMembers+owner(key); got != want {
					t.Fatalf("key %d went to holder %d, want %d", key, got, want)
				}
			}
			time.Sleep(warmTime)
		}
	})
}

func TestALaggingPrimaryShedsItsKeysFromBothEndsAStripAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Hour - remote.Now())
		r := hotRoute(0, 0)
		for _, c := range []struct {
			what    string
			rosters int
			waiting [testMembers]int32
			want    shares
		}{
			{"no lag", 5, [...]int32{0, 0, 0}, shares{}},
			{"a short stall", patientRosters, [...]int32{longQueue, 0, 0}, shares{}},
			{"a longer one", 3, [...]int32{longQueue, 0, 0}, shares{3, 3}},
			{"a respite", 5, [...]int32{0, 0, 0}, shares{3, 3}},
			{"a lag that one backup shares", patientRosters + 3, [...]int32{longQueue, longQueue, 0}, shares{3, 6}},
			{"a lasting lag", memberStrips, [...]int32{longQueue, 0, 0}, shares{20, 22}},
			{"a backup's lag", 4, [...]int32{0, 0, longQueue}, shares{20, 18}},
		} {
			for i, n := range r.Holders {
				n.PretendBacklog(c.waiting[i], 0)
			}
			for range c.rosters {
				time.Sleep(rosterLife)
				r.rosterAt(int64(remote.Now()))
			}
			for strip := range memberStrips {
				r.hotUntil.Store(math.MaxInt64)
				if got, want := firstAsked(r, strip*testKeys/memberStrips+2), c.want.home(strip); got != want {
					t.Fatalf("after %s, strip %d went to member %d, want %d", c.what, strip, got, want)
				}
			}
		}
	})
}

func TestALaggingPrimaryShedsNothingToABackupOnItsOwnMachine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Hour - remote.Now())
		d, members := remote.NewDirectory(t.Context(), 0, ""), []*remote.Node(nil)
		for _, url := range []string{"http://127.0.0.1:1", "http://127.0.0.1:2", "http://127.0.0.2:1"} {
			n, err := d.Node(url)
			if err != nil {
				t.Fatal(err)
			}
			members = append(members, n)
		}
		members[0].PretendBacklog(longQueue, 0)
		var s shares
		if s.follow(members, remote.Now(), patientRosters); s != (shares{0, 1}) {
			t.Errorf("the backups on its machine and on another took %v strips, want 0 and 1", s)
		}
	})
}

func TestReadsAvoidAStalledHolderOnlyAmongManyCaches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Hour - remote.Now())
		for caches, many := range map[int]bool{2: false, 32: true} {
			r := hotRoute(caches, caches)
			home := firstAsked(r, 0)
			if r.Divided() == many {
				t.Errorf("%d caches: Divided() = %v", caches, many)
			}
			for _, c := range []struct {
				silence, neighbours time.Duration
				leaves              bool
			}{{20, 0, false}, {50, 0, many}, {50, 45, false}} {
				r.Holders[home].PretendSilence(c.silence * time.Millisecond)
				r.Holders[home+1].PretendSilence(c.neighbours * time.Millisecond)
				if got := firstAsked(r, 0); got != home != c.leaves || got > home+1 {
					t.Errorf("%d caches, %+v: a read for holder %d went to %d", caches, c, home, got)
				}
			}
		}
	})
}

func TestASilentMemberShedsAllItsKeys(t *testing.T) {
	for silent := range testMembers {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Hour - remote.Now())
			r := hotRoute(0, 0)
			member := r.Holders[silent]
			member.PretendBacklog(longQueue, 0)
			kept := func(silence time.Duration) (asked, queued int) {
				member.PretendSilence(silence)
				r.roster.Store(&roster{of: r, until: math.MaxInt64, serving: r.Holders, members: r.Holders, shares: &shares{memberStrips / 4, memberStrips / 4}})
				for key := range testKeys {
					if r.hotUntil.Store(math.MaxInt64); firstAsked(r, key) == silent {
						asked++
					}
					if r.Relief([]byte{byte(key)}, httpwire.Optional{}, member) == member {
						queued++
					}
				}
				return asked, queued
			}
			if asked, queued := kept(asking.MaxHedgeDelay / 2); min(asked, queued) < testKeys/4 {
				t.Errorf("after a short stall, member %d got %d keys and kept %d in its queue, want all of its own", silent, asked, queued)
			}
			if asked, queued := kept(2 * asking.MaxHedgeDelay); asked+queued > 0 {
				t.Errorf("the silent member %d got %d keys and kept %d in its queue, want none", silent, asked, queued)
			}
		})
	}
}
