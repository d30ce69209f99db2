package sealer_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/verify"
)

// In the small registry, shard 0 has nodes 1, 2 and 3, and prefers node 1.

func (w *world) shard(number uint32) *ledger.Shard { return w.leader().State().Shard(number) }

// askInAJob lets time pass, and lets p ask other sealers. With ask it reaches none.
func askInAJob[T wire.Message](p *process, request wire.Message) (reply T) {
	p.Helper()
	var err error
	answered := false
	p.Go(func() { reply, err = wire.As[T](p.Answer(wire.Node(1), request)) }, func() { answered = true })
	if p.await("an answer", 10*time.Second, func() bool { return answered }); err != nil {
		p.Fatalf("%v: %+v: %v", p.ID, request, err)
	}
	return reply
}

// asker returns the first node that is up, if any is.
func (w *world) asker() wire.Peer {
	return w.nodes[max(0, slices.IndexFunc(w.nodes, func(n *standIn) bool { return !n.down }))].id
}

func ask[T wire.Message](p *process, request wire.Message) T {
	p.Helper()
	reply, err := wire.As[T](p.Answer(p.asker(), request))
	if err != nil {
		p.Fatalf("%v: %+v: %v", p.ID, request, err)
	}
	return reply
}

func (p *process) refuses(request wire.Message, want wire.FailureCode) {
	p.Helper()
	_, err := p.Answer(wire.Node(1), request)
	if f, ok := errors.AsType[*wire.Failure](err); !ok || f.Code != want {
		p.Errorf("%v: %T%+v: got %v, want failure code %d", p.ID, request, request, err, want)
	}
}

// servesHistory requires that p alone proves every root and the whole window.
func (p *process) servesHistory(pins ...uint64) {
	p.Helper()
	newest := p.sawRoot(ask[*wire.RootReply](p, &wire.RootRequest{Epoch: wire.NoEpoch}).SignedRoot)
	for epoch := range newest.Epoch + 1 {
		reply := ask[*wire.RootReply](p, &wire.RootRequest{Epoch: epoch, OldSize: epoch + 1, NewSize: newest.Epoch + 1})
		root := p.sawRoot(reply.SignedRoot)
		if err := verify.CheckConsistency(root.Checkpoint, newest.Checkpoint, reply.Consistency); err != nil || root.Epoch != epoch {
			p.Fatalf("%v: epoch %d: got epoch %d, %v", p.ID, epoch, root.Epoch, err)
		}
		age := newest.Time.Sub(root.Time)
		if p.anyClock {
			age -= age.Round(time.Hour)
		}
		if epoch < newest.Epoch && age <= 0 {
			p.Errorf("epoch %d is not older than epoch %d", epoch, newest.Epoch)
		}
		request := &wire.EpochRequest{Epoch: epoch, Shards: []uint32{0, 11, 1 << 30}, Key: []byte("00002x")}
		regular := newest.Epoch - epoch // Interim seals take no time.
		for _, interim := range p.State().Interims {
			if interim > epoch && interim <= newest.Epoch {
				regular--
			}
		}
		if regular > window && !slices.Contains(pins, epoch) {
			p.refuses(request, wire.TooOld)
			continue
		}
		got := ask[*wire.EpochReply](p, request)
		if len(got.Shards) != 2 || !got.Shards[1].Covers(request.Key) || p.sawRoot(got.SignedRoot).Epoch != epoch {
			p.Fatalf("%v: epoch %d: got %d shards, want shard 0 and the key's", p.ID, epoch, len(got.Shards))
		}
		p.checkShards(got.SignedRoot, got.Shards)
	}
}

func TestEpochsKeepTimeWhenBusyAndIdle(t *testing.T) {
	w := running(t, 3)
	for _, w.writing = range []bool{true, false} {
		w.seals(1)
		start, seq := w.Now(), w.shard(0).Cut.Seq
		w.seals(30)
		if drift := (w.Now() - start - 30*interval).Abs(); drift > 30*time.Millisecond {
			t.Errorf("writing %v: 30 epochs drifted by %v", w.writing, drift)
		}
		if got := w.shard(0).Cut.Seq - seq; w.writing && got < 29 || !w.writing && got > 1 {
			t.Errorf("writing %v: 30 epochs sealed %d batches", w.writing, got)
		}
	}
	for _, s := range w.genesis.Shards {
		if got := w.shard(s.Shard); got.Primary != s.Members[0] || got.Generation != 1 {
			t.Errorf("shard %d has primary %v in generation %d, want %v in 1", s.Shard, got.Primary, got.Generation, s.Members[0])
		}
	}
}

