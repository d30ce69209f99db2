package idtable_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/idtable"
	"github.com/shardroot/shardroot/internal/crypto/idtable/idtabletest"
)

// someEntries returns entries whose ids are random, but for their first zeroBytes.
func someEntries(random *rand.ChaCha8, n, zeroBytes int) []idtable.Entry {
	es := make([]idtable.Entry, n)
	for i := range es {
		_, _ = random.Read(es[i].ID[zeroBytes:])
		es[i].Outcome = idtable.Outcome(1 + i%3)
	}
	return es
}

func questionsOf(es []idtable.Entry, idEpoch uint64) (questions []idtable.Question) {
	for _, e := range es {
		questions = append(questions, idtable.Question{ID: e.ID, IDEpoch: idEpoch})
	}
	return questions
}

func TestEntriesAreFoundHoweverTheirIDsCluster(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, n := range []int{0, 1, 5, 64, 3000} {
		for _, zeroBytes := range []int{0, 1, 7, 8} {
			all := someEntries(random, 2*n+1, zeroBytes)
			es := idtable.Sorted(all[:n])
			for i, e := range all {
				want, _ := slices.BinarySearchFunc(es, e, func(a, b idtable.Entry) int { return bytes.Compare(a.ID[:], b.ID[:]) })
				if at, found := es.Search(e.ID); at != want || found != (i < n) || found && es[at] != e {
					t.Fatalf("entry %d of %d: got %d, %v; want %d", i, n, at, found, want)
				}
			}
		}
	}
}

// specifiedTree follows docs/outcome-proofs.md, and shares no code with the package.
func specifiedTree(entries []byte) []byte {
	if left := 3 * 17; len(entries) > left {
		for 2*left < len(entries) {
			left *= 2
		}
		entries = slices.Concat(specifiedTree(entries[:left]), specifiedTree(entries[left:]))
	}
	return new(sha256.Sum256(entries))[:26]
}

func TestATablesHashIsAsSpecified(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for n := 1; n < 5000; n += 1 + n/100 {
		es := idtable.Sorted(someEntries(random, n, 0))
		want := sha256.Sum256(slices.Concat(binary.BigEndian.AppendUint32([]byte("shardroot table 1\n"), uint32(n)), specifiedTree(es.Bytes())))
		if got := idtable.NewTable(es).Hash(); got != want {
			t.Fatalf("%d entries: got %x, want %x", n, got, want)
		}
	}
}

// A world is a shard with a cut in each even epoch, and the truth about its writes.
type world struct {
	idtabletest.Shard
	truth map[idtable.Fingerprint]idtable.Finding
	ids   []idtable.Fingerprint // some of them in no cut
}

func newWorld(seed byte, sizes ...int) *world {
	random, w := rand.NewChaCha8([32]byte{seed}), &world{truth: map[idtable.Fingerprint]idtable.Finding{}}
	for i, n := range sizes {
		epoch, entries, taken := uint64(2+2*i), someEntries(random, n, 0), []idtable.Fingerprint(nil)
		for _, e := range someEntries(random, i%2*n/2, 0) {
			taken, w.truth[e.ID] = append(taken, e.ID), idtable.Finding{Outcome: idtable.Sealed, Epoch: epoch}
		}
		for _, e := range entries {
			w.ids, w.truth[e.ID] = append(w.ids, e.ID), idtable.Finding{Outcome: e.Outcome, Epoch: epoch}
		}
		w.ids = append(w.ids, taken...)
		w.Seal(epoch, entries, taken...)
	}
	absent := append(someEntries(random, 20, 0), idtable.Entry{}, idtable.Entry{ID: idtable.Fingerprint(bytes.Repeat([]byte{255}, 16))})
	for _, e := range absent {
		w.ids, w.truth[e.ID] = append(w.ids, e.ID), idtable.Finding{Absent: true}
	}
	return w
}

// wantTrue fails if a chain says anything false, of any write.
func (w *world) wantTrue(t *testing.T, chain *idtable.Chain) {
	t.Helper()
	for _, id := range w.ids {
		if got := chain.Find(idtable.Question{ID: id, IDEpoch: 1}); got != (idtable.Finding{}) && got != w.truth[id] {
			t.Fatalf("%x: got %+v, want %+v", id, got, w.truth[id])
		}
	}
}

