package store_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

// A cut is a sealed state of a shard, as a plain map and as the leader made it.
type cut struct {
	epoch   uint64
	records map[string]string
	version *store.Version
	// from is the state that the batches, or the split, were applied to.
	from    *cut
	batches [][]wire.Write
	splitAt []byte
	repacks bool
	child   *cut
}

// A replica is what the follower should have of one shard.
type replica struct {
	head *store.Version
	kept []*cut // oldest first
}

// The model has two stores. The leader only ever applies, in memory, and is
// checked against maps. The follower has a tiny cache, lags, commits, repairs,
// prunes, compacts, drops and loses power, and must agree with the leader slot by slot.
type model struct {
	options          store.Options
	leader, follower *store.Store

	epoch, oldest uint64
	pins          []uint64
	cuts          [][]*cut // by shard
	replicas      map[uint32]replica
	// before is what the follower had before the present action.
	before map[uint32]replica
	disk   *crashingDisk
	// wanted has the batches of the backfills that were begun, and filled the cuts of those that ended.
	wanted map[uint32][]uint64
	filled map[uint32][]*cut
	// inserted has the cuts that a backfill has given a version edit, even if the power was cut meanwhile.
	inserted map[*cut]bool
	// overlaid has the pruned cuts in which the rows of a backfill may show, with the number of starts before that.
	overlaid map[*cut]int
	starts   int
}

func ok(t *rapid.T, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

var (
	// Keys are drawn from few bytes, so that they collide, are prefixes of each
	// other, and are padded alike.
	genKey   = rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 'a', 0xff}), 1, 3)
	genValue = rapid.SampledFrom([]string{"", "x", "y", "a longer value", strings.Repeat("long", 100)})
)

func (m *model) anyShard(t *rapid.T) uint32 {
	return uint32(rapid.IntRange(0, len(m.cuts)-1).Draw(t, "shard"))
}

func (m *model) newest(shard uint32) *cut { return m.cuts[shard][len(m.cuts[shard])-1] }

func drawWrites(t *rapid.T, v *store.Version) (writes []wire.Write) {
	lo, hi := v.Range()
	deleting := rapid.SampledFrom([]int{0, 3, 10}).Draw(t, "deleting")
	for range rapid.SampledFrom([]int{0, 2, 8, 60}).Draw(t, "writes") {
		w := wire.Write{Key: genKey.Draw(t, "key"), Delete: rapid.IntRange(0, 9).Draw(t, "kind") < deleting}
		if !w.Delete {
			w.Value = []byte(genValue.Draw(t, "value"))
		}
		if rapid.IntRange(0, 4).Draw(t, "conditional") == 4 {
			w.Condition = rapid.SampledFrom([]wire.Condition{wire.IfAbsent, wire.IfValueHash}).Draw(t, "condition")
			w.ValueHash = sha256.Sum256([]byte(genValue.Draw(t, "expected")))
		}
		if page.Within(w.Key, lo, hi) {
			writes = append(writes, w)
		}
	}
	return writes
}

func (m *model) write(t *rapid.T) {
	shard := m.anyShard(t)
	from := m.newest(shard)
	m.epoch++
	c := &cut{epoch: m.epoch, records: maps.Clone(from.records), version: from.version, from: from}
	for range rapid.IntRange(1, 3).Draw(t, "batches") {
		writes := drawWrites(t, c.version)
		v, applied, err := m.leader.Apply(c.version, c.version.Seq()+1, writes)
		ok(t, err)
		for i, w := range writes {
			if want := applyToMap(c.records, w); applied[i] != want {
				t.Fatalf("write %d applied: got %t, want %t", i, applied[i], want)
			}
		}
		c.version, c.batches = v, append(c.batches, writes)
	}
	m.cuts[shard] = append(m.cuts[shard], c)
	agree(t, m.leader, c.version, c)
	if rapid.IntRange(0, 3).Draw(t, "lag") < 3 {
		m.follow(t, shard)
	}
}

