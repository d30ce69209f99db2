package chaos

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/testing/e2e"
)

// An archived is a cluster with one archive and a window of shortWindow epochs.
type archived struct{ watched }

const shortWindow = 4

func startArchived(t *testing.T) *archived { return startArchivedWith(t, devcluster.DefaultNodes) }

func startArchivedWith(t *testing.T, nodes int) *archived {
	return &archived{watched{Cluster: e2e.Start(t, func(o *devcluster.Options) {
		o.Nodes, o.Archives, o.Spec.WindowEpochs, o.Spec.EpochInterval = nodes, 1, shortWindow, 200*time.Millisecond
	})}}
}

func (a *archived) await(t *testing.T, holds func(epoch uint64, archive client.Archive) bool) {
	t.Helper()
	e2e.Eventually(t, func() error {
		status, err := a.Client.Status(t.Context())
		if err == nil && (len(status.Archives) == 0 || !holds(status.Epoch, status.Archives[0])) {
			err = fmt.Errorf("at epoch %d the archives are %+v", status.Epoch, status.Archives)
		}
		return err
	})
}

// putLongAgo seals a key, and waits until only a hold keeps its epoch in the window.
func (a *archived) putLongAgo(t *testing.T, key string) uint64 {
	t.Helper()
	results, err := a.Client.Write(t.Context(), client.Write{Key: []byte(key), Value: []byte(key)})
	if e2e.Check(t, err); results[0].Outcome != client.Sealed {
		t.Fatalf("got %+v", results[0])
	}
	a.await(t, func(epoch uint64, _ client.Archive) bool { return epoch > results[0].Epoch+4*shortWindow })
	return results[0].Epoch
}

func (a *archived) prove(t *testing.T, key string, epoch uint64, options ...client.ReadOption) error {
	answer, err := a.Client.Get(t.Context(), []byte(key), append(options, client.AtEpoch(epoch))...)
	if err == nil && string(answer.Value) != key {
		t.Fatalf("got %q at epoch %d, want %q", answer.Value, epoch, key)
	}
	return err
}

func TestAnArchiveOnAFullDiskServesAndLosesNothing(t *testing.T) {
	a := startArchived(t)
	p := a.Archives[0]
	supervise(p) // A write of its log that finds no room ends it.
	fill, free := a.moveToSmallDisk(t, p)
	before := a.putLongAgo(t, "before")
	e2e.Eventually(t, func() error { return a.prove(t, "before", before, client.FromNode(p.URL)) })
	fill()
	a.await(t, func(_ uint64, archive client.Archive) bool { return archive.DiskFull })
	during := a.putLongAgo(t, "during")
	e2e.Check(t, a.prove(t, "before", before, client.FromNode(p.URL)))
	e2e.Check(t, a.prove(t, "during", during))
	free()
	e2e.Eventually(t, func() error { return a.prove(t, "during", during, client.FromNode(p.URL)) })
	a.await(t, func(_ uint64, archive client.Archive) bool { return !archive.DiskFull && len(archive.Epochs) == 1 })
}

// hold kills the archive, and returns an epoch that only the hold keeps.
func (a *archived) hold(t *testing.T) uint64 {
	a.Archives[0].Kill()
	held := a.putLongAgo(t, "held")
	e2e.Check(t, a.prove(t, "held", held))
	return held
}

