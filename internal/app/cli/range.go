package cli

import (
	"context"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/verify"
)

func init() { register(groupRecords, rangeCommand) }

// rangeBallastBytes are never touched. Little of a long range is live at a time, and
// without them the collector would run every few segments.
const rangeBallastBytes = 64 << 20

func rangeCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "range [START END] [--prefix P]",
		Short: "Prove all the records in a range of keys",
		Long: "Prove all the records in [START, END) at one epoch. An empty END has no bound.\n" +
			"Records are printed as they are proven; the last line says that none is missing.",
		Example: "  shardroot range --prefix pkg/ --limit 20\n  shardroot range '' '' --keys-only",
	}
	when := a.addWhenFlags(cmd, true)
	save := addSaveFlag(cmd)
	prefix := cmd.Flags().String("prefix", "", "prove only the keys that start with `P`")
	limit := cmd.Flags().Int("limit", 0, "stop after `N` records; 0 means all")
	keysOnly := cmd.Flags().Bool("keys-only", false, "leave out the values")
	descending := cmd.Flags().Bool("descending", false, "start at the greatest key, so that --limit keeps the last records")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		q, err := a.rangeBounds(args, *prefix, cmd.Flags().Changed("prefix"))
		if err != nil {
			return err
		}
		q.Limit, q.KeysOnly, q.Descending = *limit, *keysOnly, *descending
		if err := q.Validate(); err != nil {
			return usageErrorf("%w", err)
		}
		options, err := when.options()
		if err != nil {
			return err
		}
		return a.proveRange(cmd.Context(), q, options, *save)
	}
	return cmd
}

func (a *app) rangeBounds(args []string, prefix string, byPrefix bool) (q verify.Question, err error) {
	if byPrefix && len(args) == 0 {
		args = []string{"", ""}
	} else if len(args) != 2 {
		return q, usageErrorf("give START and END, or --prefix, or all three")
	}
	var keys [3][]byte
	for i, text := range []string{args[0], args[1], prefix} {
		if keys[i], err = a.key(text); err != nil {
			return q, err
		}
	}
	q.Start, q.End = page.Narrow(keys[0], keys[1], keys[2])
	return q, nil
}

func (a *app) proveRange(ctx context.Context, q verify.Question, options []client.ReadOption, save string) error {
	c, err := a.connect(client.Options{})
	if err != nil {
		return err
	}
	defer c.Close()
	defer runtime.KeepAlive(make([]byte, rangeBallastBytes))
	printer, progress := a.rangePrinter(q), a.progress("Records proven")
	defer progress.clear()
	receipt := &verify.Receipt{Question: q}
	var last *client.Segment
	proofBytes := 0
	for segment, err := range c.Range(ctx, q, options...) {
		if err != nil {
			return clientError(err)
		}
		if len(segment.Records) > 0 && isTerminal(a.stdout) {
			progress.clear()
		}
		if err := printer.add(segment.Records); err != nil {
			return err
		}
		progress.set(printer.records, 0)
		if save != "" {
			segment.AddTo(receipt)
		}
		last, proofBytes = segment, proofBytes+len(segment.Proof)
	}
	progress.clear()
	if err := saveReceipt(ctx, c, save, receipt, last.Basis); err != nil {
		return err
	}
	return printer.finish(&last.Range, basisOfRead(last.Basis), proofBytes)
}