func (m *model) split(t *rapid.T) {
	shard := m.anyShard(t)
	from := m.newest(shard)
	lo, hi := from.version.Range()
	at := genKey.Draw(t, "at")
	if rapid.Bool().Draw(t, "evenly") {
		at = m.leader.SplitKey(from.version)
	} else if bytes.Compare(at, lo) <= 0 || !page.Below(at, hi) {
		at = nil
	}
	if at == nil || len(m.cuts) == 4 {
		t.Skip()
	}
	left, right, err := m.leader.Split(from.version, from.version.Seq()+1, at, uint32(len(m.cuts)))
	ok(t, err)
	repacks := rapid.Bool().Draw(t, "repacks")
	if repacks {
		ok(t, m.leader.Repack(left, right))
	}
	m.epoch++
	half := func(v *store.Version) *cut {
		c := &cut{epoch: m.epoch, records: maps.Clone(from.records), version: v}
		maps.DeleteFunc(c.records, func(key, _ string) bool { return (key < string(at)) != (v == left) })
		agree(t, m.leader, v, c)
		return c
	}
	c := half(left)
	c.from, c.splitAt, c.child, c.repacks = from, at, half(right), repacks
	m.cuts[shard] = append(m.cuts[shard], c)
	m.cuts = append(m.cuts, []*cut{c.child})
}

func agree(t *rapid.T, s *store.Store, v *store.Version, want *cut) {
	got, err := contents(s, v)
	ok(t, err)
	same(t, v, got, want)
}

func same(t *rapid.T, v *store.Version, got map[string]string, want *cut) {
	if !maps.Equal(got, want.records) || !v.Values().Equal(want.version.Values()) {
		t.Fatalf("shard %d at batch %d: got %q in %v, want %q in %v", v.Shard(), v.Seq(), got, v.Dir(), want.records, want.version.Dir())
	}
}

func (m *model) advance(v *store.Version, c *cut) {
	kept := slices.DeleteFunc(slices.Clone(m.replicas[v.Shard()].kept), func(old *cut) bool { return old == c })
	m.replicas[v.Shard()] = replica{v, append(kept, c)}
}

func metaOf(c *cut) []byte { return fmt.Append(nil, c.epoch) }

// follow applies the cuts that the follower lacks, and commits them in one call.
func (m *model) follow(t *rapid.T, shard uint32) {
	r, held := m.replicas[shard]
	if !held {
		return
	}
	var edits []store.VersionEdit
	edit := func(v *store.Version, c *cut) {
		edits = append(edits, store.VersionEdit{To: v, Epoch: c.epoch, Meta: metaOf(c)})
		m.advance(v, c)
	}
	v, err := r.head, error(nil)
	for _, c := range m.cuts[shard][slices.Index(m.cuts[shard], r.kept[len(r.kept)-1])+1:] {
		if rapid.IntRange(0, 4).Draw(t, "abandon") == 4 {
			_, _, err = m.follower.Apply(v, v.Seq()+1, drawWrites(t, v))
			ok(t, err)
		}
		for _, writes := range c.batches {
			v, _, err = m.follower.Apply(v, v.Seq()+1, writes)
			ok(t, err)
		}
		if c.child != nil {
			var right *store.Version
			v, right, err = m.follower.Split(v, v.Seq()+1, c.splitAt, c.child.version.Shard())
			if ok(t, err); c.repacks {
				ok(t, m.follower.Repack(v, right))
			}
			if _, held := m.replicas[right.Shard()]; !held && rapid.IntRange(0, 3).Draw(t, "disown") < 3 {
				edit(right, c.child)
			}
		}
		if c == m.newest(shard) || c.child != nil || rapid.Bool().Draw(t, "version edit") {
			edit(v, c)
		}
	}
	ok(t, m.follower.Commit(edits))
}

