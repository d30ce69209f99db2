package verify

import (
	"crypto/sha256"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/internal/format/codec"
)

const (
	// statementMagic starts what the sealers sign. Nothing else that they or the witnesses sign starts so.
	statementMagic    = "shardroot statement 1\n"
	statementVersion  = 1
	maxStatementBytes = maxSignedRootBytes
)

// A Statement is what most sealers sign with each root, beside its checkpoint. It says what the root cannot:
// what became of writes, which epochs are still kept, and how the clocks have behaved. It is not in the root log,
// and only the newest is stored, since it covers all that an earlier one said.
//
// Time is counted in beats. A beat is a regular seal, of which there is one every two seconds by default.
// An epoch that is sealed between two of those has the beat of the one before it.
type Statement struct {
	// Log is the number of the epoch's root log.
	Log uint64
	// Recovery is the [RecoveryHash] of the keys that the sealers have appointed.
	Recovery [sha256.Size]byte

	Epoch      uint64
	Time       time.Time  // of the epoch's header
	Checkpoint Checkpoint // of the log that ends with the epoch

	Beat uint64 // the epoch's
	// JudgedFromBeat never falls. No later epoch seals a batch that was judged by an epoch of an earlier beat.
	JudgedFromBeat uint64
	// OldestID is the oldest epoch that a live request id names. If a write with such an id has
	// been decided, then it is in the chain of ids of the shard that now has its key.
	OldestID uint64
	// Shards is the root of a tree with ShardSlots leaves, one for each shard number. See [Statement.CheckShard].
	ShardSlots uint32
	Shards     tlog.Hash

	// WindowStart is the oldest epoch that the nodes must prove. The archives have let those before Expired go.
	WindowStart, Expired uint64
	// ArchivedFrom is the oldest epoch that they must still prove. It is a few epochs past
	// Expired while that moves, because an archive tells what it has let go only now and then.
	ArchivedFrom uint64
	// Annex is the SHA-256 of the lists that go with the statement. See [Statement.CheckAnnex].
	Annex [sha256.Size]byte

	// Later is empty. A later release may put there whatever this one can safely pass over.
	Later []byte
}

// A SignedStatement is a statement with all that a registry's founding key needs to check it.
type SignedStatement struct {
	Statement
	Signatures  []Signature  // of its text, by a majority of its epoch's sealers
	Successions []Succession // from the founding sealers to those
}

// StatementText returns what the sealers sign for s.
func (k *RegistryKey) StatementText(s *Statement) []byte {
	return codec.Append(append([]byte(statementMagic), k.params.ID[:]...), s)
}

// Bytes encodes s.
func (s *SignedStatement) Bytes() []byte { return codec.Append(nil, codec.Func(s.walk)) }

// ParseStatement parses the output of [SignedStatement.Bytes] and checks no
// signature. Clients use [RegistryKey.CheckStatement].
func ParseStatement(data []byte) (*SignedStatement, error) {
	if len(data) > maxStatementBytes {
		return nil, invalid("a statement has at most %d bytes", maxStatementBytes)
	}
	s := new(SignedStatement)
	if err := codec.Decode(data, codec.Func(s.walk)); err != nil {
		return nil, invalid("statement: %w", err)
	}
	switch {
	case s.Log != LogOf(s.Epoch):
		return nil, invalid("the statement's epoch is not in root log %d", s.Log)
	case s.Checkpoint.Size > maxLogSize || s.Checkpoint.Size == 0 || s.Epoch != s.Checkpoint.Size-1:
		return nil, invalid("the statement's checkpoint does not end with its epoch")
	case s.Beat > s.Epoch || s.JudgedFromBeat > s.Beat || max(s.OldestID, s.WindowStart, s.Expired, s.ArchivedFrom) > s.Epoch:
		return nil, invalid("the statement speaks of what comes after its epoch")
	}
	return s, nil
}

// CheckStatement parses a signed statement, and returns it if a majority of its epoch's sealers signed it.
// It follows any successions that the statement brings; pass them to [RegistryKey.Follow] to keep them.
//
// An old statement stays validly signed for ever. What it says of writes and of epochs
// that are gone stays true, but only its Time tells whether there may be a newer one.
func (k *RegistryKey) CheckStatement(data []byte) (*SignedStatement, error) {
	s, err := ParseStatement(data)
	if err != nil {
		return nil, err
	}
	if k, err = k.Follow(s.Successions); err != nil {
		return nil, err
	}
	if err := k.CheckSigned(s.Epoch, k.StatementText(&s.Statement), s.Signatures); err != nil {
		return nil, invalid("statement of epoch %d: %w", s.Epoch, err)
	}
	return s, nil
}

// A ShardLeaf is what a statement says of one shard that owns keys.
type ShardLeaf struct {
	Shard
	// IDs is the head of the shard's chain of request ids, and CutEpoch the epoch of that chain's last link.
	IDs      [sha256.Size]byte
	CutEpoch uint64
}

// Hash returns the hash of l as a leaf of the shards' tree. A number without keys has the hash of an empty record instead.
func (l *ShardLeaf) Hash() tlog.Hash {
	var room [128]byte
	return tlog.RecordHash(codec.Append(room[:0], l))
}

// Walk implements codec.Walker.
func (l *ShardLeaf) Walk(c *codec.C) {
	codec.Uint(c, &l.Number)
	c.Bytes(&l.Lo)
	c.Bytes(&l.Hi)
	c.Fixed(l.IDs[:])
	codec.Uint(c, &l.CutEpoch)
}

// CheckShard returns nil only if path shows that leaf was a shard's in the epoch of s.
// The tree is that of RFC 6962, and a leaf's index is its shard's number.
func (s *Statement) CheckShard(leaf *ShardLeaf, path []tlog.Hash) error {
	if tlog.CheckRecord(path, int64(s.ShardSlots), s.Shards, int64(leaf.Number), leaf.Hash()) != nil {
		return invalid("shard %d is not so in the statement of epoch %d", leaf.Number, s.Epoch)
	}
	return nil
}

// Walk implements codec.Walker.
func (s *Statement) Walk(c *codec.C) {
	codec.Uint(c, &s.Log)
	c.Fixed(s.Recovery[:])
	codec.Uint(c, &s.Epoch)
	walkTime(c, &s.Time)
	codec.Uint(c, &s.Checkpoint.Size)
	c.Fixed(s.Checkpoint.Hash[:])
	codec.Uint(c, &s.Beat)
	codec.Uint(c, &s.JudgedFromBeat)
	codec.Uint(c, &s.OldestID)
	codec.Uint(c, &s.ShardSlots)
	c.Fixed(s.Shards[:])
	codec.Uint(c, &s.WindowStart)
	codec.Uint(c, &s.Expired)
	codec.Uint(c, &s.ArchivedFrom)
	c.Fixed(s.Annex[:])
	c.Bytes(&s.Later)
}

func (s *SignedStatement) walk(c *codec.C) {
	c.Version(statementVersion)
	s.Walk(c)
	walkSignatures(c, &s.Signatures)
	walkSuccessions(c, &s.Successions)
}
