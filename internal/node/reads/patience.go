package reads

import (
	"bytes"
	"errors"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/node/proving"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/line"
)

// This file lets strangers' reads share their work without one holding up the others. What memory
// has is answered at once, what needs the disk shares one wait for it, and anything slower goes alone.

// These errors put a lookup off. They are not for the reader.
var (
	ErrSoon  = errors.New("the read needs KeysSoon")
	ErrAlone = errors.New("the read needs Key")
)

func isPutOff(err error) bool { return errors.Is(err, ErrSoon) || errors.Is(err, ErrAlone) }

// A patience is what a read may wait for.
type patience uint8

const (
	anyWait   patience = iota
	shortWait          // for a turn and the disk
	noWait
)

// AwaitAtOnce is Await for a read of one key, by a caller that cannot wait. It fails unless memory
// has the epoch's root, and the proof from the reader's own. It fails too for a read that IfSpare may refuse.
func (s *Service) AwaitAtOnce(q *httpwire.Query) (epoch uint64, ok bool) {
	v := s.view.Load()
	if s.behind(v) || v.hearsay || max(q.Epoch.N, q.MinEpoch) > v.epoch {
		return 0, false
	}
	epoch = s.choose(v, q.Key, q.Epoch, q.MinEpoch)
	if q.IsHedge() {
		if stray, _ := s.isStray(epoch, q.Key); stray {
			return 0, false
		}
	}
	state := v.state(epoch)
	if ok = state != nil; ok && q.Have.Set && q.Have.N < epoch {
		_, ok = s.recallConsistency(q.Have.N+1, state.root.LogSize)
	}
	return epoch, ok
}

// KeysAtOnce is Keys for a caller that cannot wait. It refuses nothing, and keeps no key. A lookup
// that it cannot answer gets ErrSoon or ErrAlone.
func (s *Service) KeysAtOnce(dst []byte, lookups []proving.Lookup) []byte {
	return s.keys(dst, lookups, nil, noWait)
}

// KeysSoon is Keys for lookups that KeysAtOnce has given ErrSoon. It keeps no key. One that needs
// terms derived, or has a long value, gets ErrAlone.
func (s *Service) KeysSoon(dst []byte, lookups []proving.Lookup) []byte {
	for i := range lookups {
		lookups[i].Key = bytes.Clone(lookups[i].Key) // A request to a sealer may outlast the call.
	}
	return s.keys(dst, lookups, nil, shortWait)
}

// sourceWithin is findSource for one key.
func (s *Service) sourceWithin(waits patience, epoch uint64, key []byte) (source, error) {
	if waits != noWait {
		return s.findSource(epoch, key, true)
	}
	v := s.view.Load()
	state, i := v.spanOf(epoch, key)
	if i < 0 || s.provable(v, epoch) != nil {
		return source{}, ErrAlone
	}
	shard, seq := state.layout[i].shard, state.seqOf(i)
	prover := s.cfg.Replica(shard)
	var c *cut
	if state.cuts != nil {
		c = &state.cuts[i]
	} else if old, ok := s.oldCuts.get(cutName{epoch, shard}); ok && old.covers(key) {
		c = old
	}
	if !state.tops.passed.Load() && (c == nil || state.cuts != nil) {
		return source{}, ErrSoon // It needs a pairing.
	}
	if prover != nil && c != nil {
		if version := c.version.Load(); version != nil {
			return source{c, version, prover}, nil
		}
	}
	if prover == nil || !prover.Holds(seq) {
		return source{}, ErrAlone
	} else if !s.cfg.Store.Remembers(shard, seq) {
		return source{}, ErrSoon
	}
	src, err := s.findSource(epoch, bytes.Clone(key), true)
	if err != nil {
		return source{}, ErrAlone
	}
	return src, nil
}

// enterWithin takes a turn in a line, and room for large pages, which the caller gives back.
func (s *Service) enterWithin(waits patience, t *line.Permit, l *line.Line) (takenBytes int64, err error) {
	if waits == noWait {
		if s.large.needBytes() > turnBytes || !t.TryEnter(l) {
			return 0, ErrSoon
		}
		return 0, nil
	}
	if takenBytes, err = s.large.take(); err == nil {
		err = t.Enter(l)
	}
	return takenBytes, err
}

// failedWithin is failed, unless the lookup is put off.
func (s *Service) failedWithin(waits patience, src source, key []byte, err error) error {
	switch {
	case isPutOff(err):
		return err
	case errors.Is(err, store.ErrOnDisk):
		return ErrSoon
	case waits == noWait:
		return ErrAlone
	}
	return s.failed(src, key, err)
}
