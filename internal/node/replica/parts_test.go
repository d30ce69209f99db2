package replica

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

const allParts = 1 << 20

// partOf returns a transaction of one put. Its condition fails if the key is "taken".
func partOf(key string, epoch uint64) wire.Txn {
	part := wire.Txn{ID: wire.RequestID{Epoch: epoch}, Ops: []wire.Op{{Key: []byte(key)}}}
	if part.Proof.Group = (&wire.Group{Signer: new(wire.Signer)}); key == "taken" {
		part.Ops[0].Condition = wire.IfAbsent
	}
	return part
}

func (b *bench) admit(ticket uint32, part wire.Txn) {
	b.AdmitPart(&Part{Txn: &part, Ticket: Ticket{Index: ticket}})
}

// readmit does what a node does with the parts that come back, and returns their tickets.
func (b *bench) readmit() (tickets []uint32) {
	again := b.again
	b.again = nil
	for _, p := range again {
		b.AdmitPart(p)
		tickets = append(tickets, p.Ticket.Index)
	}
	return tickets
}

// mainRound closes and computes a batch with the waiting parts.
func (b *bench) mainRound() *Batch {
	s := b.Close(allParts)
	if b.compute(); s != nil {
		s.Durable = true
	}
	return s
}

// take moves the sealers' state on by an epoch that seals s, and takes the given parts of it.
func (b *bench) take(s *Batch, taken ...int) {
	attested, chain := b.attestations(), b.state.IDChain()
	var bitmap wire.Bitmap
	var ids []wire.Fingerprint
	for _, i := range taken {
		bitmap.Add(i)
		ids = append(ids, s.Body.Parts()[i].Fingerprint())
	}
	cut := s.Position
	if b.state.Commit = nil; bitmap != nil {
		b.state.Commit, cut = wire.CommitBatch(0, s.Body.Generation, s.Position, b.epoch+1, bitmap)
	}
	b.advance(cut)
	b.state.IDs = chain.Next(b.epoch, wire.CommittedIDs(attested[len(attested)-1].IDs, ids)).Hash
}

func keysOf(s *Batch) (keys []string) {
	for _, part := range s.Body.Parts() {
		keys = append(keys, string(part.Ops[0].Key))
	}
	return keys
}

func indexOf(s *Batch, key string) int { return slices.Index(keysOf(s), key) }

func TestT2PrimariesOrderPartsAlikeWithTheFavouredFirst(t *testing.T) {
	parts := []wire.Txn{partOf("a", 1), partOf("b", 1), partOf("c", 1), partOf("old", 0)}
	var orders [][]string
	for range 2 {
		b := newBench(t, 1)
		b.hear()
		b.epoch++
		b.hear()
		for i, part := range parts {
			b.admit(uint32(i), part)
		}
		if b.Close(0) != nil {
			t.Fatal("parts were closed outside the main round")
		}
		first := b.mainRound()
		if got := keysOf(first); got[0] != string(parts[0].Ops[0].Key) || got[3] != string(parts[3].Ops[0].Key) {
			t.Errorf("new parts are not in their order of arrival: %v", got)
		}
		b.take(first)
		b.state.Favoured = nil
		b.hear()
		b.readmit()
		b.admit(9, partOf("new", 1))
		first = b.mainRound()
		b.take(first)
		b.state.Favoured = wire.Ranks{0, 0, 1, 2}
		b.hear()
		b.readmit()
		got, before := keysOf(b.mainRound()), keysOf(first)
		if want := []string{before[3], before[2], "old"}; before[4] != "new" || !slices.Equal(got[:3], want) {
			t.Errorf("after %v: got %v, want %v", before, got, want)
		}
		orders = append(orders, before)
		slices.Reverse(parts)
	}
	if !slices.Equal(orders[0], orders[1]) {
		t.Errorf("the order depends on that of arrival: %v", orders)
	}
}

