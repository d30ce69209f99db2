package placement

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file decides which failure domain and site a process is in.

// A Location is where a process runs. In one that is asked for, Domain and Site may be left out.
type Location struct{ Host, Domain, Site string }

// LocationOf returns where p runs.
func LocationOf(p wire.PeerInfo) Location {
	host, _ := splitAddress(p.Addr)
	return Location{host, p.Domain, p.Site}
}

func splitAddress(addr string) (host, port string) {
	i := max(0, strings.LastIndex(addr, ":"))
	return strings.Trim(addr[:i], "[]"), addr[i:]
}

// SameAddress reports whether a and b are one port of one host.
func SameAddress(a, b string) bool {
	hostA, portA := splitAddress(a)
	hostB, portB := splitAddress(b)
	return portA == portB && SameHost(hostA, hostB)
}

// SameHost reports whether a and b are one host, however they are spelt.
func SameHost(a, b string) bool {
	if !strings.Contains(a, ":") && !strings.Contains(b, ":") { // A join asks this of every node, several times.
		return a != "" && strings.ToLower(strings.TrimSuffix(a, ".")) == strings.ToLower(strings.TrimSuffix(b, ".")) //nolint:staticcheck // EqualFold folds more.
	}
	return a != "" && PlainHost(a) == PlainHost(b)
}

// PlainHost returns the one spelling of a host by which SameHost compares it.
func PlainHost(host string) string {
	if ip, err := netip.ParseAddr(host); err == nil {
		return ip.Unmap().String()
	}
	return strings.ToLower(strings.TrimSuffix(host, "."))
}

// Locate completes l, or returns why it cannot be beside the settled locations. A host is in one
// domain, and a domain in one site. What l leaves out comes from the settled ones, or else from
// the first of the expected ones that names it, so the order of arrival does not matter.
func Locate(l Location, settled, expected []Location) (Location, error) {
	domain := func(o Location) string { return o.Domain }
	onHost := func(o Location) bool { return SameHost(o.Host, l.Host) }
	switch domains := distinct(settled, domain, onHost); {
	case len(domains) == 0:
		l.Domain = cmp.Or(l.Domain, cmp.Or(distinct(expected, domain, onHost)...), l.Host)
	case len(domains) > 1:
		l.Domain = cmp.Or(l.Domain, l.Host) // It stands in for several machines, and has no domain to give.
	case l.Domain == "":
		l.Domain = cmp.Or(domains[0], l.Host)
	case l.Domain != domains[0] && !isLocalhost(l.Host):
		return l, fmt.Errorf("%s is in the failure domain %q, and cannot also be in %q", l.Host, domains[0], l.Domain)
	}
	var err error
	l.Site, err = siteOf(l, settled, expected)
	return l, err
}

// LocateJoiner is Locate in a running registry. There a domain that is named after l's host may
// be that of a machine which has moved away, and nothing shows whether l is on that machine.
func LocateJoiner(l Location, settled, expected []Location) (Location, error) {
	namesDomain := func(o Location) bool { return SameHost(o.Host, l.Host) && o.Domain != "" }
	namesake := slices.IndexFunc(settled, func(o Location) bool { return SameHost(o.Domain, l.Host) })
	if namesake >= 0 && l.Domain == "" && !slices.ContainsFunc(slices.Concat(settled, expected), namesDomain) {
		return l, fmt.Errorf("%q is the failure domain of the machine that is now at %s: invite with --domain and a new name, "+
			"or with --domain %[1]s if the two may fail together", settled[namesake].Domain, settled[namesake].Host)
	}
	return Locate(l, settled, expected)
}

// DomainBeside returns the domain that l asks for, given that it has found its neighbours on its machine, which
// may have several names. That is the joiner's own word. So it counts only for a host that has no
// domain yet, leads only into a domain that exists, and never overrides the operator's.
func DomainBeside(l Location, neighbours, settled []Location) (string, error) {
	domains := distinct(neighbours, func(o Location) string { return o.Domain }, func(Location) bool { return true })
	switch {
	case len(domains) != 1 || slices.ContainsFunc(settled, func(o Location) bool { return SameHost(o.Host, l.Host) }):
		return l.Domain, nil
	case l.Domain != "" && l.Domain != domains[0] && !isLocalhost(neighbours[0].Host):
		return "", fmt.Errorf("this machine is also %s, which is in the failure domain %q, so it cannot be in %q: invite it without --domain", neighbours[0].Host, domains[0], l.Domain)
	}
	return cmp.Or(l.Domain, domains[0]), nil
}

// CheckMove returns why a process that keeps its domain cannot go from its location to a host, if it cannot. before
// has all the locations as they were when the moves began, and now as they are. As in Locate, a host
// with several domains stands in for several machines, and holds nobody to one.
func CheckMove(l Location, host string, before, now []Location) error {
	domainsOn := func(host string, all []Location) []string {
		return distinct(all, func(o Location) string { return o.Domain }, func(o Location) bool { return SameHost(o.Host, host) })
	}
	if there := domainsOn(host, now); len(there) == 1 && there[0] != l.Domain && len(domainsOn(l.Host, before)) == 1 {
		return fmt.Errorf("%s has a process of the failure domain %q, and cannot also have one of %q: readdress or remove that first", host, there[0], l.Domain)
	}
	return nil
}

// Machine returns the one place of the processes on a host. It reports false if the host stands in for several machines.
func Machine(onHost []Location) (Location, bool) {
	domains := distinct(onHost, func(o Location) string { return o.Domain }, func(Location) bool { return true })
	if len(domains) != 1 || domains[0] == "" || isLocalhost(onHost[0].Host) {
		return Location{}, false
	}
	return onHost[0], true
}

// isLocalhost reports whether host is that of a trial on one machine, whose domains are pretended.
func isLocalhost(host string) bool {
	return slices.Contains([]string{"localhost", "127.0.0.1", "::1"}, PlainHost(host))
}

func siteOf(l Location, settled, expected []Location) (string, error) {
	site := func(o Location) string { return o.Site }
	inDomain := func(o Location) bool {
		return l.Domain != "" && o.Domain == l.Domain || o.Domain == "" && SameHost(o.Host, l.Host)
	}
	if sites := distinct(settled, site, inDomain); len(sites) > 0 {
		if l.Site != "" && !slices.Contains(sites, l.Site) {
			return "", fmt.Errorf("the failure domain %q is in two sites, %q and %q", l.Domain, sites[0], l.Site)
		}
		return cmp.Or(l.Site, sites[0]), nil
	}
	if named := cmp.Or(l.Site, cmp.Or(distinct(expected, site, inDomain)...)); named != "" {
		return named, nil
	}
	// Left without a site, it would be a site of its own.
	named := slices.DeleteFunc(slices.Clone(expected), func(o Location) bool { return o.Site == "" })
	switch sites := distinct(slices.Concat(settled, named), site, func(Location) bool { return true }); {
	case len(sites) == 0 || slices.Contains(sites, ""):
		return "", nil
	case len(sites) == 1:
		return sites[0], nil
	default:
		return "", fmt.Errorf("name the site of %s: one of %q, or a new one", l.Host, sites)
	}
}

// distinct returns, in order, the values that a field has in the locations that match.
func distinct(all []Location, field func(Location) string, match func(Location) bool) (values []string) {
	for _, o := range all {
		if match(o) && !slices.Contains(values, field(o)) {
			values = append(values, field(o))
		}
	}
	return values
}
