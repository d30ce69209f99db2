package chronicler

import (
	"fmt"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/chronicle"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file has a sealer that is sent a snapshot fetch the sender's chronicle first. So every disk
// that has the log also has the old roots and shard tables, and one such disk is enough (R14).

// Inherit fetches the epochs from first up to a snapshot's from its sender, and reports whether it could start to.
// done is then given the whole snapshot, or nil if the sender has failed to give something.
func (c *Chronicler) Inherit(from wire.Peer, snapshot []byte, shown *ledger.Abridged, first uint64, done func(whole []byte)) (started bool) {
	if c.filling || c.writing {
		return false
	}
	state := &shown.State
	var err error
	r := &round{Chronicler: c, state: state, due: state.Epoch, peers: []wire.Peer{from}}
	var whole bool
	c.filling, c.writing, c.writingSince = true, true, c.env.Now()
	c.env.Go(machine.Urgent, func() {
		if whole, err = r.fetchChronicle(first); whole && shown.Revocations > 0 {
			snapshot = shown.Unabridge(func(m wire.Message) (wire.Message, error) { return c.env.Call(from, m) })
		}
	}, func() {
		switch c.filling, c.writing = false, false; {
		case err != nil:
			c.env.Fail(fmt.Errorf("sealer chronicle: %w", err)) // R13
		case whole:
			done(snapshot)
		default:
			done(nil)
		}
	})
	return true
}

// fetchChronicle reports whether this sealer now has all that the round's one peer does, from an epoch on.
func (r *round) fetchChronicle(first uint64) (whole bool, _ error) {
	if r.fetchRoots(r.peers[0], r.state.Epoch, r.state.Epoch+1)(r.state.Epoch) == nil {
		return false, nil // The peer is still writing.
	}
	for block := first / chronicle.BlockEpochs; block <= r.state.Epoch/chronicle.BlockEpochs; block = r.blockAfter(block) {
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
