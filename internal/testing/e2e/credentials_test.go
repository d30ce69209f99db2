package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
)

// putUnsigned writes as curl does, and returns the status.
func putUnsigned(t *testing.T, c *Cluster, s shell, key string) int {
	t.Helper()
	config, err := client.LoadConfig(s.config)
	Check(t, err)
	transport := new(http.Transport)
	transport.TLSClientConfig, err = config.TLS()
	Check(t, err)
	defer transport.CloseIdleConnections()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, c.Nodes[0].WriteURL+"/v1/key?key="+key, strings.NewReader("v"))
	Check(t, err)
	response, err := (&http.Client{Transport: transport}).Do(request)
	Check(t, err)
	response.Body.Close()
	return response.StatusCode
}

func TestOnlyListedCredentialsWriteUnsigned(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Signed = true })
	founder, old := shell{config: c.ConfigPath()}, c.issue(t, "publisher", "old", "--prefix", "old/")
	if out := c.Run(t, "", "status"); strings.Contains(out.Stdout, "unsigned") {
		t.Errorf("a new registry has a credential for unsigned writes:\n%s", out.Stdout)
	}
	want := func(s shell, key string, status int) {
		t.Helper()
		if got := putUnsigned(t, c, s, key); got != status {
			t.Errorf("an unsigned write to %s got status %d, want %d", key, got, status)
		}
	}
	want(founder, "k", http.StatusForbidden)
	want(old, "old/k", http.StatusForbidden)

	curl := c.issue(t, "publisher", "curl", "--prefix", "curl/", "--unsigned")
	want(curl, "curl/k", http.StatusOK)
	want(curl, "k", http.StatusForbidden)
	c.Run(t, "", "credential", "allow-unsigned", old.file(registry.PublisherFile)).want(t, 0, "trusted with keys under old/")
	want(old, "old/k", http.StatusOK)
	c.Run(t, "", "credential", "allow-unsigned", founder.file(registry.OperatorFile)).want(t, exitUsage, "writes no records")

	c.Run(t, "", "revoke", "publisher", "old").want(t, 0, "revoked")
	want(old, "old/k", http.StatusForbidden)
	Eventually(t, func() error {
		if out := c.Run(t, "", "status"); !strings.Contains(out.Stdout, "under curl/") || strings.Contains(out.Stdout, "old/") {
			return fmt.Errorf("status says %s", out.Stdout)
		}
		return nil
	})
	list := c.Run(t, "", "credential", "list").Stdout
	for _, line := range [][]string{{"operator", "founder", "until"}, {"publisher", "founder", "every key"}, {"curl", "until", "unsigned"}, {"old", "revoked in epoch"}} {
		if !hasLineWith(list, line...) {
			t.Errorf("no line has %q:\n%s", line, list)
		}
	}
}

func hasLineWith(text string, words ...string) bool {
	return slices.ContainsFunc(strings.Split(text, "\n"), func(line string) bool {
		return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(line, word) })
	})
}

func TestAPublisherKeepsItsOwnKeyAndOnlyCreates(t *testing.T) {
	t.Parallel()
	c, own, other := Start(t), filepath.Join(t.TempDir(), "own"), filepath.Join(t.TempDir(), "other")
	for _, dir := range []string{own, other} {
		Run(t, "", "credential", "request", dir).want(t, 0, "request.pem")
	}
	Run(t, "", "credential", "request", own).want(t, 1, "")
	c.Run(t, "", "issue", "publisher", "x", "--all-keys", "--out", t.TempDir(), "--request", filepath.Join(own, "key.pem")).want(t, 1, "not a request")
	answer := c.issue(t, "publisher", "acme", "--prefix", "acme/", "--create-only", "--request", filepath.Join(own, "request.pem"))
	for _, name := range []string{registry.ClientFile, registry.PublisherFile} {
		data, err := os.ReadFile(answer.file(name))
		if Check(t, err); strings.Contains(string(data), "PRIVATE") {
			t.Errorf("the operator's %s holds a key", name)
		}
	}
	Run(t, "", "credential", "accept", other, answer.config).want(t, 1, "does not answer")
	Run(t, "", "credential", "accept", own, answer.config).want(t, 0, "under acme/ (create only)")

	acme := shell{config: filepath.Join(own, registry.ClientFile)}
	acme.text(t, 0, "put", "--if-absent", "acme/1.0", "released")
	acme.text(t, exitRefused, "put", "--if-absent", "acme/1.0", "again").want(t, exitRefused, "condition")
	for _, args := range [][]string{{"put", "acme/1.0", "replaced"}, {"delete", "acme/1.0"}} {
		acme.text(t, exitRefused, args...).want(t, exitRefused, "forbidden")
	}
	c.Run(t, "", "get", "acme/1.0").want(t, 0, "released")
}
