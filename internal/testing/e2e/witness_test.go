package e2e

import (
	"bufio"
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/verify"
)

const torchwoodTool = "filippo.io/torchwood/cmd/%s@v0.9.0"

func runTool(t *testing.T, cmd *exec.Cmd) {
	t.Helper()
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", cmd, err, out)
	}
}

// serveAgent serves a new key as an ssh-agent does, which is where litewitness keeps its own.
func serveAgent(t *testing.T) (socket, fingerprint string) {
	t.Helper()
	_, private, err := ed25519.GenerateKey(nil)
	Check(t, err)
	public, err := ssh.NewPublicKey(private.Public())
	Check(t, err)
	keyring := agent.NewKeyring()
	Check(t, keyring.Add(agent.AddedKey{PrivateKey: private}))
	dir, err := os.MkdirTemp("", "agent") // A socket's path must be short.
	Check(t, err)
	listener, err := net.Listen("unix", filepath.Join(dir, "s"))
	Check(t, err)
	t.Cleanup(func() { listener.Close(); os.RemoveAll(dir) })
	go func() {
		if conn, err := listener.Accept(); err == nil {
			_ = agent.ServeAgent(keyring, conn) // It ends when litewitness does.
			conn.Close()
		}
	}()
	return listener.Addr().String(), ssh.FingerprintSHA256(public)
}

// A litewitness is a running process of the unmodified program.
type litewitness struct {
	*exec.Cmd
	key, url  string
	tools, db string
}

// installWitness returns the folder with its programs.
func installWitness(t *testing.T) (tools string) {
	tools = t.TempDir()
	install := exec.Command("go", "install", fmt.Sprintf(torchwoodTool, "litewitness"), fmt.Sprintf(torchwoodTool, "witnessctl"))
	install.Env = append(os.Environ(), "GOBIN="+tools)
	runTool(t, install)
	return tools
}

// addLog has w know a log, as the output of 'witness keys' gives it.
func (w litewitness) addLog(t *testing.T, log []string) {
	t.Helper()
	runTool(t, exec.Command(filepath.Join(w.tools, "witnessctl"), "add-log", w.db, "-origin", log[0]))
	for _, key := range log[1:] {
		runTool(t, exec.Command(filepath.Join(w.tools, "witnessctl"), "add-key", w.db, "-origin", log[0], "-key", key))
	}
}

// startWitness starts one that knows the log.
func startWitness(t *testing.T, tools, name string, log []string) litewitness {
	t.Helper()
	socket, fingerprint := serveAgent(t)
	address := fmt.Sprint("127.0.0.1:", devcluster.FreePorts(1))
	w := litewitness{url: "http://" + address, tools: tools, db: "-db=" + filepath.Join(t.TempDir(), "witness.db")}
	w.addLog(t, log)
	w.Cmd = exec.CommandContext(t.Context(), filepath.Join(tools, "litewitness"), w.db, "-name", name, "-ssh-agent", socket, "-key", fingerprint, "-listen", address)
	stderr, err := w.StderrPipe()
	Check(t, err)
	Check(t, w.Start())
	t.Cleanup(func() { _ = w.Wait() })
	for lines := bufio.NewReader(stderr); w.key == ""; {
		line, err := lines.ReadString('\n')
		Check(t, err)
		if found := regexp.MustCompile(`vkey=(\S+)`).FindStringSubmatch(line); found != nil {
			w.key = found[1]
		}
	}
	go func() { _, _ = io.Copy(io.Discard, stderr) }()
	return w
}

// slowed returns the witness behind a proxy that delays each request.
func (w litewitness) slowed(t *testing.T, delay time.Duration) litewitness {
	target := w.url
	proxy := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		time.Sleep(delay)
		status, body := forward(r, target+r.URL.Path)
		out.WriteHeader(status)
		_, _ = out.Write(body)
	}))
	t.Cleanup(proxy.Close)
	w.url = proxy.URL
	return w
}

func startRelay(t *testing.T, config string, witnesses ...litewitness) (relay *exec.Cmd, url string) {
	t.Helper()
	args := []string{Binary(t), "--config", config, "witness", "relay", "--listen=127.0.0.1:0"}
	for _, w := range witnesses {
		args = append(args, w.key, w.url)
	}
	relay, output := background(t, args...)
	line, err := output.ReadString('\n')
	Check(t, err)
	return relay, strings.Fields(line)[1]
}

