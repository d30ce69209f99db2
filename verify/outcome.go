package verify

import (
	"bytes"
	"fmt"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/internal/crypto/idtable"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/codec"
)

// This file decides what has become of a write, from a statement and a proof of outcomes.
// docs/outcome-proofs.md specifies it.

const (
	// DeadlineBeats is how far after the newest statement's beat a signature's deadline should be. The shard
	// then has five beats to order the write. If it does not, the write is Expired nine beats after that statement.
	DeadlineBeats = 4
	// AppealBeats is DeadlineBeats for an appeal, which must last until the backups can tell that a primary ignores it.
	AppealBeats = 16

	// MaxOutcomeProofBytes is the most that a proof of outcomes has.
	MaxOutcomeProofBytes = 16 << 20
	outcomesFormat       = 0x18
)

// A Request is what a publisher knows of a write, or of one key of a transaction.
type Request struct {
	Key         []byte
	Fingerprint [16]byte // the start of the digest that was signed
	IDEpoch     uint64   // of its request id
	// Deadline is the highest of all the signatures that were ever sent for it. It must be
	// zero unless its id is bound to the write key, since anyone with the right could sign another id again.
	Deadline uint64
}

// An Outcome is what is proven of a write or a transaction.
type Outcome uint8

// The outcomes. Those from Expired on are final.
const (
	// Unproven says nothing.
	Unproven Outcome = iota
	// Pending says that no epoch up to Verdict.Epoch has decided it, and that a later one still may.
	Pending
	// Doomed is only for a transaction. It is never applied, since a condition failed in Verdict.Epoch.
	// But some shard has yet to show that none failed earlier.
	Doomed
	// Expired says that it was not applied, and never will be unless it is signed again.
	Expired
	// ConditionFailed says that it was tried in Verdict.Epoch, and is never applied.
	ConditionFailed
	// Superseded says that it was applied in Verdict.Epoch, and that a later write of that epoch replaced it.
	Superseded
	// Sealed is the acknowledgement. The root of Verdict.Epoch has the write.
	Sealed
)

var outcomeNames = [...]string{"unproven", "pending", "doomed", "expired", "condition_failed", "superseded", "sealed"}

func (o Outcome) String() string {
	if int(o) < len(outcomeNames) {
		return outcomeNames[o]
	}
	return fmt.Sprintf("outcome_%d", uint8(o))
}

// A Verdict is an Outcome and its epoch. That is the statement's if the write is Pending or Expired.
type Verdict struct {
	Outcome Outcome
	Epoch   uint64
}

// Final reports whether no proof can add to v.
func (v Verdict) Final() bool { return v.Outcome >= Expired }

// Or returns the one that says more of two verdicts on one Request. Drop an Expired one on signing again.
func (v Verdict) Or(other Verdict) Verdict {
	if other.Outcome > v.Outcome || other.Outcome == v.Outcome && other.Epoch > v.Epoch {
		return other
	}
	return v
}

// An OutcomeProof has some shards' chains of request ids, in the order of their keys.
type OutcomeProof []ShardChain

// A ShardChain is a shard's place in a statement, and the proof of its newest cuts.
type ShardChain struct {
	Leaf ShardLeaf
	Path []tlog.Hash
	Cuts []byte
}

// Bytes encodes p.
func (p OutcomeProof) Bytes() []byte {
	const leafBytes = 128 // beside its keys, and with the lengths around it
	size := 0
	for i := range p {
		size += leafBytes + len(p[i].Leaf.Lo) + len(p[i].Leaf.Hi) + len(p[i].Path)*tlog.HashSize + len(p[i].Cuts)
	}
	return codec.Append(make([]byte, 0, size), codec.Func(p.walk))
}

func (p *OutcomeProof) walk(c *codec.C) {
	c.Version(outcomesFormat)
	codec.Each(c, (*[]ShardChain)(p), func(c *codec.C, s *ShardChain) {
		s.Leaf.Walk(c)
		codec.Hashes(c, &s.Path)
		c.Bytes(&s.Cuts)
	})
}

