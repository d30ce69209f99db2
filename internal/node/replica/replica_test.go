package replica

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/consensys/gnark-crypto/ecc/bn254"

	"github.com/shardroot/shardroot/internal/crypto/idtable"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

// A bench is a Host that records what its replica asks of it. Results of
// computing are made up, since the replica only carries them.
type bench struct {
	histories wire.Histories
	*Replica
	t          testing.TB
	state      wire.ShardState
	epoch      uint64
	results    map[uint32]wire.Result
	readmitted []uint32
	again      []*Part
	allMet     bool // every part's conditions hold
	passed     time.Duration
	standing   Standing // of every signer
	oldestID   uint64
}

const boot = 7

func newBench(t testing.TB, self wire.Peer) *bench {
	t.Helper()
	b := &bench{t: t, results: map[uint32]wire.Result{}}
	b.state = wire.ShardState{Generation: 1, Primary: 1, PrimaryBoot: boot, Members: []wire.Peer{1, 2, 3}}
	b.Replica = New(b, self, boot, 0)
	b.SetBase(&Batch{Computed: Computed{Version: new(store.Version)}}, IDs{})
	b.SetState(&b.state, 0)
	return b
}

func (b *bench) Now() time.Duration                     { return time.Second + b.passed }
func (b *bench) OldestID(uint64) uint64                 { return b.oldestID }
func (b *bench) JudgedLag() uint64                      { return 8 }
func (b *bench) Date([2]time.Duration) uint64           { return b.epoch + 1 }
func (b *bench) BeatOf(epoch uint64) uint64             { return epoch }
func (b *bench) Histories() wire.Histories              { return b.histories }
func (b *bench) Standing(*wire.Signer, uint64) Standing { return b.standing }
func (b *bench) Accused(*Replica)                       {}
func (b *bench) WantsIDs(*Replica)                      {}
func (b *bench) Log(*Replica, *Batch)                   {}
func (b *bench) Decide(t Ticket, r wire.Result)         { b.results[t.Index] = r }
func (b *bench) Readmit(t Ticket, _ *wire.Write)        { b.readmitted = append(b.readmitted, t.Index) }
func (b *bench) ReadmitPart(p *Part)                    { b.again = append(b.again, p) }
func (b *bench) attestations() []wire.Attestation       { return b.Attest(nil) }

// put admits a write whose request id is id, under ticket.
func (b *bench) put(ticket uint32, id byte, key string) {
	w := &wire.Write{ID: wire.RequestID{Nonce: [16]byte{id}}, Key: []byte(key), Proof: wire.WriteProof{Group: &wire.Group{Signer: new(wire.Signer)}}}
	if key == "taken" {
		w.Condition = wire.IfAbsent
	}
	b.Admit(w, Ticket{Index: ticket})
}

func (b *bench) compute() {
	_, batches := b.Uncomputed()
	for _, s := range batches {
		s.Version = new(store.Version)
		for _, w := range s.Body.Writes() {
			s.Applied = append(s.Applied, w.Condition == wire.Always)
		}
		for _, part := range s.Body.Parts() {
			s.Met = append(s.Met, b.allMet || part.Own()[0].Condition == wire.Always)
		}
		if len(s.Met) > 0 {
			s.Offers = &wire.Offers{Epoch: s.Body.Judged + 1}
		}
	}
}

// batch closes and computes a batch of one write.
func (b *bench) batch(id byte) *Batch {
	b.put(uint32(id), id, string([]byte{id}))
	s := b.Close(0)
	b.compute()
	return s
}

// notes returns what the store would have of b's cuts.
func (b *bench) notes() (notes [][]byte) {
	for _, cut := range b.ids.cuts {
		notes = append(notes, cut.encode())
	}
	return notes
}

// share is a peer's reply to rc.
func (b *bench) share(rc *Recall) [][]byte {
	own := NewRecall(&rc.WantIDs)
	own.Add(b.notes())
	return own.Share().Cuts
}

// recall has every member asked, with the result that notes gives, and reports whether the table grew.
func (b *bench) recall(pool *IDPool, notes func(*Recall) [][]byte) bool {
	rc := b.NextRecall(0)
	if rc == nil {
		return false
	}
	rc.Add(notes(rc))
	return b.Recalled(rc, pool, true)
}

// outwait lets recalls bring nothing.
func (b *bench) outwait() {
	for b.recall(new(IDPool), func(*Recall) [][]byte { return nil }) {
	}
	b.passed += recallHope
	b.Close(0)
}

func (b *bench) receive(s *Batch, from wire.Peer) {
	parsed, err := Parse(s.Raw, from)
	if err != nil {
		b.t.Fatal(err)
	}
	b.Receive(parsed)
}

