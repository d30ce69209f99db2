package wire_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestBackPassesSoManyRegularSeals(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		var list wire.Interims
		for epoch := uint64(1); epoch < 40; epoch++ {
			if r.IntN(2) == 0 {
				list = append(list, epoch)
			}
		}
		epoch, seals := r.Uint64N(45), r.Uint64N(30)
		want := epoch
		for left := seals; want > 0 && (left > 0 || slices.Contains(list, want)); want-- {
			if !slices.Contains(list, want) {
				left--
			}
		}
		if got := list.Back(epoch, seals); got != want {
			t.Fatalf("%d seals before epoch %d with %v: got %d, want %d", seals, epoch, list, got, want)
		}
		m, err := wire.Decode(wire.Append(nil, &wire.Notice{Interims: list}))
		if err != nil || !slices.Equal(m.(*wire.Notice).Interims, list) {
			t.Fatalf("%v came through a notice as %+v, %v", list, m, err)
		}
	}
}

func TestABusyRegistrysOffbeatsTakeAFewBytesOfANotice(t *testing.T) {
	var n wire.Notice
	idle := len(wire.Append(nil, &n))
	for beat := range uint64(76) {
		n.Interims = append(n.Interims, 1<<24+2*beat)
	}
	if got := len(wire.Append(nil, &n)) - idle; got > 8 {
		t.Errorf("they take %d bytes", got)
	}
}