func TestT9AFavouredPartOutlastsItsEpochs(t *testing.T) {
	b := newBench(t, 1)
	b.hear()
	b.admit(0, partOf("a", 0))
	for epoch := range partEpochs + 2 {
		s := b.mainRound()
		if s == nil {
			t.Fatalf("it was given up after %d epochs", epoch)
		}
		b.take(s)
		if b.state.Favoured = nil; epoch <= partEpochs {
			b.state.Favoured.Set(0, 1)
		}
		b.hear()
		b.readmit()
	}
	if b.mainRound() != nil {
		t.Error("it outlasts its favour")
	}
}

func TestT2ABatchTakesOnlySoManyParts(t *testing.T) {
	b := newBench(t, 1)
	for i := range wire.MaxParts + 1 {
		b.admit(uint32(i), partOf(string([]byte{byte(i), byte(i >> 8)}), 0))
	}
	if got := len(b.mainRound().Body.Parts()); got != wire.MaxParts || b.Backlog().Work != writesPerOwn {
		t.Errorf("%d parts are in the batch, and %d wait", got, b.Backlog().Work/writesPerOwn)
	}
}

func TestT2PartsThatARoundHasNoTimeForKeepTheirEpochs(t *testing.T) {
	b := newBench(t, 1)
	b.hear()
	for i := range 2 * partEpochs {
		b.admit(uint32(i), partOf(string(rune('a'+i)), 0))
	}
	for epoch := range 2 * partEpochs {
		s := b.Close(1)
		if b.compute(); s == nil || len(keysOf(s)) != 1 {
			t.Fatalf("epoch %d has the batch %+v", epoch, s)
		}
		s.Durable = true
		b.take(s, 0)
		b.hear()
	}
}

func TestT2OnePublishersBacklogKeepsNoOtherOut(t *testing.T) {
	for limit, test := range map[string]struct{ parts, valueBytes, work int }{
		"bytes": {8, wire.MaxValueBytes, allParts}, "parts": {2 * wire.MaxParts, 0, allParts}, "work": {100, 0, 10 * writesPerOwn},
	} {
		b := newBench(t, 1)
		for i := range test.parts {
			part := partOf(fmt.Sprint(i), 0)
			part.Ops[0].Value = make([]byte, test.valueBytes)
			b.admit(0, part)
		}
		for _, key := range []string{"x", "y"} {
			part := partOf(key, 0)
			part.Proof.Group.Signer.Certificate = []byte("another")
			b.admit(0, part)
		}
		got := keysOf(b.Close(test.work))
		if len(got) >= test.parts || got[0] != "0" || !slices.Equal(got[len(got)-2:], []string{"x", "y"}) {
			t.Errorf("at the limit on %s, the batch has %d parts, and ends with %v", limit, len(got), got[len(got)-2:])
		}
	}
}

func TestT4OffersAreAttestedForOneEpochInWhichNoBatchFollows(t *testing.T) {
	b := newBench(t, 1)
	b.admit(0, partOf("a", 0))
	b.mainRound()
	if b.put(1, 1, "b"); b.Close(allParts) != nil || b.attestations()[0].Offers == nil {
		t.Error("a batch follows the offers, or they are not attested")
	}
	b.epoch++
	if b.hear(); b.attestations()[0].Offers != nil || b.Close(0) == nil {
		t.Error("the offers outlast their epoch")
	}
}

func TestT4NoOffersAreAttestedOnAnotherCut(t *testing.T) {
	for cutSeq, want := range []bool{true, false} {
		b := newBench(t, 2)
		b.offer(wire.Batch{Action: &wire.Requests{Writes: []wire.Write{writeOf("a", 0)}}}, signed)
		b.offer(wire.Batch{Action: &wire.Requests{Parts: []wire.Txn{partOf("a", 0)}, CutSeq: uint64(cutSeq)}}, signed)
		if b.Reattest(); (b.attestations()[1].Offers != nil) != want {
			t.Errorf("offers that ignore the writes up to batch %d are attested: %v", cutSeq, !want)
		}
	}
}

