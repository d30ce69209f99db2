package verify_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/crypto/rootlog/rootlogtest"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/verify"
)

// A history is a root log of 13 epochs that all have smallWorld's root. Sealers
// 1, 2 and 3 found it; 4 replaces 1 in epoch 6, and 5 replaces 2 in epoch 10.
type history struct {
	*world
	log    rootlogtest.Memory
	latest *verify.RegistryKey
}

func newHistory(extra ...string) *history {
	h := &history{world: smallWorld(extra...)}
	for epoch := range uint64(13) {
		must(0, h.log.Add(h.header(epoch)))
	}
	h.latest = must(h.key.Succeed(succession(h.key, 6, []int{2, 3, 4}, 2, 3)))
	h.latest = must(h.latest.Succeed(succession(h.latest, 10, []int{3, 4, 5}, 3, 4)))
	return h
}

func (h *history) header(epoch uint64) verify.Header {
	return verify.Header{Epoch: epoch, Root: h.root(), Time: time.UnixMilli(1800000000123 + 2000*int64(epoch)).UTC()}
}

func succession(key *verify.RegistryKey, epoch uint64, sealers []int, signers ...int) verify.Succession {
	s := verify.Succession{Epoch: epoch, Sealers: publicKeys(sealers...)}
	for _, n := range signers {
		s.Signatures = append(s.Signatures, must(rootlog.SignSuccession(key, privateKey(n), epoch, s.Sealers)))
	}
	return s
}

// signedBy returns an epoch's root under the checkpoint of the given size, signed
// by those whom key takes for its sealers.
func (h *history) signedBy(key *verify.RegistryKey, epoch, size uint64) *verify.SignedRoot {
	c := must(rootlog.Head(size, h.log))
	var signatures []verify.Signature
	for n := 1; n <= 9; n++ {
		if s, err := rootlog.Sign(key, privateKey(n), c); err == nil {
			signatures = append(signatures, s)
		}
	}
	return must(rootlog.Assemble(key, h.header(epoch), c, signatures, h.log))
}

func (h *history) signed(epoch, size uint64) *verify.SignedRoot {
	return h.signedBy(h.latest, epoch, size)
}

func (h *history) headerResult(epoch uint64) *result {
	header := h.header(epoch)
	return &result{Epoch: &epoch, Root: header.Root[:], TimeMillis: header.Time.UnixMilli()}
}

// witness returns a witness's verifier key and its cosignature of c.
func (h *history) witness(name string, c verify.Checkpoint) (string, verify.Cosignature) {
	const now = 1800000100
	private := privateKey(name)
	key := append([]byte{4}, private[ed25519.SeedSize:]...)
	id := sha256.Sum256(append([]byte(name+"\n"), key...))
	signature := ed25519.Sign(private, fmt.Appendf(nil, "cosignature/v1\ntime %d\n%s", now, h.key.CheckpointText(c)))
	return fmt.Sprintf("%s+%x+%s", name, id[:4], base64.StdEncoding.EncodeToString(key)),
		verify.Cosignature{KeyHash: [4]byte(id[:]), Time: now, Bytes: [64]byte(signature)}
}

