package repair

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/store/rows"
)

// A swarm is a source, and what it has done to give whole pages.
type swarm struct {
	source node
	tamper func(wire.Message) error // with each of those replies, unless nil
	chunks int
}

func newSwarm(t testing.TB) *swarm { return &swarm{source: newNode(t, nil)} }

func (s *swarm) supply() *Supply { return &Supply{Ask: s.begin, MemoryBytes: 4 * ChunkBytes} }

func (s *swarm) begin(r *wire.RepairRequest) Pending {
	s.chunks++
	reply, err := s.source.peer(nil)(r)
	if s.tamper != nil && err == nil {
		reply, _ = wire.Decode(wire.Append(nil, reply))
		err = s.tamper(reply)
	}
	return func() (wire.Message, error) { return reply, err }
}

// copy has a new node copy sealed, and returns how many values it had to ask for by name.
func (s *swarm) copy(sealed *store.Version) (named int) {
	n := newNode(s.source.TB, nil)
	must(n, n.repairWith(sealed, s.supply(), s.source.peer(countValues(&named))))
	n.holds(sealed, s.source.contents(sealed))
	return named
}

func TestACopyAsksForEachChunkOnce(t *testing.T) {
	s := newSwarm(t)
	sealed := s.source.seal(0, puts(0, 0, 900, "value"))
	chunks := (sealed.SlotsUsed() + chunkPages - 1) / chunkPages
	if named := s.copy(sealed); named > 0 || s.chunks != chunks || chunks < 2 {
		t.Errorf("the holder sent %d chunks and %d values, want the shard's %d chunks", s.chunks, named, chunks)
	}
}

func TestPagesTooLargeForAChunkComeInRounds(t *testing.T) {
	s := newSwarm(t)
	sealed := s.source.seal(0, puts(0, 0, 200, "small"), puts(0, 200, 203, strings.Repeat("v", wire.MaxValueBytes)))
	if named := s.copy(sealed); named < 3 || named > 32 {
		t.Errorf("%d values were asked for by name, want those of the pages with large ones", named)
	}
}

func TestACopySurvivesBadPeers(t *testing.T) {
	type whole = *wire.RepairWhole
	for name, fault := range map[string]func(wire.Message) error{
		"silent":      func(wire.Message) error { return errors.New("no answer") },
		"wrong value": on(func(m whole) { m.Data[len(m.Data)-1]++ }),
		"cut short":   on(func(m whole) { m.Data = m.Data[:len(m.Data)/2] }),
	} {
		for _, always := range []bool{false, true} {
			s := newSwarm(t)
			sealed := s.source.seal(0, puts(0, 0, 900, "value"))
			s.tamper = func(m wire.Message) error {
				if always || s.chunks <= 2 {
					return fault(m)
				}
				return nil
			}
			if named := s.copy(sealed); named > 0 != always {
				t.Errorf("%s, always %v: %d values were asked for by name, want some only if no chunk is good", name, always, named)
			}
		}
	}
}

// Whatever a holder writes over its chunks, a copy ends with the sealed records.
func FuzzChunks(f *testing.F) {
	f.Add(uint16(0), []byte{1})
	f.Add(uint16(9), []byte{200, 200})
	f.Fuzz(func(t *testing.T, at uint16, patch []byte) {
		s := newSwarm(t)
		s.tamper = on(func(m *wire.RepairWhole) { copy(m.Data[int(at)%len(m.Data):], patch) })
		s.copy(s.source.seal(0, puts(0, 0, 40, "v")))
	})
}

// A copy does not read its rows back, so it must itself remove what an abandoned one left.
func TestACopyReplacesWhatAnAbandonedOneLeft(t *testing.T) {
	s, n := newSwarm(t), newNode(t, nil)
	first := s.source.seal(0, puts(0, 0, 900, "old"))
	answered := 0
	s.tamper = func(wire.Message) error {
		if answered++; answered > 1 {
			return errors.New("no answer")
		}
		return nil
	}
	onlyLists := s.source.peer(func(m wire.Message) error {
		_, err := wire.As[*wire.RepairPages](m, nil)
		return err
	})
	if n.repairWith(first, s.supply(), onlyLists) == nil {
		t.Fatal("a copy of one chunk succeeded")
	}
	s.tamper = nil
	sealed := s.source.seal(0, puts(0, 0, 900, "new"), puts(0, 3, 6, ""))
	must(t, n.repairWith(sealed, s.supply(), onlyLists))
	n.restart().holds(sealed, s.source.contents(sealed))
}

