package reads

import (
	"errors"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

// This file gives archives the cuts that they pull. It makes no opening and
// vouches for nothing, since the archive checks all against the root (R18).

// Pull answers a *wire.DeltasRequest, a *wire.PagesRequest or a *wire.RecordsRequest.
func (s *Service) Pull(request wire.Message) (reply wire.Message, err error) {
	switch r := request.(type) {
	case *wire.DeltasRequest:
		reply = s.pullDeltas(r)
	case *wire.PagesRequest:
		reply, err = s.pullPages(r)
	case *wire.RecordsRequest:
		reply, err = s.pullRecords(r)
	default:
		err = wire.Failf(wire.Denied, "a node does not answer an archive's %T", request)
	}
	switch {
	case errors.Is(err, store.ErrNotYet):
		return nil, wire.Failf(wire.TooNew, "%v", err)
	case errors.Is(err, store.ErrNotKept), errors.Is(err, store.ErrNotFound):
		return nil, wire.Failf(wire.NotHeld, "%v", err)
	case err != nil:
		return nil, err
	}
	return reply, nil
}

// pulled returns a shard's version. Those of the last few epochs are in memory.
func (s *Service) pulled(shard uint32, at wire.Mark) (*store.Version, error) {
	v := s.view.Load()
	if v.empty() || at.Epoch > v.epoch {
		return nil, store.ErrNotYet // Until then the batch may not be the one that was sealed.
	}
	if state := v.state(at.Epoch); state != nil {
		for i := range state.cuts {
			if c := &state.cuts[i]; c.shard == shard && c.seq == at.Seq {
				version, err := s.versionOf(c)
				return version, s.unlessComing(v, shard, at.Seq, err)
			}
		}
	}
	version, err := s.cfg.Store.At(shard, at.Seq)
	return version, s.unlessComing(v, shard, at.Seq, err)
}

// unlessComing returns err, but does not deny a cut that the store has yet to reach. It may still be in the WAL or on its
// way to the disk, and an archive gives up a cut that every holder denies. A former holder gets no more once it has recovered.
func (s *Service) unlessComing(v *view, shard uint32, seq uint64, err error) error {
	if !errors.Is(err, store.ErrNotKept) && !errors.Is(err, store.ErrNotFound) {
		return err
	}
	follows := slices.ContainsFunc(v.absorbed, func(a wire.ShardState) bool { return a.Shard == shard && a.Follows(s.cfg.Self) })
	h := v.holdingOf(shard)
	follows = follows || h != nil && h.holders.Load().follower
	storedSeq, stored := s.cfg.Store.StoredSeq(shard)
	if (!stored || storedSeq < seq) && (follows || stored && h != nil && s.cfg.Replica(shard) == nil) {
		return store.ErrNotYet
	}
	return err
}

func (s *Service) pullDeltas(r *wire.DeltasRequest) *wire.Deltas {
	reply := new(wire.Deltas)
	for i, sizeBytes := 0, 0; i < len(r.Pulls) && sizeBytes < wire.PullBytes; i++ {
		delta, err := s.pullDelta(&r.Pulls[i])
		delta.Soon = errors.Is(err, store.ErrNotYet) // The archive learns of any other error when it asks for that cut alone.
		reply.All, sizeBytes = append(reply.All, delta), sizeBytes+delta.Bytes()
	}
	return reply
}

func (s *Service) pullDelta(p *wire.Pull) (none wire.Delta, _ error) {
	version, err := s.pulled(p.Shard, p.Cut)
	if err != nil || p.Base == nil {
		return none, err
	}
	base, err := s.pulled(p.Shard, *p.Base)
	if err != nil {
		return none, err
	}
	delta, dir := wire.Delta{Edits: version.EditsSince(base)}, version.Dir()
	if delta.Bytes() >= wire.PullBytes {
		return none, nil
	}
	var ranges []wire.KeyRange
	for _, e := range delta.Edits {
		if !e.Digest.IsZero() {
			ranges = append(ranges, wire.KeyRange{Lo: e.Lo, Hi: dir.Fence(dir.Find(e.Lo) + 1)})
		}
	}
	var records wire.Records
	err = s.cfg.Store.EachWritten(version, p.Base.Seq, ranges, func(c store.Change) bool { return records.Add(c.Key, c.Value, c.Deleted) })
	if delta.Written = records.Written; err != nil || records.Next != nil {
		return none, err
	}
	return delta, nil
}

func (s *Service) pullPages(r *wire.PagesRequest) (wire.Message, error) {
	version, err := s.pulled(r.Shard, r.Cut)
	if err != nil {
		return nil, err
	}
	if r.Base != nil {
		if base, err := s.pulled(r.Shard, *r.Base); err == nil {
			return wire.EditsOf(version, r.Skip, version.EditsSince(base), true), nil
		}
	}
	return wire.EditsOf(version, r.Skip, nil, false), nil
}

func (s *Service) pullRecords(r *wire.RecordsRequest) (wire.Message, error) {
	version, err := s.pulled(r.Shard, r.Cut)
	if err != nil {
		return nil, err
	}
	if err := r.Validate(version.Range()); err != nil {
		return nil, err
	}
	reply := new(wire.Records)
	if r.Base != nil {
		return reply, s.cfg.Store.EachWritten(version, r.Base.Seq, r.Ranges, func(c store.Change) bool {
			return reply.Add(c.Key, c.Value, c.Deleted)
		})
	}
	for _, keys := range r.Ranges {
		for more := true; more && reply.Next == nil; {
			_, p, err := s.cfg.Store.Page(version, keys.Lo)
			if err != nil {
				return nil, err
			}
			records := p.Within(keys.Lo, keys.Hi)
			left := records
			err = s.cfg.Store.EachValue(version, records, func(value []byte) bool {
				key := left[0].Key
				left = left[1:]
				return reply.Add(key, value, false)
			})
			if err != nil {
				return nil, err
			}
			keys.Lo, more = p.Hi, len(p.Hi) > 0 && page.Below(p.Hi, keys.Hi)
		}
	}
	return reply, nil
}
