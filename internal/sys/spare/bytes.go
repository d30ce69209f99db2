package spare

import (
	"math/bits"
	"slices"
	"sync"
	"time"
)

// This file lends out buffers of any size from one stock. A batch and its multiproof pass through several
// on their way to a backup, all in one part of the epoch, so each takes what the stage before has given back.

const (
	// Buffers of leastBytes to mostBytes are kept, in sizesPerDoubling sizes from each power of two to the next.
	leastBytes, mostBytes = 2 << 10, 4 << 20
	sizeBits              = 2
	sizesPerDoubling      = 1 << sizeBits
	// One that nobody has taken for idleTime is let go. That is a little over two epochs.
	idleTime = 5 * time.Second
)

type stock struct {
	mu sync.Mutex
	// bySize has each size's buffers in the order in which they were given.
	bySize    [24 * sizesPerDoubling][]idleBuffer
	trimmedAt time.Time
}

type idleBuffer struct {
	bytes []byte
	since time.Time
}

var buffers stock

func init() { lists.Store(&buffers, nil) }

// sizeFor returns the least size that has room for n bytes, and its number.
func sizeFor(n int) (sizeBytes, number int) {
	shift := bits.Len(uint(n-1)) - 1 - sizeBits
	units := (n-1)>>shift + 1
	return units << shift, shift*sizesPerDoubling + units
}

// Take returns an empty slice with room for n bytes. It need not be given back.
func Take(n int) []byte { return buffers.take(n) }

// Copy returns a copy of data in a buffer from Take.
func Copy(data []byte) []byte { return append(Take(len(data)), data...) }

// Give takes a slice to whose memory nothing refers any more, up to its capacity.
func Give(b []byte) { buffers.give(b, time.Now()) }

func (s *stock) take(n int) []byte {
	if n < leastBytes || n > mostBytes {
		return make([]byte, 0, n)
	}
	sizeBytes, first := sizeFor(n)
	if b := s.find(first); b != nil {
		return b
	}
	return make([]byte, 0, sizeBytes)
}

// find returns a buffer of the size first, or under twice that. If there is none it lets a
// smaller one go, whose place the new one will take. So the stock has about as many as were ever in use at once.
func (s *stock) find(first int) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	for more := range sizesPerDoubling {
		if b := s.pop(first + more); b != nil {
			return b
		}
	}
	for less := range 2 * sizesPerDoubling {
		if s.pop(first-less) != nil {
			break
		}
	}
	return nil
}

func (s *stock) pop(number int) (b []byte) {
	if idle := s.bySize[number]; len(idle) > 0 {
		b = idle[len(idle)-1].bytes
		s.bySize[number] = slices.Delete(idle, len(idle)-1, len(idle))
	}
	return b
}

func (s *stock) give(b []byte, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if sizeBytes, number := sizeFor(min(max(cap(b), leastBytes), mostBytes)); sizeBytes == cap(b) {
		s.bySize[number] = append(s.bySize[number], idleBuffer{b[:0], now})
	}
	if now.Sub(s.trimmedAt).Abs() < idleTime/4 {
		return
	}
	s.trimmedAt = now
	for i, idle := range s.bySize {
		s.bySize[i] = slices.DeleteFunc(idle, func(b idleBuffer) bool { return now.Sub(b.since) > idleTime })
	}
}

func (s *stock) shed() {
	s.mu.Lock()
	defer s.mu.Unlock()
	clear(s.bySize[:])
}
