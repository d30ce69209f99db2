package cli

import (
	"errors"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/shardroot/shardroot/internal/app/operator"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// An openInvitation has the flags of an invite that names no host.
type openInvitation struct {
	machines uint32
	perHost  bool
	until    time.Time
	withdraw string
}

func (o *openInvitation) add(flags *pflag.FlagSet) {
	flags.Uint32Var(&o.machines, "machines", 0, "admit up to this `number` of nodes, each at an address of its own choice")
	flags.BoolVar(&o.perHost, "domain-per-host", false, "with --machines, make each host a failure domain of its own, in place of --domain")
	flags.StringVar(&o.withdraw, "withdraw", "", "end this `invitation`; the machines that it has admitted stay")
	flags.Func("until", "the last `day` on which it can be used, such as 2030-01-31, in UTC", func(text string) error {
		first, err := time.Parse(time.DateOnly, text)
		if o.until = first.Add(day); err != nil {
			return errors.New("want a day such as 2030-01-31")
		}
		return nil
	})
}

func (o *openInvitation) run(cmd *cobra.Command, a *app, where registry.Machine, validFor time.Duration) error {
	if err := refuseFlags(cmd, "without a HOST", "port", "archive", "start", "end", "bucket", "sealer", "replace"); err != nil {
		return err
	}
	switch {
	case o.withdraw != "":
		return o.end(cmd, a)
	case o.machines == 0:
		return usageErrorf("name the HOST to invite, or give --machines with a number above zero")
	case o.perHost == (where.Domain != ""):
		return usageErrorf("give either --domain, so that no shard has two of these machines, or --domain-per-host, if you trust them with a shard's quorum")
	case validFor <= 0 || validFor > wire.MaxOpenInvitationLife:
		return usageErrorf("--valid or --until must give a time that is positive and at most %s", showLongDuration(wire.MaxOpenInvitationLife))
	}
	op, err := a.operator(cmd)
	if err != nil {
		return err
	}
	expires := time.Now().Add(validFor).UTC()
	invitation, err := op.InviteMany(cmd.Context(), o.machines, where.Domain, where.Site, validFor)
	if err != nil {
		return operatorError(err)
	}
	return a.print(map[string]any{"invitation": invitation.String(), "machines": o.machines, "expires": expires}, "%v", invitation)
}

func (o *openInvitation) end(cmd *cobra.Command, a *app) error {
	if err := refuseFlags(cmd, "with --withdraw", "machines", "domain", "domain-per-host", "site", "valid", "until"); err != nil {
		return err
	}
	invitation, err := operator.ParseInvitation(o.withdraw)
	if err != nil {
		return withCode(exitUsage, err)
	}
	op, err := a.operator(cmd)
	if err != nil {
		return err
	}
	if err := op.Withdraw(cmd.Context(), invitation); err != nil {
		return operatorError(err)
	}
	return a.print(map[string]any{"withdrawn": true}, "the invitation admits nobody now")
}
