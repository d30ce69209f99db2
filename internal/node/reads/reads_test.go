package reads_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/verify"
)

var put = readstest.Put

const absent = "<absent>"

// read returns what a node proves of key at epoch.
func read(c *readstest.Cluster, n *readstest.Node, epoch uint64, key string) (string, error) {
	found, err := n.Reads.Key(nil, epoch, []byte(key))
	if err != nil {
		return "", err
	}
	answer, err := c.Verifier.CheckKey(c.Root(epoch), []byte(key), found.Proof)
	if err != nil || !answer.Present {
		return absent, err
	}
	return string(answer.Value), nil
}

func wantRead(t *testing.T, c *readstest.Cluster, n *readstest.Node, epoch uint64, key, want string) {
	t.Helper()
	if got, err := read(c, n, epoch, key); err != nil || got != want {
		t.Errorf("%s at epoch %d, key %q: got %q, %v; want %q", n.ID, epoch, key, got, err, want)
	}
}

// wantRefusal checks err's code, and the nodes that it names in any order.
func wantRefusal(t *testing.T, err error, code httpwire.Code, nodes ...wire.Peer) {
	t.Helper()
	refusal, ok := errors.AsType[*httpwire.Error](err)
	if !ok {
		t.Fatalf("got %v, want the refusal %s", err, code)
	}
	var got []wire.Peer
	for _, n := range refusal.Nodes {
		got = append(got, n.ID)
	}
	if slices.Sort(got); refusal.Code != code || !slices.Equal(got, nodes) {
		t.Errorf("got %v naming %v, want %s naming %v", err, got, code, nodes)
	}
}

func refusal(c *readstest.Cluster, n *readstest.Node, epoch uint64, key string) error {
	_, err := read(c, n, epoch, key)
	return err
}

func randomKey(r *rand.Rand) string { return fmt.Sprintf("%c%d", 'a'+r.IntN(26), r.IntN(12)) }

// churn seals epochs of random writes, and returns the records of every epoch.
func churn(c *readstest.Cluster, r *rand.Rand, history []map[string]string, epochs int) []map[string]string {
	for range epochs {
		state := maps.Clone(history[len(history)-1])
		var writes []wire.Write
		for range r.IntN(60) {
			key := randomKey(r)
			if r.IntN(4) == 0 {
				delete(state, key)
				writes = append(writes, wire.Write{Key: []byte(key), Delete: true})
			} else {
				state[key] = strings.Repeat(fmt.Sprint(len(history)), r.IntN(3))
				writes = append(writes, put(key, state[key]))
			}
		}
		c.Seal(writes...)
		history = append(history, state)
	}
	return history
}

func valueIn(state map[string]string, key string) string {
	if value, ok := state[key]; ok {
		return value
	}
	return absent
}

// Promise 4 and R16: each epoch of the window answers with its own data, whether
// it is recent, packed, too much for memory, from before a restart or a split.
func TestEveryEpochAnswersWithItsOwnData(t *testing.T) {
	for _, tc := range []struct {
		name        string
		memoryBytes int64
		restart     bool
	}{{"from memory", 0, false}, {"short of memory", 16 << 10, false}, {"after a restart", 0, true}} {
		t.Run(tc.name, func(t *testing.T) {
			c, r := readstest.New(t, readstest.Options{Nodes: 2, MemoryBytes: tc.memoryBytes}), rand.New(rand.NewPCG(1, 2))
			history := churn(c, r, []map[string]string{{}}, 8)
			c.Split(0, "c")
			history = churn(c, r, append(history, history[8]), 6)
			if tc.restart {
				c.Restart(c.Nodes[0])
				c.Restart(c.Nodes[1])
				history = churn(c, r, history, 1)
			}
			for range 200 {
				epoch, key := r.IntN(len(history)), randomKey(r)
				wantRead(t, c, c.Nodes[r.IntN(2)], uint64(epoch), key, valueIn(history[epoch], key))
			}
			if asked := c.Nodes[0].Reads.Counts().SealerRequests > 0; asked != (tc.name != "from memory") {
				t.Errorf("asked a sealer: %v", asked)
			}
		})
	}
}

