package reads

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/cache"
	"github.com/shardroot/shardroot/internal/node/proving"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/line"
)

// This file answers for the shards that the node caches, and gives the caches of its own shards their states.
// Package cache knows only states. Which state an epoch has, and its top opening, is decided here.

// isCached reports whether key is the cache's to answer for at an epoch.
func (s *Service) isCached(waits patience, epoch uint64, key []byte) bool {
	if s.cfg.Cache.ShardOf(key) == nil {
		return false
	}
	state, i := s.view.Load().spanOf(epoch, key) // The node may have held the key, in a shard that has since split.
	if state == nil {
		// Only the cut says which shard that was, as after a restart. The present members may all have come later.
		cut, err := s.cachedCut(waits, epoch, key)
		return err != nil || s.cfg.Replica(cut.Shard) == nil
	}
	return i < 0 || s.cfg.Replica(state.layout[i].shard) == nil
}

func (s *Service) cachedShard(shard uint32) *cache.Shard {
	all := s.cfg.Cache.Shards()
	if i := slices.IndexFunc(all, func(c *cache.Shard) bool { return c.Shard == shard }); i >= 0 {
		return all[i]
	}
	return nil
}

func cachedCutOf(epoch uint64, sealed *wire.SealedShard) cache.Cut {
	return cache.Cut{
		StateName: wire.StateName{Shard: sealed.Shard, Seq: sealed.Cut.Seq, Epoch: epoch, Data: sealed.Data},
		Lo:        bytes.Clone(sealed.Lo), Hi: bytes.Clone(sealed.Hi), Top: commitment.Opening{A: sealed.TopA, B: sealed.TopB},
	}
}

// fetchedCuts has those of the epochs from before the node cached a shard.
type fetchedCuts struct {
	asking sync.Mutex // All of a new cache's readers want the same few.
	mu     sync.RWMutex
	cuts   map[uint64][]cache.Cut
}

// maxFetchedEpochs is more than a window has.
const maxFetchedEpochs = 1024

func cutWith(cuts []cache.Cut, key []byte) *cache.Cut {
	for i := range cuts {
		if page.Within(key, cuts[i].Lo, cuts[i].Hi) {
			return &cuts[i]
		}
	}
	return nil
}

// knownCut returns the checked cut that had a cached key at an epoch, or nil if memory lacks it.
func (s *Service) knownCut(v *view, epoch uint64, key []byte) *cache.Cut {
	if state := v.state(epoch); state != nil && state.tops.passed.Load() {
		if cut := cutWith(state.cached, key); cut != nil {
			return cut
		}
	}
	s.fetched.mu.RLock()
	defer s.fetched.mu.RUnlock()
	return cutWith(s.fetched.cuts[epoch], key)
}

// cachedCut is knownCut, which asks a sealer if it must and may.
func (s *Service) cachedCut(waits patience, epoch uint64, key []byte) (*cache.Cut, error) {
	v, f := s.view.Load(), &s.fetched
	gone := s.provable(v, epoch)
	if cut := s.knownCut(v, epoch, key); cut != nil && gone == nil {
		return cut, nil
	} else if waits != anyWait {
		return nil, ErrAlone
	} else if gone != nil {
		return nil, s.orArchived(gone, epoch, key)
	}
	if !s.overdue(v) { // Readers must not queue for silent sealers.
		f.asking.Lock()
		defer f.asking.Unlock()
	}
	if cut := s.knownCut(v, epoch, key); cut != nil {
		return cut, nil
	}
	c, err := s.fetchCut(v, epoch, key)
	if err != nil {
		return nil, err
	}
	cut := cache.Cut{StateName: wire.StateName{Shard: c.shard, Seq: c.seq, Epoch: epoch, Data: c.data}, Lo: c.lo, Hi: c.hi, Top: c.top}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.cuts == nil || len(f.cuts) >= maxFetchedEpochs {
		f.cuts = map[uint64][]cache.Cut{}
	}
	f.cuts[epoch] = append(slices.Clip(f.cuts[epoch]), cut)
	return &cut, nil
}

// cachedLatest returns the latest epoch for a key of a cached shard. While its page is still on its way, that is an earlier one,
// as far as any node may be behind. A new primary takes about that long to supply all the openings for the first time.
// So it is while other pages are, since a client that has had one key at an epoch asks for no less of its neighbours.
func (s *Service) cachedLatest(v *view, key []byte, minEpoch uint64) uint64 {
	newest, c := cutWith(v.latest().cached, key), s.cfg.Cache
	if newest == nil {
		return v.epoch
	}
	best, has := v.epoch, c.Has(newest, key)
	if has && c.Settled(newest) {
		return best
	}
	for epoch := v.epoch; epoch > max(minEpoch, v.windowStart) && v.epoch-epoch < s.lagEpochs; epoch-- {
		older := s.knownCut(v, epoch-1, key)
		if older == nil || !c.Follows(older, key) {
			continue
		} else if c.Settled(older) {
			return older.Epoch
		} else if !has {
			best, has = older.Epoch, true
		}
	}
	return best
}

