package cli

import (
	"context"
	"crypto"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/operator"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/sys/userfile"
)

func init() {
	register(groupOperate, issueCommand)
	register(groupOperate, renewCommand)
}

const (
	authorityFlag = "authority"
	// defaultCredentialDays is the lifetime of a publisher's or operator's certificate.
	defaultCredentialDays = 365
	maxCredentialDays     = 3650
)

// parseHolder reads the two arguments that name a publisher or an operator.
func parseHolder(args []string) (pki.Identity, error) {
	id := pki.Identity{Role: pki.Role(args[0]), Name: args[1]}
	if id.Role != pki.Publisher && id.Role != pki.Operator {
		return id, usageErrorf("the role is publisher or operator, not %q", args[0])
	}
	if err := id.Validate(); err != nil {
		return id, withCode(exitUsage, err)
	}
	return id, nil
}

func (a *app) authority(cmd *cobra.Command) (*pki.Authority, error) {
	data, err := a.readSecret(cmd, authorityFlag, registry.AuthorityFile)
	if err != nil {
		return nil, err
	}
	return pki.ParseAuthority(data)
}

type issueFlags struct {
	prefixes             []string
	allKeys              bool
	rate                 uint32
	days                 int
	out                  string
	request              string
	createOnly, unsigned bool
}

