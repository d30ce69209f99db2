package wire

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
)

// A StoredRoot is as much as one sealer has of one epoch of the root log. Each
// part is stored apart, and can be lost alone.
type StoredRoot struct {
	LoggedRoot
	HasHeader bool // Root and UnixMilli are set
	// Hashes are those that the epoch adds to the log's tree, with zero for one that is missing.
	Hashes []Hash
	// Unread says that the disk failed a read, so what is missing here may well be on it.
	Unread bool
}

// Whole reports whether no part is missing.
func (r *StoredRoot) Whole() bool {
	return r.HasHeader && len(r.Signatures) > 0 && !slices.Contains(r.Hashes, Hash{})
}

// Walk implements codec.Walker.
func (r *StoredRoot) Walk(c *codec.C) {
	r.LoggedRoot.Walk(c)
	c.Bool(&r.HasHeader)
	codec.List(c, &r.Hashes)
	c.Bool(&r.Unread)
}
