// Package prefetch brings memory into the processor's cache ahead of its use.
//
// A walk or a search of cold data waits for each line in turn, because each says which
// one is next. Asked for together, the lines arrive side by side. On amd64 the caller does
// not even wait for them, so it can work on one thing while the next is on its way.
package prefetch

import "unsafe"

// maxBytes keeps a long slice from pushing its own start out of the cache.
const maxBytes = 16 << 10

// Slice fetches the start of data, which others may be changing.
func Slice[T any](data []T) {
	if len(data) > 0 {
		lines(unsafe.Pointer(&data[0]), min(uintptr(len(data))*unsafe.Sizeof(data[0]), maxBytes))
	}
}

// Value fetches *p, unless p is nil.
func Value[T any](p *T) {
	if p != nil {
		Slice(unsafe.Slice(p, 1))
	}
}

// stepBytes is about as many lines as a core can have on their way. To ask for more makes it wait.
const stepBytes = 1600

// A Trickle fetches a long slice a part at a time, between steps of other work.
type Trickle struct{ rest []byte }

// Start fetches the first part of data.
func (t *Trickle) Start(data []byte) {
	t.rest = data
	t.Step()
}

// Step fetches the next part, if any.
func (t *Trickle) Step() {
	n := min(len(t.rest), stepBytes)
	Slice(t.rest[:n])
	t.rest = t.rest[n:]
}

// Finish fetches the rest.
func (t *Trickle) Finish() {
	Slice(t.rest)
	t.rest = nil
}