// advance moves the sealers' state on by an epoch that seals cut.
func (b *bench) advance(cut wire.Position) {
	b.epoch++
	b.state.Earlier = append(b.state.Earlier, wire.Mark{Seq: b.state.Cut.Seq, Epoch: b.state.CutEpoch})
	b.state.Earlier = b.state.Earlier[max(0, len(b.state.Earlier)-wire.MaxEarlier):]
	b.state.Cut, b.state.CutEpoch = cut, b.epoch
	if sha256.Sum256(b.state.Commit) != cut.Hash {
		b.state.Commit = nil
	}
}

// seal has the replica close, attest and retire a cut, as it is sealed.
func (b *bench) seal(s *Batch) {
	b.hear()
	s.Durable = true
	attested := b.attestations()
	chain := b.state.IDChain()
	b.advance(s.Position)
	b.state.IDs = chain.Next(b.epoch, attested[len(attested)-1].IDs).Hash
	b.hear()
}

// repaired returns another member that holds b's sealed cut, leads, and knows no ids.
func (b *bench) repaired() *bench {
	r := newBench(b.t, 2)
	r.state, r.epoch = b.state, b.epoch
	r.state.Generation, r.state.Primary = 2, 2
	r.SetBase(b.Base(), IDsAt(&b.state))
	r.hear()
	return r
}

// hear gives the replica the sealers' state, and returns how many batches it retires.
func (b *bench) hear() (retired int) {
	b.SetState(&b.state, b.epoch)
	for b.compute(); ; retired++ {
		r, err := b.Retire()
		if err != nil {
			b.t.Fatal(err)
		}
		if r == nil {
			return retired
		}
	}
}

func (b *bench) want(ticket uint32, want wire.Result) {
	b.t.Helper()
	if got, ok := b.results[ticket]; !ok || got != want {
		b.t.Errorf("write %d: got %+v (answered: %v), want %+v", ticket, got, ok, want)
	}
}

func TestR1AttestsOnlyWhatIsDurableAndComputed(t *testing.T) {
	b := newBench(t, 1)
	b.put(0, 0, "a")
	s := b.Close(0)
	s.Applied = []bool{true}
	for _, c := range []struct {
		durable bool
		version *store.Version
		want    int
	}{{false, new(store.Version), 0}, {true, nil, 0}, {true, new(store.Version), 1}} {
		s.Durable, s.Version = c.durable, c.version
		if got := len(b.attestations()); got != c.want {
			t.Errorf("durable %v, computed %v: got %d attestations, want %d", c.durable, c.version != nil, got, c.want)
		}
	}
}

func TestR5AnswersWaitForTheSeal(t *testing.T) {
	b := newBench(t, 1)
	b.put(0, 0, "a")
	b.put(1, 1, "taken")
	b.Close(0)
	b.compute()
	b.put(2, 2, "a")
	second := b.Close(0)
	if b.hear(); len(b.results) > 0 {
		t.Fatalf("answered %v before any seal", b.results)
	}
	b.advance(second.Position)
	b.hear()
	b.want(0, wire.Result{Outcome: wire.Superseded, Epoch: 1})
	b.want(1, wire.Result{Outcome: wire.Refused, Reason: wire.ConditionFailed, Epoch: 1})
	b.want(2, wire.Result{Outcome: wire.Sealed, Epoch: 1})
}

func TestR5ASeqAloneAcknowledgesNothing(t *testing.T) {
	b := newBench(t, 1)
	s := b.batch(0)
	b.state.Generation, b.state.Primary = 2, 2
	b.advance(wire.Position{Seq: s.Seq, Hash: wire.Hash{1}})
	b.hear()
	b.want(0, wire.Result{Outcome: wire.Unknown, Reason: wire.NotPrimary})
	if b.Linked() {
		t.Error("the replica takes another batch with its seq for its own")
	}
}

func TestR7RetriesApplyOnceAcrossAFailover(t *testing.T) {
	primary, backup := newBench(t, 1), newBench(t, 2)
	backup.hear()
	s := primary.batch(9)
	primary.put(1, 9, "\x09")
	if primary.Close(0) != nil {
		t.Error("a retry of a pending write made a batch")
	}
	backup.receive(s, 1)
	for _, b := range []*bench{primary, backup} {
		b.advance(s.Position)
		b.state.Generation, b.state.Primary = 2, 2
		b.hear()
	}
	primary.want(1, wire.Result{Outcome: wire.Sealed, Epoch: 1})
	if backup.batch(9) != nil {
		t.Error("a retry of a sealed write made a batch")
	}
	backup.want(9, wire.Result{Outcome: wire.Sealed, Epoch: 1})

	backup.ForgetIDs(2)
	backup.batch(9)
	backup.outwait()
	backup.want(9, wire.Result{Outcome: wire.Unknown, Reason: wire.IDTooOld})
}