// offerFork offers a witness a false checkpoint that one sealer has signed, and returns the status.
func offerFork(t *testing.T, c *Cluster, w litewitness) (status int) {
	t.Helper()
	stolen, err := c.Sealers[0].Folder.Signer()
	Check(t, err)
	fork := &verify.SignedRoot{Checkpoint: verify.Checkpoint{Size: 1}}
	body := rootlog.WitnessRequest(c.Client.Verifier().Key(), stolen, fork, 0, nil)
	Eventually(t, func() error { // It may not be listening yet.
		response, err := http.Post(w.url+"/add-checkpoint", "text/plain", bytes.NewReader(body))
		if err != nil {
			return err
		}
		status = response.StatusCode
		return response.Body.Close()
	})
	return status
}

func TestLitewitnessCosignsAndClientsRequireIt(t *testing.T) {
	t.Parallel()
	c, tools := Start(t), installWitness(t)
	plain := shell{config: c.ConfigPath()}
	log := strings.Fields(plain.text(t, 0, "witness", "keys").Stdout)
	one, two := startWitness(t, tools, "one.example", log), startWitness(t, tools, "two.example", log)

	// One sealer's key moves a witness that trusts the sealers onto a fork, but not these.
	naive := startWitness(t, tools, "naive.example", strings.Fields(plain.text(t, 0, "witness", "keys", "--sealers").Stdout))
	if gotNaive, got := offerFork(t, c, naive), offerFork(t, c, one); gotNaive != http.StatusOK || got != http.StatusForbidden {
		t.Errorf("a fork with one sealer's signature got status %d from a witness that trusts the sealers, and %d from one that trusts the relay", gotNaive, got)
	}

	bare, cosigned := filepath.Join(t.TempDir(), "bare"), filepath.Join(t.TempDir(), "cosigned")
	early := plain.last(t, 0, "put", "k", "before any witness", "--save", bare)
	plain.text(t, 0, "put", "k", "later")
	relay, url := startRelay(t, c.ConfigPath(), one, two)
	require := func(need int, relays ...string) shell {
		return plain.changeConfig(t, func(c *client.Config) {
			c.Witnesses = client.Witnesses{Keys: []string{one.key, two.key}, Need: need, Relays: relays}
		})
	}
	both := require(0, url)
	last := both.last(t, 0, "put", "k", "witnessed")
	both.last(t, 0, "watch", "--prefix=k", "--since", early.text("epoch"), "--until", last.text("epoch")).want(t, "changes", 1)
	export := t.TempDir()
	both.text(t, 0, "export", export)
	both.text(t, 0, "verify-export", export)

	// An epoch from before the witnesses is covered too, and its receipt says so offline.
	both.last(t, 0, "get", "k", "--epoch", early.text("epoch"), "--save", cosigned).want(t, "value", "before any witness")
	plain.last(t, 0, "verify", cosigned, "--witness", one.key, "--witness", two.key).want(t, "epoch", early.text("epoch"))
	plain.text(t, 5, "verify", bare, "--witness", one.key)
	both.text(t, 5, "verify", bare)

	// A second log, signed by the real sealers' keys, fools only a client without witnesses.
	newest, err := c.Client.Root(t.Context())
	Check(t, err)
	forked, _ := behindProxies(t, c, newFork(t, c, newest.Epoch).lie)
	forked.text(t, 0, "root")
	forked.text(t, 5, "root", "--witness", one.key, "--witness-relay", url)

	// Two slow witnesses skip checkpoints, each at its own pace, and must still meet.
	Check(t, relay.Process.Kill())
	relay, url = startRelay(t, c.ConfigPath(), one.slowed(t, 4*time.Second), two.slowed(t, 2900*time.Millisecond))
	require(2, url).last(t, 0, "get", "k").want(t, "value", "witnessed")

	// A new relay learns from the witnesses where they are. With one of them gone,
	// roots go on, and only clients that need it stop.
	Check(t, relay.Process.Kill())
	Check(t, two.Process.Kill())
	Check(t, os.Symlink(plain.file("relay-key.pem"), both.file("relay-key.pem")))
	_, second := startRelay(t, both.config, one, two)
	plain.text(t, 0, "put", "k", "one witness left")
	require(1, url, second).last(t, 0, "get", "k").want(t, "present", true)
	config, err := client.LoadConfig(require(2, second).config)
	Check(t, err)
	strict, err := client.New(config, client.Options{ReadTimeout: 8 * EpochInterval})
	Check(t, err)
	defer strict.Close()
	if answer, err := strict.Get(t.Context(), []byte("k")); !errors.Is(err, client.ErrNotWitnessed) {
		t.Errorf("got %+v and %v, want ErrNotWitnessed", answer, err)
	}
	plain.text(t, 1, "get", "k", "--witness", one.key)
	plain.text(t, 1, "get", "k", "--witnesses-needed=1")
}
