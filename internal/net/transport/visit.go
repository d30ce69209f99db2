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
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/conns"
)

// A visit is a connection for one request and its reply, each after its length
// as a big-endian uint32. It is the way in for those who are not peers.
const visitProtocol = "shardroot-visit/1"

const (
	// Anyone may send a request, so it is small and must come soon.
	maxVisitRequestBytes = 64 << 10
	visitRequestTimeout  = 2 * time.Second
	visitTimeout         = 15 * time.Second
)

var errNotUnderstood = wire.Failf(wire.Invalid, "the registry does not understand this request: use the release of shardroot that its sealers run")

// A Host answers a visitor, whose certificate is the authority's, or nil if it
// showed none. Its errors reach the visitor as a Handler's do.
type Host func(ctx context.Context, visitor *x509.Certificate, request wire.Message) (wire.Message, error)

// Visit sends one request to the peer port at addr. A *wire.Failure comes back as the error.
func Visit(ctx context.Context, addr string, config *tls.Config, request wire.Message) (wire.Message, error) {
	ctx, cancel := context.WithTimeout(ctx, visitTimeout)
	defer cancel()
	config = config.Clone()
	config.NextProtos = []string{visitProtocol}
	socket, err := (&tls.Dialer{NetDialer: &net.Dialer{Timeout: connectTimeout}, Config: config}).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	if err := writeSized(socket, request); err != nil {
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
		_ = writeSized(socket, asReply(nil, errNotUnderstood))
	}
	return request, err
}

func (t *Transport) serveVisit(socket *tls.Conn, request wire.Message) {
	defer socket.Close()
	ctx, cancel := context.WithTimeout(t.ctx, visitTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { socket.NetConn().Close() })()
	var visitor *x509.Certificate
	if shown := socket.ConnectionState().PeerCertificates; len(shown) > 0 {
		visitor = shown[0]
	}
	_ = writeSized(socket, asReply(t.config.Host(ctx, visitor, request))) // Only a visitor that has gone fails it.
}

func writeSized(w io.Writer, m wire.Message) error {
	data := wire.Append(make([]byte, headerBytes), m)
	binary.BigEndian.PutUint32(data, uint32(len(data)-headerBytes))
	_, err := w.Write(data)
	return err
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
