package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/conns"
	"github.com/shardroot/shardroot/internal/net/dial"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// A visit is a connection for one request and its reply, each after its length
// as a big-endian uint32. It is the way in for those who are not peers.
const visitProtocol = "shardroot-visit/2"

// The earlier protocol differs only in that its hosts hang up on a request that they cannot decode.
// An operator who comes with the wrong release must not wait for them.
const earlierVisitProtocol = "shardroot-visit/1"

var visitProtocols = []string{visitProtocol, earlierVisitProtocol}

const (
	// Anyone may send a request, so it is small and must come soon.
	maxVisitRequestBytes = 64 << 10
	visitRequestTimeout  = 2 * time.Second
	visitTimeout         = 15 * time.Second
	// knockGap lets a visitor get past three silent sealers of seven in well under a second.
	knockGap = 200 * time.Millisecond
)

var errNotUnderstood = wire.Failf(wire.Invalid, "the registry does not understand this request: use the release of shardroot that its sealers run")

var errHungUp = wire.Failf(wire.Invalid, "a sealer of an earlier release gave no answer: use the release of shardroot that it runs; "+
	"it either does not understand this request, or has stopped, and then the request may still take effect")

// A Host answers a visitor, whose certificate is the authority's, or nil if it
// showed none. Its errors reach the visitor as a Handler's do.
type Host func(ctx context.Context, visitor *x509.Certificate, request wire.Message) (wire.Message, error)

type visitorKey struct{}

// VisitorIP returns where the visitor comes from for whom a Host was given ctx.
func VisitorIP(ctx context.Context) netip.Addr {
	ip, _ := ctx.Value(visitorKey{}).(netip.Addr)
	return ip
}

func ipOf(socket net.Conn) netip.Addr {
	addr, _ := netip.ParseAddrPort(socket.RemoteAddr().String()) // That of a test's pipe is none.
	return addr.Addr().Unmap()
}

// Visit sends one request to the peer port at addr. A *wire.Failure comes back as the error.
func Visit(ctx context.Context, addr string, config *tls.Config, request wire.Message) (wire.Message, error) {
	_, reply, err := VisitFirst(ctx, []Door{{addr, config}}, request)
	return reply, err
}

// A Door is a peer port, with the way to tell who is behind it.
type Door struct {
	Addr string
	TLS  *tls.Config
}

// VisitFirst is Visit for the first of doors that opens or fails, and says which that was. So one
// that is silent costs only knockGap, and yet the request goes to no more than one.
func VisitFirst(ctx context.Context, doors []Door, request wire.Message) (which int, _ wire.Message, _ error) {
	data := sized(request)
	if size := len(data) - headerBytes; size > maxVisitRequestBytes {
		return 0, nil, wire.Failf(wire.Invalid, "the request has %d bytes, and a sealer takes at most %d at once", size, maxVisitRequestBytes)
	}
	ctx, cancel := context.WithTimeout(ctx, visitTimeout)
	defer cancel()
	first := knock(ctx, doors)
	if first.err != nil {
		return first.which, nil, first.err
	}
	reply, err := converse(ctx, first.socket, data)
	earlier := first.socket.(*tls.Conn).ConnectionState().NegotiatedProtocol == earlierVisitProtocol
	if earlier && (errors.Is(err, io.EOF) || errors.Is(err, codec.ErrMalformed)) {
		err = errHungUp
	} else if errors.Is(err, codec.ErrVersion) {
		err = wire.Failf(wire.Invalid, "release %v cannot read the registry's answer: use the release of shardroot that its sealers run; "+
			"the request may have taken effect", release.This())
	}
	return first.which, reply, err
}

// Knock makes the least visit on a connection to a peer port, and returns nil if the process that config names answers.
func Knock(ctx context.Context, raw net.Conn, config *tls.Config) error {
	config.NextProtos = visitProtocols
	socket := tls.Client(raw, config)
	if err := socket.HandshakeContext(ctx); err != nil {
		return err
	}
	_, _ = converse(ctx, socket, sized(new(wire.Hello))) // It only keeps the host from warning of a silent visitor.
	return nil
}

type opening struct {
	which  int
	socket net.Conn
	err    error
}

// knock dials doors in order, knockGap apart, until one dial ends.
func knock(ctx context.Context, doors []Door) opening {
	dialing, stop := context.WithCancel(ctx)
	defer stop()
	first := make(chan opening, 1)
	var once sync.Once
	for i, door := range doors {
		go func() {
			if i > 0 && !wait.For(dialing, time.Duration(i)*knockGap) {
				return
			}
			config := door.TLS.Clone()
			config.NextProtos = visitProtocols
			socket, err := (&dial.Dialer{Timeout: connectTimeout}).DialTLS(dialing, door.Addr, config)
			taken := false
			once.Do(func() {
				taken = true
				first <- opening{i, socket, err}
			})
			if !taken && err == nil {
				socket.Close()
			}
		}()
	}
	return <-first
}

func converse(ctx context.Context, socket net.Conn, request []byte) (wire.Message, error) {
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	if _, err := socket.Write(request); err != nil {
		return nil, err
	}
	reply, err := readSized(socket, wire.MaxMessageBytes)
	if failure, ok := reply.(*wire.Failure); ok {
		return nil, failure
	}
	return reply, err
}

// readVisit reads a visitor's request.
func readVisit(stranger *conns.Conn, socket *tls.Conn) (wire.Message, error) {
	stranger.Charge(maxVisitRequestBytes)
	if err := socket.SetReadDeadline(time.Now().Add(visitRequestTimeout)); err != nil {
		return nil, err
	}
	request, err := readSized(socket, maxVisitRequestBytes)
	if errors.Is(err, codec.ErrMalformed) {
		// The socket's buffer takes so little at once. Only a visitor that has gone fails it.
		_, _ = socket.Write(sized(asReply(nil, errNotUnderstood)))
	}
	return request, err
}

func (t *Transport) serveVisit(socket *tls.Conn, request wire.Message) {
	defer socket.Close()
	ctx, cancel := context.WithTimeout(t.ctx, visitTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { socket.NetConn().Close() })()
	ctx = context.WithValue(ctx, visitorKey{}, ipOf(socket))
	var visitor *x509.Certificate
	if shown := socket.ConnectionState().PeerCertificates; len(shown) > 0 {
		visitor = shown[0]
	}
	_, _ = socket.Write(sized(asReply(t.config.Host(ctx, visitor, request)))) // Only a visitor that has gone fails it.
}

// sized returns m after its length.
func sized(m wire.Message) []byte {
	data := wire.Append(make([]byte, headerBytes), m)
	binary.BigEndian.PutUint32(data, uint32(len(data)-headerBytes))
	return data
}

func readSized(r io.Reader, maxBytes uint32) (wire.Message, error) {
	var size uint32
	if err := binary.Read(r, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	if size > maxBytes {
		return nil, fmt.Errorf("a message of %d bytes is over the limit", size)
	}
	data := make([]byte, size)
	if _, err := io.ReadFull(r, data); err != nil {
		return nil, err
	}
	return wire.Decode(data)
}
