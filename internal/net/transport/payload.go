package transport

import (
	"math/bits"
	"sync"
)

// Messages with batches were a tenth of all that a loaded node allocated. So those of 2 KiB to
// 2 MiB use buffers again, whose sizes are powers of two.
const leastPooledBits, mostPooledBits = 12, 21

var payloads [mostPooledBits + 1]sync.Pool

// poolOf returns the pool whose buffers have room for n bytes and their size, or else nil and n.
func poolOf(n int) (*sync.Pool, int) {
	if i := bits.Len(uint(n - 1)); leastPooledBits <= i && i <= mostPooledBits {
		return &payloads[i], 1 << i
	}
	return nil, n
}

// newPayload returns an empty slice with room for n bytes.
func newPayload(n int) []byte {
	pool, size := poolOf(n)
	if pool != nil {
		if b, ok := pool.Get().(*[]byte); ok {
			return (*b)[:0]
		}
	}
	return make([]byte, 0, size)
}

// recycle takes back a payload that nothing refers to any more.
func recycle(b []byte) {
	if pool, size := poolOf(cap(b)); pool != nil && size == cap(b) {
		pool.Put(new(b))
	}
}
