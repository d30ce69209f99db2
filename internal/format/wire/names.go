package wire

import "github.com/shardroot/shardroot/internal/format/codec"

func init() { register(220, &NameRequest{}, &NameReply{}) }

// A NameRequest asks a sealer which addresses a host's name had last. It comes from a process whose own lookup fails.
type NameRequest struct{ Host string }

// Walk implements codec.Walker.
func (m *NameRequest) Walk(c *codec.C) { c.String(&m.Host) }

// A NameReply answers a NameRequest. It has no addresses if the sealer knows none.
type NameReply struct{ Addresses []string }

// Walk implements codec.Walker.
func (m *NameReply) Walk(c *codec.C) { codec.Each(c, &m.Addresses, (*codec.C).String) }
