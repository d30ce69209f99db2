package chaos

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"sync"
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

func startArchived(t *testing.T) *archived {
	return &archived{watched{Cluster: e2e.Start(t, func(o *devcluster.Options) {
		o.Archives, o.Spec.WindowEpochs, o.Spec.EpochInterval = 1, shortWindow, 200*time.Millisecond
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

func TestANodeOnAFullDiskEndsTheHold(t *testing.T) {
	a := startArchived(t)
	a.moveToSmallDisk(t, a.Nodes[0])
	// Only the hold keeps the replaced values. It must end before they have half of the disk.
	written := 0
	a.fillEndsTheHold(t, func() {
		var writes []client.Write
		for ; len(writes) < 4 && written < 160; written++ {
			writes = append(writes, client.Write{Key: fmt.Append(nil, "large", written%4), Value: bytes.Repeat([]byte{byte(written)}, 1<<20)})
		}
		_, err := a.Client.Write(t.Context(), writes...)
		e2e.Check(t, err)
	})
}

// A sealer ends on a full disk, so this one is left a little room.
func TestASealerThatIsShortOfRoomEndsTheHold(t *testing.T) {
	a := startArchived(t)
	p := a.Sealers[0]
	if p == leader(t, a.Cluster) {
		p = a.Sealers[1]
	}
	a.moveToSmallDisk(t, p)
	a.fillEndsTheHold(t, sync.OnceFunc(func() { leaveRoom(t, p, 256<<10) }))
}

// leaveRoom fills all of p's small disk but so many bytes.
func leaveRoom(t *testing.T, p *devcluster.Process, freeBytes int64) {
	dir := fmt.Sprintf("/proc/%d/root%s", p.PID, p.DataDir)
	var disk syscall.Statfs_t
	e2e.Check(t, syscall.Statfs(dir, &disk))
	e2e.Check(t, os.WriteFile(dir+"/ballast", make([]byte, int64(disk.Bavail)*disk.Bsize-freeBytes), 0o600))
}

func (a *archived) fillEndsTheHold(t *testing.T, fill func()) {
	a.Archives[0].Kill()
	held := a.putLongAgo(t, "held")
	e2e.Check(t, a.prove(t, "held", held))
	e2e.Eventually(t, func() error {
		fill()
		if err := a.prove(t, "held", held); !errors.Is(err, client.ErrOutsideWindow) {
			return errors.Join(fmt.Errorf("epoch %d has not left the window", held), err)
		}
		return nil
	})
}