// Outcomes is a proof that has been checked. It does not refer to the proof's bytes, and is safe for concurrent use.
type Outcomes struct {
	epoch, judgedFromBeat, oldestID uint64
	shards                          []shownShard // ascending
}

type shownShard struct {
	lo, hi []byte
	chain  *idtable.Chain
}

// CheckOutcomes returns what a proof shows under s, which must come from [RegistryKey.CheckStatement].
// An old statement is as good as a new one, since it can only prove less.
func (s *Statement) CheckOutcomes(proof []byte) (*Outcomes, error) {
	if len(proof) > MaxOutcomeProofBytes {
		return nil, invalid("a proof of outcomes has at most %d bytes", MaxOutcomeProofBytes)
	}
	var shards OutcomeProof
	if err := codec.Decode(proof, codec.Func(shards.walk)); err != nil {
		return nil, invalid("proof of outcomes: %w", err)
	}
	o := &Outcomes{epoch: s.Epoch, judgedFromBeat: s.JudgedFromBeat, oldestID: s.OldestID, shards: make([]shownShard, len(shards))}
	for i := range shards {
		leaf := &shards[i].Leaf
		if i > 0 && bytes.Compare(shards[i-1].Leaf.Lo, leaf.Lo) >= 0 {
			return nil, invalid("the shards of a proof of outcomes do not ascend")
		}
		if err := s.CheckShard(leaf, shards[i].Path); err != nil {
			return nil, err
		}
		chain, err := idtable.Check(idtable.Link{Hash: leaf.IDs, Epoch: leaf.CutEpoch}, shards[i].Cuts)
		if err != nil {
			return nil, invalid("outcomes of shard %d: %w", leaf.Number, err)
		}
		o.shards[i] = shownShard{bytes.Clone(leaf.Lo), bytes.Clone(leaf.Hi), chain}
	}
	return o, nil
}

var decided = [...]Outcome{idtable.Sealed: Sealed, idtable.Superseded: Superseded, idtable.Failed: ConditionFailed}

// Verdict returns what the proof shows of a write. Only the shard that has the key is heard.
func (o *Outcomes) Verdict(r Request) Verdict {
	i, starts := slices.BinarySearchFunc(o.shards, r.Key, func(s shownShard, key []byte) int { return bytes.Compare(s.lo, key) })
	if !starts {
		i--
	}
	if i < 0 || !page.Within(r.Key, o.shards[i].lo, o.shards[i].hi) {
		return Verdict{}
	}
	// Once an id has expired, a merge may have dropped the chain that has its write, or
	// the earlier of a transaction's failed conditions. What was applied stays so.
	lives := r.IDEpoch >= o.oldestID
	switch found := o.shards[i].chain.Find(idtable.Question{ID: r.Fingerprint, IDEpoch: r.IDEpoch}); {
	case found.Outcome != 0 && (lives || found.Outcome != idtable.Failed):
		return Verdict{decided[found.Outcome], found.Epoch}
	case !found.Absent || !lives:
		return Verdict{}
	case r.Deadline != 0 && r.Deadline < o.judgedFromBeat:
		return Verdict{Expired, o.epoch}
	}
	return Verdict{Pending, o.epoch}
}

// TxnVerdict returns what is proven of a transaction, given the verdict on each
// of its keys, and whether the operation on that key has a condition.
//
// The sealers take all its parts in one epoch or none, so any one shard can show that it is Sealed or Expired.
// It has failed as of the first epoch in which a condition did, which takes the word of each shard that has one.
func TxnVerdict(keys []Verdict, conditional []bool) Verdict {
	var best Verdict
	for _, v := range keys {
		if v.Outcome == ConditionFailed && best.Outcome == ConditionFailed {
			best.Epoch = min(best.Epoch, v.Epoch)
		} else {
			best = best.Or(v)
		}
	}
	for i, v := range keys {
		if best.Outcome == ConditionFailed && conditional[i] && !v.Final() && (v.Outcome != Pending || v.Epoch < best.Epoch) {
			best.Outcome = Doomed
		}
	}
	return best
}