func (m *model) repair(t *rapid.T) {
	c := m.newest(m.anyShard(t))
	lo, hi := c.version.Range()
	v, err := m.follower.Describe(c.version.Shard(), c.version.Seq(), lo, hi, c.version.PageList())
	ok(t, err)
	r, err := m.follower.Rebuild(v)
	ok(t, err)
	pages, err := r.Differing()
	ok(t, err)
	for _, i := range pages {
		if rapid.IntRange(0, 30).Draw(t, "give up") == 30 {
			return
		}
		p, err := m.leader.PageAt(c.version, int(i))
		ok(t, err)
		missing, err := r.SetPages([]uint32{i}, [][]page.Record{p.Records})
		ok(t, err)
		for k := range missing {
			ok(t, r.PutValues(missing[k:], [][]byte{[]byte(c.records[string(missing[k].Key)])}))
		}
	}
	v, err = r.Finish(c.epoch, metaOf(c), nil)
	ok(t, err)
	m.advance(v, c)
}

func (m *model) prune(t *rapid.T) {
	m.oldest = rapid.Uint64Range(m.oldest, m.epoch).Draw(t, "oldest")
	if len(m.pins) > 0 && rapid.IntRange(0, 3).Draw(t, "unpin") == 3 {
		m.pins = m.pins[1:]
	}
	if rapid.IntRange(0, 2).Draw(t, "pin") == 2 {
		m.pins = append(m.pins, m.epoch)
	}
	shard := m.anyShard(t)
	m.follower.Pin(shard, m.wanted[shard])
	m.follower.Prune(shard, m.oldest, m.pins)
}

func (m *model) drop(t *rapid.T) {
	if rapid.IntRange(0, 2).Draw(t, "really") < 2 {
		t.Skip()
	}
	shard := m.anyShard(t)
	ok(t, m.follower.Drop(shard))
	delete(m.replicas, shard)
	delete(m.wanted, shard)
	delete(m.filled, shard)
	for _, c := range m.cuts[shard] {
		if m.disk.crashed == nil { // Otherwise the shard may come back.
			delete(m.inserted, c)
			delete(m.overlaid, c)
		}
	}
}

func (m *model) tidy(t *rapid.T) {
	for more := true; more; {
		var err error
		more, err = m.follower.Tidy()
		ok(t, err)
	}
}

// spill has the follower spill all its pending rows.
func (m *model) spill(*rapid.T) { m.follower.DB().SpillDownTo(0) }

// hint has the follower begin a hint file, and write some or all of it.
func (m *model) hint(t *rapid.T) {
	m.follower.DB().WantHints()
	for range rapid.IntRange(1, 6).Draw(t, "pieces") {
		_, err := m.follower.Tidy()
		ok(t, err)
	}
}

func (m *model) armCrash(t *rapid.T) {
	m.disk.crashIn(rapid.IntRange(1, 24).Draw(t, "changes"), rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)))
}

func (m *model) open(t *rapid.T, fs *vfs.MemFS) {
	var err error
	m.disk, m.starts = newCrashingDisk(fs), m.starts+1
	m.follower, err = store.Open(m.disk, "store", m.options)
	ok(t, err)
}

// recover checks that, after a power cut in the last action, each shard comes back as it was
// before that or at one of its version edits, and that no split has lost its upper half.
func (m *model) recover(t *rapid.T) {
	ok(t, m.follower.Close())
	m.open(t, m.disk.crashed)
	after := m.replicas
	m.replicas = map[uint32]replica{}
	for _, shard := range m.follower.Shards() {
		v, meta, err := m.follower.Load(shard)
		r, held := after[shard]
		if !held {
			r = m.before[shard]
		}
		ok(t, err)
		i := slices.IndexFunc(r.kept, func(c *cut) bool { return bytes.Equal(meta, metaOf(c)) })
		if was := m.before[shard].head; i < 0 || was != nil && v.Seq() < was.Seq() {
			t.Fatalf("shard %d came back at batch %d, where it was neither before nor during the action", shard, v.Seq())
		}
		m.replicas[shard] = replica{v, r.kept[:i+1]}
	}
	for shard, r := range after {
		got, held := m.replicas[shard]
		if !held && m.before[shard].head != nil {
			t.Fatalf("shard %d is lost", shard)
		}
		for _, c := range got.kept {
			if c.child != nil && !slices.Contains(m.before[shard].kept, c) && slices.Contains(r.kept, c) {
				if child := c.child.version.Shard(); after[child].head != nil && m.replicas[child].head == nil {
					t.Fatalf("shard %d has split, and its upper half is lost", shard)
				}
			}
		}
	}
}

