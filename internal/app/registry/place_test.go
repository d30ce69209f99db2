package registry

import (
	"fmt"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestSealersAreSpreadOverDomains(t *testing.T) {
	var machines []Machine
	for i := range 9 {
		machines = append(machines, Machine{Host: fmt.Sprint("host", i), Domain: fmt.Sprint("rack", i/3)})
	}
	if err := SpreadSealers(machines, 5); err != nil {
		t.Fatal(err)
	}
	var inRack [3]int
	for i, m := range machines {
		inRack[i/3] += m.Sealers
	}
	if want := [3]int{2, 2, 1}; inRack != want {
		t.Errorf("the racks have %v sealers, want %v", inRack, want)
	}
}

func TestANewProcessJoinsItsMachinesDomainAndSite(t *testing.T) {
	peers := []wire.PeerInfo{
		{Addr: "moved:7402", Domain: "old-name", Site: "east"}, {Addr: "racked:7402", Domain: "rack", Site: "west"},
		{Addr: "dev:1", Domain: "node-1"}, {Addr: "dev:2", Domain: "node-2"},
	}
	for _, test := range []struct{ given, want Machine }{
		{Machine{Host: "moved"}, Machine{Host: "moved", Domain: "old-name", Site: "east"}},
		{Machine{Host: "MOVED"}, Machine{Host: "MOVED", Domain: "old-name", Site: "east"}},
		{Machine{Host: "new", Domain: "rack"}, Machine{Host: "new", Domain: "rack", Site: "west"}},
		{Machine{Host: "moved", Domain: "own", Site: "north"}, Machine{Host: "moved", Domain: "own", Site: "north"}},
		{Machine{Host: "new"}, Machine{Host: "new"}},
		{Machine{Host: "dev"}, Machine{Host: "dev"}},
	} {
		if got := test.given.Among(peers); got != test.want {
			t.Errorf("%+v: got %+v, want %+v", test.given, got, test.want)
		}
	}
}
