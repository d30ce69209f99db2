package verify_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/idtable"
	"github.com/shardroot/shardroot/internal/crypto/idtable/idtabletest"
	"github.com/shardroot/shardroot/verify"
)

const outcomeVectorPath = vectorDir + "/outcomes/outcomes.json"

// The layout of these types is described in testdata/vectors/README.md.
type (
	outcomeFile struct {
		RegistryKey  hexBytes        `json:"registry_key"`
		Vectors      []outcomeVector `json:"vectors"`
		Transactions []txnVector     `json:"transactions"`
	}
	outcomeVector struct {
		Name      string          `json:"name"`
		Statement hexBytes        `json:"statement"`
		Proof     hexBytes        `json:"proof"`
		Requests  []requestVector `json:"requests"`
		Want      []verdictVector `json:"want"`
	}
	requestVector struct {
		Key         hexBytes `json:"key"`
		Fingerprint hexBytes `json:"fingerprint"`
		IDEpoch     uint64   `json:"id_epoch"`
		Deadline    uint64   `json:"deadline"`
	}
	verdictVector struct {
		Outcome string `json:"outcome"`
		Epoch   uint64 `json:"epoch"`
	}
	txnVector struct {
		Name        string          `json:"name"`
		Keys        []verdictVector `json:"keys"`
		Conditional []bool          `json:"conditional"`
		Want        verdictVector   `json:"want"`
	}
)

func is(o verify.Outcome, epoch uint64) verdictVector { return verdictVector{o.String(), epoch} }

func (v verdictVector) verdict() verify.Verdict {
	o := verify.Unproven
	for o.String() != v.Outcome {
		o++
	}
	return verify.Verdict{Outcome: o, Epoch: v.Epoch}
}

func (r requestVector) request() verify.Request {
	return verify.Request{Key: r.Key, Fingerprint: [16]byte(r.Fingerprint), IDEpoch: r.IDEpoch, Deadline: r.Deadline}
}

func (c outcomeVector) run(key *verify.RegistryKey) (verdicts []verdictVector, _ error) {
	s, err := key.CheckStatement(c.Statement)
	if err != nil {
		return nil, err
	}
	outcomes, err := s.CheckOutcomes(c.Proof)
	if err != nil {
		return nil, err
	}
	for _, r := range c.Requests {
		v := outcomes.Verdict(r.request())
		verdicts = append(verdicts, is(v.Outcome, v.Epoch))
	}
	return verdicts, nil
}

func writeID(n int) idtable.Fingerprint { return idtable.Fingerprint(new(seed("write", n))[:16]) }

func writesFrom(first, count int) (entries []idtable.Entry) {
	for n := first; n < first+count; n++ {
		entries = append(entries, idtable.Entry{ID: writeID(n), Outcome: idtable.Outcome(1 + n%3)})
	}
	return entries
}

// Write 1000 is in no cut, 500 to 503 are taken parts, and 666 is only in the cut of the dishonest last shard.
const absentWrite, takenPart, claimedWrite = 1000, 500, 666

// decidingShards has [, g) and [g, m), which were one shard until epoch 2, then an idle shard, and a dishonest one from t.
func decidingShards() []idtabletest.Shard {
	var lower, dishonest idtabletest.Shard
	lower.Seal(1, writesFrom(0, 4))
	lower.Seal(2, nil)
	upper := lower
	lower.Hi, upper.Lo, upper.Hi, dishonest.Lo = []byte("g"), []byte("g"), []byte("m"), []byte("t")
	lower.Seal(3, writesFrom(30, 40), writeID(takenPart), writeID(takenPart+1), writeID(takenPart+2), writeID(takenPart+3))
	lower.Seal(4, writesFrom(90, 1))
	upper.Seal(4, nil, writeID(takenPart))
	dishonest.Seal(4, writesFrom(claimedWrite, 1))
	return []idtabletest.Shard{lower, upper, {Lo: []byte("m"), Hi: []byte("t")}, dishonest}
}

func ask(key string, write int, idEpoch, deadline uint64) requestVector {
	return requestVector{[]byte(key), new(writeID(write))[:], idEpoch, deadline}
}

