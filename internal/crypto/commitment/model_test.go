package commitment_test

import (
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bn254"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
)

// This file is the scheme as docs/commitment.md states it, in plain library
// calls, for the other tests to compare with.

type (
	Point  = commitment.Point
	Scalar = commitment.Scalar
	Vector = commitment.Vector
)

func times(p Point, s Scalar) Point { return *p.ScalarMultiplication(&p, s.BigInt(new(big.Int))) }

func plus(p, q Point) Point { return *p.Add(&p, &q) }

func minus(p, q Point) Point { return *p.Sub(&p, &q) }

func number(n int64) (s Scalar) { return *s.SetInt64(n) }

func newRandom(seed byte) *rand.ChaCha8 { return rand.NewChaCha8([32]byte{seed}) }

// digest returns a slot value like those of real pages.
func digest(random *rand.ChaCha8) Scalar {
	var b [16]byte
	_, _ = random.Read(b[:])
	return scheme.HashToScalar(b[:])
}

// filled returns values for the first n slots.
func filled(random *rand.ChaCha8, n int) Vector {
	changes := make([]commitment.Change, n)
	for i := range changes {
		changes[i] = commitment.Change{Slot: uint32(i), Value: digest(random)}
	}
	return Vector{}.With(changes)
}

// dirtied returns v with new values in n random slots among the first used.
func dirtied(random *rand.ChaCha8, v Vector, n, used int) Vector {
	changes := make([]commitment.Change, n)
	for i := range changes {
		changes[i] = commitment.Change{Slot: uint32(random.Uint64() % uint64(used)), Value: digest(random)}
	}
	return v.With(changes)
}

func recompute(params scheme.Params, shard uint32, values Vector) (data Point) {
	for slot, value := range values.All() {
		data = plus(data, times(params.SlotBase(shard, slot), value))
	}
	return data
}

func rangeOf(shard uint32) (lo, hi []byte) {
	return []byte{byte(shard >> 8), byte(shard)}, []byte{byte(shard >> 8), byte(shard), 0xff}
}

func change(shard uint32, report commitment.Report) commitment.TopChange {
	lo, hi := rangeOf(shard)
	return commitment.TopChange{Shard: shard, Lo: lo, Hi: hi, Report: report}
}

// opens evaluates the verifier's equation.
func opens(s *committest.Setup, root Point, shard, slot uint32, value Scalar, o scheme.Opening) bool {
	rest := minus(root, times(s.Params.SlotBase(shard, slot), value))
	rest = minus(rest, times(s.Params.DeedBase(shard), s.Params.Deed(rangeOf(shard))))
	left := times(rest, number(s.Params.L()))
	for i, digit := range s.Params.Digits(shard, slot) {
		left = plus(left, times(o.A[i], number(int64(digit))))
	}
	_, _, _, one := bn254.Generators()
	ok, err := bn254.PairingCheck(
		append([]Point{minus(Point{}, left), o.B}, o.A...),
		append([]scheme.G2{s.VerifyingKey.B, one}, s.VerifyingKey.A[1:]...))
	return ok && err == nil
}

func prepare(tb testing.TB, p *commitment.Prover, seq uint64, values Vector) commitment.Report {
	tb.Helper()
	reports, err := commitment.Prepare([]commitment.Job{{Prover: p, Seq: seq, Values: values}})
	if err != nil {
		tb.Fatal(err)
	}
	return reports[0]
}

// checkOpen opens a slot, and verifies it in a registry that has only that shard.
func checkOpen(tb testing.TB, s *committest.Setup, p *commitment.Prover, shard uint32, seq uint64, values Vector, report commitment.Report, slot uint32) {
	tb.Helper()
	lower, err := p.Open(seq, values, report.Data, slot)
	if err != nil {
		tb.Fatalf("seq %d, slot %d: %v", seq, slot, err)
	}
	top := s.Top().Update([]commitment.TopChange{change(shard, report)})
	if !opens(s, top.Root(), shard, slot, values.Get(slot), commitment.Join(top.Open([]uint32{shard})[0], lower)) {
		tb.Fatalf("seq %d, slot %d: the opening does not verify", seq, slot)
	}
}
