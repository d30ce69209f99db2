package reads_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

func TestReadersOfThePastAreSentToTheArchivesThatHaveIt(t *testing.T) {
	const window = 3
	c := readstest.New(t, readstest.Options{Window: window})
	archive := func(n int, keys wire.KeyRange, kept ...wire.Epochs) wire.ArchiveInfo {
		return wire.ArchiveInfo{PeerInfo: wire.PeerInfo{ID: wire.Archive(n)}, Keys: keys, ArchiveReport: wire.ArchiveReport{Next: 11, Kept: kept}}
	}
	c.Tamper = func(n *wire.Notice) { n.Archives = true }
	c.Archives = &wire.Archives{Epoch: 10, WindowStart: 10 - window, EpochInterval: time.Second, All: []wire.ArchiveInfo{
		archive(1, wire.KeyRange{Hi: []byte("m")}, wire.Epochs{First: 2, End: 4}, wire.Epochs{First: 5, End: 11}),
		archive(2, wire.KeyRange{Lo: []byte("m")}, wire.Epochs{First: 3, End: 11}),
	}}
	for range 10 {
		c.Seal()
	}
	r := c.Nodes[0].Reads
	check := func(err error, code httpwire.Code, want ...wire.Peer) {
		t.Helper()
		refusal, ok := errors.AsType[*httpwire.Error](err)
		if !ok || refusal.Code != code || !slices.EqualFunc(refusal.Nodes, want, func(n httpwire.Node, p wire.Peer) bool { return n.ID == p }) {
			t.Errorf("got %#v, want %s and %v", err, code, want)
		}
	}
	key := func(epoch uint64, key string) error {
		_, err := r.Key(nil, epoch, []byte(key))
		return err
	}
	commitments := func(epoch uint64) error {
		_, err := r.Commitments(epoch)
		return err
	}
	c.SealersDown.Store(true)
	check(key(2, "a"), httpwire.Unavailable) // It cannot tell yet that nobody has it.
	c.SealersDown.Store(false)

	check(key(1, "a"), httpwire.OutsideWindow)
	check(key(2, "a"), httpwire.NotHeld, wire.Archive(1))
	check(key(2, "h"), httpwire.NotHeld, wire.Archive(1)) // of a shard that this node lacks
	check(key(2, "z"), httpwire.OutsideWindow)
	check(key(4, "a"), httpwire.OutsideWindow)
	check(key(4, "z"), httpwire.NotHeld, wire.Archive(2))
	check(commitments(3), httpwire.NotHeld, wire.Archive(1))
	check(commitments(2), httpwire.OutsideWindow)

	// A shard that no replica can recover still has its past in the archives.
	c.Nodes[0].Recovering.Store(true)
	if refusal, _ := errors.AsType[*httpwire.Error](key(7, "a")); refusal == nil || refusal.Code != httpwire.Recovering ||
		!slices.ContainsFunc(refusal.Nodes, func(n httpwire.Node) bool { return n.ID == wire.Archive(1) }) {
		t.Errorf("got %#v, want a recovering replica to name the archive", refusal)
	}
	c.Nodes[0].Recovering.Store(false)

	// The list grows old without sealers. Those that were following have probably gone on.
	c.SealersDown.Store(true)
	for range 10 {
		c.Seal()
	}
	check(key(15, "a"), httpwire.NotHeld, wire.Archive(1))
	check(key(4, "a"), httpwire.OutsideWindow)
	if refusal, _ := errors.AsType[*httpwire.Error](key(4, "a")); refusal.Next != (httpwire.Landing{Epoch: 5}) {
		t.Errorf("got %+v, want the end of the gap", refusal.Next)
	}
}

func TestANodeThatStartsWithoutSealersStillNamesTheArchives(t *testing.T) {
	c := readstest.New(t, readstest.Options{Window: 3})
	c.Tamper = func(n *wire.Notice) { n.Archives = true }
	c.Archives = &wire.Archives{Epoch: 10, WindowStart: 7, EpochInterval: time.Second, All: []wire.ArchiveInfo{
		{PeerInfo: wire.PeerInfo{ID: wire.Archive(1)}, ArchiveReport: wire.ArchiveReport{Next: 11, Kept: []wire.Epochs{{First: 2, End: 11}}}},
	}}
	for range 10 {
		c.Seal()
	}
	n := c.Nodes[0]
	n.Reads.KeepArchives()
	c.SealersDown.Store(true)
	c.Restart(n)
	c.Seal()
	wantRefusal(t, refusal(c, n, 2, "a"), httpwire.NotHeld, wire.Archive(1))
	wantRefusal(t, refusal(c, n, 1, "a"), httpwire.Unavailable) // Another archive may have joined since.
}
