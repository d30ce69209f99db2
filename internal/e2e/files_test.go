package e2e

import (
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/pki"
	"github.com/shardroot/shardroot/internal/registry"
)

func TestASealerThatIsFloodedOnEveryPortKeepsFilesForItsDisk(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("counts files in /proc")
	}
	t.Parallel()
	const files = 512
	c := Start(t)
	sealer := c.Sealers[0]
	sealer.Kill()
	sealer.Command = append([]string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, files), "sh"}, sealer.Command...)
	c.Restart(t, sealer)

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
	open(files*3/4, sealer.Folder.Self.Addr, "shardroot-call/1")
	open(files/4, sealer.Folder.Self.Addr, "shardroot-visit/1")
	open(files/4, sealer.Folder.Self.Addr, "")
	seal(t, c.Client, 0, 10)
	close(flooded)
	watching.Wait()
	if t.Logf("the sealer held %d files of %d", most, files); most > files*15/16 || !sealer.Running() {
		t.Errorf("it is running: %v; want it to run with a sixteenth of its files free", sealer.Running())
	}
}
