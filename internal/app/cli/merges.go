package cli

import (
	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func init() { register(groupOperate, allowMergesCommand) }

func allowMergesCommand(a *app) *cobra.Command {
	return withOperator(&cobra.Command{
		Use:   "allow-merges",
		Short: "Let small, idle shards merge, so that their numbers serve again",
		Long: "Let small, idle shards merge, so that their numbers serve again. It cannot be undone.\n" +
			"A registry needs it if an earlier release created it, or init with --no-merges.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			op, err := a.operator(cmd)
			if err != nil {
				return err
			}
			if _, err := op.Amend(cmd.Context(), wire.Amendment{AllowMerges: true}); err != nil {
				return operatorError(err)
			}
			return a.print(map[string]any{"merges": true}, "shards may merge")
		},
	})
}
