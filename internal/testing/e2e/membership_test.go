package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/operator"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/wire"
)

const exitUsage, exitRefused = 2, 4

// want ends the test unless the command had the exit code and printed the text.
func (o Output) want(t *testing.T, code int, text string) Output {
	t.Helper()
	if o.Code != code || !strings.Contains(o.Stdout+o.Stderr, text) {
		t.Fatalf("got exit code %d and\n%s%s\nwant %d and %q", o.Code, o.Stdout, o.Stderr, code, text)
	}
	return o
}

func newestEpoch(t *testing.T, c *client.Client) uint64 {
	t.Helper()
	root, err := c.Root(t.Context())
	Check(t, err)
	return root.Epoch
}

func awaitEpoch(t *testing.T, c *client.Client, epoch uint64) {
	t.Helper()
	Eventually(t, func() error { _, err := c.Root(t.Context(), client.MinEpoch(epoch)); return err })
}

// invite returns an invitation for free loopback ports.
func (c *Cluster) invite(t *testing.T, flags ...string) string {
	t.Helper()
	args := append([]string{"invite", "127.0.0.1", "--port", strconv.Itoa(devcluster.FreePorts(3))}, flags...)
	return strings.TrimSpace(c.Run(t, "", args...).want(t, 0, "shardroot-invitation-1.").Stdout)
}

type member struct {
	Name, URL string
	Draining  bool
	Shards    int
}

func members(t *testing.T, config string) map[string]member {
	t.Helper()
	all := map[string]member{}
	for line := range strings.Lines(Run(t, "", "--config", config, "members", "--json").want(t, 0, "").Stdout) {
		var m member
		Check(t, json.Unmarshal([]byte(line), &m))
		all[m.Name] = m
	}
	return all
}

func TestPinsKeepEpochsPastTheWindow(t *testing.T) {
	t.Parallel()
	const window = 16
	c := Start(t, func(o *devcluster.Options) { o.Spec.WindowEpochs, o.Spec.EpochInterval = window, EpochInterval/2 })
	op := c.Operator(t)
	old := seal(t, c.Client, 0, 50)
	abandoned := newestEpoch(t, c.Client)
	// An export that dies leaves a lease that nobody renews.
	_, err := op.Amend(t.Context(), wire.Amendment{Lease: &wire.Lease{Holder: 1, Epoch: abandoned, Epochs: 3 * window}})
	Check(t, err)
	held, pinned := abandoned+1, abandoned+2
	awaitEpoch(t, c.Client, pinned)
	release, err := op.LeaseEpoch(t.Context(), held)
	Check(t, err)
	c.Run(t, "", "pin", fmt.Sprint(pinned)).want(t, 0, "is pinned")
	c.Run(t, "", "pin", "1000000").want(t, exitRefused, "not sealed")
	var deletes []client.Write
	for _, w := range old {
		deletes = append(deletes, client.Write{Key: w.Key, Delete: true})
	}
	_, err = c.Client.Write(t.Context(), deletes...)
	Check(t, err)
	awaitEpoch(t, c.Client, pinned+2*window)

	// Every process restarts, and any sealer takes the operator's word.
	for _, p := range c.Processes() {
		p.Kill()
	}
	c.Restart(t, c.Processes()...)
	c.Sealers[0].Kill()
	c.Run(t, "", "pin").want(t, 0, fmt.Sprintf("epoch %d is pinned by an export", held))
	c.Run(t, "", "pin", fmt.Sprint(pinned+1)).want(t, exitRefused, "left the proof window")
	for _, w := range old {
		Check(t, prove(t, c.Client, w, client.AtEpoch(pinned)))
	}
	provable := func(epoch uint64) bool {
		return c.Run(t, "", "get", "k", "--epoch", fmt.Sprint(epoch)).Code != exitRefused
	}
	awaitGone := func(epoch uint64) {
		t.Helper()
		Eventually(t, func() error {
			if provable(epoch) {
				return fmt.Errorf("epoch %d is provable", epoch)
			}
			return nil
		})
	}
	awaitGone(abandoned)
	c.Run(t, "", "get", "k", "--epoch", fmt.Sprint(held)).want(t, 3, "")
	release()
	awaitGone(held)
	c.Run(t, "", "unpin", fmt.Sprint(pinned)).want(t, 0, "")
	awaitGone(pinned)
	c.Run(t, "", "pin").want(t, 0, "no epoch is pinned")
}

