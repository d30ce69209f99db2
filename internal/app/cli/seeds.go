package cli

import (
	"fmt"
	"slices"
	"strings"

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
	// The others are asked, since a seed may be another name for a node.
	c, err := client.New(config, client.Options{})
	if err == nil {
		defer c.Close()
		_, err = c.Layout(cmd.Context())
	}
	if err != nil {
		return withCode(exitRefused, fmt.Errorf(`%v is the config's last seed that answers: first put other nodes, such as %s, into "seeds", here and in every client's config`,
			leaving, strings.Join(staying, ", ")))
	}
	return nil
}
