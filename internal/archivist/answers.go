package archivist

import (
	"cmp"
	"errors"
	"slices"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/archivist/volume"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/bucket"
)

// This file answers the archives that pull from this one, which may be this one itself. They check the replies.

// Answer serves a request for what this archive has on its disk.
func (a *Archive) Answer(request wire.Message) (wire.Message, error) {
	switch r := request.(type) {
	case *wire.StatementRequest:
		return a.answerStatement()
	case *wire.ReadinessRequest:
		return a.answerReadiness()
	case *wire.CutsRequest:
		return a.fromAny(r.Epoch, r.Epoch, func(v volume.Source) (wire.Message, error) { return a.answerCuts(v, r) })
	case *wire.PagesRequest:
		return a.fromAny(r.Cut.Epoch, r.Cut.Epoch, func(v volume.Source) (wire.Message, error) { return a.answerPages(v, r) })
	case *wire.RecordsRequest:
		since := r.Cut.Epoch
		if r.Base != nil {
			if since = r.Base.Epoch; since >= r.Cut.Epoch {
				return nil, wire.Failf(wire.Invalid, "the base is not before the cut")
			}
		}
		return a.fromAny(since, r.Cut.Epoch, func(v volume.Source) (wire.Message, error) { return a.answerRecords(v, r) })
	}
	return nil, wire.Failf(wire.Invalid, "an archive does not answer a %T", request)
}

// AnswerNode serves a node that has lost a shard. Like a reader, it gets nothing that has expired.
func (a *Archive) AnswerNode(request wire.Message) (wire.Message, error) {
	var pull *wire.Pull
	switch r := request.(type) {
	case *wire.PagesRequest:
		pull = &r.Pull
	case *wire.RecordsRequest:
		pull = &r.Pull
	default:
		return nil, wire.Failf(wire.Denied, "an archive does not answer a node's %T", request)
	}
	if err := a.leaseRefusal(); err != nil {
		return nil, wire.Failf(wire.Unavailable, "%v", err)
	} else if pull.Base != nil || !a.serves(pull.Cut.Epoch) {
		return nil, wire.Failf(wire.NotHeld, "%v does not serve epoch %d", a.cfg.Self, pull.Cut.Epoch)
	}
	return a.Answer(request)
}

// fromAny returns the answer of the first volume with an epoch that gives one. It prefers those that reach
// back to since, as a volume's first epoch has no deletions. The refusal is NotHeld only if each of them says that.
func (a *Archive) fromAny(since, epoch uint64, answer func(volume.Source) (wire.Message, error)) (wire.Message, error) {
	a.answering <- struct{}{}
	defer func() { <-a.answering }()
	var refusal, lacked error
	if unopened, why := a.unopened(); unopened.Has(epoch) {
		refusal = failureOf(why)
	}
	all := slices.Concat(a.library.Having(since, epoch), a.library.Having(epoch, epoch))
	for i, v := range all {
		if slices.Contains(all[:i], v) {
			continue
		}
		var failure error
		for _, source := range v.Sources() {
			reply, err := answer(source)
			if err == nil {
				return reply, nil
			} else if failure == nil || failureOf(err).Code == wire.NotHeld {
				failure = err
			}
		}
		spoilt := errors.Is(failure, objects.ErrDamaged) || errors.Is(failure, bucket.ErrUnreadable)
		if spoilt {
			if reply, err := answer(v.Remains()); err == nil {
				return reply, nil
			}
		}
		if errors.Is(failure, volume.ErrDamaged) || spoilt {
			if bridge := v.Bridge(epoch); bridge != nil {
				if reply, err := answer(bridge); err == nil {
					return reply, nil
				} else if failureOf(err).Code == wire.Waiting {
					failure = err
				}
			}
		}
		if f := failureOf(failure); f.Code == wire.NotHeld {
			lacked = f
		} else if refusal == nil {
			refusal = caused{f, failure}
		}
	}
	return nil, cmp.Or[error](refusal, lacked, wire.Failf(wire.NotHeld, "%v lacks epoch %d", a.cfg.Self, epoch))
}

