package reads

import (
	"bytes"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

// This file finds the shards that merges have taken out of the root. Their holders still prove the epochs before (M5).

// setAbsorbedApart gives v the absorbed shards of a notice, and returns the notice and its versions without them.
func (v *view) setAbsorbedApart(n *wire.Notice, versions []*store.Version) (*wire.Notice, []*store.Version) {
	for i := range n.Shards {
		if n.Shards[i].Absorbed() {
			v.absorbed = append(v.absorbed, n.Shards[i].ShardState)
		}
	}
	if len(v.absorbed) == 0 {
		return n, versions
	}
	rest := *n
	rest.Shards = nil
	var theirs []*store.Version
	for i := range n.Shards {
		if n.Shards[i].Absorbed() {
			continue
		}
		if rest.Shards = append(rest.Shards, n.Shards[i]); versions != nil {
			theirs = append(theirs, versions[i])
		}
	}
	return &rest, theirs
}

// absorbedBelow returns the last of the node's shards that starts at or before key, and was absorbed after epoch, or nil.
func (v *view) absorbedBelow(epoch uint64, key []byte) (last *wire.ShardState) {
	for i := range v.absorbed {
		s := &v.absorbed[i]
		if epoch < s.AbsorbedEpoch && bytes.Compare(s.Lo, key) <= 0 && (last == nil || bytes.Compare(s.Lo, last.Lo) > 0) {
			last = s
		}
	}
	return last
}

// keep appends an unchanged route, unless it starts inside the one before. No change of the map names an absorbed shard.
func (m *shardMap) keep(r dated[wire.Route]) {
	if n := len(m.routes); n == 0 || !page.Below(r.value.Lo, m.routes[n-1].value.Hi) {
		m.routes = append(m.routes, r)
	}
}