func (s *Service) cachedAtHand(epoch uint64, key []byte) bool {
	if s.cfg.Cache.ShardOf(key) == nil {
		return false
	}
	cut := s.knownCut(s.view.Load(), epoch, key)
	return cut != nil && s.cfg.Cache.Has(cut, key)
}

// A cachedKey is a lookup in the cache.
type cachedKey struct {
	cut *cache.Cut
	cache.Found
	missed bool
	wait   cache.Wait
}

// lookInCache finds what proves a key, or has it fetched. A lone key's reader can be referred to its owner instead.
func (s *Service) lookInCache(waits patience, c *cachedKey, epoch uint64, key []byte, lone bool) (err error) {
	if c.cut, err = s.cachedCut(waits, epoch, key); err != nil {
		return err
	}
	if c.missed = !s.cfg.Cache.Look(c.cut, key, &c.Found); c.missed && waits != anyWait {
		return ErrAlone
	} else if !c.missed {
		return nil
	}
	if lone && !s.cfg.Cache.Has(c.cut, key) {
		if refusal := s.referral(s.cfg.Cache.Refers(key), errAnothers); refusal != nil {
			return refusal
		}
	}
	c.wait = s.cfg.Cache.Fetch(c.cut, key)
	return nil
}

var errAnothers = errors.New("another cache has that key")

// referral returns a refusal that names some holders, or nil if it can name none.
func (s *Service) referral(holders []wire.Peer, why error) *httpwire.Error {
	var nodes []httpwire.Node
	for _, p := range holders {
		if node, ok := s.Address(p); ok {
			nodes = append(nodes, node)
		}
	}
	if nodes == nil {
		return nil
	}
	refusal := httpwire.Errorf(httpwire.Unavailable, "%v", why)
	refusal.Nodes = nodes
	return refusal
}

// awaitCache waits for all that lookInCache has had fetched.
func (s *Service) awaitCache(wanted []wantedSlot, lookups []proving.Lookup) {
	for i := range wanted {
		if w := &wanted[i]; w.err == nil && w.cached.missed {
			if err := w.cached.wait.Wait(); !s.cfg.Cache.Look(w.cached.cut, lookups[i].Key, &w.cached.Found) {
				w.err = err
			}
		}
	}
}

// endCachedRead counts a read of a cached shard, and returns the refusal for its error, if any.
func (s *Service) endCachedRead(waits patience, cut *cache.Cut, key []byte, err error) error {
	if err != nil && (isPutOff(err) || waits == noWait) {
		return s.failedWithin(waits, source{}, key, err)
	}
	cached := s.cfg.Cache.ShardOf(key)
	if cached != nil {
		cached.Reads.Add(1)
	}
	if err == nil {
		return nil
	} else if refusal, ok := errors.AsType[*httpwire.Error](err); ok {
		return refusal
	}
	v, code := s.view.Load(), httpwire.Unavailable
	if gone := s.provable(v, cut.Epoch); gone != nil {
		return s.orArchived(gone, cut.Epoch, key)
	} else if errors.Is(err, line.ErrBusy) {
		code = httpwire.Overloaded
	}
	if cached != nil && (errors.Is(err, errLow) || errors.Is(err, cache.ErrMissing)) {
		cached.Refusing.Store(true)
		// Readers that the caches have no time for must not fall on the members, which supply them.
		refusal, owner := httpwire.Errorf(code, "shard %d at epoch %d: %v", cut.Shard, cut.Epoch, err), cached.Owner(key)
		if errors.Is(err, errLow) || errors.Is(err, cache.ErrComing) {
			return refusal
		} else if owner != 0 && owner != s.cfg.Self && cut.Epoch+recentEpochs > v.epoch {
			if node, ok := s.Address(owner); ok {
				refusal.Nodes = append(refusal.Nodes, node)
				return refusal
			}
		}
	}
	return s.elsewhere(key, nil, code, "shard %d at epoch %d: %v", cut.Shard, cut.Epoch, err)
}

// toOwner refers a read for which a member has no time to the cache that owns its key. It returns nil unless the caches spare the members.
func (s *Service) toOwner(v *view, key []byte, err error) *httpwire.Error {
	h := v.holding(key)
	if h == nil {
		return nil
	}
	holders, version := h.holders.Load(), s.newestVersion(v, h)
	if version == nil || !wire.SparesMembers(len(holders.Caches), len(holders.Members)) {
		return nil
	}
	return s.referral([]wire.Peer{cache.OwnerAmong(holders.Caches, h.strips.Of(version), key)}, err)
}

