package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/verify"
)

func init() { register(groupRecords, deleteCommand) }

func deleteCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "delete KEY | --prefix P | --start S --end E",
		Short: "Delete a record or a range of them, and wait for the seal",
		Long: "Delete a record, wait for the seal and confirm it with a proof.\n" + outcomesHelp + "\n\n" +
			"With --prefix or --end, delete every record in that range. That is not atomic, keeps the\n" +
			"records that change meanwhile, and can be repeated for what the range holds by then.",
		Example: "  shardroot delete pkg/left-pad\n  shardroot delete --prefix logs/2026/",
		Args:    cobra.MaximumNArgs(1),
	}
	flags := addWriteFlags(cmd)
	prefix := cmd.Flags().String("prefix", "", "delete the keys that start with `P`")
	start := cmd.Flags().String("start", "", "delete from this `key` on")
	end := cmd.Flags().String("end", "", "delete up to this `key`, which stays")
	bounds := []string{"prefix", "start", "end"}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		given := cmd.Flags().Changed
		if slices.ContainsFunc(bounds, given) == (len(args) == 1) {
			return usageErrorf("give either KEY, or a range with --prefix, --start and --end")
		}
		if len(args) == 1 {
			w, err := flags.write(a, args[0])
			if err != nil {
				return err
			}
			w.Delete = true
			return a.writeAndConfirm(cmd.Context(), w, *flags.save)
		}
		for _, name := range []string{"if-absent", "if-value-hash", "retry-of", "save"} {
			if given(name) {
				return usageErrorf("--%s is for one key, not for a range", name)
			}
		}
		// An empty bound, as from an unset variable, must not widen the range.
		for _, name := range bounds {
			if given(name) && cmd.Flag(name).Value.String() == "" {
				return usageErrorf("--%s is empty", name)
			}
		}
		q, err := a.rangeBounds([]string{*start, *end}, *prefix, true)
		if err != nil {
			return err
		} else if err := q.Validate(); err != nil {
			return usageErrorf("%w", err)
		} else if !given("prefix") && !given("end") {
			return usageErrorf("%w", client.ErrUnbounded)
		}
		return a.deleteRange(cmd.Context(), q)
	}
	return cmd
}

func (a *app) deleteRange(ctx context.Context, q verify.Question) error {
	c, err := a.connect(a.bulkOptions())
	if err != nil {
		return err
	}
	defer c.Close()
	var summary struct {
		Deleted int    `json:"deleted"`
		Kept    int    `json:"kept"`
		Epoch   uint64 `json:"epoch"` // by which all were sealed
	}
	progress := a.progress("Records deleted")
	err = c.DeleteEach(ctx, q, func(_ []byte, r client.Result) {
		if r.Outcome != client.Sealed {
			summary.Kept++
			return
		}
		summary.Deleted, summary.Epoch = summary.Deleted+1, max(summary.Epoch, r.Epoch)
		progress.set(summary.Deleted, 0)
	})
	progress.clear()
	text := count(summary.Deleted, "record") + " deleted"
	if summary.Deleted > 0 {
		text += fmt.Sprintf(" by epoch %d", summary.Epoch)
	}
	if summary.Kept > 0 {
		text += fmt.Sprintf("; %d changed meanwhile, and kept", summary.Kept)
	}
	if failed, ok := errors.AsType[*client.DeleteError](err); ok && ctx.Err() == nil {
		err = withCode(outcomeCodes[failed.Outcome], fmt.Errorf("stopped before the end: %s: %v", a.showKey(failed.Key), outcomeOf(failed.Result)))
	} else if err != nil {
		err = clientError(fmt.Errorf("stopped before the end: %w", err))
	}
	return cmp.Or(a.print(summary, "%s", text), err)
}
