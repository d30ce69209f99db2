package wire

import (
	"bytes"
	"slices"
	"time"

	"github.com/consensys/gnark-crypto/ecc/bn254"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/release"
)

// This file holds the stream messages from a sealer to a node. Each shows
// committed state only.

func init() { register(20, &BootIs{}, &Notice{}, &Assignment{}, &SealerDown{}, &Standby{}) }

// BootIs tells a node which of its boots is current. A boot that was current
// and learns of a higher Count has been replaced, and stops.
type BootIs struct {
	Boot  Boot
	Count uint64 // how many boots of this node were ever registered
}

// Walk implements codec.Walker.
func (b *BootIs) Walk(c *codec.C) {
	codec.Uint(c, &b.Boot)
	codec.Uint(c, &b.Count)
}

// A SealedShard is a shard at one epoch, with its opening of the top levels.
type SealedShard struct {
	ShardState
	TopA []bn254.G1Affine
	TopB bn254.G1Affine
}

// Walk implements codec.Walker.
func (s *SealedShard) Walk(c *codec.C) { s.walk(c, true) }

func (s *SealedShard) walk(c *codec.C, merging bool) {
	if s.walkNoticed(c); merging {
		s.WalkMerging(c)
	}
	codec.Each(c, &s.TopA, (*codec.C).Point)
	c.Point(&s.TopB)
}

// A Notice tells a node of a sealed epoch. It is complete, so a node may miss
// any number of them.
//
// A Notice goes to a boot only for epochs sealed after that boot was
// registered. That makes its cuts the ones "confirmed since this boot" of R11:
// none is older than anything that an earlier boot knew.
type Notice struct {
	Boot       Boot
	Epoch      uint64
	SignedRoot []byte
	// Statement is the epoch's verify.SignedStatement, and Beat is as in that. Branches are
	// what its tree has beside the Shards that own keys; see ShardPaths.
	Statement []byte
	Beat      uint64
	Branches  []tlog.Hash
	// Age is how long ago the root was sealed, when this was sent. Interim says that
	// the seal came between two regular ones, whose times it does not change.
	Age     time.Duration
	Interim bool
	// SentAfter is an uptime that the node had reached when this was sent: that of its last Report, plus how
	// long the sealer has had that. It is zero if the sealer has never known the time of day.
	SentAfter time.Duration
	// Interims has those of the last Settings.NoticedSeals. WindowInterims is by how many
	// epochs the window is longer than Settings.WindowEpochs, for those that lie in it.
	Interims       Interims
	WindowInterims uint64
	// Archives says that the registry has some. The epochs that are held for them count among WindowInterims.
	Archives bool
	// Standby asks the node to keep a connection open to a second sealer.
	Standby bool
	// Crowd says that the registry has many nodes, which then spread their work over the time between two seals.
	Crowd bool
	// JudgedLag is that of the Settings, with the interim seals of that time added.
	JudgedLag uint64
	// Shards are all that list the node as a member, learner or leaving,
	// in ascending order, as they were when the epoch was sealed or with later grants.
	Shards     []SealedShard
	Cached     []SealedShard // those that list it as a cache, likewise; they are not signed
	Lineage    Lineage       // of Shards
	Peers      []PeerInfo    // the other nodes that Shards and Cached name, and the current sealers
	Pins       []uint64      // epochs to keep provable beyond the window
	MapVersion uint64        // rises when a range, holder, primary or address changes
	// Revoked is the list of revocations from index RevokedFrom on, which is at
	// most what this boot last gave as Report.Revocations.
	RevokedFrom uint64
	Revoked     []Revocation
	Unsigned    []Allowance
	Histories   Histories
	// Seats is the sender's signature of the sealers in Peers, once any has changed.
	Seats *SeatsSignature
	// Signature lets the node store and pass on the Signed part.
	Signature *NoticeSignature
}

// Walk implements codec.Walker.
func (n *Notice) Walk(c *codec.C) {
	codec.Uint(c, &n.Boot)
	codec.Uint(c, &n.Epoch)
	c.Bytes(&n.SignedRoot)
	if release.Six.In(c) {
		c.Bytes(&n.Statement)
		codec.Uint(c, &n.Beat)
		codec.Hashes(c, &n.Branches)
		codec.List(c, &n.Cached)
	}
	codec.Int(c, &n.Age)
	c.Bool(&n.Interim)
	if release.Six.In(c) {
		n.Interims.walkRuns(c)
	} else {
		n.Interims.Walk(c)
	}
	codec.Uint(c, &n.WindowInterims)
	merging := n.walkFlags(c)
	codec.Uint(c, &n.JudgedLag)
	codec.Each(c, &n.Shards, func(c *codec.C, s *SealedShard) { s.walk(c, merging) })
	if merging && !n.hasMerging() {
		c.Fail("a notice has an empty part on merges")
	}
	codec.List(c, &n.Peers)
	codec.Each(c, &n.Pins, codec.Uint[uint64])
	codec.Uint(c, &n.MapVersion)
	codec.Uint(c, &n.RevokedFrom)
	codec.List(c, &n.Revoked)
	codec.List(c, &n.Unsigned)
	codec.Optional(c, &n.Seats)
	codec.Optional(c, &n.Signature)
}

