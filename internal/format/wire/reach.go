package wire

import (
	"strings"

	"github.com/shardroot/shardroot/internal/format/codec"
)

// This file has the leading sealer's word on whether a node can be dialled. See docs/membership.md.

func init() { register(245, &Reach{}) }

// Ports is a set of a node's ports.
type Ports uint8

// The ports, in the order of their numbers.
const (
	ReadPort Ports = 1 << iota
	WritePort
	PeerPort
)

// Names returns read, write or peer for each.
func (p Ports) Names() (names []string) {
	for i, name := range []string{"read", "write", "peer"} {
		if p&(1<<i) != 0 {
			names = append(names, name)
		}
	}
	return names
}

func (p Ports) String() string { return strings.Join(p.Names(), ", ") }

// A Reach says what the leading sealer found when it last dialled a node at its recorded address.
type Reach struct {
	Node   Peer
	Closed Ports // those that did not answer
	// Counts says that this is held against the node. It is not if a firewall may keep those ports from the sealers alone.
	Counts bool
}

// Addressee implements ForNode.
func (r *Reach) Addressee() Peer { return r.Node }

// Walk implements codec.Walker.
func (r *Reach) Walk(c *codec.C) {
	codec.Uint(c, &r.Node)
	codec.Uint(c, &r.Closed)
	c.Bool(&r.Counts)
}
