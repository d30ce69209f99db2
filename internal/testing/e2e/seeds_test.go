package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/registry"
)

func TestTheLastSeedIsNotRemoved(t *testing.T) {
	t.Parallel()
	c := Start(t)
	config, err := client.LoadConfig(filepath.Join(c.Dir, registry.ClientFile))
	Check(t, err)
	remove := func(seeds ...string) Output {
		config.Seeds = seeds
		data, err := config.Bytes()
		Check(t, err)
		path := filepath.Join(c.Dir, "few-seeds.json")
		Check(t, os.WriteFile(path, data, 0o600))
		return Run(t, "", "--config", path, "remove", c.Nodes[0].Name)
	}
	remove(c.Nodes[0].URL).want(t, exitRefused, "last seed")
	remove(c.Nodes[0].URL, c.Nodes[1].URL).want(t, exitRefused, "drain it first")
	c.Nodes[1].Kill()
	remove(c.Nodes[0].URL, c.Nodes[1].URL).want(t, exitRefused, "last seed")
}
