package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
)

// tinyShards makes a registry of one shard, which about 200 records fill.
func tinyShards(o *devcluster.Options) {
	o.Spec.Shards, o.Spec.Slots, o.Spec.PageRecords, o.Spec.WindowEpochs = 1, 32, 8, 10_000
}

// awaitLayout waits until the shard map passes a test, and returns it.
func awaitLayout(t *testing.T, c *Cluster, test func(*client.Layout) error) (layout *client.Layout) {
	t.Helper()
	Eventually(t, func() (err error) {
		if layout, err = c.Client.Layout(t.Context()); err != nil {
			return err
		}
		return test(layout)
	})
	return layout
}

func atLeastShards(n int) func(*client.Layout) error {
	return func(l *client.Layout) error {
		if len(l.Shards) < n {
			return fmt.Errorf("%d shards, want %d", len(l.Shards), n)
		}
		return nil
	}
}

func shardsOn(l *client.Layout, url string) (shards []uint32) {
	for _, s := range l.Shards {
		if slices.Contains(s.Holders, url) {
			shards = append(shards, s.Number)
		}
	}
	return shards
}

func everyNodeHolds(l *client.Layout) error {
	for _, n := range l.Nodes {
		if len(shardsOn(l, n.URL)) == 0 {
			return fmt.Errorf("%s holds nothing", n.Name)
		}
	}
	return nil
}

func auditAll(t *testing.T, c *Cluster) {
	t.Helper()
	if out := c.Run(t, "", "audit", "--full"); out.Code != 0 {
		t.Fatalf("audit: %+v", out)
	}
}

func TestOneShardSplitsAndSpreadsAndEveryEpochStaysProvable(t *testing.T) {
	t.Parallel()
	c := Start(t, tinyShards)
	flow := startFlow(t, c.Client)
	awaitLayout(t, c, atLeastShards(8))
	awaitLayout(t, c, everyNodeHolds)
	flow.awaitProgress(t)
	flow.check(t, c.Client)
	for n, r := range flow.results {
		if r.Outcome != client.Sealed {
			t.Fatalf("record %d: got %+v, want it sealed", n, r)
		}
	}
	auditAll(t, c)

	// After a restart the nodes know of earlier ranges only from their disks.
	for _, p := range c.Nodes {
		p.Kill()
	}
	c.Restart(t, c.Nodes...)
	flow.check(t, Open(t, c.ConfigPath()))
}

func TestAppendsLeaveFullShardsAndPagesGrowWhenNumbersRunOut(t *testing.T) {
	t.Parallel()
	const maxShards, step = 3, 40
	// A primary forgets where writes go after an epoch without any, so each step must make the next epoch.
	c := Start(t, tinyShards, func(o *devcluster.Options) {
		o.Nodes, o.Spec.Scaling.MaxShards, o.Spec.EpochInterval = 3, maxShards, 2*time.Second
	})
	entry := func(n int) client.Write {
		return client.Write{Key: fmt.Appendf(nil, "log/%08d", n), Value: record(n).Value}
	}
	written := 0
	add := func(count int) {
		var writes []client.Write
		for ; len(writes) < count; written++ {
			writes = append(writes, entry(written))
		}
		sealAll(t, c.Client, writes)
	}
	layout := awaitLayout(t, c, func(l *client.Layout) error {
		add(step)
		return atLeastShards(maxShards)(l)
	})
	// An even split would leave half a shard behind.
	if full := c.Spec.Slots * c.Spec.PageRecords * 3 / 4; string(layout.Shards[0].Hi) < string(entry(full).Key) {
		t.Errorf("the first shard ends at %s, want it to keep at least %d records", layout.Shards[0].Hi, full)
	}

	add(4 * c.Spec.Slots * c.Spec.PageRecords)
	if out := c.Run(t, "", "status"); !strings.Contains(out.Stdout, "no shard number is left") {
		t.Errorf("status does not say that the numbers have run out: %+v", out)
	}
	for n := 0; n < written; n += step {
		Check(t, prove(t, c.Client, entry(n)))
	}
	auditAll(t, c)
}

