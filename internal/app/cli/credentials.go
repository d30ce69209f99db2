package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/internal/app/operator"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

func init() {
	register(groupOperate, issueCommand)
	register(groupOperate, renewCommand)
}

const (
	authorityFlag = "authority"
	// defaultCredentialDays is the life of a publisher's or operator's certificate.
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
	prefixes []string
	allKeys  bool
	rate     uint32
	days     int
	out      string
}

func issueCommand(a *app) *cobra.Command {
	var f issueFlags
	cmd := &cobra.Command{
		Use:   "issue (publisher | operator) NAME --out FOLDER",
		Short: "Make a credential for a publisher or an operator",
		Long: "Make a credential, and write it to a new folder with a client.json that uses it. It works at once.\n" +
			"This needs the authority's key, and no connection to the registry.",
		Example: "  shardroot issue publisher acme --prefix acme/ --rate 1000 --out acme",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			id, err := f.identity(a, args)
			if err != nil {
				return err
			}
			return a.issue(cmd, id, time.Duration(f.days)*24*time.Hour, f.out)
		},
	}
	flags := cmd.Flags()
	flags.StringArrayVar(&f.prefixes, "prefix", nil, "a publisher may write the keys that start with this; repeat it for more")
	flags.BoolVar(&f.allKeys, "all-keys", false, "a publisher may write every key")
	flags.Uint32Var(&f.rate, "rate", 0, "the most `writes` a second that each node takes from a publisher (default no limit)")
	flags.IntVar(&f.days, "days", defaultCredentialDays, "how long it lasts")
	flags.StringVar(&f.out, "out", "", "the `folder` to create; it must be empty or missing")
	flags.String(authorityFlag, "", "the authority's key `file` (default "+registry.AuthorityFile+" beside the config)")
	return cmd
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
	case id.Role == pki.Operator && (f.allKeys || f.rate > 0 || len(f.prefixes) > 0):
		return id, usageErrorf("an operator writes no records, so --prefix, --all-keys and --rate do not apply")
	case id.Role == pki.Publisher && f.allKeys == (len(f.prefixes) > 0):
		return id, usageErrorf("a publisher needs either --prefix or --all-keys")
	}
	id.WritesPerSecond = f.rate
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

func (a *app) issue(cmd *cobra.Command, id pki.Identity, lifetime time.Duration, dir string) error {
	config, err := a.clientConfig()
	if err != nil {
		return err
	}
	authority, err := a.authority(cmd)
	if err != nil {
		return err
	}
	pair, err := authority.Issue(id, lifetime)
	if err != nil {
		return err
	}
	credential, err := pki.NewCredential([]byte(config.CA), pair.PEM())
	if err != nil {
		return fmt.Errorf("that is not this registry's authority: %w", err)
	}
	config.Certificate, config.Key = "", ""
	file := registry.OperatorFile
	if id.Role == pki.Publisher {
		config.Certificate, config.Key, file = string(pair.Certificate), string(pair.Key), registry.PublisherFile
	}
	own, err := a.configPath()
	if err != nil {
		return err
	}
	if err := durable.MakeEmpty(dir); err != nil {
		return err
	}
	cert := credential.Certificate()
	if err := registry.RecordIssued(filepath.Dir(own), cert); err != nil {
		return errors.Join(fmt.Errorf("record the credential beside the config: %w", err), os.Remove(dir))
	}
	path := filepath.Join(dir, registry.ClientFile)
	err = errors.Join(config.Save(path),
		os.WriteFile(filepath.Join(dir, file), pair.PEM(), 0o600),
		os.WriteFile(filepath.Join(dir, registry.CAFile), []byte(config.CA), 0o644))
	if err != nil {
		return err
	}
	return a.print(map[string]any{"role": id.Role, "name": id.Name, "config": path, "fingerprint": pki.Fingerprint(cert), "expires": cert.NotAfter},
		"issued %s %s until %s\nfingerprint %x\nits holder runs: shardroot --config %s ...", id.Role, id.Name, cert.NotAfter.Format(time.DateOnly), pki.Fingerprint(cert), path)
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
