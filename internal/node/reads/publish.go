package reads

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

// Publish makes a Notice's epoch the latest. versions[i] is the state at the
// cut of n.Shards[i], or nil if the node lacks it; Offer or the store may supply
// it later. Calls must not overlap, and one for an epoch that is not newer does
// nothing.
//
// It fails only for a false root. Config.Checked hears of the top openings and the terms, now or when they are first read.
func (s *Service) Publish(n *wire.Notice, versions []*store.Version) error {
	old := s.view.Load()
	if !old.empty() && n.Epoch <= old.epoch {
		return nil
	}
	v, err := s.extend(old, n, versions)
	if err != nil {
		return err
	}
	s.openings.age()
	s.uppers.age()
	s.pages.age()

	v.clock = old.clock.hear(n, v.latest().root.Time, s.cfg.Uptime())
	v.published = s.cfg.Now()
	s.install(v)
	return nil
}

// install shows v to readers.
func (s *Service) install(v *view) {
	old := s.view.Swap(v)
	s.Heard(v.epoch)
	close(old.replaced)
	s.notePublished(v)
	if v.ownMapVersion > old.ownMapVersion {
		s.tellOfMap()
	}
}

// extend returns old with one more epoch.
func (s *Service) extend(old *view, n *wire.Notice, versions []*store.Version) (*view, error) {
	root, err := s.learnRoot(n.SignedRoot, n.Epoch)
	if err != nil {
		return nil, fmt.Errorf("reads: the notice of epoch %d: %w", n.Epoch, err)
	}
	v := &view{
		epoch: n.Epoch, windowStart: n.WindowStart(&s.cfg.Settings), mapVersion: n.MapVersion, pins: n.Pins, replaced: make(chan struct{}),
		peers: make(map[wire.Peer]wire.PeerInfo, len(n.Peers)), archived: n.Archives, lineage: n.Lineage,
	}
	for _, p := range n.Peers {
		v.peers[p.ID] = p
	}
	n, versions = v.setAbsorbedApart(n, versions)
	state := &epochState{root: root, tops: new(topsCheck)}
	state.layout, v.index = layoutOf(n.Shards, old)
	state.cuts, v.holdings = make([]cut, len(n.Shards)), make([]*holding, len(n.Shards))
	changed := old.empty() || !maps.Equal(v.index, old.index) || !maps.Equal(v.peers, old.peers) ||
		!slices.EqualFunc(state.layout, old.latest().layout, func(a, b shardRange) bool { return bytes.Equal(a.hi, b.hi) })
	for i := range n.Shards {
		sealed := &n.Shards[i]
		h := old.holdingOf(sealed.Shard)
		if h == nil {
			h = &holding{shard: sealed.Shard}
		}
		changed = h.learn(&sealed.ShardState, s.cfg.Self) || changed
		at := v.index[sealed.Shard]
		v.holdings[at] = h
		state.cuts[at].fill(state.layout[at], n.Epoch, sealed, h)
		if versions != nil {
			state.cuts[at].attach(versions[i])
		}
	}
	if v.ownMapVersion = old.ownMapVersion; changed {
		v.ownMapVersion = n.MapVersion
	}
	for i := range n.Cached {
		state.cached = append(state.cached, cachedCutOf(n.Epoch, &n.Cached[i]))
	}
	if s.awaited(v) || len(state.cached) > 0 {
		s.checked(v, state, -1)
	}
	s.keepLateCopies(old)
	s.keepCopies(n, v)
	s.remember(v, old.epochs, state)
	return v, nil
}

// layoutOf returns the layout of shards and each one's place in it. They are the
// last view's if nothing has changed.
func layoutOf(shards []wire.SealedShard, last *view) (layout, map[uint32]int) {
	changed := func(s wire.SealedShard) bool {
		i, ok := last.index[s.Shard]
		return !ok || !bytes.Equal(last.latest().layout[i].lo, s.Lo) || !bytes.Equal(last.latest().layout[i].hi, s.Hi)
	}
	if !last.empty() && len(shards) == len(last.index) && !slices.ContainsFunc(shards, changed) {
		return last.latest().layout, last.index
	}
	l := make(layout, len(shards))
	for i := range shards {
		l[i] = rangeOf(&shards[i].ShardState)
	}
	slices.SortFunc(l, func(a, b shardRange) int { return bytes.Compare(a.lo, b.lo) })
	index := make(map[uint32]int, len(l))
	for i := range l {
		index[l[i].shard] = i
	}
	return l, index
}

// Offer supplies a sealed state that the node lacked at Publish. It serves each
// recent epoch whose cut has its seq.
func (s *Service) Offer(version *store.Version) {
	v := s.view.Load()
	lo, _ := version.Range()
	for _, state := range v.epochs[max(0, len(v.epochs)-recentEpochs):] {
		if i := state.layout.find(lo); i >= 0 && state.cuts != nil {
			state.cuts[i].attach(version)
		}
	}
}

// Assign takes note of grants made between two seals, so that writes are sent
// to the new primary at once.
func (s *Service) Assign(a *wire.Assignment) {
	for i := range a.Shards {
		if h := s.view.Load().holdingOf(a.Shards[i].Shard); h != nil {
			h.learn(&a.Shards[i], s.cfg.Self)
		}
	}
	raise(&s.assigned, a.MapVersion)
	s.tellOfMap()
}
