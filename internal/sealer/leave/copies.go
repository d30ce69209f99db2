package leave

import (
	"errors"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file has the duties of those that hold records: the live shards, the window, the pins and the archived epochs.

// quorum is how many members a shard needs for a write.
const quorum = 2

func (d *departure) shards() error {
	if d.how != Stopped {
		return d.shardsForGood()
	}
	for _, s := range slices.Concat(d.Status.Shards, d.Status.Absorbed) {
		shard := d.State.Shard(s.Shard)
		if shard == nil {
			return errors.New("the shards are changing")
		}
		healthy := those(shard.Members, func(p wire.Peer) bool { return !slices.Contains(s.Unhealthy, p) })
		left := len(those(healthy, d.stays))
		if left == len(healthy) {
			continue
		}
		// A learner that stands by becomes a member as soon as the shard loses its quorum.
		if s.Repair == wire.RepairStandby && s.Copies > s.Healthy && !slices.ContainsFunc(shard.Learners, d.goes) {
			left++
		}
		if left < quorum {
			return fmt.Errorf("shard %d would lack two healthy replicas, since it has none on %v", s.Shard, wire.Names(s.Unhealthy))
		}
	}
	return nil
}

func (d *departure) shardsForGood() error {
	for _, p := range d.peers {
		switch n := d.State.Node(p); {
		case n == nil || len(n.Holds) == 0:
		case d.Expendable == nil:
			return fmt.Errorf("%v still holds %d shards: drain it first", p, len(n.Holds))
		case len(d.Expendable.Short) > 0:
			return fmt.Errorf("shard %d is not known to have two healthy replicas besides %v", d.Expendable.Short[0], p)
		}
	}
	return nil
}

func (d *departure) pastEpochs() error {
	if d.how != Stopped {
		return d.pastEpochsForGood()
	}
	holds := func(number uint32, besides wire.Peer) bool {
		shard := d.State.Shard(number)
		return shard != nil && slices.ContainsFunc(shard.Holders(), func(p wire.Peer) bool { return p != besides && d.goes(p) })
	}
	for _, s := range slices.Concat(d.Status.Shards, d.Status.Absorbed) {
		if s.PinCopiesLacking == 1 && holds(s.Shard, 0) {
			return fmt.Errorf("a pinned epoch may lose its last copy of shard %d", s.Shard)
		}
	}
	for _, e := range d.Status.Awaited {
		if !e.Pinned && holds(e.Shard, e.Node) {
			return uncopied(&e)
		}
	}
	return nil
}

// uncopied says that a node has yet to get an epoch.
func uncopied(e *wire.ScarceEpoch) error {
	if e.Pinned {
		return fmt.Errorf("%v has yet to copy shard %d as of the pinned epoch %d; "+
			"if 'status' shows no copy, start the nodes that are down, or unpin it", e.Node, e.Shard, e.Epoch)
	}
	return fmt.Errorf("at most one failure domain is known to have shard %d as of epoch %d, "+
		"which has yet to be copied or to leave the proof window", e.Shard, e.Epoch)
}

func (d *departure) pastEpochsForGood() error {
	if d.Expendable == nil || d.Expendable.Keeps == nil {
		return nil
	}
	e := d.Expendable.Keeps
	if e.Pinned {
		return fmt.Errorf("shard %d is not known to have two copies of the pinned epoch %d besides that of %v: "+
			"wait until 'status' shows them, or unpin the epoch", e.Shard, e.Epoch, e.Node)
	}
	return fmt.Errorf("%v may have the last copy of shard %d as of epoch %d: wait until that has left the proof window", e.Node, e.Shard, e.Epoch)
}

func (d *departure) archives() error {
	for _, p := range those(d.peers, wire.Peer.IsArchive) {
		var err error
		if d.how == Stopped {
			err = d.archiveStops(p)
		} else {
			err = d.State.CanSpareArchive(p, d.vouched)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *Facts) vouched(a *wire.ArchiveInfo) *wire.ArchiveReport { return f.Vouched[a.ID] }

// LeftToNodes returns the epochs of the window, before end, that an archive has and no other has vouched for.
func (f *Facts) LeftToNodes(archive wire.Peer, end uint64) wire.EpochSet {
	return f.State.OnlyIn(archive, f.vouched).Within(wire.Epochs{First: f.State.WindowStart(), End: end})
}

// archiveStops wants each epoch of p on another archive that is up. An only archive must be allowed a restart.
func (d *departure) archiveStops(p wire.Peer) error {
	all := d.State.Directory()
	going := all.Find(p)
	for _, piece := range all.Pieces(going.Keys) {
		var down, staying []wire.Peer
		// Each archive lets epochs expire at its own moment. One that its budget has made give up more speaks only for itself.
		var expired uint64
		wantedFrom := wire.NoEpoch
		alone, served := going.Kept.Within(wire.Epochs{End: all.WindowStart}), false
		for i := range all.All {
			a := &all.All[i]
			if !a.Keys.Has(piece.Lo) {
				continue
			}
			if d.stays(a.ID) {
				staying, wantedFrom = append(staying, a.ID), min(wantedFrom, a.Oldest)
			}
			if !all.Up(a) {
				down = append(down, a.ID)
			} else if d.stays(a.ID) {
				alone, served, expired = alone.Without(d.taken(a, going)), true, max(expired, a.Expired)
			}
		}
		if served {
			alone = alone.Among(all.From(max(expired, wantedFrom)))
		}
		if len(staying) > 0 && len(down) > 0 && (len(alone) > 0 || !served && all.Up(going)) {
			return fmt.Errorf("no archive that is up would have some keys' past: first start or remove %v", wire.Names(down))
		}
		for _, other := range staying {
			// An archive copies only the epochs that others have of all its keys.
			a := all.Find(other)
			if due := alone.Among(all.From(a.Oldest)).Among(all.Stored(a.Keys, other)); len(due) > 0 {
				return fmt.Errorf("%v has yet to copy epoch %d from %v", other, due[0].First, p)
			}
		}
	}
	return nil
}

// taken returns the epochs of which the archive a has all that another can give. Reports do not say which
// shards of an epoch are lacked, or which epochs are damaged, so for those a must say that it has asked.
func (d *departure) taken(a, from *wire.ArchiveInfo) wire.EpochSet {
	switch r := d.Archives[a.ID]; {
	case r == nil || slices.Contains(r.Sources, from.ID):
		if a.DamagedVolumes > 0 {
			return nil
		}
		return a.Complete()
	case from.DamagedVolumes > 0:
		return from.Kept
	}
	return wire.SetOf(slices.Concat(a.Complete(), from.Partial)...)
}
