package health

import (
	"slices"

	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// Relistings returns up to most changes, which list the nodes that have just reported a
// shard on their disks for which they are not listed.
func (t *Tracker) Relistings(s *ledger.State, most int) (changes []ledger.Change) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := range t.nodes {
		n := &t.nodes[i]
		if len(n.found) == 0 || n.epoch != s.Epoch || !s.IsCurrent(n.nodeBoot) {
			continue
		}
		for _, number := range n.found {
			if shard := s.Shard(number); len(changes) < most && shard != nil && !slices.Contains(shard.Holders(), n.nodeBoot.Node) {
				changes = append(changes, ledger.Change{Kind: ledger.Relist, Shard: number, Generation: shard.Generation, Node: n.nodeBoot.Node})
			}
		}
	}
	return changes
}
