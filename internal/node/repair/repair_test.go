package repair

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

func must(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// A node is a store with shards of 64 slots; shard n owns the keys that start
// with the byte n+1.
type node struct {
	testing.TB
	*store.Store
	fs *vfs.MemFS
}

func newNode(tb testing.TB, fs *vfs.MemFS) node { return newNodeOf(tb, fs, []int{8, 8}, 16, 1<<20) }

func newNodeOf(tb testing.TB, fs *vfs.MemFS, lower []int, pageRecords int, memoryBytes int64) node {
	if fs == nil {
		fs = vfs.NewCrashableMem()
	}
	params := scheme.Params{Shape: scheme.Shape{Top: []int{32}, Lower: lower}}
	s, err := store.Open(fs, "store", store.Options{Params: params, PageRecords: pageRecords, MemoryBytes: memoryBytes})
	must(tb, err)
	tb.Cleanup(func() { must(tb, s.Close()) })
	return node{tb, s, fs}
}

func (n node) restart() node {
	must(n, n.Close())
	return newNode(n.TB, n.fs)
}

func puts(shard uint32, first, last int, value string) (writes []wire.Write) {
	for i := first; i < last; i++ {
		writes = append(writes, wire.Write{Key: fmt.Appendf(nil, "%c%06d", shard+1, i), Value: []byte(value), Delete: value == ""})
	}
	return writes
}

// seal commits the shard's next batch, in the epoch that is its seq.
func (n node) seal(shard uint32, writes ...[]wire.Write) *store.Version {
	v, _, err := n.Load(shard)
	if errors.Is(err, store.ErrNotFound) {
		v, err = n.Empty(shard, []byte{byte(shard + 1)}, []byte{byte(shard + 2)}), nil
	}
	must(n, err)
	v, _, err = n.Apply(v, v.Seq()+1, slices.Concat(writes...))
	must(n, err)
	must(n, n.Commit([]store.VersionEdit{{To: v, Epoch: v.Seq()}}))
	return v
}

func (n node) contents(v *store.Version) map[string]string {
	got := map[string]string{}
	for i := range v.SlotsUsed() {
		p, err := n.PageAt(v, i)
		must(n, err)
		for _, r := range p.Records {
			value, err := n.Value(v, r)
			must(n, err)
			got[string(r.Key)] = string(value)
		}
	}
	return got
}

// peer returns a Call to n through the wire format, with tamper, if any, between.
func (n node) peer(tamper func(wire.Message) error) Call {
	return func(m wire.Message) (wire.Message, error) {
		request, err := wire.As[*wire.RepairRequest](wire.Decode(wire.Append(nil, m)))
		must(n, err)
		reply, err := Serve(n.Store, request)
		if err != nil {
			return nil, err
		}
		encoded := wire.Append(nil, reply)
		if len(encoded) > replyBytes+wire.MaxValueBytes+1<<16 {
			n.Errorf("a reply has %d bytes", len(encoded))
		}
		reply, err = wire.Decode(encoded)
		if must(n, err); tamper != nil {
			err = tamper(reply)
		}
		return reply, err
	}
}

func (n node) repair(sealed *store.Version, call Call) error { return n.repairWith(sealed, nil, call) }

func (n node) repairWith(sealed *store.Version, supply *Supply, call Call) error {
	t := Target{Supply: supply, Shard: sealed.Shard(), Seq: sealed.Seq(), Epoch: sealed.Seq(), Meta: []byte("repaired")}
	t.Lo, t.Hi = sealed.Range()
	_, err := Run(n.Store, t, func(values commitment.Vector) error {
		if !values.Equal(sealed.Values()) {
			return errors.New("not the sealed commitment")
		}
		return nil
	}, call)
	return err
}

// holds checks that n comes back from a restart with the sealed version.
func (n node) holds(sealed *store.Version, want map[string]string) node {
	n.Helper()
	n = n.restart()
	v, _, err := n.Load(sealed.Shard())
	must(n, err)
	if !v.Values().Equal(sealed.Values()) || v.Records() != sealed.Records() || v.Bytes() != sealed.Bytes() || !maps.Equal(n.contents(v), want) {
		n.Errorf("shard %d at batch %d is not the sealed one", v.Shard(), v.Seq())
	}
	return n
}

func countValues(count *int) func(wire.Message) error {
	return func(m wire.Message) error {
		if reply, ok := m.(*wire.RepairValues); ok {
			*count += len(reply.Values)
		}
		return onChanges(func(pages *changedPages) {
			*count += len(slices.DeleteFunc(slices.Concat(*pages...), func(c store.Change) bool { return c.Deleted }))
		})(m)
	}
}

func TestEmptyReplicaInBoundedPieces(t *testing.T) {
	longKeys := puts(0, 0, 3000, "v")
	for i := range longKeys {
		longKeys[i].Key = append(longKeys[i].Key, make([]byte, 1000)...)
	}
	for name, batches := range map[string][][]wire.Write{
		"no records":           {nil},
		"an empty value":       {{{Key: []byte{1}}}},
		"many records":         {puts(0, 0, 20_000, "v")},
		"the largest values":   {puts(0, 0, 5, strings.Repeat("v", wire.MaxValueBytes))},
		"a page of many reads": {puts(0, -800, 0, "v"), longKeys},
	} {
		t.Run(name, func(t *testing.T) {
			source, n := newNode(t, nil), newNode(t, nil)
			var sealed *store.Version
			for _, writes := range batches {
				sealed = source.seal(0, writes)
			}
			must(t, n.repair(sealed, source.peer(nil)))
			n.holds(sealed, source.contents(sealed))
		})
	}
}

func TestLaggingReplicaFetchesOnlyChangesAndKeepsItsHistory(t *testing.T) {
	source, n := newNode(t, nil), newNode(t, nil)
	old := source.seal(0, puts(0, 0, 500, "old"))
	n.seal(0, puts(0, 0, 500, "old"))
	source.seal(0, puts(0, 10, 13, "new"), puts(0, 100, 200, ""))
	sealed, fetched := source.seal(0, puts(0, 500, 504, "new")), 0
	must(t, n.repair(sealed, source.peer(countValues(&fetched))))
	if fetched != 7 {
		t.Errorf("fetched %d values, want the 7 that changed", fetched)
	}
	n = n.holds(sealed, source.contents(sealed))
	v, err := n.At(0, 1)
	if must(t, err); !maps.Equal(n.contents(v), source.contents(old)) {
		t.Error("the version before the repair has changed")
	}
	if _, from, err := n.Notes(0, 0); err != nil || from != 4 {
		t.Errorf("notes are complete from epoch %d (%v), want 4", from, err)
	}
	if err := n.repair(old, source.peer(nil)); err == nil {
		t.Error("a repair went backwards (R11)")
	}
}

func TestFalseRepliesAreRefused(t *testing.T) {
	source := newNode(t, nil)
	old := source.seal(0, puts(0, 0, 100, "old"))
	sealed := source.seal(0, puts(0, 50, 150, "new"))
	type pages = *wire.RepairPages
	type records = *wire.RepairRecords
	type values = *wire.RepairValues
	for name, lie := range map[string]func(wire.Message) error{
		"wrong digest":    on(func(m pages) { m.Pages[1].Digest.SetOne() }),
		"dropped page":    on(func(m pages) { m.Pages = m.Pages[:len(m.Pages)-1] }),
		"shifted fence":   on(func(m pages) { m.Pages[1].Lo = append(m.Pages[1].Lo, 0) }),
		"no such slot":    on(func(m pages) { m.Pages[1].Slot = 1 << 31 }),
		"endless list":    on(func(m pages) { m.More = true }),
		"dropped record":  on(func(m records) { m.Pages[0] = m.Pages[0][1:] }),
		"swapped records": on(func(m records) { slices.Reverse(m.Pages[0]) }),
		"wrong hash":      on(func(m records) { m.Pages[0][0].ValueHash[0]++ }),
		"too many pages":  on(func(m records) { m.Pages = append(m.Pages, nil) }),
		"endless page":    on(func(m records) { m.Pages, m.More = m.Pages[:1], true }),
		"wrong value":     on(func(m values) { m.Values[3] = []byte("false") }),
		"no values":       on(func(m values) { m.Values = nil }),
		"too many values": on(func(m values) { m.Values = append(m.Values, nil) }),
	} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t, nil)
			n.seal(0, puts(0, 0, 100, "old"))
			withheld := onChanges(func(pages *changedPages) { clear(*pages) }) // so that the rounds are needed
			if err := n.repair(sealed, source.peer(func(m wire.Message) error { return errors.Join(withheld(m), lie(m)) })); err == nil {
				t.Fatal("the repair succeeded")
			}
			n = n.holds(old, source.contents(old))
			must(t, n.repair(sealed, source.peer(nil)))
			n.holds(sealed, source.contents(sealed))
		})
	}
}