// interrupted returns a Supply that calls before as each reply is taken.
func interrupted(s *Supply, before func()) *Supply {
	return &Supply{MemoryBytes: s.MemoryBytes, Ask: func(r *wire.RepairRequest) Pending {
		reply := s.Ask(r)
		return func() (wire.Message, error) {
			before()
			return reply()
		}
	}}
}

func TestACopyNoticesWhatACompactionLostOfIt(t *testing.T) {
	s, n := newSwarm(t), newNodeOf(t, nil, []int{8, 8}, 16, 32<<10)
	sealed, replies := s.source.seal(0, puts(0, 0, 900, "value")), 0
	supply := s.supply()
	// A shard that has any row takes its pages through the log, and so through compactions.
	must(t, n.Restore(0, nil, []rows.Change{{Record: page.Record{Key: []byte{1}}, Seq: 1, Deleted: true}}))
	err := n.repairWith(sealed, interrupted(supply, func() {
		if replies++; replies != 2 {
			return
		}
		n.tidy()
		names, err := n.fs.List("store")
		must(t, err)
		// The last table takes the next chunk's rows.
		table := slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".table") }))
		f, err := n.fs.OpenReadWrite("store/"+table, vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = f.WriteAt(make([]byte, 64), 100)
		must(t, errors.Join(err, f.Close()))
	}), s.source.peer(nil))
	if !errors.Is(err, store.ErrDamaged) {
		t.Errorf("a copy that lost a block of its first chunk gave %v, want %v", err, store.ErrDamaged)
	}
	must(t, n.repairWith(sealed, supply, s.source.peer(nil)))
	n.holds(sealed, s.source.contents(sealed))
}

func TestACopyIsWrittenOnceAndSurvivesACrashAtEachReply(t *testing.T) {
	s, n := newSwarm(t), newNode(t, nil)
	// The large values leave a gap among the tables, which the rounds fill.
	sealed := s.source.seal(0, puts(0, 0, 900, strings.Repeat("v", 500)), puts(0, 400, 402, strings.Repeat("v", wire.MaxValueBytes)))
	want := s.source.contents(sealed)
	var crashes []*vfs.MemFS
	crash := func() { crashes = append(crashes, n.fs.CrashClone(vfs.CrashCloneCfg{})) }
	supply := s.supply()
	must(t, n.repairWith(sealed, interrupted(supply, crash), s.source.peer(func(wire.Message) error { crash(); return nil })))
	n.holds(sealed, want)
	for _, fs := range crashes {
		n := newNode(t, fs)
		must(t, n.repairWith(sealed, supply, s.source.peer(nil)))
		n.holds(sealed, want)
	}

	n, sealed = newNode(t, nil), s.source.seal(1, puts(1, 0, 900, strings.Repeat("v", 500)))
	must(t, n.repairWith(sealed, supply, s.source.peer(nil)))
	if n.tidy(); n.Stats().Compactions > 0 || n.Stats().LogBytes > 0 {
		t.Errorf("a copy went through the log: %+v", n.Stats())
	}
}

func TestRepairsShareOneWindow(t *testing.T) {
	open := func() node { return newNodeOf(t, nil, []int{32, 32}, 2, 1<<20) }
	s := newSwarm(t)
	s.source = open()
	sealed := s.source.seal(0, puts(0, 0, 1500, "v"))
	for beside, want := range map[int]int{0: maxWindow, 3: maxWindow / 4, 100: 2} {
		underWay, most := 0, 0
		supply := interrupted(&Supply{MemoryBytes: 1 << 30, Ask: func(r *wire.RepairRequest) Pending {
			underWay++
			most = max(most, underWay)
			return s.begin(r)
		}}, func() { underWay-- })
		target := Target{Supply: supply, Beside: beside, Seq: sealed.Seq()}
		target.Lo, target.Hi = sealed.Range()
		_, err := Run(open().Store, target, func(commitment.Vector) error { return nil }, s.source.peer(nil))
		if must(t, err); most != want {
			t.Errorf("beside %d others it had %d requests under way, want %d", beside, most, want)
		}
	}
}

func TestEveryPieceOfACopyTakesATurn(t *testing.T) {
	s := newSwarm(t)
	sealed, pieces := s.source.seal(0, puts(0, 0, 900, "value")), 0
	target := Target{Shard: sealed.Shard(), Seq: sealed.Seq(), Epoch: sealed.Seq(), Supply: s.supply(), InTurn: func(piece func()) { pieces++; piece() }}
	target.Lo, target.Hi = sealed.Range()
	_, err := Run(newNode(t, nil).Store, target, func(commitment.Vector) error { return nil }, s.source.peer(nil))
	if err != nil || pieces == 0 || pieces != s.chunks {
		t.Errorf("got %v after %d of %d pieces took a turn", err, pieces, s.chunks)
	}
}
