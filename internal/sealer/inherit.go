package sealer

import (
	"fmt"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/chronicle"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file has a sealer that is sent a snapshot fetch the sender's chronicle first. So every disk
// that has the log also has the old roots and shard tables, and one such disk is enough (R14).

// inherit is a consensus.Inheritor.
func (s *Sealer) inherit(from wire.Peer, snapshot []byte, done func(whole []byte)) (needed, started bool) {
	shown, err := ledger.ReadSnapshot(snapshot)
	state := &shown.State
	if err == nil {
		_, err = s.amendments.FollowKey(state)
	}
	var first uint64 // that this sealer has missed
	if s.ledger != nil {
		first = s.ledger.Epoch + 1
	}
	// Restore reports what is damaged.
	if err != nil || first >= state.Epoch && shown.Revocations == 0 {
		return false, false
	} else if s.filling || s.writing {
		return true, false
	}
	r := &round{Sealer: s, state: state, due: state.Epoch, peers: []wire.Peer{from}}
	var whole bool
	s.filling, s.writing, s.writingSince = true, true, s.env.Now()
	s.env.Go(machine.Urgent, func() {
		if whole, err = r.fetchChronicle(first); whole && shown.Revocations > 0 {
			snapshot = shown.Unabridge(func(m wire.Message) (wire.Message, error) { return s.env.Call(from, m) })
		}
	}, func() {
		switch s.filling, s.writing = false, false; {
		case err != nil:
			s.env.Fail(fmt.Errorf("sealer chronicle: %w", err)) // R13
		case whole:
			done(snapshot)
		default:
			done(nil)
		}
	})
	return true, true
}

// fetchChronicle reports whether this sealer now has all that the round's one peer does, from an epoch on.
func (r *round) fetchChronicle(first uint64) (whole bool, _ error) {
	if r.fetchRoots(r.peers[0], r.state.Epoch, r.state.Epoch+1)(r.state.Epoch) == nil {
		return false, nil // The peer is still writing.
	}
	for block := first / chronicle.BlockEpochs; block <= r.state.Epoch/chronicle.BlockEpochs; block++ {
		if _, err := r.fillBlock(block); err != nil || len(r.failed) > 0 {
			return false, err
		}
	}
	for _, epoch := range r.tables.Missing(r.state) {
		if _, _, err := r.fillTable(epoch); err != nil || len(r.failed) > 0 {
			return false, err
		}
	}
	return true, r.roots.Sync()
}