// caused keeps the cause of a refusal, for when the archive has asked itself.
type caused struct {
	*wire.Failure
	cause error
}

func (c caused) Unwrap() []error { return []error{c.Failure, c.cause} }

// failureOf has the code Waiting for a fault that may pass.
func failureOf(err error) *wire.Failure {
	if failure, ok := errors.AsType[*wire.Failure](err); ok {
		return failure
	} else if volume.MayPass(err) || bucket.MayPass(err) {
		return &wire.Failure{Code: wire.Waiting, Detail: err.Error()}
	}
	return &wire.Failure{Code: wire.Unavailable, Detail: err.Error()}
}

// stored returns a shard's number and range at an epoch, if v has its records.
func (a *Archive) stored(v volume.Source, epoch uint64, shard uint32) (*wire.SealedShard, error) {
	layout, err := v.Layout(epoch)
	if err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(layout, func(s wire.SealedShard) bool { return s.Shard == shard }); i >= 0 {
		if lacks, err := v.Lacks(epoch, shard); err != nil || !lacks {
			return &layout[i], err
		}
	}
	return nil, wire.Failf(wire.NotHeld, "%v lacks shard %d at epoch %d", a.cfg.Self, shard, epoch)
}

func (a *Archive) answerRecords(v volume.Source, r *wire.RecordsRequest) (wire.Message, error) {
	shard, err := a.stored(v, r.Cut.Epoch, r.Shard)
	if err == nil {
		err = r.Validate(shard.Lo, shard.Hi)
	}
	if err != nil {
		return nil, err
	}
	return v.Records(r)
}

// answerCuts gives the shards up to the first that cannot be read. The asker gets the rest elsewhere.
func (a *Archive) answerCuts(v volume.Source, r *wire.CutsRequest) (wire.Message, error) {
	shards, err := v.Layout(r.Epoch)
	if err != nil {
		return nil, err
	}
	shards = slices.DeleteFunc(shards, func(s wire.SealedShard) bool { return !r.Keys.Overlaps(s.Lo, s.Hi) })
	if len(shards) == 0 || !shards[0].Covers(r.Keys.Lo) {
		return nil, wire.Failf(wire.NotHeld, "%v lacks those keys", a.cfg.Self)
	}
	err = v.Fill(r.Epoch, shards)
	if shards = slices.DeleteFunc(shards, func(s wire.SealedShard) bool { return s.TopA == nil }); len(shards) == 0 {
		return nil, err
	}
	signed, err := v.SignedRoot(r.Epoch)
	if err != nil {
		root, err := a.Root(r.Epoch)
		if err != nil {
			return nil, err
		}
		signed = root.Signed
	}
	return &wire.Cuts{SignedRoot: signed, Shards: shards}, nil
}

func (a *Archive) answerPages(source volume.Source, r *wire.PagesRequest) (wire.Message, error) {
	v, isIndex := source.(*volume.Volume)
	if !isIndex {
		if _, err := a.stored(source, r.Cut.Epoch, r.Shard); err != nil {
			return nil, err
		}
		return source.(volume.Lister).Pages(r)
	}
	listAt := func(epoch uint64) (*volume.List, error) {
		shard, err := a.stored(v, epoch, r.Shard)
		if err != nil {
			return nil, err
		}
		one := []wire.SealedShard{*shard}
		if err := v.Fill(epoch, one); err != nil {
			return nil, err
		}
		return a.list(&cut{SealedShard: one[0], epoch: epoch, volume: v, store: v})
	}
	list, err := listAt(r.Cut.Epoch)
	if err != nil {
		return nil, err
	}
	if r.Base != nil && v.Epochs().Has(r.Base.Epoch) {
		if base, err := listAt(r.Base.Epoch); err == nil {
			return wire.EditsOf(list, r.Skip, list.EditsSince(base), true), nil
		}
	}
	return wire.EditsOf(list, r.Skip, nil, false), nil
}
