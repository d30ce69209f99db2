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

// A Trickle fetches some slices a part at a time, between steps of other work.
type Trickle struct {
	slices [][]byte
	done   int
}

// Reset empties t.
func (t *Trickle) Reset() {
	clear(t.slices)
	t.slices, t.done = t.slices[:0], 0
}

// Add puts data at the end of the line.
func (t *Trickle) Add(data []byte) { t.slices = append(t.slices, data[:min(len(data), maxBytes)]) }

// Step fetches the next part, if any. t may be nil.
func (t *Trickle) Step() {
	if t != nil && t.done < len(t.slices) {
		t.step()
	}
}

func (t *Trickle) step() {
	for left := stepBytes; left > 0 && t.done < len(t.slices); t.done++ {
		data := t.slices[t.done]
		if Slice(data[:min(len(data), left)]); len(data) > left {
			t.slices[t.done] = data[left:]
			return
		}
		left -= len(data)
	}
}

// Reach fetches what is left of the first n slices.
func (t *Trickle) Reach(n int) {
	for ; t.done < min(n, len(t.slices)); t.done++ {
		Slice(t.slices[t.done])
	}
}
