package e2e

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// An nginx runs deploy/nginx.conf, with only its addresses and paths changed.
type nginx struct{ plain, secure, certificate string }

// startNginx leaves out the lines of a node whose URL is empty.
func startNginx(t *testing.T, nodes [3]string) nginx {
	t.Helper()
	program, err := exec.LookPath("nginx")
	if err != nil {
		if program, err = exec.LookPath("/usr/sbin/nginx"); err != nil {
			Lacks(t, "nginx", err)
		}
	}
	dir, port := t.TempDir(), devcluster.FreePorts(2)
	n := nginx{fmt.Sprint("http://127.0.0.1:", port), fmt.Sprint("https://127.0.0.1:", port+1), filepath.Join(dir, "registry.crt")}
	lender := httptest.NewTLSServer(nil) // Its certificate is for the loopback address.
	lender.Close()
	key, err := x509.MarshalPKCS8PrivateKey(lender.TLS.Certificates[0].PrivateKey)
	Check(t, err)
	shipped, err := os.ReadFile(filepath.Join("..", "..", "..", "deploy", "nginx.conf"))
	Check(t, err)
	changes := []string{
		"listen 80", fmt.Sprint("listen 127.0.0.1:", port), "listen 443", fmt.Sprint("listen 127.0.0.1:", port+1),
		"/var/cache", dir, "/etc/nginx", dir,
	}
	for i, url := range nodes {
		if url == "" {
			changes = append(changes, fmt.Sprintf("server 10.0.0.%d:7400", i+1), "#")
		}
		changes = append(changes, fmt.Sprintf("10.0.0.%d:7400", i+1), strings.TrimPrefix(url, "http://"))
	}
	config := "daemon off; master_process off; pid nginx.pid; events {} http { access_log off;\n"
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		config += fmt.Sprintf("%s_temp_path %[1]s;\n", kind)
	}
	config += fmt.Sprintf("server { listen 127.0.0.1:%d default_server; return 404; }\n", port) // As Debian has.
	for name, content := range map[string][]byte{
		"registry.crt": pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: lender.Certificate().Raw}),
		"registry.key": pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}),
		"nginx.conf":   []byte(config + strings.NewReplacer(changes...).Replace(string(shipped)) + "}"),
	} {
		Check(t, os.WriteFile(filepath.Join(dir, name), content, 0o600))
	}
	var output bytes.Buffer
	ctx, stop := context.WithCancel(context.Background())
	cmd := daemon.Child(ctx, []string{program, "-p", dir, "-c", "nginx.conf", "-e", "stderr"}, &output)
	Check(t, cmd.Start())
	t.Cleanup(func() {
		stop()
		if _ = cmd.Wait(); t.Failed() {
			t.Logf("nginx:\n%.3000s", &output)
		}
	})
	Eventually(t, func() error {
		reply, err := http.Get(n.plain)
		if err == nil {
			reply.Body.Close()
		}
		return err
	})
	return n
}

