package replication

import (
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/liveness"
	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/shards"
)

// This file lets one backup give the other what a failed primary sent only to it, so that a failover needs no repair.

// A peer whose pulse is quietAfter late will send no more batches in time.
const quietAfter = 100 * time.Millisecond

// lastSealed has a backup's copy of the batches that were sealed a moment ago, for as long as a
// primary may be silent unnoticed. One that dies may have sent them to only one backup. The shard
// then has no quorum until the other has them, and a repair would take far longer than passing them on.
type lastSealed struct {
	batches [][]byte
	seq     uint64 // of the last of them
	until   time.Duration
	asked   uint64 // the first batch of the last gap that this node has asked to have filled
	// The other backup asks only once, and may have heard of the seal first.
	early struct {
		by         *peers.Peer
		seq, epoch uint64
	}
}

var lastSealedOf = shards.NewLocal[lastSealed]()

// answerResend sends p the batches after seq. If p knew of a later epoch, it gets those that it sealed when this node does too.
func (ls *Links) answerResend(s *shards.Shard, p *peers.Peer, seq, epoch uint64) {
	if early := &lastSealedOf(s).early; epoch > ls.session.Epoch() && !s.Leads() {
		early.by, early.seq, early.epoch = p, seq, epoch
	}
	ls.resend(s, p, seq)
}

// KeepSealed takes the batches that s has just retired.
func (ls *Links) KeepSealed(s *shards.Shard, batches [][]byte) {
	if k := lastSealedOf(s); s.Member() && !s.Leads() && !ls.shortOfMemory() {
		k.batches, k.seq, k.until = batches, s.Base().Seq, ls.env.Now()+liveness.Silence
	}
}

// ReviewSealed lets old batches go, and asks the other backup for those that a quiet
// primary owes, or that were sealed while this node was starting.
func (ls *Links) ReviewSealed(s *shards.Shard) {
	k, now, state := lastSealedOf(s), ls.env.Now(), s.State()
	if now >= k.until {
		k.batches = nil
	}
	if k.early.by != nil && ls.session.Epoch() >= k.early.epoch {
		ls.resendSealed(s, k.early.by, k.early.seq)
		k.early.by = nil
	}
	if !s.Listed() || !s.Member() || s.Base() == nil || s.Linked() || k.asked == s.Head().Seq+1 {
		return
	}
	quiet := func(id wire.Peer) bool {
		p := ls.peers.Get(id)
		return p != nil && p.Pulse.Boot != 0 && (p.Broken() || p.Unheard(now) > p.Pulse.Next+quietAfter)
	}
	if s.Active() && !slices.ContainsFunc(state.Members, quiet) {
		return
	}
	// The wait before a repair starts again, but only once for each gap, or it might never end.
	k.asked = s.Head().Seq + 1
	s.ExpectBatches()
	for _, id := range state.Members {
		if p := ls.peers.Get(id); p != nil && !quiet(id) {
			linkTo(p).out.Resends = append(linkTo(p).out.Resends, wire.Resend{Shard: s.Shard(), Seq: s.Base().Seq})
		}
	}
}

// resendSealed sends a member the sealed batches after seq that resend would not. They
// need no proofs, since the cut's hash vouches for them.
func (ls *Links) resendSealed(s *shards.Shard, p *peers.Peer, seq uint64) {
	if !slices.Contains(s.State().Members, p.ID) {
		return
	}
	k := lastSealedOf(s)
	for i, raw := range k.batches {
		if k.seq+uint64(i+1) > seq+uint64(len(k.batches)) {
			ls.sendBatch(p, s, &replica.Batch{Raw: raw})
		}
	}
	for _, batch := range s.After(seq) {
		if !s.Leads() && batch.Seq <= s.State().Cut.Seq {
			ls.sendBatch(p, s, batch)
		}
	}
}
