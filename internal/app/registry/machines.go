package registry

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/placement"
	"github.com/shardroot/shardroot/internal/tools/importer"
)

// DefaultPort is the first port of a machine unless another is chosen.
const DefaultPort = 7400

// A node listens on three ports in a row: public reads, publishers and peers.
// A sealer has the first and the last of these.
const (
	nodePorts   = 3
	sealerPorts = 2
)

// A Machine is one host and the processes that it runs.
type Machine struct {
	Host    string `json:"host"` // its name or address, as peers and clients reach it
	Port    int    `json:"port"` // the first of its ports
	Nodes   int    `json:"nodes"`
	Sealers int    `json:"sealers"`
	Site    string `json:"site,omitempty"`
	Domain  string `json:"domain,omitempty"` // the failure domain, if not the machine itself
}

// Ports returns how many ports the machine uses, from Port up.
func (m Machine) Ports() int { return m.Nodes*nodePorts + m.Sealers*sealerPorts }

var validHostName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,252}$`)

// endsInNumber matches what browsers and the C library read as an IPv4 address, as they do 10.4 and 10.0.0.04. Go reads it as a name.
var endsInNumber = regexp.MustCompile(`(?i)(^|\.)([0-9]+|0x[0-9a-f]*)\.*$`)

func (m Machine) validate() error {
	switch {
	case net.ParseIP(m.Host) == nil && !validHostName.MatchString(m.Host):
		return fmt.Errorf("%q is not a host name or an IP address", m.Host)
	case net.ParseIP(m.Host) == nil && endsInNumber.MatchString(m.Host):
		return fmt.Errorf("%q is not a host name or an IP address: write an address as four numbers up to 255, with no leading zeros", m.Host)
	case m.Nodes < 0 || m.Sealers < 0 || m.Nodes+m.Sealers == 0:
		return fmt.Errorf("%s would run %d nodes and %d sealers", m.Host, m.Nodes, m.Sealers)
	case m.Port < 1 || max(m.Port, m.Nodes, m.Sealers) > math.MaxUint16 || m.Port+m.Ports()-1 > math.MaxUint16:
		return fmt.Errorf("%s has no room for %d nodes and %d sealers from port %d", m.Host, m.Nodes, m.Sealers, m.Port)
	}
	return nil
}

// Moved returns p as it is on another host, with the same ports.
func Moved(p wire.PeerInfo, host string) (wire.PeerInfo, error) {
	if err := (Machine{Host: host, Port: DefaultPort, Nodes: 1}).validate(); err != nil {
		return p, err
	}
	for scheme, address := range map[string]*string{"": &p.Addr, "http://": &p.URL, "https://": &p.WriteURL} {
		if _, port, err := net.SplitHostPort(strings.TrimPrefix(*address, scheme)); err == nil {
			*address = scheme + net.JoinHostPort(host, port)
		}
	}
	return p, nil
}

// peers returns the machine's processes, given how many of each kind earlier machines have.
func (m Machine) peers(nodesBefore, sealersBefore int, domainPerProcess bool) []wire.PeerInfo {
	port := m.Port - 1
	nextAddr := func() string {
		port++
		return net.JoinHostPort(m.Host, strconv.Itoa(port))
	}
	peers := make([]wire.PeerInfo, m.Nodes+m.Sealers)
	for i := range peers {
		p := wire.PeerInfo{URL: "http://" + nextAddr(), Domain: m.Domain, Site: m.Site}
		if i < m.Nodes {
			p.ID, p.WriteURL = wire.Node(nodesBefore+i+1), "https://"+nextAddr()
		} else {
			p.ID = wire.Sealer(sealersBefore + i - m.Nodes + 1)
		}
		p.Addr = nextAddr()
		if domainPerProcess {
			p.Domain = p.ID.String()
		}
		peers[i] = p
	}
	return peers
}

// located returns the machines with their failure domains and sites filled in.
func located(machines []Machine) ([]Machine, error) {
	machines = slices.Clone(machines)
	var listed, settled []placement.Location
	for _, m := range machines {
		listed = append(listed, placement.Location{Host: m.Host, Domain: m.Domain, Site: m.Site})
	}
	for i, asked := range listed {
		l, err := placement.Locate(asked, settled, listed)
		if err != nil {
			return nil, err
		}
		machines[i].Domain, machines[i].Site, settled = l.Domain, l.Site, append(settled, l)
	}
	return machines, placement.CheckSpellings(nil, settled)
}

// Places returns how many failure domains and sites the machines are in.
func (s *Spec) Places() (domains, sites int, _ error) {
	machines, err := located(s.Machines)
	inDomain, inSite := map[string]bool{}, map[string]bool{}
	for _, m := range machines {
		inDomain[m.Domain], inSite[m.Site] = true, true
	}
	return len(inDomain), len(inSite), err
}

// SpreadSealers gives one sealer each to count machines, taking sites in turn, and within them domains.
func SpreadSealers(machines []Machine, count int) error {
	if count > len(machines) {
		return fmt.Errorf("%d sealers need as many machines, and there are %d", count, len(machines))
	}
	places, err := located(machines)
	if err != nil {
		return err
	}
	inSite, inDomain := map[string]int{}, map[string]int{}
	emptier := func(a, b Machine) bool {
		return cmp.Or(cmp.Compare(inSite[a.Site], inSite[b.Site]), cmp.Compare(inDomain[a.Domain], inDomain[b.Domain])) < 0
	}
	for range count {
		best := -1
		for i, m := range machines {
			if m.Sealers == 0 && (best < 0 || emptier(places[i], places[best])) {
				best = i
			}
		}
		machines[best].Sealers = 1
		inSite[places[best].Site]++
		inDomain[places[best].Domain]++
	}
	return nil
}

// ParseMachines reads a list of machines as CSV. The header names some of the
// columns below, host among them, and a missing or empty cell takes the default.
//
//	host,nodes,sealers,site,domain,port
//	10.0.0.1,3,1,east,rack-1,7400
func ParseMachines(r io.Reader, defaults Machine) ([]Machine, error) {
	table, err := importer.OpenTable(r, "host")
	if err != nil {
		return nil, err
	}
	var machines []Machine
	for {
		cells, line, err := table.Next(len(table.Header))
		switch {
		case errors.Is(err, io.EOF) && len(machines) == 0:
			return nil, errors.New("want a line for each machine under the header")
		case errors.Is(err, io.EOF):
			return machines, nil
		case errors.Is(err, importer.ErrRepeatedHeader):
			continue
		case err != nil:
			return nil, err
		}
		m := defaults
		for i, cell := range cells {
			if err := m.set(table.Header[i], strings.TrimSpace(cell)); err != nil {
				return nil, fmt.Errorf("line %d: %w", line, err)
			}
		}
		machines = append(machines, m)
	}
}

func (m *Machine) set(column, cell string) (err error) {
	text := map[string]*string{"host": &m.Host, "site": &m.Site, "domain": &m.Domain}[column]
	number := map[string]*int{"nodes": &m.Nodes, "sealers": &m.Sealers, "port": &m.Port}[column]
	switch {
	case column == "" && cell == "":
	case text == nil && number == nil:
		return fmt.Errorf("the header's %q is not host, nodes, sealers, site, domain or port", column)
	case cell == "":
	case text != nil:
		*text = cell
	default:
		if *number, err = strconv.Atoi(cell); err != nil {
			return fmt.Errorf("%s is %q, which is not a number", column, cell)
		}
	}
	return nil
}
