package repair

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/store/rows"
)

// A swarm is one source, which stands for the holders 1 to 3, and the relays of
// the sharers 4 to 6.
type swarm struct {
	source node
	relays map[wire.Peer]*Relay
	tamper map[wire.Peer]func(wire.Message) error // with each peer's replies
	now    time.Duration
	chunks int // that the holders have sent
}

var holders, sharers = []wire.Peer{1, 2, 3}, []wire.Peer{4, 5, 6}

func newSwarm(t testing.TB) *swarm {
	s := &swarm{source: newNode(t, nil), relays: map[wire.Peer]*Relay{}, tamper: map[wire.Peer]func(wire.Message) error{}}
	for _, p := range sharers {
		s.relays[p] = NewRelay(s.begin, func() time.Duration { return s.now }, 4*ChunkBytes)
	}
	return s
}

func (s *swarm) begin(to wire.Peer, m wire.Message) Pending {
	var reply wire.Message
	var err error
	if relay := s.relays[to]; relay != nil {
		reply, err = relay.Fetch(*m.(*wire.RepairRequest))()
	} else {
		s.chunks++
		reply, err = s.source.peer(nil)(m)
	}
	if tamper := s.tamper[to]; tamper != nil && err == nil {
		reply, _ = wire.Decode(wire.Append(nil, reply))
		err = tamper(reply)
	}
	return func() (wire.Message, error) { return reply, err }
}

// copyTo has a sharer copy sealed, and returns how many values it had to ask for by name.
func (s *swarm) copyTo(self wire.Peer, sealed *store.Version) (named int) {
	n := newNode(s.source.TB, nil)
	must(n, n.repairWith(sealed, s.relays[self].Supply(self, holders, sharers), s.source.peer(countValues(&named))))
	n.holds(sealed, s.source.contents(sealed))
	return named
}

func TestHoldersSendOneCopyToAllSharers(t *testing.T) {
	s := newSwarm(t)
	sealed := s.source.seal(0, puts(0, 0, 900, "value"))
	chunks := (sealed.SlotsUsed() + chunkPages - 1) / chunkPages
	s.tamper[holders[2]] = func(wire.Message) error {
		t.Error("the last holder was asked, though the others answer")
		return nil
	}
	for _, p := range sharers {
		if named := s.copyTo(p, sealed); named > 0 || s.chunks != chunks || chunks < 2 {
			t.Errorf("%v: the holders sent %d chunks and %d values, want the shard's %d chunks", p, s.chunks, named, chunks)
		}
	}
	s.now += relayMemory + 1
	for p, relay := range s.relays {
		if relay.Age(); len(relay.kept) > 0 {
			t.Errorf("%v keeps %d old replies", p, len(relay.kept))
		}
	}
}

func TestPagesTooLargeForAChunkComeInRounds(t *testing.T) {
	s := newSwarm(t)
	sealed := s.source.seal(0, puts(0, 0, 200, "small"), puts(0, 200, 203, strings.Repeat("v", wire.MaxValueBytes)))
	if named := s.copyTo(sharers[0], sealed); named < 3 || named > 32 {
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
		for _, bad := range [][]wire.Peer{holders[:1], holders[:2], sharers[:1], holders} {
			s := newSwarm(t)
			sealed := s.source.seal(0, puts(0, 0, 900, "value"))
			for _, p := range bad {
				s.tamper[p] = fault
			}
			if named := s.copyTo(sharers[2], sealed); (named > 0) != (len(bad) == len(holders)) {
				t.Errorf("%v %s: %d values were asked for by name, want some only if no holder gives chunks", bad, name, named)
			}
		}
	}
}

// Whatever a sharer writes over its chunks, a copy ends with the sealed records.
func FuzzChunks(f *testing.F) {
	f.Add(uint16(0), []byte{1})
	f.Add(uint16(9), []byte{200, 200})
	f.Fuzz(func(t *testing.T, at uint16, patch []byte) {
		s := newSwarm(t)
		s.tamper[sharers[0]] = on(func(m *wire.RepairWhole) { copy(m.Data[int(at)%len(m.Data):], patch) })
		s.copyTo(sharers[1], s.source.seal(0, puts(0, 0, 40, "v")))
	})
}

