package reads

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// This file keeps the provable epochs on disk. Those that are written together share a file, up to RunBytes.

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

// appendTo appends r to a file, in which each epoch has two frames.
func (r *epochRecord) appendTo(file []byte) []byte {
	return frame.Append(frame.Append(file, r), &r.terms)
}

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
	if state == nil || state.tops.failed.Load() {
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

// runOf returns the file that an epoch shares with others, if there is one.
func (s *Service) runOf(epoch uint64) (run pastName, ok bool) {
	p := s.past
	p.mu.Lock()
	run, ok = p.runs[epoch]
	listed := p.runs != nil
	if p.mu.Unlock(); listed {
		return run, ok
	}
	names, err := s.pastNames()
	if err != nil {
		return run, false
	}
	p.noteRuns(names, false)
	return s.runOf(epoch)
}

// readFrames returns a file from an epoch's first frame on.
func (s *Service) readFrames(epoch uint64) ([]byte, error) {
	name := epochName(epoch)
	data, err := durable.ReadFile(s.cfg.FS, s.pastPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		if run, ok := s.runOf(epoch); ok {
			name = run
			data, err = durable.ReadFile(s.cfg.FS, s.pastPath(name))
		} else if r := s.past.recall(epoch); r != nil {
			return r.appendTo(nil), nil
		}
	}
	if err != nil {
		return nil, err
	}
	for range 2 * (epoch - name.number) {
		size, ok := frame.Size(data)
		if !ok || size > int64(len(data)) {
			return nil, frame.ErrBroken
		}
		data = data[size:]
	}
	return data, nil
}

// readRecord returns an epoch's record with the shards that are wanted. Only its checksum is checked.
func (s *Service) readRecord(epoch uint64, wanted func(*wire.SealedShard) bool) (*epochRecord, error) {
	data, err := s.readFrames(epoch)
	if err != nil {
		return nil, err
	}
	r := new(epochRecord)
	if data, err = frame.Next(data, codec.Func(func(c *codec.C) { r.decodeSome(c, wanted) })); err != nil {
		return nil, err
	}
	if _, err := frame.Next(data, &r.terms); err != nil {
		r.terms = nil // They can be derived.
	}
	return r, nil
}

// storedShardBytes is about what the reader of a stored epoch holds for each of the node's shards.
const storedShardBytes = 1 << 10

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
		sizeBytes := int64(len(s.view.Load().holdings)) * storedShardBytes
		if !takeWithin(s.cfg.StoredEpochs, sizeBytes, pastTimeout) {
			return got, errPastSlow
		}
		defer s.cfg.StoredEpochs.Add(-sizeBytes)
		defer func() {
			if err != nil {
				s.past.doubt(epochName(epoch))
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
	if len(p.fetched) > 0 && s.cfg.StoredEpochs.Lack() > 0 {
		return // It stays missed, and is asked for again.
	}
	p.fetched[root.Epoch] = p.fetched[root.Epoch].with(&epochRecord{signedRoot: root.Signed, shards: shards})
	p.hurry()
}

// Recall takes the notices that a start has found in the WAL, oldest first. The files may lack their epochs and hashes.
func (s *Service) Recall(notices []*wire.Notice) {
	recalled := map[uint64]*epochRecord{}
	for _, n := range notices {
		if signed, err := s.checkSigned(n.SignedRoot, n.Epoch); err == nil {
			s.tail.Add(signed)
			shards := slices.DeleteFunc(slices.Clone(n.Shards), func(s wire.SealedShard) bool { return s.Absorbed() })
			recalled[n.Epoch] = recalled[n.Epoch].with(&epochRecord{signedRoot: signed.Bytes(), shards: shards})
		}
	}
	s.past.mu.Lock()
	defer s.past.mu.Unlock()
	s.past.recalled = recalled
}

func (p *past) recall(epoch uint64) *epochRecord {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.recalled[epoch]
}

// provesAny reports whether a file of epochs has one that is provable.
func (v *view) provesAny(name pastName) bool {
	return name.number <= v.epoch && (name.number+name.more >= v.windowStart || slices.ContainsFunc(v.pins, name.has))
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
	p.keptEpoch = v.epoch
	p.mu.Unlock()
	run := epochRun{service: s, fetched: fetched}
	for epoch := range v.provableEpochs {
		name := epochName(epoch)
		shared, inRun := s.runOf(epoch)
		right, exists := p.files[name]
		if !exists && inRun {
			right = p.files[shared]
		}
		if right > 0 && fetched[epoch] == nil {
			continue
		}
		var r *epochRecord
		if (exists || inRun) && right != doubtedFile {
			if r, _ = s.readRecord(epoch, func(*wire.SealedShard) bool { return true }); r == nil {
				p.files[name] = doubtedFile
			}
		}
		switch {
		case r != nil && fetched[epoch] == nil && exists:
			p.files[name] = 1
		case r != nil && fetched[epoch] == nil:
			p.files[shared] = 1 // It was written whole, and a reader finds any later damage.
		default:
			if r = r.with(s.recordOf(v.state(epoch))).with(fetched[epoch]).with(p.recall(epoch)); r == nil {
				if len(missed) < pastStepFiles {
					missed = append(missed, epoch)
				}
				continue
			}
			if err := run.add(epoch, r, exists || inRun || slices.Contains(v.pins, epoch)); err != nil {
				return nil, err
			}
		}
		if steps++; steps == 2*pastStepFiles {
			p.unfinished = true
			return missed, run.write()
		}
	}
	if err = run.write(); err == nil && !v.hearsay {
		p.mu.Lock()
		p.recalled = nil
		p.mu.Unlock()
	}
	return missed, err
}

// An epochRun gathers consecutive epochs for one file, from the newest back.
type epochRun struct {
	service *Service
	fetched map[uint64]*epochRecord // as of the start of the step
	first   uint64
	records [][]byte
	bytes   int
}

// add takes an epoch, which may have to be alone in its file.
func (r *epochRun) add(epoch uint64, record *epochRecord, alone bool) error {
	data := record.appendTo(nil)
	if alone || epoch+1 != r.first || r.bytes+len(data) > RunBytes || len(r.records) == MostUnstoredEpochs {
		if err := r.write(); err != nil {
			return err
		}
	}
	if r.first, r.records, r.bytes = epoch, append(r.records, data), r.bytes+len(data); alone {
		return r.write()
	}
	return nil
}

func (r *epochRun) write() error {
	if len(r.records) == 0 {
		return nil
	}
	p, name := r.service.past, pastName{epochLevel, r.first, uint64(len(r.records) - 1)}
	slices.Reverse(r.records)
	data := slices.Concat(r.records...)
	r.records, r.bytes = nil, 0
	if err := r.service.writePast(name, data, 1); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for epoch := name.number; name.has(epoch); epoch++ {
		if name.more > 0 {
			p.runs[epoch] = name
		}
		if p.fetched[epoch] == r.fetched[epoch] {
			delete(p.fetched, epoch)
		}
	}
	return nil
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
