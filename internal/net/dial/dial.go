// Package dial opens connections to hosts that may have names.
//
// The Timeout of a net.Dialer covers a name's lookup and all of its addresses. One that is short enough to give up
// a dead machine soon ends before the resolver has turned to its second server, or the dialer to the second address.
//
// While a name's lookups fail or hang, its last answer stands in, so an outage of DNS stops nothing unless addresses
// change. Like the lookups themselves, those answers are shared by the whole process.
package dial

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"syscall"
	"time"
)

const (
	// addressGap is how long an address may be silent before the next is tried beside it.
	addressGap = 200 * time.Millisecond
	// maxAttempts bounds the sockets that one dial holds.
	maxAttempts = 3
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
	var oldFailure error
	if old := l.standIn(ctx); len(old) > 0 {
		conn, err := connect.race(ctx, network, old, port)
		if err == nil {
			book.watch(l, conn)
			return conn, nil
		}
		book.askAbout(host)
		// The next lookup may hang for long, and the server may be back before it ends.
		if oldFailure = err; l.lastErr != nil && !l.answered() {
			return nil, unresolved(network, l.lastErr, oldFailure)
		}
	}
	select {
	case <-l.done:
	case <-ctx.Done():
		return nil, &net.OpError{Op: "dial", Net: network, Err: ctx.Err()}
	}
	if l.err != nil {
		return nil, unresolved(network, l.err, oldFailure)
	}
	conn, err := connect.race(ctx, network, l.ips, port)
	if err != nil {
		lookups.CompareAndDelete(host, l) // The name may have moved.
	}
	return conn, err
}

// unresolved only quotes the failure of the old addresses, if any, since that leaves a doubt where the server is.
func unresolved(network string, err, oldFailure error) error {
	if oldFailure != nil {
		err = fmt.Errorf("%w, and its last address fails too: %s", err, oldFailure.Error())
	}
	return &net.OpError{Op: "dial", Net: network, Err: err}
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
