package e2e

import (
	"cmp"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/net/pki"
)

// These tests do to the program what ordinary hosts do.

func TestOrdinaryHosts(t *testing.T) {
	t.Parallel()
	c := Start(t)
	sh := shell{config: c.ConfigPath()}
	sh.text(t, 0, "put", "k", "v")
	for name, test := range map[string]func(*testing.T, *Cluster, shell){
		"new volumes": testNewVolumes, "an expired credential": testExpiredCredential,
		"limits of a systemd unit": testLimits, "a forbidden key": testForbidden, "a wrong method": testWrongMethod,
	} {
		t.Run(name, func(t *testing.T) { test(t, c, sh) })
	}
}

// metric returns the value of a series, which is named with its labels.
func metric(t *testing.T, p *devcluster.Process, series string) float64 {
	t.Helper()
	body, err := daemon.Probe(t.Context(), p.URL+"/metrics")
	Check(t, err)
	_, rest, _ := strings.Cut(string(body), "\n"+series+" ")
	text, _, _ := strings.Cut(rest, "\n")
	value, err := strconv.ParseFloat(text, 64)
	Check(t, err)
	return value
}

func testWrongMethod(t *testing.T, c *Cluster, _ shell) {
	for path, want := range map[string]string{"/v1/key": "GET, HEAD, PUT, DELETE, OPTIONS", "/v1/keys": "POST, OPTIONS", "/": "GET, HEAD"} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPatch, c.Nodes[0].URL+path, nil)
		Check(t, err)
		response, err := http.DefaultClient.Do(request)
		Check(t, err)
		if response.Body.Close(); response.StatusCode != http.StatusMethodNotAllowed || response.Header.Get("Allow") != want {
			t.Errorf("%s: got %s, allowing %q; want 405, allowing %q", path, response.Status, response.Header.Get("Allow"), want)
		}
	}
}

func testNewVolumes(t *testing.T, _ *Cluster, sh shell) {
	for _, args := range [][]string{
		{"init", "--shards=1", "--slots=16", "a", "b", "c", "--dir"}, {"export"}, {"issue", "publisher", "acme", "--all-keys", "--out"},
	} {
		volume := t.TempDir()
		Check(t, os.Mkdir(filepath.Join(volume, "lost+found"), 0o700))
		sh.text(t, 0, append(args, volume)...)
		if args[0] != "export" { // An export goes on.
			sh.text(t, 1, append(args, volume)...)
		}
	}
}

// startBehindProxy starts a cluster whose nodes have another name for this machine, since Go never sends a loopback address to a proxy.
func startBehindProxy(t *testing.T, changes ...func(*devcluster.Options)) shell {
	c := Start(t, append(changes, func(o *devcluster.Options) { o.Nodes, o.Sealers, o.Partitions = 3, 1, true })...)
	sh := shell{config: c.ConfigPath()}
	for _, p := range c.Nodes {
		sh.text(t, 0, "readdress", p.Name, "0.0.0.0")
	}
	return sh
}

// An httpProxy leads to the ports of this machine.
type httpProxy struct {
	reads, tunnels atomic.Int64
	// uplink, unless nil, is shown what clients send through tunnels before that is passed on.
	uplink io.Writer
}

func (p *httpProxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method != http.MethodConnect {
		p.reads.Add(1)
		status, body := forward(r, "http://127.0.0.1:"+r.URL.Port()+r.URL.RequestURI())
		w.WriteHeader(status)
		_, _ = w.Write(body)
	} else if node, err := net.Dial("tcp", "127.0.0.1:"+r.URL.Port()); err == nil {
		defer node.Close()
		p.tunnels.Add(1)
		conn, _, _ := http.NewResponseController(w).Hijack() // HTTP/1.1 always can.
		defer conn.Close()
		_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(conn, node) }()
		_, _ = io.Copy(node, io.TeeReader(conn, cmp.Or(p.uplink, io.Discard)))
	}
}

func TestReadsAndWritesGoThroughAProxy(t *testing.T) {
	t.Parallel()
	sh, handler := startBehindProxy(t), new(httpProxy)
	reads, tunnels := &handler.reads, &handler.tunnels
	plain, secure := httptest.NewServer(handler), httptest.NewTLSServer(handler)
	defer plain.Close()
	defer secure.Close()
	proxies, trusted := []string{plain.URL}, filepath.Join(t.TempDir(), "proxy.pem")
	if runtime.GOOS == "linux" { // Elsewhere the environment cannot name the machine's authorities.
		proxies = append(proxies, secure.URL)
	}
	Check(t, os.WriteFile(trusted, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: secure.Certificate().Raw}), 0o600))
	for _, proxy := range proxies {
		reads.Store(0)
		tunnels.Store(0)
		Eventually(t, func() error { // The seed may not have the new addresses yet.
			cmd := exec.CommandContext(t.Context(), Binary(t), "--config", sh.config, "put", "k", "v")
			cmd.Env = []string{"HTTP_PROXY=" + proxy, "HTTPS_PROXY=" + proxy, "SSL_CERT_FILE=" + trusted}
			if out, err := cmd.CombinedOutput(); err != nil || reads.Load() == 0 || tunnels.Load() == 0 {
				return errors.Join(err, fmt.Errorf("got %q after %d reads and %d tunnels through %s", out, reads.Load(), tunnels.Load(), proxy))
			}
			return nil
		})
	}
}

