package e2e

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
)

// issue makes a credential, and returns a shell that uses it.
func (c *Cluster) issue(t *testing.T, args ...string) shell {
	t.Helper()
	dir := filepath.Join(t.TempDir(), "credential")
	c.Run(t, "", append([]string{"issue", "--out", dir}, args...)...).want(t, 0, "issued")
	return shell{config: filepath.Join(dir, registry.ClientFile)}
}

func (s shell) file(name string) string { return filepath.Join(filepath.Dir(s.config), name) }

// outcomes counts how writes of count keys under a prefix end.
func outcomes(t *testing.T, c *client.Client, prefix string, count int) map[string]int {
	t.Helper()
	writes := make([]client.Write, count)
	for i := range writes {
		writes[i] = client.Write{Key: fmt.Append([]byte(prefix), i)}
	}
	results, err := c.Write(t.Context(), writes...)
	Check(t, err)
	counts := map[string]int{}
	for _, r := range results {
		counts[strings.TrimSpace(fmt.Sprint(r.Outcome, " ", r.Reason))]++
	}
	return counts
}

func TestAPublisherKeepsToItsPrefixesAndItsRate(t *testing.T) {
	t.Parallel()
	c := Start(t)
	acme := c.issue(t, "publisher", "acme", "--prefix", "acme/", "--prefix", "a,b/")
	acme.text(t, 0, "put", "acme/x", "1")
	acme.text(t, 0, "put", "a,b/x", "1")
	c.Run(t, "", "put", "acme", "the founder's").want(t, 0, "")
	for _, args := range [][]string{{"put", "acme", "1"}, {"delete", "acme"}, {"put", "b/x", "1"}, {"put", "ACME/x", "1"}} {
		acme.text(t, exitRefused, args...).want(t, exitRefused, "forbidden")
	}
	c.Run(t, "", "get", "acme").want(t, 0, "the founder's")
	c.Run(t, "", "issue", "publisher", "x", "--out", "x").want(t, exitUsage, "--prefix or --all-keys")
	c.Run(t, "", "issue", "publisher", "x", "--out", "x", "--prefix", "").want(t, exitUsage, "every key")
	c.Run(t, "", "issue", "node", "9", "--out", "x").want(t, exitUsage, "publisher or operator")
	c.Run(t, "", "issue", "publisher", "x", "--all-keys", "--out", acme.file("")).want(t, 1, "exists")

	const rate, burst, offered = 10, 20, 2000
	slow := c.issue(t, "publisher", "slow", "--prefix", "slow/", "--rate", fmt.Sprint(rate))
	start := time.Now()
	got := outcomes(t, Open(t, slow.config), "slow/", offered)
	allowed := burst + int(rate*time.Since(start).Seconds())
	if got["sealed"] < burst || got["sealed"] > allowed || got["sealed"]+got["refused rate_limited"] != offered {
		t.Errorf("got %v, want %d to %d sealed and the rest refused as rate_limited", got, burst, allowed)
	}
	if got := outcomes(t, Open(t, acme.config), "acme/", offered); got["sealed"] != offered {
		t.Errorf("a publisher without a rate got %v", got)
	}
}

// A line is one open TLS connection to a node's write port.
type line struct {
	*http.Client
	url string
}

func dialLine(t *testing.T, s shell, node *devcluster.Process) line {
	t.Helper()
	config, err := client.LoadConfig(s.config)
	Check(t, err)
	transport := new(http.Transport)
	transport.TLSClientConfig, err = config.TLS()
	Check(t, err)
	verify, handshakes := transport.TLSClientConfig.VerifyConnection, 0
	transport.TLSClientConfig.VerifyConnection = func(state tls.ConnectionState) error {
		if handshakes++; handshakes > 1 {
			return errors.New("the first connection was closed")
		}
		return verify(state)
	}
	t.Cleanup(transport.CloseIdleConnections)
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return line{&http.Client{Transport: transport, CheckRedirect: stay}, node.WriteURL}
}

func (l line) revoked(t *testing.T) bool {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, l.url+"/v1/key?key=k", strings.NewReader("v"))
	Check(t, err)
	response, err := l.Do(request)
	Check(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	Check(t, err)
	return response.StatusCode == http.StatusForbidden && bytes.Contains(body, []byte("revoked"))
}