func TestOneSealerSuffices(t *testing.T) {
	w := running(t, 1)
	killAll(w.sealers...)
	startAll(w.sealers...)
	w.seals(3)
	w.sealers[0].servesHistory()
}

func TestShardWithoutQuorumIsCarriedForward(t *testing.T) {
	w := running(t, 3)
	w.nodes[1].down, w.nodes[2].down = true, true
	w.seals(2)
	before := w.shard(0)
	w.seals(4)
	if got := w.shard(0); got != before {
		t.Errorf("shard 0 went from %+v to %+v with one member", before.Cut, got.Cut)
	}
	status := askInAJob[*wire.Status](w.followers()[0], &wire.StatusRequest{})
	if got := status.Shards[0]; !slices.Equal(status.Down, []wire.Peer{2, 3}) || got.Healthy != 1 || !slices.Equal(got.Unhealthy, status.Down) || !got.Led || got.Writes != 7 {
		t.Errorf("status: down %v and shard 0 %+v, want nodes 2 and 3 down and the primary alone", status.Down, got)
	}
	w.gapAtMost(interval + 50*time.Millisecond)
}

func TestWrongAttestationsAreNeverSealed(t *testing.T) {
	for name, spoil := range map[string]func(*world, *wire.Attestation){
		"a flipped delta":       func(w *world, a *wire.Attestation) { a.Commitment = w.commitment(0, 1000, true) },
		"another shard's terms": func(w *world, a *wire.Attestation) { a.Terms = w.commitment(1, a.Head.Seq, true).Terms },
		"a wrong tag":           func(_ *world, a *wire.Attestation) { a.Terms[0] = a.Data },
		"too few terms":         func(_ *world, a *wire.Attestation) { a.Terms = a.Terms[:1] },
		"another chain":         func(_ *world, a *wire.Attestation) { a.Head.Hash[0]++ },
		"another base":          func(_ *world, a *wire.Attestation) { a.Base.Hash[0]++ },
		"an old generation":     func(_ *world, a *wire.Attestation) { a.Generation-- },
		"an unknown shard":      func(_ *world, a *wire.Attestation) { a.Shard = 1 << 30 },
	} {
		t.Run(name, func(t *testing.T) {
			w := running(t, 3)
			w.nodes[0].tamper = func(r *wire.Report) {
				if len(r.Attestations) > 0 && r.Attestations[0].Shard == 0 {
					spoil(w, &r.Attestations[0])
				}
			}
			w.seals(2)
			spoilt, sound := w.shard(0).Cut, w.shard(1).Cut
			w.seals(3)
			if w.shard(0).Cut != spoilt || w.shard(1).Cut == sound {
				t.Errorf("shard 0 went from %d to %d and shard 1 from %d to %d, want only shard 1 to move",
					spoilt.Seq, w.shard(0).Cut.Seq, sound.Seq, w.shard(1).Cut.Seq)
			}
		})
	}
}

func TestFailoverAndHandback(t *testing.T) {
	w := running(t, 3)
	w.nodes[0].down = true
	epoch := w.newest
	w.await("node 2 to hear of its grant", time.Second, func() bool { return w.nodes[1].shard(0).Primary == 2 })
	if w.newest != epoch {
		t.Errorf("the grant came with epoch %d, want it before the next seal", w.newest)
	}
	seq := w.shard(0).Cut.Seq
	w.seals(3)
	if got := w.shard(0).Cut.Seq; got < seq+2 {
		t.Errorf("the new primary sealed %d batches in three epochs", got-seq)
	}
	w.nodes[0].start()
	w.await("the handback", 5*interval, func() bool { s := w.nodes[0].shard(0); return s != nil && s.Primary == 1 })
	seq = w.shard(0).Cut.Seq
	if w.seals(2); w.shard(0).Cut.Seq == seq {
		t.Error("nothing was sealed after the handback")
	}
}

func TestOneComplainerSeizesNothing(t *testing.T) {
	w := running(t, 3)
	w.nodes[1].tamper = func(r *wire.Report) {
		s := w.nodes[1].shard(0)
		r.Complaints = slices.Repeat([]wire.Complaint{{Generation: s.Generation, Able: true, Holds: s.Cut}}, 2)
	}
	if w.seals(4); w.shard(0).Generation != 1 {
		t.Errorf("generation = %d, want 1", w.shard(0).Generation)
	}
}

