package ledger

import (
	"bytes"
	"math/big"
	"reflect"
	"slices"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bn254"

	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/crypto/rootlog/rootlogtest"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
)

var params = scheme.Params{Shape: scheme.Shape{Top: []int{3}, Lower: []int{2}}}

const window = 3

func point(n int64) bn254.G1Affine {
	return *new(bn254.G1Affine).ScalarMultiplicationBase(big.NewInt(n))
}

func sums(n int64) Sums { return Sums{Data: point(n), Top: []bn254.G1Affine{point(-n)}} }

func nodeBoot(node wire.Peer) NodeBoot { return NodeBoot{node, 1} }

// genesis has two shards on nodes 1 to 3. Node 4 is free, and node 5 shares a
// machine with node 2.
func genesis() *wire.Genesis {
	g := &wire.Genesis{Settings: wire.Settings{WindowEpochs: window}, Terms: [][]bn254.G1Affine{{{}, {}}, {{}, {}}}}
	for i, domain := range []string{"a", "b", "c", "d", "b"} {
		g.Nodes = append(g.Nodes, wire.PeerInfo{ID: wire.Node(i + 1), Domain: domain})
	}
	g.Shards = []wire.ShardState{
		{Shard: 0, Hi: []byte("m"), Members: []wire.Peer{1, 2, 3}, Data: point(1)},
		{Shard: 1, Lo: []byte("m"), Members: []wire.Peer{2, 3, 1}, Data: point(2)},
	}
	return g
}

// started returns a ledger in which node 1 leads shard 0, in generation 1.
func started(tb testing.TB) *Ledger {
	l, err := Found(params, genesis())
	if err != nil {
		tb.Fatal(err)
	}
	e := &Entry{Grants: []Grant{{To: nodeBoot(1), Supporter: nodeBoot(2)}}}
	for p := range wire.Peer(5) {
		e.Registrations = append(e.Registrations, Registration{p + 1, wire.Hello{Boot: 100 + wire.Boot(p)}})
	}
	l.Apply(e)
	return l
}

func nextCut(l *Ledger) Cut {
	s := l.Shard(0)
	return Cut{
		Generation: s.Generation, BaseSeq: s.Cut.Seq, Head: wire.Position{Seq: s.Cut.Seq + 2},
		Primary: nodeBoot(s.Primary), Backup: nodeBoot(3), Sums: sums(int64(10 + l.Epoch)),
	}
}

// seal applies a seal, with the changes aimed at shard 0, and checks the result.
func seal(t *testing.T, l *Ledger, cuts []Cut, changes ...Change) *Shard {
	t.Helper()
	for i := range changes {
		changes[i].Generation = l.Shard(0).Generation
	}
	apply(t, l, &Entry{Seal: &Seal{Epoch: l.Epoch + 1, Cuts: cuts, Changes: changes}})
	return l.Shard(0)
}

// apply applies e, and checks what must hold after any entry.
func apply(t *testing.T, l *Ledger, e *Entry) Effects {
	t.Helper()
	frozen := l.Freeze()
	before := codec.Append(nil, frozen)
	effects := l.Apply(e)
	if !bytes.Equal(codec.Append(nil, frozen), before) {
		t.Fatal("an entry changed a frozen state")
	}
	var sum bn254.G1Affine
	for _, s := range l.Shards {
		if s.InRoot() {
			deed, base := params.Deed(s.Lo, s.Hi), params.DeedBase(s.Shard)
			sum.Add(&sum, &s.Data).Add(&sum, base.ScalarMultiplication(&base, deed.BigInt(new(big.Int))))
		}
	}
	if sum.Bytes() != l.Root {
		t.Fatalf("epoch %d: the root is not the sum of the shards' commitments", l.Epoch)
	}
	for _, key := range []string{"", "c", "g", "m", "z"} {
		owners := slices.DeleteFunc(slices.Clone(l.Shards), func(s *Shard) bool { return !s.InRoot() || !s.Covers([]byte(key)) })
		if len(owners) != 1 {
			t.Fatalf("key %q has %d owners", key, len(owners))
		}
	}
	restored, err := Restore(params, codec.Append(nil, &l.State))
	if err != nil {
		t.Fatal(err)
	}
	for i, n := range l.Nodes {
		if n != nil && (!slices.Equal(n.Holds, restored.Nodes[i].Holds) || !slices.Equal(n.Cached, restored.Nodes[i].Cached)) {
			t.Fatalf("%v holds %v, but the shards say %v", n.ID, n.Holds, restored.Nodes[i].Holds)
		}
	}
	return effects
}

