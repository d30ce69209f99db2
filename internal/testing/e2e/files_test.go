package e2e

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/net/pki"
)

// limitFiles restarts a process with a limit on its open files.
func (c *Cluster) limitFiles(t *testing.T, p *devcluster.Process, files int) {
	p.Kill()
	p.Command = append([]string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, files), "sh"}, p.Command...)
	c.Restart(t, p)
}

// answers reports whether a request on conn gets a reply.
func answers(conn net.Conn) bool {
	_, _ = io.WriteString(conn, "HEAD /livez HTTP/1.1\r\nHost: a\r\n\r\n") // The node may have hung up.
	_, err := conn.Read(make([]byte, 1024))
	return err == nil
}

func TestEachOfANodesHTTPPortsTakesAQuarterOfItsFiles(t *testing.T) {
	t.Parallel()
	const files = 256
	c := Start(t)
	node := c.Nodes[0]
	c.limitFiles(t, node, files)
	for _, url := range []string{node.URL, node.WriteURL} {
		scheme, addr, _ := strings.Cut(url, "://")
		var all []net.Conn
		for range files / 2 {
			conn, err := net.Dial("tcp", addr)
			Check(t, err)
			defer conn.Close()
			if scheme == "https" {
				conn = tls.Client(conn, pki.KnownServer(nil, node.Folder.Self.Key))
			}
			if all = append(all, conn); !answers(conn) {
				t.Fatalf("%s did not serve connection %d", url, len(all))
			}
		}
		served := 0
		for _, conn := range all {
			if answers(conn) {
				served++
			}
		}
		// The harness may have a few connections of its own.
		if want := files / 4; served > want || served < want-4 || !node.Running() {
			t.Errorf("%s served %d connections at once, want %d; running: %v", url, served, want, node.Running())
		}
	}
}

func TestASealerThatIsFloodedOnEveryPortKeepsFilesForItsDisk(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("counts files in /proc")
	}
	t.Parallel()
	const files = 512
	c := Start(t)
	sealer := c.Sealers[0]
	c.limitFiles(t, sealer, files)

	identity := readFile(t, c.Nodes[0].Folder.Path(registry.IdentityFile))
	cert, err := tls.X509KeyPair(identity, identity)
	Check(t, err)
	// open leaves n connections open and silent. The sealer may refuse any of them.
	open := func(n int, addr, protocol string) {
		config := pki.KnownServer(nil, sealer.Folder.Self.Key)
		config.Certificates, config.NextProtos = []tls.Certificate{cert}, []string{protocol}
		for range n {
			conn, err := net.Dial("tcp", addr)
			if err != nil {
				return
			}
			t.Cleanup(func() { conn.Close() })
			if protocol != "" {
				Check(t, conn.SetDeadline(time.Now().Add(time.Second)))
				if tls.Client(conn, config).Handshake() != nil {
					return
				}
			}
		}
	}
	var watching sync.WaitGroup
	most, flooded := 0, make(chan struct{})
	watching.Go(func() {
		for {
			held, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", sealer.PID)) // A sealer that has ended fails below.
			most = max(most, len(held))
			select {
			case <-flooded:
				return
			case <-time.After(time.Millisecond):
			}
		}
	})
	open(files/2, strings.TrimPrefix(sealer.URL, "http://"), "")
	open(files*3/4, sealer.Folder.Self.Addr, "shardroot-call/2")
	open(files/4, sealer.Folder.Self.Addr, "shardroot-visit/1")
	open(files/4, sealer.Folder.Self.Addr, "")
	seal(t, c.Client, 0, 10)
	close(flooded)
	watching.Wait()
	if t.Logf("the sealer held %d files of %d", most, files); most > files*15/16 || !sealer.Running() {
		t.Errorf("it is running: %v; want it to run with a sixteenth of its files free", sealer.Running())
	}
}
