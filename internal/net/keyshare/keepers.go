package keyshare

import (
	"net"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// copies is how many sealers keep each slice, so that any two machines can be lost.
const copies = 3

// Keepers returns the sealers that keep a shard number's slice. If some sealers share
// a machine, three might be lost with two machines, and so all keep everything.
func Keepers(sealers []wire.PeerInfo, shard uint32) (keepers []wire.Peer) {
	hosts := map[string]bool{}
	for _, p := range sealers {
		host, _, _ := net.SplitHostPort(p.Addr) // Without one, they count as sharing a machine.
		hosts[host], keepers = true, append(keepers, p.ID)
	}
	if slices.Sort(keepers); len(keepers) <= copies || len(hosts) < len(keepers) {
		return keepers
	}
	first := int(shard) % len(keepers)
	return slices.Concat(keepers[first:], keepers[:first])[:copies]
}
