package wire

import "github.com/shardroot/shardroot/internal/format/codec"

func init() { register(110, &Introduction{}) }

// An Introduction names the present sealers to a process that may know only earlier ones.
// A sealer brings it on a visit, and the reply is Done.
type Introduction struct {
	RegistryKey []byte // with every succession
	Sealers     []PeerInfo
	// Leading says that the two are exactly what the log of a leading sealer has committed.
	Leading   bool
	Signature [64]byte // of Text, by one of that key's last sealers
}

// Text returns what is signed. No checkpoint or succession starts as it does.
func (i *Introduction) Text() []byte {
	return codec.Append([]byte("introduction of shardroot's sealers\n"), codec.Func(i.walkSigned))
}

func (i *Introduction) walkSigned(c *codec.C) {
	c.Bytes(&i.RegistryKey)
	codec.List(c, &i.Sealers)
	c.Bool(&i.Leading)
}

// Walk implements codec.Walker.
func (i *Introduction) Walk(c *codec.C) {
	i.walkSigned(c)
	c.Fixed(i.Signature[:])
}
