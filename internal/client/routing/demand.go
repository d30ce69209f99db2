package routing

import (
	"context"
	"slices"

	"github.com/shardroot/shardroot/internal/client/asking"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// TellDemand is an asking.DemandFunc that passes a shard's rate on to one of its members.
func (r *Router) TellDemand(subject *asking.Subject, reader, perSecond uint32) {
	t := r.current.Load()
	if t == nil || r.asker.BehindFront() {
		return
	}
	i := slices.IndexFunc(t.Routes, func(route Route) bool { return &route.Reads == subject })
	if i < 0 {
		return
	}
	if n := t.Routes[i].Likely(); n != nil {
		ctx, cancel := context.WithTimeout(r.asker.Lifetime, httpwire.DemandLife)
		defer cancel()
		body := codec.Append(nil, &httpwire.Demand{Shard: t.Routes[i].Shard, Reader: reader, ReadsPerSecond: perSecond})
		_, _ = n.Fetch(ctx, httpwire.PathDemand, &httpwire.Query{}, body) // Without it, mirrors only come later.
	}
}