func rootVectors() []vector {
	h := newHistory()
	good := func(name string, epoch, size uint64) vector {
		return vector{Name: name, Kind: "signed_root", Data: h.signed(epoch, size).Bytes(), Want: h.headerResult(epoch)}
	}
	forged := func(name string, epoch uint64, edit func(*verify.SignedRoot)) vector {
		s := h.signed(epoch, epoch+1)
		edit(s)
		return vector{Name: name, Kind: "signed_root", Data: s.Bytes()}
	}
	knowing := func(v vector) vector {
		v.RegistryKey = h.latest.Bytes()
		return v
	}
	rival := must(h.key.Succeed(succession(h.key, 6, []int{7, 8, 9}, 1, 2)))
	grown := must(h.key.Succeed(succession(h.key, 6, []int{1, 2, 3, 4}, 1, 2)))
	grown = must(grown.Succeed(succession(grown, 10, []int{1, 2, 3, 4, 5}, 1, 2, 4)))
	twoOfFive := h.signedBy(grown, 12, 13)
	twoOfFive.Signatures = twoOfFive.Signatures[:2]
	s := h.signed(4, 5)
	alice, aliceSigned := h.witness("alice.example", s.Checkpoint)
	bob, bobSigned := h.witness("bob.example", s.Checkpoint)
	_, bobEarlier := h.witness("bob.example", h.signed(3, 4).Checkpoint)
	witnessed := func(name string, witnesses []string, want *result, cosignatures ...verify.Cosignature) vector {
		s.Cosignatures = cosignatures
		return vector{Name: name, Kind: "signed_root", Data: s.Bytes(), Witnesses: witnesses, NeedWitnesses: 2, Want: want}
	}
	consistency := func(name string, older, newer uint64, want *result, edit func(*vector)) vector {
		a, b := must(rootlog.Head(older, h.log)), must(rootlog.Head(newer, h.log))
		v := vector{Name: name, Kind: "consistency", OlderSize: older, OlderHash: a.Hash[:], NewerSize: newer, NewerHash: b.Hash[:], Want: want}
		for _, hash := range must(rootlog.ProveConsistency(min(older, newer), max(older, newer), h.log)) {
			v.Proofs = append(v.Proofs, hash[:])
		}
		edit(&v)
		return v
	}
	asIs := func(*vector) {}

	return []vector{
		good("epoch 0", 0, 1),
		good("last epoch of the founding sealers", 5, 6),
		good("first epoch after a succession", 6, 7),
		good("after two successions", 12, 13),
		good("old epoch under a later checkpoint", 2, 13),
		knowing(good("old root with the newest key", 3, 4)),
		forged("condition 10: the same root under another epoch", 4, func(s *verify.SignedRoot) { s.Epoch = 3 }),
		forged("condition 10: another time", 4, func(s *verify.SignedRoot) { s.Time = s.Time.Add(time.Millisecond) }),
		forged("another root", 4, func(s *verify.SignedRoot) { s.Root = smallWorld("salak").root() }),
		forged("epoch past the checkpoint", 4, func(s *verify.SignedRoot) { s.Epoch = 5 }),
		forged("inclusion path too long", 4, func(s *verify.SignedRoot) { s.Inclusion = append(s.Inclusion, s.Inclusion[0]) }),
		forged("a minority", 4, func(s *verify.SignedRoot) { s.Signatures = s.Signatures[:1] }),
		forged("one sealer twice", 4, func(s *verify.SignedRoot) { s.Signatures[1] = s.Signatures[0] }),
		forged("signatures out of order", 4, func(s *verify.SignedRoot) { slices.Reverse(s.Signatures) }),
		forged("unknown sealer", 4, func(s *verify.SignedRoot) { s.Signatures[1].Sealer = 3 }),
		forged("signatures of another checkpoint", 4, func(s *verify.SignedRoot) { s.Signatures = h.signed(3, 4).Signatures }),
		forged("succession left out", 6, func(s *verify.SignedRoot) { s.Successions = nil }),
		forged("first of two successions left out", 12, func(s *verify.SignedRoot) { s.Successions = s.Successions[1:] }),
		forged("succession signed by a minority", 6, func(s *verify.SignedRoot) { s.Successions[0].Signatures = s.Successions[0].Signatures[:1] }),
		forged("succession moved to another epoch", 6, func(s *verify.SignedRoot) { s.Successions[0].Epoch = 5 }),
		knowing(vector{Name: "retired sealers sign on", Kind: "signed_root", Data: h.signedBy(h.key, 7, 8).Bytes()}),
		{Name: "three sealers have become five", Kind: "signed_root", Data: h.signedBy(grown, 12, 13).Bytes(), Want: h.headerResult(12)},
		{Name: "a majority of the three is none of the five", Kind: "signed_root", Data: twoOfFive.Bytes()},
		knowing(vector{Name: "rival succession", Kind: "signed_root", Data: h.signedBy(rival, 7, 8).Bytes()}),

		witnessed("two witnesses", []string{alice, bob}, h.headerResult(4), bobSigned, aliceSigned),
		witnessed("a witness missing", []string{alice, bob}, nil, aliceSigned),
		witnessed("one witness twice", []string{alice, alice}, nil, aliceSigned, aliceSigned),
		witnessed("a cosignature of another checkpoint", []string{alice, bob}, nil, aliceSigned, bobEarlier),

		consistency("log grows from 1", 1, 13, &result{}, asIs),
		consistency("log grows from a power of two", 4, 7, &result{}, asIs),
		consistency("log grows", 7, 13, &result{}, asIs),
		consistency("log stays", 7, 7, &result{}, asIs),
		consistency("log shrinks", 13, 7, nil, asIs),
		consistency("log forks", 7, 13, nil, func(v *vector) { v.OlderHash[0] ^= 1 }),
		consistency("log forks at one size", 7, 7, nil, func(v *vector) { v.OlderHash[0] ^= 1 }),
		consistency("consistency proof cut short", 7, 13, nil, func(v *vector) { v.Proofs = v.Proofs[1:] }),
		consistency("consistency from size 0", 1, 13, nil, func(v *vector) { v.OlderSize = 0 }),
	}
}

