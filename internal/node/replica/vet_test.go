package replica

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/idtable"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// offer has a backup check, log and compute its primary's next batch, and reports
// whether it then attests that.
func (b *bench) offer(batch wire.Batch, evidence Evidence) bool {
	head := b.Head()
	batch.Generation, batch.Seq, batch.Previous = b.state.Generation, head.Seq+1, head.Hash
	s, err := Parse(codec.Append(nil, &batch), b.state.Primary)
	if err != nil {
		b.t.Fatal(err)
	}
	s.Durable, s.Evidence = true, evidence
	b.Receive(s)
	b.compute()
	return b.attests(s.Position)
}

func (b *bench) attests(head wire.Position) bool {
	b.Reattest()
	return slices.ContainsFunc(b.attestations(), func(a wire.Attestation) bool { return a.Head == head })
}

var signed = Evidence{Checked: true, Signers: []*wire.Signer{{}}}

func writeOf(key string, epoch uint64) wire.Write {
	return wire.Write{ID: wire.RequestID{Epoch: epoch}, Key: []byte(key)}
}

func TestR17ABackupAttestsOnlyWhatAnHonestPrimaryWouldSend(t *testing.T) {
	errSignature := errors.New("bad signature")
	sealed, unsealed, fresh := writeOf("sealed", 4), writeOf("unsealed", 5), writeOf("fresh", 5)
	for name, test := range map[string]struct {
		writes   []wire.Write
		change   func(*bench, *wire.Batch, *Evidence)
		attests  bool
		accusing error
	}{
		"a good batch":               {attests: true},
		"a certificate's last":       {change: func(b *bench, _ *wire.Batch, _ *Evidence) { b.standing = Expiring }, attests: true},
		"a false signature":          {change: func(_ *bench, _ *wire.Batch, e *Evidence) { e.Fault = errSignature }, accusing: errSignature},
		"a revoked signer":           {change: func(b *bench, _ *wire.Batch, _ *Evidence) { b.standing = Barred }, accusing: errBarred},
		"a deadline's last beat":     {change: func(_ *bench, _ *wire.Batch, e *Evidence) { e.Deadline = 5 }, attests: true},
		"a deadline that has passed": {change: func(_ *bench, _ *wire.Batch, e *Evidence) { e.Deadline = 4 }, accusing: errLate},
		"ids that prove nothing":     {change: func(_ *bench, batch *wire.Batch, _ *Evidence) { batch.Action.(*wire.Requests).FlatIDs = true }, accusing: errFlatIDs},
		"a sealed write":             {writes: []wire.Write{sealed}, accusing: errReplay},
		"an unsealed write":          {writes: []wire.Write{unsealed}, accusing: errReplay},
		"one write twice":            {writes: []wire.Write{fresh}, accusing: errReplay},
		"an expired write":           {writes: []wire.Write{writeOf("old", 1)}, accusing: errExpiredID},
		"an id from the future":      {writes: []wire.Write{writeOf("early", 6)}, accusing: errEarlyID},
		"another shard's key":        {writes: []wire.Write{writeOf("z", 5)}, accusing: errOutOfRange},
		"a split outside": {change: func(_ *bench, batch *wire.Batch, _ *Evidence) {
			*batch = wire.Batch{Judged: 5, Action: &wire.SplitOff{To: 1, At: []byte("z")}}
		}, accusing: errOutOfRange},
		// A backup cannot tell yet, or cannot blame anyone.
		"an expired certificate": {change: func(b *bench, _ *wire.Batch, _ *Evidence) { b.standing = Expired }},
		"a batch from the WAL":   {change: func(_ *bench, _ *wire.Batch, e *Evidence) { *e = Evidence{} }},
		"a later epoch":          {change: func(_ *bench, batch *wire.Batch, _ *Evidence) { batch.Judged++ }},
		"an id before the table": {writes: []wire.Write{writeOf("old", 2)}},
		"an unreserved split": {change: func(_ *bench, batch *wire.Batch, _ *Evidence) {
			*batch = wire.Batch{Judged: 5, Action: &wire.SplitOff{To: 1, At: []byte("m")}}
		}},
	} {
		b := newBench(t, 2)
		b.state.Hi, b.epoch, b.oldestID = []byte("y"), 4, 2
		b.SetBase(b.Base(), NoIDs(3))
		b.hear()
		b.offer(wire.Batch{Judged: 4, Action: &wire.Requests{Writes: []wire.Write{sealed}}}, signed)
		b.seal(b.Head())
		b.offer(wire.Batch{Judged: 5, Action: &wire.Requests{Writes: []wire.Write{unsealed}}}, signed)

		batch, evidence := wire.Batch{Judged: 5, Action: &wire.Requests{Writes: append(test.writes, fresh)}}, signed
		if test.change != nil {
			test.change(b, &batch, &evidence)
		}
		if got, why := b.offer(batch, evidence), b.Accusation(); got != test.attests || !errors.Is(why, test.accusing) {
			t.Errorf("%s: attested: %v, and accused of %v; want %v and %v", name, got, why, test.attests, test.accusing)
		}
	}
}