var errLongRange = errors.New("a cache serves only short ranges")

// cachedRange is Range for a cached shard. It holds no turn, since it may wait for pages.
func (s *Service) cachedRange(dst []byte, epoch uint64, q proof.Question) ([]byte, error) {
	cut, err := s.cachedCut(anyWait, epoch, q.First())
	if err != nil {
		return nil, err
	}
	// An export would pass the whole shard through every cache.
	if q.Limit > proving.MaxShortRange {
		err = errLongRange
	} else if dst, err = s.cfg.Cache.Shard(cut).Range(dst, q); err == nil {
		s.proofs.Add(1)
	}
	return dst, s.endCachedRead(anyWait, cut, q.First(), err)
}

// cachedDiff is Diff for a cached shard.
func (s *Service) cachedDiff(dst []byte, since, epoch uint64, spans []proof.Span, keysOnly bool) ([]byte, error) {
	first := spans[0].Start
	newer, err := s.cachedCut(anyWait, epoch, first)
	if err != nil {
		return nil, err
	}
	older, err := s.cachedCut(anyWait, since, first)
	if err != nil {
		return nil, err
	}
	if dst, err = s.cfg.Cache.Shard(newer).Diff(dst, s.cfg.Cache.Shard(older), spans, newer.Hi, keysOnly); err == nil {
		s.proofs.Add(1)
	}
	return dst, s.endCachedRead(anyWait, newer, first, err)
}

const stripsWait = 300 * time.Millisecond

// Strips returns the keys at which those of key's shard start. They must not be changed.
func (s *Service) Strips(key []byte) ([][]byte, error) {
	v := s.view.Load()
	if cached := s.cfg.Cache.ShardOf(key); cached != nil {
		// All the readers of a new cache ask at once, and would turn to the members.
		for waited := time.Duration(0); cached.Strips() == nil && waited < stripsWait; waited += giveWayStep {
			s.cfg.Cache.Sleep(giveWayStep)
		}
		if starts := cached.Strips(); starts != nil {
			return starts, nil
		}
	} else if h := v.holding(key); h == nil {
		return nil, s.elsewhere(key, nil, httpwire.NotHeld, "this node does not hold that key's shard")
	} else if version := s.newestVersion(v, h); version != nil {
		return h.strips.Of(version), nil
	}
	return nil, s.elsewhere(key, nil, httpwire.Unavailable, "this node does not have that shard's strips yet")
}

var errNoReplica = errors.New("this node does not serve that cut")

// SealedReplica returns the replica that held key at an epoch, for the shard's caches. It may wait for the disk. It
// asks no sealer, so a cache refers the readers of the epochs that memory lacks.
func (s *Service) SealedReplica(epoch uint64, key []byte) (_ cache.Replica, err error) {
	v := s.view.Load()
	if v.empty() || epoch > v.epoch || epoch == v.epoch && v.holding(key) != nil && s.late(v, key) {
		return cache.Replica{}, cache.ErrLater
	}
	state, i := v.spanOf(epoch, key)
	if i < 0 {
		return cache.Replica{}, errNoReplica
	}
	name := cutName{epoch, state.layout[i].shard}
	c, known := s.oldCuts.get(name)
	prover := s.cfg.Replica(name.shard)
	switch {
	case prover == nil:
		return cache.Replica{}, errNoReplica
	case state.cuts != nil:
		c, known = &state.cuts[i], true // Its top opening may be unchecked, and is not used.
	case !known || !c.covers(key):
		if c, err = s.unpackChecked(v, state, i); err != nil {
			return cache.Replica{}, err
		}
	}
	if c.version.Load() == nil {
		c.attach(s.cfg.Store.Expected(c.shard, c.seq))
	}
	version, err := s.versionOf(c)
	if err != nil {
		return cache.Replica{}, err
	} else if !known {
		s.oldCuts.put(name, c, cutBytes+slotBytes*int64(version.SlotsUsed()))
	}
	failed := func(err error) {
		if newest := s.view.Load().newestCut(c.shard); newest != nil && newest.seq == c.seq && (errors.Is(err, store.ErrDamaged) || errors.Is(err, commitment.ErrMismatch)) {
			s.cfg.Damaged(c.shard, fmt.Errorf("supplying epoch %d: %w", epoch, err))
		}
	}
	r := cache.Replica{Version: version, State: commitment.State{Prover: prover, Seq: c.seq, Data: c.data}, Failed: failed}
	if h := v.holdingOf(c.shard); h != nil {
		r.Sought, r.Strips = h.wasSought, &h.strips
	}
	return r, nil
}
