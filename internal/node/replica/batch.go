package replica

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"time"
	"unsafe"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

// A Batch is a batch's body and what came of it. A base that was loaded or repaired is
// a Batch without a body.
type Batch struct {
	wire.Position
	Body wire.Batch
	Raw  []byte // the batch's encoding
	// Logged and Durable say that the batch was queued for the WAL, and synced.
	Logged, Durable bool
	Computed
	Evidence Evidence
	// Promise came with the batch. If it is FromDiff, StateDiffAt is when the later of its state diffs came.
	Promise     wire.Promise
	StateDiffAt time.Duration

	// least and greatest bound the keys of a parsed batch's writes, or are where it splits.
	least, greatest []byte
	vetted          bool      // it has passed R17, or this node closed it
	from            wire.Peer // who sent it; zero if it came from this node
	attested        bool
	timed           bool // its primary has noted how long it took
	linkedEpoch     uint64
	linkedAt        time.Duration
	waiters         []waiter
	awaited         writeIndex // while it has waiters
	partWaiters     []partWaiter
	// failed is what the WAL has of its Outcomes, and outcomesLogged says that this boot has seen to that.
	failed         []uint32
	outcomesLogged bool
}

// Evidence is what a replica knows of who made a batch's writes. It is not logged,
// so a batch from the WAL has none until the primary sends it again.
type Evidence struct {
	// Proofs has one for each write and then each part, on the primary, which sends them to the backups.
	Proofs     wire.PackedProofs
	ProofBytes int
	// Checked says that a backup has followed the proofs, and Fault what it found wrong.
	Checked bool
	Fault   error
	Signers []*wire.Signer // with Checked and no Fault, each of the writes' signers once
	// PartSigners, with those, has the signer of each part.
	PartSigners []*wire.Signer
	// Deadline, with those, is the earliest that any of their signatures has, or zero.
	Deadline uint64
}

// EarliestDeadline returns the Deadline of some proofs.
func EarliestDeadline(proofs *wire.PackedProofs) (earliest uint64) {
	for _, run := range proofs.Runs {
		if d := run.Group.Deadline; d != 0 && (earliest == 0 || d < earliest) {
			earliest = d
		}
	}
	return earliest
}

// Computed is the result of applying a batch to the state before it.
type Computed struct {
	Version *store.Version
	wire.Commitment
	Slice    *commitment.Slice // the shard's opening key; on a new base only
	Applied  []bool            // for each write, whether its condition held
	Met      []bool            // for each part, whether its conditions did
	Effects  []wire.Txn        // the parts as a commit batch applies them, with their versions (H2)
	Favoured int               // how many of those get pages of their own
	Offers   *wire.Offers      // for the parts, unless this replica had no use for them
	// Trial is of the parts, for the commit batch. Guess, with Offers, is that batch's result if it takes them all.
	Trial    *store.Trial
	Guess    *Computed
	Child    *Computed         // the upper half, after a split
	Absorbed *commitment.Point // of a merge: the commitment of its records, in the shard that they come from
	// FromDiff says that it rests on the word of the two other members, and may not be attested (R20).
	FromDiff bool
}

// DecodedWriteBytes is what a Batch holds for each write, beside its encoding.
const DecodedWriteBytes = int64(unsafe.Sizeof(wire.Write{}))

// A part takes decodedPartBytes, with its offer, and decodedOpBytes for each operation.
const (
	decodedPartBytes = int64(unsafe.Sizeof(wire.Txn{}) + unsafe.Sizeof(wire.Offer{}))
	decodedOpBytes   = int64(unsafe.Sizeof(wire.Op{}) + unsafe.Sizeof(wire.Hash{}))
)

// versionBytes is about what a computed batch holds for the version of a write, which shares its value.
const versionBytes = 160

// BatchOverheadBytes is about what the smallest batch takes, with its version and its commitment.
// With thousands of shards, most writes are a batch of their own.
const BatchOverheadBytes = 1536

// MemoryBytes returns what the batch takes: encoded, decoded and computed.
func (b *Batch) MemoryBytes() int64 {
	bytes, parts := BatchOverheadBytes+int64(len(b.Raw))+int64(len(b.Body.Writes()))*DecodedWriteBytes, b.Body.Parts()
	for i := range parts {
		bytes += decodedPartBytes + int64(len(parts[i].Ops))*decodedOpBytes
	}
	if b.Body.Date() != 0 {
		bytes += int64(len(b.Body.Writes())) * versionBytes
	}
	if len(parts) > 0 && len(b.Body.Action.(*wire.Requests).Kept) > 0 {
		bytes += int64(len(parts)) * (decodedPartBytes + 2*decodedOpBytes) // about what the Effects take
	}
	return bytes
}

// Requests returns how many writes and parts the batch has. Each has a proof.
func (b *Batch) Requests() int { return len(b.Body.Writes()) + len(b.Body.Parts()) }

