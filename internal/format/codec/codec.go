// Package codec turns values into bytes and back with one method for both
// directions, so that an encoder and its decoder cannot drift apart.
//
// Integers are minimal unsigned varints, byte strings and lists carry their
// length first, and a point is its two coordinates. Every value has one
// encoding. Decoded byte strings alias the input, except those of DecodeCopy.
package codec

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"reflect"
	"slices"

	"github.com/consensys/gnark-crypto/ecc/bn254"
	"github.com/consensys/gnark-crypto/ecc/bn254/fp"

	"github.com/shardroot/shardroot/internal/sys/spare"
)

// ErrMalformed means that the input is not the encoding of any value.
var ErrMalformed = errors.New("malformed encoding")

// ErrVersion is the ErrMalformed of another format version. Under a good
// checksum it is not damage: another release wrote the bytes, so do not drop them.
var ErrVersion = fmt.Errorf("%w: format version", ErrMalformed)

// A Walker passes each of its fields to c in a fixed order. When c encodes,
// Walk must not write to its receiver, which other goroutines may be reading.
type Walker interface{ Walk(c *C) }

// A Func is a Walker made of a function.
type Func func(*C)

// Walk implements Walker.
func (f Func) Walk(c *C) { f(c) }

// C is an encoder or a decoder. After a decoding error it reads only zeros.
type C struct {
	// Format is the registry's format of what is being walked, once release.Format.WalkVersion has set it.
	Format uint32
	// Relayed says that the sender has decoded what is being walked, so what is kept Verbatim need not be tested again.
	Relayed bool

	buf               []byte
	decoding, copying bool
	// roomBytes is how much more memory the decoded lists may take.
	roomBytes uint64
	// joined is room for the strings that BytesAfter puts together.
	joined []byte
	err    error
}

// Append appends the encoding of w to dst.
func Append(dst []byte, w Walker) []byte {
	c := C{buf: dst}
	w.Walk(&c)
	return c.buf
}

// Decode fills w, which must be a zero value, from the whole of data.
func Decode(data []byte, w Walker) error { return decode(data, w, false) }

// DecodeCopy is Decode for a caller that will reuse data. No part of w refers to that.
func DecodeCopy(data []byte, w Walker) error { return decode(data, w, true) }

func decode(data []byte, w Walker, copying bool) error {
	c := C{buf: data, decoding: true, copying: copying, roomBytes: spareBytes + maxGrowth*uint64(len(data))}
	w.Walk(&c)
	if len(c.buf) > 0 {
		c.Fail("trailing bytes")
	}
	return c.err
}

// Decoding reports whether c fills values rather than reads them.
func (c *C) Decoding() bool { return c.decoding }

// Left returns how many bytes a decoder has yet to read, which is none after an error.
func (c *C) Left() int { return len(c.buf) }

// Fail rejects the input being decoded. It does nothing when encoding.
func (c *C) Fail(why string) {
	if c.decoding && c.err == nil {
		c.err, c.buf = fmt.Errorf("%w: %s", ErrMalformed, why), nil
	}
}

func (c *C) take(n uint64) []byte {
	if n > uint64(len(c.buf)) {
		c.Fail("too short")
		return nil
	}
	b := c.buf[:n:n]
	c.buf = c.buf[n:]
	return b
}

// Uint walks an unsigned integer.
func Uint[T ~uint8 | ~uint16 | ~uint32 | ~uint64](c *C, v *T) {
	if !c.decoding {
		c.buf = binary.AppendUvarint(c.buf, uint64(*v))
		return
	}
	if len(c.buf) > 0 && c.buf[0] < 0x80 {
		*v, c.buf = T(c.buf[0]), c.buf[1:]
		return
	}
	x, n := binary.Uvarint(c.buf)
	if n <= 0 || (n > 1 && c.buf[n-1] == 0) || uint64(T(x)) != x {
		c.Fail("bad integer")
		return
	}
	*v, c.buf = T(x), c.buf[n:]
}

// Int walks a signed integer; negative values take ten bytes.
func Int[T ~int | ~int64](c *C, v *T) {
	x := uint64(*v)
	Uint(c, &x)
	if c.decoding {
		*v = T(x)
	}
}

// Bool walks a truth value.
func (c *C) Bool(v *bool) {
	var x uint8
	if *v {
		x = 1
	}
	Uint(c, &x)
	if x > 1 {
		c.Fail("bad boolean")
	} else if c.decoding {
		*v = x == 1
	}
}

