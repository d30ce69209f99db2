package cli

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/internal/app/operator"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/bucket"
	"github.com/shardroot/shardroot/internal/sys/lockfile"
)

func init() {
	register(groupOperate, inviteCommand)
	register(groupOperate, joinCommand)
}

const defaultInvitationLife = time.Hour

func inviteCommand(a *app) *cobra.Command {
	var (
		machine    registry.Machine
		replaces   string
		validFor   time.Duration
		adds       bool
		archive    bool
		start, end string
		bucketURL  string
		open       openInvitation
	)
	cmd := withOperator(&cobra.Command{
		Use:   "invite (HOST | --machines N | --withdraw INVITATION)",
		Short: "Print an invitation with which a machine joins as a node, a sealer or an archive, or many as nodes",
		Long: "Print an invitation for the machine that the others and the clients will reach as HOST. It works\n" +
			"once, for whoever has it first, so pass it on as you would a password.\n\n" +
			"A host whose name is the failure domain of other hosts, as a readdressed machine's old address\n" +
			"is, needs --domain.\n\n" +
			"With --machines, one invitation admits that many nodes, each with its own key and address. Give\n" +
			"--domain to put them all in one failure domain, so that no shard has two of them, or else\n" +
			"--domain-per-host. --withdraw ends an invitation early.",
		Example: "  ssh 10.0.0.7 shardroot join /var/lib/shardroot $(shardroot invite 10.0.0.7)",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if !open.until.IsZero() {
				validFor = time.Until(open.until)
			}
			if len(args) == 0 {
				return open.run(cmd, a, machine, validFor)
			} else if err := refuseFlags(cmd, "with a HOST", "machines", "domain-per-host", "withdraw"); err != nil {
				return err
			}
			var seat wire.Peer
			if adds && replaces != "" {
				return usageErrorf("--sealer adds a sealer and --replace takes the place of one: give only one of them")
			} else if adds {
				seat = wire.NewSealer
			} else if replaces != "" {
				if seat, err = wire.ParsePeer(replaces); err != nil || !seat.IsSealer() {
					return usageErrorf("--replace takes a sealer's name, such as sealer-2, not %q", replaces)
				}
			}
			var keys wire.KeyRange
			if archive {
				seat = wire.NewArchive
				if keys, err = a.archiveKeys(cmd, start, end); err == nil && cmd.Flags().Changed("bucket") {
					if _, _, err := bucket.ParseURL(bucketURL); err != nil {
						return withCode(exitUsage, err)
					}
				}
			} else {
				err = refuseFlags(cmd, "without --archive", "start", "end", "bucket")
			}
			if err != nil {
				return err
			}
			if validFor <= 0 || validFor > wire.MaxInvitationLife {
				return usageErrorf("--valid or --until must give a time that is positive and at most %v", wire.MaxInvitationLife)
			}
			machine.Host = args[0]
			place, err := machine.Place(seat)
			if err != nil {
				return withCode(exitUsage, err)
			}
			op, err := a.operator(cmd)
			if err != nil {
				return err
			}
			expires := time.Now().Add(validFor).UTC()
			var invitation *operator.Invitation
			if archive {
				invitation, err = op.InviteArchive(cmd.Context(), place, keys, validFor)
			} else {
				invitation, err = op.Invite(cmd.Context(), place, validFor)
			}
			if err != nil {
				return operatorError(err)
			}
			if invitation.Bucket = bucketURL; bucketURL != "" {
				a.compareBucket(bucketURL)
			}
			return a.print(map[string]any{"invitation": invitation.String(), "url": place.URL, "expires": expires}, "%v", invitation)
		},
	})
	flags := cmd.Flags()
	flags.IntVar(&machine.Port, "port", registry.DefaultPort, "the first of its ports; a node takes 3, and a sealer or an archive 2")
	flags.BoolVar(&archive, "archive", false, "become an archive, which keeps past epochs provable, in place of a node")
	flags.StringVar(&start, "start", "", "with --archive, keep the keys from this `key` on (default all)")
	flags.StringVar(&end, "end", "", "with --archive, keep the keys before this `key`")
	flags.StringVar(&bucketURL, "bucket", "", "with --archive, back up to this `s3://NAME/PREFIX`, for which join takes a credential (default a folder)")
	flags.StringVar(&machine.Domain, "domain", "", "its failure `domain` (default that of the processes on HOST, or HOST)")
	flags.StringVar(&machine.Site, "site", "", "its `site` (default that of its domain, or the registry's only one)")
	flags.BoolVar(&adds, "sealer", false, "become one more sealer, in place of a node; add two, one after the other")
	flags.StringVar(&replaces, "replace", "", "take the place of this `sealer`, in place of becoming a node")
	flags.DurationVar(&validFor, "valid", defaultInvitationLife, "how long it can be used")
	open.add(flags)
	cmd.MarkFlagsMutuallyExclusive("valid", "until")
	return cmd
}