func TestT9EachPartIsAnsweredOrTriedAgain(t *testing.T) {
	b := newBench(t, 1)
	b.hear()
	keys := []string{"a", "taken", "left", "doomed"}
	for i, key := range keys {
		b.admit(uint32(i), partOf(key, 0))
	}
	s := b.mainRound()
	if b.Evict(); len(b.results)+len(b.again) > 0 {
		t.Fatal("a part that may be taken was let go")
	}
	b.take(s, indexOf(s, "a"))
	b.state.Doomed.Add(indexOf(s, "doomed"))
	b.hear()
	sealed := wire.Result{Outcome: wire.Sealed, Epoch: 1}
	failed := wire.Result{Outcome: wire.Refused, Reason: wire.ConditionFailed, Epoch: 1}
	b.want(0, sealed)
	b.want(1, failed)
	b.want(3, GivenUp)
	if got := b.readmit(); !slices.Equal(got, []uint32{2}) || !b.Holds() {
		t.Fatalf("readmitted %v", got)
	}

	// Retries get the same answers, also from a member that has to recall them (T8).
	other := b.repaired()
	other.admit(0, partOf("a", 0))
	other.admit(1, partOf("taken", 0))
	other.Close(allParts)
	if other.recall(new(IDPool), b.share); other.Close(allParts) != nil {
		t.Error("a decided part was ordered again")
	}
	other.want(0, sealed)
	other.want(1, failed)

	for b.state.Doomed = nil; b.epoch < partEpochs; b.readmit() {
		if _, answered := b.results[2]; answered {
			t.Fatalf("the part was given up in epoch %d", b.epoch)
		}
		b.take(b.mainRound())
		b.hear()
	}
	b.want(2, GivenUp)
}

func TestT9ABatchThatMissesItsEpochKeepsOnlyItsFailedParts(t *testing.T) {
	b := newBench(t, 1)
	b.admit(0, partOf("a", 0))
	b.admit(1, partOf("taken", 0))
	b.mainRound()
	if b.Lapse(); len(b.again) > 0 {
		t.Fatal("a part came back before the notice")
	}
	b.epoch++
	b.hear()
	b.Lapse()
	b.readmit()
	b.admit(2, partOf("taken", 0))
	second := b.mainRound()
	if got := keysOf(second); !slices.Equal(got, []string{"a"}) {
		t.Fatalf("the next batch has %v", got)
	}
	b.take(second, 0)
	b.hear()
	b.want(0, wire.Result{Outcome: wire.Sealed, Epoch: 2})
	b.want(2, wire.Result{Outcome: wire.Refused, Reason: wire.ConditionFailed, Epoch: 2})
}

func TestT8ABackupChecksPartsAsItDoesWrites(t *testing.T) {
	straddling := partOf("x", 2)
	straddling.Ops = append(straddling.Ops, wire.Op{Kind: wire.OpDelete, Key: []byte("z")})
	concealing := partOf("a", 2)
	concealing.Ops, concealing.After = append(concealing.Ops, wire.Op{Kind: wire.OpDelete, Key: []byte("b")}), 1
	for name, test := range map[string]struct {
		part     wire.Txn
		accusing error
	}{
		"one that was only offered":  {partOf("left", 0), nil},
		"one that is in this cut":    {partOf("unsealed", 1), nil},
		"one that was taken":         {partOf("a", 0), errReplay},
		"one that has failed":        {partOf("taken", 0), errReplay},
		"one that failed in the cut": {partOf("taken", 1), errReplay},
		"an id from the future":      {partOf("early", 2), errEarlyID},
		"another shard's key":        {straddling, errOutOfRange},
		"only some of the shard's":   {concealing, errOutOfRange},
	} {
		b := newBench(t, 2)
		b.state.Hi = []byte("y")
		b.hear()
		offer := func(parts ...wire.Txn) bool {
			return b.offer(wire.Batch{Judged: b.epoch, Action: &wire.Requests{Parts: parts, CutSeq: b.state.Cut.Seq}}, signed)
		}
		offer(partOf("a", 0), partOf("taken", 0), partOf("left", 0))
		b.Reattest()
		b.take(b.Head(), 0)
		b.hear()
		offer(partOf("unsealed", 1), partOf("taken", 1))
		b.allMet = true // The key has been deleted meanwhile.
		if got, why := offer(test.part), b.Accusation(); got != (test.accusing == nil) || !errors.Is(why, test.accusing) {
			t.Errorf("%s: attested: %v, and accused of %v; want %v", name, got, why, test.accusing)
		}
	}
	twice := wire.Batch{Seq: 1, Action: &wire.Requests{Parts: []wire.Txn{partOf("a", 0), partOf("a", 0)}}}
	if _, err := Parse(codec.Append(nil, &twice), 1); !errors.Is(err, errReplay) {
		t.Errorf("one part twice: got %v", err)
	}
}

