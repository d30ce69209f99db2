package replica

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

// A Step is a batch and what came of it. A base that was loaded or repaired is
// a Step without a batch.
type Step struct {
	wire.Position
	Batch wire.Batch
	Raw   []byte // the batch's encoding
	// Logged and Durable say that the step was queued for the WAL, and synced.
	Logged, Durable bool
	Computed

	from        wire.Peer // who sent it; zero if it came from this node
	attested    bool
	linkedEpoch uint64
	linkedAt    time.Duration
	waiters     []waiter
}

// Computed is the result of applying a batch to the state before it.
type Computed struct {
	Version *store.Version
	wire.Commitment
	Slice   *commitment.Slice // the shard's opening key; on a new base only
	Applied []bool            // for each write, whether its condition held
	Child   *Computed         // the upper half, after a split
}

func (s *Step) computed() bool { return s.Version != nil }

// Parse decodes a batch from a peer, or from the WAL if from is zero, and
// checks each write's checksum.
func Parse(raw []byte, from wire.Peer) (*Step, error) {
	s := &Step{Raw: raw, from: from, Logged: from == 0, Durable: from == 0}
	if err := codec.Decode(raw, &s.Batch); err != nil {
		return nil, fmt.Errorf("batch: %w", err)
	}
	for i := range s.Batch.Writes {
		if err := s.Batch.Writes[i].Validate(); err != nil {
			return nil, fmt.Errorf("shard %d, batch %d, write %d: %w", s.Batch.Shard, s.Batch.Seq, i, err)
		}
	}
	s.Position = wire.Position{Seq: s.Batch.Seq, Hash: sha256.Sum256(raw)}
	return s, nil
}

func (s *Step) follows(parent *Step) bool {
	return s.Seq == parent.Seq+1 && s.Batch.Previous == parent.Hash
}
