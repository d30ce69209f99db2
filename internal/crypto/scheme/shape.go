// Package scheme holds what provers and verifiers of the commitment share: the
// shape of a registry, its base points, deeds, and the verifying key.
// docs/commitment.md gives the construction.
package scheme

import (
	"fmt"
	"slices"
)

// Limits on a shape.
const (
	MaxRadix       = 32
	MaxTopLevels   = 4
	MaxLowerLevels = 4
	MaxLevels      = MaxTopLevels + MaxLowerLevels
)

// cheapRadix is the largest radix that ShapeFor gives a lower level. Readers
// pay for opening those, and the cost rises faster than the radix.
const cheapRadix = 16

// A Shape lists the radices of a position's digits, most significant first.
// The top digits name a shard, and the lower digits a slot in it.
type Shape struct{ Top, Lower []int }

// ShapeFor returns a shape for a registry that starts with the given number of
// shards, each of at least the given number of slots. It leaves shard numbers
// spare for splits: half as many again for a large registry, and seven times as
// many for a small one.
func ShapeFor(shards, slots int) (Shape, error) {
	const (
		maxShards = MaxRadix * MaxRadix * MaxRadix * MaxRadix * 2 / 3
		maxSlots  = cheapRadix * cheapRadix * cheapRadix * cheapRadix
	)
	if shards < 1 || shards > maxShards {
		return Shape{}, fmt.Errorf("a registry has 1 to %d shards, not %d", maxShards, shards)
	}
	if slots < 1 || slots > maxSlots {
		return Shape{}, fmt.Errorf("a shard has 1 to %d slots, not %d", maxSlots, slots)
	}
	numbers := max((3*shards+1)/2, min(8*shards, shards+256), MaxRadix)
	return Shape{Top: radicesFor(numbers, MaxRadix), Lower: radicesFor(slots, cheapRadix)}, nil
}

// WithShards returns s with at least so many shard numbers, and few more.
func (s Shape) WithShards(numbers int) (Shape, error) {
	const most = MaxRadix * MaxRadix * MaxRadix * MaxRadix
	if numbers < 1 || numbers > most {
		return Shape{}, fmt.Errorf("a shape has 1 to %d shard numbers, not %d", most, numbers)
	}
	return Shape{Top: radicesFor(numbers, MaxRadix), Lower: s.Lower}, nil
}

// radicesFor returns the fewest radices, none above limit, whose product is at least n. All but the first are
// cheapRadix, or else they are as even as can be, since every opening pays for the largest (journal/curve-costs.md).
func radicesFor(n, limit int) []int {
	radices := []int{cheapRadix}
	for room := limit; room < n; room *= limit {
		radices = append(radices, cheapRadix)
	}
	for i := 0; product(radices) < n; i++ {
		radices[i%len(radices)]++
	}
	rest := product(radices[1:])
	radices[0] = max(2, (n+rest-1)/rest)
	return radices
}

func product(radices []int) int {
	n := 1
	for _, r := range radices {
		n *= r
	}
	return n
}

// Validate returns why s is not a shape, or nil. The other methods assume nil.
func (s Shape) Validate() error {
	if len(s.Top) < 1 || len(s.Top) > MaxTopLevels || len(s.Lower) < 1 || len(s.Lower) > MaxLowerLevels {
		return fmt.Errorf("shape %v needs 1 to %d top levels and 1 to %d lower levels", s, MaxTopLevels, MaxLowerLevels)
	}
	for _, r := range s.Radices() {
		if r < 2 || r > MaxRadix {
			return fmt.Errorf("shape %v has a radix outside 2 to %d", s, MaxRadix)
		}
	}
	return nil
}

// Shards returns how many shard numbers there are, spare ones included.
func (s Shape) Shards() int { return product(s.Top) }

// Slots returns how many slots each shard has.
func (s Shape) Slots() int { return product(s.Lower) }

// Levels returns k, the number of digits in a position.
func (s Shape) Levels() int { return len(s.Top) + len(s.Lower) }

// Radices returns the radices of all levels, top first.
func (s Shape) Radices() []int { return slices.Concat(s.Top, s.Lower) }

// L returns lcm(1, ..., largest radix - 1), which every difference of two
// digits divides. It is below 2^47.
func (s Shape) L() int64 {
	l := int64(1)
	for n := range int64(max(slices.Max(s.Top), slices.Max(s.Lower)) - 1) {
		step := l
		for l%(n+1) != 0 {
			l += step
		}
	}
	return l
}

// Digits returns the digits of a position, top first. It panics if the position
// is outside the shape, so callers check numbers that come from outside.
func (s Shape) Digits(shard, slot uint32) []int {
	digits := make([]int, s.Levels())
	putDigits(digits[:len(s.Top)], s.Top, shard)
	putDigits(digits[len(s.Top):], s.Lower, slot)
	return digits
}

// TopDigits returns the digits of a shard number, and panics as Digits does.
func (s Shape) TopDigits(shard uint32) []int { return s.Digits(shard, 0)[:len(s.Top)] }

func putDigits(digits, radices []int, n uint32) {
	for i, r := range slices.Backward(radices) {
		digits[i], n = int(n%uint32(r)), n/uint32(r)
	}
	if n != 0 {
		panic("scheme: position outside the shape")
	}
}
