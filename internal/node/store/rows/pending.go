package rows

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/node/store/disk"
	"github.com/shardroot/shardroot/internal/node/store/seglog"
	"github.com/shardroot/shardroot/internal/sys/prefetch"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// pending is the rows of a part that are in the log and not in its table.
type pending struct {
	memory
	spills []*spill // oldest first
	// spillFile, unless nil, takes the next spill too.
	spillFile *disk.File
	tally
}

// A tally sums some pending rows up.
type tally struct {
	// count is that of the rows, and logBytes what they take in the log with their values.
	count, logBytes int64
	// garbageBytes is the size of the records that these rows replace.
	garbageBytes int64
	// oldest and newest bound where the rows lie in the log.
	oldest, newest seglog.Position
	minSeq, maxSeq uint64
}

// memory is the pending rows that are not spilled. They lie in the order of their arrival
// and never move, so a reader may keep one without a lock.
type memory struct {
	chunks []chunk
	// index has a ref for each row. The first sorted are by key and then latest first, and the others are not yet.
	index  []ref
	sorted int
	// All the keys start with common.
	common []byte
	// memoryBytes is what all that takes.
	memoryBytes int64
}

// A chunk has some rows, each followed by the Position of its value.
type chunk struct {
	rows []byte
	// minSeq lets a read of an old version skip what was appended since.
	minSeq uint64
}

// A ref is the first bits of a key after the common ones, and then its row's chunk and offset.
// Those bits settle most comparisons, so a search touches few rows.
type ref uint64

const (
	positionBytes = 8
	offsetBits    = 13
	placeBits     = offsetBits + 24
	// Chunks have few sizes, so that freed ones leave no holes in the heap that nothing fits.
	minChunkBytes, maxChunkBytes = 128, 1 << offsetBits
	// Each chunk is about one part in chunkShare of those before it, and the index grows by one in indexShare.
	chunkShare, indexShare = 8, 3
)

func (r ref) keyBits() uint64 { return uint64(r >> placeBits) }

func positionOf(r Row) seglog.Position {
	return seglog.Position(binary.LittleEndian.Uint64(r[r.Size():]))
}

func (p *tally) empty() bool { return p.count == 0 }

func (p *memory) chunkOf(r ref) *chunk { return &p.chunks[r%(1<<placeBits)>>offsetBits] }

func (p *memory) row(r ref) Row { return p.chunkOf(r).rows[r%(1<<offsetBits):] }

// keyBits is ref.keyBits for any key. A lower key never has greater ones.
func (p *memory) keyBits(key []byte) uint64 {
	if n := len(p.common); bytes.HasPrefix(key, p.common) {
		return PrefixOf(key[n:]) >> placeBits
	} else if bytes.Compare(key, p.common) < 0 {
		return 0
	}
	return math.MaxUint64 >> placeBits
}

// add takes a row whose value, or where that would be, is at a Position.
func (p *pending) add(r Row, at seglog.Position) {
	p.memory.add(r, at)
	p.note(r, at)
}

func (p *tally) note(r Row, at seglog.Position) {
	if p.empty() {
		p.oldest, p.minSeq = at, MaxSeq
	}
	p.count, p.logBytes = p.count+1, p.logBytes+int64(r.Size()+r.ValueBytes())
	p.oldest, p.newest, p.minSeq = min(p.oldest, at), max(p.newest, at), min(p.minSeq, r.Seq())
	p.maxSeq = max(p.maxSeq, r.Seq())
}

