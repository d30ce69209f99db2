package e2e

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/verify"
)

// awaitStored waits until every archive has all that is sealed.
func awaitStored(t *testing.T, c *Cluster) {
	t.Helper()
	root, err := c.Client.Root(t.Context())
	Check(t, err)
	awaitArchives(t, c, func(_ uint64, archives []client.Archive) bool {
		return !slices.ContainsFunc(archives, func(a client.Archive) bool {
			return len(a.Epochs) == 0 || a.Epochs[len(a.Epochs)-1].Last < root.Epoch
		})
	})
}

func TestShardsThatLostEveryReplicaComeBackFromAnArchive(t *testing.T) {
	t.Parallel()
	const shards = 6
	c := Start(t, func(o *devcluster.Options) {
		o.Nodes, o.Sealers, o.Archives = 3, 1, 1
		o.Spec.Shards, o.Spec.Slots, o.Spec.PageRecords, o.Spec.Scaling.MaxShards = 1, 16, 4, shards
	})
	sealAll(t, c.Client, numbered("q/", 500))
	c.awaitShards(t, func(s *client.Status) bool { return s.Shards == shards })
	sealOne(t, c, client.Write{Key: []byte("q/0007"), Delete: true})
	// The publisher of these two never heard that they were sealed.
	unheard := []client.Write{{Key: []byte("counter"), Value: []byte("1")}, {Key: []byte("q/lock"), Value: []byte("mine"), IfAbsent: true}}
	first, err := c.Client.Write(t.Context(), unheard...)
	Check(t, err)
	sealOne(t, c, client.Write{Key: []byte("counter"), Value: []byte("2")})
	want := contents(t, c.Client)
	awaitStored(t, c)

	for _, p := range c.Nodes {
		p.Kill()
	}
	for _, p := range c.Nodes {
		Check(t, os.RemoveAll(p.DataDir))
	}
	c.Restart(t, c.Nodes...)
	if got := contents(t, c.Client); !maps.Equal(got, want) || len(want) != 501 {
		t.Fatalf("got %d records, want the %d that were sealed", len(got), len(want))
	}

	for i := range unheard {
		unheard[i].RetryOf = first[i].ID
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	retried, _ := Open(t, c.ConfigPath()).Write(ctx, unheard...)
	for i, r := range retried {
		if first[i].Outcome != client.Sealed || r.Outcome != client.Unknown {
			t.Errorf("%s: got %+v and then %+v, want sealed and then unknown", unheard[i].Key, first[i], r)
		}
	}
	sealOne(t, c, client.Write{Key: []byte("q/new"), Value: []byte("v")})
	want["q/new"] = "v"
	if got := contents(t, c.Client); !maps.Equal(got, want) || len(retried) != len(unheard) {
		t.Errorf("after the retries the counter is %q, want 2", got["counter"])
	}
}

func TestAShardWhoseMachinesAreGoneMovesToOthersFromAnArchive(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) {
		o.Nodes, o.Sealers, o.Archives, o.Spec.Shards, o.Spec.Scaling.ReplaceAfter = 12, 1, 1, 4, 5*time.Second
	})
	seal(t, c.Client, 0, 200)
	pinned := pinnedWrite(t, c, "\xff", "pinned")
	then := contents(t, c.Client, client.AtEpoch(pinned))
	sealOne(t, c, client.Write{Key: []byte("\xff"), Value: []byte("last")})
	want := contents(t, c.Client)
	awaitStored(t, c)
	_, holders := c.Holders(t, []byte("\xff"))
	for _, p := range holders {
		p.Kill()
	}
	Eventually(t, func() error {
		if _, now := c.Holders(t, []byte("\xff")); slices.ContainsFunc(now, func(p *devcluster.Process) bool { return slices.Contains(holders, p) }) {
			return fmt.Errorf("the shard is still on %v", now[0].Name)
		}
		return nil
	})
	sealOne(t, c, client.Write{Key: []byte("\xff\xff"), Value: []byte("new")})
	want["\xff\xff"] = "new"
	if got := contents(t, c.Client); !maps.Equal(got, want) {
		t.Errorf("got %d records, want the %d that were sealed", len(got), len(want))
	}
	nodesProve(t, c, pinned, then)
}

// nodesProve waits until every member has copied the pins, and then has the nodes prove one without the archive.
func nodesProve(t *testing.T, c *Cluster, pinned uint64, want map[string]string) {
	t.Helper()
	Eventually(t, func() error {
		s, err := c.Client.Status(t.Context())
		if err == nil && (len(s.Pins) == 0 || slices.ContainsFunc(s.Pins, func(p client.PinStatus) bool { return p.ShardsUnderReplicated > 0 })) {
			err = fmt.Errorf("the pins are %+v", s.Pins)
		}
		return err
	})
	c.Archives[0].Kill()
	if got := contents(t, c.Client, client.AtEpoch(pinned)); !maps.Equal(got, want) {
		t.Errorf("the pinned epoch has %d records, which are not the %d of then", len(got), len(want))
	}
}

func TestShardsComeBackFromAnArchiveWithTheirPins(t *testing.T) {
	t.Parallel()
	// The last number goes for certain only to a shard with twice the 64 records that its slots are meant for.
	const numbers, enough = 6, 700
	for name, since := range map[string]func(t *testing.T, c *Cluster){
		"writes": func(*testing.T, *Cluster) {},
		"splits": func(t *testing.T, c *Cluster) {
			sealAll(t, c.Client, numbered("q/", enough))
			c.awaitShards(t, func(s *client.Status) bool { return s.Shards == numbers })
		},
		"merges": func(t *testing.T, c *Cluster) {
			_, _, err := c.Client.DeleteRange(t.Context(), verify.Question{Start: []byte("q/"), End: []byte("q0")})
			Check(t, err)
			time.Sleep(idLife)
			c.awaitShards(t, func(s *client.Status) bool { return s.Shards == 1 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := Start(t, func(o *devcluster.Options) {
				o.Nodes, o.Sealers, o.Archives, o.Spec.WindowEpochs, o.Spec.Merges = 3, 1, 1, 40, true
				o.Spec.Shards, o.Spec.Slots, o.Spec.PageRecords, o.Spec.Scaling.MaxShards = 1, 16, 4, numbers
			})
			records, shards := 8, 1
			if name == "merges" { // A shard that has split since a pin absorbs none.
				records, shards = enough, numbers
			}
			sealAll(t, c.Client, numbered("q/", records))
			c.awaitShards(t, func(s *client.Status) bool { return s.Shards == shards })
			sealOne(t, c, client.Write{Key: []byte("key"), Value: []byte("first")})
			sealOne(t, c, client.Write{Key: []byte("key"), Value: []byte("second")})
			pinned := pinnedWrite(t, c, "key", "old")
			want := contents(t, c.Client, client.AtEpoch(pinned))
			sealOne(t, c, client.Write{Key: []byte("key"), Value: []byte("new")})
			since(t, c)
			now := contents(t, c.Client)
			awaitStored(t, c)
			for _, p := range c.Nodes {
				p.Kill()
			}
			for _, p := range c.Nodes {
				Check(t, os.RemoveAll(p.DataDir))
			}
			c.Restart(t, c.Nodes...)
			if got := contents(t, c.Client); !maps.Equal(got, now) {
				t.Fatalf("got %d records, want the %d that were sealed", len(got), len(now))
			}
			sealOne(t, c, client.Write{Key: []byte("key"), Value: []byte("newer")})
			nodesProve(t, c, pinned, want)
		})
	}
}
