package e2e

import (
	"crypto/tls"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/client"
)

// Each request waits for its seal, so over HTTP/1.1 each would hold a connection.
func TestWaitingWritesShareAConnection(t *testing.T) {
	t.Parallel()
	c := Start(t)
	Check(t, c.Client.Connect(t.Context(), nil, nil))
	config, err := client.LoadConfig(c.ConfigPath())
	Check(t, err)
	settings, err := config.TLS()
	Check(t, err)
	settings.NextProtos = []string{"h2", "http/1.1"}
	conn, err := tls.Dial("tcp", strings.TrimPrefix(c.Nodes[0].WriteURL, "https://"), settings)
	Check(t, err)
	defer conn.Close()
	if got := conn.ConnectionState().NegotiatedProtocol; got != "h2" {
		t.Errorf("the publishers' port speaks %q, want h2", got)
	}
}
