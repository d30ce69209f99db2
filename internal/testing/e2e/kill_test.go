package e2e

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/verify"
)

// A flow writes new records without pause, and remembers how each ended.
type flow struct {
	stop    context.CancelFunc
	running sync.WaitGroup

	mu      sync.Mutex
	sent    int
	results map[int]client.Result
}

func startFlow(t *testing.T, c *client.Client) *flow {
	ctx, stop := context.WithCancel(t.Context())
	f := &flow{stop: stop, results: map[int]client.Result{}}
	f.running.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			f.mu.Lock()
			n := f.sent
			f.sent++
			f.mu.Unlock()
			f.running.Add(1)
			done := func(_ int, r client.Result) {
				f.mu.Lock()
				defer f.mu.Unlock()
				f.results[n] = r
				f.running.Done()
			}
			if err := c.Submit(t.Context(), []client.Write{record(n)}, done); err != nil {
				done(0, client.Result{Outcome: client.Refused})
			}
		}
	})
	return f
}

// awaitProgress waits until a long run of writes sent from now on is sealed
// without a gap, which takes every shard.
func (f *flow) awaitProgress(t *testing.T) {
	t.Helper()
	const run = 100
	f.mu.Lock()
	first := f.sent
	f.mu.Unlock()
	Eventually(t, func() error {
		f.mu.Lock()
		defer f.mu.Unlock()
		for n, sealed := first, 0; n < f.sent; n++ {
			if sealed++; f.results[n].Outcome != client.Sealed {
				sealed = 0
			} else if sealed == run {
				return nil
			}
		}
		return fmt.Errorf("no %d writes in a row were sealed, of %d", run, f.sent-first)
	})
}

// check stops the flow and compares every outcome with the proven state of
// each epoch that acknowledged something, and of the latest.
func (f *flow) check(t *testing.T, c *client.Client) {
	t.Helper()
	f.stop()
	f.running.Wait()
	epochs := map[uint64]bool{}
	for _, r := range f.results {
		if r.Outcome == client.Sealed {
			epochs[r.Epoch] = true
		}
	}
	epochs[slices.Max(slices.Collect(maps.Keys(epochs)))+1] = true
	for epoch := range epochs {
		Eventually(t, func() error { _, err := c.Root(t.Context(), client.AtEpoch(epoch)); return err })
		state := map[string][]byte{}
		for segment, err := range c.Range(t.Context(), verify.Question{}, client.AtEpoch(epoch)) {
			Check(t, err)
			for _, r := range segment.Records {
				state[string(r.Key)] = r.Value
			}
		}
		for n, r := range f.results {
			w := record(n)
			got, want := bytes.Equal(state[string(w.Key)], w.Value), r.Outcome == client.Sealed && r.Epoch <= epoch
			if got != want && r.Outcome != client.Unknown {
				t.Fatalf("record %d ended as %+v, but at epoch %d present = %v", n, r, epoch, got)
			}
		}
	}
}

func TestKillingAnyOneProcessLosesNoWrite(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Spec.WindowEpochs = 10_000 })
	flow := startFlow(t, c.Client)
	flow.awaitProgress(t)
	// A leading sealer stays so until its own turn, so one of these kills is a leader's.
	for _, p := range c.Processes() {
		t.Log("killing", p.Name)
		p.Kill()
		flow.awaitProgress(t)
		c.Restart(t, p)
	}
	flow.check(t, c.Client)
}

func TestAWriteInDoubtIsRefusedInTimeByAShardWithoutAQuorum(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes, o.Spec.EpochInterval = 3, 2*time.Second })
	key := seal(t, c.Client, 0, 1)[0].Key // That leaves a stream open, on which a paused primary takes the next write.
	_, holders := c.Holders(t, key)
	beat := func() uint64 {
		statement, err := c.Client.Statement(t.Context(), newestEpoch(t, c.Client)+1)
		Check(t, err)
		return statement.Beat
	}
	began := beat()
	for _, p := range holders[:2] {
		p.Pause()
		defer p.Resume()
	}
	result, err := c.Client.Put(t.Context(), key, []byte("refused"))
	// The time is counted in beats, so a slow machine does not matter.
	if beats := beat() - 1 - began; err != nil || result.Outcome != client.Refused || beats > 10 {
		t.Errorf("got %+v, %v after %d beats, want a refusal within 10", result, err, beats)
	}
}

func TestShardWithOneReplicaLeftRefusesWritesAndServesProofs(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes = 3 }) // A spare node would get a copy at once.
	written := seal(t, c.Client, 0, 50)[0]
	_, holders := c.Holders(t, written.Key)
	survivor := holders[2]
	Eventually(t, func() error { return prove(t, c.Client, written, client.FromNode(survivor.URL)) })
	holders[0].Kill()
	holders[1].Kill()

	before, err := c.Client.Root(t.Context())
	Check(t, err)
	later := before.Epoch + 6
	Eventually(t, func() error { return prove(t, c.Client, written, client.FromNode(survivor.URL), client.AtEpoch(later)) })
	began := newestEpoch(t, c.Client)
	result, err := Open(t, c.ConfigPath()).Put(t.Context(), written.Key, []byte("refused"))
	if err != nil || result.Outcome != client.Refused || result.Reason != client.NoQuorum {
		t.Fatalf("got %+v, %v, want a refusal for no quorum", result, err)
	}
	// The proof comes one batch's life after the deadline. Both are counted in beats, so a slow machine does not matter.
	if lag := survivor.Folder.Settings.JudgedLag(); result.ID.Deadline > began+lag+lag/2 {
		t.Errorf("the write began in epoch %d and was signed until beat %d, so its refusal took over 20 s", began, result.ID.Deadline)
	}
	Eventually(t, func() error {
		status, err := c.Client.Status(t.Context())
		if err == nil && status.ShardsWithoutQuorum == 0 {
			err = fmt.Errorf("status is %+v", status)
		}
		return err
	})
	c.awaitStatus(t, func(s *client.Status) bool {
		return slices.Equal(s.AtRisk, []client.ShardsAtRisk{{Risk: "last_copy", Repair: "no_node", Shards: s.Shards}})
	})
	c.awaitPrinted(t, " shards with one copy left: waiting for a node in another failure domain")

	c.Restart(t, holders[0], holders[1])
	seal(t, c.Client, 50, 100)
	Check(t, prove(t, c.Client, written))
}
