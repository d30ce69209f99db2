package keyshare

import (
	"errors"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/crypto/setup"
	"github.com/shardroot/shardroot/internal/format/wire"
)

const (
	sealers = 3
	nodes   = 6
	shards  = 12
)

// A world has processes that call each other directly. The first sealer has the key.
type world struct {
	holders map[wire.Peer]*Holder
	folders map[wire.Peer]*setup.Folder

	mu       sync.Mutex
	refusals map[wire.Peer]error
	asked    map[wire.Peer]int
	toNodes  int // pieces that sealers gave to nodes
}

func membersOf(shard int) []wire.Peer {
	return []wire.Peer{wire.Node(shard%nodes + 1), wire.Node((shard+1)%nodes + 1), wire.Node((shard+2)%nodes + 1)}
}

func newWorld(t *testing.T) *world {
	t.Helper()
	shape, err := scheme.ShapeFor(shards, 4)
	if err != nil {
		t.Fatal(err)
	}
	disk := vfs.NewMem()
	manifest, err := setup.Generate(t.Context(), disk, wire.Sealer(1).String(), scheme.Params{Shape: shape}, nil)
	if err != nil {
		t.Fatal(err)
	}
	w := &world{holders: map[wire.Peer]*Holder{}, folders: map[wire.Peer]*setup.Folder{}, refusals: map[wire.Peer]error{}, asked: map[wire.Peer]int{}}
	var peers []wire.PeerInfo
	for i := range sealers {
		peers = append(peers, wire.PeerInfo{ID: wire.Sealer(i + 1)})
	}
	for i := range nodes {
		peers = append(peers, wire.PeerInfo{ID: wire.Node(i + 1)})
	}
	notice, hash := &wire.Notice{}, manifest.Hash()
	for shard := range shards {
		notice.Shards = append(notice.Shards, wire.SealedShard{ShardState: wire.ShardState{Shard: uint32(shard), Members: membersOf(shard)}})
	}
	for _, p := range peers {
		h := NewHolder(p.ID, func(to wire.Peer, m wire.Message) (wire.Message, error) { return w.call(p.ID, to, m) }, slog.New(slog.DiscardHandler))
		h.Learn(peers)
		h.Notice(notice)
		w.holders[p.ID] = h
	}
	for _, p := range peers {
		if w.folders[p.ID], err = w.holders[p.ID].Open(t.Context(), disk, p.ID.String(), hash[:]); err != nil {
			t.Fatal(err)
		}
	}
	clear(w.asked)
	return w
}

func (w *world) call(from, to wire.Peer, request wire.Message) (wire.Message, error) {
	w.mu.Lock()
	w.asked[to]++
	refusal := w.refusals[to]
	w.mu.Unlock()
	if refusal != nil {
		return nil, refusal
	}
	reply, err := w.holders[to].Answer(from, request)
	if _, slice := request.(*wire.SliceRequest); slice && err == nil && to.IsSealer() && !from.IsSealer() {
		w.mu.Lock()
		w.toNodes++
		w.mu.Unlock()
	}
	return reply, err
}

// fetchAll has every member that is up fetch all its slices at once.
func (w *world) fetchAll(t *testing.T) {
	t.Helper()
	var all sync.WaitGroup
	for shard := range shards {
		for _, member := range membersOf(shard) {
			if w.refusals[member] != nil {
				continue
			}
			all.Go(func() {
				if _, err := w.folders[member].Slice(uint32(shard)); err != nil {
					t.Errorf("%v: %v", member, err)
				}
			})
		}
	}
	all.Wait()
}

func TestSealersSendEachSliceOnceThoughOnlyOneHasTheKey(t *testing.T) {
	w := newWorld(t)
	if w.fetchAll(t); w.toNodes != shards {
		t.Errorf("the sealers sent nodes %d slices, want %d", w.toNodes, shards)
	}
}

func TestDeadPeersArePassedOver(t *testing.T) {
	w := newWorld(t)
	w.refusals[wire.Node(1)], w.refusals[wire.Sealer(2)] = errors.New("no route"), errors.New("no route")
	w.fetchAll(t)
}

func TestNodeFetchesNoSliceThatItDoesNotHoldForAnother(t *testing.T) {
	w := newWorld(t)
	outsider := wire.Node(nodes)
	for _, member := range membersOf(0) {
		if _, err := w.holders[outsider].Answer(member, &wire.SliceRequest{Shard: 0}); err == nil || len(w.asked) > 0 {
			t.Errorf("%v got %v after calls to %v, want a refusal and no call", member, err, w.asked)
		}
	}
}

func TestBusySealerIsAskedLessAndLessAndNoOtherIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const busyFor, notHeld = time.Minute, 3
		w := newWorld(t)
		for i := range sealers {
			w.refusals[wire.Sealer(i+1)] = &wire.Failure{Code: wire.Busy}
		}
		h := w.holders[wire.Node(1)]
		for began := time.Now(); time.Since(began) < busyFor; time.Sleep(10 * time.Millisecond) {
			if _, err := h.Piece(notHeld, 0); !isBusy(err) {
				t.Fatalf("got %v, want the sealer's refusal", err)
			}
		}
		for sealer, calls := range w.asked {
			if len(w.asked) != 1 || calls > 40 {
				t.Errorf("%v was one of %d that were asked, %d times; want one, at most 40 times", sealer, len(w.asked), calls)
			}
		}
		clear(w.refusals)
		time.Sleep(maxBackoff)
		if _, err := h.Piece(notHeld, 0); err != nil {
			t.Errorf("after the back-off: %v", err)
		}
	})
}
