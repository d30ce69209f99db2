package placement

import (
	"cmp"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file places shards on many nodes that hold few each. There a message, an fsync and a pairing cost far more than the
// writes in them. So the same three nodes hold several shards, and one of them leads all (journal/ten-thousand-nodes.md).

const (
	// CrowdNodes is the size from which a registry is a crowd. With fewer, a dead node's two peers would feel its load.
	CrowdNodes = 128
	// In a crowd, a node is in one group for each shardsPerGroup of its replicas.
	shardsPerGroup = 8
)

// crowdGroups puts each node in about perNode groups. A machine is still in groupsPerNode, of which
// each lane takes another part, so the load of one that dies goes to as many others as ever.
func crowdGroups(lanes [][]int, firsts []wire.PeerInfo, perNode, perSite int) (groups []group) {
	// The groups of one deck have every machine once. Those at its ends reach into the next.
	deckAt := func(deck, roundUp int) int { return (deck*len(firsts) + roundUp) / Replicas }
	machines := formGroups(firsts, deckAt(groupsPerNode, 0), perSite)
	for i, lane := range lanes {
		first := i % (groupsPerNode / perNode) * perNode
		for _, g := range machines[deckAt(first, 0):deckAt(first+perNode, Replicas-1)] {
			groups = append(groups, g.in(lane))
		}
	}
	return groups
}

// leadByGroups gives all shards of a group the same first node: the one that leads least, or else whose machine does.
func leadByGroups(held []group, nodes []wire.PeerInfo) {
	sizes := map[group]int{}
	for _, g := range held {
		sizes[g]++
	}
	leads, domainLeads, led := make([]int, len(nodes)), map[string]int{}, map[group]group{}
	for s, g := range held {
		order, chosen := led[g]
		if !chosen {
			order = g
			slices.SortStableFunc(order[:], func(a, b int) int {
				return cmp.Or(cmp.Compare(leads[a], leads[b]), cmp.Compare(domainLeads[nodes[a].Domain], domainLeads[nodes[b].Domain]))
			})
			leads[order[0]] += sizes[g]
			domainLeads[nodes[order[0]].Domain] += sizes[g]
			led[g] = order
		}
		held[s] = order
	}
}
