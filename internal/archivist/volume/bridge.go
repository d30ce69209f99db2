package volume

import (
	"maps"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file lets the copy of a damaged volume go on beyond epochs that are lost, in the index and in the objects.

// A Bridge is a Source of whole shards at an epoch that follows lost ones. It takes each as it was before those,
// with the changes that are left. Only the puller's checks can tell whether that is all of them.
type Bridge struct{ Replay }

// Bridge returns nil unless v is damaged, and its copy has stopped a little short of the epoch before this one.
func (v *Volume) Bridge(epoch uint64) *Bridge {
	b := &Bridge{Replay{Objects: v.Remains(), from: v.first}}
	for _, other := range v.library.All() {
		if has := other.Epochs(); !other.Damaged() && has.First < min(has.End, epoch) && min(has.End, epoch) >= b.from {
			b.from, b.base = min(has.End, epoch), other
		}
	}
	if !v.Damaged() || b.from == epoch {
		return nil
	} else if segmentBytes, _ := v.run.Cost(wire.Epochs{First: b.from, End: epoch}); segmentBytes > maxReplayBytes {
		return nil
	}
	return b
}

// HasTable reports whether v's objects can say which shards an epoch has.
func (v *Volume) HasTable(epoch uint64) bool {
	_, _, err := v.Remains().at(epoch)
	return err == nil
}

func (b *Bridge) list(p *wire.Pull) (*List, error) {
	_, table, err := b.at(p.Cut.Epoch)
	if err != nil {
		return nil, err
	} else if s := table.Find(p.Shard); s != nil {
		return b.List(p.Cut.Epoch, sealedOf(s))
	}
	return nil, errOnlyChanges(p.Cut.Epoch)
}

// Pages implements Lister.
func (b *Bridge) Pages(r *wire.PagesRequest) (*wire.PageEdits, error) {
	l, err := b.list(&r.Pull)
	if err != nil {
		return nil, err
	}
	return wire.EditsOf(l, r.Skip, nil, false), nil
}

// Records implements Source. It holds one page's at a time.
func (b *Bridge) Records(r *wire.RecordsRequest) (*wire.Records, error) {
	if r.Base != nil || len(r.Ranges) == 0 {
		return b.Objects.Records(r)
	}
	l, err := b.list(&r.Pull)
	if err != nil {
		return nil, err
	}
	changes, err := b.changes(r.Cut.Epoch, wire.KeyRange{Lo: r.Ranges[0].Lo, Hi: r.Ranges[len(r.Ranges)-1].Hi})
	if err != nil {
		return nil, err
	}
	reply := new(wire.Records)
	for _, keys := range r.Ranges {
		for i := l.Find(keys.Lo); i < l.SlotsUsed() && page.Below(l.Keys(i).Lo, keys.Hi); i++ {
			values, err := b.valuesAfter(changes, l.Keys(i))
			if err != nil {
				return nil, err
			}
			for _, key := range slices.Sorted(maps.Keys(values)) {
				if keys.Has([]byte(key)) && !reply.Add([]byte(key), values[key], false) {
					return reply, nil
				}
			}
		}
	}
	return reply, nil
}
