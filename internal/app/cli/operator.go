package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/internal/app/operator"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/userfile"
)

// This file holds what the commands that need an operator's credential share.

const (
	operatorFlag = "operator"
	// optionalAskTimeout bounds the wait of a command that must also work without the sealers.
	optionalAskTimeout = 3 * time.Second
)

// withOperator gives cmd the flag that app.operator reads.
func withOperator(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().String(operatorFlag, "", "an operator's credential `file` (default "+registry.OperatorFile+" beside the config)")
	return cmd
}

// readSecret reads the file that a flag names, or else the one called name beside the config.
func (a *app) readSecret(cmd *cobra.Command, flag, name string) ([]byte, error) {
	if path := cmd.Flag(flag).Value.String(); path != "" {
		return userfile.ReadText(path)
	}
	config, err := a.configPath()
	if err != nil {
		return nil, err
	}
	data, err := userfile.ReadText(filepath.Join(filepath.Dir(config), name))
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("there is no %s beside %s: name it with --%s", name, config, flag)
	}
	return data, err
}

// operator connects to the sealers for a command that withOperator prepared.
func (a *app) operator(cmd *cobra.Command) (*operator.Operator, error) {
	return a.operatorWithin(cmd.Context(), cmd)
}

func (a *app) operatorWithin(ctx context.Context, cmd *cobra.Command) (*operator.Operator, error) {
	config, err := a.clientConfig()
	if err != nil {
		return nil, err
	}
	credential, err := a.readSecret(cmd, operatorFlag, registry.OperatorFile)
	if err != nil {
		return nil, err
	}
	a.lookOutForRoot(config)
	return operator.Open(ctx, config, credential)
}

// amend commits one change, and returns the newest epoch at that moment.
func (a *app) amend(cmd *cobra.Command, change wire.Amendment) (uint64, error) {
	op, err := a.operator(cmd)
	if err != nil {
		return 0, err
	}
	epoch, err := op.Amend(cmd.Context(), change)
	if err != nil {
		return epoch, operatorError(err)
	}
	return epoch, a.awaitBackup(cmd, op)
}

// awaitBackup fails if the registry has archives, and a recovery would lose the changes that op has made.
func (a *app) awaitBackup(cmd *cobra.Command, op *operator.Operator) error {
	if err := op.AwaitBackup(cmd.Context()); errors.Is(err, operator.ErrNoArchive) {
		a.warn("%v", err)
	} else if err != nil {
		return fmt.Errorf("%w; 'shardroot archives' says why, and 'shardroot recovery-key list' when they have", err)
	}
	return nil
}

// operatorError gives a sealer's refusal its exit code.
func operatorError(err error) error {
	if _, refused := errors.AsType[*wire.Failure](err); refused {
		return withCode(exitRefused, err)
	}
	return err
}

func parseNode(name string) (wire.Peer, error) {
	p, err := wire.ParsePeer(name)
	if err != nil || p.IsSealer() || p.IsArchive() {
		return 0, usageErrorf("%q is not a node's name, such as node-7", name)
	}
	return p, nil
}
