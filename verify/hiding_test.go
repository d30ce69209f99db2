package verify_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/kept"
	"github.com/shardroot/shardroot/verify"
)

const keptFrom = 5

var (
	keptPrefixes = []verify.KeptPrefix{{Prefix: "s/", From: keptFrom}}
	// keptKeys are the same under every root, so before keptFrom they are all a publisher's records.
	keptKeys = []string{"s/a", versionKey("s/a", 9), versionKey("s/a", 7), "s/a\x01", "s/b", versionKey("s/b", 6), "s0\x00"}
	// keptBounds lie at, beside and among those.
	keptBounds = append([]string{"s/", "s/a\x00", "s/a\x02", "s/b\x00", "s/b\x01", "s0", "t"}, keptKeys...)
)

func versionKey(key string, epoch uint64) string {
	return string(kept.Stamp{Epoch: epoch}.Of([]byte(key)))
}

// listed returns the keys that are the whole answer to q at an epoch, in its order.
func listed(q verify.Question, epoch uint64) (keys []string) {
	key, _, among := bytes.Cut(q.Start, []byte{0})
	hides := epoch >= keptFrom && (!among || string(q.End) > string(key)+"\x01")
	for _, k := range keptKeys {
		if isVersion := strings.HasPrefix(k, "s/") && strings.Contains(k, "\x00"); page.Within([]byte(k), q.Start, q.End) && (!hides || !isVersion) {
			keys = append(keys, k)
		}
	}
	if q.Descending {
		slices.Reverse(keys)
	}
	return keys
}

func keysIn(r *verify.Range) (keys []string) {
	for _, record := range r.Records {
		keys = append(keys, string(record.Key))
	}
	return keys
}

func hiding(q verify.Question) verify.Question {
	q.HideVersions = []string{"s/"}
	return q
}

func versionVectors() []vector {
	h := newHistory(keptKeys...)
	root, otherRoot := h.root(), newHistory().signed(12, 13).Bytes()
	early, late := h.signed(keptFrom-1, 13).Bytes(), h.signed(12, 13).Bytes()
	all, ofA, noVersions := question("s/", "t"), question("s/a\x00", "s/a\x01"), question("s/a\x01", "s/b\x00")
	lastPage := hiding(verify.Question{Start: []byte("s/a\x00"), End: []byte("s/b"), Limit: 1, Descending: true})
	saved := func(signed []byte, q verify.Question) []byte {
		return (&verify.Receipt{SignedRoot: signed, Question: q, Proofs: h.proveRange(q, 4)}).Bytes()
	}
	shows := func(q verify.Question, epoch uint64) *result {
		r := &result{Complete: new(true)}
		for _, key := range listed(q, epoch) {
			r.Records = append(r.Records, record{[]byte(key), valueOf(key), new(h.record([]byte(key), valueOf(key)).ValueHash)[:]})
		}
		return r
	}
	signedShows := func(q verify.Question, epoch uint64) *result {
		r := h.headerResult(epoch)
		r.Complete, r.Records = new(true), shows(q, epoch).Records
		return r
	}
	vectors := []vector{
		{Name: "a listing hides versions", Data: saved(late, hiding(all)), Want: signedShows(all, 12)},
		{Name: "a listing without the flag hides them too", Data: saved(late, all), Want: signedShows(all, 12)},
		{Name: "a listing from before the prefix was kept", Data: saved(early, all), Want: signedShows(all, keptFrom-1)},
		{Name: "the flag before the prefix was kept", Data: saved(early, hiding(all))},
		{Name: "a key's versions", Data: saved(late, ofA), Want: signedShows(ofA, 12)},
		{Name: "the flag on a key's versions", Data: saved(late, hiding(ofA))},
		{Name: "a page after which only versions are left", Data: saved(late, lastPage), Want: signedShows(lastPage, 12)},
		{Name: "a given root has its signed epoch", Data: saved(late, hiding(all)), Root: root[:], Want: shows(all, 12)},
		{Name: "the flag under a given root from before", Data: saved(early, hiding(all)), Root: root[:]},
		{Name: "the flag under a root of no known epoch", Data: saved(nil, hiding(all)), Root: root[:]},
		{Name: "versions under a root of no known epoch", Data: saved(nil, all), Root: root[:]},
		{Name: "the flag with another root's epoch", Data: saved(otherRoot, hiding(all)), Root: root[:]},
		{Name: "no versions under a root of no known epoch", Data: saved(nil, hiding(noVersions)), Root: root[:], Want: shows(noVersions, 12)},
		{Name: "a given root with its epoch", Data: saved(nil, hiding(all)), Root: root[:], Epoch: new(uint64(12)), Want: shows(all, 12)},
		{Name: "the flag under a given epoch from before", Data: saved(late, hiding(all)), Root: root[:], Epoch: new(uint64(keptFrom - 1))},
	}
	for i := range vectors {
		vectors[i].Kind, vectors[i].History = "receipt", keptPrefixes
	}
	return append(vectors, vector{Name: "the flag for a prefix that is not kept", Kind: "receipt", Data: saved(late, hiding(all))})
}