func TestR7MissedCutsLeaveIDsUnknown(t *testing.T) {
	const cuts = wire.MaxEarlier + 2
	primary, backup := newBench(t, 1), newBench(t, 2)
	for id := range byte(cuts) {
		s := primary.batch(id)
		backup.receive(s, 1)
		backup.advance(s.Position)
	}
	backup.state.Generation, backup.state.Primary = 2, 2
	if got := backup.hear(); got != cuts || !backup.Holds() {
		t.Fatalf("retired %d batches, want %d", got, cuts)
	}
	backup.batch(0)
	backup.outwait()
	backup.want(0, wire.Result{Outcome: wire.Unknown, Reason: wire.IDTooOld})
	backup.batch(cuts - 1)
	backup.want(cuts-1, wire.Result{Outcome: wire.Sealed, Epoch: cuts})
}

func TestR7AMemberFillsAnothersTable(t *testing.T) {
	source := newBench(t, 1)
	for id := range byte(3) {
		// The second cut is large enough to end a reply.
		for i := 0; id == 1 && i < sharedIDs; i++ {
			source.put(100, 100, fmt.Sprint(i))
		}
		source.seal(source.batch(id))
	}
	repaired := source.repaired()

	if repaired.recall(new(IDPool), func(*Recall) [][]byte { return source.notes()[:2] }) {
		t.Error("the table took ids that leave a gap")
	}
	for _, want := range []uint64{1, 0} {
		var reply [][]byte
		took := repaired.recall(new(IDPool), func(rc *Recall) [][]byte { reply = source.share(rc); return reply })
		if !took || repaired.IDsFrom() != want || repaired.recall(new(IDPool), func(*Recall) [][]byte { return reply }) {
			t.Fatalf("the table is complete after epoch %d, want %d, from one copy of the reply", repaired.IDsFrom(), want)
		}
	}
	for id := range byte(3) {
		repaired.batch(id)
		repaired.want(uint32(id), wire.Result{Outcome: wire.Sealed, Epoch: uint64(id) + 1})
	}
}

func TestHalvesOfASplitShareTheIDsThatTheyTake(t *testing.T) {
	source, pool := newBench(t, 1), new(IDPool)
	for id := range byte(100) {
		source.put(uint32(id), id, string([]byte{id}))
	}
	source.seal(source.batch(100))
	take := func() *cutIDs {
		half := source.repaired()
		if !half.recall(pool, source.share) {
			t.Fatal("the ids were not taken")
		}
		return half.ids.cuts[0]
	}
	first := take()
	if take() != first {
		t.Error("two replicas hold a copy each of one cut")
	}
	source = newBench(t, 1)
	source.seal(source.batch(101))
	if take() == first {
		t.Error("different cuts of one epoch were taken for the same")
	}
	if pool.Forget(source.epoch + 1); len(pool.byEpoch) > 0 {
		t.Errorf("the pool keeps %d old epochs", len(pool.byEpoch))
	}
}

func TestASplitOutlastsASealOfTheBatchBeforeIt(t *testing.T) {
	for name, lo := range map[string][]byte{"the first shard": nil, "another": {1}} {
		t.Run(name, func(t *testing.T) {
			primary, backup := newBench(t, 1), newBench(t, 2)
			for _, b := range []*bench{primary, backup} {
				b.state.Lo, b.state.SplitTo = lo, 9
				b.hear()
			}
			before, split := primary.batch(2), primary.CloseSplit([]byte{5})
			backup.receive(before, 1)
			backup.receive(split, 1)
			for _, b := range []*bench{primary, backup} {
				b.advance(before.Position)
				if b.hear(); b.Head().Position != split.Position {
					t.Errorf("%v ends with batch %d, want the split, which is %d", b.self, b.Head().Seq, split.Seq)
				}
			}
			if other := primary.batch(3); other != nil {
				t.Errorf("the primary closed another batch %d, which its backups cannot take", other.Seq)
			}
		})
	}
}

func TestABurstOfWritesLeavesNoLargeQueues(t *testing.T) {
	b := newBench(t, 1)
	for id := range byte(idleWrites + 1) {
		b.put(uint32(id), id, string([]byte{id}))
	}
	b.advance(b.batch(idleWrites + 1).Position)
	if b.hear(); len(b.results) <= idleWrites || cap(b.plain.waiting) > 0 {
		t.Errorf("after %d answers it keeps room for %d writes", len(b.results), cap(b.plain.waiting))
	}
}

