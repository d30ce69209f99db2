package wire

import (
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/release"
)

// An Amendment is a change to the sealers' state that no node's report causes.
// Its parts apply in order, and none does if one is refused.
type Amendment struct {
	// ID, unless zero, names it to the sealer that waits for the outcome, and keeps a copy from applying again.
	ID        uint64
	UnixMilli int64 // set by the leader

	Nodes      []PeerInfo // new nodes, and new addresses of old ones
	Pin, Unpin []uint64   // epochs
	Lease      *Lease
	Revoke     []Hash // fingerprints of keys or of names
	// Drain, Undrain and Remove each name a node, or are zero.
	Drain, Undrain, Remove Peer
	// Force lets Remove take a node that still holds shards.
	Force   bool
	Invite  *Invite
	Join    *Join
	Parting *Parting   // from the sealer that is being replaced
	Consent *Signature // a sealer's, to the reseating under way
	// Unsigned has publishers' certificates, in DER, whose writes are to need no
	// signature. Any primary can then forge those writes, until they are revoked.
	Unsigned [][]byte
	// Unchecked, unless zero, is the first epoch that came too late for the sealer who found
	// Remove or Join to be safe. They are refused if what that rested on has changed since.
	// For the removal of an archive, it is the first epoch in which the others' reports count.
	Unchecked uint64
	// By is the operator who asks, or zero. Revoking that one ends what the Amendment grants.
	By Grantor
	// Lapsed has the SHA-256 of each certificate for unsigned writes that is revoked or has expired.
	Lapsed []Hash
	// OfOperators says that all of Revoke are operators', which have room that publishers' cannot take.
	OfOperators bool
	// Archive goes with an archive's Invite, or stands alone.
	Archive *ArchiveChange
	History *HistoryChange
	// Format, if it is later than the registry's, takes its place for good.
	Format release.Format
	// AllowMerges lets shards merge, for good. The leader then sets IDSeals to Settings.NoticedSeals.
	AllowMerges bool
	IDSeals     uint64
	Appoint     *Appointment
}

// An Appointment replaces the recovery keys, perhaps with none.
type Appointment struct{ Keys []ed25519.PublicKey }

// Walk implements codec.Walker.
func (a *Appointment) Walk(c *codec.C) { WalkKeys(c, &a.Keys) }

// Equal reports whether it names just those keys, in that order.
func (a *Appointment) Equal(keys []ed25519.PublicKey) bool {
	return slices.EqualFunc(a.Keys, keys, func(x, y ed25519.PublicKey) bool { return x.Equal(y) })
}

// WalkKeys walks a list of keys, whose lengths are for verify.ValidateRecoveryKeys to check.
func WalkKeys(c *codec.C, keys *[]ed25519.PublicKey) {
	codec.Each(c, keys, func(c *codec.C, key *ed25519.PublicKey) { c.Bytes((*[]byte)(key)) })
}

// A Grantor has the fingerprints of an operator's key and name, either of which may be revoked.
type Grantor struct{ Key, Name Hash }

// Walk implements codec.Walker.
func (g *Grantor) Walk(c *codec.C) {
	g.Key.Walk(c)
	g.Name.Walk(c)
}

// Walk implements codec.Walker.
func (a *Amendment) Walk(c *codec.C) {
	a.WalkFirst(c)
	codec.Each(c, &a.Unsigned, (*codec.C).Bytes)
	a.WalkLast(c)
	codec.Optional(c, &a.Archive)
	codec.Optional(c, &a.History)
	codec.Uint(c, &a.Format)
	a.WalkMerges(c)
}

// WalkMerges walks the part on merges.
func (a *Amendment) WalkMerges(c *codec.C) {
	c.Bool(&a.AllowMerges)
	codec.Uint(c, &a.IDSeals)
}

// WalkLast walks the parts that the fifth version of a log entry added.
func (a *Amendment) WalkLast(c *codec.C) {
	codec.Uint(c, &a.Unchecked)
	present := a.By != Grantor{} // Most entries are seals, and have none.
	if c.Bool(&present); present {
		a.By.Walk(c)
	}
	if present && a.By == (Grantor{}) {
		c.Fail("an empty grantor")
	}
	codec.List(c, &a.Lapsed)
	c.Bool(&a.OfOperators)
}

