package client

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// Only the test's own server is ever asked. The seeds are not.
func TestANodeCannotSendAClientToAnAddressOfAnotherKindThanItsSeeds(t *testing.T) {
	var connections atomic.Int32
	neighbour := httptest.NewUnstartedServer(http.NotFoundHandler())
	neighbour.Config.ConnState = func(net.Conn, http.ConnState) { connections.Add(1) }
	neighbour.Start()
	defer neighbour.Close()
	for _, test := range []struct {
		config Config
		want   bool
	}{
		{Config{Seeds: []string{"http://203.0.113.7"}}, false},
		{Config{Seeds: []string{"http://10.0.0.1"}}, false},
		{Config{Front: "https://203.0.113.7"}, false},
		{Config{Seeds: []string{"http://203.0.113.7"}, AllowAddresses: []string{"loopback"}}, true},
		{Config{Seeds: []string{"http://203.0.113.7", "http://localhost:1"}}, true},
	} {
		for _, url := range []string{neighbour.URL, strings.Replace(neighbour.URL, "127.0.0.1", "localhost", 1)} {
			d := remote.NewDirectory(t.Context(), time.Minute, "")
			if _, err := test.config.seeds(d); err != nil {
				t.Fatal(err)
			}
			n, _ := d.Node(url)
			_, read := n.Fetch(t.Context(), httpwire.PathRoot, &httpwire.Query{}, nil)
			request, _ := http.NewRequestWithContext(context.Background(), http.MethodGet, url, nil)
			reply, write := newStreamDialer(new(tls.Config), d.Reach().Check).roundTrip(request)
			if write == nil {
				reply.Body.Close()
			}
			barred := strings.Contains(read.Error(), "allow_addresses")
			if barred == test.want || (write == nil) != test.want || !test.want && connections.Load() > 0 {
				t.Errorf("%+v, %s: a read got %v and a write %v; want them sent: %v", test.config, url, read, write, test.want)
			}
		}
	}
}
