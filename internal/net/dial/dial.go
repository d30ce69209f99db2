// Package dial opens connections to hosts that may have names.
//
// The Timeout of a net.Dialer covers a name's lookup and all of its addresses. One that is short enough to give up
// a dead machine soon ends before the resolver has turned to its second server, or the dialer to the second address.
package dial

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	// addressGap is how long an address may be silent before the next is tried beside it.
	addressGap = 200 * time.Millisecond
	// maxAttempts bounds the sockets that one dial holds.
	maxAttempts  = 3
	maxAnswerAge = 5 * time.Second
)

// A Dialer is a net.Dialer whose Timeout bounds each handshake by itself.
// Only the context and the system's resolver bound the wait for a lookup.
type Dialer net.Dialer

// DialContext returns a connection to the first of the host's addresses that accepts one.
// It fails with ECONNREFUSED only if no address leaves a doubt that the port is closed.
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	return Through(ctx, d.Resolver, (*net.Dialer)(d).DialContext, network, address)
}

// A Connector opens one socket to a literal address, within a time limit of its own.
type Connector func(ctx context.Context, network, address string) (net.Conn, error)

// Through is DialContext for a caller who opens each socket itself. The resolver may be nil.
func Through(ctx context.Context, resolver *net.Resolver, connect Connector, network, address string) (net.Conn, error) {
	host, port, _ := net.SplitHostPort(address) // A net.Dialer reports the error.
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return connect(ctx, network, address)
	}
	l := lookUp(resolver, host)
	select {
	case <-l.done:
	case <-ctx.Done():
		return nil, &net.OpError{Op: "dial", Net: network, Err: ctx.Err()}
	}
	if len(l.ips) == 0 {
		return nil, &net.OpError{Op: "dial", Net: network, Err: cmp.Or[error](l.err, &net.AddrError{Err: "no address", Addr: host})}
	}
	conn, err := connect.race(ctx, network, l.ips, port)
	if err != nil {
		lookups.CompareAndDelete(host, l) // The name may have moved.
	}
	return conn, err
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
	address string
	conn    net.Conn
	err     error
}

// doubt ranks failures by the room that they leave for a server that runs.
func (a attempt) doubt() int {
	is := func(err error) bool { return errors.Is(a.err, err) }
	switch {
	case strings.HasPrefix(a.address, "[") && (is(syscall.ENETUNREACH) || is(syscall.EADDRNOTAVAIL) || is(syscall.EAFNOSUPPORT)):
		return 0 // This machine has no IPv6.
	case is(syscall.ECONNREFUSED):
		return 1
	}
	return 2
}

// race returns the first connection to be made, or else the failure that leaves most doubt.
func (connect Connector) race(ctx context.Context, network string, ips []string, port string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	attempts := make(chan attempt)
	var failures []attempt
	for started := 0; len(failures) < len(ips); {
		var next <-chan time.Time
		if started < min(len(ips), len(failures)+maxAttempts) {
			go connect.try(ctx, network, net.JoinHostPort(ips[started], port), attempts)
			started, next = started+1, time.After(addressGap)
		}
		select {
		case a := <-attempts:
			if a.err == nil {
				return a.conn, nil
			}
			failures = append(failures, a)
		case <-next:
		case <-ctx.Done():
			return nil, &net.OpError{Op: "dial", Net: network, Err: ctx.Err()}
		}
	}
	return nil, slices.MaxFunc(failures, func(a, b attempt) int { return a.doubt() - b.doubt() }).err
}

func (connect Connector) try(ctx context.Context, network, address string, attempts chan<- attempt) {
	conn, err := connect(ctx, network, address)
	select {
	case attempts <- attempt{address, conn, err}:
	case <-ctx.Done():
		if err == nil {
			conn.Close()
		}
	}
}

type lookup struct {
	done chan struct{}
	ips  []string
	err  error
}

// lookups has, by name, each *lookup that runs or has just ended.
var lookups sync.Map

// lookUp joins or starts a lookup. It outlasts its dial, and its answer stands for as long again as it took,
// so a caller who has less time than lookups take gets through on a prompt retry.
// No older answer is used: another server may have the address by now, and the caller would keep that connection.
func lookUp(resolver *net.Resolver, host string) *lookup {
	l := &lookup{done: make(chan struct{})}
	if other, ok := lookups.LoadOrStore(host, l); ok {
		return other.(*lookup)
	}
	go func() {
		defer close(l.done)
		forget := func() { lookups.CompareAndDelete(host, l) }
		began := time.Now()
		ips, err := cmp.Or(resolver, net.DefaultResolver).LookupIPAddr(context.Background(), host)
		if l.ips, l.err = inOrder(ips), err; err != nil {
			forget()
			return
		}
		time.AfterFunc(min(time.Since(began), maxAnswerAge), forget)
	}()
	return l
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