func TestRevocationReachesOpenConnectionsAndOutlastsDisks(t *testing.T) {
	t.Parallel()
	c := Start(t)
	leaked, renewed := c.issue(t, "publisher", "acme", "--all-keys"), c.issue(t, "publisher", "acme", "--all-keys")
	var lines []line
	for _, node := range c.Nodes {
		if lines = append(lines, dialLine(t, leaked, node)); lines[len(lines)-1].revoked(t) {
			t.Fatalf("%s refuses a good credential", node.Name)
		}
	}
	promised := shell{config: c.ConfigPath()}.last(t, 0, "revoke", "--file", leaked.file(registry.PublisherFile)).text("epoch")
	for i, node := range c.Nodes {
		Eventually(t, func() error { return nodeHasEpoch(t, node, parseUint(t, promised)) })
		if !lines[i].revoked(t) {
			t.Errorf("%s has epoch %s and still takes the credential", node.Name, promised)
		}
	}
	renewed.text(t, 0, "put", "k", "v")
	c.Run(t, "", "revoke", "publisher", "acme").want(t, 0, "every credential")

	for _, p := range c.Processes() {
		p.Kill()
	}
	Check(t, errors.Join(os.RemoveAll(c.Nodes[0].DataDir), os.RemoveAll(c.Sealers[0].DataDir)))
	c.Restart(t, c.Processes()...)
	// Without an operator's credential, issue cannot learn of the revocation.
	later := c.issue(t, "publisher", "acme", "--all-keys", "--operator", filepath.Join(t.TempDir(), "none"))
	for _, s := range []shell{leaked, renewed, later} {
		for _, node := range c.Nodes {
			if !dialLine(t, s, node).revoked(t) {
				t.Errorf("after a restart, %s takes a revoked credential", node.Name)
			}
		}
		s.text(t, exitRefused, "put", "k", "w").want(t, exitRefused, "revoked")
	}
	seal(t, c.Client, 0, 50)

	alice := c.issue(t, "operator", "alice")
	alice.text(t, 0, "revoke", "operator", "founder")
	Eventually(t, func() error {
		if out := c.Run(t, "", "members"); out.Code != exitRefused || !strings.Contains(out.Stderr, "revoked") {
			return fmt.Errorf("a revoked operator got %+v", out)
		}
		return nil
	})
	alice.text(t, exitUsage, "revoke", "--file", c.Nodes[0].Folder.Path(registry.IdentityFile))
}

func parseUint(t *testing.T, text string) (n uint64) {
	t.Helper()
	_, err := fmt.Sscan(text, &n)
	Check(t, err)
	return n
}

func nodeHasEpoch(t *testing.T, node *devcluster.Process, epoch uint64) error {
	var stats httpwire.Stats
	body, err := daemon.Probe(t.Context(), node.URL+httpwire.PathStats)
	Check(t, err)
	Check(t, json.Unmarshal(body, &stats))
	if stats.Epoch < epoch {
		return fmt.Errorf("%s is at epoch %d", node.Name, stats.Epoch)
	}
	return nil
}

// shellBlock returns the block of shell commands in a page of the manual that has the given text.
func shellBlock(t *testing.T, page, text string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join("..", "..", "..", "docs", page))
	Check(t, err)
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(content), -1) {
		if strings.Contains(block[1], text) {
			return block[1]
		}
	}
	t.Fatalf("%s has no commands with %q", page, text)
	return ""
}

// bash runs a script that has the program on its path. It skips the test if a tool is missing.
func bash(t *testing.T, script string, tools ...string) *exec.Cmd {
	t.Helper()
	for _, tool := range append(tools, "bash") {
		if _, err := exec.LookPath(tool); err != nil {
			Lacks(t, "the programs of the manual's examples", err)
		}
	}
	cmd := exec.CommandContext(t.Context(), "bash", "-c", script)
	cmd.Env = append(os.Environ(), "PATH="+filepath.Dir(Binary(t))+":"+os.Getenv("PATH"))
	return cmd
}

// TestTheReleaseRecipeShowsAllOrNone races two publishers of one version, after a
// third died half way. Their rate spreads each import over several epochs.
func TestTheReleaseRecipeShowsAllOrNone(t *testing.T) {
	t.Parallel()
	const records = 600
	c := Start(t)
	acme, dir := c.issue(t, "publisher", "acme", "--prefix", "acme/", "--rate", "200"), t.TempDir()
	recipe := shellBlock(t, "publishers.md", "publish()")
	command := func(line string) *exec.Cmd {
		cmd := bash(t, recipe+line, "jq", "sha256sum")
		cmd.Dir, cmd.Env = dir, append(cmd.Env, "SHARDROOT_CONFIG="+acme.config)
		return cmd
	}
	for _, name := range []string{"dead", "left", "right"} {
		var file bytes.Buffer
		for n := range records {
			if fmt.Fprintf(&file, "%s-%d\tfrom-%s\n", name, n, name); name == "dead" && n == records/10 {
				file.WriteString(strings.Repeat("k", 2000) + "\tv\n")
				break
			}
		}
		Check(t, os.WriteFile(filepath.Join(dir, name), file.Bytes(), 0o600))
	}
	for _, failing := range []string{
		"publish 1.0 dead", "publish 1.0 mistyped", "publish 1.0 <(head -n 1 left; false)", `printf '\357\273\277\r\n' >blank; publish 1.0 blank`,
		"sha256sum() { false; }; publish 1.0 left", `sed() { command sed "$@" | head -n 1; false; }; publish 1.0 left`,
	} {
		if command(failing).Run() == nil {
			t.Fatalf("%s: the release was published", failing)
		}
	}

	rivals := []*exec.Cmd{command("publish 1.0 left"), command("publish 1.0 right")}
	var publishing sync.WaitGroup
	defer publishing.Wait()
	for _, cmd := range rivals {
		cmd.Stderr = t.Output()
		publishing.Go(func() { _ = cmd.Run() }) // The exit codes are checked below.
	}
	var release []byte
	Eventually(t, func() (err error) {
		fetch := command("fetch 1.0")
		if release, err = fetch.Output(); err != nil && (fetch.ProcessState.ExitCode() != 3 || len(release) > 0) {
			t.Fatalf("fetch printed %q and ended with %v, want a proven absence", release, err)
		}
		return err
	})
	publishing.Wait()
	codes := []int{rivals[0].ProcessState.ExitCode(), rivals[1].ProcessState.ExitCode()}
	winner := slices.Index(codes, 0)
	if winner < 0 || codes[1-winner] != exitRefused {
		t.Fatalf("the rivals ended with %v, want one 0 and one %d", codes, exitRefused)
	}
	if own, all := bytes.Count(release, []byte("from-"+[]string{"left", "right"}[winner])), bytes.Count(release, []byte("from-")); own != records || all != records {
		t.Errorf("the first release that was seen has %d records, %d of them the winner's, want %d", all, own, records)
	}
}

