package daemon

import "testing"

func TestOnlyARareCollectionThatIsNearIsBroughtForward(t *testing.T) {
	for name, test := range map[string]struct {
		now  heap
		want bool
	}{
		"far off":             {heap{allocated: 100, used: 1500, live: 1000, goal: 2000}, false},
		"within two epochs":   {heap{allocated: 100, used: 1850, live: 1000, goal: 2000}, true},
		"nothing is written":  {heap{allocated: 0, used: 1990, live: 1000, goal: 2000}, false},
		"one every few seals": {heap{allocated: 100, used: 1150, live: 1000, goal: 1300}, false},
	} {
		if got := test.now.collectsSoon(heap{}); got != test.want {
			t.Errorf("%s: got %v, want %v", name, got, test.want)
		}
	}
}
