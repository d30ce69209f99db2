package cli

import (
	"crypto/x509"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/internal/app/operator"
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
			"any in a PEM file, which includes their renewals.\n" +
			"Once this has returned, no node takes a write of it, also on connections that are open. An operator's\n" +
			"unused invitations end too, and so does its leave for publishers to write unsigned.\n" +
			"If recovery keys are appointed, it fails unless the archives have backed the revocation up.\n\n" +
			"To keep that leave, run 'credential allow-unsigned' yourself first. The machines that the\n" +
			"operator added and the epochs that it pinned stay; 'members' and 'pin' list them.\n\n" +
			"A name that 'issue' has not recorded beside the config is refused as mistyped; add --unlisted if\n" +
			"it was issued elsewhere. --file checks every certificate before it revokes any, and refuses a\n" +
			"key that has a later certificate there.",
		RunE: func(cmd *cobra.Command, args []string) error {
			switch {
			case file == "" && len(args) == 2:
				id, err := parseHolder(args)
				if err == nil && !unlisted {
					err = a.checkIssued(id)
				}
				if err != nil {
					return err
				}
				return a.revoke(cmd, "every credential", []operator.Revocation{{Fingerprint: id.Fingerprint(), Holder: id}})
			case file != "" && len(args) == 0:
				return a.revokeFile(cmd, file)
			}
			return usageErrorf("revoke takes a role and a name, or --file")
		},
	})
	cmd.Flags().StringVar(&file, "file", "", "a PEM `file` with the certificates to revoke")
	cmd.Flags().BoolVar(&unlisted, "unlisted", false, "revoke a name that is not in "+registry.IssuedDir+"/ beside the config, as when it was issued elsewhere")
	return cmd
}

// revokeFile revokes the keys of all the certificates in a file, or none if one is amiss.
func (a *app) revokeFile(cmd *cobra.Command, file string) error {
	all, err := a.credentialsIn(file)
	if err != nil {
		return err
	}
	slices.SortStableFunc(all, func(x, y registry.Issued) int { return y.NotBefore.Compare(x.NotBefore) })
	issued, err := a.issuedByKey()
	if err != nil {
		return err
	}
	var keys []operator.Revocation
	seen := map[wire.Hash]bool{}
	for _, c := range all {
		if key := pki.Fingerprint(c.Certificate); !seen[key] {
			if err := checkNewest(file, c.Certificate, issued[key]); err != nil {
				return err
			}
			seen[key], keys = true, append(keys, operator.Revocation{Fingerprint: key, Holder: c.Holder})
		}
	}
	return a.revoke(cmd, "this key, with every credential for it,", keys)
}

func (a *app) revoke(cmd *cobra.Command, what string, all []operator.Revocation) error {
	op, err := a.operator(cmd)
	if err != nil {
		return err
	}
	err = op.Revoke(cmd.Context(), all, func(done []operator.Revocation, epoch uint64) (err error) {
		for i := 0; i < len(done) && err == nil; i++ {
			id := done[i].Holder
			if id.Role == pki.Operator {
				a.warn("its unused invitations are void, and publishers that it let write unsigned must sign until you allow that again; " +
					"check 'shardroot members' for machines that it has already added")
			}
			err = a.print(map[string]any{"role": id.Role, "name": id.Name, "epoch": epoch},
				"revoked %s of %s %s in epoch %d; the nodes now refuse it", what, id.Role, id.Name, epoch)
		}
		return err
	})
	if err != nil {
		return operatorError(err)
	}
	return a.awaitBackup(cmd, op)
}

// checkIssued refuses a name that may be mistyped, since revoking that would leave
// the one that was meant at work.
func (a *app) checkIssued(id pki.Identity) error {
	config, err := a.configPath()
	if err != nil {
		return err
	}
	holders, unread := registry.Holders(filepath.Dir(config))
	var names []string
	for _, holder := range holders {
		if holder.Role == id.Role {
			names = append(names, holder.Name)
		}
	}
	if slices.Contains(names, id.Name) {
		return nil
	} else if unread != nil {
		return fmt.Errorf("nothing was revoked: no readable record has that name, so add --unlisted if it is right: %w", unread)
	}
	slices.Sort(names)
	if names = slices.Compact(names); len(names) > maxNamesListed {
		names = append(names[:maxNamesListed], "and more")
	}
	return usageErrorf("nothing was revoked: no %s called %q was issued with this config, only %s; if it was issued elsewhere, add --unlisted",
		id.Role, id.Name, strings.Join(names, ", "))
}

// issuedByKey returns the certificates that were issued with the config, by their keys' fingerprints.
func (a *app) issuedByKey() (map[wire.Hash][]registry.Issued, error) {
	config, err := a.configPath()
	if err != nil {
		return nil, err
	}
	all, err := registry.ListIssued(filepath.Dir(config))
	if err != nil {
		return nil, fmt.Errorf("nothing was revoked: a record that may be of a renewal cannot be read, so mend it or move it away: %w", err)
	}
	byKey := map[wire.Hash][]registry.Issued{}
	for _, c := range all {
		key := pki.Fingerprint(c.Certificate)
		byKey[key] = append(byKey[key], c)
	}
	return byKey, nil
}

// checkNewest refuses a certificate whose key has been certified again. Whoever
// names an old file may well mean to keep the renewal, and a revocation is final.
func checkNewest(file string, cert *x509.Certificate, ofItsKey []registry.Issued) error {
	var renewals []registry.Issued
	for _, other := range ofItsKey {
		if other.NotBefore.After(cert.NotBefore) && time.Now().Before(other.NotAfter) {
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

// credentialsIn returns the certificates in file, which must be those of publishers or
// operators of this registry.
func (a *app) credentialsIn(file string) ([]registry.Issued, error) {
	all, err := registry.ReadIssued(file)
	if err != nil {
		return nil, err
	}
	config, err := a.clientConfig()
	if err != nil {
		return nil, err
	}
	for _, c := range all {
		if c.Holder.Peer() != 0 {
			return nil, usageErrorf("%s has the certificate of %v; a node is removed, and a sealer replaced", file, c.Holder)
		} else if !issuedBy(config, c.Certificate) {
			return nil, usageErrorf("nothing was changed: %s has a certificate of another registry", file)
		}
	}
	return all, nil
}
