package e2e

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
)

func TestRevokingAnOperatorEndsWhatItGranted(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Signed = true })
	leaver, curl := c.issue(t, "operator", "leaver"), c.issue(t, "publisher", "curl", "--all-keys")
	asLeaver, credential := "--operator="+leaver.file(registry.OperatorFile), curl.file(registry.PublisherFile)
	want := func(status int) {
		t.Helper()
		if got := putUnsigned(t, c, curl, "k"); got != status {
			t.Errorf("an unsigned write got status %d, want %d", got, status)
		}
	}
	invitation := c.invite(t, "--replace", "sealer-2", asLeaver)
	c.Run(t, "", "credential", "allow-unsigned", credential, asLeaver).want(t, 0, "may write unsigned")
	want(http.StatusOK)

	c.Run(t, "", "revoke", "operator", "leaver").want(t, 0, "revoked")
	Run(t, "", "join", "--no-serve", t.TempDir(), invitation).want(t, exitRefused, "revoked")
	want(http.StatusForbidden)
	curl.text(t, 0, "put", "k", "signed")
	if out := c.Run(t, "", "status"); strings.Contains(out.Stdout, "unsigned") || strings.Contains(out.Stdout, "faulty") {
		t.Errorf("status says:\n%s", out.Stdout)
	}

	c.Run(t, "", "credential", "allow-unsigned", credential).want(t, 0, "may write unsigned")
	want(http.StatusOK)
	c.Run(t, "", "revoke", "publisher", "curl").want(t, 0, "revoked")
	c.Run(t, "", "credential", "allow-unsigned", credential).want(t, exitRefused, "revoked or has expired")
}

func TestRevokingAnOldFileDoesNotEndItsRenewalUnasked(t *testing.T) {
	t.Parallel()
	c, own := Start(t), filepath.Join(t.TempDir(), "own")
	Run(t, "", "credential", "request", own).want(t, 0, "request.pem")
	grant := func(prefix string) string {
		answer := c.issue(t, "publisher", "acme", "--prefix", prefix, "--request", filepath.Join(own, "request.pem"))
		Run(t, "", "credential", "accept", own, answer.config).want(t, 0, prefix)
		return answer.file(registry.PublisherFile)
	}
	old := grant("a")
	time.Sleep(time.Second) // Certificates are dated to the second.
	renewal, acme := grant("acme/"), shell{config: filepath.Join(own, registry.ClientFile)}
	c.Run(t, "", "revoke", "--file", old).want(t, exitUsage, "its renewal too")
	acme.text(t, 0, "put", "acme/1", "v")
	c.Run(t, "", "revoke", "--file", renewal).want(t, 0, "this key")
	acme.text(t, exitRefused, "put", "acme/2", "v")
}
