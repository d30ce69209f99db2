package wire

import (
	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/internal/format/codec"
)

func init() { register(150, &TileRequest{}, &TileReply{}) }

// The root log's tiles are those of c2sp.org/tlog-tiles. No log reaches maxTileLevel.
const (
	TileHeight   = 8
	maxTileLevel = 6
)

// A TileRequest asks a sealer for a tile of the root log's hashes, or with a
// level of -1 of its entries.
type TileRequest struct{ tlog.Tile }

// Within reports whether the tile is well formed and lies in a log of a given size.
func (r *TileRequest) Within(size uint64) bool {
	if r.H != TileHeight || r.L < -1 || r.L > maxTileLevel || r.N < 0 || r.W < 1 || r.W > 1<<TileHeight {
		return false
	}
	inLevel := size >> (TileHeight * max(r.L, 0))
	return uint64(r.N) <= inLevel>>TileHeight && uint64(r.N)<<TileHeight+uint64(r.W) <= inLevel
}

// Walk implements codec.Walker.
func (r *TileRequest) Walk(c *codec.C) {
	codec.Int(c, &r.H)
	codec.Int(c, &r.L)
	codec.Int(c, &r.N)
	codec.Int(c, &r.W)
}

// A TileReply holds a tile as it is served.
type TileReply struct{ Data []byte }

// Walk implements codec.Walker.
func (r *TileReply) Walk(c *codec.C) { c.Bytes(&r.Data) }
