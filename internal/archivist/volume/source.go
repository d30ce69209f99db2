package volume

import (
	"context"
	"fmt"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// This file gives a volume's epochs from its objects, for when its index is damaged. Nothing mends
// an index. The epochs are pulled into a new volume, with the same checks as from any other source.

// A Source gives epochs to a puller. The methods are those of Volume.
type Source interface {
	SignedRoot(epoch uint64) ([]byte, error)
	Layout(epoch uint64) ([]wire.SealedShard, error)
	Fill(epoch uint64, shards []wire.SealedShard) error
	Lacks(epoch uint64, shard uint32) (bool, error)
	Records(r *wire.RecordsRequest) (*wire.Records, error)
}

// A Lister is a Source other than an index.
type Lister interface {
	Pages(r *wire.PagesRequest) (*wire.PageEdits, error)
}

// Sources returns what has v's epochs, the surest first. An object is either right or refused.
func (v *Volume) Sources() []Source {
	if v.Damaged() {
		return []Source{Objects{volume: v}, v}
	}
	return []Source{v}
}

// Reconcile condemns an index that has fewer epochs than its objects, as far as those have been listed.
// It has lost them, since each is indexed first. The volume then has them all the same.
func (v *Volume) Reconcile() {
	if v.BeingWritten() || v.run.Extent().End <= v.Epochs().End {
		return // Readers would wait for the lock.
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	x, had := v.run.Extent(), *v.summary.Load()
	if x.End <= had.End || v.BeingWritten() || durable.IsShortage(v.Unopened()) {
		return
	}
	// An index that cannot be read for now may have them, and a scrub will tell.
	if err := v.loadErr.Load(); err == nil || !MayPass(*err) {
		_ = v.Condemn(fmt.Errorf("its index lacks epochs %d to %d", had.End, x.End-1))
	}
	had.Partial = wire.SetOf(append(x.Complete.Lacks(wire.Epochs{First: had.End, End: x.End}), had.Partial...)...).Joined(maxPartialRuns)
	had.End = x.End
	v.summary.Store(&had)
}

// Objects is the Source that needs no index. It has all of a shard only where that was copied, and else what one epoch changed.
type Objects struct {
	volume    *Volume
	unchecked bool
}

// Remains returns the Source of last resort, which also reads damaged objects. Neither its answers nor its refusals can be trusted.
func (v *Volume) Remains() Objects { return Objects{v, true} }

func (o Objects) epoch(number uint64) (*objects.Epoch, error) {
	if o.unchecked {
		return o.volume.run.Remains(o.ctx(), number)
	}
	epochs, err := o.volume.run.Epochs(o.ctx(), number)
	if err != nil {
		return nil, err
	}
	return &epochs[0], nil
}

func (o Objects) ctx() context.Context { return o.volume.library.ctx }

func (o Objects) at(epoch uint64) (*objects.Epoch, objects.Table, error) {
	e, err := o.epoch(epoch)
	if err != nil {
		return nil, nil, err
	}
	table, err := e.Table()
	return e, table, err
}

// SignedRoot implements Source.
func (o Objects) SignedRoot(epoch uint64) ([]byte, error) {
	e, _, err := o.at(epoch)
	if err != nil {
		return nil, err
	} else if len(e.SignedRoot) == 0 {
		return nil, fmt.Errorf("the root of epoch %d: %w", epoch, objects.ErrDamaged)
	}
	return e.SignedRoot, nil
}

// Layout implements Source.
func (o Objects) Layout(epoch uint64) (shards []wire.SealedShard, _ error) {
	_, table, err := o.at(epoch)
	for i := range table {
		shards = append(shards, *sealedOf(&table[i]))
	}
	return shards, err
}

// Fill implements Source.
func (o Objects) Fill(epoch uint64, shards []wire.SealedShard) error {
	_, table, err := o.at(epoch)
	for i := 0; i < len(shards) && err == nil; i++ {
		s := table.Over(shards[i].Lo, shards[i].Hi).Find(shards[i].Shard)
		if s == nil || !s.Fill(len(o.volume.library.cfg.Params.Top), &shards[i]) {
			err = fmt.Errorf("shard %d has no top opening at epoch %d", shards[i].Shard, epoch)
		}
	}
	return err
}

// Lacks implements Source.
func (o Objects) Lacks(epoch uint64, shard uint32) (bool, error) {
	_, table, err := o.at(epoch)
	s := table.Find(shard)
	return s == nil || s.Lacked, err
}

// change returns nil for a shard that is as it was at the pull's base.
func (o Objects) change(p *wire.Pull) (*objects.Epoch, *objects.Change, error) {
	e, _, err := o.at(p.Cut.Epoch)
	if err != nil {
		return nil, nil, err
	}
	c := e.Change(p.Shard)
	if (c == nil || !c.Whole) && (p.Base == nil || p.Base.Epoch+1 != e.Number) {
		return nil, nil, errOnlyChanges(e.Number)
	}
	return e, c, nil
}

func errOnlyChanges(epoch uint64) error {
	return fmt.Errorf("%w, and its objects have only what epoch %d changed", ErrDamaged, epoch)
}

// Pages implements Lister.
func (o Objects) Pages(r *wire.PagesRequest) (*wire.PageEdits, error) {
	e, err := o.epoch(r.Cut.Epoch)
	if err != nil {
		return nil, err
	}
	pages := new(wire.PageEdits)
	if c := e.Change(r.Shard); c != nil {
		if pages, err = o.volume.run.Pages(o.ctx(), e, c); err != nil {
			return nil, err
		}
	}
	if pages.Whole {
		return wire.EditsOf(pageSlice(pages.Pages), r.Skip, nil, false), nil
	} else if r.Base == nil || r.Base.Epoch+1 != e.Number {
		return nil, errOnlyChanges(e.Number)
	}
	return pages, nil
}

type pageSlice []wire.PageInfo

func (p pageSlice) SlotsUsed() int               { return len(p) }
func (p pageSlice) PageInfo(i int) wire.PageInfo { return p[i] }

// Records implements Source.
func (o Objects) Records(r *wire.RecordsRequest) (*wire.Records, error) {
	reply := new(wire.Records)
	if len(r.Ranges) == 0 {
		return reply, nil
	}
	e, c, err := o.change(&r.Pull)
	if c == nil {
		return reply, err
	}
	left := r.Ranges
	err = o.volume.run.EachRow(o.ctx(), e, c, wire.KeyRange{Lo: left[0].Lo, Hi: left[len(left)-1].Hi}, func(w *wire.Written) bool {
		for len(left) > 1 && !(wire.KeyRange{Hi: left[0].Hi}).Has(w.Key) {
			left = left[1:]
		}
		return !left[0].Has(w.Key) || reply.Add(w.Key, w.Value, w.Deleted)
	})
	// Another source can go on from a part that is lost.
	if err != nil && (len(reply.Written) == 0 || !endAt(reply, reply.Written[len(reply.Written)-1].Key, r.Ranges)) {
		return nil, err
	}
	return reply, nil
}