// shownCertificate returns the certificate on a process's peer port.
func shownCertificate(t *testing.T, p *devcluster.Process) *x509.Certificate {
	t.Helper()
	conn, err := tls.Dial("tcp", p.Folder.Self.Addr, pki.KnownServer(nil, p.Folder.Self.Key))
	Check(t, err)
	defer conn.Close()
	return conn.ConnectionState().PeerCertificates[0]
}

// shortenCertificate gives a process a certificate for its own key that lasts only so long.
func (c *Cluster) shortenCertificate(t *testing.T, p *devcluster.Process, lifetime time.Duration) {
	t.Helper()
	key, err := pki.ParseKey(readFile(t, p.Folder.Path(registry.IdentityFile)))
	Check(t, err)
	cert, err := readAuthority(t, filepath.Join(c.Dir, registry.AuthorityFile)).Certify(pki.PeerIdentity(p.Folder.Self.ID), key.Public(), lifetime)
	Check(t, err)
	Check(t, p.Folder.WriteIdentity(pki.KeyPair{Certificate: cert, Key: key.PEM()}))
}

func readAuthority(t *testing.T, path string) *pki.Authority {
	t.Helper()
	authority, err := pki.ParseAuthority(readFile(t, path))
	Check(t, err)
	return authority
}

func TestCertificatesRenewUnderLoad(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Spec.WindowEpochs = 10_000 })
	flow, machine := startFlow(t, c.Client), c.Spec.MachineDir(c.RegistryDir(), 0)
	shown := map[wire.Peer]*x509.Certificate{}
	awaitNew := func(p *devcluster.Process) *x509.Certificate {
		t.Helper()
		old := shown[p.Folder.Self.ID]
		Eventually(t, func() error {
			if shown[p.Folder.Self.ID] = shownCertificate(t, p); shown[p.Folder.Self.ID].Equal(old) {
				return fmt.Errorf("%s shows its old certificate", p.Name)
			}
			return nil
		})
		return shown[p.Folder.Self.ID]
	}
	for _, p := range c.Processes() {
		awaitNew(p)
	}
	Run(t, "", "renew", machine).want(t, 0, "renewed the certificate of sealer-3")
	for _, p := range c.Processes() {
		awaitNew(p)
	}
	// New connections meet the new certificates, also those of a tool that checks host names.
	seal(t, Open(t, c.ConfigPath()), 1_000_000, 1_000_050)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(c.Nodes[0].Folder.Authority))
	conn, err := tls.Dial("tcp", strings.TrimPrefix(c.Nodes[0].WriteURL, "https://"), &tls.Config{RootCAs: roots})
	Check(t, err)
	conn.Close()

	// A process that nobody tends renews its own.
	c.shortenCertificate(t, c.Nodes[0], 30*time.Second)
	if short, next := awaitNew(c.Nodes[0]), awaitNew(c.Nodes[0]); time.Until(short.NotAfter) > time.Minute || time.Until(next.NotAfter) < time.Hour {
		t.Errorf("got certificates until %v and %v, want a short one and then a long one", short.NotAfter, next.NotAfter)
	}
	flow.check(t, c.Client)
	for n, r := range flow.results {
		if r.Outcome != client.Sealed {
			t.Fatalf("record %d ended as %+v", n, r)
		}
	}

	// A machine that was off for too long needs the authority.
	late := c.Nodes[1]
	late.Kill()
	for _, lifetime := range []time.Duration{-time.Hour, time.Second} {
		c.shortenCertificate(t, late, lifetime)
		end := time.Now().Add(lifetime)
		Eventually(t, func() error {
			root, err := c.Client.Root(t.Context())
			if err == nil && !root.Time.After(end) {
				err = fmt.Errorf("the latest root is of %v", root.Time)
			}
			return err
		})
		Run(t, "", late.Command[1:]...).want(t, 1, "expired")
		Run(t, "", "renew", machine).want(t, 1, "only the authority")
	}
	Run(t, "", "renew", machine, "--authority", filepath.Join(c.Dir, registry.AuthorityFile)).want(t, 0, "node-2")
	c.Restart(t, late)
}