// Version walks a format version, and rejects any other than want.
func (c *C) Version(want uint8) {
	got := want
	Uint(c, &got)
	if got != want && c.err == nil {
		c.err, c.buf = fmt.Errorf("%w %d, want %d", ErrVersion, got, want), nil
	}
}

// Versions is Version for a format that has the versions from 1 to newest.
func (c *C) Versions(version *uint8, newest uint8) {
	Uint(c, version)
	if (*version == 0 || *version > newest) && c.err == nil {
		c.err, c.buf = fmt.Errorf("%w %d, want 1 to %d", ErrVersion, *version, newest), nil
	}
}

// Magic walks the line that a file starts with, and rejects any other. The line
// ends in a version of one digit, and a higher one is ErrVersion.
func (c *C) Magic(want string) {
	got, at := []byte(want), len(want)-2
	c.Fixed(got)
	switch {
	case c.err != nil || string(got) == want:
	case string(got[:at]) == want[:at] && want[at] < got[at] && got[at] <= '9':
		c.err, c.buf = fmt.Errorf("%w %c, want %c", ErrVersion, got[at], want[at]), nil
	default:
		c.Fail(fmt.Sprintf("it does not start with %q", want))
	}
}

// Fixed walks bytes whose length both sides know.
func (c *C) Fixed(v []byte) {
	if c.decoding {
		copy(v, c.take(uint64(len(v))))
	} else {
		c.buf = append(c.buf, v...)
	}
}

// Bytes walks a byte string. An empty one decodes as nil.
func (c *C) Bytes(v *[]byte) {
	n := uint64(len(*v))
	Uint(c, &n)
	if !c.decoding {
		c.buf = append(c.buf, *v...)
	} else if n > 0 {
		*v = c.keep(c.take(n))
	}
}

// SpareBytes is Bytes for a string that is soon done with. It is always decoded into a copy, for spare.Give.
func (c *C) SpareBytes(v *[]byte) {
	copying := c.copying
	c.copying = false
	if c.Bytes(v); c.decoding && len(*v) > 0 {
		*v = spare.Copy(*v)
	}
	c.copying = copying
}

// Verbatim walks a value that stays encoded. When decoding, skim must go past it.
func (c *C) Verbatim(v *[]byte, skim func(*C)) {
	if !c.decoding {
		c.buf = append(c.buf, *v...)
		return
	}
	from := c.buf
	if skim(c); c.err == nil {
		*v = c.keep(slices.Clip(from[:len(from)-len(c.buf)]))
	}
}

// PointBytes is what Point takes.
const PointBytes = 2 * fp.Bytes

// SkimPoint goes past a Point while decoding, and tests it unless it is Relayed.
func (c *C) SkimPoint() {
	if c.Relayed {
		c.take(PointBytes)
	} else {
		c.Point(new(bn254.G1Affine))
	}
}

// keep returns a piece of the input as a decoded value may hold it.
func (c *C) keep(b []byte) []byte {
	if c.copying {
		return slices.Clip(bytes.Clone(b))
	}
	return b
}

// BytesAfter walks a byte string that may end as previous does: the length of their longest
// common ending, and then the bytes before it. An empty one decodes as nil.
func (c *C) BytesAfter(v *[]byte, previous []byte) {
	var kept, headBytes uint64
	if !c.decoding {
		kept = uint64(sharedEnd(*v, previous))
		Uint(c, &kept)
		c.Bytes(new((*v)[:uint64(len(*v))-kept]))
		return
	}
	Uint(c, &kept)
	Uint(c, &headBytes)
	head := c.take(headBytes)
	switch dropped, size := len(previous)-int(kept), len(head)+int(kept); {
	case kept > uint64(len(previous)) || len(head) > 0 && dropped > 0 && head[len(head)-1] == previous[dropped-1]:
		c.Fail("not the longest common ending")
	case size == 0:
	case kept == 0 && !c.copying:
		*v = head
	case reserve[byte](c, uint64(size)):
		if cap(c.joined) < size {
			c.joined = make([]byte, 0, max(size, min(joinedBytes, size+len(c.buf))))
		}
		whole := append(append(c.joined, head...), previous[dropped:]...)
		*v, c.joined = whole[:size:size], whole[size:]
	}
}

// sharedEnd returns the length of the longest common suffix of a and b.
func sharedEnd(a, b []byte) int {
	const word = 8
	n := min(len(a), len(b))
	a, b = a[len(a)-n:], b[len(b)-n:]
	for n >= word && [word]byte(a[n-word:]) == [word]byte(b[n-word:]) {
		n -= word
	}
	for n > 0 && a[n-1] == b[n-1] {
		n--
	}
	return len(a) - n
}

