package epoll

import (
	"testing"
	"time"
)

func TestATimerEndsAndNeverEarly(t *testing.T) {
	timer, err := NewTimer()
	if err != nil {
		t.Fatal(err)
	}
	setTwiceAndWait := func(d time.Duration) {
		timer.Set(0)
		timer.Set(d)
		time.Sleep(time.Millisecond)
		if err := timer.Wait(); err != nil {
			t.Error(err)
		}
	}
	for _, sleep := range []func(time.Duration){timer.Sleep, setTwiceAndWait} {
		for _, d := range []time.Duration{0, time.Microsecond, 5 * time.Millisecond, time.Millisecond} {
			began := time.Now()
			if sleep(d); time.Since(began) < d {
				t.Errorf("a wait of %v took %v", d, time.Since(began))
			}
		}
	}
	go timer.Close()
	if timer.Sleep(time.Hour); timer.Wait() == nil {
		t.Error("a closed timer was waited for")
	}
}
