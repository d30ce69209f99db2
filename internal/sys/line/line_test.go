package line

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFullLineRefusesAfterItsWaitAndHoldsNoOtherUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		usual, slow := New(8), New(2)
		enter := func(l *Line, wantErr error, wantWait time.Duration) *Permit {
			t.Helper()
			next, began := new(Permit), time.Now()
			if err := next.Enter(l); !errors.Is(err, wantErr) || time.Since(began) != wantWait {
				t.Errorf("got %v after %v, want %v after %v", err, time.Since(began), wantErr, wantWait)
			}
			return next
		}
		first := enter(slow, nil, 0)
		enter(slow, nil, 0)
		enter(slow, ErrBusy, MaxWait).Leave()
		moved := enter(usual, nil, 0)
		time.AfterFunc(MaxWait/2, func() {
			if len(usual.taken) > 0 {
				t.Error("a read that waits in one line keeps its permit in another")
			}
			first.Leave()
			first.Leave()
		})
		if err := moved.Enter(slow); err != nil {
			t.Error(err)
		}
		enter(slow, ErrBusy, MaxWait)
		hasty := NewWithWait(1, time.Millisecond)
		enter(hasty, nil, 0)
		enter(hasty, ErrBusy, time.Millisecond)
	})
}
