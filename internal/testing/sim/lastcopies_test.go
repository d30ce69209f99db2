package sim_test

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// In these scenarios node 2 is behind, node 3 loses its disk, and node 1 loses some rows.

// loseRows leaves the nodes running, but lets none answer another's mend until the cluster heals.
func (c *cluster) loseRows(lost ...int) {
	c.t.Helper()
	c.seals(3)
	c.nodes[0].stop()
	c.nodes[2].stop()
	for _, key := range lost {
		c.mar(c.nodes[0], blemishes[2], key)
	}
	c.replaceDisk(c.nodes[2], sim.NewFiles())
	c.heal()
	c.Blocked = func(_, _ wire.Peer, m wire.Message) bool {
		r, ok := m.(*wire.RepairRequest)
		return ok && r.Part.ByContent()
	}
}

// outlastCheckpoints also restarts the members in between.
func (c *cluster) outlastCheckpoints() {
	c.seals(130)
	for _, p := range c.nodes[:3] {
		p.Kill()
	}
	c.seals(70)
}

func TestAMemberThatMissedASplitKeepsTheUpperHalfForItsMend(t *testing.T) {
	t.Parallel()
	r := tabled(t, 1)
	r.nodes[1].stop()
	r.put(keyName(0))
	r.become(2)
	r.loseRows(scarred(0))
	for range 40 {
		r.put(keys(0, 16)...)
	}
	r.outlastCheckpoints()
	r.finish()
}

func TestAMemberThatMissedAMergeKeepsTheUpperHalfForItsMend(t *testing.T) {
	t.Parallel()
	r := tabled(t, 2)
	r.want = 1
	r.await("the merge to be reserved", func() bool { return r.shard().Absorbs != nil })
	r.nodes[1].stop()
	r.become(1)
	r.seals(5 * r.window)
	r.put(keyName(0))
	r.loseRows(scarred(0))
	r.outlastCheckpoints()
	r.finish()
}

// writtenAndLost returns a cluster in which only node 1's WAL has a write.
func writtenAndLost(t *testing.T, write func(*reshaper)) *reshaper {
	r := tabled(t, 1)
	r.memoryBytes = oneShard.memoryBytes // Checkpoints now come only once a minute.
	r.nodes[0].Kill()
	r.seals(5)
	r.nodes[1].stop()
	r.seals(3)
	write(r)
	r.loseRows(scarred(0), scarred(0)+1)
	if r.nodes[0].Disk.Files.Spoil(".wal", r.epochs[r.epoch()].records[string(keyName(scarred(0)+1))], func([]byte, func(error)) {}) == 0 {
		t.Fatal("the WAL does not have the write")
	}
	return r
}

func TestAMendTakesStoredWritesFromTheWAL(t *testing.T) {
	t.Parallel()
	key := keyName(scarred(0) + 1)
	for name, write := range map[string]func(*reshaper){
		"put":                   func(r *reshaper) { r.put(key) },
		"transaction":           func(r *reshaper) { r.commit(func() *txn { return r.newTxn(putOp(scarred(0) + 1)) }) },
		"put and split":         func(r *reshaper) { r.put(key); r.become(2) },
		"transaction and split": func(r *reshaper) { r.commit(func() *txn { return r.newTxn(putOp(scarred(0) + 1)) }); r.become(2) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := writtenAndLost(t, write)
			r.outlastCheckpoints()
			r.finish()
		})
	}
}

func (p *process) segments() []string {
	return slices.DeleteFunc(p.Disk.Files.Paths(), func(path string) bool { return !strings.HasSuffix(path, ".wal") })
}

func TestTheWALThatIsKeptForAMendDoesNotGrowAndIsFreed(t *testing.T) {
	t.Parallel()
	r := tabled(t, 1)
	segments := r.nodes[0].segments
	r.nodes[1].stop()
	r.put(keyName(0))
	r.become(2)
	r.loseRows(scarred(0))
	first := segments()
	for range 40 {
		r.put(keys(0, 16)...)
	}
	if got := segments(); !slices.Contains(got, first[0]) || len(got) > len(first)+3 {
		t.Fatalf("the segments %v became %v", first, got)
	}
	r.finish()
	if r.seals(62); slices.Contains(segments(), first[0]) {
		t.Errorf("%s is still there", first[0])
	}
}

