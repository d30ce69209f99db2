package reads_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

// heatUp makes the shard of a key hot.
func heatUp(t *testing.T, n *readstest.Node, key string) {
	for range 100 {
		if _, err := n.Reads.Key(nil, n.Reads.Newest().Epoch, []byte(key)); err != nil {
			t.Fatal(err)
		}
	}
	n.Reads.TakeReadCounts(time.Second / 4)
}

func TestReadySlotsProveWhatTheStoreDoesAtEveryEpoch(t *testing.T) {
	c, r := readstest.New(t, readstest.Options{Nodes: 1, Starts: []string{""}}), rand.New(rand.NewPCG(9, 10))
	history, n := churn(c, r, []map[string]string{{}}, 8), c.Nodes[0]
	type question struct {
		epoch uint64
		key   string
	}
	cold := map[question][]byte{}
	for range 300 {
		q := question{uint64(r.IntN(len(history))), randomKey(r)}
		found, err := n.Reads.Key(nil, q.epoch, []byte(q.key))
		if cold[q] = found.Proof; err != nil {
			t.Fatal(err)
		}
	}
	heatUp(t, n, "a")
	for range 3 {
		for q, proof := range cold {
			found, err := n.Reads.Key(nil, q.epoch, []byte(q.key))
			want, present := history[q.epoch][q.key]
			if err != nil || !bytes.Equal(found.Proof, proof) || found.Present != present || string(found.Value) != want {
				t.Fatalf("%v: got %+v, %v; want %q and the first proof", q, found, err, want)
			}
		}
	}
}

func TestAReadySlotIsNotServedOutsideTheWindow(t *testing.T) {
	c := readstest.New(t, readstest.Options{Nodes: 1, Window: 3})
	n, epoch := c.Nodes[0], c.Seal(put("a", "one"))
	heatUp(t, n, "a")
	heatUp(t, n, "a")
	for i := range 4 {
		wantRead(t, c, n, epoch, "a", "one")
		c.Seal(put("a", fmt.Sprint(i)))
	}
	_, err := n.Reads.Key(nil, epoch, []byte("a"))
	wantRefusal(t, err, httpwire.OutsideWindow)
}

func TestReadySlotsGoWhenTheirShardCools(t *testing.T) {
	c := readstest.New(t, readstest.Options{Nodes: 1})
	n, epoch := c.Nodes[0], c.Seal(put("a", "one"))
	heatUp(t, n, "a")
	before := n.Reads.Counts().CacheBytes
	if wantRead(t, c, n, epoch, "a", "one"); n.Reads.Counts().CacheBytes <= before {
		t.Error("a hot shard's slot was not readied")
	}
	if n.Reads.TakeReadCounts(time.Second); n.Reads.Counts().CacheBytes != before {
		t.Error("it outlasts the heat")
	}
}

func TestAReadySlotIsNotServedWhileItsReplicaRecovers(t *testing.T) {
	c := readstest.New(t, readstest.Options{Nodes: 1})
	n, epoch := c.Nodes[0], c.Seal(put("a", "one"))
	heatUp(t, n, "a")
	heatUp(t, n, "a")
	n.Recovering.Store(true)
	_, err := n.Reads.Key(nil, epoch, []byte("a"))
	wantRefusal(t, err, httpwire.Recovering)
}

// The commitment covers a page list's digests. Its fences are checked only as the pages are read.
func TestAReadySlotProvesNoKeyOutsideItsPage(t *testing.T) {
	c := readstest.New(t, readstest.Options{Nodes: 1, Starts: []string{""}, PageRecords: 4})
	var writes []wire.Write
	for key := 'a'; key <= 'p'; key++ {
		writes = append(writes, put(string(key), "one"))
	}
	n, epoch := c.Nodes[0], c.Seal(writes...)
	heatUp(t, n, "a")
	wantRead(t, c, n, epoch, "a", "one")
	n.Reads.TakeReadCounts(time.Second) // The slot goes, and the caches keep its page.

	right := n.Heads[0]
	var list []wire.PageInfo
	for i := range right.SlotsUsed() {
		list = append(list, right.PageInfo(i))
	}
	// The first key of the second page now seems to lie in the first.
	key := string(list[1].Lo)
	list[1].Lo = []byte(key + "!")
	wrong, err := n.Store.Describe(0, right.Seq(), nil, nil, list)
	if err != nil {
		t.Fatal(err)
	}
	n.Reads.Offer(wrong)
	heatUp(t, n, "a")
	wantRead(t, c, n, epoch, "a", "one")
	if found, err := n.Reads.Key(nil, epoch, []byte(key)); err == nil {
		if got, err := c.Verifier.CheckKey(c.Root(epoch), []byte(key), found.Proof); err != nil || !got.Present {
			t.Errorf("the node served a proof of %q that gives %+v, %v", key, got, err)
		}
	}
}
