package wire

import "github.com/shardroot/shardroot/internal/format/codec"

func init() { register(7, &LikelyCut{}) }

// A LikelyCut tells a hot shard's followers which batch its primary has closed last for the
// next seal, so that they can ready that state for its readers. Losing one only costs time.
type LikelyCut struct {
	Shard uint32
	Seq   uint64
}

// Walk implements codec.Walker.
func (m *LikelyCut) Walk(c *codec.C) {
	codec.Uint(c, &m.Shard)
	codec.Uint(c, &m.Seq)
}