// WalkFirst walks the parts that every version of a log entry starts with.
func (a *Amendment) WalkFirst(c *codec.C) {
	codec.Uint(c, &a.ID)
	codec.Int(c, &a.UnixMilli)
	codec.List(c, &a.Nodes)
	codec.Each(c, &a.Pin, codec.Uint[uint64])
	codec.Each(c, &a.Unpin, codec.Uint[uint64])
	codec.Optional(c, &a.Lease)
	codec.List(c, &a.Revoke)
	for _, p := range []*Peer{&a.Drain, &a.Undrain, &a.Remove} {
		codec.Uint(c, p)
	}
	c.Bool(&a.Force)
	codec.Optional(c, &a.Invite)
	codec.Optional(c, &a.Join)
	codec.Optional(c, &a.Consent)
	if release.Six.In(c) {
		codec.Optional(c, &a.Parting)
		codec.Optional(c, &a.Appoint)
	}
}

// A Revocation ends the rights of a key or a name, in the batches that are judged
// by Epoch or a later one.
type Revocation struct {
	Fingerprint Hash
	Epoch       uint64
}

// Walk implements codec.Walker.
func (r *Revocation) Walk(c *codec.C) {
	r.Fingerprint.Walk(c)
	codec.Uint(c, &r.Epoch)
}

// An Allowance lets the certificate with this SHA-256 write unsigned, in the batches
// that are judged before the epoch Until. That is NoEpoch while it has no end.
type Allowance struct {
	Hash  Hash
	Until uint64
}

// AllowanceMemory is for how many epochs an Allowance is listed after its end, so
// that a backup knows of each one that its primary has lately gone by.
const AllowanceMemory = 64

// Walk implements codec.Walker.
func (a *Allowance) Walk(c *codec.C) {
	a.Hash.Walk(c)
	codec.Uint(c, &a.Until)
}

// An Invite can be valid for so long, if it is for one machine and if it is for many.
const (
	MaxInvitationLife     = 30 * 24 * time.Hour
	MaxOpenInvitationLife = 366 * 24 * time.Hour
)

// A Lease keeps Epoch provable for Epochs more, in place of any earlier Lease
// of the same Holder. Zero Epochs end it.
type Lease struct {
	Holder uint64 // random, and not zero
	Epoch  uint64
	Epochs uint32
}

// Walk implements codec.Walker.
func (l *Lease) Walk(c *codec.C) {
	codec.Uint(c, &l.Holder)
	codec.Uint(c, &l.Epoch)
	codec.Uint(c, &l.Epochs)
}

// An Invite lets whoever knows a secret become one node, or replace one sealer.
type Invite struct {
	Digest   Hash     // of the secret
	Place    PeerInfo // its ID is the sealer to replace, NewArchive, or zero for a new node
	ValidFor time.Duration
	// Machines, unless zero, makes it an open invitation, which admits so many nodes at addresses of their choice.
	// Its Place has only a site and a domain. Without that, each host is a domain of its own.
	Machines uint32
	// Withdraw ends the invitation with that Digest instead.
	Withdraw bool
}

// MaxLife returns the longest that i may be valid for.
func (i *Invite) MaxLife() time.Duration {
	if i.Machines > 0 {
		return MaxOpenInvitationLife
	}
	return MaxInvitationLife
}

// Walk implements codec.Walker.
func (i *Invite) Walk(c *codec.C) {
	i.Digest.Walk(c)
	i.Place.Walk(c)
	if codec.Int(c, &i.ValidFor); release.Six.In(c) {
		codec.Uint(c, &i.Machines)
		c.Bool(&i.Withdraw)
	}
}

// A Join uses an Invite up. Repeated with the same keys, it changes nothing more.
type Join struct {
	Digest Hash
	Key    Hash     // becomes PeerInfo.Key
	Signer [32]byte // the Ed25519 key with which a sealer will sign roots
	// Beside has the keys of the processes on its machine, by its own word.
	Beside []Hash
	// Without has the staying sealers that are off by the operator's word, so that a replacement need not wait for them.
	Without []Peer
	// Place has the addresses of a node that comes with an open invitation.
	Place PeerInfo
}

// Walk implements codec.Walker.
func (j *Join) Walk(c *codec.C) {
	j.Digest.Walk(c)
	j.Key.Walk(c)
	c.Fixed(j.Signer[:])
	if release.Five.In(c) {
		codec.List(c, &j.Beside)
	}
	if release.Six.In(c) {
		codec.Each(c, &j.Without, codec.Uint[Peer])
		j.Place.Walk(c)
	}
}
