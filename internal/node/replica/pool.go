package replica

import (
	"maps"
	"sync"

	"github.com/shardroot/shardroot/internal/crypto/idtable"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// An IDPool has one copy of each cut that a node's replicas have lately sealed or recalled, by the link that it
// leads to. Every half of a split needs its parent's cuts, and there may be hundreds of halves. It is safe for concurrent use.
type IDPool struct {
	mu      sync.RWMutex
	byEpoch map[uint64]map[wire.Hash]*cutIDs
}

// Add takes the ids of a cut, if the replica knew where that lies in its chain.
func (p *IDPool) Add(r *Retirement) {
	if r.ids != nil && r.ids.before != nil {
		p.share(r.ids)
	}
}

// share returns the pool's copy of cut.
func (p *IDPool) share(cut *cutIDs) *cutIDs {
	name := cut.link().Hash
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.byEpoch == nil {
		p.byEpoch = map[uint64]map[wire.Hash]*cutIDs{}
	}
	if p.byEpoch[cut.epoch] == nil {
		p.byEpoch[cut.epoch] = make(map[wire.Hash]*cutIDs, len(p.byEpoch[cut.epoch-1]))
	}
	cuts := p.byEpoch[cut.epoch]
	if cuts[name] == nil {
		cuts[name] = cut
	}
	return cuts[name]
}

// Provable returns the cut that leads to a link, or nil.
func (p *IDPool) Provable(link idtable.Link) *idtable.Cut {
	p.mu.RLock()
	cut := p.byEpoch[link.Epoch][link.Hash]
	p.mu.RUnlock()
	if cut == nil {
		return nil
	}
	return cut.provable()
}

// Forget drops the cuts sealed before the given epoch.
func (p *IDPool) Forget(before uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.byEpoch, func(epoch uint64, _ map[wire.Hash]*cutIDs) bool { return epoch < before })
}