func on[M wire.Message](edit func(M)) func(wire.Message) error {
	return func(m wire.Message) error {
		if m, ok := m.(M); ok {
			edit(m)
		}
		return nil
	}
}

func TestCrashAtEveryReply(t *testing.T) {
	source, n, big := newNode(t, nil), newNode(t, nil), strings.Repeat("v", 40_000)
	old := source.seal(0, puts(0, 0, 100, "old"))
	n.seal(0, puts(0, 0, 100, "old"))
	sealed := source.seal(0, puts(0, 0, 20, ""), puts(0, 50, 150, big))
	var crashes []*vfs.MemFS
	must(t, n.repair(sealed, source.peer(func(wire.Message) error {
		crashes = append(crashes, n.fs.CrashClone(vfs.CrashCloneCfg{}))
		return nil
	})))
	fetched := 0
	for _, fs := range crashes {
		n := newNode(t, fs).holds(old, source.contents(old))
		fetched = 0
		must(t, n.repair(sealed, source.peer(countValues(&fetched))))
		n.holds(sealed, source.contents(sealed))
	}
	if fetched > 50 {
		t.Errorf("after the last crash %d of 100 values were fetched again", fetched)
	}
}

func TestRepairOutlastsTheWindow(t *testing.T) {
	source, n := newNode(t, nil), newNode(t, nil)
	sealed := source.seal(0, puts(0, 0, 100, strings.Repeat("v", 50_000)))
	want := source.contents(sealed)
	must(t, n.repair(sealed, source.peer(func(wire.Message) (err error) {
		for i := 0; i < 20 && err == nil; i++ {
			source.Prune(0, source.seal(0, puts(0, 0, 100, fmt.Sprint(i))).Seq(), nil)
			_, err = source.Tidy()
		}
		return err
	})))
	n.holds(sealed, want)
}