func TestR17APrimaryLeavesOutWhatABackupWouldRefuse(t *testing.T) {
	b := newBench(t, 1)
	for ticket, standing := range []Standing{Expiring, Expired, Barred} {
		b.put(uint32(ticket), 0, "a")
		if b.standing = standing; b.Close(0) != nil {
			t.Errorf("a signer of standing %d got into a batch", standing)
		}
		b.want(uint32(ticket), wire.Result{Outcome: wire.Refused, Reason: wire.Forbidden})
	}
	b.standing = Undated
	b.batch(8)
	b.want(8, wire.Result{Outcome: wire.Refused, Reason: wire.Recovering})
	b.standing, b.oldestID = InForce, 1
	b.batch(9)
	b.want(9, wire.Result{Outcome: wire.Unknown, Reason: wire.IDTooOld})
}

func TestR17APrimaryOrdersAWriteOnlyUntilItsDeadline(t *testing.T) {
	b := newBench(t, 1)
	put := func(ticket uint32, key string, deadline uint64) {
		w := writeOf(key, 0)
		w.Proof.Group = &wire.Group{Signer: new(wire.Signer), Deadline: deadline}
		b.Admit(&w, Ticket{Index: ticket})
	}
	b.epoch = 5
	b.hear()
	put(0, "in time", 5)
	put(1, "late", 4)
	s := b.Close(0)
	b.compute()
	b.seal(s)
	put(2, "in time", 5)
	b.Close(0)
	b.want(0, wire.Result{Outcome: wire.Sealed, Epoch: 6})
	b.want(1, wire.Result{Outcome: wire.Refused, Reason: wire.Expired})
	b.want(2, wire.Result{Outcome: wire.Sealed, Epoch: 6})
}

func TestR17ABackupCannotSpoilThePrimarysBatch(t *testing.T) {
	good, b := newBench(t, 1).batch(0), newBench(t, 2)
	for _, from := range []wire.Peer{3, 1} {
		s, err := Parse(good.Raw, from)
		if err != nil {
			t.Fatal(err)
		}
		if s.Durable, s.Evidence = true, signed; from == 3 {
			s.Evidence.Fault = errors.New("bad signature")
		}
		b.Receive(s)
		b.Accuse(3, 0, errReplay)
		b.compute()
		if got, why := b.attests(good.Position), b.Accusation(); got != (from == 1) || why != nil {
			t.Errorf("with a copy from %v: attested: %v, and accused of %v", from, got, why)
		}
	}
}

// A primary sends no proofs with a batch that is sealed, which a backup may not know yet.
func TestR17ABackupCannotFrameAPrimaryThatSendsNoProofs(t *testing.T) {
	good, b := newBench(t, 1).batch(0), newBench(t, 2)
	for _, from := range []wire.Peer{3, 1} {
		s, err := Parse(good.Raw, from)
		if err != nil {
			t.Fatal(err)
		}
		if s.Durable = true; from == 3 {
			s.Evidence = Evidence{Checked: true, Fault: errors.New("bad signature")}
		}
		b.Receive(s)
	}
	b.Head().Durable = true
	b.compute()
	if got, why := b.attests(good.Position), b.Accusation(); got || why != nil || b.Head().Position != good.Position {
		t.Errorf("attested: %v, and accused of %v", got, why)
	}
}

func TestR17AnAccusationLapsesIfTheShardGoesOn(t *testing.T) {
	b := newBench(t, 2)
	b.Accuse(1, 1, errReplay)
	b.advance(wire.Position{Seq: 1})
	if b.hear(); b.Accusation() != nil {
		t.Errorf("it still accuses the primary of %v", b.Accusation())
	}
}