func TestReadsThroughNginx(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes = 6 })
	keys := spreadRecords(t, c.Client, 200)
	last, err := c.Client.GetMany(t.Context(), [][]byte{[]byte(keys[0])})
	Check(t, err)

	// The first of the nodes behind nginx can be made to lie, and each counts the keys asked of it.
	var asked atomic.Int64
	var lying atomic.Bool
	_, proxies := behindProxies(t, c, func(node string, r *http.Request, reply []byte) []byte {
		if r.URL.Path == httpwire.PathKey {
			if asked.Add(1); lying.Load() && node == c.Nodes[0].URL {
				reply[len(reply)-1] ^= 1
			}
		}
		return reply
	})
	front := startNginx(t, [3]string{proxies[c.Nodes[0].URL], proxies[c.Nodes[1].URL], proxies[c.Nodes[2].URL]})
	for path, want := range map[string]int{"/checkpoint": 200, "/tile/0/000.p/1": 200, "/": 200, "/ui/app.js": 200, "/metrics": 404} {
		reply, err := http.Get(front.plain + path)
		Check(t, err)
		if reply.Body.Close(); reply.StatusCode != want {
			t.Errorf("%s: got status %d, want %d", path, reply.StatusCode, want)
		}
	}
	config, err := client.LoadConfig(c.ConfigPath())
	Check(t, err)
	config.Front, config.Seeds = front.plain, nil
	var caught atomic.Int64
	newReader := func() *client.Client {
		reader, err := client.New(config, client.Options{OnBadAnswer: func(string, error) { caught.Add(1) }})
		Check(t, err)
		t.Cleanup(reader.Close)
		return reader
	}
	get := func(reader *client.Client, key string, when client.ReadOption) error {
		answer, err := reader.Get(t.Context(), []byte(key), when)
		if err == nil && (string(answer.Value) != key+key || answer.Node != front.plain) {
			err = fmt.Errorf("%s: got %q from %s", key, answer.Value, answer.Node)
		}
		return err
	}
	reader, latest := newReader(), client.MinEpoch(last.Epoch)
	for _, key := range keys[:94] {
		Check(t, get(reader, key, latest))
	}

	// Each of the crowd is a client of its own. An entry lasts a second at least, so how many
	// reads of the latest epoch reach a node depends on the machine's speed.
	const crowd, readsEach = 20, 10
	for most, when := range map[int64]client.ReadOption{2 * 3: client.AtEpoch(last.Epoch), crowd * readsEach / 2: latest} {
		asked.Store(0)
		var group errgroup.Group
		for range crowd {
			member := newReader()
			group.Go(func() (err error) {
				for i := 0; i < readsEach && err == nil; i++ {
					err = get(member, keys[150], when)
				}
				return err
			})
		}
		Check(t, group.Wait())
		if t.Logf("%d of %d reads reached a node", asked.Load(), crowd*readsEach); asked.Load() > most {
			t.Errorf("want at most %d", most)
		}
	}

	// A publisher behind a front sees its own write, although the old value is in the cache.
	_, err = reader.Put(t.Context(), []byte(keys[150]), []byte("new"))
	Check(t, err)
	if answer, err := reader.Get(t.Context(), []byte(keys[150])); err != nil || string(answer.Value) != "new" {
		t.Errorf("after the write: got %+v, %v", answer, err)
	}

	lying.Store(true)
	for _, key := range keys[100:110] {
		Check(t, get(newReader(), key, client.AtEpoch(last.Epoch)))
	}
	if lying.Store(false); caught.Load() == 0 {
		t.Error("no lie was caught")
	}

	c.Nodes[5].Kill()
	secure := shell{config: c.ConfigPath()}.changeConfig(t, func(config *client.Config) { config.Front = front.secure })
	for _, args := range [][]string{{"get", "--keys-from=-"}, {"range", "", ""}, {"range", "", "", "--descending"}} {
		cmd := exec.CommandContext(t.Context(), Binary(t), append(args, "--config", secure.config, fmt.Sprint("--epoch=", last.Epoch))...)
		cmd.Env, cmd.Stdin = append(os.Environ(), "SSL_CERT_FILE="+front.certificate), strings.NewReader(strings.Join(keys, "\n"))
		if out, err := cmd.CombinedOutput(); err != nil || bytes.Count(out, []byte("\n")) != len(keys)+1 {
			t.Errorf("%q over HTTPS: %v\n%.500s", args, err, out)
		}
	}
}

func TestAnyNodeCanBeTakenOutOfNginx(t *testing.T) {
	t.Parallel()
	node := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	t.Cleanup(node.Close)
	for out := range 3 {
		nodes := [3]string{node.URL, node.URL, node.URL}
		nodes[out] = ""
		front := startNginx(t, nodes).plain + httpwire.PathRoot
		for attempt := range 3 {
			if got := statusOf(t, fmt.Sprint(front, "?attempt=", attempt)); got != http.StatusOK {
				t.Errorf("attempt %d without node %d: got status %d, want 200", attempt, out+1, got)
			}
		}
	}
}

func TestNoNodeGetsAllAttemptsFromNginx(t *testing.T) {
	t.Parallel()
	var nodes [3]string
	for i := range nodes {
		// Its status tells which node answered.
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusOK + i) }))
		t.Cleanup(node.Close)
		nodes[i] = node.URL
	}
	front := startNginx(t, nodes).plain + httpwire.PathRoot
	for others := range 6 {
		reached := map[int]bool{}
		for _, query := range []string{"?forward=1", "?forward=1&attempt=1", "?attempt=2&forward=1"} {
			reached[statusOf(t, front+query)] = true
			for range others {
				statusOf(t, front)
			}
		}
		if len(reached) < 2 {
			t.Errorf("with %d requests of others after each attempt, all got %v", others, reached)
		}
	}
}

func TestAPageCanReadTheRepliesOfNginxItself(t *testing.T) {
	t.Parallel()
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Access-Control-Allow-Origin", "*") }))
	front := startNginx(t, [3]string{node.URL, node.URL, node.URL}).plain + httpwire.PathRoot
	for _, exposed := range []string{"", "Retry-After"} {
		reply, err := http.Get(front)
		Check(t, err)
		reply.Body.Close()
		if h := reply.Header; strings.Join(h.Values("Access-Control-Allow-Origin"), ",") != "*" || h.Get("Access-Control-Expose-Headers") != exposed {
			t.Errorf("got %s with %v", reply.Status, h)
		}
		node.Close()
	}
}
