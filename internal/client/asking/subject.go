package asking

import (
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/client/remote"
)

// A Subject is what asks have in common that stall together, such as a shard. The zero value is ready for use.
type Subject struct {
	queues  [2]queue
	holders atomic.Pointer[map[*remote.Node]*remote.Readiness]
}

// Readiness returns whether n can answer about the subject, which may be nil. That is what is known
// of the whole node, unless SetHolders has named it.
func (s *Subject) Readiness(n *remote.Node) *remote.Readiness {
	if s == nil {
		return &n.Readiness
	}
	if holders := s.holders.Load(); holders != nil && (*holders)[n] != nil {
		return (*holders)[n]
	}
	return &n.Readiness
}

// SetHolders gives some nodes a readiness for this subject alone, so that a mirror which copies
// one shard keeps the readers of another. It keeps the map.
func (s *Subject) SetHolders(holders map[*remote.Node]*remote.Readiness) {
	if holders == nil {
		s.holders.Store(nil)
	} else {
		s.holders.Store(new(holders))
	}
}
