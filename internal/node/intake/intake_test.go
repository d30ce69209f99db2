package intake

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/signing"
	"github.com/shardroot/shardroot/internal/net/signing/signingtest"
	"github.com/shardroot/shardroot/internal/node/nodetest"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/sys/memory"
)

// A rig is an Intake on a node that has one shard. It stands in for the room and the schedule.
type rig struct {
	*nodetest.Node
	t     *testing.T
	in    *Intake
	shard *shards.Shard

	refusal       wire.Reason
	declines      bool
	unstoredBytes int64
	tookBytes     int
	appeals       []Appeal
	results       []wire.Result
}

func (r *rig) Refusal() wire.Reason            { return r.refusal }
func (r *rig) Declines(*shards.Shard) bool     { return r.declines }
func (r *rig) Took(_ *shards.Shard, bytes int) { r.tookBytes += bytes }
func (r *rig) TookPart(*shards.Shard)          {}

func (r *rig) decided(_ int, result wire.Result) { r.results = append(r.results, result) }

func newRig(t *testing.T, primary wire.Peer) *rig {
	checker, err := signing.NewChecker(signingtest.Authority(), 20<<20)
	if err != nil {
		t.Fatal(err)
	}
	r := &rig{Node: nodetest.New(t), t: t}
	r.shard = r.Serve(nodetest.State(0, primary))
	r.in = New(Config{
		Env: r.Env, Session: r.Session, Shards: r.Shards, Signatures: NewSignatures(r.Env, r.Session, r.Shards, checker, nil, nil),
		Allowance: NewAllowance(nodetest.Interval, 1, memory.Fixed(1<<30)), Room: r, Schedule: r,
		UnstoredBytes: func() int64 { return r.unstoredBytes },
		Appealed: func(a Appeal) bool {
			r.appeals = append(r.appeals, a)
			return true
		},
	})
	r.Writes = r.in
	return r
}

// signed returns one write, whose id names an epoch.
func (r *rig) signed(epoch uint64) []wire.Write {
	writes := []wire.Write{{ID: wire.RequestID{Epoch: epoch}, Key: []byte("k"), Value: []byte("v")}}
	signingtest.Signer(r.t, signingtest.All).Sign([]*wire.Write{&writes[0]})
	return writes
}

func (r *rig) submit(writes []wire.Write) {
	r.in.Submit(writes, r.decided)
	r.Run()
}

func TestAWriteIsTakenOrRefusedWithTheReason(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*rig, *wire.Write)
		want   wire.Reason
	}{
		"all is well":         {func(*rig, *wire.Write) {}, wire.NoReason},
		"it is forged":        {func(_ *rig, w *wire.Write) { w.Value = []byte("forged") }, wire.Forbidden},
		"it has no key":       {func(_ *rig, w *wire.Write) { w.Key = nil }, wire.BadInput},
		"there is no quorum":  {func(r *rig, _ *wire.Write) { r.shard.Quorum = false }, wire.NoQuorum},
		"seals have stopped":  {func(r *rig, _ *wire.Write) { r.Time += nodetest.Interval + sealSilence + time.Second }, wire.NoQuorum},
		"members lack room":   {func(r *rig, _ *wire.Write) { r.shard.Lack = wire.DiskFull }, wire.DiskFull},
		"the node is full":    {func(r *rig, _ *wire.Write) { r.refusal = wire.DiskFull }, wire.DiskFull},
		"the shard is large":  {func(r *rig, _ *wire.Write) { r.declines = true }, wire.MemoryFull},
		"the store is behind": {func(r *rig, _ *wire.Write) { r.unstoredBytes = 1 << 40 }, wire.Overloaded},
	} {
		r := newRig(t, nodetest.Self)
		writes := r.signed(1)
		test.change(r, &writes[0])
		r.submit(writes)
		if taken := r.shard.IntakeBytes() > 0; taken != (test.want == wire.NoReason) || r.tookBytes != r.shard.IntakeBytes() {
			t.Errorf("%s: the shard has %d bytes, and the schedule knows of %d", name, r.shard.IntakeBytes(), r.tookBytes)
		} else if !taken && (len(r.results) != 1 || r.results[0].Reason != test.want) {
			t.Errorf("%s: got %v, want a refusal for %v", name, r.results, test.want)
		}
	}
}

func TestR7AWriteWaitsForTheEpochOfItsID(t *testing.T) {
	r := newRig(t, nodetest.Self)
	if r.submit(r.signed(2)); r.shard.IntakeBytes() > 0 || len(r.results) > 0 {
		t.Fatalf("before its epoch the shard has %d bytes, and the answers are %v", r.shard.IntakeBytes(), r.results)
	}
	r.Seal()
	r.in.NewEpoch()
	r.in.AdmitReturned()
	if writes, _ := r.in.TakeTraffic(r.shard); r.shard.IntakeBytes() == 0 || writes != 1 || r.in.Taken() != 1 {
		t.Errorf("in its epoch the write was not taken and counted once; the answers are %v", r.results)
	}
}

func TestAWriteThatComesBackIsJudgedAgain(t *testing.T) {
	r := newRig(t, nodetest.Self)
	r.submit(r.signed(1))
	r.shard.SetState(new(nodetest.State(0, 2)), 1)
	if r.shard.Evict(); !r.in.Returned() {
		t.Fatal("the write has not come back")
	}
	if r.in.AdmitReturned(); len(r.results) != 1 || r.results[0].Reason != wire.NotPrimary {
		t.Errorf("got %v, want a refusal by a node that is not the primary", r.results)
	}
}

func TestAWriteThatIsTakenAgainIsStillOneWrite(t *testing.T) {
	r := newRig(t, nodetest.Self)
	r.submit(r.signed(1))
	r.shard.Evict()
	r.in.AdmitReturned()
	if writes, extraWeight := r.in.TakeTraffic(r.shard); writes != 1 || extraWeight != 1 {
		t.Errorf("got %d writes and an extra weight of %d, want 1 of each", writes, extraWeight)
	}
}

func TestAnAnswerWaitsForItsRelease(t *testing.T) {
	r := newRig(t, nodetest.Self)
	if r.in.Decide(replica.Ticket{Request: requestOf(nil, r.decided)}, wire.Result{Outcome: wire.Sealed}); len(r.results) > 0 {
		t.Fatal("the answer was given at once")
	}
	r.in.Release()
	r.in.Release()
	if sealed, _ := r.in.Answered(); len(r.results) != 1 || sealed != 1 {
		t.Errorf("got %v and a count of %d, want one answer", r.results, sealed)
	}
}

func TestABackupTakesOnlyAppeals(t *testing.T) {
	r := newRig(t, 2)
	r.submit(r.signed(1))
	r.in.Appeal(r.signed(1), r.decided)
	if r.Run(); len(r.results) != 1 || r.results[0].Reason != wire.NotPrimary || len(r.appeals) != 1 {
		t.Errorf("got the answers %v and %d appeals, want one refusal and one appeal", r.results, len(r.appeals))
	}
}

func TestR21WhatABackupPassesOnIsNotRefusedForOverload(t *testing.T) {
	r := newRig(t, nodetest.Self)
	r.in.allowance.OwnBytes = r.in.allowance.OwnLimit()
	if r.submit(r.signed(1)); r.shard.IntakeBytes() > 0 {
		t.Fatal("an overloaded node took a publisher's write")
	}
	r.in.OrderAppeal(2, r.signed(1)[0].AsPart(), 0)
	if r.Run(); r.shard.IntakeBytes() == 0 {
		t.Error("it did not take the backup's")
	}
}
