package wire

import "github.com/shardroot/shardroot/internal/format/codec"

func init() { register(110, &Introduction{}) }

// An Introduction is one sealer's word on who has each seat, and where. Others pass it on
// as it is. It comes in a Relay, or on a visit whose reply is Done.
type Introduction struct {
	RegistryKey []byte // with the successions up to the signature's epoch, or more
	Sealers     []PeerInfo
	Signature   SeatsSignature
}

// Walk implements codec.Walker.
func (i *Introduction) Walk(c *codec.C) {
	c.Bytes(&i.RegistryKey)
	codec.List(c, &i.Sealers)
	i.Signature.Walk(c)
}

// A SeatsSignature is a sealer's signature of the seats that a log has committed.
type SeatsSignature struct {
	Epoch uint64 // of the last succession that they reflect, or zero
	By    Signature
}

// Walk implements codec.Walker.
func (s *SeatsSignature) Walk(c *codec.C) {
	codec.Uint(c, &s.Epoch)
	s.By.Walk(c)
}