func TestAMemberThatMissedAMergeAndTheReuseOfItsNumberKeepsItsRows(t *testing.T) {
	t.Parallel()
	r := tabled(t, 2)
	r.want = 1
	r.await("the merge to be reserved", func() bool { return r.shard().Absorbs != nil })
	r.nodes[1].stop()
	r.become(1)
	r.seals(5 * r.window)
	r.put(keyName(0))
	r.reshape(2)
	r.loseRows(scarred(0))
	r.outlastCheckpoints()
	r.finish()
}

func TestMembersThatHaveAllLostTheirTablesIndexesAreMended(t *testing.T) {
	t.Parallel()
	r := tabled(t, 1)
	r.attempt(r.shard().Primary, r.newWrite(keyName(scarred(0)), func(w *wire.Write) { w.Delete, w.Value = true, nil }))
	r.seals(3)
	var tables [][]string
	for _, p := range r.nodes[:3] {
		p.stop()
		r.loseIndexes(p)
		tables = append(tables, p.storeFiles(".table"))
	}
	r.finish()
	r.seals(3)
	for i, p := range r.nodes[:3] {
		for _, name := range p.storeFiles(".table") {
			if slices.Contains(tables[i], name) {
				t.Errorf("%v keeps %s", p.ID, name)
			}
		}
	}
}

// loseIndexes zeroes the index of each of p's tables.
func (c *cluster) loseIndexes(p *process) {
	c.failCalls([]*process{p}, lapses[0], "", 0)
	p.harmedAt, c.rotten[p.ID] = c.Now(), true
	for _, name := range p.storeFiles(".table") {
		var number, at int
		_, err := fmt.Sscanf(path.Base(name), "%016x-%x", &number, &at)
		c.must(err)
		data, err := durable.ReadFile(p.Disk.Files.FS(), name)
		c.must(err)
		p.Disk.Files.Spoil(name, data, func(found []byte, _ func(error)) { clear(found[at:]) })
	}
}

func TestANodeThatIsShortOfRoomKeepsTheWALForAMend(t *testing.T) {
	t.Parallel()
	r := writtenAndLost(t, func(r *reshaper) { r.put(keyName(scarred(0) + 1)) })
	short := func() uint64 { return 80 << 20 }
	first := r.nodes[0].segments()[0]
	r.nodes[0].Disk.FreeBytes = short
	r.outlastCheckpoints()
	r.finish()
	r.nodes[0].Disk.FreeBytes = short
	if r.seals(62); slices.Contains(r.nodes[0].segments(), first) {
		t.Errorf("%s is still there", first)
	}
}

func TestAMemberThatWasCutOffKeepsTheUpperHalfForItsMend(t *testing.T) {
	t.Parallel()
	r := tabled(t, 2)
	r.want = 1
	r.await("the merge to be reserved", func() bool { return r.shard().Absorbs != nil })
	r.isolate(2)
	r.become(1)
	r.seals(5 * r.window)
	r.put(keyName(0))
	r.loseRows(scarred(0))
	r.outlastCheckpoints()
	r.finish()
}

func TestAPinIsMendedFromTablesThatHaveLostTheirIndexes(t *testing.T) {
	t.Parallel()
	r := tabled(t, 1)
	pin := r.pin(r.epoch())
	for range 12 {
		r.put(keys(0, keyCount)...)
	}
	r.seals(2 * r.window)
	for _, p := range r.nodes[:3] {
		p.stop()
		r.loseIndexes(p)
	}
	r.finish()
	r.awaitPins()
	r.serves(r.nodes[0], r.recount(pin, r.epochs[pin].shards[0]))
}
