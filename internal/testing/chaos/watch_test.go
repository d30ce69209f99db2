package chaos

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/testing/e2e"
	"github.com/shardroot/shardroot/internal/testing/history"
)

// A watched cluster is under a recorded load, whose history is checked when the test ends.
type watched struct {
	*e2e.Cluster
	config   client.Config
	recorder *history.Recorder
}

func watch(t *testing.T, changes ...func(*devcluster.Options)) *watched {
	t.Helper()
	longWindow := func(o *devcluster.Options) { o.Spec.WindowEpochs = 10_000 }
	w := &watched{Cluster: e2e.Start(t, append(changes, longWindow)...)}
	var err error
	w.config, err = client.LoadConfig(w.ConfigPath())
	e2e.Check(t, err)
	options := history.DefaultOptions()
	options.Rate = 50
	var out bytes.Buffer
	w.recorder, err = history.Record(t.Context(), w.config, &out, options)
	e2e.Check(t, err)
	t.Cleanup(func() {
		e2e.Check(t, w.recorder.Close())
		report, err := history.Check(&out)
		if e2e.Check(t, err); report.Violations > 0 {
			t.Errorf("got violations %+v, want none", report.Found)
		}
	})
	return w
}

// finish heals the cluster and ends the history.
func (w *watched) finish(t *testing.T, ended ...process) {
	t.Helper()
	w.Restart(t, ended...)
	w.recorder.Finish(t.Context())
}

// writeEverywhere requires an acknowledgement from every shard.
func (w *watched) writeEverywhere(t *testing.T) { w.recorder.DemandWrites(t.Context(), w.Spec.Shards) }

func withPartitions(o *devcluster.Options) { o.Partitions = true }

// demandFreeze requires that a shard whose first two holders have just failed stands still. The other
// nodes are kept from its holders meanwhile, or a copy would give it a quorum.
func (w *watched) demandFreeze(t *testing.T, holders []process) {
	t.Helper()
	holds := func(id wire.Peer) bool {
		return slices.ContainsFunc(holders, func(p process) bool { return p.Folder.Self.ID == id })
	}
	w.Network.Partition(func(from, to wire.Peer) bool { return !from.IsSealer() && !to.IsSealer() && holds(from) != holds(to) })
	defer w.Network.Partition(nil)
	if w.recorder.DemandFreeze(t.Context(), []string{holders[0].URL, holders[1].URL}) == 0 {
		t.Error("no shard stayed without a quorum, so none was judged")
	}
}

func (w *watched) awaitNoPrimaryOn(t *testing.T, p process) {
	t.Helper()
	e2e.Eventually(t, func() error {
		layout, err := w.Client.Layout(t.Context())
		if err == nil && slices.ContainsFunc(layout.Shards, func(s client.Placement) bool { return s.Holders[0] == p.URL }) {
			err = fmt.Errorf("%s still leads a shard", p.Name)
		}
		return err
	})
}

func leader(t testing.TB, c *e2e.Cluster) (p process) {
	t.Helper()
	e2e.Eventually(t, func() error {
		status, err := c.Client.Status(t.Context())
		if err != nil {
			return err
		}
		i := slices.IndexFunc(c.Sealers, func(p process) bool { return p.Name == status.Leader })
		if i < 0 {
			return errors.New("no sealer leads")
		}
		p = c.Sealers[i]
		return nil
	})
	return p
}
