package reads_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/proving"
	"github.com/shardroot/shardroot/internal/node/reads"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

func TestKeysAnswersEachLookupAsKeyDoes(t *testing.T) {
	c, r := readstest.New(t, readstest.Options{}), rand.New(rand.NewPCG(5, 6))
	history := churn(c, r, []map[string]string{{}}, 8)
	n, lookups := c.Nodes[0], make([]proving.Lookup, 150)
	for i := range lookups {
		lookups[i] = proving.Lookup{Epoch: uint64(r.IntN(len(history) + 1)), Key: []byte(randomKey(r))}
	}
	n.Reads.Keys(nil, lookups, nil)
	for _, l := range lookups {
		switch key := string(l.Key); {
		case l.Epoch == uint64(len(history)):
			wantRefusal(t, l.Err, httpwire.FutureEpoch)
		case key >= "g" && key < "n":
			wantRefusal(t, l.Err, httpwire.NotHeld, 2, 3, 4)
		default:
			answer, err := c.Verifier.CheckKey(c.Root(l.Epoch), l.Key, l.Proof)
			want, present := history[l.Epoch][key]
			if err = errors.Join(l.Err, err); err != nil || answer.Present != present || l.Present != present || string(answer.Value) != want {
				t.Errorf("epoch %d, key %s: got %+v, %v; want %q", l.Epoch, key, answer, err, want)
			}
		}
	}

	for i := range lookups {
		lookups[i] = proving.Lookup{Epoch: 1, Key: []byte("a")}
	}
	room := 70
	n.Reads.Keys(nil, lookups, func(int) error {
		if room--; room < 0 {
			return httpwire.Errorf(httpwire.TooLarge, "full")
		}
		return nil
	})
	if lookups[69].Err != nil || room != -1 {
		t.Errorf("the last lookup with room got %v, and %d more proofs were made", lookups[69].Err, -room)
	}
	wantRefusal(t, lookups[70].Err, httpwire.TooLarge)
	wantRefusal(t, lookups[149].Err, httpwire.TooLarge)
}

// Phones hold roots of every age.
func TestAKeyReadOverManyEpochsIsOpenedOnceForEach(t *testing.T) {
	const epochs = 10
	c := readstest.New(t, readstest.Options{Nodes: 1})
	for i := 1; i <= epochs+3; i++ {
		c.Seal(put("a", fmt.Sprint(i)))
	}
	n := c.Nodes[0]
	heatUp(t, n, "a")
	before := n.Reads.Counts()
	for i := range 10 * epochs {
		wantRead(t, c, n, uint64(1+i%epochs), "a", fmt.Sprint(1+i%epochs))
	}
	if openings := n.Reads.Counts().OpeningMisses - before.OpeningMisses; openings != epochs {
		t.Errorf("got %d openings, want %d", openings, epochs)
	}
}

// Under the registry load most slots that are read twice in an epoch are not read again.
func TestAPageIsKeptOnlyForManyReaders(t *testing.T) {
	c := readstest.New(t, readstest.Options{Nodes: 1})
	n, epoch := c.Nodes[0], c.Seal(put("a", "one"))
	reads := func(count int) reads.Counts {
		for range count {
			wantRead(t, c, n, epoch, "a", "one")
		}
		return n.Reads.Counts()
	}
	if first, third := reads(1), reads(2); third.CacheBytes != first.CacheBytes {
		t.Errorf("three readers took the caches from %d to %d bytes", first.CacheBytes, third.CacheBytes)
	}
	if many, later := reads(300), reads(50); later.PageMisses != many.PageMisses || later.OpeningMisses != 1 {
		t.Errorf("got %d more pages from the store and %d openings in all, want 0 and 1", later.PageMisses-many.PageMisses, later.OpeningMisses)
	}
}

func TestWhichShardsAreHot(t *testing.T) {
	var starts []string
	for i := range 10 {
		starts = append(starts, "abcdefghij"[i : i+1][:min(i, 1)])
	}
	c := readstest.New(t, readstest.Options{Nodes: 1, Starts: starts})
	service := c.Nodes[0].Reads
	// pulse reads the first shards, each at the given rate, and reports whether the first is then hot.
	pulse := func(perSecond ...int) bool {
		for shard, rate := range perSecond {
			for range rate / 10 {
				if _, err := service.Key(nil, 0, []byte{'a' + byte(shard)}); err != nil {
					t.Fatal(err)
				}
			}
		}
		service.TakeReadCounts(time.Second / 10)
		return service.Hot(0)
	}
	for i, step := range []struct {
		rates []int
		want  bool
	}{
		{[]int{200}, false},
		{[]int{300, 300, 300, 300, 300, 300, 300, 300, 300, 300}, false},
		{[]int{300, 300}, true},
		{[]int{200}, true},
		{[]int{100}, false},
	} {
		if got := pulse(step.rates...); got != step.want {
			t.Errorf("step %d, at %v reads a second: hot is %v", i, step.rates, got)
		}
	}

	pulse(1000)
	if service.KeepHot(true); !pulse() {
		t.Error("a shard whose readers are held back does not stay hot")
	}
	if service.KeepHot(false); pulse() {
		t.Error("it stays hot without readers")
	}
}

// A slot's later readers search the cached page, by eight bytes of each key where those differ.
func TestACachedPageProvesWhatTheStoreDoes(t *testing.T) {
	c, r := readstest.New(t, readstest.Options{Nodes: 1}), rand.New(rand.NewPCG(7, 8))
	var keys []string
	var writes []wire.Write
	for i := range 400 {
		key := []string{"a", "a\x00\x00", "ab/a-long-shared-prefix/", "zzzzzzzzz"}[r.IntN(4)]
		for range r.IntN(12) {
			key += "\x00a\xff"[r.IntN(3):][:1]
		}
		if keys = append(keys, key); i%2 == 0 {
			writes = append(writes, put(key, key))
		}
	}
	epoch, n := c.Seal(writes...), c.Nodes[0]
	cached := n.Reads
	for _, key := range slices.Repeat(keys, 256) {
		_, _ = cached.Key(nil, epoch, []byte(key))
	}
	misses := cached.Counts().PageMisses
	for _, key := range keys {
		want := absent
		if slices.ContainsFunc(writes, func(w wire.Write) bool { return string(w.Key) == key }) {
			want = key
		}
		wantRead(t, c, n, epoch, key, want)
	}
	if got := cached.Counts().PageMisses; got != misses {
		t.Errorf("%d reads went to the store for their pages", got-misses)
	}
}

func TestAShardsStripsStayUntilTheyAreUneven(t *testing.T) {
	c := readstest.New(t, readstest.Options{Nodes: 1, PageRecords: 4})
	insert := func(format string, count int) [][]byte {
		for i := range count {
			c.Seal(put(fmt.Sprintf(format, i), "v"))
		}
		starts, err := c.Nodes[0].Reads.Strips([]byte("a"))
		if err != nil {
			t.Fatal(err)
		}
		return starts
	}
	first := insert("a%02d", 20)
	if got := insert("a00%d", 3); !slices.EqualFunc(got, first, bytes.Equal) {
		t.Errorf("one more page changed them from %q to %q", first, got)
	}
	if got := insert("a00x%02d", 10); slices.EqualFunc(got, first, bytes.Equal) {
		t.Errorf("they are still %q, though one has a third of the shard", got)
	}
}
