package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/kept"
	"github.com/shardroot/shardroot/verify"
)

func init() { register(groupOperate, keepHistoryCommand) }

func keepHistoryCommand(a *app) *cobra.Command {
	return withOperator(&cobra.Command{
		Use:   "keep-history PREFIX...",
		Short: "Keep every version of the keys under an empty prefix, for ever",
		Long: "Keep every version of the keys under PREFIX, which must hold no record. This cannot be undone. It takes\n" +
			"about 15 s, in which the prefix takes no writes, and is safe to repeat.\n" +
			"Readers trust a history only if their config lists its prefix, so the command adds it to the config in use and\n" +
			"to the reader.json beside that. Hand those out again.",
		Example: "  shardroot keep-history keys/",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var prefixes kept.Prefixes
			for _, arg := range args {
				prefix, err := a.key(arg)
				if err != nil {
					return err
				}
				prefixes = append(prefixes, kept.Prefix{Prefix: string(prefix)})
			}
			if err := prefixes.Validate(); err != nil {
				return usageErrorf("%w", err)
			}
			return operatorError(clientError(a.keepHistory(cmd, prefixes)))
		},
	})
}

func (a *app) keepHistory(cmd *cobra.Command, prefixes kept.Prefixes) error {
	ctx := cmd.Context()
	op, err := a.operator(cmd)
	if err != nil {
		return err
	}
	c, err := a.connect(client.Options{})
	if err != nil {
		return err
	}
	defer c.Close()
	roster, err := op.Roster(ctx, 0)
	if err != nil {
		return err
	}
	// A prefix that is in use must not be closed even for a moment.
	var fresh kept.Prefixes
	for i, p := range prefixes {
		if known := roster.Histories.Index(p.Prefix); known >= 0 {
			prefixes[i].Era = roster.Histories[known].Era
		} else {
			fresh = append(fresh, p)
		}
	}
	if err := a.proveEmpty(ctx, c, fresh, roster.Epoch); err != nil {
		return err
	}
	prefixes, err = op.KeepHistory(ctx, c, prefixes, func(closed kept.Prefixes, epoch uint64) error {
		return a.proveEmpty(ctx, c, closed, epoch)
	})
	if err != nil {
		return err
	}
	configs, err := a.listInConfigs(c, prefixes)
	for i := 0; i < len(prefixes) && err == nil; i++ {
		p := prefixes[i]
		err = a.print(map[string]any{"prefix": p.Prefix, "from_epoch": p.From, "era": p.Era, "configs": configs},
			"every version under %s is kept since epoch %d", a.showKey([]byte(p.Prefix)), p.From)
	}
	if err == nil && !a.json {
		err = a.print(nil, "Give readers a config that lists it, as these now do: %s", strings.Join(configs, ", "))
	}
	if err != nil {
		return err
	} else if err := a.awaitBackup(cmd, op); err != nil {
		a.warn("%v", err)
	}
	return nil
}

func (a *app) proveEmpty(ctx context.Context, c *client.Client, prefixes kept.Prefixes, epoch uint64) error {
	for _, p := range prefixes {
		q := verify.Prefix([]byte(p.Prefix))
		q.Limit, q.KeysOnly = 1, true
		for segment, err := range c.Range(ctx, q, client.MinEpoch(epoch), client.WithVersions()) {
			if err != nil {
				return err
			} else if len(segment.Records) > 0 {
				return withCode(exitRefused, fmt.Errorf("%s is not empty, for it has the key %s; a history can begin only under an empty prefix",
					a.showKey(q.Start), a.showKey(segment.Records[0].Key)))
			}
		}
	}
	return nil
}

// listInConfigs adds kept prefixes to the config in use, and to those that the founding of c's registry left beside it.
func (a *app) listInConfigs(c *client.Client, prefixes kept.Prefixes) (listed []string, _ error) {
	own, err := a.configPath()
	if err != nil {
		return nil, err
	}
	paths := []string{filepath.Clean(own)}
	for _, dir := range []string{filepath.Dir(own), (&devcluster.Cluster{Dir: filepath.Dir(own)}).RegistryDir()} {
		paths = append(paths, filepath.Join(dir, registry.ClientFile), filepath.Join(dir, registry.ReaderFile))
	}
	for _, path := range paths {
		if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || slices.Contains(listed, path) {
			continue
		}
		config, err := client.LoadConfig(path)
		if err != nil {
			continue
		} else if key, err := verify.ParseRegistryKey(config.RegistryKey); err != nil || key.ID() != c.Verifier().Key().ID() {
			continue
		}
		replaced := func(old kept.Prefix) bool { return prefixes.Of([]byte(old.Prefix)) != nil }
		config.History = append(slices.DeleteFunc(config.History, replaced), prefixes...)
		if err := config.Save(path); err != nil {
			return nil, fmt.Errorf("the history is kept, but a config does not list it; mend that and run this again: %w", err)
		}
		listed = append(listed, path)
	}
	return listed, nil
}

// warnOfUnlisted tells of the kept prefixes that an export's config lacks, if the sealers are up.
func (a *app) warnOfUnlisted(ctx context.Context, c *client.Client) {
	ctx, cancel := context.WithTimeout(ctx, optionalAskTimeout)
	defer cancel()
	status, err := c.Status(ctx)
	if err != nil {
		return
	}
	for _, h := range status.History {
		if _, err := c.Verifier().KeptPrefixOf([]byte(h.Prefix)); err != nil && !h.Closed {
			a.warn("the config does not list the history of %s; the export has its versions, and a restore needs a config that does",
				a.showKey([]byte(h.Prefix)))
		}
	}
}