func TestLookups(t *testing.T) {
	w := running(t, 3)
	p := w.followers()[0]
	p.Amend(wire.Amendment{Pin: []uint64{3}, Nodes: []wire.PeerInfo{{ID: 9, Addr: "new"}}})
	whole, err := ask[*wire.PackedMap](p, &wire.MapRequest{}).Unpack()
	if err != nil {
		t.Fatal(err)
	}
	if len(whole.Routes) != 4 || len(whole.Peers) != 4+3 {
		t.Errorf("the map has %d routes and %d peers, want 4 and 7", len(whole.Routes), len(whole.Peers))
	}
	w.seals(3 * window)
	if got := ask[*wire.Map](p, &wire.MapRequest{Since: whole.Version}); len(got.Routes) != 0 || len(got.Peers) != 1 {
		t.Errorf("the map changed by %+v, want the new node alone", got)
	}
	p.kill()
	p.start()
	w.seals(2)
	p.servesHistory(3)
	if all := ask[*wire.EpochReply](p, &wire.EpochRequest{Epoch: 3, All: true}); len(all.Shards) != 4 {
		t.Errorf("epoch 3 has %d shards, want 4", len(all.Shards))
	}
	p.refuses(&wire.EpochRequest{Epoch: w.newest + 1}, wire.TooNew)
	p.refuses(&wire.RootRequest{Epoch: w.newest + 1}, wire.TooNew)
	p.refuses(&wire.RootRequest{OldSize: 1, NewSize: 1 << 63}, wire.TooNew)
	p.refuses(&wire.RootRequest{OldSize: 3, NewSize: 2}, wire.Invalid)
	p.refuses(&wire.TableRequest{}, wire.Denied)
	// The window with its offbeats, the full table before it, the pin and its full table.
	if files, _ := p.fs().List(dataDir + "/tables"); len(files) > 2*window+2+3 {
		t.Errorf("%d tables are kept for a window of %d", len(files), window)
	}
}

type plannerFunc func(*ledger.State, *health.Tracker) []ledger.Change

func (f plannerFunc) Plan(s *ledger.State, h *health.Tracker) []ledger.Change { return f(s, h) }

func planned(t *testing.T, plan plannerFunc) *world {
	t.Parallel()
	w := newWorld(t, 3, 1)
	w.planner = sealer.Planner(plan)
	startAll(w.sealers...)
	return w
}

func TestPlannedSplit(t *testing.T) {
	w := planned(t, func(s *ledger.State, _ *health.Tracker) []ledger.Change {
		if s.Epoch != 4 {
			return nil
		}
		return []ledger.Change{{Kind: ledger.ReserveSplit, Shard: 1, Generation: s.Shard(1).Generation}}
	})
	w.seals(9)
	parent, child := w.shard(1), w.shard(4)
	if child == nil || !bytes.Equal(parent.Hi, child.Lo) || child.CutEpoch != parent.CutEpoch || child.Primary != parent.Primary {
		t.Fatalf("got parent %+v and child %+v, want both halves sealing", parent, child)
	}
	p := w.followers()[0]
	p.wipe()
	p.start()
	w.seals(3)
	for _, epoch := range []uint64{8, 3, 7} { // Old tables are read after new ones, and before.
		reply := ask[*wire.EpochReply](p, &wire.EpochRequest{Epoch: epoch, Key: child.Lo})
		w.checkShards(reply.SignedRoot, reply.Shards)
		if got := reply.Shards[0].Shard; (got == 4) != (epoch > 5) {
			t.Errorf("in epoch %d the child's first key was in shard %d", epoch, got)
		}
	}
}

func TestPlannedMove(t *testing.T) {
	w := planned(t, func(s *ledger.State, h *health.Tracker) []ledger.Change {
		shard := s.Shard(0)
		change := ledger.Change{Kind: ledger.AddLearner, Generation: shard.Generation, Node: 4}
		if nodeBoot, holds := h.Holds(s, 0, 4); holds && len(shard.Learners) > 0 {
			change.Kind, change.Node, change.Holders, change.HoldsSeq = ledger.Swap, 3, []ledger.NodeBoot{nodeBoot}, shard.Cut.Seq
		}
		return []ledger.Change{change}
	})
	w.seals(5)
	moved := w.shard(0)
	if !slices.Equal(moved.Members, []wire.Peer{1, 2, 4}) || !slices.Equal(moved.Leaving, []wire.Peer{3}) {
		t.Fatalf("members %v and leaving %v, want node 4 in place of node 3", moved.Members, moved.Leaving)
	}
	w.await("node 3 to be released", 2*window*interval, func() bool { return w.nodes[2].shard(0) == nil })
	if left := moved.Left[0].Epoch; w.newest <= left+window {
		t.Errorf("node 3 left in epoch %d and was released in %d, within the window", left, w.newest)
	}
}
