package e2e

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/verify"
)

// readerOf returns a client that takes a root of any date for the latest.
func readerOf(t *testing.T, c *Cluster, change func(*client.Config)) *client.Client {
	t.Helper()
	config, err := client.LoadConfig(c.ConfigPath())
	Check(t, err)
	change(&config)
	reader, err := client.New(config, client.Options{MaxRootAge: -1})
	Check(t, err)
	t.Cleanup(reader.Close)
	return reader
}

// rootAfterSome returns a root that is so many epochs past the latest.
func rootAfterSome(t *testing.T, reader *client.Client, epochs uint64) (root *verify.SignedRoot) {
	t.Helper()
	var want uint64
	Eventually(t, func() (err error) {
		if root, err = reader.Root(t.Context()); err != nil {
			return err
		} else if want == 0 {
			want = root.Epoch + epochs
		}
		if root.Epoch < want {
			return fmt.Errorf("epoch %d is not sealed", want)
		}
		return nil
	})
	return root
}

func wantRootAt(t *testing.T, reader *client.Client, want *verify.SignedRoot) {
	t.Helper()
	Eventually(t, func() error {
		got, err := reader.RootAt(t.Context(), want.Time)
		if err == nil && got.Epoch != want.Epoch {
			t.Errorf("got epoch %d, want %d", got.Epoch, want.Epoch)
		}
		return err
	})
}

// The only sealer runs an hour ahead for some epochs, from one start to the next.
func TestASearchByTimeGoesByTheStepsOfTheClocks(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes, o.Sealers = 3, 1 })
	sealer, fronted := c.Sealers[0], readerOf(t, c, func(config *client.Config) { config.Front = c.Nodes[0].URL })
	right, usual := rootAfterSome(t, fronted, 2), sealer.Command
	rootAfterSome(t, fronted, 2)

	sealer.Kill()
	sealer.Command = append(slices.Clone(usual), "--clock-offset=1h")
	Check(t, sealer.Start())
	misdated := rootAfterSome(t, fronted, 4)
	rootAfterSome(t, fronted, 2)
	sealer.Kill()
	sealer.Command = usual
	Check(t, sealer.Start())
	later := rootAfterSome(t, fronted, 4)

	for _, reader := range []*client.Client{fronted, readerOf(t, c, func(*client.Config) {})} {
		wantRootAt(t, reader, right)
		wantRootAt(t, reader, later)
		if got, err := reader.RootAt(t.Context(), misdated.Time.Add(-time.Hour)); !errors.Is(err, client.ErrAmbiguousTime) {
			t.Errorf("got %v and %v for a time at which the clocks were wrong", got, err)
		}
	}
}

func TestTheStatementOutlivesEverySealerAndARestart(t *testing.T) {
	t.Parallel()
	c := Start(t, withArchives(1))
	var archive string
	awaitArchives(t, c, func(_ uint64, archives []client.Archive) bool {
		if len(archives) == 0 {
			return false
		}
		archive = archives[0].URL
		return true
	})
	wanted := rootAfterSome(t, c.Client, 20)
	last := rootAfterSome(t, c.Client, 4)
	rootAfterSome(t, c.Client, 4)
	ofArchive := func(config *client.Config) { config.Seeds, config.Front = nil, archive }
	Eventually(t, func() error {
		_, err := readerOf(t, c, ofArchive).Statement(t.Context(), last.Epoch+2)
		return err
	})
	c.Sealers[0].Kill()
	wantRootAt(t, readerOf(t, c, ofArchive), wanted)

	for _, p := range slices.Concat(c.Nodes, c.Archives) {
		p.Kill()
	}
	for _, p := range slices.Concat(c.Nodes, c.Archives) {
		Check(t, p.Start())
	}
	wantRootAt(t, readerOf(t, c, func(*client.Config) {}), wanted)
	Eventually(t, func() error {
		_, err := daemon.Probe(t.Context(), fmt.Sprint(archive, "/v1/annex?min_epoch=", last.Epoch))
		return err
	})
}
