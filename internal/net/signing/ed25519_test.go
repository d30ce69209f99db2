package signing

import (
	"bytes"
	"encoding/hex"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

// smallOrder returns every encoding of the eight points of small order: their own, and
// those with a y that is not reduced or with a sign on a zero x.
func smallOrder(t *testing.T) (all [][]byte) {
	raw, _ := hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
	generator, p := point(t, raw), edwards25519.NewIdentityPoint()
	for range 8 {
		all = append(all, p.Add(p, generator).Bytes())
	}
	for _, low := range []byte{0xed, 0xee} {
		all = append(all, slices.Concat([]byte{low}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f}))
	}
	for _, e := range all {
		all = append(all, append(e[:31:31], e[31]^0x80))
	}
	slices.SortFunc(all, bytes.Compare)
	if all = slices.CompactFunc(all, bytes.Equal); len(all) != 14 {
		t.Fatalf("got %d encodings, and ZIP 215 has 14", len(all))
	}
	return all
}

func point(t *testing.T, encoding []byte) *edwards25519.Point {
	p, err := new(edwards25519.Point).SetBytes(encoding)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

// equationOf returns nil for a signature that is refused before any sum.
func equationOf(t *testing.T, key, r, s []byte) *equation {
	p, e := &Publisher{key: point(t, key)}, new(equation)
	if p.signer.Key = [32]byte(key); !e.set(p, []byte("message"), (*[64]byte)(slices.Concat(r, s))) {
		return nil
	}
	return e
}

// withTorsion returns a good signature whose key and R have had those points added.
func withTorsion(t *testing.T, random *rand.ChaCha8, toKey, toR []byte) *equation {
	draw := func(torsion []byte) (*edwards25519.Scalar, []byte) {
		var wide [64]byte
		_, _ = random.Read(wide[:])
		s, _ := edwards25519.NewScalar().SetUniformBytes(wide[:])
		p := new(edwards25519.Point).ScalarBaseMult(s)
		return s, p.Add(p, point(t, torsion)).Bytes()
	}
	secret, key := draw(toKey)
	nonce, r := draw(toR)
	e := equationOf(t, key, r, make([]byte, 32))
	e.s.MultiplyAdd(&e.k, secret, nonce)
	return e
}

// TestABatchAndASingleCheckAgreeOnEdgeCases calls holdTogether itself, since solve would
// hide a batch that fails for no reason.
func TestABatchAndASingleCheckAgreeOnEdgeCases(t *testing.T) {
	random, small := rand.NewChaCha8([32]byte{}), smallOrder(t)
	var good []*equation
	for _, a := range small {
		for _, r := range small {
			good = append(good, equationOf(t, a, r, make([]byte, 32)), withTorsion(t, random, a, r))
		}
	}
	one, _ := edwards25519.NewScalar().SetCanonicalBytes(append([]byte{1}, make([]byte, 31)...))
	spoilers := []func(*equation){
		func(e *equation) { e.s.Add(&e.s, one) },
		func(e *equation) { e.r = [32]byte(edwards25519.NewGeneratorPoint().Bytes()) },
		func(e *equation) { e.r = [32]byte{2} }, // It is no point.
	}
	for i, e := range good {
		size := []int{2, 3, 7, 8, 9, 17, partBatch}[i%7]
		if i%49 == 0 {
			size = len(good)
		}
		batch := slices.Clone(good[:size])
		if batch[i/7%size] = e; !e.holdsAlone() || !holdTogether(batch) {
			t.Errorf("signature %d fails, alone or among %d", i, size)
		}
		bad := *e
		spoilers[i%len(spoilers)](&bad)
		if batch[i/7%size] = &bad; bad.holdsAlone() || holdTogether(batch) {
			t.Errorf("signature %d passes when it is spoilt, alone or among %d", i, size)
		}
	}
}

func TestSMustBeBelowTheOrder(t *testing.T) {
	order, _ := new(big.Int).SetString("7237005577332262213973186563042994240857116359379907606001950938285454250989", 10)
	identity := edwards25519.NewIdentityPoint().Bytes()
	for _, s := range []*big.Int{
		new(big.Int).Sub(order, big.NewInt(1)), order, new(big.Int).Add(order, big.NewInt(1)), new(big.Int).Lsh(order, 3),
	} {
		encoded := s.FillBytes(make([]byte, 32))
		slices.Reverse(encoded)
		if taken := equationOf(t, identity, identity, encoded) != nil; taken != (s.Cmp(order) < 0) {
			t.Errorf("%v: taken: %v", s, taken)
		}
	}
}

func TestALargeBatchBlamesOnlyItsBadSignatures(t *testing.T) {
	random, identity := rand.NewChaCha8([32]byte{}), edwards25519.NewIdentityPoint().Bytes()
	var batch []*equation
	for range 6*partBatch + 1 {
		batch = append(batch, withTorsion(t, random, identity, identity))
	}
	for _, bad := range [][]int{nil, {70}, {70, len(batch) - 1}} {
		for _, i := range bad {
			batch[i].s.Set(&batch[0].s)
		}
		solve(batch)
		for i, e := range batch {
			if e.holds == slices.Contains(bad, i) {
				t.Errorf("with %v bad, signature %d holds: %v", bad, i, e.holds)
			}
		}
	}
}
