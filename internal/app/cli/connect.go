package cli

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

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
	if a.lookOutForRoot(config); options.OnLoss == nil {
		options.OnLoss = a.abortAtLoss
	}
	return client.New(config, options)
}

// abortAtLoss ends the command, since some of what it has read or written no longer holds.
func (a *app) abortAtLoss(loss client.Loss) {
	if a.abort != nil {
		a.abort(withCode(exitFailed, fmt.Errorf("the registry was restored meanwhile, and all that was sealed after epoch %d (%s) is LOST, whatever this command has reported: do that again",
			loss.Base, loss.BaseTime.UTC().Format(time.RFC3339))))
	}
}

// pastSignal returns a context that the first signal does not end. A loss does.
func (a *app) pastSignal(ctx context.Context) context.Context {
	if a.unaborted != nil {
		return a.unaborted
	}
	return context.WithoutCancel(ctx)
}

// onSignal has a warning printed once a signal ends ctx, until stop is called.
func (a *app) onSignal(ctx context.Context, warning string) (stop func() bool) {
	return context.AfterFunc(ctx, func() {
		if a.pastSignal(ctx).Err() == nil {
			a.warn("%s; a second signal ends that", warning)
		}
	})
}

// clientError gives an error of the client its exit code.
func clientError(err error) error {
	refusal, refused := errors.AsType[*client.Refusal](err)
	switch fork, forked := errors.AsType[*client.ForkError](err); {
	case forked:
		text := base64.StdEncoding.EncodeToString
		return withCode(exitBadProof, fmt.Errorf("%w. Keep these two signed roots, in base64, as evidence: %s %s", err, text(fork.SignedRoots[0]), text(fork.SignedRoots[1])))
	case errors.Is(err, client.ErrBadProof), errors.Is(err, verify.ErrInvalid):
		return withCode(exitBadProof, err)
	case refused && httpwire.Code(refusal.Code) != httpwire.NotFound, errors.Is(err, client.ErrReadOnly), errors.Is(err, client.ErrLost), errors.Is(err, client.ErrOldConfig):
		return withCode(exitRefused, err)
	}
	return err
}

// whenFlags choose the epoch of a read.
type whenFlags struct {
	cmd   *cobra.Command
	epoch uint64
	root  string
	at    string
	app   *app
}

func (a *app) addWhenFlags(cmd *cobra.Command, withRoot bool) *whenFlags {
	f := &whenFlags{cmd: cmd, app: a}
	cmd.Flags().StringVar(&f.at, "at", "", "use the epoch that was the latest at this `time`, such as 2026-03-01T12:00:00Z, or 36h for that long ago")
	cmd.Flags().Uint64Var(&f.epoch, "epoch", 0, "use this `epoch` in place of the latest")
	if withRoot {
		cmd.Flags().StringVar(&f.root, "root", "", "check against this root of --epoch, in `hex`, in place of the signed one")
	}
	return f
}

func (f *whenFlags) options() ([]client.ReadOption, error) {
	named := f.cmd.Flags().Changed("epoch")
	switch {
	case f.at != "" && named:
		return nil, usageErrorf("give --at or --epoch, not both")
	case f.cmd.Flags().Changed("root") && !named:
		return nil, usageErrorf("--root needs --epoch, since a root does not name its epoch")
	case f.cmd.Flags().Changed("root"):
		root, err := parseRootFlag(f.root)
		return []client.ReadOption{client.AtRoot(f.epoch, root)}, err
	case f.at != "":
		err := f.findEpoch()
		return []client.ReadOption{client.AtEpoch(f.epoch)}, err
	case named:
		return []client.ReadOption{client.AtEpoch(f.epoch)}, nil
	}
	return nil, nil
}

// findEpoch sets the epoch that --at stands for.
func (f *whenFlags) findEpoch() error {
	at, err := parseMoment(f.at, time.Now())
	if err != nil {
		return err
	}
	c, err := f.app.connect(client.Options{})
	if err != nil {
		return err
	}
	defer c.Close()
	signed, err := c.RootAt(f.cmd.Context(), at)
	if err == nil {
		f.epoch = signed.Epoch
	} else if errors.Is(err, client.ErrFutureEpoch) || errors.Is(err, client.ErrOutsideWindow) || errors.Is(err, client.ErrAmbiguousTime) {
		return withCode(exitRefused, err)
	}
	return clientError(err)
}

// parseMoment reads a time with its zone, a date for the start of that day in UTC, or a length of time before now.
func parseMoment(text string, now time.Time) (time.Time, error) {
	for _, layout := range []string{time.RFC3339, "2006-01-02 15:04:05Z07:00", "2006-01-02T15:04Z07:00", time.DateOnly} {
		if at, err := time.Parse(layout, text); err == nil {
			return at, nil
		}
	}
	ago, err := parseLongDuration(text)
	if err != nil {
		return now, usageErrorf("--at takes a time with its zone, such as 2026-03-01T12:00:00Z, a date in UTC, or an age such as 36h or 7d, and not %q", text)
	}
	return now.Add(-ago), nil
}

func parseRootFlag(text string) (verify.Root, error) {
	root, err := verify.ParseRoot(strings.ToLower(text))
	if err != nil {
		return root, usageErrorf("--root: %w", err)
	}
	return root, nil
}
