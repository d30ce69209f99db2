package pages

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"unsafe"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/state"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// ErrBadStateDiff means that a state diff is none for the batch. Apply the batch instead.
var ErrBadStateDiff = errors.New("the state diff does not fit the batch")

// A stateDiff is all that applying a batch has found out. Every replica makes the same bytes of it (R20).
type stateDiff struct {
	failed []uint32 // the writes whose conditions did not hold
	// changes has, in key order, twice the index of each write that left its key changed, and one more if the key had a record.
	changes []uint32
	// checksum covers their keys and hashes, and the digests that the pages had before. The replica that
	// takes a state diff computes nothing from those, so nothing else would show that its memory has changed them.
	checksum uint32
	// The shard's bytes grew by those of the changes, less replacedBytes.
	replacedBytes int64
	// pages are the freed slots, and then the changed pages in key order.
	pages []wire.PageInfo
	// If any page was split or merged, those replace the runs of old pages. Otherwise they have no fences.
	runs []pageRun
}

var le = binary.LittleEndian

type pageRun struct{ from, to int }

// Walk implements codec.Walker.
func (f *stateDiff) Walk(c *codec.C) {
	codec.Each(c, &f.failed, codec.Uint[uint32])
	codec.Each(c, &f.changes, codec.Uint[uint32])
	codec.Uint(c, &f.checksum)
	codec.Int(c, &f.replacedBytes)
	codec.Each(c, &f.runs, func(c *codec.C, d *pageRun) {
		codec.Int(c, &d.from)
		codec.Int(c, &d.to)
	})
	codec.Each(c, &f.pages, func(c *codec.C, p *wire.PageInfo) {
		if codec.Uint(c, &p.Slot); len(f.runs) > 0 {
			c.Bytes(&p.Lo)
		}
		var words [unsafe.Sizeof(scheme.Scalar{})]byte
		for i, word := range p.Digest {
			le.PutUint64(words[8*i:], word)
		}
		c.Fixed(words[:])
		for i := range p.Digest {
			p.Digest[i] = le.Uint64(words[8*i:])
		}
	})
}

