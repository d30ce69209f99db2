package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/placement"
)

func init() { register(groupOperate, readdressCommand) }

func readdressCommand(a *app) *cobra.Command {
	return withOperator(&cobra.Command{
		Use:   "readdress OLD NEW",
		Short: "Tell the registry that a machine is reached at another host name or address",
		Long: "Record the host NEW for every process at the host OLD, or for the one process that OLD names.\n" +
			"They keep their ports, keys, data and failure domain.\n\n" +
			"A node or sealer is refused a host that has one of another failure domain. An archive is refused\n" +
			"a host that has an archive of the same keys in another domain.",
		Example: "  shardroot readdress 10.0.0.3 10.0.0.9",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			roster, err := a.roster(cmd)
			if err != nil {
				return err
			}
			all := roster.Sealers
			for _, m := range roster.Nodes {
				all = append(all, m.PeerInfo)
			}
			for _, archive := range roster.Archives.All {
				all = append(all, archive.PeerInfo)
			}
			var moved []wire.PeerInfo
			for _, p := range all {
				if placement.SameHost(placement.LocationOf(p).Host, args[0]) || p.ID.String() == args[0] {
					if p, err = registry.Moved(p, args[1]); err != nil {
						return withCode(exitUsage, err)
					}
					moved = append(moved, p)
				}
			}
			if _, err := wire.ParsePeer(args[0]); len(moved) == 0 && err != nil {
				// A command that is repeated finds its processes at the new host.
				moved = slices.DeleteFunc(slices.Clone(all), func(p wire.PeerInfo) bool {
					there, err := registry.Moved(p, args[1])
					return err != nil || there.Addr != p.Addr
				})
				if len(moved) > 0 {
					a.warn("nothing was changed: no process is at %s, and these are already at %s", args[0], args[1])
				}
			}
			if len(moved) == 0 {
				return withCode(exitRefused, fmt.Errorf("no process is at %s or has that name; 'shardroot members' lists them", args[0]))
			}
			if _, err := a.amend(cmd, wire.Amendment{Nodes: moved}); err != nil {
				return err
			}
			for _, p := range moved {
				if err := a.print(map[string]any{"name": p.ID.String(), "url": p.URL}, "%v is now at %s", p.ID, p.URL); err != nil {
					return err
				}
			}
			return nil
		},
	})
}
