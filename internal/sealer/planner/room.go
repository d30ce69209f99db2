package planner

import "slices"

// This file moves replicas off the nodes that run short of room, before those are full and stop following their shards.

// relieveShort has each such node give up its largest replica that another can take, one at a time. A replica that has gone makes room only
// when its epochs have left the window, so the node may give up more than it had to, and is given others later.
func (r *round) relieveShort() {
	for _, from := range slices.Clone(r.lightest) {
		if r.health.Room(from.ID) >= 0 || r.searchesLeft <= maxSearches/2 {
			continue
		}
		var largest *shard
		giving := false
		for _, number := range from.Holds {
			s := &r.numbered[number]
			giving = giving || s.successors[from.ID] != 0
			if s.healthy && slices.Contains(s.Members, from.ID) && r.movable(s) && (largest == nil || r.size(s) > r.size(largest)) {
				largest = s
			}
		}
		if largest != nil && !giving {
			r.move(largest, from, r.recipient(largest, from, func(to *host) bool { return r.suits(largest, from, to, true) }))
		}
	}
}
