package wire

import (
	"cmp"
	"crypto/ed25519"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/release"
)

// This file holds the messages between sealers and keepers (R14). All are small, and overtake any bulk.

func init() { register(160, &KeeperSurvey{}, &KeeperPrepare{}, &KeeperMark{}, &KeeperAnswer{}) }

// A Ballot names a group: one instance of Raft among the sealers. The zero Ballot is below every group's.
type Ballot struct {
	Count   uint64
	Founder Boot
}

// Compare orders ballots by count, and then by founder.
func (b Ballot) Compare(other Ballot) int {
	return cmp.Or(cmp.Compare(b.Count, other.Count), cmp.Compare(b.Founder, other.Founder))
}

// Less reports whether b is below other.
func (b Ballot) Less(other Ballot) bool { return b.Compare(other) < 0 }

// Walk implements codec.Walker.
func (b *Ballot) Walk(c *codec.C) {
	codec.Uint(c, &b.Count)
	codec.Uint(c, &b.Founder)
}

// A LogMark says that a group has committed the log whose entry at Index has the chain hash Hash.
type LogMark struct {
	Ballot Ballot
	Index  uint64
	Hash   Hash
}

// Compare orders marks by ballot, and then by index.
func (m LogMark) Compare(other LogMark) int {
	return cmp.Or(m.Ballot.Compare(other.Ballot), cmp.Compare(m.Index, other.Index))
}

// Less reports whether m is below other.
func (m LogMark) Less(other LogMark) bool { return m.Compare(other) < 0 }

// Walk implements codec.Walker.
func (m *LogMark) Walk(c *codec.C) {
	m.Ballot.Walk(c)
	codec.Uint(c, &m.Index)
	m.Hash.Walk(c)
}

// A SignedMark is a LogMark with the signature of the sealer that sent it. One with only a ballot prepares that.
type SignedMark struct {
	LogMark
	Signer    [ed25519.PublicKeySize]byte
	Signature [ed25519.SignatureSize]byte
}

// Walk implements codec.Walker.
func (m *SignedMark) Walk(c *codec.C) {
	m.LogMark.Walk(c)
	c.Fixed(m.Signer[:])
	c.Fixed(m.Signature[:])
}

// MaxTrail is the most hashes that a Trail has.
const MaxTrail = 63

// A Trail has the hashes of the entries just before a mark, end to end. All entries before those are kept.
// Nobody signs it, so it speaks only for the keeper that shows it.
type Trail string

// Contradicts reports whether the log that ends with t and then last has another entry in the place of m's.
func (t Trail) Contradicts(last, m LogMark) bool {
	const size = len(Hash{})
	if last.Ballot != m.Ballot || last.Index < m.Index || last.Index-m.Index > uint64(len(t)/size) {
		return false
	}
	hashes := append([]byte(t), last.Hash[:]...)
	return Hash(hashes[len(t)-int(last.Index-m.Index)*size:]) != m.Hash
}

// Walk implements codec.Walker.
func (t *Trail) Walk(c *codec.C) {
	if release.Five.In(c) {
		c.String((*string)(t))
	}
	if len(*t) > MaxTrail*len(Hash{}) {
		c.Fail("a mark's trail is too long")
	}
}

// A Register is all that a keeper stores: the highest ballot that was prepared and the highest mark, or zeros.
type Register struct {
	Prepared, Mark SignedMark
	Trail          Trail   // of Mark
	Leaving        Leaving // the last of which a sealer has warned
	// Emptied says that the keeper had no mark before, and that its node has since been given no notice.
	// It may then have forgotten later marks than Mark, which can come from a sealer that was frozen.
	Emptied bool
}

// Promise returns the ballot below which the keeper takes nothing.
func (r *Register) Promise() Ballot {
	if r.Prepared.Ballot.Less(r.Mark.Ballot) {
		return r.Mark.Ballot
	}
	return r.Prepared.Ballot
}

// Walk implements codec.Walker.
func (r *Register) Walk(c *codec.C) {
	r.Prepared.Walk(c)
	r.Mark.Walk(c)
	r.Trail.Walk(c)
	if release.Six.In(c) {
		r.Leaving.Walk(c)
		c.Bool(&r.Emptied)
	}
}

// A KeeperSurvey asks for a keeper's register, and changes nothing.
type KeeperSurvey struct {
	Round uint64 // any number but zero, which the answer repeats
}

// IsHeartbeat implements Heartbeat.
func (*KeeperSurvey) IsHeartbeat() bool { return true }

// Walk implements codec.Walker.
func (m *KeeperSurvey) Walk(c *codec.C) { codec.Uint(c, &m.Round) }

// A KeeperPrepare asks a keeper to take nothing more from the groups below a ballot.
type KeeperPrepare struct {
	Round    uint64 // as in a KeeperSurvey
	Prepared SignedMark
}

// IsHeartbeat implements Heartbeat.
func (*KeeperPrepare) IsHeartbeat() bool { return true }

// Walk implements codec.Walker.
func (m *KeeperPrepare) Walk(c *codec.C) {
	codec.Uint(c, &m.Round)
	m.Prepared.Walk(c)
}

// A KeeperMark asks a keeper to record the end of the log.
type KeeperMark struct {
	Mark  SignedMark
	Trail Trail
}

// IsHeartbeat implements Heartbeat.
func (*KeeperMark) IsHeartbeat() bool { return true }

// Walk implements codec.Walker.
func (m *KeeperMark) Walk(c *codec.C) {
	m.Mark.Walk(c)
	m.Trail.Walk(c)
}

// A KeeperAnswer shows a register that is on the keeper's disk, from after it took or ignored a request.
type KeeperAnswer struct {
	Register
	// Round is the request's, and Root the node's newest signed root. The answer to a KeeperMark has neither.
	Round uint64
	Root  []byte
}

// IsHeartbeat implements Heartbeat.
func (*KeeperAnswer) IsHeartbeat() bool { return true }

// Walk implements codec.Walker.
func (m *KeeperAnswer) Walk(c *codec.C) {
	m.Register.Walk(c)
	codec.Uint(c, &m.Round)
	c.Bytes(&m.Root)
}
