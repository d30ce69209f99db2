package replica

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"time"
	"unsafe"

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
	Evidence Evidence

	// least and greatest bound the keys of a parsed batch, or are where it splits.
	least, greatest []byte
	vetted          bool      // it has passed R17, or this node closed it
	from            wire.Peer // who sent it; zero if it came from this node
	attested        bool
	linkedEpoch     uint64
	linkedAt        time.Duration
	waiters         []waiter
}

// Evidence is what a replica knows of who made a batch's writes. It is not logged,
// so a batch from the WAL has none until the primary sends it again.
type Evidence struct {
	// Proofs has one for each write, on the primary, which sends them to the backups.
	Proofs     []wire.WriteProof
	ProofBytes int
	// Checked says that a backup has followed the proofs, and Fault what it found wrong.
	Checked bool
	Fault   error
	Signers []*wire.Signer // with Checked and no Fault, each of the writes' signers once
}

// Computed is the result of applying a batch to the state before it.
type Computed struct {
	Version *store.Version
	wire.Commitment
	Slice   *commitment.Slice // the shard's opening key; on a new base only
	Applied []bool            // for each write, whether its condition held
	Child   *Computed         // the upper half, after a split
}

// DecodedWriteBytes is what a Step holds for each write, beside its encoding.
const DecodedWriteBytes = int64(unsafe.Sizeof(wire.Write{}))

// MemoryBytes returns what the step's batch takes, encoded and decoded.
func (s *Step) MemoryBytes() int64 {
	return int64(len(s.Raw)) + int64(len(s.Batch.Writes))*DecodedWriteBytes
}

func (s *Step) computed() bool { return s.Version != nil }

// Parse decodes a batch from a peer, or from the WAL if from is zero, and hashes
// its writes. It may be called off the loop.
func Parse(raw []byte, from wire.Peer) (*Step, error) {
	s := &Step{Raw: raw, from: from, Logged: from == 0, Durable: from == 0}
	b := &s.Batch
	if err := codec.Decode(raw, b); err != nil {
		return nil, fmt.Errorf("batch: %w", err)
	}
	if (b.SplitTo == 0) != (len(b.SplitAt) == 0) || (b.SplitTo == 0) == (len(b.Writes) == 0) || len(b.SplitAt) > wire.MaxKeyBytes {
		return nil, fmt.Errorf("shard %d, batch %d: it must have either writes or a split", b.Shard, b.Seq)
	}
	s.least, s.greatest = b.SplitAt, b.SplitAt
	for i := range b.Writes {
		w := &b.Writes[i]
		if err := w.Validate(); err != nil {
			return nil, fmt.Errorf("shard %d, batch %d, write %d: %w", b.Shard, b.Seq, i, err)
		}
		w.Hash()
		if i == 0 || bytes.Compare(w.Key, s.least) < 0 {
			s.least = w.Key
		}
		if bytes.Compare(w.Key, s.greatest) > 0 {
			s.greatest = w.Key
		}
	}
	s.Position = wire.Position{Seq: b.Seq, Hash: sha256.Sum256(raw)}
	return s, nil
}

// adopt takes from the primary's copy of a batch what s, an earlier copy, lacks. So
// neither a restart nor a member that passes the batch on first can keep s from
// being attested. What was found wrong with another member's proofs is dropped even if
// the primary sends none, since it would now be held against the primary.
func (s *Step) adopt(primarys *Step) {
	if s.from != 0 && s.from != primarys.from {
		s.from, s.Evidence = primarys.from, Evidence{}
	}
	if primarys.Evidence.Checked {
		s.Evidence = primarys.Evidence
	}
}

func (s *Step) follows(parent *Step) bool {
	return s.Seq == parent.Seq+1 && s.Batch.Previous == parent.Hash
}