func TestANodeJoinsAndAnotherIsDrainedAndRemoved(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes, o.Spec.WindowEpochs = 3, 6 })
	records := seal(t, c.Client, 1_000_000, 1_000_500)
	flow := startFlow(t, c.Client)
	c.Run(t, "", "drain", "node-1").want(t, exitRefused, "add a node first")
	c.Run(t, "", "drain", "node-9").want(t, exitRefused, "no node called")
	c.Run(t, "", "drain", "sealer-1").want(t, exitUsage, "not a node's name")
	c.Run(t, "", "invite", "127.0.0.1", "--port", fmt.Sprint(c.Spec.Machines[0].Port)).want(t, exitRefused, "node-1 already has the address")

	expired := c.invite(t, "--valid", "1ms")
	time.Sleep(time.Millisecond)
	Run(t, "", "join", t.TempDir(), expired).want(t, exitRefused, "expired")
	Run(t, "", "join", t.TempDir(), expired[:len(expired)-9]).want(t, exitUsage, "damaged")

	invitation, dir := c.invite(t), t.TempDir()
	Spawn(t, "join", dir, invitation)
	Eventually(t, func() error { _, err := registry.ReadMachine(dir); return err })
	Run(t, "", "join", t.TempDir(), invitation).want(t, exitRefused, "already used, by node-4")
	Run(t, "", "join", "--no-serve", dir, invitation).want(t, 0, "joined as node-4")
	for _, secret := range []string{registry.DeputyFile, registry.SignerFile} {
		if _, err := os.Stat(filepath.Join(dir, "node-4", secret)); err == nil {
			t.Errorf("the node has a %s", secret)
		}
	}

	c.Run(t, "", "drain", "node-2", "--no-wait").want(t, 0, "node-2 is draining")
	c.Run(t, "", "drain", "node-1").want(t, exitRefused, "add a node first")
	c.Run(t, "", "drain", "node-2", "--undo").want(t, 0, "node-2 is active")
	c.Run(t, "", "remove", "node-1").want(t, exitRefused, "drain it first")
	c.Run(t, "", "drain", "node-1").want(t, 0, "node-1 still has").want(t, 0, "node-1 is empty")
	c.Run(t, "", "remove", "node-1").want(t, 0, "node-1 is removed")
	c.Run(t, "", "drain", "--undo", "node-1").want(t, exitRefused, "node-1 was removed")
	c.Nodes[0].Kill()

	// With another founder down too, every write and proof needs the newcomer.
	all := members(t, c.ConfigPath())
	if _, listed := all["node-1"]; listed || all["node-4"].Shards < c.Spec.Shards || all["node-2"].Draining {
		t.Fatalf("got members %+v, want node-4 to have every shard and node-1 gone", all)
	}
	Eventually(t, func() error {
		if out := c.Run(t, "", "status"); !strings.Contains(out.Stdout, "nodes    3 of 3 up") {
			return errors.New(out.Stdout + out.Stderr)
		}
		return nil
	})
	c.Nodes[1].Kill()
	flow.awaitProgress(t)
	for _, w := range append(records, flow.sealed()...) {
		Eventually(t, func() error { return prove(t, c.Client, w, client.FromNode(all["node-4"].URL)) })
	}
}

// sealed stops the flow, and returns the writes that were acknowledged.
func (f *flow) sealed() (writes []client.Write) {
	f.stop()
	f.running.Wait()
	for n, r := range f.results {
		if r.Outcome == client.Sealed {
			writes = append(writes, record(n))
		}
	}
	return writes
}

// TestAJoinWhoseReplyWasLostCanBeRepeated puts back the folder as it was when the request went out.
func TestAJoinWhoseReplyWasLostCanBeRepeated(t *testing.T) {
	t.Parallel()
	c := Start(t)
	text := c.invite(t)
	invitation, err := operator.ParseInvitation(text)
	Check(t, err)
	first, second := t.TempDir(), t.TempDir()
	_, err = registry.Apply(first, invitation.Digest(), 0)
	Check(t, err)
	Check(t, os.CopyFS(second, os.DirFS(first)))
	for _, dir := range []string{first, second} {
		Run(t, "", "join", "--no-serve", dir, text).want(t, 0, "joined as node-6")
	}
	c.Run(t, "", "remove", "node-6").want(t, 0, "removed")
	Eventually(t, func() error {
		if out := Run(t, "", "join", "--no-serve", first, text); out.Code != exitRefused || !strings.Contains(out.Stderr, "was then removed") {
			return fmt.Errorf("a join in the removed node's folder gave %+v", out)
		}
		return nil
	})
}