// String walks a string.
func (c *C) String(v *string) {
	n := uint64(len(*v))
	if Uint(c, &n); c.decoding {
		*v = string(c.take(n))
	} else {
		c.buf = append(c.buf, *v...)
	}
}

// Point walks a curve point, uncompressed because decompression would cost
// more than the bytes do. Decoding checks that it lies on the curve.
func (c *C) Point(p *bn254.G1Affine) {
	c.coordinate(&p.X)
	c.coordinate(&p.Y)
	if c.decoding && !p.IsOnCurve() {
		c.Fail("point is not on the curve")
	}
}

// RawPoint walks a point as it lies in memory, which takes a tenth of the time. It
// need not lie on the curve, so whoever computes with it must check that first.
func (c *C) RawPoint(p *bn254.G1Affine) {
	for _, x := range [...]*fp.Element{&p.X, &p.Y} {
		if !c.decoding {
			for _, word := range x {
				c.buf = binary.LittleEndian.AppendUint64(c.buf, word)
			}
			continue
		}
		b := c.take(fp.Bytes)
		var borrow uint64
		for i := 0; i < len(x) && b != nil; i++ {
			x[i] = binary.LittleEndian.Uint64(b[8*i:])
			_, borrow = bits.Sub64(x[i], modulus[i], borrow)
		}
		if borrow == 0 {
			c.Fail("coordinate out of range")
		}
	}
}

// modulus is that of the coordinates, the lowest word first.
var modulus = [fp.Limbs]uint64{0x3c208c16d87cfd47, 0x97816a916871ca8d, 0xb85045b68181585d, 0x30644e72e131a029}

func (c *C) coordinate(x *fp.Element) {
	if !c.decoding {
		b := x.Bytes()
		c.buf = append(c.buf, b[:]...)
	} else if b := c.take(fp.Bytes); b != nil && x.SetBytesCanonical(b) != nil {
		c.Fail("coordinate out of range")
	}
}

const (
	// maxPrealloc bounds what a length alone can make a decoder allocate.
	maxPrealloc = 1024
	// An element of one byte may take dozens in memory. So all that is decoded
	// from an input may take maxGrowth times its size, and spareBytes more.
	maxGrowth  = 4
	spareBytes = 32 << 20
	// joinedBytes is how much room BytesAfter takes at a time.
	joinedBytes = 4 << 10
)

// reserve reports whether there is room for n values of type T, and takes it.
func reserve[T any](c *C, n uint64) bool {
	bytes := n * uint64(reflect.TypeFor[T]().Size())
	if bytes > c.roomBytes {
		c.Fail("too many items for the size of the input")
		return false
	}
	c.roomBytes -= bytes
	return true
}

// Each walks a list, calling walk for each element. An element must take at
// least one byte.
func Each[T any](c *C, list *[]T, walk func(*C, *T)) {
	n := uint64(len(*list))
	Uint(c, &n)
	if !c.decoding {
		for i := range *list {
			walk(c, &(*list)[i])
		}
		return
	}
	if n > uint64(len(c.buf)) {
		c.Fail("list longer than its input")
		return
	}
	if !reserve[T](c, n) {
		return
	}
	// A list that takes no more memory than twice what is left of its input needs no caution.
	first := int(min(n, max(maxPrealloc, uint64(2*len(c.buf))/max(1, uint64(reflect.TypeFor[T]().Size())))))
	*list = slices.Grow(*list, first)
	for i := 0; i < int(n) && c.err == nil; i++ {
		if i == first { // The list is real, and growing by quarters would copy it five times.
			*list = slices.Grow(*list, int(n)-i)
		}
		var zero T
		*list = append(*list, zero)
		walk(c, &(*list)[i])
	}
}

type walkerPointer[T any] interface {
	*T
	Walker
}

// List walks a list of Walkers.
func List[T any, P walkerPointer[T]](c *C, list *[]T) {
	Each(c, list, func(c *C, v *T) { P(v).Walk(c) })
}

// Optional walks a pointer that may be nil.
func Optional[T any, P walkerPointer[T]](c *C, v **T) {
	present := *v != nil
	c.Bool(&present)
	if !present || c.decoding && !reserve[T](c, 1) {
		return
	}
	if c.decoding {
		*v = new(T)
	}
	P(*v).Walk(c)
}

// Hashes walks a list of 32-byte strings.
func Hashes[H ~[32]byte](c *C, list *[]H) {
	Each(c, list, func(c *C, h *H) { c.Fixed((*h)[:]) })
}
