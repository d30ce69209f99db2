package reads_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/verify"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func keepPast(n *readstest.Node, times int) {
	for range times {
		must(n.Reads.KeepPast())
	}
}

// restart starts n again, and gives it one epoch.
func restart(c *readstest.Cluster, n *readstest.Node) {
	c.Restart(n)
	c.Seal()
}

// sealLog seals empty epochs, and appends their checkpoints to log. Only n keeps its past.
func sealLog(c *readstest.Cluster, n *readstest.Node, log []verify.Checkpoint, epochs int) []verify.Checkpoint {
	for i := 0; i == 0 || i < epochs; i++ {
		if epochs > 0 {
			c.Seal()
		}
		notice, _ := c.Notice(n)
		if log = append(log, must(verify.ParseSignedRoot(notice.SignedRoot)).Checkpoint); i%50 == 0 && !n.Deaf {
			keepPast(n, 1)
		}
	}
	return log
}

// consistent reports whether n proves that one checkpoint extends another. A wrong proof fails the test.
func consistent(t *testing.T, n *readstest.Node, older, newer verify.Checkpoint) bool {
	t.Helper()
	proof, err := n.Reads.Consistency(older.Size, newer.Size)
	if err != nil {
		return false
	}
	if err := verify.CheckConsistency(older, newer, proof); err != nil {
		t.Fatalf("from %d to %d epochs: %v", older.Size, newer.Size, err)
	}
	return true
}

func pastFiles(n *readstest.Node, prefix string) []string {
	names := must(n.Disk.List(readstest.PastDir))
	return slices.DeleteFunc(slices.Sorted(slices.Values(names)), func(name string) bool { return !strings.HasPrefix(name, prefix) })
}

func changePast(t *testing.T, n *readstest.Node, name string, change func([]byte) []byte) {
	t.Helper()
	path := n.Disk.PathJoin(readstest.PastDir, name)
	if err := durable.WriteFile(n.Disk, path, change(must(durable.ReadFile(n.Disk, path)))); err != nil {
		t.Fatal(err)
	}
}

func TestEveryProvableEpochAnswersWithoutSealers(t *testing.T) {
	for _, name := range []string{"after a restart", "short of memory", "missed", "folder deleted"} {
		t.Run(name, func(t *testing.T) {
			o := readstest.Options{Nodes: 1, Window: 8}
			if name == "short of memory" {
				o.MemoryBytes = 16 << 10
			}
			c, r := readstest.New(t, o), rand.New(rand.NewPCG(1, 2))
			n, history := c.Nodes[0], []map[string]string{{}}
			c.Pin(2)
			for epoch := 1; epoch < 20; epoch++ {
				if n.Deaf = name == "missed" && epoch < 18; epoch == 15 {
					c.Split(0, "c")
					history = append(history, history[14])
				} else {
					history = churn(c, r, history, 1)
				}
				keepPast(n, 1)
			}
			switch name {
			case "after a restart":
				c.SealersDown.Store(true)
				restart(c, n)
			case "folder deleted":
				if err := n.Disk.RemoveAll(readstest.PastDir); err != nil {
					t.Fatal(err)
				}
				c.Seal()
				if _, err := n.Reads.KeepPast(); err == nil {
					t.Error("KeepPast wrote to a folder that is gone")
				}
			}
			keepPast(n, 2)
			c.SealersDown.Store(true)
			for _, epoch := range []uint64{2, 12, 13, 14, 15, 16, 17, 18, 19} {
				for range 20 {
					key := randomKey(r)
					wantRead(t, c, n, epoch, key, valueIn(history[epoch], key))
				}
				if root, err := n.Reads.Root(epoch); err != nil || root.Root != c.Root(epoch) {
					t.Errorf("the root of epoch %d: got %v, %v", epoch, root, err)
				}
			}
			epochs := 0
			for _, name := range pastFiles(n, "epoch") {
				var first, more int
				_, _ = fmt.Sscanf(name, "epoch.%d+%d", &first, &more)
				epochs += 1 + more
			}
			if got := pastFiles(n, "epoch"); epochs != 10 {
				t.Errorf("the disk has %v, want the pin and the window's 9", got)
			}
		})
	}
}

