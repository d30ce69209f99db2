//go:build !purego

package curve

import (
	"testing"
	"unsafe"
)

func TestLayoutsThatTheAssemblyAssumes(t *testing.T) {
	const line, element = 64, 5 * 64
	for _, c := range []struct {
		name      string
		got, want uintptr
	}{
		{"size of Point", unsafe.Sizeof(Point{}), line},
		{"size of pair", unsafe.Sizeof(pair(0)), 8},
		{"size of chords", unsafe.Sizeof(chords{}), 8*element + line},
		{"chords.ordinary", unsafe.Offsetof(chords{}.ordinary), 8 * element},
		{"size of accumulator", unsafe.Sizeof(accumulator{}), 4*element + 2*line},
		{"accumulator.started", unsafe.Offsetof(accumulator{}.started), 3 * element},
		{"accumulator.before", unsafe.Offsetof(accumulator{}.before), 3*element + line},
		{"accumulator.finite", unsafe.Offsetof(accumulator{}.finite), 4*element + line},
	} {
		if c.got != c.want {
			t.Errorf("%s: got %d, want %d", c.name, c.got, c.want)
		}
	}
}
