package placement

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func cluster(machines, perMachine, sites int) []wire.PeerInfo {
	nodes := make([]wire.PeerInfo, machines*perMachine)
	for i := range nodes {
		machine := i / perMachine
		nodes[i] = wire.PeerInfo{ID: wire.Node(i + 1), Domain: fmt.Sprint("m", machine), Site: fmt.Sprint("s", machine%sites)}
	}
	return nodes
}

func TestMembers(t *testing.T) {
	for _, c := range []struct{ machines, perMachine, sites, shards int }{
		{3, 1, 1, 1}, {5, 1, 1, 16}, {4, 4, 1, 8192}, {16, 1, 1, 8192}, {16, 1, 2, 1024}, {17, 1, 1, 256},
		{30, 3, 3, 8192}, {246, 1, 1, 8192}, {1000, 30, 5, 8192},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			nodes := cluster(c.machines, c.perMachine, c.sites)
			members, err := Members(nodes, c.shards)
			if err != nil {
				t.Fatal(err)
			}
			replicas, primaries, peers := make([]int, len(nodes)), make([]int, len(nodes)), make([]map[wire.Peer]bool, len(nodes))
			for shard, holders := range members {
				domains, sites := map[string]bool{}, map[string]bool{}
				primaries[holders[0]-1]++
				for _, p := range holders {
					domains[nodes[p-1].Domain], sites[nodes[p-1].Site] = true, true
					if replicas[p-1]++; peers[p-1] == nil {
						peers[p-1] = map[wire.Peer]bool{}
					}
					for _, other := range holders {
						peers[p-1][other] = true
					}
				}
				if len(domains) != Replicas || len(sites) != min(c.sites, Replicas) {
					t.Fatalf("shard %d is in %v and %v", shard, slices.Collect(maps.Keys(domains)), slices.Collect(maps.Keys(sites)))
				}
			}
			mostPeers := len(slices.MaxFunc(peers, func(a, b map[wire.Peer]bool) int { return len(a) - len(b) })) - 1
			report := fmt.Sprintf("a node has %d to %d replicas, %d to %d primaries and up to %d peers",
				slices.Min(replicas), slices.Max(replicas), slices.Min(primaries), slices.Max(primaries), mostPeers)
			t.Log(report)
			if slices.Max(replicas)-slices.Min(replicas) > 3 || slices.Max(primaries)-slices.Min(primaries) > 3 || mostPeers > 16 {
				t.Error(report)
			}
		})
	}
}

func TestTooFewFailureDomains(t *testing.T) {
	if _, err := Members(cluster(2, 8, 1), 4); err == nil {
		t.Error("two machines were enough")
	}
}

func TestEvenBoundsAscend(t *testing.T) {
	for _, shards := range []int{1, 2, 3, 256, 1000, 100_000} {
		bounds := EvenBounds(shards)
		if len(bounds[0])+len(bounds[shards]) > 0 {
			t.Errorf("%d shards: the ends are bounded", shards)
		}
		for s := 1; s < shards; s++ {
			if bytes.Compare(bounds[s-1], bounds[s]) >= 0 {
				t.Fatalf("%d shards: bound %d is %x, after %x", shards, s, bounds[s], bounds[s-1])
			}
		}
	}
}

func TestSampleBoundsShareTheSample(t *testing.T) {
	var sample [][]byte
	for i := range 2000 {
		sample = append(sample, fmt.Appendf(nil, "@scope/%d", i/2))
	}
	bounds, err := SampleBounds(10, slices.Clone(sample))
	if err != nil {
		t.Fatal(err)
	}
	for s := range 10 {
		shard, got := wire.ShardState{Lo: bounds[s], Hi: bounds[s+1]}, 0
		for _, key := range sample {
			if shard.Covers(key) {
				got++
			}
		}
		if got != 200 {
			t.Errorf("shard %d has %d of the keys, want 200", s, got)
		}
	}
	if _, err := SampleBounds(10, sample[:18]); err == nil {
		t.Error("nine different keys were enough for ten shards")
	}
}

func TestMachineSharesShardsWithFewOthers(t *testing.T) {
	nodes := cluster(200, 3, 1)
	members, err := Members(nodes, 2048)
	if err != nil {
		t.Fatal(err)
	}
	others := map[string]map[string]bool{}
	for _, holders := range members {
		for _, a := range holders {
			domain := nodes[a-1].Domain
			if others[domain] == nil {
				others[domain] = map[string]bool{}
			}
			for _, b := range holders {
				others[domain][nodes[b-1].Domain] = true
			}
		}
	}
	for domain, met := range others {
		if got := len(met) - 1; got > 2*groupsPerNode {
			t.Errorf("%s shares shards with %d machines, want at most %d", domain, got, 2*groupsPerNode)
		}
	}
}

func TestACrowdHasFewPeersAndEvenMachines(t *testing.T) {
	for _, c := range []struct{ machines, perMachine, sites, shards, peers int }{
		{1000, 3, 1, 8192, 4}, {100, 30, 1, 8192, 4}, {100, 100, 1, 8192, 4}, {300, 100, 3, 8192, 4}, {6, 22, 1, 352, 4}, {100, 10, 1, 8192, 8},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			nodes := cluster(c.machines, c.perMachine, c.sites)
			members, err := Members(nodes, c.shards)
			if err != nil {
				t.Fatal(err)
			}
			replicas, primaries, leaders := make([]int, c.machines), make([]int, c.machines), map[wire.Peer]bool{}
			peers, held := map[wire.Peer]map[wire.Peer]bool{}, make([]int, len(nodes))
			for shard, holders := range members {
				machines := map[int]bool{}
				primaries[int(holders[0]-1)/c.perMachine]++
				leaders[holders[0]] = true
				for _, p := range holders {
					machines[int(p-1)/c.perMachine] = true
					held[p-1]++
					if replicas[int(p-1)/c.perMachine]++; peers[p] == nil {
						peers[p] = map[wire.Peer]bool{}
					}
					for _, other := range holders {
						peers[p][other] = true
					}
				}
				if len(machines) != Replicas {
					t.Fatalf("shard %d is on the machines %v", shard, machines)
				}
			}
			mostPeers := len(slices.MaxFunc(slices.Collect(maps.Values(peers)), func(a, b map[wire.Peer]bool) int { return len(a) - len(b) })) - 1
			report := fmt.Sprintf("a machine has %d to %d replicas and %d to %d primaries; a node %d to %d replicas and up to %d peers; %d lead",
				slices.Min(replicas), slices.Max(replicas), slices.Min(primaries), slices.Max(primaries), slices.Min(held), slices.Max(held), mostPeers, len(leaders))
			t.Log(report)
			// A node may lead one group more than another.
			if mean := c.shards / c.machines; slices.Max(replicas) > 3*mean*5/4+3 || slices.Max(primaries) > mean*5/4+2*shardsPerGroup || mostPeers > c.peers {
				t.Error(report)
			}
		})
	}
}
