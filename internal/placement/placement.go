// Package placement lays out a new registry: which keys each shard has, and
// which nodes hold it.
package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/shardroot/shardroot/internal/wire"
)

// Replicas is how many nodes hold each shard.
const Replicas = 3

// groupsPerNode is how many groups of Replicas nodes each node is in, so a node
// has at most twice as many peers however large the cluster. Fewer would put
// more of a dead node's load on each survivor. More would batch worse, and let
// more pairs of failures take some shard's quorum.
const groupsPerNode = 6

// A group is the nodes, by index, that hold some shards together.
type group [Replicas]int

// Members returns the nodes that hold each shard, preferred primary first.
//
// No two of a shard's nodes share a failure domain (R12), and they are in as
// many sites as there are, up to one each. Within those rules, replicas and
// primaries are spread evenly. The result depends only on the arguments.
func Members(nodes []wire.PeerInfo, shards int) ([][]wire.Peer, error) {
	perSite, err := replicasPerSite(nodes)
	if err != nil {
		return nil, err
	}
	groups := formGroups(nodes, min(shards, len(nodes)*groupsPerNode/Replicas), perSite)
	held := assign(groups, len(nodes), shards)
	spreadPrimaries(held, len(nodes))
	members := make([][]wire.Peer, shards)
	for s, g := range held {
		for _, n := range g {
			members[s] = append(members[s], nodes[n].ID)
		}
	}
	return members, nil
}

// replicasPerSite checks that nodes can hold a shard, and returns how many of
// its replicas one site may have.
func replicasPerSite(nodes []wire.PeerInfo) (int, error) {
	siteOf, sites := map[string]string{}, map[string]bool{}
	for _, n := range nodes {
		if site, seen := siteOf[n.Domain]; seen && site != n.Site {
			return 0, fmt.Errorf("the failure domain %q is in two sites, %q and %q", n.Domain, site, n.Site)
		}
		siteOf[n.Domain], sites[n.Site] = n.Site, true
	}
	if len(siteOf) < Replicas {
		return 0, fmt.Errorf("a shard needs nodes in %d failure domains, and there are %d", Replicas, len(siteOf))
	}
	return PerSite(len(sites)), nil
}

// PerSite returns how many of a shard's replicas one of so many sites may have.
func PerSite(sites int) int { return (Replicas + sites - 1) / sites }

// formGroups deals nodes into groups from one shuffled deck after another. A
// node that does not fit the group in hand stays on top for the next.
func formGroups(nodes []wire.PeerInfo, count, perSite int) []group {
	random := rand.New(rand.NewPCG(uint64(len(nodes)), uint64(count)))
	groups := make([]group, count)
	var deck []int
	for g := range groups {
		for i := range Replicas {
			fits := func(n int) bool { return fits(nodes, groups[g][:i], n, perSite) }
			at := slices.IndexFunc(deck, fits)
			if at < 0 {
				deck = append(deck, random.Perm(len(nodes))...)
				at = slices.IndexFunc(deck, fits)
			}
			groups[g][i] = deck[at]
			copy(deck[1:], deck[:at])
			deck = deck[1:]
		}
	}
	return groups
}

func fits(nodes []wire.PeerInfo, chosen []int, n, perSite int) bool {
	inSite := 0
	for _, other := range chosen {
		if nodes[other].Domain == nodes[n].Domain {
			return false
		}
		if nodes[other].Site == nodes[n].Site {
			inSite++
		}
	}
	return inSite < perSite
}

// assign gives each shard in turn to the group whose nodes hold the least.
// Ties go round, so that every group is used and neighbouring shards part.
func assign(groups []group, nodes, shards int) []group {
	held, load := make([]group, shards), make([]int, nodes)
	weight := func(g group) (sum int) {
		for _, n := range g {
			sum += load[n]
		}
		return sum
	}
	for s := range held {
		best := groups[s%len(groups)]
		least := weight(best)
		for i := range groups {
			if g := groups[(s+i)%len(groups)]; weight(g) < least {
				best, least = g, weight(g)
			}
		}
		for _, n := range best {
			load[n]++
		}
		held[s] = best
	}
	return held
}

// spreadPrimaries reorders each shard's nodes until no shard could hand its
// first place to a node that leads at least two fewer.
func spreadPrimaries(held []group, nodes int) {
	leads := make([]int, nodes)
	for _, g := range held {
		leads[g[0]]++
	}
	for moved := true; moved; {
		moved = false
		for s := range held {
			g := &held[s]
			for i := 1; i < Replicas; i++ {
				if leads[g[i]]+1 < leads[g[0]] {
					leads[g[0]]--
					leads[g[i]]++
					g[0], g[i], moved = g[i], g[0], true
				}
			}
		}
	}
}