func (p *memory) add(r Row, at seglog.Position) {
	key, size := r.Key(), r.Size()+positionBytes
	if n := len(p.chunks); n == 0 || len(p.chunks[n-1].rows)+size > cap(p.chunks[n-1].rows) {
		p.addChunk(max(size, int(p.memoryBytes/chunkShare)))
	}
	c := &p.chunks[len(p.chunks)-1]
	place := ref((len(p.chunks)-1)<<offsetBits | len(c.rows))
	c.rows = binary.LittleEndian.AppendUint64(append(c.rows, r[:r.Size()]...), uint64(at))
	if len(p.index) == 0 {
		p.common = p.row(place).Key()
	} else if !bytes.HasPrefix(key, p.common) {
		p.common = p.common[:page.Shared(p.common, key)]
		for i, old := range p.index {
			p.index[i] = ref(p.keyBits(p.row(old).Key())<<placeBits) | old%(1<<placeBits)
		}
	}
	if before := cap(p.index); len(p.index) == before {
		p.index = append(slices.Grow([]ref(nil), before+before/indexShare+4), p.index...)
		p.memoryBytes += int64(cap(p.index)-before) * int64(unsafe.Sizeof(place))
	}
	p.index = append(p.index, ref(PrefixOf(key[len(p.common):])>>placeBits<<placeBits)|place)
	c.minSeq = min(c.minSeq, r.Seq())
}

// all yields the rows in the order of their arrival.
func (p *memory) all(yield func(Row) bool) { p.since(ending{})(yield) }

// An ending is where the rows ended at some time.
type ending struct{ chunk, offset int }

func (p *memory) end() ending {
	if last := len(p.chunks) - 1; last >= 0 {
		return ending{last, len(p.chunks[last].rows)}
	}
	return ending{}
}

// since is all for the rows that came after an ending.
func (p *memory) since(e ending) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		for i, offset := e.chunk, e.offset; i < len(p.chunks); i, offset = i+1, 0 {
			for row := Row(p.chunks[i].rows[offset:]); len(row) > 0; row = row[row.Size()+positionBytes:] {
				if !yield(row) {
					return
				}
			}
		}
	}
}

// prefetch brings the start of a row into the processor's cache.
func (p *memory) prefetch(r ref) {
	const usualBytes = 96
	row := p.row(r)
	prefetch.Slice(row[:min(len(row), usualBytes)])
}

func (p *memory) addChunk(sizeBytes int) {
	sizeBytes = min(max(1<<bits.Len(uint(sizeBytes-1)), minChunkBytes), maxChunkBytes)
	before := cap(p.chunks)
	p.chunks = append(p.chunks, chunk{make([]byte, 0, sizeBytes), MaxSeq})
	p.memoryBytes += int64(sizeBytes + (cap(p.chunks)-before)*int(unsafe.Sizeof(chunk{})))
}

// unsettled reports whether a sort is worth it for readers. Each scans the refs that are out of order, and to
// put them in order moves all the others, so that is when the two cost alike.
func (p *memory) unsettled() bool {
	n := len(p.index) - p.sorted
	return n >= 16 && n*n >= 4*p.sorted
}

func (p *memory) settle() {
	if p.unsettled() {
		p.sort()
	}
}

// mostUnsorted bounds what the first reader of a part has to scan and sort.
const mostUnsorted = 1024

// endAdding follows a batch's adds. Most parts are not read before their compaction, so readers do the settling.
func (p *memory) endAdding() {
	if len(p.index)-p.sorted > mostUnsorted {
		p.settle()
	}
}

func (p *memory) sort() {
	s := sortings.Get()
	defer sortings.Put(s)
	fresh := append(s.fresh[:0], p.index[p.sorted:]...)
	slices.Sort(fresh)
	for start, end := 0, 1; start < len(fresh); start, end = end, end+1 {
		for end < len(fresh) && fresh[end].keyBits() == fresh[start].keyBits() {
			p.prefetch(fresh[end])
			end++
		}
		if end-start > 1 {
			slices.SortFunc(fresh[start:end], func(a, b ref) int {
				return cmp.Or(bytes.Compare(p.row(a).Key(), p.row(b).Key()), cmp.Compare(b, a))
			})
		}
	}
	s.fresh = fresh
	p.place(s)
	for i, at := range slices.Backward(s.places) {
		copy(p.index[at+i+1:], p.index[at:p.sorted])
		p.index[at+i], p.sorted = fresh[i], at
	}
	p.sorted = len(p.index)
}

// A sorting is the memory of one sort.
type sorting struct {
	fresh []ref // in order
	// places has, for each, how many of the sorted refs go before it.
	places []int
	ties   []tie
}

// A tie says that a fresh ref has the key bits of the sorted ones from its place up to end.
type tie struct{ fresh, end int }

