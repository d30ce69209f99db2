package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/client"
)

func init() { register(groupRecords, signedRootCommand) }

func signedRootCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "root",
		Short: "Print a root that the sealers have signed",
		Args:  cobra.NoArgs,
	}
	when := a.addWhenFlags(cmd, false)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		options, err := when.options()
		if err != nil {
			return err
		}
		c, err := a.connect(client.Options{})
		if err != nil {
			return err
		}
		defer c.Close()
		signed, err := c.Root(cmd.Context(), options...)
		if err != nil {
			return clientError(err)
		}
		return a.print(basisOf(signed.Root, signed), "epoch %d\nroot  %v\ntime  %s", signed.Epoch, signed.Root, signed.Time.Format(time.RFC3339Nano))
	}
	return cmd
}
