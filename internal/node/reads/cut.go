package reads

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/line"
)

// This file finds the state that answers for a key at an epoch.

// A cut is one shard as sealed in one epoch. That of a source has a top opening
// that has been checked against that epoch's root.
type cut struct {
	shardRange
	epoch, seq uint64
	data       commitment.Point
	top        commitment.Opening
	holding    *holding    // nil once the node has nothing more to do with the shard
	former     []wire.Peer // its holders at the epoch, if a sealer named them
	// version is what the node believes the state at seq to be. It is nil until found.
	version atomic.Pointer[store.Version]
	// glances counts the reads that have asked for only a part of it.
	glances atomic.Int32
}

// maxGlances is after how many reads of single keys an old cut gets its whole version.
// By then their parts have cost as much.
const maxGlances = 16

func (c *cut) fill(sp shardRange, epoch uint64, sealed *wire.SealedShard, h *holding) {
	c.shardRange, c.epoch, c.seq, c.data, c.holding = sp, epoch, sealed.Cut.Seq, sealed.Data, h
	c.top = commitment.Opening{A: sealed.TopA, B: sealed.TopB}
}

func (c *cut) attach(version *store.Version) {
	if version == nil || version.Shard() != c.shard || version.Seq() != c.seq {
		return
	}
	c.version.Store(version)
	if c.holding != nil {
		raise(&c.holding.lastHeld, c.epoch+1)
	}
}

// What an old cut is charged, and each slot of its version.
const cutBytes, slotBytes = 1024, 128

type cutName struct {
	epoch uint64
	shard uint32
}

// A source is all that makes proofs for one shard at one epoch.
type source struct {
	*cut
	state  *store.Version
	prover *commitment.Prover
}

// source returns the source of key's shard at epoch, and never at another.
func (s *Service) source(epoch uint64, key []byte) (source, error) {
	return s.findSource(epoch, key, false)
}

// findSource is source. With oneKey, its state may be a partial one.
func (s *Service) findSource(epoch uint64, key []byte, oneKey bool) (source, error) {
	v := s.view.Load()
	if err := s.provable(v, epoch); err != nil {
		return source{}, s.orArchived(err, epoch, key)
	}
	state, i := v.state(epoch), -1
	if state != nil {
		i = state.layout.find(key)
	}
	switch {
	case i < 0 || state.tops.failed.Load():
	case state.cuts != nil:
		if s.checked(v, state, i) {
			return s.sourceOf(&state.cuts[i], key, false)
		}
	default:
		src, err := s.oldSource(cutName{epoch, state.layout[i].shard}, key, oneKey, func() (*cut, error) { return s.unpackChecked(v, state, i) })
		if !state.tops.failed.Load() {
			return src, err
		}
	}
	// The node was not told of the key at that epoch, or has forgotten. Its disk or a sealer knows
	// which shard had it: perhaps one on this disk, which has since split the key off.
	h := v.holding(key)
	if h == nil && (state == nil || i >= 0 || slices.Contains(v.pins, epoch)) {
		h = v.holdingBelow(key)
	}
	recall := func(nearest uint32) (source, error) {
		return s.oldSource(cutName{epoch, nearest}, key, oneKey, func() (*cut, error) { return s.recallCut(v, epoch, key, nearest) })
	}
	if absorbed := v.absorbedBelow(epoch, key); absorbed != nil && (h == nil || absorbed.Covers(key)) {
		return recall(absorbed.Shard)
	} else if h != nil {
		return recall(h.shard)
	}
	return source{}, s.notHeld(v, epoch, key)
}

// notHeld returns the refusal for a key that was in none of the node's shards at epoch.
func (s *Service) notHeld(v *view, epoch uint64, key []byte) error {
	return s.elsewhere(key, s.likelyHolders(v, epoch, key), httpwire.NotHeld, "this node does not hold that key's shard")
}

// oldSource is sourceOf for a cut that costs something to make.
func (s *Service) oldSource(name cutName, key []byte, oneKey bool, makeCut func() (*cut, error)) (source, error) {
	c, ok := s.oldCuts.get(name)
	if ok = ok && c.covers(key); ok && c.version.Load() != nil {
		return s.sourceOf(c, key, false)
	} else if !ok {
		var err error
		if c, err = makeCut(); err != nil {
			return source{}, err
		}
	}
	src, err := s.sourceOf(c, key, oneKey && c.glances.Add(1) <= maxGlances)
	size := int64(cutBytes)
	if err == nil {
		size += slotBytes * int64(src.state.SlotsUsed())
	}
	if err == nil || c.former != nil { // Otherwise holdersThen may have kept a better one.
		s.oldCuts.put(name, c, size)
	}
	return src, err
}