// rot flips a bit in each of a run of bytes in one of n's files, and restarts it.
func (n node) rot(rng *rand.Rand, rottenBytes int) node {
	must(n, n.Close())
	names, err := n.fs.List("store")
	must(n, err)
	slices.Sort(names)
	f, err := n.fs.OpenReadWrite("store/"+names[rng.IntN(len(names))], vfs.WriteCategoryUnspecified)
	must(n, err)
	data, err := io.ReadAll(f)
	must(n, err)
	// Half of the flips fall near the end, where a table has its index.
	at := len(data) - 1 - rng.IntN([]int{len(data), min(len(data), 1500)}[rng.IntN(2)])
	for i := at; i < min(at+rottenBytes, len(data)); i++ {
		data[i] ^= 1 << rng.IntN(8)
	}
	_, err = f.WriteAt(data, 0)
	must(n, errors.Join(err, f.Close()))
	return newNode(n.TB, n.fs)
}

const rottenShards = 16

// twoRounds returns a node whose shards have rows both in tables and in the log.
func twoRounds(t *testing.T) (node, []*store.Version) {
	const records = 300
	n, sealed := newNode(t, nil), make([]*store.Version, rottenShards)
	for round := range 2 {
		for shard := range uint32(rottenShards) {
			sealed[shard] = n.seal(shard, puts(shard, round*records/3, records, strings.Repeat(fmt.Sprint(round), 100)))
		}
		n.tidy()
	}
	return n, sealed
}

// tidy does all the store's background work, so that no crash can undo it.
func (n node) tidy() {
	for more := true; more; {
		var err error
		more, err = n.Tidy()
		must(n, err)
	}
	must(n, durable.SyncDir(n.fs, "store"))
}