func registryKeyVectors() []vector {
	h := newHistory()
	founding, vk := h.key.Bytes(), h.key.VerifyingKey()
	raw := func(q scheme.G2) []byte { return new(q.RawBytes())[:] }
	forged := func(name string, old, replacement []byte) vector {
		return vector{Name: name, Kind: "registry_key", Data: bytes.Replace(founding, old, replacement, 1)}
	}
	// Almost every point of the twisted curve lies outside G2.
	var outside scheme.G2
	b, square := vk.B.Y, vk.B.X
	b.Square(&b).Sub(&b, square.Square(&square).Mul(&square, &vk.B.X))
	for outside.X.SetOne(); square.Square(&outside.X).Mul(&square, &outside.X).Add(&square, &b).Legendre() != 1; {
		outside.X.Double(&outside.X)
	}
	outside.Y.Sqrt(&square)
	offCurve := vk.B
	offCurve.Y.Double(&offCurve.Y)
	shape := append(h.params.ID[:], 2, 3, 5)
	badChain := h.latest.Bytes()
	badChain[len(badChain)-1-ed25519.SignatureSize/2] ^= 1

	return []vector{
		{Name: "founding key", Kind: "registry_key", Data: founding, Want: &result{}},
		{Name: "key with two successions", Kind: "registry_key", Data: h.latest.Bytes(), Want: &result{}},
		{Name: "succession with a bad signature", Kind: "registry_key", Data: badChain},
		{Name: "key with a trailing byte", Kind: "registry_key", Data: append(bytes.Clone(founding), 0)},
		forged("unknown key version", []byte("key 1"), []byte("key 2")),
		forged("radix 33", shape, append(h.params.ID[:], 2, 3, 33)),
		forged("radix 1", shape, append(h.params.ID[:], 2, 3, 1)),
		forged("more levels than points", shape, append(h.params.ID[:], 3, 3, 5, 2)),
		forged("condition 11: identity in the verifying key", raw(vk.B), make([]byte, 128)),
		forged("condition 11: one secret twice", raw(vk.B), raw(vk.A[1])),
		forged("condition 11: point off the curve", raw(vk.B), raw(offCurve)),
		forged("condition 11: point outside G2", raw(vk.B), raw(outside)),
		forged("one sealer's key twice", publicKeys(1)[0], publicKeys(2)[0]),
	}
}

