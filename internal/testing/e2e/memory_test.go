package e2e

import (
	"regexp"
	"runtime"
	"slices"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/app/devcluster"
)

// wantWithinBudget checks the most that each running node has ever had resident.
func wantWithinBudget(t *testing.T, c *Cluster, budgetBytes uint64) {
	t.Helper()
	if runtime.GOOS != "linux" {
		return
	}
	for _, p := range c.Nodes {
		peak := peakBytes(t, p)
		if t.Logf("%s peaked at %d MiB", p.Name, peak>>20); peak > budgetBytes {
			t.Errorf("%s is over its budget of %d MiB", p.Name, budgetBytes>>20)
		}
	}
}

func peakBytes(t *testing.T, p *devcluster.Process) uint64 {
	proc, err := procfs.NewProc(p.PID)
	Check(t, err)
	status, err := proc.NewStatus()
	Check(t, err)
	return status.VmHWM
}

// With two records to a page, under 100,000 writes outgrow the least budget.
func TestANodeStopsGrowingAtItsBudgetAndNamesOneThatWorks(t *testing.T) {
	t.Parallel()
	const slots, round = 1024, 4000
	c := Start(t, func(o *devcluster.Options) {
		o.Nodes, o.Sealers, o.MemoryBytes = 3, 1, daemon.MinMemoryBytes
		o.Spec.Shards, o.Spec.Slots, o.Spec.PageRecords = 64, slots, 2
	})
	advice := regexp.MustCompile(`they need --memory (\d+MiB)`)
	outgrown := func(p *devcluster.Process) bool { return advice.Match(readFile(t, p.Log)) }
	var records []client.Write
	for n := 0; !slices.ContainsFunc(c.Nodes, outgrown); n += round {
		if n > 2*64*slots {
			t.Fatal("every slot is in use, and no node has stopped growing")
		}
		writes := make([]client.Write, round)
		for i := range writes {
			writes[i] = record(n + i)
		}
		results, err := c.Client.Write(t.Context(), writes...)
		Check(t, err)
		for i, r := range results {
			if r.Outcome == client.Sealed {
				records = append(records, writes[i])
			}
		}
	}
	wantWithinBudget(t, c, daemon.MinMemoryBytes)

	restart := func(memory string) {
		for _, p := range c.Nodes {
			p.Kill()
			p.Command[slices.Index(p.Command, "--memory")+1] = memory
		}
		c.Restart(t, c.Nodes...)
	}
	restart("256MiB")
	records = append(records, seal(t, c.Client, 1_000_000, 1_000_000+4*round)...)
	// A start weighs only the store, so these fill the WAL until it has been flushed there.
	for range 10 {
		var fillers []client.Write
		for key := range byte(4) {
			fillers = append(fillers, client.Write{Key: []byte{key}, Value: make([]byte, client.MaxValueBytes)})
		}
		sealAll(t, c.Client, fillers)
	}

	var least string
	for _, p := range c.Nodes {
		p.Kill()
		out := Run(t, "", "node", "--dir", p.Folder.Dir, "--memory", "128MiB")
		named := advice.FindStringSubmatch(out.Stderr)
		if out.Code != 1 || named == nil {
			t.Fatalf("%s with too little memory: %+v, want it to name enough", p.Name, out)
		}
		least = max(least, named[1])
	}
	restart(least)
	records = append(records, seal(t, c.Client, 2_000_000, 2_000_010)...)
	state := contents(t, c.Client, client.MinEpoch(newestEpoch(t, c.Client)+1))
	for _, w := range records {
		if state[string(w.Key)] != string(w.Value) {
			t.Fatalf("the acknowledged record %x is missing", w.Key)
		}
	}
}