func TestEpochsThatShareAFileAreServedAndMendedOneByOne(t *testing.T) {
	c, r := readstest.New(t, readstest.Options{Nodes: 1, Window: 30}), rand.New(rand.NewPCG(1, 2))
	n, history := c.Nodes[0], churn(c, r, []map[string]string{{}}, 12)
	keepPast(n, 1)
	if got := pastFiles(n, "epoch"); !slices.Equal(got, []string{"epoch.0+12"}) {
		t.Fatalf("the disk has %v, want one file", got)
	}
	changePast(t, n, "epoch.0+12", func(file []byte) []byte { file[len(file)/2] ^= 1; return file })
	restart(c, n)
	refused := func() (epochs int) {
		c.SealersDown.Store(true)
		defer c.SealersDown.Store(false)
		for epoch := range uint64(len(history)) {
			if refusal(c, n, epoch, "a") != nil {
				epochs++
			} else {
				wantRead(t, c, n, epoch, "a", valueIn(history[epoch], "a"))
			}
		}
		return epochs
	}
	if got := refused(); got != 1 {
		t.Errorf("one flipped bit cost %d epochs", got)
	}
	if keepPast(n, 2); refused() != 0 {
		t.Error("the damaged epoch was not fetched again")
	}
}

func TestTheWALsNoticesStandInForEpochsThatWereNotWritten(t *testing.T) {
	c := readstest.New(t, readstest.Options{Nodes: 1})
	n := c.Nodes[0]
	keepPast(n, 1)
	var notices []*wire.Notice
	for i := range 5 {
		c.Seal(put("a", fmt.Sprint(i+1)))
		notice, _ := c.Notice(n)
		notices = append(notices, notice)
	}
	c.SealersDown.Store(true)
	c.Restart(n)
	n.Reads.Recall(notices)
	c.Seal()
	for range 2 { // The second time they are in files.
		for _, notice := range notices {
			wantRead(t, c, n, notice.Epoch, "a", fmt.Sprint(notice.Epoch))
			must(n.Reads.Consistency(notice.Epoch, 7))
		}
		keepPast(n, 1)
		restart(c, n)
	}
}

func TestARestartedNodeAsksNoSealerAboutKeysThatItNeverHeld(t *testing.T) {
	c := readstest.New(t, readstest.Options{})
	n := c.Nodes[0]
	epoch := c.Seal(put("a", "1"), put("h", "2"))
	keepPast(n, 1)
	restart(c, n)
	c.TamperReply = func(request, reply wire.Message) (wire.Message, error) {
		if _, ok := request.(*wire.EpochRequest); ok {
			t.Errorf("a sealer got %+v", request)
		}
		return reply, nil
	}
	wantRead(t, c, n, epoch, "a", "1")
	_, err := n.Reads.Key(nil, epoch, []byte("h"))
	if refusal, ok := errors.AsType[*httpwire.Error](err); !ok || refusal.Code != httpwire.NotHeld || len(refusal.Nodes) != 3 {
		t.Errorf("got %+v, want a refusal that names the three holders", err)
	}
}

// The node learns of a pinned epoch's other shards when they move to it.
func TestCutsThatAreFetchedApartAreAllKept(t *testing.T) {
	c := readstest.New(t, readstest.Options{Nodes: 1, Window: 2})
	n := c.Nodes[0]
	n.Deaf = true
	pin := c.Seal(put("a", "1"), put("z", "2"))
	c.Pin(pin)
	sealLog(c, n, nil, 5)
	n.Deaf = false
	c.Seal()
	for _, shard := range []uint32{0, 3} {
		must(n.Reads.Cuts(pin, []uint32{shard}))
		keepPast(n, 1)
	}
	c.SealersDown.Store(true)
	restart(c, n)
	wantRead(t, c, n, pin, "a", "1")
	wantRead(t, c, n, pin, "z", "2")
}

func TestAStoredEpochThatIsWrongIsNotServedAndIsMended(t *testing.T) {
	// Each but the first leaves a good checksum.
	reframed := func(change func(payload []byte)) func(_, _ []byte) []byte {
		return func(file, _ []byte) []byte {
			payload, _, _ := frame.Cut(file)
			change(payload)
			return frame.Append(nil, codec.Func(func(c *codec.C) { c.Fixed(payload) }))
		}
	}
	for name, damage := range map[string]func(file, other []byte) []byte{
		"torn":          func(file, _ []byte) []byte { return file[:len(file)/2] },
		"another epoch": func(_, other []byte) []byte { return other },
		"opening":       reframed(func(p []byte) { copy(p[len(p)-64:], p[len(p)-128:]) }),
		"signature": reframed(func(p []byte) {
			var signed []byte
			_ = codec.Decode(p[1:], codec.Func(func(c *codec.C) { c.Bytes(&signed) })) // The shards follow.
			signature := must(verify.ParseSignedRoot(signed)).Signatures[0].Bytes
			p[strings.Index(string(p), string(signature[:]))] ^= 1
		}),
	} {
		t.Run(name, func(t *testing.T) {
			c := readstest.New(t, readstest.Options{Nodes: 1})
			n := c.Nodes[0]
			keepPast(n, 1)
			c.Seal(put("a", "1"), put("z", "1"))
			keepPast(n, 1)
			c.Seal(put("z", "2"))
			keepPast(n, 1)
			other := must(durable.ReadFile(n.Disk, readstest.PastDir+"/epoch.2"))
			changePast(t, n, "epoch.1", func(file []byte) []byte { return damage(file, other) })
			c.SealersDown.Store(true)
			restart(c, n)
			wantRefusal(t, refusal(c, n, 1, "z"), httpwire.Unavailable)
			wantRead(t, c, n, 2, "z", "2")
			c.SealersDown.Store(false)
			keepPast(n, 2)
			c.SealersDown.Store(true)
			wantRead(t, c, n, 1, "z", "1")
		})
	}
}