func TestAProofAnswersItsQuestionsAndSaysNothingFalse(t *testing.T) {
	for seed := range byte(200) {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		w := newWorld(seed, random.IntN(4), random.IntN(14), random.IntN(500), random.IntN(30))
		var questions []idtable.Question
		for range 1 + random.IntN(1+int(seed)) {
			questions = append(questions, idtable.Question{ID: w.ids[len(w.ids)-1-random.IntN(1+random.IntN(len(w.ids)))], IDEpoch: 1})
		}
		chain, err := idtable.Check(w.End, w.Prove(math.MaxInt, questions...))
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for _, q := range questions {
			if got := chain.Find(q); got != w.truth[q.ID] {
				t.Fatalf("seed %d: got %+v, want %+v", seed, got, w.truth[q.ID])
			}
		}
		w.wantTrue(t, chain)
	}
}

func TestAbsenceIsShownOnlyAsFarAsTheCutsReach(t *testing.T) {
	w := newWorld(0, 9, 9, 9)
	id := w.ids[len(w.ids)-1]
	chain, err := idtable.Check(w.End, w.Prove(math.MaxInt, idtable.Question{ID: id, IDEpoch: 4}))
	if err != nil {
		t.Fatal(err)
	}
	for idEpoch := range uint64(8) {
		if got := chain.Find(idtable.Question{ID: id, IDEpoch: idEpoch}).Absent; got != (idEpoch >= 4) {
			t.Errorf("an id of epoch %d: absent is %v", idEpoch, got)
		}
	}
}

func TestAbsencesKeepToTheirBytesAndMakeProgress(t *testing.T) {
	w := newWorld(0, 20_000, 20_000, 20_000)
	questions := questionsOf(someEntries(rand.NewChaCha8([32]byte{9}), 1000, 0), 1)
	const oneBytes = 4000
	for _, mostBytes := range []int{1, 20_000, 200_000} {
		proof := w.Prove(mostBytes, questions...)
		chain, err := idtable.Check(w.End, proof)
		if err != nil || !chain.Find(questions[0]).Absent || len(proof) > mostBytes+oneBytes || len(proof) < mostBytes/4 {
			t.Errorf("for %d bytes: got %d, and %v", mostBytes, len(proof), err)
		}
	}
}

func TestEveryByteOfAProofCounts(t *testing.T) {
	w := newWorld(0, 7, 40)
	proof := w.Prove(math.MaxInt, idtable.Question{ID: w.ids[len(w.ids)-3], IDEpoch: 1})
	for i := range 8 * len(proof) {
		damaged := slices.Clone(proof)
		damaged[i/8] ^= 1 << (i % 8)
		if _, err := idtable.Check(w.End, damaged); err == nil {
			t.Fatalf("bit %d does not matter", i)
		}
	}
}

func FuzzCheck(f *testing.F) {
	w := newWorld(0, 2, 40, 0, 13)
	for _, id := range w.ids {
		f.Add(w.Prove(math.MaxInt, idtable.Question{ID: id, IDEpoch: 1}))
	}
	f.Fuzz(func(t *testing.T, proof []byte) {
		if chain, err := idtable.Check(w.End, proof); err == nil {
			w.wantTrue(t, chain)
		}
	})
}

func BenchmarkSearch(b *testing.B) {
	random := rand.NewChaCha8([32]byte{})
	for _, n := range []int{100, 100_000} {
		es, absent := idtable.Sorted(someEntries(random, n, 0)), someEntries(random, 1<<16, 0)
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				es.Search(absent[i%len(absent)].ID)
			}
		})
	}
}

// BenchmarkOutcomes is what each party spends on a write, in a cut of which one publisher has a share.
// The flat hash is what a replica spent when outcomes could not be proven.
func BenchmarkOutcomes(b *testing.B) {
	for _, c := range []struct{ cut, own int }{{1400, 1400}, {1400, 14}, {49, 49}, {49, 1}, {1, 1}, {20_000, 20}} {
		entries := someEntries(rand.NewChaCha8([32]byte{}), c.cut, 0)
		sorted, questions, shard := idtable.Sorted(entries), questionsOf(entries[:c.own], 1), idtabletest.Shard{}
		shard.Seal(2, entries)
		proof := shard.Prove(0, questions...)
		run := func(name string, writes int, f func()) {
			b.Run(fmt.Sprintf("cut=%d/own=%d/%s", c.cut, c.own, name), func(b *testing.B) {
				for b.Loop() {
					f()
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*writes), "ns/write")
				b.ReportMetric(float64(len(proof))/float64(c.own), "B/write")
			})
		}
		run("flat", c.cut, func() { sha256.Sum256(sorted.Bytes()) })
		run("replica", c.cut, func() { idtable.NewTable(sorted).Hash() })
		run("primary", c.own, func() { shard.Prove(0, questions...) })
		run("client", c.own, func() {
			chain, _ := idtable.Check(shard.End, proof)
			for _, q := range questions {
				chain.Find(q)
			}
		})
	}
}
