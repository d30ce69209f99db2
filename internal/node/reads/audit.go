package reads

import (
	"slices"
	"sync"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/line"
)

// This file serves what an auditor adds up.

// A listing is the last epoch's worth of commitments that anyone asked for.
type listing struct {
	mu     sync.Mutex // one request at a time reaches the sealers
	epoch  uint64
	shards []httpwire.ShardCommitment
}

// Commitments returns every shard of an epoch in key order, which a sealer gives
// and which add up to the root. The caller must not change them.
func (s *Service) Commitments(epoch uint64) ([]httpwire.ShardCommitment, error) {
	if err := s.provable(s.view.Load(), epoch); err != nil {
		return nil, s.orArchivedWhole(err, epoch)
	}
	l := &s.listed
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.shards != nil && l.epoch == epoch {
		return l.shards, nil
	}
	reply, err := ask[*wire.EpochReply](s, &wire.EpochRequest{Epoch: epoch, All: true})
	if err != nil {
		return nil, s.orArchivedWhole(err, epoch)
	}
	claims := make([]commitment.Claim, len(reply.Shards))
	for i := range claims {
		sp := rangeOf(&reply.Shards[i].ShardState)
		claims[i] = commitment.Claim{Shard: sp.shard, Lo: sp.lo, Hi: sp.hi, Data: reply.Shards[i].Data}
	}
	root, err := s.checkRoot(reply.SignedRoot, epoch)
	if err == nil {
		err = commitment.CheckSum(s.params, root.Root, claims)
	}
	if err != nil {
		return nil, errBadSealer("commitments", err)
	}
	l.epoch, l.shards = epoch, make([]httpwire.ShardCommitment, len(claims))
	for i, claim := range claims {
		l.shards[i] = httpwire.ShardCommitment(claim)
	}
	return l.shards, nil
}

// Pages returns some of a shard's pages at an epoch, with their records from
// start on, and the start of the rest if there is more.
func (s *Service) Pages(epoch uint64, shard uint32, start []byte, keysOnly bool) (pages []httpwire.Page, next []byte, err error) {
	src, start, err := s.shardSource(epoch, shard, start)
	if err != nil {
		return nil, nil, err
	}
	err = s.inTurn(s.lines.slow, src, start, func(t *line.Permit) (err error) {
		if err = s.checkState(t, src, start); err != nil {
			return err
		}
		r := s.newReader(t, src)
		defer r.release()
		pages, next, err = r.shard.Pages(start, keysOnly)
		return err
	})
	return pages, next, err
}

// shardSource returns a shard's source at epoch, and key or else its first key.
func (s *Service) shardSource(epoch uint64, shard uint32, key []byte) (src source, from []byte, err error) {
	if len(key) == 0 {
		if key, err = s.firstKey(epoch, shard); err != nil {
			return src, nil, err
		}
	}
	if src, err = s.source(epoch, key); err == nil && src.shard != shard {
		err = httpwire.Errorf(httpwire.NotFound, "at epoch %d those keys are shard %d's, not shard %d's", epoch, src.shard, shard)
	}
	return src, key, err
}

// firstKey returns where a shard's range starts, which no split or merge changes.
func (s *Service) firstKey(epoch uint64, shard uint32) ([]byte, error) {
	v := s.view.Load()
	if i, ok := v.index[shard]; ok {
		return v.latest().layout[i].lo, nil
	}
	i := slices.IndexFunc(v.absorbed, func(s wire.ShardState) bool { return s.Shard == shard })
	if i >= 0 && epoch < v.absorbed[i].AbsorbedEpoch {
		return v.absorbed[i].Lo, nil
	}
	m, err := s.shardMap()
	if err != nil {
		return nil, err
	}
	for _, r := range m.routes {
		if r.value.Shard == shard {
			return r.value.Lo, nil
		}
	}
	if epoch < v.epoch && int64(shard) < int64(s.params.Shards()) { // It may have been absorbed since.
		if then, err := ask[*wire.EpochReply](s, &wire.EpochRequest{Epoch: epoch, Shards: []uint32{shard}}); err != nil {
			return nil, err
		} else if len(then.Shards) == 1 {
			return then.Shards[0].Lo, nil
		}
	}
	return nil, httpwire.Errorf(httpwire.NotFound, "there is no shard %d", shard)
}
