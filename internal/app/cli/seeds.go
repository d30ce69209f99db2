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
	var leavingURL string
	var staying []wire.Member
	for _, n := range roster.Nodes {
		if n.ID == leaving {
			leavingURL = n.URL
		} else if !n.Draining { // Another command may be removing one that is.
			staying = append(staying, n)
		}
	}
	seeds, isSeed := config.Seeds, false
	config.Seeds = nil
	for i, name := range namesOf(cmd.Context(), seeds) {
		switch {
		case name == leaving.String() || strings.EqualFold(strings.TrimSuffix(seeds[i], "/"), leavingURL):
			isSeed = true
		case name == "" || slices.ContainsFunc(staying, func(n wire.Member) bool { return n.ID.String() == name }):
			config.Seeds = append(config.Seeds, seeds[i])
		}
	}
	if !isSeed {
		return nil
	}
	c, err := client.New(config, client.Options{})
	if err == nil {
		defer c.Close()
		_, err = c.Layout(cmd.Context())
	}
	if err != nil {
		var others []string
		for _, n := range staying[:min(len(staying), suggestedSeeds)] {
			others = append(others, n.URL)
		}
		return withCode(exitRefused, fmt.Errorf(`%v is the config's last seed that answers, apart from draining ones: first put other nodes, such as %s, into "seeds", here and in every client's config`,
			leaving, strings.Join(others, ", ")))
	}
	return nil
}

// namesOf asks seeds who they are, since one may be another name for a node, and a removed
// node answers for some seconds more. The name of one that does not say is empty.
func namesOf(ctx context.Context, seeds []string) []string {
	names := make([]string, len(seeds))
	var asking sync.WaitGroup
	for i, seed := range seeds {
		asking.Go(func() {
			if stats, err := probeStats(ctx, strings.TrimSuffix(seed, "/")); err == nil {
				names[i] = stats.Name
			}
		})
	}
	asking.Wait()
	return names
}