func TestNodesOnFullDisksRefusePutsAndNameTheHold(t *testing.T) {
	for _, end := range []string{"the archive returns", "the operator ends it"} {
		t.Run(end, func(t *testing.T) {
			t.Parallel()
			a := startArchivedWith(t, 3) // No shard can move to a node with room.
			for _, p := range a.Nodes {
				a.moveToSmallDisk(t, p)
			}
			held := a.hold(t)
			// Only the hold keeps the replaced values. Some room comes back whenever the nodes trim their logs.
			round := 0
			fill := func() {
				for full := false; !full; round++ {
					var writes []client.Write
					for i := range 4 {
						writes = append(writes, client.Write{Key: fmt.Append(nil, "large", i), Value: bytes.Repeat([]byte{byte(round)}, 1<<20)})
					}
					results, err := a.Client.Write(t.Context(), writes...)
					if e2e.Check(t, errors.Join(err, a.prove(t, "held", held))); round > 200 {
						t.Fatalf("the puts still give %+v", results[0])
					}
					full = results[0].Reason == client.DiskFull
				}
			}
			commands := [][]string{{"status"}}
			if end == "the operator ends it" {
				commands = append(commands, []string{"put", "large0", "v"}, []string{"import", "-"})
			}
			for _, command := range commands {
				e2e.Eventually(t, func() error {
					fill()
					out := a.Run(t, `{"key":"large0","value":"v"}`+"\n", command...)
					if said := out.Stdout + out.Stderr; !strings.Contains(said, "keep epochs for archive-1") || !strings.Contains(said, "retain --hold 0") {
						return fmt.Errorf("%v gave %+v", command, out)
					}
					return nil
				})
			}
			if e2e.Check(t, a.prove(t, "held", held)); end == "the archive returns" {
				a.Restart(t, a.Archives[0])
				e2e.Eventually(t, func() error { return a.prove(t, "held", held, client.FromNode(a.Archives[0].URL)) })
			} else if out := a.Run(t, "", "retain", "--hold", "0"); out.Code != 0 {
				t.Fatalf("got %+v", out)
			}
			e2e.Eventually(t, func() error {
				if out := a.Run(t, "", "put", "large0", "v"); out.Code != 0 {
					return fmt.Errorf("got %+v", out)
				}
				return nil
			})
		})
	}
}

// A sealer ends on a full disk, so these are left a little room.
func TestSealersThatAHoldLeavesNoRoomEndIt(t *testing.T) {
	const heldEpochs, roomBytes = 500, 400 << 10
	a := startArchived(t)
	short := a.Sealers[:len(a.Sealers)/2+1]
	for _, p := range short {
		a.moveToSmallDisk(t, p)
	}
	held := a.hold(t)
	for passed := uint64(0); passed <= heldEpochs; passed += 50 {
		a.await(t, func(epoch uint64, _ client.Archive) bool { return epoch > held+passed })
	}
	for _, p := range short {
		e2e.Check(t, a.prove(t, "held", held))
		leaveRoom(t, p, roomBytes)
	}
	e2e.Eventually(t, func() error {
		if err := a.prove(t, "held", held); !errors.Is(err, client.ErrOutsideWindow) {
			return errors.Join(fmt.Errorf("epoch %d has not left the window", held), err)
		}
		return nil
	})
}

func TestASealerThatAHoldHasFilledReturnsOnceItEnds(t *testing.T) {
	a := startArchived(t)
	p := a.Sealers[0]
	supervise(p)
	fill, _ := a.moveToSmallDisk(t, p)
	held := a.hold(t)
	a.await(t, func(epoch uint64, _ client.Archive) bool { return epoch > held+50 })
	fill() // The held tables would be room enough.
	awaitEndAndWaitForRoom(t, p)
	a.putLongAgo(t, "meanwhile")
	_, err := os.Stat(fmt.Sprintf("/proc/%d/root%s/tables/%d", p.PID, p.DataDir, held)) // It gives up nothing while the hold lasts.
	e2e.Check(t, errors.Join(err, a.Archives[0].Start()))
	e2e.Eventually(t, func() error { return a.prove(t, "held", held, client.FromNode(a.Archives[0].URL)) })
	a.await(t, func(_ uint64, archive client.Archive) bool { return archive.LagEpochs < 25 })
	a.putLongAgo(t, "later")
	e2e.Eventually(t, func() error { return p.Ready(t.Context()) })
	a.Sealers[1].Kill() // From here on every root needs that sealer.
	a.putLongAgo(t, "last")
}

// leaveRoom fills all of p's small disk but so many bytes.
func leaveRoom(t *testing.T, p *devcluster.Process, freeBytes int64) {
	dir := fmt.Sprintf("/proc/%d/root%s", p.PID, p.DataDir)
	var disk syscall.Statfs_t
	e2e.Check(t, syscall.Statfs(dir, &disk))
	e2e.Check(t, os.WriteFile(dir+"/ballast", make([]byte, int64(disk.Bavail)*disk.Bsize-freeBytes), 0o600))
}