// encodeStateDiff follows arrange.
func (b *application) encodeStateDiff() []byte {
	f := stateDiff{changes: b.deciders, checksum: checksumOf(b.changes, b.from, b.pages), replacedBytes: b.replacedBytes, pages: b.pages}
	for i := range b.rearranged {
		f.runs = append(f.runs, pageRun{b.rearranged[i].from, b.rearranged[i].to})
	}
	for i, applied := range b.applied {
		if !applied {
			f.failed = append(f.failed, uint32(i))
		}
	}
	return codec.Append(spare.Take(16+3*len(b.applied)+state.SlotDigestBytes*len(b.pages)+12*len(f.runs)), &f)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

var checksumRooms spare.List[[8 << 10]byte]

// checksumOf gathers the keys and hashes, since a call for each would cost more than its bytes.
func checksumOf(changes []rows.Change, before *Version, pages []wire.PageInfo) (sum uint32) {
	room := checksumRooms.Get()
	defer checksumRooms.Put(room)
	data := room[:0]
	for i := range changes {
		c := &changes[i]
		if len(data)+len(c.Key)+len(c.ValueHash) > cap(data) {
			sum, data = crc32.Update(sum, castagnoli, data), data[:0]
		}
		data = append(append(data, c.Key...), c.ValueHash[:]...)
	}
	for i := range pages {
		if len(data)+int(unsafe.Sizeof(scheme.Scalar{})) > cap(data) {
			sum, data = crc32.Update(sum, castagnoli, data), data[:0]
		}
		for _, word := range before.Values().Get(pages[i].Slot) {
			data = le.AppendUint64(data, word)
		}
	}
	return crc32.Update(sum, castagnoli, data)
}

// ApplyStateDiff returns what Apply would, from the state diff that other replicas have made of the same batch. It
// needs no page, and believes the state diff. Whatever that says, the new records are among the writes.
func (s *Memory) ApplyStateDiff(v *Version, seq uint64, writes []wire.Write, encoded []byte) (*Version, []bool, error) {
	var f stateDiff
	if seq <= v.Seq() || seq > rows.MaxSeq || codec.Decode(encoded, &f) != nil {
		return nil, nil, ErrBadStateDiff
	}
	wire.PrefetchWrites(writes)
	dir, totals := s.directoryAfter(v, &f), v.Totals()
	applied, changes, ok := f.outcomes(v, seq, writes)
	if !ok || dir == nil || checksumOf(changes, v, f.pages) != f.checksum {
		return nil, nil, ErrBadStateDiff
	}
	totals.Add(0, -f.replacedBytes)
	garbageBytes := f.replacedBytes
	for i := range changes {
		c := &changes[i]
		if c.Replaces {
			totals.Records, garbageBytes = totals.Records-1, garbageBytes+rows.EntryBytes
		}
		if !c.Deleted {
			totals.Add(1, int64(len(c.Key)+len(c.Value)))
		}
	}
	s.cache.shard(v.Shard()).forget(f.pages)
	top := state.NewLayer(v.Shard(), &state.Delta{Seq: seq, Below: v.Top(), Changes: changes, GarbageBytes: garbageBytes})
	return state.New(top, dir, state.WithPages(v.Values(), f.pages), totals), applied, nil
}

func (f *stateDiff) outcomes(v *Version, seq uint64, writes []wire.Write) (applied []bool, changes []rows.Change, ok bool) {
	applied, changes = make([]bool, len(writes)), make([]rows.Change, len(f.changes))
	for i := range applied {
		applied[i] = true
	}
	for _, i := range f.failed {
		if int(i) >= len(writes) {
			return nil, nil, false
		}
		applied[i] = false
	}
	var last []byte
	for k, number := range f.changes {
		i := int(number / 2)
		if i >= len(writes) || !applied[i] || bytes.Compare(writes[i].Key, last) <= 0 {
			return nil, nil, false
		}
		changes[k], last = changeOf(&writes[i], seq), writes[i].Key
		changes[k].Replaces = number%2 == 1
	}
	lo, hi := v.Range()
	return applied, changes, last == nil || page.Within(changes[0].Key, lo, hi) && page.Below(last, hi)
}

// directoryAfter returns v's directory after a state diff, or nil if the state diff's pages would not tile the shard.
func (s *Memory) directoryAfter(v *Version, f *stateDiff) *state.Directory {
	freed := 0
	for i := range f.pages {
		if p := &f.pages[i]; int(p.Slot) >= s.params.Slots() || len(p.Lo) > page.MaxKeyBytes {
			return nil
		} else if v.Values().Prefetch(p.Slot); p.Digest.IsZero() {
			if freed++; freed <= i || len(f.runs) == 0 {
				return nil
			}
		}
	}
	if len(f.runs) == 0 {
		return v.Dir()
	}
	pages, end := f.pages[freed:], 0
	for _, run := range f.runs {
		if run.from < end || run.to <= run.from || run.to > v.Dir().Len() ||
			len(pages) == 0 || !bytes.Equal(pages[0].Lo, v.Dir().Fence(run.from)) {
			return nil
		}
		for end = run.to; len(pages) > 1 && page.Below(pages[1].Lo, v.Dir().Fence(end)); pages = pages[1:] {
			if bytes.Compare(pages[0].Lo, pages[1].Lo) >= 0 {
				return nil
			}
		}
		pages = pages[1:]
	}
	dir := v.Dir().Replace(len(f.runs), func(i int) (from, to int) { return f.runs[i].from, f.runs[i].to }, f.pages[freed:])
	used := make([]bool, s.params.Slots())
	for _, p := range f.pages {
		used[p.Slot] = p.Digest.IsZero() // No page may stay in a slot that ends up free.
	}
	for _, slot := range dir.Slots() {
		if used[slot] {
			return nil
		}
		used[slot] = true
	}
	return dir
}

// forget lets go of the cached pages in some slots, which would only be tried in vain.
func (b *ShardCache) forget(pages []wire.PageInfo) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := 0; i < len(pages) && b.count > 0; i++ {
		if slot := pages[i].Slot; b.at(slot) != nil {
			b.set(slot, &cachedPage{})
		}
	}
}
