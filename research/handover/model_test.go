package handover

import (
	"flag"
	"strings"
	"testing"
)

var seals = flag.Int("seals", 1, "how many epochs the clusters seal among them")

func TestTheRulesKeepEveryPromise(t *testing.T) {
	for name, l := range map[string]Limits{
		"no recovery keys":      {Changes: 2, Restores: 1},
		"changes of keys":       {Changes: 2, Restores: 1, Appointed: true},
		"two restores":          {Restores: 2, Appointed: true},
		"both":                  {Changes: 1, Restores: 2, Appointed: true},
		"the bucket forgets":    {Restores: 2, Appointed: true, BucketForgets: true},
		"the keys are put back": {Restores: 2, Appointed: true, KeysCopied: true},
	} {
		l.Seals = *seals
		worlds, broken, trace := Explore(l, None)
		if t.Logf("%s: %d worlds", name, worlds); broken != "" {
			t.Errorf("%s: %s: %s", name, broken, strings.Join(trace, "; "))
		}
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	const twoRoots, takeover, hidden, behind = "an epoch has two roots", "a stranger takes the registry over", "a loss is hidden", "a reader is left behind"
	usual := Limits{Seals: 2, Changes: 1, Restores: 2, Appointed: true}
	forgets, copied, plain := usual, usual, usual
	forgets.BucketForgets, copied.KeysCopied, plain.Changes = true, true, 0
	both := forgets
	both.KeysCopied = true
	for _, c := range []struct {
		flaw   Flaw
		limits Limits
		want   string
	}{
		{NoJump, plain, twoRoots}, {NoBoundary, plain, twoRoots}, {NoNote, forgets, twoRoots}, {NoClaim, copied, twoRoots}, {EarlyRelease, copied, twoRoots},
		{AnyAppointer, usual, takeover}, {UnboundChain, usual, takeover}, {QuietRotation, usual, takeover}, {OneKey, usual, takeover},
		{ForsakesLinks, usual, takeover}, {SelfAppointedKeys, Limits{}, takeover},
		{SilentLoss, plain, hidden}, {NoProofAtBase, plain, hidden}, {UnsignedBase, plain, hidden},
		{NoFloor, plain, "a reader goes back to an earlier log"}, {RefusesPastBase, plain, behind}, {ForgetsAttempts, plain, behind}, {NamedByNewLog, plain, behind},
		{None, both, twoRoots}, // This is the stated limit.
	} {
		_, broken, trace := Explore(c.limits, c.flaw)
		if t.Logf("%s -> %s: %s", c.flaw, broken, strings.Join(trace, "; ")); broken != c.want {
			t.Errorf("%q: got %q, want %q", c.flaw, broken, c.want)
		}
	}
}