// rottenCopy returns a copy of n that has rotted, met the damage, loaded those shards again as one
// without peers does, and restarted.
func (n node) rottenCopy(rng *rand.Rand, rottenBytes int, sealed []*store.Version) node {
	n = newNode(n.TB, n.fs.CrashClone(vfs.CrashCloneCfg{})).rot(rng, rottenBytes)
	for _, shard := range n.hurt(sealed) {
		n.hurt(sealed[shard : shard+1])
	}
	return n.restart()
}

func TestAFlippedBitLosesNothing(t *testing.T) {
	original, sealed := twoRounds(t)
	for seed := range uint64(96) {
		n := original.rottenCopy(rand.New(rand.NewPCG(seed, 0)), 1, sealed)
		if hurt := n.hurt(sealed); hurt != nil {
			t.Errorf("seed %d: one bit damaged the shards %v", seed, hurt)
		}
		must(t, n.Close())
	}
}

// There is no third replica, so only a shard that was hit on both may be lost.
func TestTwoRottenReplicasMendEachOther(t *testing.T) {
	original, sealed := twoRounds(t)
	mended := 0
	for seed := range uint64(8) {
		rng := rand.New(rand.NewPCG(seed, 0))
		nodes := [2]node{original.rottenCopy(rng, 16, sealed), original.rottenCopy(rng, 16, sealed)}
		hurt := [2][]uint32{nodes[0].hurt(sealed), nodes[1].hurt(sealed)}
		for i := range nodes {
			for _, shard := range hurt[i] {
				if !slices.Contains(hurt[1-i], shard) {
					must(t, nodes[i].repair(sealed[shard], nodes[1-i].peer(nil)))
					nodes[i] = nodes[i].holds(sealed[shard], original.contents(sealed[shard]))
					mended++
				}
			}
		}
		must(t, errors.Join(nodes[0].Close(), nodes[1].Close()))
	}
	if mended == 0 {
		t.Error("the rot did no damage")
	}
}

// hurt returns the shards that do not load as they were sealed, or have a wrong value.
func (n node) hurt(sealed []*store.Version) (shards []uint32) {
	for _, want := range sealed {
		v, _, err := n.Load(want.Shard())
		if err == nil {
			_, err = n.Scrub(v, nil, 1<<30)
		}
		if err != nil && !errors.Is(err, store.ErrDamaged) && !errors.Is(err, store.ErrNotFound) {
			n.Fatal(err)
		}
		if err != nil || !v.Values().Equal(want.Values()) {
			shards = append(shards, want.Shard())
		}
	}
	return shards
}

func TestARottenBlockCostsFewValues(t *testing.T) {
	source, n := newNode(t, nil), newNode(t, nil)
	writes := puts(0, 0, 900, strings.Repeat("v", 200))
	sealed, fetched := source.seal(0, writes), 0
	n.seal(0, writes)
	n.tidy()
	for seed, sound := uint64(0), n.fs; ; seed++ {
		n = newNode(t, sound.CrashClone(vfs.CrashCloneCfg{})).rot(rand.New(rand.NewPCG(seed, 1)), 16)
		if _, err := n.Scrub(sealed, nil, 1<<30); errors.Is(err, store.ErrDamaged) {
			break
		}
	}
	must(t, n.repair(sealed, source.peer(countValues(&fetched))))
	if n.holds(sealed, source.contents(sealed)); fetched > 100 {
		t.Errorf("fetched %d values for one rotten block", fetched)
	}
}