func TestR7FalseIDsAreNotTaken(t *testing.T) {
	source := newBench(t, 1)
	for id := range byte(3) {
		source.seal(source.batch(id))
	}
	changeCut := func(change func(*cutIDs)) func(*wire.IDs) {
		return func(m *wire.IDs) {
			cut := new(cutIDs)
			if err := codec.Decode(m.Cuts[1], cut); err != nil {
				t.Fatal(err)
			}
			change(cut)
			m.Cuts[1] = cut.encode()
		}
	}
	for name, lie := range map[string]func(*wire.IDs){
		"":                    func(*wire.IDs) {},
		"a write left out":    changeCut(func(cut *cutIDs) { cut.attested = nil }),
		"a write made up":     changeCut(func(cut *cutIDs) { cut.taken = idtable.Taken([]wire.Fingerprint{{}}) }),
		"another outcome":     changeCut(func(cut *cutIDs) { cut.attested.Entries()[0].Outcome = idtable.Superseded }),
		"another epoch":       changeCut(func(cut *cutIDs) { cut.epoch-- }),
		"a cut left out":      func(m *wire.IDs) { m.Cuts = slices.Delete(m.Cuts, 1, 2) },
		"no cuts at all":      func(m *wire.IDs) { m.Cuts = nil },
		"the oldest left out": func(m *wire.IDs) { m.Cuts = m.Cuts[1:] },
		"an earlier link":     changeCut(func(cut *cutIDs) { cut.before.Epoch-- }),
	} {
		reply, b := &wire.IDs{Cuts: source.notes()}, source.repaired()
		lie(reply)
		b.recall(new(IDPool), func(*Recall) [][]byte { return reply.Cuts })
		// It may take the true cuts that follow the false one, and vouches for no more.
		if got := b.IDsFrom(); (got == 0) != (name == "") || !reflect.DeepEqual(b.notes(), source.notes()[got:]) && len(b.notes()) > 0 || len(b.notes()) != 3-int(got) {
			t.Errorf("%q: the table has %d cuts, and is complete after epoch %d", name, len(b.notes()), got)
		}
	}
}

func TestABatchsProofsFitInAMessage(t *testing.T) {
	b, certificate := newBench(t, 1), make([]byte, 60_000)
	for i := range 2000 {
		w := writeOf("k", 0)
		w.ID.Nonce = [16]byte{byte(i), byte(i >> 8)}
		w.Proof.Group = &wire.Group{Signer: &wire.Signer{Certificate: certificate}}
		b.Admit(&w, Ticket{})
	}
	s := b.Close(0)
	m := &wire.Replicate{Batches: []wire.ProvenBatch{{Raw: s.Raw, Proofs: s.Evidence.Proofs}}}
	if got := len(wire.Append(nil, m)); got > wire.MaxMessageBytes/2 {
		t.Errorf("a batch takes %d bytes with its proofs", got)
	}
}

func TestR7AHalfRecallsItsParentsIDs(t *testing.T) {
	parent := newBench(t, 1)
	var notes [][]byte
	for id := range byte(4) {
		parent.seal(parent.batch(id))
		notes = append(notes, parent.ids.cuts[id].encode())
	}
	other := newBench(t, 1) // Its note is of the same epoch, and lacks the write.
	other.seal(other.batch(9))
	if parent.ForgetIDs(4); len(parent.ids.cuts) != 1 {
		t.Fatalf("memory keeps %d cuts, want 1", len(parent.ids.cuts))
	}
	for _, test := range []struct {
		notes [][]byte
		want  wire.Result
	}{
		{notes, wire.Result{Outcome: wire.Sealed, Epoch: 1}},
		{[][]byte{notes[0], notes[2], notes[3]}, wire.Result{Outcome: wire.Unknown, Reason: wire.IDTooOld}},
		{append([][]byte{other.ids.cuts[0].encode()}, notes[1:]...), wire.Result{Outcome: wire.Unknown, Reason: wire.IDTooOld}},
	} {
		half := parent.repaired()
		half.ids = parent.ids.split(4)
		if half.batch(0) != nil || len(half.results) > 0 {
			t.Fatalf("a write with an old id did not wait: %v", half.results)
		}
		half.recall(new(IDPool), func(*Recall) [][]byte { return test.notes })
		half.outwait()
		half.want(0, test.want)
	}
}

func TestR7ASlowRecallLeavesARetryOpen(t *testing.T) {
	source := newBench(t, 1)
	for id := range byte(3) {
		for i := range sharedIDs { // Each cut takes a reply of its own.
			source.put(100, id, fmt.Sprint(i))
		}
		source.seal(source.batch(id))
	}
	b := source.repaired()
	for b.IDsFrom() > 0 {
		b.batch(0)
		b.passed += recallHope - 1
		b.Close(0)
		b.want(0, wire.Result{Outcome: wire.Refused, Reason: wire.Recovering})
		if !b.recall(new(IDPool), source.share) {
			t.Fatal("the ids were not taken")
		}
	}
	b.batch(0)
	b.want(0, wire.Result{Outcome: wire.Sealed, Epoch: 1})
}