func TestBusyShardSplitsThoughItIsSmall(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) {
		o.Nodes, o.Spec.Shards, o.Spec.Slots, o.Spec.PageRecords, o.Spec.Scaling.SplitWrites = 3, 1, 256, 8, 50
	})
	// The same hundred records are written again and again, into a tenth of the slots.
	awaitLayout(t, c, func(l *client.Layout) error {
		seal(t, c.Client, 0, 100)
		return atLeastShards(2)(l)
	})
	auditAll(t, c)
}

func TestDeadNodeIsReplacedAndItsDiskGivesBackTheShards(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Spec.Scaling.ReplaceAfter, o.Spec.WindowEpochs = time.Second, 10 })
	writes := seal(t, c.Client, 0, 200)
	dead := c.Nodes[0]
	dead.Kill()
	awaitLayout(t, c, func(l *client.Layout) error {
		if held := shardsOn(l, dead.URL); len(held) > 0 {
			return fmt.Errorf("the dead node still has shards %v", held)
		}
		return nil
	})
	for _, w := range writes {
		_, holders := c.Holders(t, w.Key)
		if len(holders) != 3 {
			t.Fatalf("key %x has %d holders", w.Key, len(holders))
		}
		for _, p := range holders {
			Eventually(t, func() error { return prove(t, c.Client, w, client.FromNode(p.URL)) })
		}
	}

	// It is given shards again when it returns, and the others then let go of theirs.
	c.Restart(t, dead)
	awaitLayout(t, c, everyNodeHolds)
	awaitLayout(t, c, func(l *client.Layout) error { return disksMatch(c, l) })
	seal(t, c.Client, 200, 300)
	auditAll(t, c)
}

// disksMatch returns nil if each node has the key slices of its shards and no more.
func disksMatch(c *Cluster, l *client.Layout) error {
	for _, p := range c.Nodes {
		files, err := os.ReadDir(filepath.Join(p.DataDir, registry.KeyDir, "slices"))
		if held := shardsOn(l, p.URL); err != nil && !errors.Is(err, os.ErrNotExist) || len(files) != len(held) {
			return fmt.Errorf("%s holds shards %v and has the key slices %v (%w)", p.Name, held, files, err)
		}
	}
	return nil
}

func TestHotShardGetsCachesThatClientsUseAndThenLosesThem(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Cores, o.Spec.Scaling.MirrorReads = 1, 10 })
	hot := seal(t, c.Client, 0, 100)[0]
	_, members := c.Holders(t, hot.Key)
	isMember := func(url string) bool {
		return slices.ContainsFunc(members, func(p *devcluster.Process) bool { return p.URL == url })
	}
	flow := startFlow(t, c.Client)
	Eventually(t, func() error {
		var reading sync.WaitGroup
		answers := make([]*client.Answer, 20)
		for i := range answers {
			reading.Go(func() {
				answer, err := c.Client.Get(t.Context(), hot.Key)
				if err != nil || !slices.Equal(answer.Value, hot.Value) {
					t.Errorf("got %+v, %v, want the record", answer, err)
				}
				answers[i] = answer
			})
		}
		if reading.Wait(); !t.Failed() && !slices.ContainsFunc(answers, func(a *client.Answer) bool { return !isMember(a.Node) }) {
			return errors.New("no cache has answered")
		}
		return nil
	})
	flow.stop()
	flow.running.Wait()

	awaitLayout(t, c, func(l *client.Layout) error {
		if slices.ContainsFunc(l.Shards, func(s client.Placement) bool { return len(s.Holders) != len(members) }) {
			return errors.New("a shard still has caches")
		}
		return disksMatch(c, l)
	})
	Check(t, prove(t, c.Client, hot))
}
