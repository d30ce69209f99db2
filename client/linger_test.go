package client

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestLingerTakesOnlyTheTimeThatIsSpare(t *testing.T) {
	const ms = time.Millisecond
	var l linger
	for _, test := range []struct{ slowest, least, most time.Duration }{
		{2200 * ms, 350 * ms, maxLinger},
		{2600 * ms, 170 * ms, 350 * ms},
		{2900 * ms, freeLinger, freeLinger},
	} {
		random := rand.New(rand.NewPCG(1, 2))
		for range 50_000 {
			l.observe(test.slowest - time.Duration(random.Int64N(int64(2*time.Second))))
		}
		if got := l.among(3000); got < test.least || got > test.most {
			t.Errorf("with flights of up to %v: got %v, want %v to %v", test.slowest, got, test.least, test.most)
		}
		if got := l.among(16); got != minLinger {
			t.Errorf("among few nodes: got %v, want %v", got, minLinger)
		}
	}
}