func TestFoundRefusesABadGenesis(t *testing.T) {
	for name, spoil := range map[string]func(*wire.Genesis){
		"a gap":           func(g *wire.Genesis) { g.Shards[1].Lo = []byte("n") },
		"a bounded end":   func(g *wire.Genesis) { g.Shards[1].Hi = []byte("z") },
		"no terms":        func(g *wire.Genesis) { g.Terms[1] = nil },
		"an unknown node": func(g *wire.Genesis) { g.Shards[0].Members[2] = 9 },
		"a shared domain": func(g *wire.Genesis) { g.Shards[0].Members[2] = 5 },
	} {
		g := genesis()
		spoil(g)
		if _, err := Found(params, g); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

func TestCutsAreTestedWhenApplied(t *testing.T) {
	reboot := func(p wire.Peer) func(*Ledger, *Cut) {
		return func(l *Ledger, _ *Cut) {
			l.Apply(&Entry{Registrations: []Registration{{p, wire.Hello{Boot: 7, Replaces: l.Node(p).Boot}}}})
		}
	}
	for name, spoil := range map[string]func(*Ledger, *Cut){
		"": func(*Ledger, *Cut) {},
		"a grant came first": func(l *Ledger, _ *Cut) {
			l.Apply(&Entry{Grants: []Grant{{Generation: 1, To: nodeBoot(1), Supporter: nodeBoot(2)}}})
		},
		"the backup restarted":     reboot(3),
		"the primary restarted":    reboot(1),
		"the primary's later boot": func(l *Ledger, c *Cut) { reboot(1)(l, c); c.Primary.BootCount++ },
		"another base":             func(_ *Ledger, c *Cut) { c.BaseSeq++ },
		"no progress":              func(_ *Ledger, c *Cut) { c.Head.Seq = 0 },
		"one attester":             func(_ *Ledger, c *Cut) { c.Backup = c.Primary },
		"an outsider":              func(_ *Ledger, c *Cut) { c.Backup = nodeBoot(4) },
		"two backups":              func(_ *Ledger, c *Cut) { c.Primary = nodeBoot(2) },
		"a split without a spare":  func(_ *Ledger, c *Cut) { c.Split = &Split{At: []byte("g"), Sums: sums(5)} },
	} {
		l := started(t)
		cut := nextCut(l)
		spoil(l, &cut)
		if got, want := seal(t, l, []Cut{cut}).Cut.Seq != 0, name == ""; got != want || l.Epoch != 1 {
			t.Errorf("%q: sealed = %v in epoch %d, want %v in epoch 1", name, got, l.Epoch, want)
		}
	}
}

func TestGrantsAreTestedWhenApplied(t *testing.T) {
	for name, spoil := range map[string]func(*Grant){
		"":                  func(*Grant) {},
		"an old generation": func(g *Grant) { g.Generation-- },
		"an old cut":        func(g *Grant) { g.Holds = wire.Position{} },
		"no second member":  func(g *Grant) { g.Supporter = g.To },
		"an outsider":       func(g *Grant) { g.To = nodeBoot(4) },
		"another boot":      func(g *Grant) { g.To.BootCount++ },
	} {
		l := started(t)
		g := Grant{Generation: 1, To: nodeBoot(2), Supporter: nodeBoot(3), Holds: seal(t, l, []Cut{nextCut(l)}).Cut}
		spoil(&g)
		apply(t, l, &Entry{Grants: []Grant{g}})
		if got, want := l.Shard(0).Generation == 2, name == ""; got != want {
			t.Errorf("%q: granted = %v, want %v", name, got, want)
		}
	}
}

func TestADelayedHelloDisplacesNobody(t *testing.T) {
	l := started(t)
	apply(t, l, &Entry{Registrations: []Registration{{1, wire.Hello{Boot: 7, Replaces: 100}}, {1, wire.Hello{Boot: 100}}}})
	if n := l.Node(1); n.Boot != 7 || n.BootCount != 2 {
		t.Errorf("got boot %d, count %d, want 7 and 2", n.Boot, n.BootCount)
	}
}

func TestEpochsMakeOneGrowingLog(t *testing.T) {
	l := started(t)
	var log rootlogtest.Memory
	for range 40 {
		if err := log.Add(l.Header()); err != nil {
			t.Fatal(err)
		}
		if want, _ := rootlog.Head(l.Epoch+1, log); l.Checkpoint() != want {
			t.Fatalf("epoch %d: got checkpoint %v, want %v", l.Epoch, l.Checkpoint(), want)
		}
		before := l.Head
		for _, epoch := range []uint64{l.Epoch, l.Epoch + 2} {
			if apply(t, l, &Entry{Seal: &Seal{Epoch: epoch}}); l.Epoch != before.Epoch {
				t.Fatalf("epoch %d followed %d", l.Epoch, before.Epoch)
			}
		}
		if seal(t, l, []Cut{nextCut(l)}); l.UnixMilli <= before.UnixMilli {
			t.Fatalf("the time went from %d to %d", before.UnixMilli, l.UnixMilli)
		}
	}
	want := []wire.Mark{{Seq: 72, Epoch: 36}, {Seq: 74, Epoch: 37}, {Seq: 76, Epoch: 38}, {Seq: 78, Epoch: 39}}
	if got := l.Shard(0).Earlier; !slices.Equal(got, want) {
		t.Errorf("earlier cuts = %v, want %v", got, want)
	}
}

func TestSplit(t *testing.T) {
	l := started(t)
	seal(t, l, nil, Change{Kind: ReserveSplit}, Change{Kind: CancelSplit}, Change{Kind: ReserveSplit}, Change{Kind: AddCache, Node: 4})
	for _, at := range []string{"", "m", "z", "g"} {
		cut := nextCut(l)
		cut.Split = &Split{Child: 2, At: []byte(at), Sums: sums(5)}
		if seal(t, l, []Cut{cut}); (l.Shard(2) != nil) != (at == "g") {
			t.Fatalf("a split at %q gave the child %+v", at, l.Shard(2))
		}
	}
	parent := l.Shard(0)
	want := parent.ShardState
	want.Shard, want.Lo, want.Hi, want.Data = 2, []byte("g"), []byte("m"), point(5)
	want.Cut, want.Earlier = wire.ChildPosition(parent.Cut, 2, 0), nil
	if got := l.Shard(2).ShardState; !reflect.DeepEqual(got, want) || parent.Generation != 3 || parent.SplitTo != 0 {
		t.Errorf("got child %+v of %+v, want %+v in generation 3", got, parent, want)
	}
	if seal(t, l, nil, Change{Kind: ReserveSplit}).SplitTo != 0 {
		t.Error("a split was reserved with no spare number")
	}
}

func TestANumberThatIsCalledOffGoesLastExceptInAnEarlierLog(t *testing.T) {
	for earlier, want := range map[bool][]uint32{false: {3, 2}, true: {2, 3}} {
		l := started(t)
		l.Spare = []uint32{2, 3}
		cancel := Change{Kind: CancelSplit, Generation: seal(t, l, nil, Change{Kind: ReserveSplit}).Generation}
		apply(t, l, &Entry{Seal: &Seal{Epoch: l.Epoch + 1, Changes: []Change{cancel}}, earlier: earlier})
		if !slices.Equal(l.Spare, want) {
			t.Errorf("earlier %t: the spare numbers are %v, want %v", earlier, l.Spare, want)
		}
	}
}

func TestMove(t *testing.T) {
	l := started(t)
	held := seal(t, l, []Cut{nextCut(l)}, Change{Kind: AddLearner, Node: 4}, Change{Kind: AddLearner, Node: 5}).Cut.Seq
	swap := func(out, in wire.Peer, seq uint64) Change {
		return Change{Kind: Swap, Node: out, Holders: []NodeBoot{nodeBoot(in)}, HoldsSeq: seq}
	}
	for name, change := range map[string]Change{
		"a learner that lags": swap(3, 4, held-1), "the primary": swap(1, 4, held),
		"a shared domain": swap(3, 5, held), "no learner": swap(3, 2, held),
	} {
		if s := seal(t, l, nil, change); s.Generation != 1 {
			t.Fatalf("%s: got members %v", name, s.Members)
		}
	}
	s := seal(t, l, []Cut{nextCut(l)}, swap(3, 4, held))
	if !slices.Equal(s.Holders(), []wire.Peer{1, 2, 4, 5, 3}) || s.Generation != 2 {
		t.Fatalf("got %+v, want node 4 a member and node 3 leaving", s)
	}
	left, formatFive := l.Epoch, release.Five
	release := Change{Kind: Release, Node: 3, Holders: []NodeBoot{nodeBoot(1), nodeBoot(4)}, HoldsSeq: s.Cut.Seq}
	for range window {
		if len(seal(t, l, nil, release).Leaving) == 0 {
			t.Fatalf("left in epoch %d and released in %d", left, l.Epoch)
		}
	}
	amend(t, l, wire.Amendment{Pin: []uint64{left}}, "")
	amend(t, l, wire.Amendment{Pin: []uint64{left - 1}}, "left the proof window")
	if !slices.Equal(l.Pins, []uint64{left}) {
		t.Fatalf("got the pins %v, want the one that was in the window", l.Pins)
	}
	// The leader judges the pin's copies. A log of format 5 must still replay as it ran.
	five := l.Freeze()
	five.Format, five.Epoch = formatFive, five.Epoch+window
	if five.outlived(s.Left[0]) {
		t.Fatal("in format 5 a pin does not keep a former holder")
	}
	early, alone := release, release
	early.HoldsSeq, alone.Holders = held, []NodeBoot{nodeBoot(1), nodeBoot(3)}
	if len(seal(t, l, nil, early, alone).Leaving) == 0 {
		t.Fatal("released before two members held a later cut (R12)")
	}
	if s := seal(t, l, nil, release); len(s.Leaving) != 0 || s.Generation != 2 {
		t.Errorf("got %+v, want node 3 released in the same generation", s)
	}
}

func TestHandBackNeedsTheNewestCut(t *testing.T) {
	l := started(t)
	seal(t, l, nil, Change{Kind: Prefer, Node: 2})
	back := Change{Kind: HandBack, Holders: []NodeBoot{nodeBoot(2)}}
	if s := seal(t, l, []Cut{nextCut(l)}, back); s.Primary != 1 {
		t.Fatal("a member without the cut became primary")
	}
	cut := nextCut(l)
	back.HoldsSeq = cut.Head.Seq
	if s := seal(t, l, []Cut{cut}, back); s.Primary != 2 || s.PrimaryBoot != l.Node(2).Boot || s.Generation != 2 {
		t.Errorf("got %+v, want node 2 primary in generation 2", s)
	}
}

func TestTheLeadOfBothHalvesChangesWithASplit(t *testing.T) {
	for _, holdsSplit := range []bool{false, true} {
		l := started(t)
		seal(t, l, nil, Change{Kind: ReserveSplit}, Change{Kind: AddLearner, Node: 4})
		cut := nextCut(l)
		cut.Split = &Split{Child: 2, At: []byte("g"), Sums: sums(5)}
		back, want := Change{Kind: HandBack, Holders: []NodeBoot{nodeBoot(2)}, HoldsSeq: cut.BaseSeq}, wire.Peer(1)
		if holdsSplit {
			back.HoldsSeq, want = cut.Head.Seq, 2
		}
		seal(t, l, []Cut{cut}, Change{Kind: Prefer, Node: 2}, back)
		for _, s := range []*Shard{l.Shard(0), l.Shard(2)} {
			if s.Primary != want || s.Generation != 2 || !slices.Equal(s.Holders(), []wire.Peer{2, 1, 3, 4}) {
				t.Errorf("got %+v, want %v primary in generation 2, with node 2 preferred", s, want)
			}
		}
	}
}

func FuzzEntry(f *testing.F) {
	cut := nextCut(started(f))
	cut.Split = &Split{Child: 2, At: []byte("g"), Sums: sums(5)}
	for kind := range Release + 1 {
		change := Change{Kind: kind, Generation: cut.Generation, Node: 3, Holders: []NodeBoot{nodeBoot(4)}}
		f.Add(codec.Append(nil, &Entry{Seal: &Seal{Epoch: 2, Cuts: []Cut{cut}, Changes: []Change{change}}}))
	}
	f.Add(codec.Append(nil, &Entry{Seal: &Seal{Epoch: 2, Cuts: []Cut{offeringCut(started(f), 0)}}}))
	f.Add(codec.Append(nil, &Entry{Amendment: wire.Amendment{Nodes: []wire.PeerInfo{{ID: 9}}, Pin: []uint64{1}}}))
	f.Add(codec.Append(nil, &Entry{Reliefs: []FirstCaches{{Caches: []wire.Peer{1, 4, 4, 99}}, {Shard: 1, Caches: []wire.Peer{4}}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var e Entry
		if codec.Decode(data, &e) == nil {
			l := started(t)
			seal(t, l, nil, Change{Kind: ReserveSplit}, Change{Kind: AddLearner, Node: 4})
			apply(t, l, &e)
		}
	})
}

func FuzzRestore(f *testing.F) {
	f.Add(codec.Append(nil, &started(f).State))
	f.Fuzz(func(t *testing.T, data []byte) {
		l, err := Restore(params, data)
		if err != nil {
			return
		}
		if data[0] == snapshotVersion && !bytes.Equal(codec.Append(nil, &l.State), data) {
			t.Error("a snapshot has two encodings")
		}
		l.Apply(&Entry{Seal: &Seal{Epoch: l.Epoch + 1, Changes: []Change{{Kind: ReserveSplit, Generation: 1}}}})
	})
}
