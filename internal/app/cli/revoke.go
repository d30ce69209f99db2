package cli

import (
	"crypto/x509"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
)

func init() { register(groupOperate, revokeCommand) }

// maxNamesListed bounds the names that an error offers.
const maxNamesListed = 20

func revokeCommand(a *app) *cobra.Command {
	var file string
	var unlisted bool
	cmd := withOperator(&cobra.Command{
		Use:   "revoke ((publisher | operator) NAME | --file FILE)",
		Short: "End a publisher's or an operator's rights, for good",
		Long: "Revoke every credential with a name, future ones too, or with --file every one that has the key of\n" +
			"the one in a PEM file, which includes its renewals.\n" +
			"Once this has returned, no node takes a write of it, also on connections that are open. An operator's\n" +
			"unused invitations end too, and so does its leave for publishers to write unsigned.",
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			var id pki.Identity
			var fingerprint wire.Hash
			what := "every credential"
			switch {
			case file == "" && len(args) == 2:
				if id, err = parseHolder(args); err == nil && !unlisted {
					err = a.checkIssued(id)
				}
				fingerprint = id.Fingerprint()
			case file != "" && len(args) == 0:
				what = "this key, with every credential for it,"
				var cert *x509.Certificate
				if cert, id, err = a.credentialIn(file); err == nil {
					fingerprint, err = pki.Fingerprint(cert), a.checkNewest(file, cert)
				}
			default:
				err = usageErrorf("revoke takes a role and a name, or --file")
			}
			if err != nil {
				return err
			}
			epoch, err := a.amend(cmd, wire.Amendment{Revoke: []wire.Hash{fingerprint}})
			if err != nil {
				return err
			}
			if id.Role == pki.Operator {
				a.warn("its unused invitations are void, and publishers that it let write unsigned must sign until you allow that again; " +
					"check 'shardroot members' for machines that it has already added")
			}
			return a.print(map[string]any{"role": id.Role, "name": id.Name, "epoch": epoch + 1},
				"revoked %s of %s %s in epoch %d; the nodes now refuse it", what, id.Role, id.Name, epoch+1)
		},
	})
	cmd.Flags().StringVar(&file, "file", "", "a PEM `file` with the certificate to revoke")
	cmd.Flags().BoolVar(&unlisted, "unlisted", false, "revoke a name that is not in "+registry.IssuedDir+"/ beside the config, as when it was issued elsewhere")
	return cmd
}

// checkIssued refuses a name that may be mistyped, since revoking that would leave
// the one that was meant at work.
func (a *app) checkIssued(id pki.Identity) error {
	config, err := a.configPath()
	if err != nil {
		return err
	}
	holders, err := registry.Holders(filepath.Dir(config))
	if err != nil {
		return err
	}
	var names []string
	for _, holder := range holders {
		if holder.Role == id.Role {
			names = append(names, holder.Name)
		}
	}
	if slices.Contains(names, id.Name) {
		return nil
	}
	slices.Sort(names)
	if names = slices.Compact(names); len(names) > maxNamesListed {
		names = append(names[:maxNamesListed], "and more")
	}
	return usageErrorf("nothing was revoked: no %s called %q was issued with this config, only %s; if it was issued elsewhere, add --unlisted",
		id.Role, id.Name, strings.Join(names, ", "))
}

// checkNewest refuses a certificate whose key has been certified again. Whoever
// names an old file may well mean to keep the renewal, and a revocation is final.
func (a *app) checkNewest(file string, cert *x509.Certificate) error {
	config, err := a.configPath()
	if err != nil {
		return err
	}
	all, err := registry.ListIssued(filepath.Dir(config))
	if err != nil {
		return err
	}
	var renewals []registry.Issued
	for _, other := range all {
		if pki.Fingerprint(other.Certificate) == pki.Fingerprint(cert) && !other.Equal(cert) && other.NotBefore.After(cert.NotBefore) && time.Now().Before(other.NotAfter) {
			renewals = append(renewals, other)
		}
	}
	if len(renewals) == 0 {
		return nil
	}
	newest := slices.MaxFunc(renewals, func(x, y registry.Issued) int { return x.NotBefore.Compare(y.NotBefore) })
	return usageErrorf("nothing was revoked: that would end the key of %s, and so its renewal too. If you mean that, name %s. "+
		"To end only the old rights, first renew the publisher with a new key", file, newest.Path)
}

// credentialIn returns the certificate in file, which must be that of a publisher or
// an operator of this registry.
func (a *app) credentialIn(file string) (*x509.Certificate, pki.Identity, error) {
	cert, id, err := registry.ReadHolder(file)
	if err != nil {
		return nil, id, err
	} else if id.Peer() != 0 {
		return nil, id, usageErrorf("%s is the certificate of %v; a node is removed, and a sealer replaced", file, id)
	}
	config, err := a.clientConfig()
	if err == nil && !issuedBy(config, cert) {
		err = usageErrorf("nothing was changed: %s is a certificate of another registry", file)
	}
	return cert, id, err
}
