package api

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shardroot/shardroot/internal/net/dial"
)

// newPeerClient returns a client for other nodes' public ports that holds at most so many
// files. Any reader can make a node dial, and its store needs the rest. Idle connections
// get half of them, so that a dial does not wait for one to time out.
func newPeerClient(files int, timeout time.Duration) *http.Client {
	d := &limitedDialer{files: semaphore.NewWeighted(int64(max(1, files))), timeout: timeout}
	return &http.Client{
		Timeout: timeout,
		Transport: &http.Transport{
			DialContext: d.dial, MaxConnsPerHost: maxConnsPerNode, MaxIdleConnsPerHost: maxConnsPerNode,
			MaxIdleConns: max(1, min(maxIdleConns, files/2)), IdleConnTimeout: 10 * time.Second, DisableCompression: true,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// getStatus returns the status of a short page. It does not use HEAD, since net/http makes the connection
// of a reply without a body idle before it hands the reply over, and loses that if there are too many idle ones.
func getStatus(client *http.Client, url string) (int, error) {
	const shortBytes = 1 << 10
	reply, err := client.Get(url)
	if err != nil {
		return 0, err
	}
	defer reply.Body.Close()
	_, err = io.Copy(io.Discard, io.LimitReader(reply.Body, shortBytes))
	return reply.StatusCode, err
}

const maxConnsPerNode, maxIdleConns = 128, 256

type limitedDialer struct {
	files *semaphore.Weighted
	// timeout bounds each socket, since a Transport goes on dialling for a request that has ended.
	timeout time.Duration
}

// dial holds no file while it waits for a lookup. If that outlasts the request, a later one gets the connection.
func (d *limitedDialer) dial(ctx context.Context, network, address string) (net.Conn, error) {
	return dial.Through(ctx, nil, d.connect, network, address)
}

func (d *limitedDialer) connect(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, d.timeout)
	defer cancel()
	if err := d.files.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		d.files.Release(1)
		return nil, err
	}
	return &countedConn{conn.(*net.TCPConn), sync.OnceFunc(func() { d.files.Release(1) })}, nil
}

type countedConn struct {
	*net.TCPConn
	release func()
}

func (c *countedConn) Close() error {
	defer c.release()
	return c.TCPConn.Close()
}