func TestT7ACommitBatchCountsOnlyOnceItIsSealed(t *testing.T) {
	primary, b := newBench(t, 1), newBench(t, 2)
	primary.hear()
	primary.admit(0, partOf("a", 0))
	s := primary.mainRound()
	b.receive(s, 1)
	raw, at := wire.CommitBatch(0, 1, s.Position, 1, wire.Bitmap{1})
	if b.receive(&Batch{Raw: raw}, 1); b.Head().Position != s.Position {
		t.Fatal("a commit batch joined the chain on the primary's word")
	}
	// The backup misses that seal, and has the commit batch from the primary alone.
	primary.take(s, 0)
	primary.hear()
	next := primary.batch(1)
	b.receive(next, 1)
	primary.seal(next)
	b.state, b.epoch = primary.state, primary.epoch
	if got := b.hear(); got != 2 || !b.Holds() || next.Body.Previous != at.Hash {
		t.Errorf("retired %d cuts, and holds the last: %v", got, b.Holds())
	}
}

func TestT7AnOfferingBatchIsNeverStoredWithoutItsCommitBatch(t *testing.T) {
	primary, b := newBench(t, 1), newBench(t, 2)
	primary.hear()
	primary.admit(0, partOf("a", 0))
	s := primary.mainRound()
	primary.take(s, 0)
	primary.hear()
	b.receive(s, 1)
	b.receive(&Batch{Raw: primary.state.Commit}, 1)
	for id := range byte(wire.MaxEarlier + 1) {
		next := primary.batch(id)
		b.receive(next, 1)
		primary.seal(next)
	}
	// The backup has missed so many notices that it cannot tell which batches were cuts.
	b.SetState(&primary.state, primary.epoch)
	b.compute()
	if r, err := b.Retire(); err != nil || r.To.Seq != s.Seq+1 {
		t.Errorf("retired %+v (%v), want the commit batch too", r, err)
	}
}

func TestT7AReplicaUnderRepairKeepsTheCommitBatchOfWhatItHasLogged(t *testing.T) {
	b := newBench(t, 1)
	b.admit(0, partOf("a", 0))
	b.take(b.mainRound(), 0)
	b.Reset()
	b.SetState(&b.state, b.epoch)
	if b.Shed(0); !b.Reaches(0) {
		t.Error("its own batches no longer lead to the sealed cut")
	}
}

func TestR7AReplicaThatIsResetStillKnowsTheIDsThatItComputed(t *testing.T) {
	b := newBench(t, 1)
	b.hear()
	b.put(0, 0, "a")
	b.admit(1, partOf("b", 0))
	b.admit(2, partOf("taken", 0))
	s := b.mainRound()
	b.take(s, indexOf(s, "b"))
	b.Reset()
	b.SetState(&b.state, b.epoch)
	rc := NewRecall(&wire.WantIDs{Through: b.state.IDChain()})
	if rc.Add(b.OwnNotes()); !rc.Done() || rc.cuts[0].count() != 3 {
		t.Errorf("its notes lead back to epoch %d", rc.Through.Epoch)
	}
}

func TestT10OnlyANewPartMissesTheCutoff(t *testing.T) {
	b, called := newBench(t, 1), partOf("called", 1)
	b.hear()
	b.SetTurns(Turns{Of: map[wire.Fingerprint]Turn{called.Fingerprint(): Called}})
	b.AdmitPart(&Part{Txn: new(partOf("early", 1)), cameAt: 1})
	b.AdmitPart(&Part{Txn: new(partOf("late", 1)), cameAt: 3})
	b.AdmitPart(&Part{Txn: &called, cameAt: 3})
	b.SetRound(1, 2)
	if got, want := keysOf(b.mainRound()), []string{"called", "early"}; !slices.Equal(got, want) || b.Backlog().Work == 0 {
		t.Errorf("the batch has %v, want %v and the other waiting", got, want)
	}
}
