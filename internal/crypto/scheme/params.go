package scheme

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/consensys/gnark-crypto/ecc/bn254"
	"github.com/consensys/gnark-crypto/ecc/bn254/fp"
	"github.com/consensys/gnark-crypto/ecc/bn254/fr"
)

type (
	// A Point is an element of G1. The zero value is the identity.
	Point = bn254.G1Affine
	// A G2 is an element of G2.
	G2 = bn254.G2Affine
	// A Scalar is an integer modulo the groups' order.
	Scalar = fr.Element
)

// The RFC 9380 domain separation tags of the two kinds of base point.
const (
	slotDomain = "SHARDROOT-V01-SLOT-with-BN254G1_XMD:SHA-256_SVDW_RO_"
	deedDomain = "SHARDROOT-V01-DEED-with-BN254G1_XMD:SHA-256_SVDW_RO_"
)

// deedTag starts the input of a deed's hash.
const deedTag = "shardroot deed 1"

// Params name one registry's commitment. Roots depend on nothing else.
type Params struct {
	ID [32]byte
	Shape
}

// SlotField returns the two field elements that RFC 9380 maps to SlotBase.
func (p Params) SlotField(shard, slot uint32) [2]fp.Element {
	return p.field(slotDomain, p.Digits(shard, slot))
}

// SlotBase returns h_p, the base point of a slot.
func (p Params) SlotBase(shard, slot uint32) Point { return mapToG1(p.SlotField(shard, slot)) }

// DeedField returns the two field elements that RFC 9380 maps to DeedBase.
func (p Params) DeedField(shard uint32) [2]fp.Element {
	return p.field(deedDomain, p.TopDigits(shard))
}

// DeedBase returns g_s, the base point of a shard's deed.
func (p Params) DeedBase(shard uint32) Point { return mapToG1(p.DeedField(shard)) }

func (p Params) field(domain string, digits []int) [2]fp.Element {
	msg := append(make([]byte, 0, len(p.ID)+MaxLevels), p.ID[:]...)
	for _, d := range digits {
		msg = append(msg, byte(d))
	}
	u, err := fp.Hash(msg, []byte(domain), 2)
	if err != nil {
		panic(err) // Only a domain tag of over 255 bytes fails.
	}
	return [2]fp.Element(u)
}

func mapToG1(u [2]fp.Element) Point {
	a, b := bn254.MapToCurve1(&u[0]), bn254.MapToCurve1(&u[1])
	return *a.Add(&a, &b)
}

// Deed returns d_s for the key range [lo, hi). It is never zero. An empty hi
// means no bound.
func (p Params) Deed(lo, hi []byte) Scalar {
	in := append(make([]byte, 0, 128), deedTag...)
	in = append(in, p.ID[:]...)
	in = binary.BigEndian.AppendUint16(in, uint16(len(lo)))
	return HashToScalar(append(append(in, lo...), hi...))
}

// A VerifyingKey is the public half of a setup's secrets.
type VerifyingKey struct {
	B G2   // [b]_2
	A []G2 // [a_0]_2 for tags, then [a_i]_2 for each level
}

// Validate returns why vk cannot be the verifying key of a registry of the
// given shape, or nil (condition 11).
func (vk *VerifyingKey) Validate(shape Shape) error {
	if len(vk.A) != shape.Levels()+1 {
		return fmt.Errorf("the verifying key has %d points a_i, and the shape needs %d", len(vk.A), shape.Levels()+1)
	}
	_, _, _, generator := bn254.Generators()
	seen := map[G2]bool{{}: true, generator: true}
	for _, q := range append([]G2{vk.B}, vk.A...) {
		if seen[q] {
			return errors.New("the verifying key holds the identity, the generator or one point twice")
		}
		if !q.IsOnCurve() || !q.IsInSubGroup() {
			return errors.New("the verifying key holds a point outside G2")
		}
		seen[q] = true
	}
	return nil
}

// An Opening shows one slot's value and its shard's deed under a root.
type Opening struct {
	A []Point // one for each level, top first
	B Point
}
