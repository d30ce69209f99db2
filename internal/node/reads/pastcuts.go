package reads

import (
	"maps"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// This file keeps the provable epochs on disk, one in each file.

const (
	epochRecordVersion = 1
	// A sealer adds up all shards to recall an epoch, so mayAsk's gap grows with their number.
	minEpochGap, epochGapPerShard = 20 * time.Millisecond, 100 * time.Microsecond
)

// An epochRecord is an epoch's signed root, and what a cut needs of each of the node's shards.
type epochRecord struct {
	signedRoot []byte
	shards     []wire.SealedShard
	terms      savedTerms
}

// file returns the content of r's file.
func (r *epochRecord) file() []byte { return frame.Append(frame.Append(nil, r), &r.terms) }

// Walk implements codec.Walker.
func (r *epochRecord) Walk(c *codec.C) {
	r.walkStart(c)
	codec.Each(c, &r.shards, walkRecorded)
}

func (r *epochRecord) walkStart(c *codec.C) {
	c.Version(epochRecordVersion)
	c.Bytes(&r.signedRoot)
}

func walkRecorded(c *codec.C, s *wire.SealedShard) {
	codec.Uint(c, &s.Shard)
	c.Bytes(&s.Lo)
	c.Bytes(&s.Hi)
	codec.Uint(c, &s.Cut.Seq)
	c.Point(&s.Data)
	codec.Each(c, &s.TopA, (*codec.C).Point)
	c.Point(&s.TopB)
}

// decodeSome decodes what Walk encodes. It takes no memory for the shards that are not wanted, of which there may be thousands.
func (r *epochRecord) decodeSome(c *codec.C, wanted func(*wire.SealedShard) bool) {
	var count uint64
	var shard wire.SealedShard
	r.walkStart(c)
	for codec.Uint(c, &count); count > 0 && c.Left() > 0; count-- {
		shard = wire.SealedShard{TopA: shard.TopA[:0]}
		if walkRecorded(c, &shard); wanted(&shard) {
			r.shards = append(r.shards, shard)
			shard.TopA = nil
		}
	}
	if count > 0 {
		c.Fail("list longer than its input")
	}
}

// with returns r with the shards of other that it lacks. Either may be nil.
func (r *epochRecord) with(other *epochRecord) *epochRecord {
	if r == nil {
		return other
	} else if other == nil {
		return r
	}
	has := make(map[uint32]bool, len(r.shards))
	for i := range r.shards {
		has[r.shards[i].Shard] = true
	}
	more := slices.DeleteFunc(slices.Clone(other.shards), func(s wire.SealedShard) bool { return has[s.Shard] })
	return &epochRecord{r.signedRoot, slices.Concat(r.shards, more), r.terms}
}

// recordOf returns what memory has of an epoch, or nil.
func (s *Service) recordOf(state *epochState) *epochRecord {
	if state == nil || len(state.layout) > 0 && state.cuts == nil && len(state.packed) == 0 {
		return nil
	}
	r := &epochRecord{signedRoot: state.root.Signed, shards: make([]wire.SealedShard, len(state.layout))}
	for i := range r.shards {
		var c *cut
		var err error
		if state.cuts != nil {
			c = &state.cuts[i]
		} else if c, err = s.unpack(state, i, nil); err != nil {
			return nil
		}
		r.shards[i] = wire.SealedShard{
			ShardState: wire.ShardState{Shard: c.shard, Lo: c.lo, Hi: c.hi, Cut: wire.Position{Seq: c.seq}, Data: c.data}, TopA: c.top.A, TopB: c.top.B,
		}
	}
	r.terms = s.saveTerms(r.shards)
	return r
}

// readRecord returns an epoch's file with the shards that are wanted. Only its checksum is checked.
func (s *Service) readRecord(epoch uint64, wanted func(*wire.SealedShard) bool) (*epochRecord, error) {
	data, err := durable.ReadFile(s.cfg.FS, s.pastPath(pastName{epochLevel, epoch}))
	if err != nil {
		return nil, err
	}
	s.past.noteSize(pastName{epochLevel, epoch}, len(data))
	r := new(epochRecord)
	if data, err = frame.Next(data, codec.Func(func(c *codec.C) { r.decodeSome(c, wanted) })); err != nil {
		return nil, err
	}
	if _, err := frame.Next(data, &r.terms); err != nil {
		r.terms = nil // They can be derived.
	}
	return r, nil
}

// storedEpoch returns a provable epoch's root from the disk, and those of its shards that are
// wanted. It checks the root's signatures, and the shards against the root.
func (s *Service) storedEpoch(epoch uint64, wanted func(*wire.SealedShard) bool) (*Root, []wire.SealedShard, error) {
	if err := s.provable(s.view.Load(), epoch); err != nil {
		return nil, nil, err
	}
	type checked struct {
		root   *Root
		shards []wire.SealedShard
	}
	got, err := readPast(s, func() (got checked, err error) {
		defer func() {
			if err != nil {
				s.past.doubt(pastName{epochLevel, epoch})
			}
		}()
		r, err := s.readRecord(epoch, wanted)
		if err != nil {
			return got, err
		}
		var known bool
		if got.root, known = s.oldRoots.get(epoch); !known {
			if got.root, err = s.checkRoot(r.signedRoot, epoch); err != nil {
				return got, err
			}
		}
		got.shards = r.shards
		return got, s.checkTops(got.root, got.shards, s.restoreTerms(r.terms, got.shards)...)
	})
	return got.root, got.shards, err
}

// noteFetched hands checked shards to KeepPast.
func (s *Service) noteFetched(root *Root, shards []wire.SealedShard) {
	p, v := s.past, s.view.Load()
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.fetched, func(epoch uint64, _ *epochRecord) bool { return epoch < v.epoch && s.provable(v, epoch) != nil })
	p.fetched[root.Epoch] = p.fetched[root.Epoch].with(&epochRecord{signedRoot: root.Signed, shards: shards})
}