// editReceipt changes one field of a range's receipt, perhaps to another receipt's.
func editReceipt(random *rand.Rand, r, other *verify.Receipt) {
	q, bound := &r.Question, []byte(keptBounds[random.IntN(len(keptBounds))])
	switch random.IntN(9) {
	case 0:
		q.Start = bound
	case 1:
		q.End = bound
	case 2:
		q.Limit = random.IntN(4)
	case 3:
		q.Descending = !q.Descending
	case 4:
		r.SignedRoot = other.SignedRoot
	case 5:
		r.Proofs = other.Proofs
	case 6:
		q.HideVersions = nil
	case 7:
		q.HideVersions = []string{string(bound)}
	default:
		*q = hiding(*q)
	}
}

// askedAt returns a random question, as a client puts it at an epoch.
func askedAt(random *rand.Rand, epoch uint64) verify.Question {
	for {
		q := question(keptBounds[random.IntN(len(keptBounds))], keptBounds[random.IntN(len(keptBounds))])
		q.Limit, q.Descending = random.IntN(4), random.IntN(2) == 0
		if q.HideVersions = kept.Prefixes(keptPrefixes).HiddenIn(q.Start, q.End, epoch); q.Validate() == nil {
			return q
		}
	}
}

func TestNoEditOfAReceiptChangesTheAnswerToAQuestion(t *testing.T) {
	t.Parallel()
	h, random := newHistory(keptKeys...), rand.New(rand.NewPCG(*mutantSeed, 1))
	v, otherRoot := must(h.verifier.WithHistory(keptPrefixes)), newHistory().signed(12, 13).Bytes()
	accepted := 0
	for range 60 {
		epoch := []uint64{keptFrom - 1, 12}[random.IntN(2)]
		q := askedAt(random, epoch)
		honest := verify.Receipt{SignedRoot: h.signed(epoch, 13).Bytes(), Question: q, Proofs: h.proveRange(q, 1)}
		other := verify.Receipt{SignedRoot: [][]byte{nil, otherRoot}[random.IntN(2)], Proofs: h.proveRange(askedAt(random, epoch), 1)}
		for i := range 12 {
			r := honest
			for range min(i, 1+i%3) {
				editReceipt(random, &r, &other)
			}
			for _, check := range []func(*verify.Receipt) (*verify.Claim, error){
				v.CheckReceipt, func(r *verify.Receipt) (*verify.Claim, error) { return v.CheckReceiptAt(h.root(), r) },
			} {
				claim, err := check(&r)
				if err != nil && i == 0 {
					t.Fatalf("the honest receipt for %+v at epoch %d: %v", q, epoch, err)
				} else if err != nil {
					continue
				}
				accepted += min(i, 1)
				want := slices.DeleteFunc(listed(r.Question, epoch), func(key string) bool {
					return !claim.Range.Complete && (key < string(claim.Range.Next)) == r.Question.Descending
				})
				if got := keysIn(claim.Range); !slices.Equal(got, want) {
					t.Fatalf("%+v at epoch %d: got %q, want %q", r.Question, epoch, got, want)
				}
			}
		}
	}
	if accepted < 100 {
		t.Errorf("only %d edited receipts were accepted, so the test shows little", accepted)
	}
}

func TestThePagesOfAListingAddUp(t *testing.T) {
	t.Parallel()
	w, random := smallWorld(keptKeys...), rand.New(rand.NewPCG(*mutantSeed, 2))
	for range 300 {
		whole := askedAt(random, 12)
		var got []string
		for q, r := whole, new(verify.Range); !r.Complete; {
			q.HideVersions = kept.Prefixes(keptPrefixes).HiddenIn(q.Start, q.End, 12)
			r = must(w.verifier.CheckRange(w.root(), q, w.proveRange(q, 1)))
			if got = append(got, keysIn(r)...); q.Descending {
				q.End = r.Next
			} else {
				q.Start = r.Next
			}
		}
		if want := listed(whole, 12); !slices.Equal(got, want) {
			t.Fatalf("%+v: got %q, want %q", whole, got, want)
		}
	}
}
