package dial

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
)

// A Redialer is a Dialer for servers that it dials again and again. A server may listen on only one
// of its name's addresses, so a dial reports the failure at the address of the last connection.
type Redialer struct {
	Dialer  Dialer
	reached sync.Map // literal addresses, by the address that was dialled
}

// DialContext returns a connection to the first of the host's addresses that accepts one.
func (r *Redialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	last, _ := r.reached.Load(address)
	var atLast atomic.Pointer[error]
	conn, err := Through(ctx, r.Dialer.Resolver, func(ctx context.Context, network, literal string) (net.Conn, error) {
		conn, err := (*net.Dialer)(&r.Dialer).DialContext(ctx, network, literal)
		if err != nil && literal == last {
			atLast.Store(&err)
		}
		return conn, err
	}, network, address)
	if err == nil {
		r.reached.Store(address, conn.RemoteAddr().String())
	} else if failure := atLast.Load(); failure != nil {
		err = *failure
	}
	return conn, err
}