// Repeats reports whether n says of its node's shards and their holders just what an earlier notice did.
func (n *Notice) Repeats(old *Notice) bool {
	same := func(a, b SealedShard) bool {
		return a.Shard == b.Shard && a.Cut == b.Cut && a.Generation == b.Generation && bytes.Equal(a.Hi, b.Hi) && a.AbsorbedEpoch == b.AbsorbedEpoch &&
			slices.Equal(a.Members, b.Members) && slices.Equal(a.Learners, b.Learners) && slices.Equal(a.Leaving, b.Leaving)
	}
	return slices.EqualFunc(n.Shards, old.Shards, same) && slices.Equal(n.Peers, old.Peers) && slices.Equal(n.Pins, old.Pins)
}

func (n *Notice) hasMerging() bool {
	for i := range n.Shards {
		if n.Shards[i].Merging != (Merging{}) {
			return true
		}
	}
	return false
}

// walkFlags puts several in the byte that was Standby's alone, since nodes have stored signed notices with that.
// The Histories, SentAfter and Lineage follow it, if they are set. It reports whether each shard has its Merging.
func (n *Notice) walkFlags(c *codec.C) bool {
	const standby, archives, histories, timed, merging, lineage, crowd = 1, 2, 4, 8, 16, 32, 64
	var flags uint8
	if len(n.Lineage) > 0 {
		flags |= lineage
	}
	if n.hasMerging() {
		flags |= merging
	}
	if n.Standby {
		flags |= standby
	}
	if n.Crowd {
		flags |= crowd
	}
	if n.Archives {
		flags |= archives
	}
	if len(n.Histories) > 0 {
		flags |= histories
	}
	if n.SentAfter != 0 {
		flags |= timed
	}
	if codec.Uint(c, &flags); flags > standby|archives|histories|timed|merging|lineage|crowd {
		c.Fail("a notice has an unknown flag")
	} else if c.Decoding() {
		n.Standby, n.Crowd, n.Archives = flags&standby != 0, flags&crowd != 0, flags&archives != 0
	}
	if flags&histories != 0 {
		if n.Histories.Walk(c); len(n.Histories) == 0 {
			c.Fail("a notice has an empty list of prefixes")
		}
	}
	if flags&timed != 0 {
		if codec.Int(c, &n.SentAfter); n.SentAfter == 0 {
			c.Fail("a notice has an uptime of zero")
		}
	}
	if flags&lineage != 0 {
		if codec.List(c, (*[]Former)(&n.Lineage)); len(n.Lineage) == 0 {
			c.Fail("a notice has an empty lineage")
		}
	}
	return flags&merging != 0
}

// WindowStart returns the oldest epoch of the window (R16).
func (n *Notice) WindowStart(s *Settings) uint64 {
	return EpochsBack(n.Epoch, s.WindowEpochs+n.WindowInterims)
}

// An Assignment tells a node of primaries and caches granted between two seals. A node
// that is not at Epoch ignores it, and learns of them from a later Notice.
type Assignment struct {
	Epoch      uint64 // the newest epoch sealed when the grants were made
	Shards     []ShardState
	MapVersion uint64
	Peers      []PeerInfo // the holders and caches of those of Shards that have caches
}

// Walk implements codec.Walker.
func (a *Assignment) Walk(c *codec.C) {
	codec.Uint(c, &a.Epoch)
	codec.List(c, &a.Shards)
	codec.Uint(c, &a.MapVersion)
	codec.List(c, &a.Peers)
}

// SealerDown says that a sealer has fallen silent. A node that hears it from a sealer
// passes it on to its peers. It is only a hint.
type SealerDown struct{ Sealer Peer }

// IsHeartbeat lets the hint overtake the bulk that waits before it.
func (*SealerDown) IsHeartbeat() bool { return true }

// Walk implements codec.Walker.
func (d *SealerDown) Walk(c *codec.C) { codec.Uint(c, &d.Sealer) }

// Standby keeps a node's connection to its second sealer in use, and asks to be told if Home falls silent.
type Standby struct{ Home Peer }

// Walk implements codec.Walker.
func (s *Standby) Walk(c *codec.C) { codec.Uint(c, &s.Home) }
