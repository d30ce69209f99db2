package api

import (
	"testing"
	"time"
)

func TestOnlyAFollowerOfABusyRegistryGivesALongHeadStart(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct{ waited, age, want time.Duration }{
		"a busy registry":       {1900 * ms, 250 * ms, 100 * ms},
		"a quiet one":           {1900 * ms, 12 * ms, 12 * ms},
		"a root that was known": {32 * ms, 250 * ms, 2 * ms},
		"a root at hand":        {ms / 10, time.Second, 0},
		"a clock that is slow":  {1900 * ms, -time.Hour, 0},
	} {
		if got := headStart(c.waited, c.age); got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
