package reads

import (
	"crypto/sha256"
	"slices"
	"sync"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/page"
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

// maxPagesBytes is the size at which a reply takes no more records.
const maxPagesBytes = 1 << 20

// Pages returns some of a shard's pages at an epoch, with their records from
// start on, and the start of the rest if there is more.
func (s *Service) Pages(epoch uint64, shard uint32, start []byte, keysOnly bool) (pages []httpwire.Page, next []byte, err error) {
	src, start, err := s.shardSource(epoch, shard, start)
	if err != nil {
		return nil, nil, err
	}
	err = s.inTurn(s.lines.slow, src, start, func(t *line.Turn) (err error) {
		if err = s.checkState(t, src, start); err == nil {
			pages, next, err = s.listPages(t, src, start, keysOnly)
		}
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

// listPages loads as many pages as will probably fit, and then reads all their values together.
func (s *Service) listPages(t *line.Turn, src source, from []byte, keysOnly bool) (pages []httpwire.Page, next []byte, err error) {
	const overheadBytes = 48 // of a page or a record in memory
	valueBytes := int(src.state.Bytes() / max(1, src.state.Records()))
	if keysOnly {
		valueBytes = sha256.Size
	}
	var records []page.Record
	var ends []int
	next = from
	for size := 0; size < maxPagesBytes; {
		o, err := s.loadPage(nil, src, next, false)
		if err != nil {
			return nil, nil, err
		}
		pages = append(pages, httpwire.Page{Slot: src.state.Slot(next), Lo: o.Lo, Hi: o.Hi})
		for _, r := range o.Within(next, nil) {
			records, size = append(records, r), size+len(r.Key)+valueBytes+overheadBytes
		}
		ends, size = append(ends, len(records)), size+len(o.Lo)+len(o.Hi)+overheadBytes
		if next = o.Hi; len(next) == 0 || !page.Below(next, src.hi) {
			next = nil
			break
		}
	}
	values, size, err := s.values(src, records, keysOnly, maxPagesBytes)
	if err != nil {
		return nil, nil, err
	}
	s.charge(t, len(records), size)
	listed := make([]httpwire.Record, len(values))
	for i, value := range values {
		listed[i] = httpwire.Record{Key: records[i].Key, Value: value}
	}
	start := 0
	for i, end := range ends {
		if pages[i].Records = listed[start:min(end, len(listed))]; end > len(listed) {
			return pages[:i+1], records[len(listed)].Key, nil
		}
		start = end
	}
	return pages, next, nil
}