func outcomeVectors() (vectors []outcomeVector) {
	h := newHistory()
	s := h.statement(4)
	s.Beat, s.JudgedFromBeat, s.OldestID = 4, 3, 0
	shards := decidingShards()
	prove := func(requests ...requestVector) verify.OutcomeProof {
		var plain []verify.Request
		for _, r := range requests {
			plain = append(plain, r.request())
		}
		return idtabletest.Prove(s, shards, plain...)
	}
	add := func(name string, proof []byte, requests []requestVector, want ...verdictVector) {
		vectors = append(vectors, outcomeVector{name, stated(h.key, s).Bytes(), proof, requests, want})
	}
	honest := func(name string, r requestVector, want verdictVector) {
		add(name, prove(r).Bytes(), []requestVector{r}, want)
	}
	shownFor := func(name string, proven, r requestVector) {
		add(name, prove(proven).Bytes(), []requestVector{r}, is(verify.Unproven, 0))
	}
	honest("sealed in the newest cut", ask("a", 90, 3, 9), is(verify.Sealed, 4))
	honest("superseded in an earlier cut", ask("a", 31, 2, 9), is(verify.Superseded, 3))
	honest("a failed condition", ask("a", 32, 2, 9), is(verify.ConditionFailed, 3))
	honest("a part that was taken", ask("a", takenPart+2, 2, 9), is(verify.Sealed, 3))
	honest("a part that was taken in a cut without writes", ask("g", takenPart, 2, 9), is(verify.Sealed, 4))
	honest("sealed before a split", ask("h", 3, 0, 9), is(verify.Sealed, 1))
	honest("absent, at the last deadline that has passed", ask("a", absentWrite, 0, 2), is(verify.Expired, 4))
	honest("absent, at the first deadline that has not", ask("a", absentWrite, 0, 3), is(verify.Pending, 4))
	honest("absent, without a deadline", ask("a", absentWrite, 0, 0), is(verify.Pending, 4))
	honest("absent from a shard that has had no cut", ask("m", absentWrite, 0, 2), is(verify.Expired, 4))
	honest("absent from a shard that has had no cut since the id's epoch", ask("a", absentWrite, 4, 9), is(verify.Pending, 4))
	many := []requestVector{ask("z", claimedWrite, 1, 2), ask("h", absentWrite, 1, 2)}
	want := []verdictVector{is(verify.Sealed, 4), is(verify.Expired, 4)}
	for n := 30; n < 70; n++ {
		many, want = append(many, ask("b", n, 2, 9)), append(want, is([]verify.Outcome{verify.Sealed, verify.Superseded, verify.ConditionFailed}[n%3], 3))
	}
	add("many writes in three shards", prove(many...).Bytes(), many, want...)

	add("no shard", prove().Bytes(), many[:1], is(verify.Unproven, 0))
	shownFor("another shard claims the write", ask("z", claimedWrite, 1, 2), ask("a", claimedWrite, 1, 2))
	shownFor("the shard below lacks the write", ask("a", absentWrite, 1, 2), ask("g", absentWrite, 1, 2))
	shownFor("the cuts stop short of the id's epoch", ask("a", 3, 1, 2), ask("a", 3, 0, 2))
	shownFor("the write is in what is hidden", ask("a", absentWrite, 2, 2), ask("a", 30, 2, 2))
	shownFor("the taken parts are hidden", ask("a", 31, 2, 2), ask("a", takenPart, 2, 2))

	forged := func(name string, change func(verify.OutcomeProof)) {
		proof := prove(ask("a", 90, 3, 9), ask("m", absentWrite, 0, 2))
		change(proof)
		add(name, proof.Bytes(), []requestVector{ask("a", 90, 3, 9)})
	}
	forged("another outcome", func(p verify.OutcomeProof) { p[0].Cuts[len(p[0].Cuts)-2] = byte(idtable.Failed) })
	forged("another epoch", func(p verify.OutcomeProof) { p[0].Cuts[34]-- })
	forged("a wider range", func(p verify.OutcomeProof) { p[0].Leaf.Hi = []byte("h") })
	forged("another shard's cuts", func(p verify.OutcomeProof) { p[0].Cuts = p[1].Cuts })
	forged("shards out of order", func(p verify.OutcomeProof) { slices.Reverse(p) })
	forged("a shard twice", func(p verify.OutcomeProof) { p[1] = p[0] })
	forged("a byte after the cuts", func(p verify.OutcomeProof) { p[0].Cuts = append(p[0].Cuts, 0) })
	forged("the newest cut left out", func(p verify.OutcomeProof) { p[0].Cuts = append(p[0].Cuts[:33], 0) })
	add("a byte after the proof", append(prove(many[0]).Bytes(), 0), many[:1])

	s.OldestID = 2
	honest("absent, with the oldest live id", ask("a", absentWrite, 2, 2), is(verify.Expired, 4))
	honest("absent, with an id that has expired", ask("a", absentWrite, 1, 2), is(verify.Unproven, 0))
	honest("sealed, with an id that has expired", ask("a", 30, 1, 2), is(verify.Sealed, 3))
	honest("a failed condition, with the oldest live id", ask("a", 32, 2, 2), is(verify.ConditionFailed, 3))
	honest("a failed condition, with an id that has expired", ask("a", 32, 1, 2), is(verify.Unproven, 0))
	shards[3].Seal(5, []idtable.Entry{{ID: writeID(1), Outcome: 4}})
	add("an outcome that is none", prove(ask("z", 1, 4, 9)).Bytes(), many[:1])
	return vectors
}

