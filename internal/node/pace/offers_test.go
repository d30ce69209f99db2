package pace

import "testing"

func TestAShardIsSlowOnlyWhileItsOffersKeepMissing(t *testing.T) {
	for name, test := range map[string]struct{ rounds, want string }{
		"one miss":             {"x...x...", "x...x..."},
		"two in a row":         {"xx..x", "xxEE..xEE"},
		"all":                  {"xxxx", "xxEExEEEExEEEEEEEE"},
		"every other":          {"x.x.x", "x.x.xEE"},
		"one long after those": {"xx....x.", "xxEE....x."},
	} {
		var o Offers
		var got []byte
		for rounds, epoch := test.rounds, uint64(0); rounds != "" || o.Slow(epoch); epoch++ {
			if o.Slow(epoch) {
				got = append(got, 'E')
				continue
			}
			o.Sealed(epoch+1, rounds[0] == '.')
			got, rounds = append(got, rounds[0]), rounds[1:]
		}
		if string(got) != test.want {
			t.Errorf("%s: got %s, want %s", name, got, test.want)
		}
	}
}
