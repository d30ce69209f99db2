package placement_test

import (
	"testing"

	"github.com/shardroot/shardroot/internal/sealer/placement"
)

func TestADomainOrSiteHasOneSpelling(t *testing.T) {
	for _, c := range []struct {
		a, b  string
		alike bool
	}{
		{"rack-1", "Rack-1", true}, {"rack-1", "rack 1", true}, {"rack-1", "rack_01", true}, {"rack-1", "rack\u20131", true},
		{"north", "north.", true}, {"north", "ｎｏｒｔｈ", true}, {"north", "nor\u200bth", true}, {"north", "north\u00a0", true},
		{"zürich", "zu\u0308rich", true}, {"zürich", "Zurich", true}, {"straße", "STRASSE", true}, {"rack", "r\u0430ck", true},
		{"rack-1", "rack-1\ufe0f", true}, {"rack-1", "rack-\u31641", true}, {"rack-10", "rack-\u0660\u0661\u0660", true}, {"rack-1", "rack-\u0662", false},
		{"rack-1", "rack-1", false}, {"rack-1", "rack-10", false}, {"rack-0", "rack", false}, {"r1-11", "r11-1", false},
		{"east", "west", false}, {"東京", "大阪", false}, {"か", "が", false}, {"rack-1", "", false},
	} {
		for kind, at := range map[string]func(host, name string) []placement.Location{
			"domains": func(host, name string) []placement.Location { return []placement.Location{{Host: host, Domain: name}} },
			"sites":   func(host, name string) []placement.Location { return []placement.Location{{Host: host, Site: name}} },
		} {
			a, b := at("one", c.a), at("two", c.b)
			listed, invited := placement.CheckSpellings(nil, append(a, b...)), placement.CheckSpellings(a, b)
			if (listed != nil) != c.alike || (invited != nil) != c.alike {
				t.Errorf("the %s %q and %q give %v in one list, and %v one after the other", kind, c.a, c.b, listed, invited)
			}
			// A registry that has both already goes on with either.
			if err := placement.CheckSpellings(append(a, b...), a); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestHostsThatAreTheirOwnDomainsMayReadAlike(t *testing.T) {
	hosts := []placement.Location{{Host: "a-1.example", Domain: "a-1.example"}, {Host: "a1.example", Domain: "a1.example"}}
	if err := placement.CheckSpellings(nil, hosts); err != nil {
		t.Error(err)
	}
	if placement.CheckSpellings(hosts, []placement.Location{{Host: "b", Domain: "A1.example"}}) == nil {
		t.Error("a domain that is meant to be another host's is a new one")
	}
}
