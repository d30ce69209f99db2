package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// suggestedSeeds is how many nodes a refusal offers as seeds.
const suggestedSeeds = 5

// keepASeed returns an error if the config would not find the registry without the leaving node.
func (a *app) keepASeed(cmd *cobra.Command, leaving wire.Peer) error {
	config, err := a.clientConfig()
	if err != nil || config.Front != "" {
		return err
	}
	roster, err := a.roster(cmd)
	if err != nil {
		return err
	}
	seeds := len(config.Seeds)
	config.Seeds = withoutLeavers(cmd.Context(), config.Seeds, roster, leaving)
	var staying []string
	for _, n := range roster.Nodes {
		if n.ID == leaving {
			config.Seeds = slices.DeleteFunc(config.Seeds, func(seed string) bool { return strings.EqualFold(strings.TrimSuffix(seed, "/"), n.URL) })
		} else if !n.Draining && len(staying) < suggestedSeeds {
			staying = append(staying, n.URL)
		}
	}
	if len(config.Seeds) == seeds {
		return nil
	}
	c, err := client.New(config, client.Options{})
	if err == nil {
		defer c.Close()
		_, err = c.Layout(cmd.Context())
	}
	if err != nil {
		return withCode(exitRefused, fmt.Errorf(`%v is the config's last seed that answers, apart from draining ones: first put other nodes, such as %s, into "seeds", here and in every client's config`,
			leaving, strings.Join(staying, ", ")))
	}
	return nil
}

// withoutLeavers drops the seeds that say they are the leaving node, a removed one, or a draining one, which
// another command may be removing. They are asked, since a seed may be another name for a node, and
// a removed node answers for some seconds more.
func withoutLeavers(ctx context.Context, seeds []string, roster *wire.Roster, leaving wire.Peer) []string {
	kept := slices.Clone(seeds)
	var asking sync.WaitGroup
	for i, seed := range seeds {
		asking.Go(func() {
			stats, err := probeStats(ctx, strings.TrimSuffix(seed, "/"))
			stays := slices.ContainsFunc(roster.Nodes, func(n wire.Member) bool { return n.ID != leaving && !n.Draining && n.ID.String() == stats.Name })
			if err == nil && !stays {
				kept[i] = ""
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(kept, func(seed string) bool { return seed == "" })
}
