package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/tools/audit"
)

func init() { register(groupRecords, auditCommand) }

func auditCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "audit",
		Short: "Add up all shard commitments and compare with the root",
		Long: "Check that the shards' ranges cover every key once, and that their commitments add up to\n" +
			"the root. With --full, also fetch every record, check that each shard's pages tile its\n" +
			"range, and recompute its commitment. With an operator's credential that pins the epoch, and\n" +
			"may then outlast the proof window. A mismatch exits with 5.",
		Args: cobra.NoArgs,
	}
	when := a.addWhenFlags(cmd, true)
	var options audit.Options
	cmd.Flags().BoolVar(&options.Full, "full", false, "recompute the commitments from the records")
	cmd.Flags().BoolVar(&options.KeysOnly, "keys-only", false, "with --full, fetch each value's hash in place of the value")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if options.KeysOnly && !options.Full {
			return usageErrorf("--keys-only needs --full")
		}
		if cmd.Flags().Changed(operatorFlag) && !options.Full {
			return usageErrorf("--%s needs --full", operatorFlag)
		}
		at, err := when.options()
		if err != nil {
			return err
		}
		c, err := a.connect(client.Options{})
		if err != nil {
			return err
		}
		defer c.Close()
		progress := a.progress("Shards recomputed")
		options.Progress = progress.set
		var unpinned error
		options.Lease = func(epoch uint64) (release func()) {
			end := leaseMeanwhile(cmd.Context(), func(ctx context.Context) (func(), error) {
				op, err := a.operatorWithin(ctx, cmd)
				if err != nil {
					return nil, err
				}
				return op.LeaseEpoch(ctx, epoch)
			})
			return func() { unpinned = end() }
		}
		report, err := audit.Run(cmd.Context(), c, options, at...)
		progress.clear()
		if errors.Is(err, client.ErrOutsideWindow) && unpinned != nil {
			a.warn("the audit outlasted the proof window, and could not pin its epoch: %v", unpinned)
		}
		if err != nil && !errors.Is(err, client.ErrBadProof) {
			return clientError(err)
		}
		return cmp.Or(a.showAudit(report, options.Full, err == nil), clientError(err))
	}
	return withOperator(cmd)
}

// leaseMeanwhile runs lease, and waits for it only briefly, since anyone may audit without a pin. It goes on
// trying until end is called, which releases what it got, or else says why it got nothing.
func leaseMeanwhile(ctx context.Context, lease func(context.Context) (release func(), _ error)) (end func() error) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var release func()
	var err error
	tried := make(chan struct{})
	go func() {
		defer close(tried)
		release, err = lease(ctx)
	}()
	select {
	case <-tried:
	case <-time.After(optionalAskTimeout):
	}
	return func() error {
		cancel()
		if <-tried; err == nil {
			release()
		}
		return err
	}
}

func (a *app) showAudit(report audit.Report, full, ok bool) error {
	object := struct {
		OK     bool `json:"ok"`
		Shards int  `json:"shards"`
		*basis
		Full    bool `json:"full"`
		Pages   *int `json:"pages,omitempty"`
		Records *int `json:"records,omitempty"`
	}{OK: ok, Shards: report.Shards, Full: full}
	if report.Shards > 0 {
		object.basis = new(basisOfRead(report.Basis))
	}
	if !ok {
		return a.print(object, "the audit FAILED")
	}
	what := "the commitments of " + count(report.Shards, "shard")
	if full {
		object.Pages, object.Records = &report.Pages, &report.Records
		what = fmt.Sprintf("%s in %s of %s", count(report.Records, "record"), count(report.Pages, "page"), count(report.Shards, "shard"))
	}
	return a.print(object, "ok: %s add up to the root of epoch %d, %v", what, report.Epoch, report.Root)
}
