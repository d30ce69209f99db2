package cli

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/crypto/ceremony"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/verify"
)

func init() { register(groupOperate, ceremonyCommand) }

func ceremonyCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "ceremony",
		Short: "Make an opening key that is safe if any one party is honest",
		Long: "Make an opening key that is safe if any one party is honest.\n\n" +
			"Each party runs 'contribute' and publishes the folder. Anyone runs 'combine' on\n" +
			"the folders. Each party runs 'verify' on the result, which 'init --key' takes.",
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return usageErrorf("name a step: contribute, combine or verify") },
	}
	cmd.AddCommand(contributeCommand(a), combineCommand(a), verifyKeyCommand(a))
	return cmd
}

func contributeCommand(a *app) *cobra.Command {
	var (
		dir, name, party       string
		shards, numbers, slots int
	)
	cmd := &cobra.Command{
		Use:   "contribute --registry NAME --shards N --slots N --party NAME --out DIR",
		Short: "Make one party's key from secrets that are never stored",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if name == "" || dir == "" || shards == 0 || slots == 0 || party == "" {
				return usageErrorf("give --registry, --shards, --slots, --party and --out")
			}
			shape, err := registry.ShapeFor(shards, numbers, slots)
			if err := errors.Join(err, ceremony.CheckName(party)); err != nil {
				return withCode(exitUsage, err)
			}
			params := scheme.Params{ID: ceremony.RegistryID(name), Shape: shape}
			progress := a.progress("Making slices")
			key, err := ceremony.Contribute(cmd.Context(), vfs.Default, dir, params, party, progress.set)
			progress.clear()
			return a.printKey(key, err, nil, "Publish the folder, and keep the fingerprint to look for in the combined key.")
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&name, "registry", "", "the registry's `name`, which all parties agree on and no other registry has")
	flags.IntVar(&shards, "shards", 0, "how many shards the registry starts with; all parties give the same")
	flags.IntVar(&numbers, "shard-numbers", 0, shardNumbersHelp+"; all parties give the same")
	flags.IntVar(&slots, "slots", 0, "how many slots each shard has; all parties give the same")
	flags.StringVar(&party, "party", "", "this party's `name`")
	flags.StringVar(&dir, "out", "", "the `folder` to write")
	return cmd
}

func combineCommand(a *app) *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "combine --out DIR CONTRIBUTION...",
		Short: "Add the parties' keys, and check the sum",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if dir == "" {
				return usageErrorf("give --out")
			}
			inputs := make([]*ceremony.Key, len(args))
			for i, arg := range args {
				var err error
				if inputs[i], err = ceremony.Open(vfs.Default, arg); err != nil {
					return keyError(err)
				}
			}
			progress := a.progress("Adding slices")
			key, err := ceremony.Combine(cmd.Context(), vfs.Default, dir, inputs, progress.set)
			progress.clear()
			return a.printKey(key, err, nil, "Each party should now verify this key, with --includes and its own fingerprint.")
		},
	}
	cmd.Flags().StringVar(&dir, "out", "", "the `folder` to write")
	return cmd
}

func verifyKeyCommand(a *app) *cobra.Command {
	var includes []string
	cmd := &cobra.Command{
		Use:   "verify DIR [--includes FINGERPRINT]",
		Short: "Check every proof and point of a contribution or a combined key",
		Long: "Check every proof and point of a contribution or a combined key.\n" +
			"With --config or SHARDROOT_CONFIG, also check that the registry key in that file is made from this key.\n\n" +
			"It checks each party's proof that it knew its secrets, that the key is the sum of the listed\n" +
			"parties' keys, that every point fits the verifying key, and each slice's hash. So no party can\n" +
			"cancel or leave out another.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			key, err := ceremony.Open(vfs.Default, args[0])
			if err != nil {
				return keyError(err)
			}
			parties := describeKey(key).Contributions
			for _, want := range includes {
				if !slices.ContainsFunc(parties, func(c contributionResult) bool { return strings.EqualFold(c.Fingerprint, want) }) {
					return withCode(exitBadProof, fmt.Errorf("the key has no contribution with the fingerprint %q", want))
				}
			}
			config, compared := a.namedConfig(), "No config was named, so no registry key was compared with it."
			if config != "" {
				if err := checkPinned(config, key); err != nil {
					return err
				}
				compared = "The registry key in " + config + " is made from it."
			}
			progress := a.progress("Checking slices")
			err = key.Verify(cmd.Context(), progress.set)
			progress.clear()
			return a.printKey(key, err, new(config != ""), "The key verifies. It is safe if any one of these parties forgot its secrets.\n"+compared)
		},
	}
	cmd.Flags().StringArrayVar(&includes, "includes", nil, "fail unless the contribution with this `fingerprint` is part of the key")
	return cmd
}

// checkPinned returns nil only if clients with the given config check proofs with key.
func checkPinned(configPath string, key *ceremony.Key) error {
	config, err := client.LoadConfig(configPath)
	if err != nil {
		return err
	}
	pinned, err := verify.ParseRegistryKey(config.RegistryKey)
	if err != nil {
		return fmt.Errorf("%s: %w", configPath, err)
	}
	if m := key.Manifest; !reflect.DeepEqual(pinned.Params(), m.Params) || !reflect.DeepEqual(*pinned.VerifyingKey(), m.VerifyingKey) {
		return withCode(exitBadProof, fmt.Errorf("the registry key in %s is not made from the key in %s", configPath, key.Dir))
	}
	return nil
}

type keyResult struct {
	Key           string               `json:"key"`
	RegistryID    string               `json:"registry_id"`
	ShardNumbers  int                  `json:"shard_numbers"`
	Slots         int                  `json:"slots"`
	Contributions []contributionResult `json:"contributions"`
	Compared      *bool                `json:"registry_key_compared,omitempty"` // by verify
}

type contributionResult struct {
	Party       string `json:"party"`
	Fingerprint string `json:"fingerprint"`
}

func describeKey(key *ceremony.Key) keyResult {
	params, hash := key.Manifest.Params, key.Manifest.Hash()
	r := keyResult{hex.EncodeToString(hash[:]), hex.EncodeToString(params.ID[:]), params.Shards(), params.Slots(), nil, nil}
	for _, c := range key.Transcript {
		fingerprint := c.Fingerprint(params)
		r.Contributions = append(r.Contributions, contributionResult{c.Name, hex.EncodeToString(fingerprint[:])})
	}
	return r
}

// printKey ends a step of the ceremony with its key and some advice, or its error.
func (a *app) printKey(key *ceremony.Key, err error, compared *bool, advice string) error {
	if err != nil {
		return keyError(err)
	}
	r := describeKey(key)
	r.Compared = compared
	var parties strings.Builder
	for _, c := range r.Contributions {
		fmt.Fprintf(&parties, "fingerprint  %s  %s\n", c.Fingerprint, c.Party)
	}
	return a.print(r, "key          %s\nregistry id  %s\nshape        %d shard numbers of %d slots\n%s%s",
		r.Key, r.RegistryID, r.ShardNumbers, r.Slots, parties.String(), advice)
}

func keyError(err error) error {
	switch {
	case errors.Is(err, ceremony.ErrInvalid):
		return withCode(exitBadProof, err)
	case errors.Is(err, context.Canceled):
		return errors.New("stopped before the end; the same command starts afresh")
	}
	return err
}
