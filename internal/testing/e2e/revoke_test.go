package e2e

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

func TestRevokeReturnsOnlyOnceItWorks(t *testing.T) {
	t.Parallel()
	c := Start(t)
	for _, name := range []string{"a", "b", "c"} {
		s := c.issue(t, "publisher", name, "--all-keys")
		var lines []line
		for _, node := range c.Nodes {
			lines = append(lines, dialLine(t, s, node))
		}
		c.Run(t, "", "revoke", "publisher", name).want(t, 0, "every credential")
		for i, node := range c.Nodes {
			if !lines[i].revoked(t) {
				t.Errorf("revoke has returned, and %s still takes the credential of %s", node.Name, name)
			}
		}
	}
}

func TestRevokeRefusesWhatWasNeverIssued(t *testing.T) {
	t.Parallel()
	c := Start(t)
	acme := c.issue(t, "publisher", "acme", "--all-keys")
	c.Run(t, "", "revoke", "publisher", "amce").want(t, exitUsage, "only acme, founder")
	c.Run(t, "", "revoke", "operator", "acme").want(t, exitUsage, "nothing was revoked")

	pair, err := pki.NewAuthority()
	Check(t, err)
	other, err := pki.ParseAuthority(pair.PEM())
	Check(t, err)
	foreign, err := other.Issue(pki.Identity{Role: pki.Publisher, Name: "acme"}, pki.DefaultLifetime)
	Check(t, err)
	file := filepath.Join(t.TempDir(), registry.PublisherFile)
	Check(t, os.WriteFile(file, foreign.PEM(), 0o600))
	c.Run(t, "", "revoke", "--file", file).want(t, exitUsage, "another registry")

	alice := c.issue(t, "operator", "alice") // Her folder has no record of acme.
	alice.text(t, exitUsage, "revoke", "publisher", "acme")
	acme.text(t, 0, "put", "k", "v")
	alice.text(t, 0, "revoke", "publisher", "acme", "--unlisted")
	acme.text(t, exitRefused, "put", "k", "w")
}

func TestAnOperatorIsRevokedAfterVeryManyPublishers(t *testing.T) {
	t.Parallel()
	c := Start(t)
	alice := c.issue(t, "operator", "alice")
	c.issue(t, "publisher", "acme", "--all-keys")
	keys := make([]wire.Hash, ledger.SharedRevocations+ledger.OwnRevocations)
	for i := range keys {
		rand.Read(keys[i][:])
	}
	var revoking errgroup.Group
	revoking.SetLimit(8)
	op := c.Operator(t)
	for some := range slices.Chunk(keys, 2000) { // A request holds no more.
		revoking.Go(func() error {
			_, err := op.Amend(t.Context(), wire.Amendment{Revoke: some})
			return err
		})
	}
	Check(t, revoking.Wait())
	c.Run(t, "", "revoke", "publisher", "acme").want(t, exitRefused, "another operator")
	alice.text(t, 0, "revoke", "publisher", "acme", "--unlisted")
	c.Run(t, "", "revoke", "operator", "alice").want(t, 0, "every credential")
	alice.text(t, exitRefused, "members")
}
