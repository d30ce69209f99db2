package ids

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/shardtree"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/nodetest"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/verify"
)

// A bench is a node that leads every shard. Shard i has the keys that start with i in four digits.
type bench struct {
	*nodetest.Node
	testing.TB
	ids *Service
}

func newBench(tb testing.TB, shards int) *bench {
	b := &bench{Node: nodetest.New(tb), TB: tb}
	b.ids = New(b.Env, b.Session, b.Shards, b.Store, b.Peers.Sources)
	for i := range uint32(shards) {
		state := nodetest.State(i, nodetest.Self)
		state.Lo, state.Hi = fmt.Appendf(nil, "%04d", i), fmt.Appendf(nil, "%04d", i+1)
		b.Serve(state)
	}
	b.retire()
	return b
}

// seal has each shard seal so many writes in the next epoch, and returns those. The cuts are yet to be retired.
func (b *bench) seal(writes int) (items []httpwire.Inquired) {
	m := b.Notice()
	var leaves []verify.ShardLeaf
	for _, s := range b.Shards.All() {
		state, keys := *s.State(), make([]string, writes)
		for i := range keys {
			keys[i] = fmt.Sprintf("%s/%d", state.Lo, i)
		}
		if batch := b.Close(s, keys...); batch != nil {
			batch.Version, batch.Applied, batch.Durable = s.Base().Version, slices.Repeat([]bool{true}, writes), true
			state.Earlier, state.IDs = []wire.Mark{{Seq: state.Cut.Seq, Epoch: state.CutEpoch}}, state.IDChain().Next(m.Epoch, s.Attest(nil)[0].IDs).Hash
			state.Cut, state.CutEpoch = batch.Position, m.Epoch
			for _, w := range batch.Body.Writes() {
				items = append(items, httpwire.Inquired{Key: w.Key, IDEpoch: w.ID.Epoch, Fingerprint: w.Fingerprint()})
			}
		}
		s.SetState(&state, m.Epoch)
		m.Shards, leaves = append(m.Shards, wire.SealedShard{ShardState: state}), append(leaves, state.Leaf())
	}
	statement := verify.SignedStatement{Statement: verify.Statement{Epoch: m.Epoch, Checkpoint: verify.Checkpoint{Size: m.Epoch + 1}, Time: b.Wall()}}
	statement.ShardSlots, statement.Shards = shardtree.New(leaves).Root()
	m.Statement = statement.Bytes()
	b.Session.Notice(wire.Sealer(1), m)
	b.ids.Sealed(m)
	return items
}

// retire also puts the cuts' ids on the disk.
func (b *bench) retire() {
	var notes [][]byte
	for _, s := range b.Shards.All() {
		if r, _ := s.Retire(); r != nil {
			b.ids.Retired(s, r, nil)
			notes = append(notes, r.Edits[0].Note)
		}
	}
	if err := b.Store.Shelve(replica.ForShelf(notes)); err != nil {
		b.Fatal(err)
	}
	b.ids.Forget()
}

// unproven returns the items of which a proof says nothing, and the epoch of its statement.
func (b *bench) unproven(p httpwire.Proven, items []httpwire.Inquired) (left []httpwire.Inquired, epoch uint64) {
	statement, err := verify.ParseStatement(p.Statement)
	if err != nil {
		return items, 0
	}
	outcomes, err := statement.CheckOutcomes(p.Proof)
	if err != nil {
		b.Fatal(err)
	}
	return slices.DeleteFunc(slices.Clone(items), func(q httpwire.Inquired) bool {
		return outcomes.Verdict(verify.Request{Key: q.Key, Fingerprint: q.Fingerprint, IDEpoch: q.IDEpoch}).Outcome != verify.Unproven
	}), statement.Epoch
}

func anyTime() error { return nil }