func receiptVectors() []vector {
	h := newHistory()
	root, other := h.root(), smallWorld("salak").root()
	q := verify.Question{Start: []byte("e"), End: []byte("n"), Limit: 4}
	signed := h.signed(12, 13).Bytes()
	key := func(signed []byte, key string, proofs ...[]byte) []byte {
		return (&verify.Receipt{SignedRoot: signed, Key: []byte(key), Proofs: proofs}).Bytes()
	}
	ranged := func(q verify.Question, segments [][]byte) []byte {
		return (&verify.Receipt{SignedRoot: signed, Question: q, Proofs: segments}).Bytes()
	}
	at12 := func(r *result) *result {
		header := h.headerResult(12)
		r.Epoch, r.Root, r.TimeMillis = header.Epoch, header.Root, header.TimeMillis
		return r
	}
	down, keys := verify.Question{Start: q.Start, End: q.End, Limit: 4, Descending: true}, keysOf("yam", "fig", "apple")
	many := func(parts ...verify.Part) []byte {
		return (&verify.Receipt{SignedRoot: signed, Keys: keys, Parts: parts}).Bytes()
	}
	kiwi := h.prove("kiwi")
	vectors := []vector{
		{Name: "receipt for a record", Data: key(signed, "kiwi", kiwi), Want: at12(h.keyResult("kiwi"))},
		{Name: "receipt for an absence", Data: key(signed, "fig", h.prove("fig")), Want: at12(h.keyResult("fig"))},
		{Name: "receipt for a range", Data: ranged(q, h.proveRange(q, 4)), Want: at12(h.rangeResult(q, "k"))},
		{Name: "bare receipt with its root", Data: key(nil, "kiwi", kiwi), Root: root[:], Want: h.keyResult("kiwi")},
		{Name: "bare receipt without a root", Data: key(nil, "kiwi", kiwi)},
		{Name: "the caller's root wins", Data: key(signed, "kiwi", kiwi), Root: other[:]},
		{Name: "receipt with another epoch's proof", Data: key(signed, "salak", smallWorld("salak").prove("salak"))},
		{Name: "receipt with a damaged question", Data: bytes.Replace(key(signed, "fig", h.prove("fig")), []byte("\x03fig"), []byte("\x03fog"), 1)},
		{Name: "receipt without a proof", Data: key(signed, "kiwi")},
		{Name: "receipt with two proofs", Data: key(signed, "kiwi", kiwi, kiwi)},
		{Name: "receipt for part of its range", Data: ranged(q, h.proveRange(q, 4)[:1])},
		{Name: "receipt for a backward range", Data: ranged(question("n", "e"), nil)},
		{Name: "receipt for a descending range", Data: ranged(down, h.proveRange(down, 4)), Want: at12(h.rangeResult(down, "k"))},
		{Name: "descending receipt with an ascending proof", Data: ranged(down, h.proveRange(q, 4))},
		{Name: "receipt for many keys", Data: many(h.part(keys, 2, 0), h.part(keys, 1)), Want: at12(h.manyResult(keys))},
		{Name: "receipt for some of its keys", Data: many(h.part(keys, 2, 0))},
		{Name: "receipt for many keys without a proof", Data: many()},
	}
	for i := range vectors {
		vectors[i].Kind = "receipt"
	}
	return vectors
}

// primitiveVectors give intermediate values, to find where a new verifier goes astray.
func primitiveVectors() []vector {
	w := smallWorld()
	var vectors []vector
	for _, key := range []string{"apple", "fig", "pear", "yam"} {
		o := w.opened(w.find([]byte(key)))
		h, g := w.params.SlotBase(o.Shard, o.Slot), w.params.DeedBase(o.Shard)
		want := &result{SlotBase: new(h.Bytes())[:], DeedBase: new(g.Bytes())[:]}
		deed, digest := w.params.Deed(o.DeedLo, o.DeedHi), page.Digest(w.params, o.Shard, o.Slot, o.Page)
		want.Deed, want.Digest = deed.Marshal(), digest.Marshal()
		vectors = append(vectors, vector{Name: "values behind " + key, Kind: "values", Key: []byte(key), Proofs: []hexBytes{w.prove(key)}, Want: want})
	}
	return vectors
}