func testExpiredCredential(t *testing.T, c *Cluster, sh shell) {
	pair, err := readAuthority(t, filepath.Join(c.Dir, registry.AuthorityFile)).Issue(pki.Identity{Role: pki.Publisher, Name: "late"}, -time.Second)
	Check(t, err)
	sh = sh.changeConfig(t, func(c *client.Config) { c.Certificate, c.Key = string(pair.Certificate), string(pair.Key) })
	sh.last(t, 0, "get", "k").want(t, "value", "v")
	sh.text(t, 0, "members", "--operator", filepath.Join(c.Dir, registry.OperatorFile))
	if out := sh.text(t, 4, "put", "k", "w").Stdout; !strings.Contains(out, "expired on 2") {
		t.Errorf("put printed %q, want the day on which the certificate expired", out)
	}
}

func testForbidden(t *testing.T, c *Cluster, _ shell) {
	const want = `"acme/", "tools/"`
	acme := c.issue(t, "publisher", "acme", "--prefix=acme/", "--prefix=tools/")
	if got := acme.last(t, 4, "put", "other/k", "v").text("detail"); !strings.Contains(got, want) {
		t.Errorf("put says %q, want the prefixes", got)
	}
	config, err := client.LoadConfig(acme.config)
	Check(t, err)
	settings, err := config.TLS()
	Check(t, err)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, c.Nodes[0].WriteURL+"/v1/key?key=other/k", strings.NewReader("v"))
	Check(t, err)
	reply, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: settings, DisableKeepAlives: true}}).Do(request)
	Check(t, err)
	defer reply.Body.Close()
	if body, _ := io.ReadAll(reply.Body); !strings.Contains(string(body), strings.ReplaceAll(want, `"`, `\"`)) {
		t.Errorf("PUT says %s, want the prefixes", body)
	}
}

// The node gets a /proc of its own, in which it is a unit whose slice has a memory limit.
func testLimits(t *testing.T, c *Cluster, _ shell) {
	const limitBytes = 1 << 30
	root := t.TempDir()
	for path, text := range map[string]string{
		"proc/self/cgroup":    "0::/system.slice/shardroot.service\n",
		"proc/self/mountinfo": "1 0 0:1 / " + root + "/cgroup rw - cgroup2 cgroup2 rw\n",
		"cgroup/system.slice/shardroot.service/memory.max": "max\n",
		"cgroup/system.slice/memory.max":                   fmt.Sprintln(limitBytes),
	} {
		Check(t, os.MkdirAll(filepath.Dir(filepath.Join(root, path)), 0o700))
		Check(t, os.WriteFile(filepath.Join(root, path), []byte(text), 0o600))
	}
	confined := []string{"unshare", "--map-root-user", "--mount", "sh", "-c", `mount --bind "$0" /proc && GOMAXPROCS=1 exec "$@"`, filepath.Join(root, "proc")}
	if out, err := exec.Command(confined[0], append(confined[1:], "true")...).CombinedOutput(); err != nil {
		Lacks(t, "the right to mount over /proc", fmt.Sprint(string(out), err))
	}
	node := c.Nodes[len(c.Nodes)-1]
	node.Kill()
	node.Command = append(confined, Binary(t), "node", "--dir", node.Folder.Dir)
	c.Restart(t, node)
	// A process that is started alone takes a quarter.
	if got := metric(t, node, "shardroot_memory_budget_bytes"); got != limitBytes/4 {
		t.Errorf("the budget is %v bytes, want %v", got, limitBytes/4)
	}
	if got := metric(t, node, "go_sched_gomaxprocs_threads"); got != 1 {
		t.Errorf("GOMAXPROCS is %v, want the runtime's 1", got)
	}
}

// A node and a sealer move to another address, and the registry goes on needing both.
func TestAMachineChangesItsAddress(t *testing.T) {
	t.Parallel()
	const host = "127.0.0.9"
	probe, err := net.Listen("tcp", host+":0")
	if err != nil {
		Lacks(t, "more loopback addresses than one", err)
	}
	probe.Close()
	c := Start(t, func(o *devcluster.Options) { o.Nodes = 3 })
	sh := shell{config: c.ConfigPath()}
	records := seal(t, c.Client, 0, 100)
	sh.text(t, 4, "readdress", "node-9", host)
	sh.text(t, 2, "readdress", "node-1", "not a host")
	for _, p := range []*devcluster.Process{c.Nodes[0], c.Sealers[0]} {
		moved := strings.Replace(p.URL, "127.0.0.1", host, 1)
		sh.last(t, 0, "readdress", p.Name, host).want(t, "url", moved)
		Eventually(t, func() error {
			folder, err := registry.ReadProcess(p.Folder.Dir)
			if err == nil && folder.Self.URL != moved {
				err = fmt.Errorf("%s is still at %s", p.Name, folder.Self.URL)
			}
			return err
		})
		p.Kill() // It listens on its old loopback address until it starts again.
		p.URL = moved
		c.Restart(t, p)
	}
	c.Nodes[1].Kill()
	c.Sealers[1].Kill()
	for _, w := range append(records, seal(t, c.Client, 100, 200)...) {
		Eventually(t, func() error { return prove(t, c.Client, w, client.FromNode(c.Nodes[0].URL), client.MinEpoch(1)) })
	}
	Eventually(t, func() error {
		cert, err := pki.ParseCertificate(readFile(t, c.Nodes[0].Folder.Path(registry.IdentityFile)))
		if err != nil {
			return err
		}
		return cert.VerifyHostname(host)
	})
}