// An operation in the shard is tried and then taken, and costs as much as two plain writes.
// Every operation of the transaction is sent, parsed, hashed and logged, and othersPerWrite cost as much as one.
const writesPerOwn, othersPerWrite = 2, 16

// MaxTxnWork is the most that all the parts of one transaction make.
const MaxTxnWork = wire.MaxTxnKeys * (writesPerOwn + wire.MaxTxnKeys/othersPerWrite)

// WorkOf returns about how many plain writes take as long as a part.
func WorkOf(part *wire.Txn) int { return writesPerOwn*len(part.Own()) + len(part.Ops)/othersPerWrite }

// Work returns about how many plain writes take as long as the batch, with its commit batch if it gets one.
func (b *Batch) Work() int {
	work, parts := len(b.Body.Writes()), b.Body.Parts()
	for i := range parts {
		work += WorkOf(&parts[i])
	}
	return work
}

// Plain reports whether the batch has writes alone, and no date to keep.
func (b *Batch) Plain() bool {
	return len(b.Body.Writes()) > 0 && len(b.Body.Parts()) == 0 && b.Body.Date() == 0
}

// PlainBytes returns about how much of the batch's encoding is not parts.
func (b *Batch) PlainBytes() (bytes int) {
	if len(b.Body.Parts()) == 0 {
		return len(b.Raw)
	}
	for _, w := range b.Body.Writes() {
		bytes += w.Size()
	}
	return bytes
}

// LinkedAt returns when the batch first joined its chain.
func (b *Batch) LinkedAt() time.Duration { return b.linkedAt }

func (b *Batch) computed() bool { return b.Version != nil }

// Parse decodes a batch from a peer, or from the WAL if from is zero, and hashes
// its writes. It may be called off the loop.
func Parse(raw []byte, from wire.Peer) (*Batch, error) {
	b, err := Decode(raw, from)
	if err == nil {
		Hash([]*Batch{b})
	}
	return b, err
}

// Hash completes batches that come from Decode. It is faster for several than for each alone.
func Hash(batches []*Batch) {
	encodings, count := make([]page.Message, len(batches)), 0
	for i, b := range batches {
		encodings[i], count = page.Message{Data: b.Raw, Sum: (*[sha256.Size]byte)(&b.Hash)}, count+len(b.Body.Writes())
	}
	page.SumAll(encodings)
	all := make([]*wire.Write, 0, count)
	for _, b := range batches {
		writes := b.Body.Writes()
		for i := range writes {
			all = append(all, &writes[i])
		}
	}
	wire.HashWrites(all)
}

// Decode is the first half of Parse, and Hash the second.
func Decode(raw []byte, from wire.Peer) (*Batch, error) {
	b := &Batch{Raw: raw, from: from, Logged: from == 0, Durable: from == 0}
	body := &b.Body
	if err := codec.Decode(raw, body); err != nil {
		return nil, fmt.Errorf("batch: %w", err)
	}
	switch action := body.Action.(type) {
	case *wire.SplitOff:
		b.cover(action.At)
	case *wire.Requests:
		if err := b.parseRequests(action); err != nil {
			return nil, fmt.Errorf("shard %d, batch %d: %w", body.Shard, body.Seq, err)
		}
	}
	b.Seq = body.Seq
	return b, nil
}

func (b *Batch) parseRequests(requests *wire.Requests) error {
	for i := range requests.Writes {
		w := &requests.Writes[i]
		if err := w.Validate(); err != nil {
			return fmt.Errorf("write %d: %w", i, err)
		}
		b.cover(w.Key)
	}
	seen := make(map[wire.Fingerprint]bool, len(requests.Parts))
	for i := range requests.Parts {
		part := &requests.Parts[i]
		if err := part.Validate(); err != nil {
			return fmt.Errorf("part %d: %w", i, err)
		}
		if part.Hash(); seen[part.Fingerprint()] {
			return fmt.Errorf("part %d: %w", i, errReplay)
		}
		seen[part.Fingerprint()] = true
	}
	return nil
}

// cover widens the batch's bounds to a key.
func (b *Batch) cover(key []byte) {
	if b.least == nil || bytes.Compare(key, b.least) < 0 {
		b.least = key
	}
	if bytes.Compare(key, b.greatest) > 0 {
		b.greatest = key
	}
}

// adopt takes from the primary's copy of a batch what b, an earlier copy, lacks. So
// neither a restart nor a member that passes the batch on first can keep b from
// being attested. What was found wrong with another member's proofs is dropped even if
// the primary sends none, since it would now be held against the primary.
func (b *Batch) adopt(primarys *Batch) {
	if b.from != 0 && b.from != primarys.from {
		b.from, b.Evidence, b.Promise = primarys.from, Evidence{}, primarys.Promise
	}
	if primarys.Evidence.Checked {
		b.Evidence = primarys.Evidence
	}
}

func (b *Batch) follows(parent *Batch) bool {
	return b.Seq == parent.Seq+1 && b.Body.Previous == parent.Hash
}
