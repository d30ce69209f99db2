package chaos

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/testing/e2e"
)

// All three disks fill with the history of a few records. Nobody frees anything by hand.
func TestFullDisksTakeDeletesAndHealThemselves(t *testing.T) {
	const records, valueBytes = 100, 200 << 10
	c := e2e.Start(t, withBudget, func(o *devcluster.Options) { o.Nodes, o.Sealers, o.Spec.WindowEpochs = 3, 1, 50 })
	for _, p := range c.Nodes {
		(&watched{Cluster: c}).moveToSmallDisk(t, p)
	}
	write := func(writes ...client.Write) []client.Result {
		results, err := c.Client.Write(t.Context(), writes...)
		e2e.Check(t, err)
		return results
	}
	overwrite := func() []client.Result {
		writes := make([]client.Write, records)
		for i := range writes {
			writes[i] = client.Write{Key: []byte{byte(i), 1}, Value: make([]byte, valueBytes)}
			_, _ = rand.Read(writes[i].Value)
		}
		return write(writes...)
	}
	unsealed := func(r client.Result) bool { return r.Outcome != client.Sealed }
	var results []client.Result
	for round := 0; !slices.ContainsFunc(results, unsealed); round++ {
		if results = overwrite(); round > 100 {
			t.Fatal("the disks never filled")
		}
	}
	if got := results[slices.IndexFunc(results, unsealed)]; got.Outcome != client.Refused || got.Reason != client.DiskFull {
		t.Errorf("a put ended %+v, want it refused for a full disk", got)
	}
	if got := write(client.Write{Key: []byte{0, 1}, Delete: true})[0]; unsealed(got) {
		t.Errorf("a delete ended %+v, want it sealed", got)
	}
	e2e.Eventually(t, func() error {
		if results := overwrite(); slices.ContainsFunc(results, unsealed) {
			return fmt.Errorf("a put ended %+v", results[slices.IndexFunc(results, unsealed)])
		}
		return nil
	})
}