// recallCut returns the shard that held key at epoch, from the disk or else from a sealer.
// nearest is the last of the node's shards that starts at or before key.
func (s *Service) recallCut(v *view, epoch uint64, key []byte, nearest uint32) (*cut, error) {
	if h := v.holding(key); h != nil && s.starting.Load() && s.recovering(h) && !slices.Contains(v.pins, epoch) {
		return nil, s.andArchives(s.elsewhere(key, nil, httpwire.Recovering, "this replica of shard %d is recovering", h.shard), epoch, key)
	}
	if !s.cfg.Gate.EnterLow() {
		return nil, s.elsewhere(key, nil, httpwire.Unavailable, "%v", errLow)
	}
	recorded := false
	root, shards, err := s.storedEpoch(epoch, func(shard *wire.SealedShard) bool {
		recorded = recorded || shard.Shard == nearest
		return shard.Covers(key)
	})
	if err == nil && len(shards) == 0 && recorded && v.holding(key) == nil && !slices.Contains(v.pins, epoch) {
		// Readers whose holders are down try many other nodes, which must not all ask a sealer.
		return nil, s.notHeld(v, epoch, key)
	} else if err != nil || len(shards) == 0 {
		return s.fetchCut(v, epoch, key)
	}
	s.keepRoot(root)
	c := new(cut)
	c.fill(rangeOf(&shards[0].ShardState), epoch, &shards[0], v.holdingOf(shards[0].Shard))
	return c, nil
}

// SetStarting says whether the node has yet to check some of its shards. It then spends nothing on their past epochs.
func (s *Service) SetStarting(starting bool) { s.starting.Store(starting) }

// recovering reports whether h is to serve, and does not yet.
func (s *Service) recovering(h *holding) bool {
	return s.cfg.Replica(h.shard) == nil && h.holders.Load().follower
}

// fetchCut asks a sealer for the shard that held key at epoch.
func (s *Service) fetchCut(v *view, epoch uint64, key []byte) (*cut, error) {
	request := &wire.EpochRequest{Epoch: epoch, Key: key}
	if len(key) == 0 {
		request.Shards = []uint32{0} // The first shard keeps its number.
	}
	var reply *wire.EpochReply
	var err error = errSealersSilent
	// While sealing has stopped, Refresh finds out when a sealer is back. The reader has other holders to go to.
	if s.silentUntil.Load() == nil || !s.overdue(v) {
		reply, err = ask[*wire.EpochReply](s, request)
	}
	if refusal, ok := errors.AsType[*httpwire.Error](err); ok && refusal.Code != httpwire.OutsideWindow {
		return nil, s.elsewhere(key, s.likelyHolders(v, epoch, key), refusal.Code, "%s", refusal.Message)
	} else if err != nil {
		return nil, s.orArchived(err, epoch, key)
	}
	root, known := s.oldRoots.get(epoch)
	if !known {
		root, err = s.checkRoot(reply.SignedRoot, epoch)
	}
	if err == nil && (len(reply.Shards) != 1 || !reply.Shards[0].Covers(key)) {
		err = errors.New("it lacks the key's shard")
	}
	if err == nil {
		err = s.checkTops(root, reply.Shards)
	}
	if err != nil {
		return nil, s.elsewhere(key, s.likelyHolders(v, epoch, key), httpwire.Unavailable, "a sealer's record of epoch %d: %v", epoch, err)
	}
	s.keepRoot(root)
	sealed := &reply.Shards[0]
	c := &cut{former: slices.Concat(sealed.Members, sealed.Leaving, sealed.Learners)}
	c.fill(rangeOf(&sealed.ShardState), epoch, sealed, v.holdingOf(sealed.Shard))
	return c, nil
}

// Cuts asks a sealer for some shards as they were at a provable epoch. It leaves out those that were made later.
// KeepPast stores the answer.
func (s *Service) Cuts(epoch uint64, shards []uint32) ([]wire.SealedShard, error) {
	return s.cuts(ask, epoch, shards)
}

// Scarce asks the leading sealer for the epochs of the window that need this node. It blocks.
func (s *Service) Scarce() (*wire.Scarce, error) {
	return ask[*wire.Scarce](s, &wire.ScarceRequest{Node: s.cfg.Self})
}

func (s *Service) cuts(ask func(*Service, wire.Message) (*wire.EpochReply, error), epoch uint64, shards []uint32) ([]wire.SealedShard, error) {
	reply, err := ask(s, &wire.EpochRequest{Epoch: epoch, Shards: shards})
	if err != nil {
		return nil, err
	}
	// These would keep the whole message alive, which may have megabytes.
	for i := range reply.Shards {
		shard := &reply.Shards[i]
		shard.Lo, shard.Hi, shard.Commit = bytes.Clone(shard.Lo), bytes.Clone(shard.Hi), bytes.Clone(shard.Commit)
	}
	root, err := s.checkRoot(bytes.Clone(reply.SignedRoot), epoch)
	if err != nil {
		return nil, err
	}
	if err := s.checkTops(root, reply.Shards); err != nil {
		return nil, err
	}
	s.noteFetched(root, reply.Shards)
	return reply.Shards, nil
}