func TestConsistencyWithoutSealers(t *testing.T) {
	const kept, pin = 600, 7
	c := readstest.New(t, readstest.Options{Nodes: 1, Starts: []string{""}, Window: 2, LogEpochs: kept})
	n := c.Nodes[0]
	c.Pin(pin)
	log := sealLog(c, n, sealLog(c, n, nil, 0), 700)
	n.Deaf = true
	log = sealLog(c, n, log, 340) // It misses a whole tile, and parts of two.
	n.Deaf = false
	log = sealLog(c, n, log, 100)
	c.SealersDown.Store(true)
	keepPast(n, 1)
	c.Restart(n)
	log = sealLog(c, n, log, 1)
	newest := len(log) - 1
	unproven := func() (epochs []int) {
		for old := newest - kept; old < newest; old++ {
			if !consistent(t, n, log[old], log[newest]) || !consistent(t, n, log[pin], log[old]) {
				epochs = append(epochs, old)
			}
		}
		return epochs
	}
	if got := unproven(); got != nil {
		t.Fatalf("no proof for epochs %v", got)
	}
	tiles := pastFiles(n, "tile")
	if got, want := fmt.Sprint(tiles), "[tile.0.0 tile.0.2 tile.0.3 tile.0.4 tile.1.0]"; got != want {
		t.Errorf("the disk has %s, want %s", got, want)
	}
	keepPast(n, 1)
	for _, name := range tiles {
		changePast(t, n, name, func(file []byte) []byte { file[40] ^= 1; return file })
		if unproven() == nil {
			t.Errorf("all was proven with %s damaged", name)
		}
		c.SealersDown.Store(false)
		keepPast(n, 1)
		c.SealersDown.Store(true)
		if got := unproven(); got != nil {
			t.Fatalf("after damage to %s: no proof for epochs %v", name, got)
		}
	}
}

func TestAllNodesTogetherAskForLittleOfThePast(t *testing.T) {
	c := readstest.New(t, readstest.Options{Nodes: 1})
	n := c.Nodes[0]
	for i := 2; i <= 1000; i++ {
		c.AddPeer(wire.PeerInfo{ID: wire.Node(i)})
	}
	n.Deaf = true
	sealLog(c, n, nil, 20)
	n.Deaf = false
	c.Seal()
	n.Reads.KeepMap()
	var seconds []int
	for second := range 200 {
		before := n.Reads.Counts().SealerRequests
		keepPast(n, 1)
		for range n.Reads.Counts().SealerRequests - before {
			seconds = append(seconds, second)
		}
	}
	// The tile costs it 20 s, the headers 50 s, and each epoch 20 s.
	if want := []int{0, 20, 70, 90, 110, 130, 150, 170, 190}; !slices.Equal(seconds, want) {
		t.Errorf("one node of 1,000 made requests at the seconds %v, want %v", seconds, want)
	}
}

func TestMissedEpochsAndMissedHeadersDoNotWaitForEachOther(t *testing.T) {
	c := readstest.New(t, readstest.Options{Nodes: 1, Starts: []string{""}, Window: 30})
	n := c.Nodes[0]
	for i := 2; i <= 100; i++ {
		c.AddPeer(wire.PeerInfo{ID: wire.Node(i)})
	}
	n.Deaf = true
	sealLog(c, n, nil, 3*256+40)
	n.Deaf = false
	newest := c.Seal()
	n.Reads.KeepMap()
	for keepPast(n, 1); len(pastFiles(n, "headers")) == 0; {
		keepPast(n, 1)
	}
	if got := len(pastFiles(n, "epoch")); got > 3 {
		t.Errorf("the first headers came after %d epochs", got)
	}
	for len(pastFiles(n, "headers")) < 4 {
		keepPast(n, 1)
	}
	c.SealersDown.Store(true)
	wantRead(t, c, n, newest-1, "a", valueIn(nil, "a"))
}