func TestACutThatIsYetToBeComputedCostsNoEarlierProof(t *testing.T) {
	b := newBench(t, 3)
	items := b.seal(5)
	b.retire()
	decided := b.Session.Epoch()
	b.seal(5)
	if left, epoch := b.unproven(b.ids.prover.ProveDecided(items, decided), items); len(left) > 0 || epoch != decided {
		t.Errorf("before the next cut is retired, %d answers are not proven under epoch %d", len(left), epoch)
	}
	b.retire()
	if left, epoch := b.unproven(b.ids.prover.ProveDecided(items, decided), items); len(left) > 0 || epoch != decided+1 {
		t.Errorf("afterwards, %d answers are not proven under epoch %d", len(left), epoch)
	}
}

func TestTheUsualRefusalNeedsNoDiskAndAnAnswerNeverWaitsForIt(t *testing.T) {
	b := newBench(t, 1)
	items := b.seal(1)
	items = append(items, httpwire.Inquired{Key: items[0].Key, IDEpoch: items[0].IDEpoch})
	errBusy := errors.New("busy")
	for age := 1; age < 20; age++ {
		b.retire()
		proven, err := b.ids.prover.Inquire(items, func() error { return errBusy })
		left, _ := b.unproven(proven, items)
		unanswered, _ := b.unproven(b.ids.prover.ProveDecided(items[:1], items[0].IDEpoch+1), items[:1])
		if inMemory := age <= 13; (len(left) == 0) != inMemory || (len(unanswered) == 0) != inMemory || errors.Is(err, errBusy) == inMemory {
			t.Errorf("after %d epochs: %d are left (%v), and %d answers", age, len(left), err, len(unanswered))
		}
		b.seal(1)
	}
}

func TestLateInquiriesKeepTheirCutsInMemoryWhileTheyLast(t *testing.T) {
	const age = 20
	b := newBench(t, 1)
	var sealed [][]httpwire.Inquired
	needsDisk := func() (slow bool) {
		items := sealed[len(sealed)-age]
		proven, err := b.ids.prover.Inquire(items, func() error { slow = true; return nil })
		if left, _ := b.unproven(proven, items); err != nil || len(left) > 0 {
			t.Fatalf("%d writes are not proven: %v", len(left), err)
		}
		return slow
	}
	pass := func(epochs int, asking bool) {
		for range epochs {
			sealed = append(sealed, b.seal(1))
			if b.retire(); asking {
				needsDisk()
			}
		}
	}
	if pass(age, false); !needsDisk() {
		t.Fatal("the first late inquiry found its cuts in memory")
	}
	if pass(age, true); needsDisk() {
		t.Error("late inquiries go on reading the disk")
	}
	if pass(lingerEpochs+2, false); !needsDisk() {
		t.Error("the cuts stay after the last of them")
	}
}

func TestAnInquiryReadsOnlySoMuchAndAskingAgainGetsTheRest(t *testing.T) {
	const shards = 300
	b := newBench(t, shards)
	left := b.seal(1)
	for range 40 {
		b.retire()
		b.seal(1)
	}
	b.retire()
	rounds := 0
	for ; len(left) > 0 && rounds < shards; rounds++ {
		proven, err := b.ids.prover.Inquire(left, anyTime)
		if err != nil {
			t.Fatal(err)
		}
		left, _ = b.unproven(proven, left)
	}
	if rounds < 3 || rounds > 10 {
		t.Errorf("it took %d inquiries", rounds)
	}
}

// BenchmarkProveDecided is a seal's answers to one publisher, who has every nth write.
func BenchmarkProveDecided(b *testing.B) {
	for _, c := range []struct{ shards, cut, nth int }{{43, 1400, 1}, {43, 1400, 100}, {256, 49, 1}, {256, 1, 1}, {256, 49, 256 * 49}} {
		b.Run(fmt.Sprintf("shards=%d/cut=%d/nth=%d", c.shards, c.cut, c.nth), func(b *testing.B) {
			n := newBench(b, c.shards)
			var items []httpwire.Inquired
			for some := range slices.Chunk(n.seal(c.cut), c.nth) {
				items = append(items, some[0])
			}
			n.retire()
			var proven httpwire.Proven
			for b.Loop() {
				proven = n.ids.prover.ProveDecided(items, n.Session.Epoch())
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(items)), "ns/write")
			b.ReportMetric(float64(len(proven.Proof))/float64(len(items)), "B/write")
		})
	}
}
