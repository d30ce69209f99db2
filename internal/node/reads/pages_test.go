package reads_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/proving"
	"github.com/shardroot/shardroot/internal/node/reads"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

// heatUp makes the shard of a key hot, and has the key's page kept.
func heatUp(t *testing.T, n *readstest.Node, key string) {
	for range 300 {
		if _, err := n.Reads.Key(nil, n.Reads.Newest().Epoch, []byte(key)); err != nil {
			t.Fatal(err)
		}
	}
	n.Reads.TakeReadCounts(time.Second / 4)
}

// gathered reads as a port's worker does.
func gathered(n *readstest.Node, epoch uint64, key string) (proving.Found, error) {
	l := []proving.Lookup{{Epoch: epoch, Key: []byte(key)}}
	if n.Reads.KeysAtOnce(nil, l); errors.Is(l[0].Err, reads.ErrSoon) {
		l[0].Err = nil
		n.Reads.KeysSoon(nil, l)
	}
	if errors.Is(l[0].Err, reads.ErrAlone) {
		return n.Reads.Key(nil, epoch, []byte(key))
	}
	return l[0].Found, l[0].Err
}

// The first readers of a slot hash its page, the next ones a bough of it, and the last ones nothing.
func TestEveryReaderOfASlotGetsTheSameProofAtEveryEpoch(t *testing.T) {
	c, r := readstest.New(t, readstest.Options{Nodes: 1, Starts: []string{""}, PageRecords: 100}), rand.New(rand.NewPCG(9, 10))
	history, n := churn(c, r, []map[string]string{{}}, 8), c.Nodes[0]
	type question struct {
		epoch uint64
		key   string
	}
	cold := map[question][]byte{}
	for range 300 {
		q := question{uint64(r.IntN(len(history))), randomKey(r)}
		found, err := n.Reads.Key(nil, q.epoch, []byte(q.key))
		if cold[q] = found.Proof; err == nil {
			_, err = c.Verifier.CheckKey(c.Root(q.epoch), []byte(q.key), found.Proof)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	heatUp(t, n, "a")
	for range 12 {
		for q, proof := range cold {
			found, err := gathered(n, q.epoch, q.key)
			want, present := history[q.epoch][q.key]
			if err != nil || !bytes.Equal(found.Proof, proof) || found.Present != present || string(found.Value) != want {
				t.Fatalf("%v: got %+v, %v; want %q and the first proof", q, found, err, want)
			}
		}
	}
}

func TestAKeptPageIsNotServedOutsideTheWindow(t *testing.T) {
	c := readstest.New(t, readstest.Options{Nodes: 1, Window: 3})
	n, epoch := c.Nodes[0], c.Seal(put("a", "one"))
	heatUp(t, n, "a")
	heatUp(t, n, "a")
	for i := range 4 {
		wantRead(t, c, n, epoch, "a", "one")
		c.Seal(put("a", fmt.Sprint(i)))
	}
	_, err := gathered(n, epoch, "a")
	wantRefusal(t, err, httpwire.OutsideWindow)
}

func TestAKeptPageIsNotServedWhileItsReplicaRecovers(t *testing.T) {
	c := readstest.New(t, readstest.Options{Nodes: 1})
	n, epoch := c.Nodes[0], c.Seal(put("a", "one"))
	heatUp(t, n, "a")
	heatUp(t, n, "a")
	n.Recovering.Store(true)
	_, err := gathered(n, epoch, "a")
	wantRefusal(t, err, httpwire.Recovering)
}

// The commitment covers a page list's digests. Its fences are checked only as the pages are read.
func TestAKeptPageProvesNoKeyOutsideItsPage(t *testing.T) {
	c := readstest.New(t, readstest.Options{Nodes: 1, Starts: []string{""}, PageRecords: 4})
	var writes []wire.Write
	for key := 'a'; key <= 'p'; key++ {
		writes = append(writes, put(string(key), "one"))
	}
	n, epoch := c.Nodes[0], c.Seal(writes...)
	heatUp(t, n, "a")
	wantRead(t, c, n, epoch, "a", "one")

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

func TestAReadThatCannotWaitIsPutOff(t *testing.T) {
	c := readstest.New(t, readstest.Options{Starts: []string{""}})
	n, epoch := c.Nodes[0], c.Seal(put("short", "one"), put("empty", ""), put("long", string(make([]byte, 20_000))))
	first := []proving.Lookup{{Epoch: epoch, Key: []byte("absent")}}
	if n.Reads.KeysAtOnce(nil, first); !errors.Is(first[0].Err, reads.ErrSoon) {
		t.Errorf("the epoch's first read got %v, want ErrSoon", first[0].Err)
	}
	must(n.Reads.Shard(nil, epoch, 0))
	before := n.Store.Stats().DiskReads
	for key, want := range map[string]error{"absent": nil, "empty": nil, "short": reads.ErrSoon, "long": reads.ErrAlone} {
		l := []proving.Lookup{{Epoch: epoch, Key: []byte(key)}}
		if n.Reads.KeysAtOnce(nil, l); !errors.Is(l[0].Err, want) || n.Store.Stats().DiskReads != before {
			t.Errorf("%s: got %v, want %v and no read of the disk", key, l[0].Err, want)
		}
	}
	if got := n.Reads.TakeReadCounts(time.Second)[0]; got != 2 {
		t.Errorf("%d reads were counted, want the 2 that were answered", got)
	}
}
