package wire

import (
	"crypto/ed25519"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/release"
)

// This file holds what a sealer is asked by visitors: operators, machines that
// join, and processes whose certificate is to be renewed. An operator's change
// is an Amendment, and its reply is Done.

func init() {
	register(120, &Amendment{}, &Done{}, &RosterRequest{}, &Roster{}, &JoinRequest{}, &Welcome{}, &RenewRequest{}, &Renewal{},
		&StandingRequest{})
}

// Done says that an Amendment is committed.
type Done struct {
	Epoch   uint64 // the newest; nodes hear of the change with the next
	Sealers []PeerInfo
	// Wait is how much longer it takes until the change is in force everywhere. It may be too long for one visit.
	Wait time.Duration
	// NotBackedUp says that a restore by the recovery keys might lose the change, since the archives have yet to store it.
	NotBackedUp bool
}

// Walk implements codec.Walker.
func (d *Done) Walk(c *codec.C) {
	codec.Uint(c, &d.Epoch)
	codec.List(c, &d.Sealers)
	codec.Int(c, &d.Wait)
	c.Bool(&d.NotBackedUp)
}

// A RosterRequest asks an operator's question about one node, or all if Node is zero.
type RosterRequest struct{ Node Peer }

// Walk implements codec.Walker.
func (r *RosterRequest) Walk(c *codec.C) { codec.Uint(c, &r.Node) }

// A Member is a node that has not been removed.
type Member struct {
	PeerInfo
	Draining bool
	// Follows counts the shards that it keeps up with, and Leaving those that it
	// keeps only for their old epochs.
	Follows, Leaving uint32
}

// Walk implements codec.Walker.
func (m *Member) Walk(c *codec.C) {
	m.PeerInfo.Walk(c)
	c.Bool(&m.Draining)
	codec.Uint(c, &m.Follows)
	codec.Uint(c, &m.Leaving)
}

// A Pin keeps Epoch provable until the epoch Until is sealed.
type Pin struct {
	Holder uint64 // of its Lease; zero for an operator's pin
	Epoch  uint64
	Until  uint64 // NoEpoch for an operator's pin
}

// Walk implements codec.Walker.
func (p *Pin) Walk(c *codec.C) {
	codec.Uint(c, &p.Holder)
	codec.Uint(c, &p.Epoch)
	codec.Uint(c, &p.Until)
}

// A Roster answers a RosterRequest, with every change committed before it.
type Roster struct {
	Epoch     uint64
	Nodes     []Member
	Sealers   []PeerInfo
	Archives  Archives
	Pins      []Pin
	Histories Histories
	Revoked   []Revocation // only when all nodes were asked for, as is Unsigned
	Unsigned  [][]byte     // as in Amendment
	// Revocations is how many there are, if Revoked is only the first piece.
	Revocations uint64
	// RecoveryKeys are those appointed. Chartered says that the archives have stored that, and all else in the charter.
	RecoveryKeys []ed25519.PublicKey
	Chartered    bool
}

// Walk implements codec.Walker.
func (r *Roster) Walk(c *codec.C) {
	codec.Uint(c, &r.Epoch)
	codec.List(c, &r.Nodes)
	codec.List(c, &r.Sealers)
	r.Archives.Walk(c)
	codec.List(c, &r.Pins)
	r.Histories.Walk(c)
	codec.List(c, &r.Revoked)
	codec.Each(c, &r.Unsigned, (*codec.C).Bytes)
	codec.Uint(c, &r.Revocations)
	WalkKeys(c, &r.RecoveryKeys)
	c.Bool(&r.Chartered)
}

// A JoinRequest is the one request that needs no certificate.
type JoinRequest struct {
	Secret  [32]byte // of an Invite
	Request []byte   // a PKCS #10 request, which shows that the sender holds its key
	Signer  [32]byte // as in Join
	Lost    bool     // the operator has called the sealer to be replaced gone for good
	Program release.Program
	Without []Peer // as in Join
	Epoch   uint64 // the newest when the invitation was committed
	// Port, unless zero, is the first of a node that comes with an open invitation. Without a Host, that is at the address from which it comes.
	Host string
	Port uint16
}

// Walk implements codec.Walker.
func (r *JoinRequest) Walk(c *codec.C) {
	c.Fixed(r.Secret[:])
	c.Bytes(&r.Request)
	c.Fixed(r.Signer[:])
	c.Bool(&r.Lost)
	r.Program.Walk(c)
	if release.Six.In(c) {
		codec.Each(c, &r.Without, codec.Uint[Peer])
		codec.Uint(c, &r.Epoch)
		c.String(&r.Host)
		codec.Uint(c, &r.Port)
	}
}

// A Welcome answers a JoinRequest with all that a process's folder needs.
type Welcome struct {
	Self                   PeerInfo
	Settings               Settings
	ManifestHash           []byte
	Authority, Certificate []byte     // in PEM
	Issuer                 []byte     // for a sealer, the key that certifies nodes and sealers
	Keepers                []PeerInfo // for a sealer, those that it can ask before it has a log
	Format                 release.Format
}

// Walk implements codec.Walker.
func (w *Welcome) Walk(c *codec.C) {
	w.Self.Walk(c)
	w.Settings.Walk(c)
	codec.Uint(c, &w.Format)
	codec.List(c, &w.Keepers)
	for _, b := range []*[]byte{&w.ManifestHash, &w.Authority, &w.Certificate, &w.Issuer} {
		c.Bytes(b)
	}
}

// A RenewRequest asks for a new certificate for the key of the node or sealer that sends it.
type RenewRequest struct{}

// Walk implements codec.Walker.
func (*RenewRequest) Walk(*codec.C) {}

// A StandingRequest asks whether the sender's certificate is still good. It is
// answered with Done, or is Denied. A node answers with its Introduction, from which a sealer can tell.
type StandingRequest struct{}

// Walk implements codec.Walker.
func (*StandingRequest) Walk(*codec.C) {}

// A Renewal answers a RenewRequest.
type Renewal struct{ Certificate []byte }

// Walk implements codec.Walker.
func (r *Renewal) Walk(c *codec.C) { c.Bytes(&r.Certificate) }