func (s *Service) sourceOf(c *cut, key []byte, glance bool) (source, error) {
	src := source{cut: c, prover: s.cfg.Replica(c.shard)}
	if src.prover == nil {
		if c.holding == nil || !c.holding.holders.Load().follower {
			return src, s.elsewhere(key, s.formerHolders(c, key), httpwire.NotHeld, "this node does not serve shard %d", c.shard)
		}
		err := s.elsewhere(key, s.withPinHolders(c, c.former), httpwire.Recovering, "this replica of shard %d is recovering", c.shard)
		return src, s.andArchives(err, c.epoch, key)
	}
	if c.version.Load() == nil {
		c.attach(s.cfg.Store.Expected(c.shard, c.seq))
	}
	var err error
	if !glance || c.version.Load() != nil {
		src.state, err = s.versionOf(c)
	} else if src.state, err = s.cfg.Store.Around(c.shard, c.seq, key); err == nil && !src.state.Partial() {
		c.attach(src.state)
	}
	if err != nil {
		return src, s.failed(src, key, err)
	}
	return src, nil
}

func (s *Service) versionOf(c *cut) (*store.Version, error) {
	if version := c.version.Load(); version != nil {
		return version, nil
	}
	version, err := s.cfg.Store.At(c.shard, c.seq)
	if err == nil {
		c.attach(version)
	}
	return version, err
}

// widen gives a request that failed the whole of a partial state, from which terms can be derived.
func (s *Service) widen(src source, r *commitment.Request) error {
	if !src.state.Partial() {
		return nil
	}
	whole, err := s.cfg.Store.At(src.shard, src.seq)
	if err == nil {
		r.Values = whole.Values()
	}
	return err
}

// newestCut returns the latest epoch's cut of a shard, or nil.
func (v *view) newestCut(shard uint32) *cut {
	if i, ok := v.index[shard]; ok {
		return &v.latest().cuts[i]
	}
	return nil
}

// newestVersion returns the state from which h serves the latest epoch, or nil.
func (s *Service) newestVersion(v *view, h *holding) *store.Version {
	c := v.newestCut(h.shard)
	if c == nil || s.cfg.Replica(h.shard) == nil {
		return nil
	}
	version, _ := s.versionOf(c)
	return version
}

// keepsUp allows a backup to be a moment late with the latest cut.
func (s *Service) keepsUp(v *view, h *holding) bool {
	return s.newestVersion(v, h) != nil || (s.cfg.Replica(h.shard) != nil && h.lastHeld.Load() >= max(1, v.epoch))
}

// inTurn runs work on src in a turn of a line, and returns the refusal for its error.
func (s *Service) inTurn(l *line.Line, src source, key []byte, work func(*line.Permit) error) error {
	t := line.Permit{Gate: s.cfg.Gate}
	if src.cut != nil && s.mustGiveWay(src.holding) {
		if err := s.giveWay(&t); err != nil {
			return s.failed(src, key, err)
		}
	}
	takenBytes, err := s.large.take()
	if err == nil {
		err = t.Enter(l)
	}
	if err == nil {
		err = work(&t)
	}
	t.Leave()
	if s.large.give(takenBytes); err != nil {
		return s.failed(src, key, err)
	}
	return nil
}

// failed returns the refusal for an error met in src. Only damage to the newest
// cut takes the replica out of service: otherwise anyone could keep it in repair by
// asking for one old epoch.
func (s *Service) failed(src source, key []byte, err error) error {
	v := s.view.Load()
	if gone := s.provable(v, src.epoch); gone != nil {
		return s.orArchived(gone, src.epoch, key) // Pruning overtook the reader.
	}
	if refusal, ok := errors.AsType[*httpwire.Error](err); ok {
		return refusal // It is the caller's own.
	} else if errors.Is(err, line.ErrBusy) {
		return s.elsewhere(key, s.withPinHolders(src.cut, src.former), httpwire.Overloaded, "%v", err)
	} else if errors.Is(err, errLow) {
		if refusal := s.toOwner(v, key, err); refusal != nil {
			return refusal
		}
		return s.elsewhere(key, s.withPinHolders(src.cut, src.former), httpwire.Unavailable, "%v", err)
	}
	src.version.CompareAndSwap(src.state, nil) // The store may have a repaired one next time.
	if (errors.Is(err, store.ErrNotKept) || errors.Is(err, store.ErrDamaged)) && s.cfg.PinFailed != nil && slices.Contains(v.pins, src.epoch) {
		s.cfg.PinFailed(src.shard, src.seq)
	}
	code := httpwire.Unavailable
	switch {
	case errors.Is(err, store.ErrNotKept), errors.Is(err, store.ErrNotFound):
		err = s.elsewhere(key, s.formerHolders(src.cut, key), httpwire.NotHeld, "this node lacks shard %d as of epoch %d", src.shard, src.epoch)
		return s.andArchives(err, src.epoch, key)
	case errors.Is(err, store.ErrDamaged), errors.Is(err, commitment.ErrMismatch):
		code = httpwire.NotHeld
		if newest := v.newestCut(src.shard); newest != nil && newest.seq == src.seq {
			code = httpwire.Recovering
			s.cfg.Damaged(src.shard, fmt.Errorf("reading epoch %d: %w", src.epoch, err))
		}
	}
	return s.elsewhere(key, s.withPinHolders(src.cut, src.former), code, "shard %d at epoch %d: %v", src.shard, src.epoch, err)
}