// readRange follows a range through its segments, across shards and nodes.
func readRange(t *testing.T, c *readstest.Cluster, epoch uint64, q verify.Question) (records []verify.Record, segments int) {
	t.Helper()
	for more := true; more; segments++ {
		segment, err := c.Nodes[0].Reads.Range(nil, epoch, proof.Question(q))
		if err != nil {
			t.Fatal(err)
		}
		shown, err := c.Verifier.CheckSegment(c.Root(epoch), q, segment)
		if err != nil {
			t.Fatalf("%+v at epoch %d: %v", q, epoch, err)
		}
		records = append(records, shown.Records...)
		q, more = q.After(shown)
	}
	return records, segments
}

func TestRanges(t *testing.T) {
	c, r := readstest.New(t, readstest.Options{Nodes: 1}), rand.New(rand.NewPCG(3, 4))
	history := churn(c, r, []map[string]string{{}}, 10)
	c.Restart(c.Nodes[0])
	history = churn(c, r, history, 2)
	for i := range 60 {
		epoch, start, end := r.IntN(len(history)), randomKey(r), randomKey(r)
		if i%5 == 0 {
			start = ""
		}
		if end <= start {
			end = ""
		}
		q := verify.Question{Start: []byte(start), End: []byte(end), Limit: 1 + r.IntN(150), KeysOnly: i%3 == 0}
		var got, want []string
		records, _ := readRange(t, c, uint64(epoch), q)
		for _, record := range records {
			if got = append(got, string(record.Key)); !q.KeysOnly && string(record.Value) != history[epoch][string(record.Key)] {
				t.Errorf("epoch %d, key %s: got %q", epoch, record.Key, record.Value)
			}
		}
		for _, key := range slices.Sorted(maps.Keys(history[epoch])) {
			if key >= start && (end == "" || key < end) && len(want) < q.Limit {
				want = append(want, key)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("epoch %d, %+v: got %v, want %v", epoch, q, got, want)
		}
	}
}

func TestLargeValuesComeInBoundedPieces(t *testing.T) {
	c := readstest.New(t, readstest.Options{Nodes: 1})
	var writes []wire.Write
	for i := range 12 {
		writes = append(writes, put(fmt.Sprintf("a%02d", i), strings.Repeat("x", 300_000+i)))
	}
	epoch := c.Seal(writes...)
	if records, segments := readRange(t, c, epoch, verify.Question{End: []byte("b"), Limit: 100}); len(records) != 12 || segments < 6 {
		t.Errorf("got %d records in %d segments, want 12 in at least 6", len(records), segments)
	}

	var start []byte
	records, pieces := 0, 0
	for ; pieces == 0 || len(start) > 0; pieces++ {
		pages, next, err := c.Nodes[0].Reads.Pages(epoch, 0, start, false)
		if err != nil {
			t.Fatal(err)
		}
		for _, p := range pages {
			for _, got := range p.Records {
				if want := writes[records]; string(got.Key) != string(want.Key) || len(got.Value) != len(want.Value) {
					t.Fatalf("record %d is %s, want %s", records, got.Key, want.Key)
				}
				records++
			}
		}
		start = next
	}
	if records != 12 || pieces < 3 {
		t.Errorf("got %d records in %d pieces, want 12 in at least 3", records, pieces)
	}
}

func TestWindowAndPins(t *testing.T) {
	c := readstest.New(t, readstest.Options{Nodes: 1, Window: 5})
	n := c.Nodes[0]
	c.Pin(2)
	for i := 1; i <= 12; i++ {
		c.Seal(put("a", fmt.Sprint(i)))
	}
	n.Store.Prune(0, 7, []uint64{2})
	wantRead(t, c, n, 7, "a", "7")
	wantRead(t, c, n, 2, "a", "2")
	wantRefusal(t, refusal(c, n, 6, "a"), httpwire.OutsideWindow)
	wantRefusal(t, refusal(c, n, 13, "a"), httpwire.FutureEpoch)
	if root, err := n.Reads.Root(1); err != nil || root.Root != c.Root(1) {
		t.Errorf("the root of an epoch outside the window: got %v, %v", root, err)
	}
}

func TestRefusalsNameOtherHolders(t *testing.T) {
	c := readstest.New(t, readstest.Options{})
	n := c.Nodes[0]
	epoch := c.Seal(put("a", "1"), put("h", "2"))
	wantRefusal(t, refusal(c, n, epoch, "h"), httpwire.NotHeld, 2, 3, 4)
	if e, _ := errors.AsType[*httpwire.Error](refusal(c, n, epoch, "h")); e.Nodes[0].ID != 2 {
		t.Errorf("got the nodes %v, want the primary first", e.Nodes)
	}
	_, _, err := n.Reads.Pages(epoch, 1, nil, true)
	wantRefusal(t, err, httpwire.NotHeld, 2, 3, 4)
	_, _, err = n.Reads.Pages(epoch, 9, nil, true)
	wantRefusal(t, err, httpwire.NotFound)

	// Promise 5: not even a cached page is served until the replica has recovered.
	for range 100 {
		if _, err := n.Reads.Key(nil, epoch, []byte("a")); err != nil {
			t.Fatal(err)
		}
	}
	n.Recovering.Store(true)
	wantRefusal(t, refusal(c, n, epoch, "a"), httpwire.Recovering, 2, 3)
	wantRefusal(t, n.Reads.Ready(), httpwire.Recovering)
	n.Recovering.Store(false)
	if err := n.Reads.Ready(); err != nil {
		t.Error(err)
	}

	c.Restart(n)
	_, err = n.Reads.Await(t.Context(), []byte("a"), httpwire.Optional{}, 0)
	wantRefusal(t, err, httpwire.Recovering, 2, 3)
}

// R15: a state that is not the sealed one proves nothing, and is reported.
func TestWrongStateIsNeverServed(t *testing.T) {
	c := readstest.New(t, readstest.Options{})
	n := c.Nodes[1]
	c.Seal(put("a", "old"))
	wrong, _, err := n.Store.Apply(n.Heads[0], 2, []wire.Write{put("a", "never sealed")})
	if err != nil {
		t.Fatal(err)
	}
	n.Deaf = true
	epoch := c.Seal(put("a", "sealed"))
	notice, versions := c.Notice(n)
	versions[0] = wrong
	if err := n.Reads.Publish(notice, versions); err != nil {
		t.Fatal(err)
	}
	_, _, err = n.Reads.Pages(epoch, 0, nil, false)
	wantRefusal(t, err, httpwire.Recovering, 1, 3)
	n.Reads.Offer(wrong)
	wantRefusal(t, refusal(c, n, epoch, "a"), httpwire.Recovering, 1, 3)
	if got := n.Damaged.Load(); got != 2 {
		t.Errorf("damage was reported %d times, want 2", got)
	}
	wantRead(t, c, n, epoch, "a", "sealed") // The store has the right one.
}

// R15: top openings that do not fit the root are replaced by a sealer's.
func TestWrongTopOpeningIsNeverServed(t *testing.T) {
	c := readstest.New(t, readstest.Options{})
	n := c.Nodes[0]
	c.Tamper = func(n *wire.Notice) { n.Shards[0].TopB = n.Shards[1].TopB }
	n.Deaf = true
	epoch := c.Seal(put("a", "1"), put("z", "2"))
	// One epoch is first read while it is recent, and the other once it is packed.
	for range 5 {
		if err := n.Reads.Publish(c.Notice(n)); err != nil {
			t.Fatal(err)
		}
		c.Seal()
	}
	for i, epoch := range []uint64{epoch + 4, epoch} {
		if got := n.FailedChecks.Load(); got != int64(i) {
			t.Errorf("%d checks have failed after reads of %d epochs", got, i)
		}
		c.SealersDown.Store(true)
		wantRefusal(t, refusal(c, n, epoch, "a"), httpwire.Unavailable, 2, 3)
		c.SealersDown.Store(false)
		wantRead(t, c, n, epoch, "a", "1")
	}
}

func TestLateCutIsRefusedUntilOffered(t *testing.T) {
	c := readstest.New(t, readstest.Options{})
	n := c.Nodes[1]
	n.Deaf = true
	epoch := c.Seal(put("a", "1"))
	late := n.Heads[0]
	if err := n.Store.Drop(0); err != nil {
		t.Fatal(err)
	}
	notice, _ := c.Notice(n)
	if err := n.Reads.Publish(notice, make([]*store.Version, len(notice.Shards))); err != nil {
		t.Fatal(err)
	}
	wantRefusal(t, refusal(c, n, epoch, "a"), httpwire.NotHeld, 1, 3)
	wantLatest := func(minEpoch, want uint64) {
		t.Helper()
		if got, err := n.Reads.Await(t.Context(), []byte("a"), httpwire.Optional{}, minEpoch); got != want || err != nil {
			t.Errorf("the latest epoch from %d on: got %d, %v; want %d", minEpoch, got, err, want)
		}
	}
	wantLatest(0, epoch-1)
	wantLatest(epoch, epoch)

	again, _, err := n.Store.Apply(n.Store.Empty(0, nil, []byte("g")), late.Seq(), []wire.Write{put("a", "1")})
	if err != nil {
		t.Fatal(err)
	}
	n.Reads.Offer(again)
	wantLatest(0, epoch)
	wantRead(t, c, n, epoch, "a", "1")
	if n.Damaged.Load() != 0 {
		t.Error("a late cut was reported as damage")
	}
}

func TestAwait(t *testing.T) {
	c := readstest.New(t, readstest.Options{})
	n, key := c.Nodes[0], []byte("a")
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := n.Reads.Await(ended, key, httpwire.Optional{}, 1)
	wantRefusal(t, err, httpwire.FutureEpoch)

	var waiter sync.WaitGroup
	waiter.Go(func() {
		if got, err := n.Reads.Await(t.Context(), key, httpwire.Optional{}, 1); got != 1 || err != nil {
			t.Errorf("waiting for epoch 1: got %d, %v", got, err)
		}
	})
	c.Seal(put("a", "1"))
	waiter.Wait()

	// A node that hears nothing serves what it has until it learns that others have more.
	n.Deaf = true
	for range 5 {
		c.Seal()
		c.Wait(c.Settings.EpochInterval)
	}
	c.SealersDown.Store(true)
	n.Reads.Refresh()
	if got, err := n.Reads.Await(ended, key, httpwire.Optional{}, 0); got != 1 || err != nil {
		t.Errorf("with no sealer in reach: got %d, %v; want epoch 1", got, err)
	}
	c.SealersDown.Store(false)
	if c.Wait(2 * time.Second); !n.Reads.NeedsRefresh() {
		t.Fatal("the node does not want to know whether it is behind")
	}
	n.Reads.Refresh()
	_, err = n.Reads.Await(ended, key, httpwire.Optional{}, 0)
	wantRefusal(t, err, httpwire.Stale, 2, 3)
	_, err = n.Reads.Await(ended, key, httpwire.Some(4), 0)
	wantRefusal(t, err, httpwire.Stale, 2, 3)
	if got, err := n.Reads.Await(ended, key, httpwire.Some(1), 0); got != 1 || err != nil {
		t.Errorf("an epoch that the node has: got %d, %v", got, err)
	}
}

// Readers of a hot shard race with seals, and never get a cached page of another epoch.
func TestHotShardUnderWrites(t *testing.T) {
	const memoryBytes = 256 << 10
	c := readstest.New(t, readstest.Options{Nodes: 1, MemoryBytes: memoryBytes})
	n := c.Nodes[0]
	round := func(epoch int) (writes []wire.Write) {
		for i := range 100 {
			if epoch == 1 || i < 50 {
				writes = append(writes, put(fmt.Sprintf("a%02d", i), fmt.Sprint(epoch)))
			}
		}
		return writes
	}
	c.Seal(round(1)...)
	const readers, readsEach, rounds = 4, 500, 6
	for next := 2; next < 2+rounds; next++ {
		var group sync.WaitGroup
		for reader := range readers {
			group.Go(func() {
				r := rand.New(rand.NewPCG(uint64(reader), uint64(next)))
				for i := range readsEach {
					epoch, k := max(2, n.Reads.Newest().Epoch)-uint64(r.IntN(2)), r.IntN(100)
					epoch = min(epoch, n.Reads.Newest().Epoch)
					key, want := fmt.Sprintf("a%02d", k), "1"
					if k < 50 {
						want = fmt.Sprint(epoch)
					}
					if i%25 == 0 {
						wantRead(t, c, n, epoch, key, want)
					} else if found, err := n.Reads.Key(nil, epoch, []byte(key)); err != nil || string(found.Value) != want {
						t.Errorf("epoch %d, key %s: got %q, %v; want %q", epoch, key, found.Value, err, want)
					}
				}
			})
		}
		c.Seal(round(next)...)
		group.Wait()
	}
	const total = readers * readsEach * rounds
	counts := n.Reads.Counts()
	if counts.OpeningMisses > total/4 || counts.CacheBytes > memoryBytes {
		t.Errorf("%d of %d reads missed the cache, which holds %d bytes", counts.OpeningMisses, total, counts.CacheBytes)
	}
	if got := n.Reads.TakeReadCounts(time.Second); !maps.Equal(got, map[uint32]uint64{0: total}) {
		t.Errorf("got the counts %v, want %d for shard 0", got, total)
	}
	if got := n.Reads.TakeReadCounts(time.Second); len(got) != 0 {
		t.Errorf("got the counts %v again", got)
	}
	c.Seal()
	c.Seal()
	if after := n.Reads.Counts().CacheBytes; after >= counts.CacheBytes {
		t.Errorf("the cache went from %d to %d bytes when the shard cooled", counts.CacheBytes, after)
	}
}

func TestNodeWithoutTheMapPassesOnChanges(t *testing.T) {
	c := readstest.New(t, readstest.Options{})
	before, err := c.Nodes[0].Reads.Map(0)
	if err != nil {
		t.Fatal(err)
	}
	n := c.Nodes[1]
	if m, err := n.Reads.Map(before.Version); err != nil || m.Version != before.Version || len(m.Routes) != 0 {
		t.Errorf("with nothing changed: got %+v, %v", m, err)
	}
	c.Seal(put("h", "1"), put("m", "2"))
	c.Split(1, "k")
	// Past its limit the node fetches the whole map, and the answers stay the same.
	for range 100 {
		after, err := n.Reads.Map(before.Version)
		if err != nil || after.Version <= before.Version || !slices.ContainsFunc(after.Routes, func(r wire.Route) bool { return r.Shard == 4 }) {
			t.Fatalf("after a split: got %+v, %v", after, err)
		}
	}
}

func TestMapFollowsSplits(t *testing.T) {
	c := readstest.New(t, readstest.Options{})
	n := c.Nodes[0]
	before, err := n.Reads.Map(0)
	if err != nil || len(before.Routes) != 4 || len(before.Peers) != 4 {
		t.Fatalf("got %+v, %v", before, err)
	}
	if m, err := n.Reads.Map(before.Version); err != nil || len(m.Routes) != 0 {
		t.Errorf("with nothing changed: got %+v, %v", m, err)
	}
	c.Seal(put("h", "1"), put("m", "2"))
	c.Split(1, "k")
	c.Wait(time.Second)
	after, err := n.Reads.Map(before.Version)
	if err != nil || !slices.ContainsFunc(after.Routes, func(r wire.Route) bool { return r.Shard == 4 && string(r.Lo) == "k" }) {
		t.Errorf("after a split: got %+v, %v", after, err)
	}
	if got, ok := n.Reads.Primary([]byte("m")); !ok || got.ID != 2 {
		t.Errorf("got the primary %v, want node 2", got)
	}
	n.Reads.Assign(&wire.Assignment{Shards: []wire.ShardState{{Shard: 0, Generation: 2, Primary: 3}}})
	if got, ok := n.Reads.Primary([]byte("a")); !ok || got.ID != 3 {
		t.Errorf("after a grant: got the primary %v, want node 3", got)
	}
}

func TestWhileRootsAreLateForAllANodeOfManySeldomAsksForTheNewest(t *testing.T) {
	for agree, want := range map[bool]int{true: 3, false: 50} {
		c := readstest.New(t, readstest.Options{Nodes: 1})
		n, asked := c.Nodes[0], 0
		for i := 2; i <= 20_000; i++ {
			c.AddPeer(wire.PeerInfo{ID: wire.Node(i)})
		}
		c.Seal()
		n.Reads.KeepMap()
		n.Reads.PeersAgree(agree)
		c.Wait(3 * c.Settings.EpochInterval)
		for range 50 {
			if c.Wait(2 * time.Second); n.Reads.NeedsRefresh() {
				n.Reads.Refresh()
				asked++
			}
		}
		if asked != want {
			t.Errorf("with peers that agree: %v, it asked %d times in 100 s, want %d", agree, asked, want)
		}
	}
}

func TestTilesBeyondTheLogCostTheSealersLittle(t *testing.T) {
	c := readstest.New(t, readstest.Options{Nodes: 1, Starts: []string{""}})
	n, width := c.Nodes[0], int(c.Seal())+1
	var readers sync.WaitGroup
	for range 100 {
		readers.Go(func() {
			if _, err := n.Reads.Tile(tileAt(0, 0, width+9)); err == nil {
				t.Error("a tile beyond the log was served")
			}
		})
	}
	if readers.Wait(); n.Reads.Counts().SealerRequests > 16 {
		t.Errorf("the sealers were asked %d times", n.Reads.Counts().SealerRequests)
	}
}
