package wire

import "github.com/shardroot/shardroot/internal/format/codec"

func init() { register(112, &VouchingRequest{}, &Vouching{}, &KeeperWarning{}) }

// A Leaving says that a sealer is about to be replaced. The zero Leaving says nothing.
type Leaving struct {
	// Number counts the registry's successions, with the one that will retire this sealer.
	Number int
	Seat   Peer
}

// Walk implements codec.Walker.
func (l *Leaving) Walk(c *codec.C) {
	codec.Int(c, &l.Number)
	codec.Uint(c, &l.Seat)
}

// A KeeperWarning asks a keeper to record a Leaving, unless it has a later one. It is answered like a KeeperSurvey.
type KeeperWarning struct {
	Round uint64
	Leaving
}

// IsHeartbeat implements Heartbeat.
func (*KeeperWarning) IsHeartbeat() bool { return true }

// Walk implements codec.Walker.
func (m *KeeperWarning) Walk(c *codec.C) {
	codec.Uint(c, &m.Round)
	m.Leaving.Walk(c)
}

// A VouchingRequest asks a sealer for a Vouching.
type VouchingRequest struct {
	Round uint64 // any number, which the answer repeats
}

// IsHeartbeat implements Heartbeat.
func (*VouchingRequest) IsHeartbeat() bool { return true }

// Walk implements codec.Walker.
func (m *VouchingRequest) Walk(c *codec.C) { codec.Uint(c, &m.Round) }

// A Vouching says which of the others a sealer takes for present sealers.
type Vouching struct {
	Round       uint64 // as in the request
	Successions int    // how many it has heard of
	// Unheeded are those that it does not follow, since they are leaving or since it cannot tell yet.
	Unheeded []Peer
	// Leaving is the last that its log has shown it.
	Leaving Leaving
}

// IsHeartbeat implements Heartbeat.
func (*Vouching) IsHeartbeat() bool { return true }

// Walk implements codec.Walker.
func (m *Vouching) Walk(c *codec.C) {
	codec.Uint(c, &m.Round)
	codec.Int(c, &m.Successions)
	codec.Each(c, &m.Unheeded, codec.Uint[Peer])
	m.Leaving.Walk(c)
}

// A Parting says that some sealers follow a leaving one no further: by their own promise, or since an operator has said that they are off.
type Parting struct {
	Number  int // of the Leaving
	Sealers []Peer
}

// Walk implements codec.Walker.
func (p *Parting) Walk(c *codec.C) {
	codec.Int(c, &p.Number)
	codec.Each(c, &p.Sealers, codec.Uint[Peer])
}
