// Package dial opens connections to hosts that may have names.
//
// The Timeout of a net.Dialer covers a name's lookup and all of its addresses. One that is short enough to give up
// a dead machine soon ends before the resolver has turned to its second server, or the dialer to the second address.
package dial

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// addressGap is how long an address may be silent before the next is tried beside it.
	addressGap = 200 * time.Millisecond
	// slowLookup is how long a lookup may take before the name's last addresses are tried beside it.
	slowLookup = 100 * time.Millisecond
	maxNames   = 1 << 14
)

// A Dialer is a net.Dialer whose Timeout bounds each handshake by itself.
// Only the context and the system's resolver bound the wait for a lookup.
type Dialer net.Dialer

// DialContext returns a connection to the first of the host's addresses that accepts one.
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, _ := net.SplitHostPort(address) // A net.Dialer reports the error.
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return (*net.Dialer)(d).DialContext(ctx, network, address)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		untried, answers = lookUp(d.Resolver, host)
		tried            = map[string]bool{}
		next             = time.After(slowLookup)
		attempts         = make(chan attempt)
		running          int
		failure          error
	)
	for answers != nil || running > 0 {
		select {
		case a := <-answers:
			untried, answers = a.addresses, nil
			if a.err != nil {
				failure = &net.OpError{Op: "dial", Net: network, Err: a.err}
			}
		case a := <-attempts:
			if a.err == nil {
				return a.conn, nil
			}
			running, failure = running-1, cmp.Or(failure, a.err)
		case <-next:
		case <-ctx.Done():
			return nil, &net.OpError{Op: "dial", Net: network, Err: ctx.Err()}
		}
		if i := slices.IndexFunc(untried, func(ip string) bool { return !tried[ip] }); i >= 0 {
			go d.try(ctx, network, net.JoinHostPort(untried[i], port), attempts)
			tried[untried[i]] = true
			untried, running, next = untried[i+1:], running+1, time.After(addressGap)
		}
	}
	return nil, cmp.Or[error](failure, &net.AddrError{Err: "no address", Addr: host})
}

// DialTLS is DialContext and then a handshake of TLS. The server's name is the host's, unless config has one.
func (d *Dialer) DialTLS(ctx context.Context, address string, config *tls.Config) (net.Conn, error) {
	raw, err := d.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(address) // It has been dialled.
	}
	if d.Timeout != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, d.Timeout)
		defer cancel()
	}
	conn := tls.Client(raw, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		raw.Close()
		return nil, err
	}
	return conn, nil
}

type attempt struct {
	conn net.Conn
	err  error
}

func (d *Dialer) try(ctx context.Context, network, address string, attempts chan<- attempt) {
	conn, err := (*net.Dialer)(d).DialContext(ctx, network, address)
	select {
	case attempts <- attempt{conn, err}:
	case <-ctx.Done():
		if err == nil {
			conn.Close()
		}
	}
}

type answer struct {
	addresses []string
	err       error
}

// found has what the last lookup of each name gave.
var found = struct {
	sync.Mutex
	addresses map[string][]string
}{addresses: map[string][]string{}}

// lookUp starts a lookup, which the resolver shares among those who want it, and returns what the last one gave.
// A lookup outlasts its dial, so a caller who has less time than lookups take gets through on a later try.
func lookUp(resolver *net.Resolver, host string) (last []string, _ <-chan answer) {
	answers := make(chan answer, 1)
	go func() {
		ips, err := cmp.Or(resolver, net.DefaultResolver).LookupIPAddr(context.Background(), host)
		addresses := inOrder(ips)
		found.Lock()
		defer found.Unlock()
		if len(found.addresses) >= maxNames {
			clear(found.addresses)
		}
		found.addresses[host] = addresses
		answers <- answer{addresses, err}
	}()
	found.Lock()
	defer found.Unlock()
	return found.addresses[host], answers
}

// inOrder gives the second place to the other family, since all of IPv6 or IPv4 may be silent.
func inOrder(ips []net.IPAddr) (addresses []string) {
	for _, ip := range ips {
		addresses = append(addresses, ip.String())
	}
	if i := slices.IndexFunc(ips, func(ip net.IPAddr) bool { return len(ip.IP.To4()) != len(ips[0].IP.To4()) }); i > 1 {
		addresses[1], addresses[i] = addresses[i], addresses[1]
	}
	return addresses
}
