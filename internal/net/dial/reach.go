package dial

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// This file keeps a client from being sent into its own network by servers that nobody trusts. js/src/reach.ts has the same rules.

// A Kind is a kind of address that is not public.
type Kind uint32

// The kinds. A public address has none.
const (
	Private Kind = 1 << iota
	Loopback
	LinkLocal
)

var kindNames = map[Kind]string{Private: "private", Loopback: "loopback", LinkLocal: "link-local"}

func (k Kind) String() string { return kindNames[k] }

// ParseKind reverses Kind.String.
func ParseKind(name string) (Kind, error) {
	for kind, known := range kindNames {
		if name == known {
			return kind, nil
		}
	}
	return 0, fmt.Errorf("%.40q is not private, loopback or link-local", name)
}

var (
	// Carriers, clouds and overlay networks use these as private ranges.
	alsoPrivate = []netip.Prefix{
		netip.MustParsePrefix("100.64.0.0/10"), netip.MustParsePrefix("192.0.0.0/24"), netip.MustParsePrefix("198.18.0.0/15"),
		netip.MustParsePrefix("240.0.0.0/4"), netip.MustParsePrefix("fec0::/10"), netip.MustParsePrefix("64:ff9b:1::/48"),
	}
	// A connection to one of these may reach the machine itself.
	thisHost = netip.MustParsePrefix("0.0.0.0/8")
	// A gateway passes these on to the IPv4 address in their last bytes.
	translated = netip.MustParsePrefix("64:ff9b::/96")
)

// KindOf returns zero for a public address.
func KindOf(ip netip.Addr) Kind {
	if ip = ip.WithZone("").Unmap(); translated.Contains(ip) {
		ip = netip.AddrFrom4([4]byte(ip.AsSlice()[12:]))
	}
	switch {
	case ip.IsLoopback(), ip.IsUnspecified(), thisHost.Contains(ip):
		return Loopback
	case ip.IsLinkLocalUnicast(), ip.IsMulticast():
		return LinkLocal
	case ip.IsPrivate(), slices.ContainsFunc(alsoPrivate, func(p netip.Prefix) bool { return p.Contains(ip) }):
		return Private
	}
	return 0
}

// A Guard returns an error if an address must not be dialled. A nil one allows all.
type Guard func(ctx context.Context, ip netip.Addr) error

// Before returns a connector that asks g first. That sees the very address that is dialled, so a name cannot change in between.
func (g Guard) Before(connect Connector) Connector {
	if g == nil {
		return connect
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		host, _, _ := net.SplitHostPort(address)
		ip, err := netip.ParseAddr(host)
		if err != nil {
			ip = netip.IPv4Unspecified() // An empty host stands for this machine.
		}
		if err := g(ctx, ip); err != nil {
			return nil, err
		}
		return connect(ctx, network, address)
	}
}

// CheckProxied asks g about a host, with or without a port, that a proxy is to dial. A name that does
// not resolve here is left to the proxy, since some networks have no other resolver.
func (g Guard) CheckProxied(ctx context.Context, address string) error {
	if g == nil {
		return nil
	}
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		host = address
	}
	for _, ip := range addressesOf(ctx, host, lookUpAddresses) {
		if err := g(ctx, ip); err != nil {
			return err
		}
	}
	return nil
}

// A Reach allows public addresses, and those of the same kind as some that are trusted. It is safe
// for concurrent use, once the calls of Trust have been made.
type Reach struct {
	// LookUp, unless nil, stands in for the system's resolver.
	LookUp func(ctx context.Context, host string) []netip.Addr

	kinds atomic.Uint32
	names []string // that are trusted

	mu        sync.Mutex
	lookedUp  chan struct{} // closed when the last lookup of the names has ended
	lookUpDue time.Time
}

// relookGap is the least time between two lookups of the trusted names.
const relookGap = 5 * time.Second

// Allow adds a kind.
func (r *Reach) Allow(kind Kind) { r.kinds.Or(uint32(kind)) }

// Trust adds the kinds of a host's addresses. A name is looked up only when some address needs it.
func (r *Reach) Trust(host string) {
	if ip, err := netip.ParseAddr(host); err == nil {
		r.Allow(KindOf(ip))
	} else {
		r.names = append(r.names, host)
	}
}

// ownName is what a machine's own name resolves to on Debian and Ubuntu. It leads to no server that listens
// only on 127.0.0.1, and so to no more than the machine's private address does.
var ownName = netip.MustParseAddr("127.0.1.1")

func (r *Reach) allows(ip netip.Addr) bool {
	kinds, kind := Kind(r.kinds.Load()), KindOf(ip)
	return kinds&kind == kind || ip.Unmap() == ownName && kinds&Private != 0
}

// Check is a Guard.
func (r *Reach) Check(ctx context.Context, ip netip.Addr) error {
	if r.allows(ip) {
		return nil
	}
	// One name's answer is enough, though another may never get one.
	const pollGap = 5 * time.Millisecond
	for ended, over := r.lookUpNames(), false; !over && !r.allows(ip); {
		select {
		case <-ended:
			over = true
		case <-time.After(pollGap):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if r.allows(ip) {
		return nil
	}
	return fmt.Errorf("%v is a %v address and no seed has one, so it is not asked; the config's allow_addresses can allow it", ip, KindOf(ip))
}

// lookUpNames starts or joins a lookup of the trusted names, and returns what is closed at its end.
func (r *Reach) lookUpNames() <-chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Now().Before(r.lookUpDue) {
		return r.lookedUp
	}
	ended, find := make(chan struct{}), r.LookUp
	if r.lookedUp, r.lookUpDue = ended, time.Now().Add(relookGap); find == nil {
		find = addressesToDial
	}
	go func() {
		defer close(ended)
		var all sync.WaitGroup
		for _, name := range r.names {
			all.Go(func() {
				for _, ip := range find(context.Background(), name) {
					r.Allow(KindOf(ip))
				}
			})
		}
		all.Wait()
	}()
	return ended
}

func addressesOf(ctx context.Context, host string, find func(context.Context, string) []netip.Addr) []netip.Addr {
	if ip, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{ip}
	}
	return find(ctx, host)
}

// lookUpAddresses returns the last answer if the lookup fails, which may be none.
func lookUpAddresses(ctx context.Context, host string) []netip.Addr {
	select {
	case <-lookUp(nil, host).done:
		return parse(LastAnswer(host))
	case <-ctx.Done():
		return nil
	}
}

// addressesToDial is lookUpAddresses, but like a dial it takes the last answer once the lookup is overdue.
func addressesToDial(ctx context.Context, host string) []netip.Addr {
	l := lookUp(nil, host)
	if old := l.standIn(ctx); len(old) > 0 {
		return parse(old)
	}
	select {
	case <-l.done:
		return parse(l.ips)
	case <-ctx.Done():
		return nil
	}
}

func parse(addresses []string) (ips []netip.Addr) {
	for _, text := range addresses {
		if ip, err := netip.ParseAddr(text); err == nil {
			ips = append(ips, ip)
		}
	}
	return ips
}
