package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/shardroot/shardroot/internal/sys/userfile"
	"github.com/shardroot/shardroot/internal/sys/wait"
	"github.com/shardroot/shardroot/internal/testing/history"
)

func init() {
	register(groupOperate, recordCommand)
	register(groupOperate, checkCommand)
}

func addRecordFlags(flags *pflag.FlagSet, o *history.Options, fullAudit bool) {
	defaults := history.DefaultOptions()
	flags.IntVar(&o.Rate, "rate", defaults.Rate, "writes a second, with about three times as many reads and a tenth as many transactions")
	flags.DurationVar(&o.AuditInterval, "audit-interval", defaults.AuditInterval, "the time between audits of all shard commitments")
	flags.IntVar(&o.AuditShards, "audit-shards", defaults.AuditShards, "shards that each audit recomputes from their records")
	flags.BoolVar(&o.FullAudit, "full-audit", fullAudit, "at the end, write to every shard and recompute it from its records")
	flags.DurationVar(&o.Patience, "patience", defaults.Patience, "how long the cluster may take to recover")
}

func recordCommand(a *app) *cobra.Command {
	var (
		options  history.Options
		duration time.Duration
	)
	cmd := &cobra.Command{
		Use:   "record FILE",
		Short: "Put a registry under a light load, and record a history for 'check'",
		Long: "Write and read random new keys, which stay in the registry, alone and in transactions, and save all\n" +
			"that is sent and received in FILE.\n" +
			"Inject any faults meanwhile. After --duration or one Ctrl-C the registry must be healthy\n" +
			"again: it is asked for writes, two copies of every key and an audit. Several recorders can run\n" +
			"at once, on any machines and beside any other load.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if err := options.Validate(); err != nil {
				return withCode(exitUsage, err)
			}
			config, err := a.clientConfig()
			if err != nil {
				return err
			}
			file, err := os.OpenFile(args[0], os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
			if err != nil {
				return err
			}
			recorder, err := history.Record(cmd.Context(), config, file, options)
			if err != nil {
				return errors.Join(clientError(err), file.Close(), os.Remove(args[0]))
			}
			wait.For(cmd.Context(), duration)
			recorder.Finish(context.WithoutCancel(cmd.Context()))
			if err := errors.Join(recorder.Close(), file.Sync(), file.Close()); err != nil {
				return err
			}
			return a.print(map[string]string{"history": args[0]}, "recorded %s; judge it with 'shardroot check'", args[0])
		},
	}
	addRecordFlags(cmd.Flags(), &options, false)
	cmd.Flags().DurationVar(&duration, "duration", time.Minute, "how long the load lasts")
	return cmd
}

func checkCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "check FILE...",
		Short: "Check recorded histories against every promise",
		Long:  "Check, offline, histories that 'record' or 'chaos' made of one registry. It exits with 1 on any violation.",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			var files []io.Reader
			for _, path := range args {
				file, err := os.Open(path)
				if err != nil {
					return err
				}
				defer file.Close()
				text, err := userfile.Unmarked(file)
				if err != nil {
					return err
				}
				files = append(files, text)
			}
			report, err := history.Check(files...)
			if err != nil {
				return err
			}
			return a.showVerdict(report, report, "")
		},
	}
}

// showVerdict prints object, which holds r, and fails if r has violations.
func (a *app) showVerdict(object any, r *history.Report, circumstances string) error {
	var text strings.Builder
	for _, v := range r.Found {
		fmt.Fprintf(&text, "VIOLATION %s: %s\n", v.Kind, inline([]byte(v.Detail)))
	}
	fmt.Fprintf(&text, "writes: %d sealed, %d superseded, %d failed their condition, %d refused, %d unknown; %d sent again\n",
		r.Sealed, r.Superseded, r.ConditionsFailed, r.Refused, r.Unknown, r.Retries)
	t := r.Transactions
	fmt.Fprintf(&text, "transactions: %d sealed, %d failed a condition, %d refused, %d unknown; %d sent again; %s added up\n",
		t.Sealed, t.ConditionsFailed, t.Refused, t.Unknown, t.Retries, count(t.Sums, "epoch"))
	fmt.Fprintf(&text, "checked: %s of %s, %s, %s, %s recomputed; longest root gap %.1f s\n", count(r.Proofs, "proof"), count(r.Keys, "key"),
		count(r.Epochs, "root"), count(r.Audits, "audit"), count(r.ShardsRecounted, "shard"), float64(r.MaxRootGapMs)/1000)
	if r.Versions > 0 {
		fmt.Fprintf(&text, "history: %s checked\n", count(r.Versions, "version"))
	}
	if r.ServiceMs > 0 {
		fmt.Fprintf(&text, "service: demanded for %.0f s, and judged for %d%% of that, beside %s of the machine\n",
			float64(r.ServiceMs)/1000, 100*r.JudgedMs/r.ServiceMs, count(r.Stalls, "stall"))
	}
	switch err := a.print(object, "%s%s%s", &text, count(r.Violations, "violation"), circumstances); {
	case err != nil:
		return err
	case r.Violations > 0:
		return withCode(exitFailed, nil)
	case r.ServiceUnjudged():
		return withCode(exitUnknown, errors.New("service has not passed, since the machine stalled too often to judge it; use a quieter one"))
	}
	return nil
}
