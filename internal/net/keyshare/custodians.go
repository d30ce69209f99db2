package keyshare

import (
	"maps"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/placement"
)

// copies is how many sealers keep each slice, so that any two machines can be lost.
const copies = 3

// Custodians returns the sealers that keep a shard number's slice. If some sealers share a
// machine, three might be lost with two machines, and so all keep everything. They also do
// if one of several domains or sites could have all three.
func Custodians(sealers []wire.PeerInfo, shard uint32) (custodians []wire.Peer) {
	hosts, domains, sites := map[string]int{}, map[string]int{}, map[string]int{}
	for _, p := range sealers {
		hosts[placement.PlainHost(placement.LocationOf(p).Host)]++ // Without one, they count as sharing a machine.
		domains[p.Domain]++
		sites[p.Site]++
		custodians = append(custodians, p.ID)
	}
	crowded := func(places map[string]int) bool {
		return len(places) > 1 && slices.Max(slices.Collect(maps.Values(places))) >= copies
	}
	if slices.Sort(custodians); len(custodians) <= copies || len(hosts) < len(custodians) || crowded(domains) || crowded(sites) {
		return custodians
	}
	first := int(shard) % len(custodians)
	return slices.Concat(custodians[first:], custodians[:first])[:copies]
}
