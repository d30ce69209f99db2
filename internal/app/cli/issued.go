package cli

import (
	"cmp"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
)

func init() {
	register(groupOperate, func(a *app) *cobra.Command {
		cmd := &cobra.Command{Use: "credential", Short: "List credentials, request one for your own key, or let one write unsigned"}
		cmd.AddCommand(listCredentialsCommand(a), requestCommand(a), acceptCommand(a), allowUnsignedCommand(a))
		return cmd
	})
}

func allowUnsignedCommand(a *app) *cobra.Command {
	return withOperator(&cobra.Command{
		Use:   "allow-unsigned FILE...",
		Short: "Let publishers' credentials write without signing, as curl does",
		Long: "Let the publishers' credentials in some PEM files write without signing, as if they had been issued\n" +
			"with --unsigned. Any primary can then forge their writes. That ends when they expire, or when they or you are revoked.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, files []string) error {
			var certificates [][]byte
			var holders []pki.Identity
			for _, file := range files {
				all, err := a.credentialsIn(file)
				if err != nil {
					return err
				}
				for _, c := range all {
					if c.Holder.Role != pki.Publisher {
						return usageErrorf("nothing was changed: %s has the certificate of %v, who writes no records", file, c.Holder)
					}
					certificates, holders = append(certificates, c.Raw), append(holders, c.Holder)
				}
			}
			op, err := a.operator(cmd)
			if err == nil {
				err = operatorError(op.AllowUnsigned(cmd.Context(), certificates))
			}
			for i := 0; i < len(holders) && err == nil; i++ {
				err = a.print(map[string]any{"name": holders[i].Name, "unsigned": true},
					"publisher %s may write unsigned, so every primary is trusted with %s", holders[i].Name, a.describeRights(holders[i]))
			}
			return err
		},
	})
}

// describeRights says what a publisher may write.
func (a *app) describeRights(id pki.Identity) string {
	text := "every key"
	if len(id.Prefixes) > 0 {
		var prefixes []string
		for _, prefix := range id.Prefixes {
			prefixes = append(prefixes, a.showKey(prefix))
		}
		text = "keys under " + strings.Join(prefixes, ", ")
	}
	if id.CreateOnly {
		text += " (create only)"
	}
	return text
}

func listCredentialsCommand(a *app) *cobra.Command {
	return withOperator(&cobra.Command{
		Use:   "list",
		Short: "List the credentials that were issued, and what was revoked",
		Long: "List the credentials that were issued with this config, and those that may write unsigned, each with\n" +
			"its state. A revocation that matches none of them is listed by its fingerprint.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			roster, err := a.roster(cmd)
			if err != nil {
				return err
			}
			issued, unread := a.knownCredentials(roster)
			matched := map[wire.Hash]bool{}
			for _, c := range issued {
				matched[pki.Fingerprint(c.Certificate)], matched[c.Holder.Fingerprint()] = true, true
				if err := a.printCredential(c, roster); err != nil {
					return err
				}
			}
			for _, r := range roster.Revoked {
				if matched[r.Fingerprint] {
					continue
				}
				err := a.print(map[string]any{"fingerprint": r.Fingerprint, "state": "revoked", "revoked_epoch": r.Epoch},
					"revoked in epoch %d: %x, a removed process or a credential that was issued elsewhere", r.Epoch, r.Fingerprint)
				if err != nil {
					return err
				}
			}
			return unread
		},
	})
}

// knownCredentials returns each certificate once that is kept beside the config, is in
// the config, or is listed by the sealers. An error may come with those that could be read.
func (a *app) knownCredentials(roster *wire.Roster) ([]registry.Issued, error) {
	config, err := a.clientConfig()
	if err != nil {
		return nil, err
	}
	path, err := a.configPath()
	if err != nil {
		return nil, err
	}
	all, err := registry.ListIssued(filepath.Dir(path))
	others := roster.Unsigned
	if own, err := pki.ParseCertificate([]byte(config.Certificate)); err == nil {
		others = append(slices.Clip(others), own.Raw)
	}
	for _, der := range others {
		if cert, err := x509.ParseCertificate(der); err == nil {
			id, _ := pki.IdentityOf(cert) // No node takes a write of one that names nobody.
			all = append(all, registry.Issued{Certificate: cert, Holder: id})
		}
	}
	slices.SortStableFunc(all, func(x, y registry.Issued) int {
		return cmp.Or(cmp.Compare(x.Holder.String(), y.Holder.String()), x.NotAfter.Compare(y.NotAfter), slices.Compare(x.Raw, y.Raw))
	})
	return slices.CompactFunc(all, func(x, y registry.Issued) bool { return x.Equal(y.Certificate) }), err
}

// revocationOf returns that of c's key or name, or nil.
func revocationOf(c registry.Issued, roster *wire.Roster) *wire.Revocation {
	key, name := pki.Fingerprint(c.Certificate), c.Holder.Fingerprint()
	if i := slices.IndexFunc(roster.Revoked, func(r wire.Revocation) bool { return r.Fingerprint == key || r.Fingerprint == name }); i >= 0 {
		return &roster.Revoked[i]
	}
	return nil
}

func (a *app) printCredential(c registry.Issued, roster *wire.Roster) error {
	id, key := c.Holder, pki.Fingerprint(c.Certificate)
	object := map[string]any{"role": id.Role, "name": id.Name, "fingerprint": key, "expires": c.NotAfter, "state": "active", "file": c.Path}
	state := "until " + c.NotAfter.Format(time.DateOnly)
	if r := revocationOf(c, roster); r != nil {
		object["state"], object["revoked_epoch"] = "revoked", r.Epoch
		state = fmt.Sprint("revoked in epoch ", r.Epoch)
	} else if time.Now().After(c.NotAfter) {
		object["state"], state = "expired", "expired on "+c.NotAfter.Format(time.DateOnly)
	}
	var rights string
	if id.Role == pki.Publisher {
		prefixes := []string{}
		for _, prefix := range id.Prefixes {
			prefixes = append(prefixes, hex.EncodeToString(prefix))
		}
		unsigned := slices.ContainsFunc(roster.Unsigned, func(der []byte) bool { return slices.Equal(der, c.Raw) })
		object["prefixes_hex"], object["rate"], object["create_only"], object["unsigned"] = prefixes, id.WritesPerSecond, id.CreateOnly, unsigned
		if rights = "  " + a.describeRights(id); id.WritesPerSecond > 0 {
			rights += fmt.Sprintf("; %d a second", id.WritesPerSecond)
		}
		if unsigned {
			rights += "; unsigned"
		}
	}
	return a.print(object, "%-9s %-16s %x  %-22s%s", id.Role, id.Name, key[:8], state, rights)
}
