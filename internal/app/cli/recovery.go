package cli

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

// This file has the commands for recovery keys.

func init() {
	register(groupOperate, func(a *app) *cobra.Command {
		cmd := &cobra.Command{
			Use:   "recovery-key",
			Short: "Make and appoint the offline keys that can restore the registry under its own key",
			Long: "Most of the appointed recovery keys can hand the registry over to a new cluster, with 'init --from'. So they can\n" +
				"also take it over: keep them offline and apart, and guard them like most of the sealers.",
		}
		cmd.AddCommand(newRecoveryKeyCommand(a), appointCommand(a), listRecoveryKeysCommand(a))
		return cmd
	})
}

func newRecoveryKeyCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "new FILE",
		Short: "Write a new key to FILE, and its public half to FILE" + registry.PublicSuffix,
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			public, err := registry.NewRecoveryKey(args[0])
			if err != nil {
				return err
			}
			return a.print(map[string]any{"key": hex.EncodeToString(public), "public_file": args[0] + registry.PublicSuffix},
				"made the recovery key %x\nKeep %s offline, and give %[2]s%s to 'shardroot recovery-key appoint'.", public, args[0], registry.PublicSuffix)
		},
	}
}

func appointCommand(a *app) *cobra.Command {
	cmd := withOperator(&cobra.Command{
		Use:   "appoint (FILE" + registry.PublicSuffix + "... | --none)",
		Short: "Have the sealers appoint these recovery keys, in place of any others",
		Long: "Have the sealers appoint these keys, of which a restore takes more than half. It is safe to repeat.\n" +
			"Keys that are replaced lose their say with each reader when that one next sees a root.",
		Example: "  shardroot recovery-key appoint k1.pub k2.pub k3.pub",
	})
	none := cmd.Flags().Bool("none", false, "dismiss all the recovery keys")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *none == (len(args) > 0) {
			return usageErrorf("appoint takes the public files of the keys, or --none")
		}
		appointment := new(wire.Appointment)
		for _, path := range args {
			key, err := registry.ReadPublicRecoveryKey(path)
			if appointment.Keys = append(appointment.Keys, key); err != nil {
				return withCode(exitUsage, err)
			}
		}
		if err := verify.ValidateRecoveryKeys(appointment.Keys); err != nil && !*none {
			return withCode(exitUsage, err)
		}
		slices.SortFunc(appointment.Keys, slices.Compare)
		if _, err := a.amend(cmd, wire.Amendment{Appoint: appointment}); err != nil {
			return err
		}
		return a.listRecoveryKeys(cmd)
	}
	return cmd
}

func listRecoveryKeysCommand(a *app) *cobra.Command {
	return withOperator(&cobra.Command{
		Use:   "list",
		Short: "Print the appointed keys, and whether the archives have backed up every change of rights",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return a.listRecoveryKeys(cmd) },
	})
}

func (a *app) listRecoveryKeys(cmd *cobra.Command) error {
	roster, err := a.roster(cmd)
	if err != nil {
		return err
	}
	keys, needed := []string{}, 0
	for _, key := range roster.RecoveryKeys {
		keys = append(keys, hex.EncodeToString(key))
	}
	text := "no recovery keys are appointed"
	if len(keys) > 0 {
		needed = len(keys)/2 + 1
		text = fmt.Sprintf("%s\na restore takes %d of these %d; the archives have %sbacked that up, with every revocation",
			strings.Join(keys, "\n"), needed, len(keys), map[bool]string{false: "NOT "}[roster.Chartered])
	}
	if some := roster.Archives.BackingUp(); roster.Chartered && len(keys) > 0 && !some[0].Backup.InBucket {
		a.warn("no archive has a bucket, so the backup is only on their own disks")
	}
	return a.print(map[string]any{"keys": keys, "needed": needed, "backed_up": roster.Chartered}, "%s", text)
}
