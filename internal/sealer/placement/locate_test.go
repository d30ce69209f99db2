package placement

import (
	"strings"
	"testing"
)

func TestANewProcessJoinsItsMachinesDomainAndSite(t *testing.T) {
	settled := []Location{
		{"moved", "old-name", "east"}, {"2001:db8::1", "rack", "west"}, {"localhost", "trial", "east"},
		{"dev", "node-1", "east"}, {"dev", "node-2", "east"},
	}
	expected := []Location{{"soon", "", ""}, {"soon", "shelf", "north"}, {"moved", "mistaken", "north"}}
	for given, want := range map[Location]Location{
		{"moved", "", ""}:              {"moved", "old-name", "east"},
		{"MOVED.", "", ""}:             {"MOVED.", "old-name", "east"},
		{"2001:DB8::1", "", ""}:        {"2001:DB8::1", "rack", "west"},
		{"new", "rack", ""}:            {"new", "rack", "west"},
		{"new", "", "south"}:           {"new", "new", "south"},
		{"soon", "", ""}:               {"soon", "shelf", "north"},
		{"soon", "amended", "east"}:    {"soon", "amended", "east"},
		{"dev", "", "east"}:            {"dev", "dev", "east"},
		{"localhost", "other", "west"}: {"localhost", "other", "west"},
	} {
		if got, err := Locate(given, settled, expected); got != want || err != nil {
			t.Errorf("%v: got %v and %v, want %v", given, got, err, want)
		}
	}
	for given, want := range map[Location]string{
		{"moved", "own", "east"}: "cannot also be in",
		{"moved", "", "west"}:    "two sites",
		{"new", "rack", "east"}:  "two sites",
		{"new", "", ""}:          "name the site",
	} {
		if got, err := Locate(given, settled, expected); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v: got %v and %v, want an error with %q", given, got, err, want)
		}
	}
	for _, only := range []string{"", "east"} {
		if got, err := Locate(Location{Host: "new"}, []Location{{"old", "old", only}}, nil); got.Site != only || err != nil {
			t.Errorf("got %v and %v, want the only site, %q", got, err, only)
		}
	}
}

func TestAnAddressIsOneHostInEverySpelling(t *testing.T) {
	for _, pair := range [][2]string{{"192.0.2.3", "::ffff:192.0.2.3"}, {"2001:db8::1", "2001:DB8:0:0:0:0:0:01"}} {
		if !SameHost(pair[0], pair[1]) || SameHost(pair[1], "192.0.2.4") {
			t.Errorf("%s and %s are one host, and no other", pair[0], pair[1])
		}
	}
}