func txnVectors() []txnVector {
	none, both, first := is(verify.Unproven, 0), []bool{true, true}, []bool{true, false}
	failed, pending := func(e uint64) verdictVector { return is(verify.ConditionFailed, e) }, func(e uint64) verdictVector { return is(verify.Pending, e) }
	return []txnVector{
		{"nothing is known", []verdictVector{none, none}, both, none},
		{"one shard has yet to take it", []verdictVector{pending(7), none}, both, pending(7)},
		{"one shard has taken it", []verdictVector{none, is(verify.Sealed, 7)}, both, is(verify.Sealed, 7)},
		{"one shard never will", []verdictVector{none, is(verify.Expired, 9)}, both, is(verify.Expired, 9)},
		{"the only condition has failed", []verdictVector{failed(7), none}, first, failed(7)},
		{"two conditions have failed", []verdictVector{failed(8), failed(7)}, both, failed(7)},
		{"the other condition had not failed by then", []verdictVector{failed(7), pending(7)}, both, failed(7)},
		{"the other condition never will", []verdictVector{failed(7), is(verify.Expired, 12)}, both, failed(7)},
		{"the other condition may have failed in between", []verdictVector{failed(7), pending(5)}, both, is(verify.Doomed, 7)},
		{"the other condition's shard is silent", []verdictVector{none, failed(7)}, both, is(verify.Doomed, 7)},
	}
}

func TestOutcomeVectors(t *testing.T) {
	key := newHistory().key
	file := outcomeFile{key.Bytes(), outcomeVectors(), txnVectors()}
	for _, c := range file.Vectors {
		if got, err := c.run(key); !slices.Equal(got, c.Want) || err != nil && !errors.Is(err, verify.ErrInvalid) {
			t.Errorf("%s: got %v, %v; want %v", c.Name, got, err, c.Want)
		}
	}
	for _, c := range file.Transactions {
		if got := verify.TxnVerdict([]verify.Verdict{c.Keys[0].verdict(), c.Keys[1].verdict()}, c.Conditional); got != c.Want.verdict() {
			t.Errorf("%s: got %v, want %v", c.Name, got, c.Want)
		}
	}
	made := append(must(json.MarshalIndent(file, "", " ")), '\n')
	if *update {
		if err := os.WriteFile(outcomeVectorPath, made, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if kept, err := os.ReadFile(outcomeVectorPath); err != nil || !bytes.Equal(kept, made) {
		t.Errorf("%s is not what the code makes today (%v); if that is meant, run this test with -update", outcomeVectorPath, err)
	}
}

// FuzzOutcomes lets a liar show anything under a true statement. Each verdict must be the honest one, or none.
func FuzzOutcomes(f *testing.F) {
	key, vectors := newHistory().key, outcomeVectors()
	s := must(key.CheckStatement(vectors[0].Statement))
	truth := map[*verify.Request]verify.Verdict{}
	for _, c := range vectors {
		f.Add([]byte(c.Proof))
		for _, r := range c.Requests {
			proof := idtabletest.Prove(new(verify.Statement), decidingShards(), r.request())
			truth[new(r.request())] = must(s.CheckOutcomes(proof.Bytes())).Verdict(r.request())
		}
	}
	f.Fuzz(func(t *testing.T, proof []byte) {
		outcomes, err := s.CheckOutcomes(proof)
		if err != nil {
			return
		}
		for r, want := range truth {
			if got := outcomes.Verdict(*r); got != (verify.Verdict{}) && got != want {
				t.Errorf("%+v: got %v, want %v", r, got, want)
			}
		}
	})
}