// A copy does not read its rows back, so it must itself remove what an abandoned one left.
func TestACopyReplacesWhatAnAbandonedOneLeft(t *testing.T) {
	s, n := newSwarm(t), newNode(t, nil)
	first := s.source.seal(0, puts(0, 0, 900, "old"))
	answered := 0
	s.tamper[1] = func(wire.Message) error {
		if answered++; answered > 1 {
			return errors.New("no answer")
		}
		return nil
	}
	onlyLists := s.source.peer(func(m wire.Message) error {
		_, err := wire.As[*wire.RepairPages](m, nil)
		return err
	})
	if n.repairWith(first, s.relays[4].Supply(4, holders[:1], nil), onlyLists) == nil {
		t.Fatal("a copy of one chunk succeeded")
	}
	sealed := s.source.seal(0, puts(0, 0, 900, "new"), puts(0, 3, 6, ""))
	must(t, n.repairWith(sealed, s.relays[4].Supply(4, holders[1:], nil), onlyLists))
	n.restart().holds(sealed, s.source.contents(sealed))
}

// An interrupted is a Supply that calls before as each reply is taken.
type interrupted struct {
	Supply
	before func()
}

func (s interrupted) Ask(request wire.RepairRequest, failures int) Pending {
	reply := s.Supply.Ask(request, failures)
	return func() (wire.Message, error) {
		s.before()
		return reply()
	}
}

func TestACopyNoticesWhatACompactionLostOfIt(t *testing.T) {
	s, n := newSwarm(t), newNodeOf(t, nil, []int{8, 8}, 16, 32<<10)
	sealed, replies := s.source.seal(0, puts(0, 0, 900, "value")), 0
	supply := s.relays[4].Supply(4, holders[:1], nil)
	// A shard that has any row takes its pages through the log, and so through compactions.
	must(t, n.Restore(0, nil, []rows.Change{{Record: page.Record{Key: []byte{1}}, Seq: 1, Deleted: true}}))
	err := n.repairWith(sealed, interrupted{supply, func() {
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
	}}, s.source.peer(nil))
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
	supply := s.relays[5].Supply(5, holders, sharers)
	must(t, n.repairWith(sealed, interrupted{supply, crash}, s.source.peer(func(wire.Message) error { crash(); return nil })))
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

// A counted is a Supply that notes the most requests that were under way.
type counted struct {
	Supply
	underWay, most *int
}

func (counted) Window() int { return maxWindow }

func (s counted) Ask(request wire.RepairRequest, failures int) Pending {
	reply := s.Supply.Ask(request, failures)
	*s.underWay++
	*s.most = max(*s.most, *s.underWay)
	return func() (wire.Message, error) {
		*s.underWay--
		return reply()
	}
}

func TestRepairsShareOneWindow(t *testing.T) {
	open := func() node { return newNodeOf(t, nil, []int{32, 32}, 2, 1<<20) }
	s := newSwarm(t)
	s.source = open()
	sealed := s.source.seal(0, puts(0, 0, 1500, "v"))
	for beside, want := range map[int]int{0: maxWindow, 3: maxWindow / 4, 100: 2} {
		supply := counted{s.relays[4].Supply(4, holders, nil), new(int), new(int)}
		target := Target{Supply: supply, Beside: beside, Seq: sealed.Seq()}
		target.Lo, target.Hi = sealed.Range()
		_, err := Run(open().Store, target, func(commitment.Vector) error { return nil }, s.source.peer(nil))
		if must(t, err); *supply.most != want {
			t.Errorf("beside %d others it had %d requests under way, want %d", beside, *supply.most, want)
		}
	}
}

func TestEveryPieceOfACopyTakesATurn(t *testing.T) {
	s := newSwarm(t)
	sealed, pieces := s.source.seal(0, puts(0, 0, 900, "value")), 0
	target := Target{Shard: sealed.Shard(), Seq: sealed.Seq(), Epoch: sealed.Seq(), Supply: s.relays[4].Supply(4, holders, sharers), InTurn: func(piece func()) { pieces++; piece() }}
	target.Lo, target.Hi = sealed.Range()
	_, err := Run(newNode(t, nil).Store, target, func(commitment.Vector) error { return nil }, s.source.peer(nil))
	if err != nil || pieces == 0 || pieces != s.chunks {
		t.Errorf("got %v after %d of %d pieces took a turn", err, pieces, s.chunks)
	}
}