// Under a steady load the page with the damage has always moved on by the time of its repair.
func TestARottenValueIsMendedInAPageThatIsAlsoBehind(t *testing.T) {
	source, n := newNode(t, nil), newNode(t, nil)
	writes := append(puts(0, 0, 1, "the value that rots"), puts(0, 1, 5, "v")...)
	source.seal(0, writes)
	old := n.seal(0, writes)
	names, err := n.fs.List("store")
	must(t, err)
	log := "store/" + names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".rows") })]
	data, err := durable.ReadFile(n.fs, log)
	must(t, errors.Join(err, n.Close()))
	must(t, durable.WriteFile(n.fs, log, bytes.Replace(data, []byte("rots"), []byte("rats"), 1)))
	n = newNode(t, n.fs)
	if _, err := n.Scrub(old, nil, 1<<30); !errors.Is(err, store.ErrDamaged) {
		t.Fatalf("the scrub gave %v, want %v", err, store.ErrDamaged)
	}
	sealed := source.seal(0, puts(0, 1, 2, "new"))
	must(t, n.repair(sealed, source.peer(nil)))
	n.holds(sealed, source.contents(sealed))
}

// BenchmarkWipe counts both ends, on disks in memory, with pages of 128 records.
func BenchmarkWipe(b *testing.B) {
	const records = 100_000
	open := func() node { return newNodeOf(b, nil, []int{32, 32}, 128, 256<<20) }
	s := newSwarm(b)
	s.source = open()
	sealed := s.source.seal(0, puts(0, 0, records, strings.Repeat("v", 200)))
	s.source.tidy()
	for name, supply := range map[string]*Supply{"rounds": nil, "whole": s.supply()} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				n := open()
				must(b, errors.Join(n.repairWith(sealed, supply, s.source.peer(nil)), n.Close()))
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*records), "us/record")
		})
	}
}

func FuzzServe(f *testing.F) {
	n := newNode(f, nil)
	v := n.seal(0, puts(0, 0, 40, "v"))
	p, err := n.PageAt(v, 0)
	must(f, err)
	p.Records[1].ValueHash[0]++
	f.Add(wire.Append(nil, &wire.RepairRequest{Seq: 1, Skip: 1}))
	f.Add(wire.Append(nil, &wire.RepairRequest{Seq: 2}))
	f.Add(wire.Append(nil, &wire.RepairRequest{Seq: 1, Part: wire.RecordsPart, Skip: 3, Pages: []uint32{1, 9}}))
	f.Add(wire.Append(nil, &wire.RepairRequest{Seq: 1, Part: wire.ValuesPart, Records: p.Records}))
	f.Add(wire.Append(nil, &wire.RepairRequest{Seq: 1, Part: wire.WholePart}))
	f.Add(wire.Append(nil, &wire.RepairRequest{Seq: 1, Part: wire.ChangesPart, Skip: 1}))
	f.Add(wire.Append(nil, &wire.RepairRequest{Seq: 1, Part: wire.WholePart, Skip: 1 << 31}))
	f.Fuzz(func(t *testing.T, data []byte) {
		request, err := wire.As[*wire.RepairRequest](wire.Decode(data))
		if err != nil {
			return
		}
		if !bytes.Equal(wire.Append(nil, request), data) {
			t.Error("the request has a second encoding")
		}
		if _, err := Serve(n.Store, request); err != nil && !errors.As(err, new(*wire.Failure)) {
			t.Errorf("a sound replica answered %v, want a *wire.Failure", err)
		}
	})
}

// Whatever a peer writes over its replies, a repair fails or ends with the sealed records.
func FuzzReplies(f *testing.F) {
	source := newNode(f, nil)
	source.seal(0, puts(0, 10, 50, "old"))
	sealed := source.seal(0, puts(0, 0, 40, "v"), puts(0, 40, 50, ""))
	want := source.contents(sealed)
	for nth := range uint8(3) {
		f.Add(false, nth, uint16(9), []byte{1})
		f.Add(true, nth, uint16(9), []byte{1})
	}
	f.Fuzz(func(t *testing.T, behind bool, nth uint8, at uint16, patch []byte) {
		n, honest, replies := newNode(t, nil), node{t, source.Store, source.fs}.peer(nil), uint8(0)
		if behind {
			n.seal(0, puts(0, 10, 50, "old"))
		}
		err := n.repair(sealed, func(request wire.Message) (wire.Message, error) {
			reply, err := honest(request)
			if replies++; err != nil || replies != nth+1 {
				return reply, err
			}
			data := wire.Append(nil, reply)
			copy(data[int(at)%len(data):], patch)
			return wire.Decode(data)
		})
		if err == nil {
			n.holds(sealed, want)
		}
	})
}
