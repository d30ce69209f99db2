package e2e

import (
	"bufio"
	"fmt"
	"io"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/verify"
)

// idLife is how long a shard must be idle before it can be absorbed.
const idLife = 2 * time.Minute

func numbered(prefix string, count int) (writes []client.Write) {
	for i := range count {
		writes = append(writes, client.Write{Key: fmt.Appendf(nil, "%s%04d", prefix, i), Value: fmt.Append(nil, i)})
	}
	return writes
}

func (c *Cluster) awaitShards(t *testing.T, fits func(s *client.Status) bool) {
	t.Helper()
	Eventually(t, func() error {
		s, err := c.Client.Status(t.Context())
		if err == nil && !fits(s) {
			err = fmt.Errorf("there are %d shards, %d absorbed and %d spare", s.Shards, s.AbsorbedShards, s.SpareShards)
		}
		return err
	})
}

// releasedClients starts a watcher and a publisher of the last release. The result writes a key with one, and waits until the other shows it.
func releasedClients(t *testing.T, c *Cluster) func(key string) {
	start := func(args ...string) (io.Writer, *bufio.Reader) {
		cmd := exec.CommandContext(t.Context(), Release(t, ThirdRelease), append(args, "--json", "--config", c.ConfigPath())...)
		cmd.Stderr = t.Output()
		stdin, err := cmd.StdinPipe()
		Check(t, err)
		stdout, err := cmd.StdoutPipe()
		Check(t, err)
		Check(t, cmd.Start())
		t.Cleanup(func() { _ = cmd.Wait() })
		return stdin, bufio.NewReader(stdout)
	}
	_, changes := start("watch", "--prefix", "q/")
	_, err := changes.ReadString('\n')
	Check(t, err)
	feed, _ := start("import", "-")
	lines := make(chan string, 1<<16)
	go func() {
		for line, err := changes.ReadString('\n'); err == nil; line, err = changes.ReadString('\n') {
			lines <- line
		}
	}()
	return func(key string) {
		t.Helper()
		fmt.Fprintf(feed, `{"key":%q,"value":"v"}`+"\n", key)
		for line, timeout := "", time.After(Patience); !strings.Contains(line, key); {
			select {
			case line = <-lines:
			case <-timeout:
				t.Fatalf("the released watcher has not shown %s", key)
			}
		}
	}
}

func TestAnEmptiedQueueGivesItsShardNumbersBack(t *testing.T) {
	t.Parallel()
	const numbers = 6
	c := Start(t, func(o *devcluster.Options) {
		o.Sealers, o.Archives, o.Spec.WindowEpochs, o.Spec.Merges = 1, 1, 40, false
		o.Spec.Shards, o.Spec.Slots, o.Spec.PageRecords, o.Spec.Scaling.MaxShards = 1, 16, 4, numbers
	})
	sh, writeAsReleased := shell{config: c.ConfigPath()}, releasedClients(t, c)
	sealAll(t, c.Client, numbered("q/", 500))
	c.awaitShards(t, func(s *client.Status) bool { return s.Shards > numbers/2 })
	watcher, err := c.Client.Watch(t.Context(), client.WatchOptions{Prefix: []byte("q/")})
	Check(t, err)
	full := watcher.State().Signed.Epoch
	before := contents(t, c.Client, client.AtEpoch(full))
	_, _, err = c.Client.DeleteRange(t.Context(), verify.Question{Start: []byte("q/"), End: []byte("q/0497")})
	Check(t, err)
	writeAsReleased("q/before")

	sh.last(t, 0, "status").want(t, "merges", false)
	sh.last(t, 0, "allow-merges").want(t, "merges", true)
	time.Sleep(idLife)
	c.awaitShards(t, func(s *client.Status) bool { return s.Merges && s.Shards == 1 && s.SpareShards == numbers-1 })
	writeAsReleased("q/merged")

	sealAll(t, c.Client, numbered("a/", 500))
	c.awaitShards(t, func(s *client.Status) bool { return s.Shards > numbers/2 })
	writeAsReleased("q/reused")
	if got := contents(t, c.Client, client.AtEpoch(full)); !maps.Equal(got, before) || len(got) != 500 {
		t.Errorf("the archive proves %d records at epoch %d, which are not the 500 of then", len(got), full)
	}
	root, err := c.Client.Root(t.Context())
	Check(t, err)
	for watcher.State().Signed.Epoch <= root.Epoch {
		update, err := watcher.Next(t.Context())
		Check(t, err)
		for _, change := range update.Changes {
			if before[string(change.Key)] = string(change.Value); change.Deleted {
				delete(before, string(change.Key))
			}
		}
	}
	want := []string{"q/0497", "q/0498", "q/0499", "q/before", "q/merged", "q/reused"}
	if got := slices.Sorted(maps.Keys(before)); !slices.Equal(got, want) {
		t.Errorf("a watcher that went through every epoch holds %q, want %q", got, want)
	}
	sh.last(t, 0, "audit", "--full").want(t, "records", 500+len(want))
}
