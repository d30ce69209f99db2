// Package placement lays out a new registry: which keys each shard has, and
// which nodes hold it.
package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// Replicas is how many nodes hold each shard.
const Replicas = 3

// groupsPerNode is how many groups of Replicas nodes each node is in, so a node
// has at most twice as many peers however large the cluster. Fewer would put
// more of a dead node's load on each survivor. More would batch worse, and let
// more pairs of failures take some shard's quorum.
const groupsPerNode = 6

// With fewer than minLaneDomains, most pairs of domains share a shard in any case.
const minLaneDomains = 32

// A group is the nodes, by index, that hold some shards together.
type group [Replicas]int

// in returns the nodes that have g's places in a lane.
func (g group) in(lane []int) group { return group{lane[g[0]], lane[g[1]], lane[g[2]]} }

// Members returns the nodes that hold each shard, preferred primary first.
//
// No two of a shard's nodes share a failure domain (R12), and they are in as
// many sites as there are, up to one each. Within those rules, replicas and
// primaries are spread evenly, over the nodes or, if those are many and small, over the machines. The result depends only on the arguments.
func Members(nodes []wire.PeerInfo, shards int) ([][]wire.Peer, error) {
	perSite, err := replicasPerSite(nodes)
	if err != nil {
		return nil, err
	}
	lanes := lanesOf(nodes)
	var firsts []wire.PeerInfo
	for _, n := range lanes[0] {
		firsts = append(firsts, nodes[n])
	}
	var held []group
	if perNode := max(1, shards*Replicas/len(nodes)/shardsPerGroup); len(nodes) >= CrowdNodes && perNode < groupsPerNode {
		held = assign(crowdGroups(lanes, firsts, perNode, perSite), len(nodes), shards)
		leadByGroups(held, nodes)
	} else {
		var groups []group
		for _, g := range formGroups(firsts, min((shards+len(lanes)-1)/len(lanes), len(firsts)*groupsPerNode/Replicas), perSite) {
			for _, lane := range lanes {
				groups = append(groups, g.in(lane))
			}
		}
		held = assign(groups, len(nodes), shards)
		spreadPrimaries(held, len(nodes))
	}
	members := make([][]wire.Peer, shards)
	for s, g := range held {
		for _, n := range g {
			members[s] = append(members[s], nodes[n].ID)
		}
	}
	return members, nil
}

// lanesOf divides the nodes, by index, into lanes that have the same failure
// domain at each place. All lanes get the same groups, so the nodes of a machine
// have their peers on the same few machines, and fewer pairs of machines hold a
// quorum. There are as many lanes as divide every domain's nodes evenly.
func lanesOf(nodes []wire.PeerInfo) [][]int {
	sizes := map[string]int{}
	for _, n := range nodes {
		sizes[n.Domain]++
	}
	count := 0
	for _, size := range sizes {
		for size != 0 {
			count, size = size, count%size
		}
	}
	if len(sizes) < minLaneDomains {
		count = 1
	}
	lanes, waiting := make([][]int, count), map[string][]int{}
	for i, n := range nodes {
		if waiting[n.Domain] = append(waiting[n.Domain], i); len(waiting[n.Domain]) == count {
			for lane, node := range waiting[n.Domain] {
				lanes[lane] = append(lanes[lane], node)
			}
			delete(waiting, n.Domain)
		}
	}
	return lanes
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
