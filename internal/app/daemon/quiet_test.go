package daemon

import (
	"testing"
	"time"
)

func TestAProcessIsQuietByItsOwnTimeAlone(t *testing.T) {
	var now, used time.Duration
	m := newQuietMeter(1, func() time.Duration { return now }, func() time.Duration { return used })
	for _, step := range []struct {
		what      string
		took, cpu time.Duration
		want      bool
	}{
		{"a light load", time.Minute, time.Second, true},
		{"a little work that waited long for a core", 3 * time.Second, 20 * time.Millisecond, true},
		{"a short burst", 200 * time.Millisecond, 200 * time.Millisecond, true},
		{"a long one", time.Minute, time.Minute, false},
		{"a second of rest", time.Second, 0, false},
		{"ten more", 10 * time.Second, 0, true},
	} {
		if now, used = now+step.took, used+step.cpu; m.quiet() != step.want {
			t.Errorf("after %s it is quiet: %v", step.what, !step.want)
		}
	}
	if newQuietMeter(2, nil, nil).quiet() {
		t.Error("a process with two cores is quiet")
	}
}
