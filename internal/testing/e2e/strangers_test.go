package e2e

import (
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/net/pki"
)

// http2Requests returns the start of a conversation that asks for path n times,
// and leaves the server no window in which to answer.
func http2Requests(path string, n int) string {
	frame := func(kind, flags byte, stream int, payload string) string {
		head := binary.BigEndian.AppendUint32(nil, uint32(len(payload)<<8|int(kind)))
		return string(binary.BigEndian.AppendUint32(append(head, flags), uint32(stream))) + payload
	}
	const headers, settings, wholeRequest = 1, 4, 5
	text := "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(settings, 0, 0, "\x00\x04\x00\x00\x00\x00")
	for i := range n {
		text += frame(headers, wholeRequest, 2*i+1, fmt.Sprintf("\x82\x87\x01\x01a\x04%c%s", len(path), path))
	}
	return text
}

// Each kind of stranger once took a node far over its memory, or locked others out.
func TestStalledStrangersTakeNeitherMemoryNorRoomFromOthers(t *testing.T) {
	t.Parallel()
	const budgetBytes = 256 << 20
	c := Start(t, func(o *devcluster.Options) { o.Nodes, o.Sealers, o.MemoryBytes = 3, 1, budgetBytes })
	large := client.Write{Key: []byte("large"), Value: make([]byte, client.MaxValueBytes)}
	sealAll(t, c.Client, []client.Write{large})
	node := c.Nodes[0]
	public, secure := strings.TrimPrefix(node.URL, "http://"), strings.TrimPrefix(node.WriteURL, "https://")
	post := func(fields int) string {
		text := "POST /v1/keys HTTP/1.1\r\nHost: a\r\nContent-Length: 1000000\r\n"
		for i := range fields {
			text += fmt.Sprintf("%x:\r\n", i)
		}
		return text
	}
	unfinishedHello := "\x16\x03\x01\x40\x00\x01\x00\xff\x00" + strings.Repeat("x", 0x4000-4) + strings.Repeat("\x16\x03\x01\x40\x00"+strings.Repeat("x", 0x4000), 2)
	for _, crowd := range []struct {
		name, addr, protocol, sent string
		connections                int
	}{
		{"thousands of fields", public, "", post(2500) + "\r\n", 1500},
		{"unfinished heads", public, "", post(90) + "X: " + strings.Repeat("x", 15000), 1500},
		{"unsent bodies", public, "", post(90) + "\r\n", 1500},
		{"unread ranges", public, "", strings.Repeat("GET /v1/range?start=large&format=bin HTTP/1.1\r\nHost: a\r\n\r\n", 2), 300},
		{"unread values", public, "", strings.Repeat("GET /v1/key?key=large&format=bin HTTP/1.1\r\nHost: a\r\n\r\n", 2), 300},
		{"thousands of fields over TLS", secure, "http/1.1", post(2500), 300},
		{"unread streams", secure, "h2", http2Requests("/v1/root", 1000), 30},
		{"unfinished handshakes", secure, "", unfinishedHello, 1500},
		{"unfinished handshakes of peers", node.Folder.Self.Addr, "", unfinishedHello, 400},
	} {
		t.Run(crowd.name, func(t *testing.T) {
			var sending sync.WaitGroup
			for range crowd.connections {
				conn, err := net.Dial("tcp", crowd.addr)
				Check(t, err)
				defer conn.Close()
				Check(t, conn.SetDeadline(time.Now().Add(Patience)))
				if crowd.protocol != "" {
					config := pki.KnownServer(nil, node.Folder.Self.Key)
					config.NextProtos = []string{crowd.protocol}
					conn = tls.Client(conn, config)
				}
				sending.Go(func() { _, _ = conn.Write([]byte(crowd.sent)) }) // The node may hang up.
			}
			sending.Wait()
			// The node's own timeouts would free it only after 10 s or more.
			for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
				reply, err := http.Get(node.URL + "/v1/range?start=large&local=1&format=bin")
				if err == nil {
					if reply.Body.Close(); reply.StatusCode == http.StatusOK {
						break
					}
				}
				if time.Since(began) > 8*time.Second {
					t.Fatalf("a reader is still locked out: %v, %v", reply, err)
				}
			}
			seal(t, Open(t, c.ConfigPath()), 0, 20)
		})
	}
	wantWithinBudget(t, c, budgetBytes)
}