func joinCommand(a *app) *cobra.Command {
	var (
		serve   serveFlags
		noServe bool
		lost    bool
		without []wire.Peer
		host    string
		port    uint16
	)
	cmd := &cobra.Command{
		Use:   "join FOLDER INVITATION",
		Short: "Join a running registry with an invitation, and serve",
		Long: "Make this machine's keys, have them admitted, write the new process's folder within FOLDER, and go\n" +
			"on as 'shardroot serve FOLDER'. The same command can be run again, also after it was interrupted.\n\n" +
			"A sealer that does not answer may only be paused, so it is not replaced while it may have the\n" +
			"last copy of an old root or a part of the opening key. --lost gives those up, and needs only a\n" +
			"majority of the sealers.\n\n" +
			"Each sealer that stays must promise to follow the old one no further. Name any that is off with\n" +
			"--without. It finds out when it starts, but not if it was only paused or cut off.\n\n" + bucketHelp,
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			invitation, err := operator.ParseInvitation(args[1])
			if err != nil {
				return withCode(exitUsage, err)
			}
			place, err := bucketToJoinWith(cmd.Context(), invitation, args[0])
			if err != nil {
				return err
			}
			var p *registry.Process
			if invitation.Host == operator.AnyHost {
				if _, err := (registry.Machine{Host: cmp.Or(host, "localhost"), Port: int(port)}).Place(0); err != nil {
					return withCode(exitUsage, err)
				}
				p, err = operator.JoinAt(cmd.Context(), invitation, args[0], host, port)
			} else if err := refuseFlags(cmd, "with an invitation for one machine", "host", "port"); err != nil {
				return err
			} else if p, err = operator.Join(cmd.Context(), invitation, args[0], lost, without...); err != nil {
				return operatorError(err)
			}
			if err != nil {
				return operatorError(err)
			}
			if place != nil {
				if err := giveBucket(cmd.Context(), p, place); err != nil {
					return fmt.Errorf("%v has joined, but has no bucket until 'shardroot set-bucket' gives it one: %w", p.Self.ID, err)
				}
			}
			served, hint := lockfile.Holder(args[0]) != 0, ""
			if served {
				hint = "; restart the 'shardroot serve' of " + args[0] + " to run it"
			}
			err = a.print(map[string]any{"name": p.Self.ID.String(), "url": p.Self.URL, "dir": p.Dir}, "joined as %v, in %s%s", p.Self.ID, p.Dir, hint)
			if err != nil || noServe || served {
				return err
			}
			return a.serve(cmd.Context(), args[0], serve)
		},
	}
	serve.add(cmd.Flags())
	cmd.Flags().BoolVar(&noServe, "no-serve", false, "stop once the folder is written")
	cmd.Flags().StringVar(&host, "host", "", "with an invitation for many: the `name` or address at which others reach this machine (default: the one that the sealers see)")
	cmd.Flags().Uint16Var(&port, "port", registry.DefaultPort, "with an invitation for many: the first of the node's three ports")
	cmd.Flags().BoolVar(&lost, "lost", false, "the sealer to be replaced is gone for good; what only it holds is lost")
	addPeersFlag(cmd.Flags(), &without, "without", "replace a sealer without these other `sealers`, whose machines you know to be off")
	return cmd
}
