package registry

import (
	"fmt"
	"strings"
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

func TestAListOfMachinesPutsAHostInOneDomain(t *testing.T) {
	const others = "host,domain,site,port,sealers\na,,east,,1\nb,,west,,\n"
	for lines, want := range map[string]string{
		"c,rack,north,,\nc,,,7500,":    "",
		"c,,,,\nC,rack,north,7500,":    "",
		"c,,north,,\nC,,north,7500,":   "",
		"c,x,north,,\nc,y,north,7500,": "cannot also be in",
		"c,,north,,\nC,,north,,":       "ports that overlap",
		"c,,north,,\nd,,,,":            "name the site",
	} {
		spec := DefaultSpec()
		var err error
		if spec.Machines, err = ParseMachines(strings.NewReader(others+lines+"\n"), Machine{Port: DefaultPort, Nodes: 1}); err != nil {
			t.Fatal(err)
		}
		p, err := spec.plan()
		if want != "" || err != nil {
			if want == "" || err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("%q: got %v, want %q", lines, err, want)
			}
		} else if a, b := p.genesis.Nodes[2], p.genesis.Nodes[3]; a.Domain != b.Domain || a.Site != "north" || b.Site != "north" {
			t.Errorf("%q: one host is in %q of %q, and in %q of %q", lines, a.Domain, a.Site, b.Domain, b.Site)
		}
	}
}

func TestAnAddressHasOneSpelling(t *testing.T) {
	for host, valid := range map[string]bool{
		"10.0.0.4": true, "::ffff:10.0.0.4": true, "node4": true, "4.example.org.": true, "10-0-0-4": true, "0xide": true,
		"10.4": false, "10.0.0.04": false, "010.000.000.004": false, "10.0.0.4.": false, "10.0.0.4..": false, "167772164": false, "0XA000004": false, "10.0.0.256": false,
	} {
		spec := DefaultSpec()
		spec.Machines = []Machine{{Host: "a", Port: DefaultPort, Nodes: 1, Sealers: 1}, {Host: "b", Port: DefaultPort, Nodes: 1}, {Host: host, Port: DefaultPort, Nodes: 1}}
		_, moved := Moved(wire.PeerInfo{}, host)
		if err := spec.Validate(); (err == nil) != valid || (moved == nil) != valid {
			t.Errorf("%s: a new registry says %v, and a move %v", host, err, moved)
		}
	}
}