func TestR8OnlyTheGrantedBootLeads(t *testing.T) {
	b := newBench(t, 1)
	b.state.PrimaryBoot++
	if b.hear(); b.batch(0) != nil {
		t.Error("another boot of the primary's node made a batch")
	}
}

func TestR8APrimaryThatLostItsChainStopsLeading(t *testing.T) {
	b := newBench(t, 1)
	b.batch(0)
	b.Reset()
	b.Shed(b.State().Cut.Seq)
	b.SetBase(&Batch{Computed: Computed{Version: new(store.Version)}}, IDs{})
	if b.Leads() {
		t.Error("it leads the same generation again")
	}
	b.state.Generation++
	if b.hear(); !b.Leads() {
		t.Error("it does not lead a new generation")
	}
}

func TestR8OnlyThePrimarysBatchesAreLinked(t *testing.T) {
	s := newBench(t, 1).batch(0)
	for from, want := range map[wire.Peer]uint64{1: 1, 3: 0, 4: 0} {
		b := newBench(t, 2)
		if b.receive(s, from); b.Head().Seq != want {
			t.Errorf("a batch from %v: the head is %d, want %d", from, b.Head().Seq, want)
		}
	}
}

func TestR9BatchesGoOnlyWhenTheyCannotBeSealed(t *testing.T) {
	b := newBench(t, 1)
	first, second := b.batch(0), b.batch(1)
	b.advance(first.Position)
	if b.hear(); b.Head() != second {
		t.Fatal("a batch that can still be sealed was dropped")
	}
	b.state.Generation++
	if b.hear(); b.Head().Position != first.Position || len(b.readmitted) != 1 || b.readmitted[0] != 1 {
		t.Errorf("after a new generation the head is %d and %v were readmitted, want 1 and [1]", b.Head().Seq, b.readmitted)
	}
}

// A small write takes several times its encoding, and a restart decodes all that the store lacks.
func TestASealedBatchCountsForItsMemory(t *testing.T) {
	b := newBench(t, 1)
	s := b.batch(0)
	b.advance(s.Position)
	b.SetState(&b.state, b.epoch)
	b.compute()
	if r, err := b.Retire(); err != nil || r.Bytes != BatchOverheadBytes+int64(len(s.Raw))+DecodedWriteBytes {
		t.Errorf("got %+v, %v; want a batch, its encoding and one decoded write", r, err)
	}
}

func TestR10AnotherCommitmentIsNotServed(t *testing.T) {
	b := newBench(t, 2)
	_, _, b.state.Data, _ = bn254.Generators()
	b.SetState(&b.state, 0)
	if _, err := b.Retire(); !errors.Is(err, ErrDiverged) || b.Holds() {
		t.Errorf("got %v and holds: %v, want ErrDiverged", err, b.Holds())
	}
}

func TestBatchesMayComeTwiceAndOutOfOrder(t *testing.T) {
	primary, backup := newBench(t, 1), newBench(t, 2)
	batches := []*Batch{primary.batch(0), primary.batch(1), primary.batch(2)}
	for _, i := range []int{2, 0, 2, 0} {
		backup.receive(batches[i], 1)
	}
	if !backup.Missing() {
		t.Error("the gap went unnoticed")
	}
	if backup.receive(batches[1], 1); backup.Head().Position != batches[2].Position || backup.Missing() {
		t.Errorf("the head is %d, want 3", backup.Head().Seq)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(newBench(&testing.T{}, 1).batch(1).Raw)
	f.Fuzz(func(t *testing.T, raw []byte) {
		if s, err := Parse(raw, 1); err == nil {
			b := newBench(t, 2)
			if b.Receive(s); b.Head().Seq > 1 {
				t.Errorf("one batch moved the head to %d", b.Head().Seq)
			}
		}
	})
}

// A table that is loaded from the disk vouches for no more than its Meta allows.
func FuzzStoredIDs(f *testing.F) {
	f.Add(codec.Append(nil, &Meta{Epoch: 9, IDsFrom: 4}), codec.Append(nil, &cutIDs{epoch: 8, attested: idtable.Taken([]wire.Fingerprint{{1}, {2}})}), uint64(3))
	f.Fuzz(func(t *testing.T, rawMeta, note []byte, idEpoch uint64) {
		var meta Meta
		if codec.Decode(rawMeta, &meta) != nil {
			return
		}
		if ids, err := LoadIDs(meta, 0, [][]byte{note}); err == nil {
			if _, found := ids.find(wire.Fingerprint{1}, idEpoch); !found && idEpoch >= ids.from && idEpoch < meta.IDsFrom {
				t.Errorf("an id of epoch %d passed for new, and the table starts at %d", idEpoch, meta.IDsFrom)
			}
		}
	})
}
