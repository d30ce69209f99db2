package verify_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"sync"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/verify"
)

// The conditions are numbered as in docs/commitment.md.

func wantInvalid(t *testing.T, what string, err error) {
	t.Helper()
	if !errors.Is(err, verify.ErrInvalid) {
		t.Errorf("%s: got error %v, want ErrInvalid", what, err)
	}
}

func TestCondition1CallerSuppliesRootQuestionAndKey(t *testing.T) {
	w := smallWorld()
	key, value, p := []byte("apple"), valueOf("apple"), w.prove("apple")
	if err := w.verifier.CheckRecord(w.root(), key, value, p); err != nil {
		t.Fatal(err)
	}
	if err := w.verifier.CheckAbsence(w.root(), []byte("fig"), w.prove("fig")); err != nil {
		t.Fatal(err)
	}
	wantInvalid(t, "another root", w.verifier.CheckRecord(smallWorld("salak").root(), key, value, p))
	wantInvalid(t, "no point as the root", w.verifier.CheckRecord(verify.Root{}, key, value, p))
	wantInvalid(t, "another key", w.verifier.CheckRecord(w.root(), []byte("apply"), value, p))
	wantInvalid(t, "another value", w.verifier.CheckRecord(w.root(), key, []byte("worm"), p))
	wantInvalid(t, "a record as an absence", w.verifier.CheckAbsence(w.root(), key, p))
	wantInvalid(t, "an absence as an empty record", w.verifier.CheckRecord(w.root(), []byte("fig"), nil, w.prove("fig")))
	for name, params := range map[string]scheme.Params{
		"another registry id": {ID: seed("other"), Shape: smallShape},
		"other radices":       {ID: w.params.ID, Shape: scheme.Shape{Top: []int{3, 6}, Lower: smallShape.Lower}},
	} {
		other := verify.NewVerifier(must(verify.NewRegistryKey(params, *w.key.VerifyingKey(), []ed25519.PublicKey{publicKeys(1)[0]})))
		wantInvalid(t, name, other.CheckRecord(w.root(), key, value, p))
	}
}

func TestCondition2DigitsAreRangeChecked(t *testing.T) { runVectors(t, "condition 2") }

func TestCondition3UnusedSlotIsNoAbsence(t *testing.T) { runVectors(t, "condition 3") }

func TestCondition4PageCountsOnlyInsideItsDeed(t *testing.T) {
	runVectors(t, "condition 4")
	w := smallWorld()
	q := question("u", "z")
	overreach := must(proof.AppendRange(nil, []proof.Opened{*w.opened(w.shards[2], 0)}, proof.Question(q), w.value))
	r, err := w.verifier.CheckSegment(w.root(), q, overreach)
	if err != nil || r.Complete || string(r.Next) != "w" {
		t.Errorf("a cell that runs past its deed gives %+v, %v; want it believed up to \"w\"", r, err)
	}
}

func TestCondition5BatchWeightsAreTheVerifiers(t *testing.T) {
	runVectors(t, "condition 5")
	w := smallWorld()
	keys := [][]byte{[]byte("apple"), []byte("kiwi"), []byte("fig")}
	proofs := [][]byte{w.prove("apple"), w.prove("kiwi"), w.prove("fig")}
	if got, err := w.verifier.CheckKeys(w.root(), keys, proofs); err != nil || !bytes.Equal(got[1].Value, valueOf("kiwi")) || got[2].Present {
		t.Fatalf("a good batch gives %+v, %v", got, err)
	}
	// The last two cancel if their weights are equal, whatever those are.
	a, b := must(proof.ParseKey(proofs[1], smallShape, keys[1])), must(proof.ParseKey(proofs[2], smallShape, keys[2]))
	cancelling(a, b)
	_, err := w.verifier.CheckKeys(w.root(), keys, [][]byte{proofs[0], a.AppendKey(nil, keys[1]), b.AppendKey(nil, keys[2])})
	wantInvalid(t, "two bad openings that cancel", err)
}

func TestCondition6IdentityAndOneEncoding(t *testing.T) { runVectors(t, "condition 6") }

func TestCondition7VerifierIsReusable(t *testing.T) {
	w := smallWorld()
	root, p := w.root(), w.prove("apple")
	var wg sync.WaitGroup
	for range 4 {
		wg.Go(func() {
			for i := range 5 {
				if _, err := w.verifier.CheckKey(root, []byte("apple"), p); err != nil {
					t.Errorf("check %d: %v", i, err)
				}
			}
		})
	}
	wg.Wait()
}

// A forger can move a slot of shard 8 into the commitment that it supplies for
// shard 7, and open the top levels to that. So no call takes a commitment, and
// the same trick must not hide a change.
func TestCondition9TopLevelsBindOnlyADifference(t *testing.T) {
	before, after := smallWorld(), smallWorld("salak")
	top := before.params.TopDigits(7)
	shifted := func(w *world, by scheme.Scalar) []byte {
		o, h := w.open(top), scale(w.params.SlotBase(8, 0), by)
		h = scale(h, *new(scheme.Scalar).SetInt64(w.params.L())) // Shard 8 is one digit above shard 7.
		return proof.AppendShard(nil, []scheme.Point{o.A[0], minus(o.A[1], h)}, plus(o.B, w.keyed(h, 1, top[1]+1)))
	}
	by := page.Digest(before.params, 8, 0, before.shards[3].pages[0])
	if err := before.verifier.CheckUnchanged(0, before.root(), after.root(), before.proveShard(0), after.proveShard(0)); err != nil {
		t.Errorf("an unchanged shard: %v", err)
	}
	// The shifted opening is a true one of the root less that slot, which shows that the trick works.
	less := minus(must(scheme.Decompress(before.root())), scale(before.params.SlotBase(8, 0), by))
	if err := before.verifier.CheckUnchanged(7, before.root(), less.Bytes(), before.proveShard(7), shifted(before, by)); err != nil {
		t.Fatalf("the shifted opening is not what it is meant to be: %v", err)
	}
	for name, proofs := range map[string][2][]byte{
		"true openings":     {before.proveShard(7), after.proveShard(7)},
		"one shifted":       {before.proveShard(7), shifted(after, by)},
		"both shifted":      {shifted(before, by), shifted(after, by)},
		"the old one twice": {before.proveShard(7), before.proveShard(7)},
	} {
		wantInvalid(t, name, before.verifier.CheckUnchanged(7, before.root(), after.root(), proofs[0], proofs[1]))
	}
}

func TestCondition10OnlyTheLogNamesAnEpoch(t *testing.T) { runVectors(t, "condition 10") }

func TestCondition11VerifyingKeyIsChecked(t *testing.T) { runVectors(t, "condition 11") }
