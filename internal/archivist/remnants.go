package archivist

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/shardroot/shardroot/internal/archivist/volume"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file pieces together a table of shards, a page list or a page that no archive gives whole. The result
// gets the same checks as any reply, so an archive that lies here can only keep it from being made.

// maxVolumesAsked bounds the volumes that one archive may claim to have of an epoch.
const maxVolumesAsked = 16

func (a *Archive) answerRemnants(r *wire.RemnantsRequest) (wire.Message, error) {
	if !r.Keys.Valid() {
		return nil, wire.Failf(wire.Invalid, "no such range")
	}
	// One that ends just before the epoch has all that the epoch left alone.
	all := slices.DeleteFunc(slices.Clone(a.library.All()), func(v *volume.Volume) bool {
		has := v.Epochs()
		return has.First == has.End || r.Epoch < has.First || r.Epoch > v.Lost().End
	})
	reply := new(wire.Remnants)
	if uint64(r.Volume) < uint64(len(all)) {
		reply = all[r.Volume].Remnants(r)
	}
	reply.Volumes = uint32(len(all))
	return reply, nil
}

// A pool is the archives that may have something left of an epoch. One that fails is not asked again.
type pool struct {
	*Archive
	members []wire.Peer
}

// poolOf returns nil unless the sources' failure shows damage. Sound ones have no more than they have just given.
func (a *Archive) poolOf(keys wire.KeyRange, failure error) *pool {
	if !someAreDamaged(failure) {
		return nil
	}
	d, p := a.directory.Load(), &pool{a, []wire.Peer{a.cfg.Self}}
	for i := 0; d != nil && i < len(d.All); i++ {
		if other := &d.All[i]; other.ID != a.cfg.Self && d.Up(other) && other.Keys.Overlaps(keys.Lo, keys.Hi) {
			p.members = append(p.members, other.ID)
		}
	}
	return p
}

// each passes use what every volume of the pool has left.
func (p *pool) each(request wire.RemnantsRequest, use func(wire.Remnant)) {
	p.members = slices.DeleteFunc(p.members, func(peer wire.Peer) bool {
		for next, volumes := request, uint32(1); next.Volume < min(volumes, maxVolumesAsked); {
			reply, err := ask[*wire.Remnants](p.Archive, peer, new(next))
			if err != nil {
				return true
			}
			for _, r := range reply.List {
				if r.Epoch > request.Epoch || !next.Keys.Has(r.Key) || len(r.Key) > wire.MaxKeyBytes {
					return true
				}
				use(r)
			}
			if volumes = reply.Volumes; len(reply.List) > 0 && bytes.Compare(reply.Next, next.Keys.Lo) > 0 {
				next.Keys.Lo = reply.Next
			} else {
				next.Keys, next.Volume = request.Keys, next.Volume+1
			}
		}
		return false
	})
}

func (p *pool) newestFirst(epoch uint64, kind wire.RemnantKind, keys wire.KeyRange) (all []wire.Remnant) {
	p.each(wire.RemnantsRequest{Epoch: epoch, Kind: kind, Keys: keys}, func(r wire.Remnant) { all = append(all, r) })
	slices.SortStableFunc(all, func(a, b wire.Remnant) int { return cmp.Compare(b.Epoch, a.Epoch) })
	return all
}

// pieceShards is archivedAt from remnants. It returns nil if those will not do.
func (a *Archive) pieceShards(epoch uint64, keys wire.KeyRange, failure error) *sealed {
	from := a.poolOf(keys, failure)
	if from == nil {
		return nil
	}
	root, err := a.Root(epoch)
	if err != nil {
		return nil
	}
	all := func(kind wire.RemnantKind) []wire.Remnant { return from.newestFirst(epoch, kind, wire.KeyRange{}) }
	s := new(sealed)
	shards, err := volume.ShardsOf(a.params.Shape, keys, all(wire.LayoutRemnant), all(wire.TopsRemnant), all(wire.StepRemnant))
	if err == nil {
		_, err = a.extend(s, &wire.Cuts{SignedRoot: root.Signed, Shards: shards}, epoch, keys)
	}
	if err != nil {
		return nil
	}
	return s
}

// pieceList is listFrom from remnants. It returns nil if those will not do.
func (p *puller) pieceList(c *change, failure error) *volume.List {
	from := p.poolOf(wire.KeyRange{Lo: c.Lo, Hi: c.Hi}, failure)
	if from == nil {
		return nil
	}
	var older *volume.List
	if c.continues() {
		older = c.older
	}
	list, err := volume.ListOf(p.params.Shape, c.SealedShard, p.epoch, older, func(epoch uint64) []wire.Remnant {
		return from.newestFirst(epoch, wire.StepRemnant, volume.StepKeys(c.Shard))
	})
	if err != nil || c.checkList(list) != nil {
		return nil
	}
	return list
}

// pieceRows gives each key of some pages its newest remnant, and reports whether they then have their digests.
func (p *puller) pieceRows(c *change, indexes []int, failure error) (ok bool, err error) {
	from := p.poolOf(wire.KeyRange{Lo: c.Lo, Hi: c.Hi}, failure)
	if from == nil {
		return false, nil
	}
	wrong, err := p.writer.Check(c.list, c.older, indexes)
	for ; len(wrong) > 0 && err == nil; wrong = wrong[1:] {
		keys, newest := c.list.Keys(wrong[0]), map[string]uint64{}
		err = p.writer.Replace(keys, nil)
		from.each(wire.RemnantsRequest{Epoch: p.epoch, Kind: wire.RowRemnant, Keys: keys}, func(r wire.Remnant) {
			if epoch, seen := newest[string(r.Key)]; err == nil && len(r.Key) > 0 && (!seen || r.Epoch > epoch) {
				newest[string(r.Key)], err = r.Epoch, p.writer.Write([]wire.Written{r.Written})
			}
		})
		if still, failed := p.writer.Check(c.list, c.older, wrong[:1]); len(still) > 0 || failed != nil {
			return false, cmp.Or(err, failed)
		}
	}
	return err == nil, err
}
