package verify_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/verify"
)

// Each fuzzer starts from the published vectors. Whatever parses must have one
// encoding, and whatever verifies must be true of smallWorld.

func seedWith(f *testing.F, kind string, add func(vector)) {
	f.Helper()
	eachVector(f, func(_ *verify.Verifier, c vector) {
		if c.Kind == kind {
			add(c)
		}
	})
}

func wantCanonical(t *testing.T, got, input []byte) {
	t.Helper()
	if !bytes.Equal(got, input) {
		t.Errorf("%x parses, and encodes as %x", input, got)
	}
}

func wantTrueAnswer(t *testing.T, key []byte, a *verify.Answer) {
	t.Helper()
	if a.Present != slices.Contains(smallKeys, string(key)) || (a.Present && !bytes.Equal(a.Value, valueOf(string(key)))) {
		t.Errorf("key %q: got the false answer %+v", key, a)
	}
}

func (w *world) wantTrueRange(t *testing.T, q verify.Question, r *verify.Range) {
	t.Helper()
	if got, want := resultOf(&verify.Claim{Range: r}), w.rangeResult(q, string(r.Next)); got.String() != want.String() {
		t.Errorf("got %v, want %v", got, want)
	}
}

func FuzzKeyProof(f *testing.F) {
	seedWith(f, "key", func(c vector) { f.Add([]byte(c.Key), []byte(c.Proofs[0])) })
	w := smallWorld()
	f.Fuzz(func(t *testing.T, key, data []byte) {
		if r, err := proof.ParseKey(data, smallShape, key); err == nil && len(key) <= page.MaxKeyBytes {
			wantCanonical(t, r.AppendKey(nil, key), data)
		}
		if a, err := w.verifier.CheckKey(w.root(), key, data); err == nil {
			wantTrueAnswer(t, key, &a)
		}
	})
}

func FuzzSegment(f *testing.F) {
	seedWith(f, "range", func(c vector) {
		if len(c.Proofs) > 0 {
			f.Add([]byte(c.Start), []byte(c.End), c.Limit, c.KeysOnly, []byte(c.Proofs[0]))
		}
	})
	w := smallWorld()
	f.Fuzz(func(t *testing.T, start, end []byte, limit int, keysOnly bool, data []byte) {
		if runs, err := proof.ParseRange(data, smallShape); err == nil {
			wantCanonical(t, proof.AppendRuns(nil, runs), data)
		}
		q := verify.Question{Start: start, End: end, Limit: limit, KeysOnly: keysOnly}
		if r, err := w.verifier.CheckSegment(w.root(), q, data); err == nil {
			w.wantTrueRange(t, q, r)
		}
	})
}

func FuzzShardProofs(f *testing.F) {
	seedWith(f, "unchanged", func(c vector) { f.Add([]byte(c.Proofs[0]), []byte(c.Proofs[1])) })
	before, after := smallWorld(), smallWorld("salak")
	f.Fuzz(func(t *testing.T, older, newer []byte) {
		if before.verifier.CheckUnchanged(7, before.root(), after.root(), older, newer) == nil {
			t.Error("a changed shard is shown to be unchanged")
		}
	})
}

func FuzzRegistryKey(f *testing.F) {
	seedWith(f, "registry_key", func(c vector) { f.Add([]byte(c.Data)) })
	f.Fuzz(func(t *testing.T, data []byte) {
		if key, err := verify.ParseRegistryKey(data); err == nil {
			wantCanonical(t, key.Bytes(), data)
		}
	})
}

func FuzzSignedRoot(f *testing.F) {
	seedWith(f, "signed_root", func(c vector) { f.Add([]byte(c.Data)) })
	h := newHistory()
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := verify.ParseSignedRoot(data); err == nil {
			wantCanonical(t, s.Bytes(), data)
		}
		if s, err := h.key.CheckSignedRoot(data); err == nil && s.Header != (&restoredLog{history: h}).header(s.Epoch) {
			t.Errorf("got the false header %+v", s.Header)
		}
	})
}

func FuzzReceipt(f *testing.F) {
	const checksumBytes = 8
	seedWith(f, "receipt", func(c vector) { f.Add([]byte(c.Data[:len(c.Data)-checksumBytes])) })
	w := smallWorld()
	f.Fuzz(func(t *testing.T, body []byte) {
		sum := sha256.Sum256(body)
		data := slices.Concat(body, sum[:checksumBytes])
		r, err := verify.ParseReceipt(data)
		if err != nil {
			return
		}
		wantCanonical(t, r.Bytes(), data)
		if claim, err := w.verifier.CheckReceiptAt(w.root(), r); err == nil && claim.Answer != nil {
			wantTrueAnswer(t, r.Key, claim.Answer)
		} else if err == nil && claim.Range != nil {
			w.wantTrueRange(t, r.Question, claim.Range)
		} else if err == nil {
			for i, key := range r.Keys {
				wantTrueAnswer(t, key, &claim.Answers[i])
			}
		}
	})
}

func FuzzWitness(f *testing.F) {
	key := append([]byte{4}, make([]byte, ed25519.PublicKeySize)...)
	hash := sha256.Sum256(append([]byte("w.example\n"), key...))
	f.Add(fmt.Sprintf("w.example+%x+%s", hash[:4], base64.StdEncoding.EncodeToString(key)))
	f.Fuzz(func(t *testing.T, text string) {
		if w, err := verify.ParseWitness(text); err == nil && !strings.HasPrefix(text, fmt.Sprintf("%s+%x+", w.Name(), w.KeyHash())) {
			t.Errorf("%q parses as %q with the hash %x", text, w.Name(), w.KeyHash())
		}
	})
}
