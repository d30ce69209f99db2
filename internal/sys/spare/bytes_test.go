package spare

import (
	"testing"
	"time"
	"unsafe"
)

func TestEachSizeHasRoomAndLittleMore(t *testing.T) {
	last, lastNumber := sizeFor(leastBytes)
	for n := leastBytes; n <= mostBytes; n += 1 + n/999 {
		size, number := sizeFor(n)
		if size < n || size > n+n/sizesPerDoubling || (size == last) != (number == lastNumber) || number > lastNumber+1 {
			t.Fatalf("%d bytes get size %d, of %d, after size %d, of %d", n, number, size, lastNumber, last)
		}
		last, lastNumber = size, number
	}
}

func TestBuffersAreLentOnceAndLetGoWhenIdle(t *testing.T) {
	var s stock
	now := time.Now()
	for _, n := range []int{leastBytes, 100_000, mostBytes} {
		b := append(s.take(n), 1)
		s.give(b, now)
		again, other := s.take(n), s.take(n)
		if unsafe.SliceData(again) != &b[0] || len(again) > 0 || unsafe.SliceData(other) == &b[0] {
			t.Errorf("a buffer of %d bytes was not lent again exactly once, and empty", n)
		}
		s.give(b, now)
		now = now.Add(2 * idleTime)
		if s.give(nil, now); unsafe.SliceData(s.take(n)) == &b[0] {
			t.Errorf("an idle buffer of %d bytes was kept", n)
		}
	}
}

func TestALargerBufferTakesThePlaceOfASmallerOne(t *testing.T) {
	var s stock
	now, kept := time.Now(), 0
	for n := leastBytes; n <= mostBytes; n += n / 2 {
		s.give(s.take(n), now)
	}
	for _, idle := range s.bySize {
		kept += len(idle)
	}
	if kept != 1 {
		t.Errorf("one buffer at a time was in use, and %d are kept", kept)
	}
}
