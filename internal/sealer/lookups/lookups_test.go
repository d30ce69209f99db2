package lookups_test

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/chronicle"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/ledger/ledgertest"
	"github.com/shardroot/shardroot/internal/sealer/lookups"
	"github.com/shardroot/shardroot/internal/sealer/view/viewtest"
	"github.com/shardroot/shardroot/internal/sys/machine/machinetest"
	"github.com/shardroot/shardroot/internal/sys/memory"
)

const epochs, cached, epochBytes = 12, 4, 1 << 20

// serving returns a follower's Service that has shown some epochs. Its chronicle is empty.
func serving(t *testing.T) (*lookups.Service, *lookups.Present, *machinetest.Env) {
	return servingWithin(t, nil)
}

func servingWithin(t *testing.T, a *memory.Account) (*lookups.Service, *lookups.Present, *machinetest.Env) {
	r, env := ledgertest.New(t), new(machinetest.Env)
	roots, err := chronicle.OpenRoots(vfs.NewMem(), "roots", r.NewestKey)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = roots.Close() })
	s := lookups.New(env, lookups.Config{
		Self: wire.Sealer(1), Roots: roots, CacheEpochs: func([]*ledger.Shard) int { return cached },
		Memory: a.Open("", 0, math.MaxInt64), EpochBytes: func([]*ledger.Shard) int64 { return epochBytes },
	})
	p := &lookups.Present{Leader: wire.Sealer(2)}
	for range epochs {
		p.Shown = viewtest.Seal(t, r)
		s.Remember(p.Shown)
	}
	p.State = p.Shown.State
	return s, p, env
}

func failsWith(err error, code wire.FailureCode) bool {
	failure, ok := errors.AsType[*wire.Failure](err)
	return ok && failure.Code == code
}

func TestAnEpochIsAnsweredFromABoundedCacheOrRefusedWithItsReason(t *testing.T) {
	s, p, _ := serving(t)
	ask := func(epoch uint64) (*wire.EpochReply, error) {
		return wire.As[*wire.EpochReply](s.Answer(p, wire.Node(1), &wire.EpochRequest{Epoch: epoch, Key: []byte("n"), Shards: []uint32{7, 1 << 30}}))
	}
	if reply, err := ask(epochs - cached + 1); err != nil || len(reply.Shards) != 1 || reply.Shards[0].Shard != 1 {
		t.Errorf("a cached epoch gives %+v, %v, want the key's shard alone", reply, err)
	}
	if _, err := ask(epochs - cached); !errors.Is(err, chronicle.ErrMissing) {
		t.Errorf("an epoch beyond the cache gives %v, want a miss of the chronicle", err)
	}
	for epoch, code := range map[uint64]wire.FailureCode{1: wire.TooOld, epochs + 1: wire.TooNew} {
		if _, err := ask(epoch); !failsWith(err, code) {
			t.Errorf("epoch %d gives %v, want code %v", epoch, err, code)
		}
	}
}

func TestPastEpochsGiveWayWhenTheProcessIsShort(t *testing.T) {
	a := memory.NewAccount(100 * epochBytes)
	s, _, _ := servingWithin(t, a)
	for _, step := range []struct{ roomBytes, want int64 }{{0, cached}, {-epochBytes / 2, cached - 1}, {-100 * epochBytes, 2}} {
		a.Settle(step.roomBytes)
		s.Trim()
		oldest := uint64(epochs - step.want + 1)
		if held := a.Claims()[0].Held(); held != step.want*epochBytes || s.Cached(oldest-1) != nil {
			t.Errorf("with room for %d bytes it is charged %d, want %d epochs", step.roomBytes, held, step.want)
		}
	}
	if s.Cached(epochs) == nil {
		t.Error("the newest epoch has gone")
	}
}

func TestAFollowerPassesOnOnlyWhatANodeMayAskTheLeader(t *testing.T) {
	s, p, env := serving(t)
	var asked []wire.Peer
	env.Answer = func(to wire.Peer, _ wire.Message) (wire.Message, error) {
		asked = append(asked, to)
		return new(wire.Status), nil
	}
	if _, err := s.Status(p, wire.Sealer(3), new(wire.StatusRequest)); !failsWith(err, wire.Unavailable) {
		t.Errorf("a sealer's question gives %v", err)
	}
	if _, err := s.Answer(p, wire.Node(1), &wire.ExpendableRequest{}); !failsWith(err, wire.Denied) {
		t.Errorf("a sealer's question from a node gives %v", err)
	}
	if _, err := s.Status(p, wire.Node(1), new(wire.StatusRequest)); err != nil || !slices.Equal(asked, []wire.Peer{p.Leader}) {
		t.Errorf("it has asked %v, with %v, want the leader once", asked, err)
	}
}