// provableEpochs yields the pinned epochs before the window, and then the window's from the newest on.
func (v *view) provableEpochs(yield func(uint64) bool) {
	for _, pin := range v.pins {
		if pin < v.windowStart && !yield(pin) {
			return
		}
	}
	for after := v.epoch + 1; after > v.windowStart; after-- {
		if !yield(after - 1) {
			return
		}
	}
}

// keepEpochs writes the epochs that memory has and the disk lacks. It returns some that both lack.
func (s *Service) keepEpochs(v *view) (missed []uint64, err error) {
	p, steps := s.past, 0
	p.mu.Lock()
	fetched := maps.Clone(p.fetched)
	p.mu.Unlock()
	for epoch := range v.provableEpochs {
		name := pastName{epochLevel, epoch}
		right, exists := p.files[name]
		if right > 0 && fetched[epoch] == nil {
			continue
		}
		var r *epochRecord
		if exists && right != doubtedFile {
			if r, _ = s.readRecord(epoch, func(*wire.SealedShard) bool { return true }); r == nil {
				p.files[name] = doubtedFile
			}
		}
		if r != nil && fetched[epoch] == nil {
			p.files[name] = 1
		} else if r = r.with(s.recordOf(v.state(epoch))).with(fetched[epoch]); r == nil {
			if len(missed) < pastStepFiles {
				missed = append(missed, epoch)
			}
			continue
		} else if err := s.writePast(name, r.file(), 1); err != nil {
			return nil, err
		}
		p.mu.Lock()
		if p.fetched[epoch] == fetched[epoch] {
			delete(p.fetched, epoch)
		}
		p.mu.Unlock()
		if steps++; steps == pastStepFiles {
			break
		}
	}
	return missed, nil
}

// fetchEpochs asks the sealers for the node's shards as they were at some epochs.
func (s *Service) fetchEpochs(v *view, epochs []uint64) {
	shards := slices.Sorted(maps.Keys(v.index))
	for i := range v.absorbed {
		shards = append(shards, v.absorbed[i].Shard)
	}
	for _, epoch := range epochs {
		if len(shards) == 0 || !s.mayAsk(max(minEpochGap, epochGapPerShard*time.Duration(s.params.Shards()))) {
			return
		}
		_, _ = s.cuts(askPatiently, epoch, shards) // It stays missed, and is asked for again.
	}
}
