package store

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// A read may look for a step just before it is committed, and find it missing
// just after. That is no damage, and reporting it would start a needless repair.
func TestAStepCommittedDuringItsReadIsNotDamage(t *testing.T) {
	var duringRead atomic.Pointer[func()]
	s := openStore(t, lockstep{errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			if f := duringRead.Swap(nil); f != nil {
				(*f)()
			}
		}
		return nil
	}))}, testOptions(8, 16))
	first := seal(t, s, s.Empty(0, nil, nil), puts(0, 20, []byte("x")))
	check(t, s.Flush())
	second := apply(t, s, first, puts(20, 30, []byte("y")))

	// The read takes its view of the rows, and then needs the table with the first step.
	duringRead.Store(new(func() { check(t, s.Commit([]Step{{To: second}})) }))
	_, _, err := s.readVersion(0, second.Seq())
	if !s.hasStep(0, second.Seq()) {
		t.Fatal("the commit did not run during the read")
	}
	if errors.Is(err, ErrDamaged) || !errors.Is(err, ErrNotKept) {
		t.Errorf("got %v, want ErrNotKept", err)
	}
	if _, err := s.At(0, second.Seq()); err != nil {
		t.Errorf("asking again gave %v", err)
	}
}

// lockstep keeps the engine from reading in the background.
type lockstep struct{ vfs.FS }

func (lockstep) Lockstep() {}