func TestNodesAndArchivesAreToldTheSameLaterHolders(t *testing.T) {
	s, p, _ := serving(t)
	moved, now := *p.State.Shard(0), *p.State
	moved.Members, moved.Leaving = []wire.Peer{4, 2, 3}, []wire.Peer{1}
	now.Shards = slices.Concat([]*ledger.Shard{&moved}, now.Shards[1:])
	p.State = &now
	forNode, err := wire.As[*wire.EpochReply](s.Answer(p, wire.Node(5), &wire.EpochRequest{Epoch: epochs, Shards: []uint32{0}}))
	if err != nil {
		t.Fatal(err)
	}
	forArchive, err := wire.As[*wire.Cuts](s.Answer(p, wire.Archive(1), &wire.CutsRequest{Epoch: epochs}))
	if err != nil {
		t.Fatal(err)
	}
	for asker, got := range map[string]wire.SealedShard{"a node": forNode.Shards[0], "an archive": forArchive.Shards[0]} {
		if !slices.Equal(got.Members, []wire.Peer{1, 2, 3}) || !slices.Equal(got.Leaving, []wire.Peer{4}) {
			t.Errorf("%s is told the members %v and then %v, want the epoch's members and then node 4", asker, got.Members, got.Leaving)
		}
	}
	if len(forArchive.Peers) != 4 || len(s.Cached(epochs).Shards[0].Leaving) != 0 {
		t.Errorf("an archive gets %d addresses, want 4, and the cached epoch unchanged", len(forArchive.Peers))
	}
}

func TestAPartOfTheMapNamesTheOwnerOfAKeyEvenBeforeItsEpochIsShown(t *testing.T) {
	s, p, _ := serving(t)
	wantPart := func(key string, shard uint32, peers ...wire.Peer) {
		t.Helper()
		m, err := wire.As[*wire.Map](s.Answer(p, wire.Node(1), &wire.MapRequest{Keys: [][]byte{[]byte(key)}, Peers: []wire.Peer{4, 99}}))
		if err != nil {
			t.Fatal(err)
		}
		var got []wire.Peer
		for _, info := range m.Peers {
			got = append(got, info.ID)
		}
		if len(m.Routes) != 1 || m.Routes[0].Shard != shard || !slices.Equal(got, peers) {
			t.Errorf("key %q: got the routes %+v and the peers %v, want shard %d and %v", key, m.Routes, got, shard, peers)
		}
	}
	wantPart("", 0, 1, 2, 3, 4)
	left, right, now := *p.State.Shard(0), *p.State.Shard(0), *p.State
	left.Hi, right.Lo, right.Shard, right.Members = []byte("b"), []byte("b"), uint32(len(now.Shards)), []wire.Peer{2, 3, 4}
	now.Shards = slices.Concat([]*ledger.Shard{&left}, now.Shards[1:], []*ledger.Shard{&right})
	p.State = &now
	wantPart("a", 0, 1, 2, 3, 4)
	wantPart("b", right.Shard, 2, 3, 4)
	if _, err := s.Answer(p, wire.Node(1), &wire.MapRequest{Keys: make([][]byte, 1000)}); !failsWith(err, wire.Invalid) {
		t.Errorf("a request for a thousand keys gives %v", err)
	}
}

// After a power cut, readers' questions had each sealer of a large registry read the whole window back to back.
func TestReadersCauseOnlyTheirShareOfLoads(t *testing.T) {
	s, p, env := serving(t)
	ask := func(r wire.EpochRequest) error {
		_, err := s.Answer(p, wire.Node(1), &r)
		return err
	}
	cold := wire.EpochRequest{Epoch: epochs - cached, Key: []byte("n")}
	for loads := 0; !failsWith(ask(cold), wire.Unavailable); loads++ {
		if loads > 100_000 {
			t.Fatal("readers caused loads without end, though no time passed")
		}
	}
	if err := ask(wire.EpochRequest{Epoch: epochs, Key: cold.Key}); err != nil {
		t.Errorf("a reader of a cached epoch gets %v", err)
	}
	if err := ask(wire.EpochRequest{Epoch: cold.Epoch, Shards: []uint32{0}}); !errors.Is(err, chronicle.ErrMissing) {
		t.Errorf("a replica gets %v, want the chronicle to be read", err)
	}
	env.Time += time.Second
	if err := ask(cold); !errors.Is(err, chronicle.ErrMissing) {
		t.Errorf("a second later a reader gets %v, want the chronicle to be read", err)
	}
}
