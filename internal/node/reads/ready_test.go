package reads_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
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
