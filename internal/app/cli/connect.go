package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// This file holds what the commands that talk to a registry share.

func (a *app) clientConfig() (client.Config, error) {
	path, err := a.configPath()
	if err != nil {
		return client.Config{}, err
	}
	config, err := client.LoadConfig(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("there is no client config at %s: run 'shardroot dev', or name one with --config or SHARDROOT_CONFIG", path)
	}
	config.Witnesses = a.witnessesOver(config.Witnesses)
	return config, err
}

// witnessesOver returns w with the fields that flags replace.
func (a *app) witnessesOver(w client.Witnesses) client.Witnesses {
	if a.witnesses.Keys != nil {
		w.Keys, w.Need = a.witnesses.Keys, 0
	}
	if a.witnesses.Relays != nil {
		w.Relays = a.witnesses.Relays
	}
	if a.needGiven {
		w.Need = a.witnesses.Need
	}
	return w
}

// offlineVerifier returns config's verifier. Relays are not needed offline, but without
// keys they would require nothing of a root.
func offlineVerifier(config client.Config) (*verify.Verifier, error) {
	if w := config.Witnesses; len(w.Relays) > 0 && len(w.Keys) == 0 {
		return nil, errors.New("witnesses: a relay is named, but no witness's key")
	}
	return config.Verifier()
}

// offline returns what commands that need no network take from the config.
func (a *app) offline() (*verify.Verifier, client.Witnesses, error) {
	config, err := a.clientConfig()
	if err != nil {
		return nil, client.Witnesses{}, err
	}
	v, err := offlineVerifier(config)
	return v, config.Witnesses, err
}

// connect returns a client, which the caller closes.
func (a *app) connect(options client.Options) (*client.Client, error) {
	config, err := a.clientConfig()
	if err != nil {
		return nil, err
	}
	return client.New(config, options)
}

// clientError gives an error of the client its exit code.
func clientError(err error) error {
	refusal, refused := errors.AsType[*client.Refusal](err)
	switch {
	case errors.Is(err, client.ErrBadProof), errors.Is(err, verify.ErrInvalid):
		return withCode(exitBadProof, err)
	case refused && httpwire.Code(refusal.Code) != httpwire.NotFound, errors.Is(err, client.ErrReadOnly):
		return withCode(exitRefused, err)
	}
	return err
}

// whenFlags choose the epoch of a read.
type whenFlags struct {
	cmd   *cobra.Command
	epoch uint64
	root  string
}

func addWhenFlags(cmd *cobra.Command, withRoot bool) *whenFlags {
	f := &whenFlags{cmd: cmd}
	cmd.Flags().Uint64Var(&f.epoch, "epoch", 0, "use this `epoch` in place of the latest")
	if withRoot {
		cmd.Flags().StringVar(&f.root, "root", "", "check against this root of --epoch, in `hex`, in place of the signed one")
	}
	return f
}

func (f *whenFlags) options() ([]client.ReadOption, error) {
	named := f.cmd.Flags().Changed("epoch")
	switch {
	case f.cmd.Flags().Changed("root") && !named:
		return nil, usageErrorf("--root needs --epoch, since a root does not name its epoch")
	case f.cmd.Flags().Changed("root"):
		root, err := parseRootFlag(f.root)
		return []client.ReadOption{client.AtRoot(f.epoch, root)}, err
	case named:
		return []client.ReadOption{client.AtEpoch(f.epoch)}, nil
	}
	return nil, nil
}

func parseRootFlag(text string) (verify.Root, error) {
	root, err := verify.ParseRoot(strings.ToLower(text))
	if err != nil {
		return root, usageErrorf("--root: %w", err)
	}
	return root, nil
}
