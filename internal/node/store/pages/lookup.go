package pages

import (
	"bytes"
	"errors"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/node/store/disk"
	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/valuecache"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// An Excerpt is what a proof about one key needs of a page.
type Excerpt struct {
	Index int // of Cell in its page
	Cell  page.Cell
	Tree  page.Tree // if it was made with UpperNodes, right only along the path of Cell
}

// A Lookup asks for one key of one version, and holds the answer.
type Lookup struct {
	Version *Version
	Key     []byte
	NoDisk  bool // fail with ErrOnDisk rather than wait for it, or for a job that is changing the page
	// UpperNodes, unless nil, may be those of the page, or else is room for them. It is nil afterwards unless they were used.
	UpperNodes *page.UpperNodes
	// The caller may give the Excerpt, if it has the page already.
	Excerpt
	// Value is that of the key's record, checked against its hash. It is nil if there is no
	// record, and may be for a long or moved value, which Memory.Value then gives. It must not be changed.
	Value []byte
	Err   error
	// These say what it cost: the size of the page, unless the caller gave it, and what came from the disk.
	PageBytes           int
	PageRead, ValueRead bool

	slot       uint32
	valueBytes int // of the cell's record, or zero if the caller gave it
}

// ErrOnDisk means that memory cannot answer a Lookup.
var ErrOnDisk = errors.New("only the disk has it")

// A miss is a Lookup that needs the disk.
type miss struct {
	*Lookup
	gather.Gatherer
	memory       *Memory
	page, number int
	// neighbours says that the page was read for a value, whose neighbours are worth caching.
	neighbours bool
	// direct says that only the value was asked for, at this ticket.
	direct bool
	ticket disk.Ticket
	pieces []gather.Piece // of a bare version
}

// Look answers the lookups that have a Version, with at most three rounds of reads for them
// all. Each key's cell is hashed, and from it the path to the slot's digest, but the other
// cells only if their leaves are not known. The Excerpts are valid until done is called.
func (s *Memory) Look(lookups []Lookup) (done func()) {
	h := lookers.Get()
	s.readDigests(lookups)
	s.lookInMemory(h, lookups)
	s.guessValues(lookups)
	var reader *rows.Reader
	var misses []miss
	for k := range lookups {
		l := &lookups[k]
		if l.Version == nil || l.Err != nil || l.Tree != nil && !l.present() {
			continue
		}
		if l.Tree != nil {
			if l.Value = valuecache.Confirmed(l.Value, &l.Cell.ValueHash); l.Value != nil {
				continue
			}
		}
		if reader == nil {
			reader = s.source.DB.NewReader()
			defer reader.Release()
		}
		if m := (miss{Lookup: l, memory: s, Gatherer: s.source.GatherWith(reader, l.Version), page: l.Version.Dir().Find(l.Key)}); m.begin() {
			misses = append(misses, m)
		}
	}
	if len(misses) > 0 {
		s.lookOnDisk(reader, misses, h)
	}
	for k := range misses {
		if misses[k].Err != nil {
			s.lookAside(misses[k].Lookup, h)
		}
	}
	return h.done
}

// readDigests gives their digests to the bare versions whose pages memory can recall, since those have only
// gained records. The others get theirs in one round with their pages.
func (s *Memory) readDigests(lookups []Lookup) {
	var reader *rows.Reader
	var misses []miss
	for k := range lookups {
		l, v := &lookups[k], lookups[k].Version
		if v == nil || !v.Bare() || l.NoDisk || !s.cache.shard(v.Shard()).hasOnlyGained(v.Dir().Slot(0), v.Seq()) {
			continue
		}
		if reader == nil {
			reader = s.source.DB.NewReader()
			defer reader.Release()
		}
		misses = append(misses, miss{Lookup: l, pieces: s.disk.AskDigests(v, reader.Group())})
	}
	// After an error they stay bare, and the next round finds out why.
	if len(misses) > 0 && reader.Run() == nil {
		for _, m := range misses {
			_ = s.disk.GiveDigests(m.Version, m.pieces, reader.Group())
		}
	}
}

// A looker is the memory of one Look.
type looker struct {
	gather.Hasher
	trees page.Tree
	keys  []byte // and fences, of the cells
	done  func()
}

var lookers spare.List[looker]

func init() {
	lookers.New = func() *looker {
		h := &looker{Hasher: gather.Hasher{Hasher: rows.NewHasher()}}
		h.done = func() {
			h.Reset()
			h.trees, h.keys, h.Spare = h.trees[:0], h.keys[:0], gather.Rest(h.Spare)
			lookers.Put(h)
		}
		return h
	}
}

// keep returns a copy of key.
func (h *looker) keep(key []byte) []byte {
	h.keys = append(h.keys, key...)
	return slices.Clip(h.keys[len(h.keys)-len(key):])
}

func (h *looker) newTree(length int) page.Tree {
	start := len(h.trees)
	h.trees = slices.Grow(h.trees, length)[:start+length]
	return h.trees[start:]
}

// guessValues puts the cache's guess in the Value of each lookup that has found its
// record. They wait for memory side by side.
func (s *Memory) guessValues(lookups []Lookup) {
	for k := range lookups {
		if l := &lookups[k]; l.Version != nil && l.Tree != nil && l.present() {
			l.Value = s.values.Guess(&l.Cell.ValueHash)
			valuecache.PrefetchGuess(l.Value)
		}
	}
}

func (s *Memory) lookOnDisk(reader *rows.Reader, misses []miss, keeper *looker) {
	h := gather.NewHasher()
	defer h.Release()
	var items []rows.Item
	var waiting []*miss
	err := reader.Run()
	for k := 0; k < len(misses) && err == nil; k++ {
		if item, ok := misses[k].finish(h, keeper); ok {
			items, waiting = append(items, item), append(waiting, &misses[k])
		}
	}
	s.valueReads.Add(uint64(len(items)))
	if err == nil {
		err = reader.EachValue(items, func(k int, value []byte) bool {
			if m := waiting[k]; !m.take(value) {
				m.Err = m.Explain(gather.ErrBadValue)
			}
			return true
		})
	}
	for k := 0; k < len(misses) && err != nil; k++ {
		misses[k].Err = misses[k].Explain(err)
	}
}

// lookInMemory gives the lookups the Excerpts that cached pages have. It hashes all their pages
// together, which fills the lanes that the top of one tree leaves empty.
func (s *Memory) lookInMemory(h *looker, lookups []Lookup) {
	var room [64]*Lookup
	found := room[:0]
	for k := range lookups {
		l := &lookups[k]
		if l.Version == nil {
			continue
		}
		v, b, upper := l.Version, s.cache.shard(l.Version.Shard()), l.UpperNodes
		l.UpperNodes = nil
		if b.noteRead(); l.Tree != nil {
			continue
		}
		i, err := v.Find(l.Key)
		if l.Err = err; err != nil || v.Bare() {
			continue
		}
		b.view(v.Dir().Slot(i), v.Seq(), l.NoDisk, &h.Spare, func(e entries) {
			l.slot, found = v.Dir().Slot(i), append(found, l)
			if l.takeCell(h, e, i); l.present() {
				s.values.Prefetch(&l.Cell.ValueHash)
			}
			lo, hi := v.Dir().Fence(i), v.Dir().Fence(i+1)
			if b.giveUpperNodes(upper, &s.params, v, l.slot) {
				from, to := upper.Bough(l.Index)
				l.UpperNodes = upper
				e, lo, hi = e.Cells(from, to, lo, hi)
			}
			h.Add(l.slot, lo, hi, e)
		})
	}
	h.Forest.Hash()
	for k, l := range found {
		v, tree, sound := l.Version, h.Forest.Tree(k), false
		if l.UpperNodes == nil {
			sound = page.TreeDigest(s.params, v.Shard(), l.slot, tree.Cells(), tree.Subtree(0, tree.Cells())) == v.Values().Get(l.slot)
		} else {
			tree = h.newTree(l.UpperNodes.TreeLength())
			sound = l.UpperNodes.Graft(tree, l.Index, h.Forest.Tree(k))
		}
		if sound && l.Cell.Hash() == tree.Subtree(l.Index, l.Index+1) {
			l.Tree = tree
		} else {
			l.UpperNodes = nil
		}
	}
}

func (l *Lookup) present() bool { return len(l.Key) > 0 && bytes.Equal(l.Cell.Key, l.Key) }

// distrust has the key's own cell hashed again.
func (l *Lookup) distrust(e entries) {
	_, at := e.Locate(l.Key)
	at.From.DropLeaf()
}

// takeCell copies the key's cell from the entries of page i.
func (l *Lookup) takeCell(h *looker, e entries, i int) {
	dir := l.Version.Dir()
	l.PageBytes = len(e)
	if l.Excerpt = (Excerpt{Cell: page.Cell{Lo: dir.Fence(i), Hi: dir.Fence(i + 1)}}); len(e) == 0 {
		return
	}
	index, at := e.Locate(l.Key)
	l.Index, l.Cell.Record = index, page.Record{Key: h.keep(at.From.Key()), ValueHash: *at.From.Row().Hash()}
	if l.valueBytes = at.From.Row().ValueBytes(); at.Previous != nil {
		l.Cell.Lo = page.Fence(at.Previous.Key(), l.Cell.Key)
	}
	if next := at.From.Rest(); len(next) > 0 {
		l.Cell.Hi = h.keep(page.Fence(l.Cell.Key, next.Key()))
	}
}

// begin asks for what the disk must give, and reports whether there is any such thing.
func (m *miss) begin() bool {
	if m.Tree != nil && (m.valueBytes > valuecache.ShortBytes || m.valueBytes == 0 && m.take([]byte{}) || m.isUnsaved()) {
		return false
	}
	if m.NoDisk {
		m.Err = ErrOnDisk
		return false
	}
	if m.Tree != nil {
		if m.neighbours = m.memory.values.WantsNeighbours(m.Version); !m.neighbours && m.valueBytes > 0 {
			if m.ticket, m.direct = m.WantValue(m.Set, m.Key, &m.Cell.ValueHash); m.direct {
				return true
			}
		}
		// A pending row is in memory, so its value takes no look at a table.
		m.number, _ = m.Want(m.Set, m.Key, append(slices.Clip(m.Key), 0), m.Base.Seq, rows.Pending)
		if items := m.Rows(m.number); len(items) > 0 && *items[0].Row.Hash() == m.Cell.ValueHash {
			m.neighbours = false
			return true
		}
		m.number, _ = m.WantPage(m.page, rows.Values)
		return true
	}
	if m.Version.Bare() {
		m.pieces = m.memory.disk.AskDigests(m.Version, m.Group())
	}
	// The values are three quarters of a block, and most such keys are absent or have theirs in memory.
	m.number, _ = m.WantPage(m.page, rows.Heads)
	return true
}

// finish uses the first round of reads, and returns the row whose value is still wanted, if any.
// A Tree that it makes is kept in keeper.
func (m *miss) finish(h *gather.Hasher, keeper *looker) (_ rows.Item, wanted bool) {
	cache := &m.memory.values
	if m.direct {
		m.memory.valueReads.Add(1)
		m.ValueRead = m.take(m.Group().Bytes(m.ticket)) // If the guess is wrong, Memory.Value finds out why.
		return rows.Item{}, false
	}
	if m.neighbours {
		for _, item := range m.Rows(m.number) {
			cache.TryPut(item.Row.Hash(), m.AtHand(&item))
		}
	}
	if m.Version.Bare() {
		if m.Err = m.memory.disk.GiveDigests(m.Version, m.pieces, m.Group()); m.Err != nil {
			return rows.Item{}, false
		}
	}
	items := m.Stretches(m.number)
	if m.Tree == nil {
		if m.Err = m.memory.readPage(&m.Gatherer, h, m.page, items, m.distrust); m.Err != nil {
			return rows.Item{}, false
		}
		m.takeCell(keeper, h.Spare, m.page)
		m.Tree, m.PageRead = keeper.newTree(len(h.Forest.Tree(0))), true
		if copy(m.Tree, h.Forest.Tree(0)); !m.present() {
			return rows.Item{}, false
		}
		if m.Value = cache.Get(&m.Cell.ValueHash); m.Value != nil || m.isUnsaved() {
			return rows.Item{}, false
		}
	}
	item, ok := rows.Find(items, m.Key)
	if m.ValueRead = true; !ok {
		m.Err = m.Explain(gather.ErrBadValue)
	}
	return item, ok && item.Row.ValueBytes() <= valuecache.ShortBytes
}

// isUnsaved reports whether an unsaved batch has the value, and takes it if it is short.
func (m *miss) isUnsaved() bool {
	value := m.UnsavedValue(m.Key)
	return len(value) > valuecache.ShortBytes || m.take(value)
}

// take gives the Lookup a value, if that is the right one.
func (m *miss) take(value []byte) bool {
	if !gather.HasHash(value, &m.Cell.ValueHash) {
		return false
	}
	m.Value = bytes.Clone(value)
	m.memory.values.TryPut(&m.Cell.ValueHash, value)
	return true
}
