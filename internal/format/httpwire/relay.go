package httpwire

import "github.com/shardroot/shardroot/internal/format/codec"

// PathCosigned is served by witness relays, not by nodes. A POST of a
// CosignedRequest is answered with the bytes of a verify.SignedRoot.
const PathCosigned = "/v1/cosigned"

// MaxWitnesses is how many witnesses a client may list, or a relay feed.
const MaxWitnesses = 64

// A CosignedRequest asks for a checkpoint of at least MinSize that Need of some
// witnesses have cosigned.
type CosignedRequest struct {
	MinSize   uint64
	Need      int
	KeyHashes [][4]byte
}

// Walk implements codec.Walker.
func (r *CosignedRequest) Walk(c *codec.C) {
	c.Version(Version)
	codec.Uint(c, &r.MinSize)
	codec.Int(c, &r.Need)
	walkAtMost(c, &r.KeyHashes, MaxWitnesses, func(h *[4]byte, c *codec.C) { c.Fixed(h[:]) })
}