var sortings spare.List[sorting]

// place finds s.places. Names often start alike, and then each step of a search waits for a row. So all
// those searches go in step, and wait together.
func (p *memory) place(s *sorting) {
	const places = 1<<placeBits - 1
	s.places, s.ties = slices.Grow(s.places[:0], len(s.fresh))[:len(s.fresh)], s.ties[:0]
	prefetch.Slice(p.index[:p.sorted])
	at, end := p.sorted, 0
	for i, r := range slices.Backward(s.fresh) {
		if i == len(s.fresh)-1 || r.keyBits() != s.fresh[i+1].keyBits() {
			end = upTo(p.index[:at], r|places)
			if at = end; end > 0 && p.index[end-1].keyBits() == r.keyBits() {
				at, _ = slices.BinarySearch(p.index[:end], r&^places)
			}
		}
		if s.places[i] = at; at < end {
			s.ties = append(s.ties, tie{i, end})
		}
	}
	for ties := range slices.Chunk(s.ties, 64) {
		for len(ties) > 0 {
			for _, t := range ties {
				p.prefetch(p.index[(s.places[t.fresh]+t.end)/2])
			}
			left := ties[:0]
			for _, t := range ties {
				middle := (s.places[t.fresh] + t.end) / 2
				if bytes.Compare(p.row(p.index[middle]).Key(), p.row(s.fresh[t.fresh]).Key()) < 0 {
					s.places[t.fresh] = middle + 1
				} else {
					t.end = middle
				}
				if s.places[t.fresh] < t.end {
					left = append(left, t)
				}
			}
			ties = left
		}
	}
}

// upTo returns how many of some refs, which are sorted by their key bits, have those of limit or lower ones. All
// its other bits are set. It looks from the end, since each fresh ref belongs a little below the next.
func upTo(refs []ref, limit ref) int {
	const stride = 16
	end := len(refs)
	for end >= stride && refs[end-stride] > limit {
		end -= stride
	}
	count := uint64(end)
	for _, r := range refs[max(0, end-stride):end] {
		_, above := bits.Sub64(uint64(limit), uint64(r), 0) // A branch would be guessed wrongly once for each row.
		count -= above
	}
	return int(count)
}

// search returns how many of the sorted refs have keys below the one that key returns, given its
// bits and that at least lo do. To call key may mean a wait for memory.
func (p *memory) search(lo int, keyBits uint64, key func() []byte) int {
	hi := p.sorted
	for lo < hi {
		mid := int(uint(lo+hi) / 2)
		if r := p.index[mid]; r.keyBits() < keyBits || r.keyBits() == keyBits && bytes.Compare(p.row(r).Key(), key()) < 0 {
			lo = mid + 1
		} else {
			hi = mid
		}
	}
	return lo
}

// appendRows appends the rows that have keys in v, and a few others. It may leave out those after seq.
func (p *pending) appendRows(dst []Row, v *interval, seq uint64) []Row {
	if p.empty() || p.minSeq > seq {
		return dst
	}
	loBits, hiBits, end := p.keyBits(v.lo.key), uint64(math.MaxUint64>>placeBits), p.sorted
	if len(v.hi.key) > 0 {
		hiBits = p.keyBits(v.hi.key)
		end = p.search(0, hiBits, func() []byte { return v.hi.key })
	}
	start := p.search(0, loBits, func() []byte { return v.lo.key })
	for _, refs := range [][]ref{p.index[min(start, end):end], p.index[p.sorted:]} {
		for _, r := range refs {
			if r.keyBits()-loBits <= hiBits-loBits && p.chunkOf(r).minSeq <= seq {
				dst = append(dst, p.row(r))
			}
		}
	}
	return dst
}

// keyAfter returns the key that is about count rows after lo, or nil if there are too few.
func (p *memory) keyAfter(lo []byte, count int) []byte {
	for i := p.search(0, p.keyBits(lo), func() []byte { return lo }) + count; i < p.sorted; i += count {
		if key := p.row(p.index[i]).Key(); !bytes.Equal(key, lo) {
			return slices.Clone(key)
		}
	}
	return nil
}