// verify reads every version that the follower must have, and any other that it
// still offers.
func (m *model) verify(t *rapid.T) {
	if m.disk.crashed != nil {
		m.recover(t)
	}
	m.before = maps.Clone(m.replicas)
	m.verifyFilled(t)
	for shard, r := range m.replicas {
		for i, c := range r.kept {
			inForce := func(epoch uint64) bool {
				ends := func(later *cut) bool { return m.inserted[later] && c.epoch < later.epoch && later.epoch <= epoch }
				return i == len(r.kept)-1 || c.epoch <= epoch && epoch < r.kept[i+1].epoch && !slices.ContainsFunc(m.cuts[shard], ends)
			}
			v, err := m.follower.At(shard, c.version.Seq())
			var got map[string]string
			if err == nil {
				// A restart forgets what was pruned, so that may show only in the reading, and not even in every one.
				got, err = contents(m.follower, v)
			}
			revived := m.overlaid[c] > 0 && m.overlaid[c] < m.starts
			if (errors.Is(err, store.ErrNotKept) || revived && errors.Is(err, store.ErrDamaged)) && c.epoch < m.oldest && !inForce(m.oldest) && !slices.ContainsFunc(m.pins, inForce) {
				continue
			}
			ok(t, err)
			same(t, v, got, c)
		}
		next, err := m.follower.Scrub(r.head, nil, 1<<20)
		if next != nil || err != nil {
			t.Fatalf("Scrub stopped at %q (%v)", next, err)
		}
	}
}

func TestAgainstAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &model{replicas: map[uint32]replica{}, wanted: map[uint32][]uint64{}, filled: map[uint32][]*cut{}, inserted: map[*cut]bool{}, overlaid: map[*cut]int{}}
		m.options = testOptions(rapid.SampledFrom([]int{4, 1, 8}).Draw(t, "page records"), rapid.SampledFrom([]int{32, 4}).Draw(t, "slots"))
		var err error
		m.leader, err = store.Open(vfs.NewMem(), "store", m.options)
		ok(t, err)
		defer m.leader.Close()
		m.options.MemoryBytes = rapid.SampledFrom([]int64{1, 4 << 10, 64 << 10, 1 << 20}).Draw(t, "memory")
		m.open(t, vfs.NewCrashableMem())
		defer func() { ok(t, m.follower.Close()) }()

		first := &cut{records: map[string]string{}, version: m.leader.Empty(0, nil, nil)}
		m.cuts = [][]*cut{{first}}
		m.advance(m.follower.Empty(0, nil, nil), first)
		ok(t, m.follower.Commit([]store.VersionEdit{{To: m.replicas[0].head, Meta: metaOf(first)}}))
		t.Repeat(map[string]func(*rapid.T){
			"write": m.write, "write again": m.write, "write more": m.write, "split": m.split,
			"follow": func(t *rapid.T) { m.follow(t, m.anyShard(t)) },
			"repair": m.repair, "backfill": m.backfill, "prune": m.prune, "prune more": m.prune, "drop": m.drop,
			"tidy": m.tidy, "spill": m.spill, "hint": m.hint, "crash": m.armCrash, "": m.verify,
		})
	})
}
