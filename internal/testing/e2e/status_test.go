package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
)

// awaitStatus waits for a status that is as wanted, and returns it.
func (c *Cluster) awaitStatus(t *testing.T, wanted func(*client.Status) bool) (status *client.Status) {
	t.Helper()
	Eventually(t, func() (err error) {
		if status, err = c.Client.Status(t.Context()); err == nil && !wanted(status) {
			err = fmt.Errorf("the status is %+v", status)
		}
		return err
	})
	return status
}

// awaitPrinted waits until the status command prints a text. Each node keeps a status
// for a moment, so the one that it asks may be behind the one that was asked last.
func (c *Cluster) awaitPrinted(t *testing.T, text string) {
	t.Helper()
	Eventually(t, func() error {
		if out := c.Run(t, "", "status"); out.Code != 0 || !strings.Contains(out.Stdout, text) {
			return fmt.Errorf("status printed\n%s%swant %q", out.Stdout, out.Stderr, text)
		}
		return nil
	})
}

// A sealer that has just started knows only what the nodes that are up tell it.
func TestStatusCountsEveryShardOrSaysThatItCannot(t *testing.T) {
	t.Parallel()
	const records = 400
	c := Start(t, func(o *devcluster.Options) { o.Sealers = 1 })
	seal(t, c.Client, 0, records)
	c.awaitStatus(t, func(s *client.Status) bool { return s.Records == records })
	shard, holders := c.Holders(t, record(0).Key)
	for _, p := range c.Nodes {
		if !slices.Contains(holders, p) { // It is not to get a copy of the shard.
			if out := c.Run(t, "", "drain", "--no-wait", p.Name); out.Code != 0 {
				t.Fatalf("drain: got %+v", out)
			}
		}
	}
	loseWithTheSealer := func(nodes ...*devcluster.Process) {
		c.Sealers[0].Kill()
		for _, p := range nodes {
			p.Kill()
			c.Sealers[0].Command = append(c.Sealers[0].Command, "--lost="+p.Name)
		}
		Check(t, c.Sealers[0].Start())
	}

	// One backup is left of the shard. It has no primary, but its size is known.
	loseWithTheSealer(holders[:2]...)
	c.awaitStatus(t, func(s *client.Status) bool {
		return s.ShardsWithoutQuorum > 0 && s.Records == records && s.ShardsUncounted == 0
	})
	c.awaitPrinted(t, fmt.Sprintf("down     shard %d, from ", shard))

	loseWithTheSealer(holders[2])
	c.awaitStatus(t, func(s *client.Status) bool { return s.ShardsUncounted > 0 })
	c.awaitPrinted(t, "records  at least ")
}

// awaitWaiting waits until status fails with one line, which says that sealing waits for what.
func awaitWaiting(t *testing.T, config, what string) {
	t.Helper()
	Eventually(t, func() error {
		out := Run(t, "", "--config", config, "status")
		if out.Code == 1 && strings.Contains(out.Stderr, "sealing waits for "+what) && strings.Count(out.Stdout+out.Stderr, "\n") == 1 {
			return nil
		}
		return fmt.Errorf("status exited with %d after\n%s%s", out.Code, out.Stdout, out.Stderr)
	})
}

func TestStatusSaysWhatSealingWaitsFor(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes = 3 })
	seal(t, c.Client, 0, 10)
	c.Sealers[1].Kill()
	c.Sealers[2].Kill()
	awaitWaiting(t, c.ConfigPath(), "1 more of the sealers sealer-2,sealer-3; the latest root is of epoch")

	all := slices.Concat(c.Sealers, c.Nodes)
	for _, p := range all {
		p.Kill()
	}
	for _, p := range all[:len(all)-1] {
		Check(t, p.Start())
	}
	awaitWaiting(t, c.ConfigPath(), "1 more of the keepers node-3")
	Check(t, c.Nodes[2].Start())
	c.awaitPrinted(t, "nodes    3 of 3 up")
}

func TestStatusIsRefusedByTheFrontOfAnotherRegistry(t *testing.T) {
	t.Parallel()
	small := func(o *devcluster.Options) { o.Nodes, o.Sealers = 3, 1 }
	c, other := Start(t, small), Start(t, small)
	config, err := client.LoadConfig(c.ConfigPath())
	Check(t, err)
	config.Front = other.Nodes[0].URL
	path := filepath.Join(t.TempDir(), "reader.json")
	Check(t, config.Save(path))
	Run(t, "", "--config", path, "status").want(t, 4, "wrong_registry")
}

// The recorded address is one where nothing listens. The node still dials its peers.
func TestANodeThatClientsCannotReachIsNamedAndLosesItsPrimaries(t *testing.T) {
	t.Parallel()
	const records = 200
	c := Start(t, func(o *devcluster.Options) { o.Nodes, o.Partitions = 3, true })
	sh := shell{config: c.ConfigPath()}
	seal(t, c.Client, 0, records)
	c.awaitStatus(t, func(s *client.Status) bool { return s.Nodes[0].Primaries > 0 && s.Nodes[0].Records == records })

	// Peers go through the cluster's proxy, which knows the true address.
	sh.text(t, 0, "readdress", "node-1", "127.0.0.9")
	c.awaitStatus(t, func(s *client.Status) bool {
		return s.Nodes[0].Trouble == "unreachable" && s.Nodes[0].Primaries == 0 && s.ShardsWithoutPrimary == 0
	})
	seal(t, c.Client, 0, records)
	c.awaitPrinted(t, "3 of 3 up (unreachable: node-1)")
	sh.lines(t, 0, "members")[len(c.Sealers)].want(t, "name", "node-1", "trouble", "unreachable", "records", records, "primaries", 0)

	sh.text(t, 0, "readdress", "node-1", "127.0.0.1")
	c.awaitStatus(t, func(s *client.Status) bool { return s.Nodes[0].Trouble != "unreachable" })
}