func issueCommand(a *app) *cobra.Command {
	var f issueFlags
	cmd := &cobra.Command{
		Use:   "issue (publisher | operator) NAME --out FOLDER",
		Short: "Make a credential for a publisher or an operator",
		Long: "Make a credential, and write it to a new folder with a client.json that uses it. It works at once.\n" +
			"This needs the authority's key, and no connection to the registry unless it is --unsigned. With one, it\n" +
			"refuses a name or key that was revoked. With --request the publisher keeps its own key, and the folder\n" +
			"holds no secret.\n\n" +
			"If the sealers cannot be asked about revocations within 3 s, it says so and goes on.",
		Example: "  shardroot issue publisher acme --prefix acme/ --rate 1000 --out acme",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			id, err := f.identity(a, args)
			if err != nil {
				return err
			}
			if cmd.Flags().Changed("rate") && f.rate == 0 {
				return usageErrorf("--rate is at least 1; leave it out for no limit")
			}
			if err = a.issue(cmd, id, &f); errors.Is(err, pki.ErrTooLarge) {
				return usageErrorf("%w; give it fewer or shorter prefixes, or issue several", err)
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.StringArrayVar(&f.prefixes, "prefix", nil, "a publisher may write the keys that start with this; repeat it for more")
	flags.BoolVar(&f.allKeys, "all-keys", false, "a publisher may write every key")
	flags.Uint32Var(&f.rate, "rate", 0, "the most `writes` a second that each node takes from a publisher (default no limit)")
	flags.BoolVar(&f.createOnly, "create-only", false, "a publisher may add records, but never change or delete one")
	flags.BoolVar(&f.unsigned, "unsigned", false, "a publisher may write without signing, as curl does; any primary can then forge its writes")
	flags.StringVar(&f.request, "request", "", "certify the key in this `file` from 'credential request', in place of making one")
	flags.IntVar(&f.days, "days", defaultCredentialDays, "how long it lasts")
	flags.StringVar(&f.out, "out", "", "the `folder` to create; it must be empty or missing")
	flags.String(authorityFlag, "", "the authority's key `file` (default "+registry.AuthorityFile+" beside the config)")
	return withOperator(cmd)
}

func (f *issueFlags) identity(a *app, args []string) (pki.Identity, error) {
	id, err := parseHolder(args)
	switch {
	case err != nil:
		return id, err
	case f.out == "":
		return id, usageErrorf("--out must name the folder to create")
	case f.days < 1 || f.days > maxCredentialDays:
		return id, usageErrorf("--days is from 1 to %d", maxCredentialDays)
	case id.Role == pki.Operator && (f.allKeys || f.rate > 0 || len(f.prefixes) > 0 || f.createOnly || f.unsigned || f.request != ""):
		return id, usageErrorf("an operator writes no records, so --prefix, --all-keys, --rate, --create-only, --unsigned and --request do not apply")
	case id.Role == pki.Publisher && f.allKeys == (len(f.prefixes) > 0):
		return id, usageErrorf("a publisher needs either --prefix or --all-keys")
	}
	id.WritesPerSecond, id.CreateOnly = f.rate, f.createOnly
	for _, text := range f.prefixes {
		prefix, err := a.key(text)
		if err != nil {
			return id, err
		} else if len(prefix) == 0 {
			return id, usageErrorf("an empty --prefix would cover every key; say --all-keys if that is meant")
		}
		id.Prefixes = append(id.Prefixes, prefix)
	}
	return id, nil
}

// certify makes the credential. With a request the pair has no key.
func (f *issueFlags) certify(authority *pki.Authority, id pki.Identity) (pair pki.KeyPair, _ error) {
	lifetime := time.Duration(f.days) * 24 * time.Hour
	if f.request == "" {
		return authority.Issue(id, lifetime)
	}
	data, err := userfile.ReadText(f.request)
	if err != nil {
		return pair, err
	}
	var key crypto.PublicKey
	if data, err = pki.RequestIn(data); err == nil {
		key, _, err = pki.CheckRequest(data)
	}
	if err != nil {
		return pair, fmt.Errorf("%s is not a request for a certificate: %w", f.request, err)
	}
	pair.Certificate, err = authority.Certify(id, key, lifetime)
	return pair, err
}

func (a *app) issue(cmd *cobra.Command, id pki.Identity, f *issueFlags) error {
	config, err := a.clientConfig()
	if err != nil {
		return err
	}
	// Witnesses that flags name go into the new config, which must work.
	if a.witnesses.Keys != nil || a.witnesses.Relays != nil || a.needGiven {
		c, err := client.New(config, client.Options{})
		if err != nil {
			return withCode(exitUsage, err)
		}
		c.Close()
	}
	own, err := a.configPath()
	if err != nil {
		return err
	}
	authority, err := a.authority(cmd)
	if err != nil {
		return err
	}
	pair, err := f.certify(authority, id)
	if err != nil {
		return err
	}
	cert, err := pki.ParseCertificate(pair.Certificate)
	if err != nil {
		return err
	}
	if !issuedBy(config, cert) {
		return errors.New("that is not this registry's authority")
	}
	if err := a.checkNotRevoked(cmd, registry.Issued{Certificate: cert, Holder: id}); err != nil {
		return err
	}
	if err := durable.MakeEmpty(f.out); err != nil {
		return err
	}
	// The record comes first, so that no credential works without being listed.
	if err = registry.RecordIssued(filepath.Dir(own), cert); err != nil {
		err = fmt.Errorf("record the credential beside the config: %w", err)
	} else if f.unsigned {
		_, err = a.amend(cmd, wire.Amendment{Unsigned: [][]byte{cert.Raw}})
	}
	if err != nil {
		return errors.Join(err, os.Remove(f.out))
	}
	path, err := saveCredential(f.out, config, id.Role, pair)
	if err != nil {
		return err
	}
	next := fmt.Sprintf("its holder runs: shardroot --config %s ...", path)
	if f.request != "" {
		next = fmt.Sprintf("send %s to its holder, who runs: shardroot credential accept FOLDER %s", path, registry.ClientFile)
	}
	return a.print(map[string]any{"role": id.Role, "name": id.Name, "config": path, "fingerprint": pki.Fingerprint(cert), "expires": cert.NotAfter},
		"issued %s %s until %s\nfingerprint %x\n%s", id.Role, id.Name, cert.NotAfter.Format(time.DateOnly), pki.Fingerprint(cert), next)
}

// checkNotRevoked refuses a credential that would never work. The authority may be kept offline, so it does not insist on an answer.
func (a *app) checkNotRevoked(cmd *cobra.Command, c registry.Issued) error {
	ctx, cancel := context.WithTimeout(cmd.Context(), optionalAskTimeout)
	defer cancel()
	var roster *wire.Roster
	op, err := a.operatorWithin(ctx, cmd)
	if err == nil {
		roster, err = op.Roster(ctx, 0)
	}
	if err != nil {
		a.warn("not checking whether %v is revoked, since the sealers cannot be asked: %v", c.Holder, err)
		return cmd.Context().Err()
	}
	if r := revocationOf(c, roster); r == nil {
		return nil
	} else if r.Fingerprint == c.Holder.Fingerprint() {
		return withCode(exitRefused, fmt.Errorf("nothing was issued: %v was revoked for good in epoch %d; choose another name", c.Holder, r.Epoch))
	}
	return withCode(exitRefused, errors.New("nothing was issued: the request's key was revoked for good; make a new request"))
}

// issuedBy reports whether the authority that config names has signed cert.
func issuedBy(config client.Config, cert *x509.Certificate) bool {
	authority, err := pki.ParseCertificate([]byte(config.CA))
	return err == nil && cert.CheckSignatureFrom(authority) == nil
}

// saveCredential writes a holder's files into dir, and returns the path of its config.
func saveCredential(dir string, config client.Config, role pki.Role, pair pki.KeyPair) (string, error) {
	config.Certificate, config.Key = "", ""
	file, path := registry.OperatorFile, filepath.Join(dir, registry.ClientFile)
	if role == pki.Publisher {
		config.Certificate, config.Key, file = string(pair.Certificate), string(pair.Key), registry.PublisherFile
	}
	return path, errors.Join(config.Save(path),
		userfile.Write(filepath.Join(dir, file), pair.PEM(), 0o600),
		userfile.Write(filepath.Join(dir, registry.CAFile), []byte(config.CA), 0o644))
}

func renewCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "renew FOLDER",
		Short: "Renew the certificates of one machine's nodes and sealers",
		Long: "Have the sealers renew the certificate of each process in a machine's folder. A running process\n" +
			"uses the new one within seconds. It also does this itself, once two thirds of the time are over.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			folders, err := registry.ReadMachine(args[0])
			if err != nil {
				return err
			}
			var authority *pki.Authority
			if cmd.Flags().Changed(authorityFlag) {
				if authority, err = a.authority(cmd); err != nil {
					return err
				}
			}
			for _, p := range folders {
				if err := operator.Renew(cmd.Context(), p, authority); err != nil {
					return operatorError(fmt.Errorf("%v: %w", p.Self.ID, err))
				}
				if err := a.print(map[string]any{"name": p.Self.ID.String(), "renewed": true}, "renewed the certificate of %v", p.Self.ID); err != nil {
					return err
				}
			}
			return nil
		},
	}
	cmd.Flags().String(authorityFlag, "", "sign with the authority's key `file`, as a certificate that has expired needs")
	return cmd
}
