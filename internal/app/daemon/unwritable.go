package daemon

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/net/conns"
	"github.com/shardroot/shardroot/internal/node/api"
	"github.com/shardroot/shardroot/internal/sealer/placement"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/sys/lockfile"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file tells operators of a disk that refuses writes, whatever room it claims, and of a volume that is missing.
// A process that such a disk keeps from starting stays up to say so, since one that exits can name no disk.

const (
	// probeFile is made and removed in a data folder, to see whether that takes a new file with a block in it.
	probeFile  = ".probe"
	probeBytes = 4096
	// unwritableRest is how often a process that waits for its disk tries it again.
	unwritableRest = time.Second
	// maxWaitingScrapers is how many connections it takes meanwhile.
	maxWaitingScrapers = 64
)

// tryWrite returns the error with which a folder's disk refuses writes, or nil.
func tryWrite(dir string) error {
	path := filepath.Join(dir, probeFile)
	err := os.WriteFile(path, make([]byte, probeBytes), 0o600)
	if _ = os.Remove(path); durable.RefusesWrites(err) {
		return err
	}
	return nil
}

// locks are a process's hold on its folder and on its data.
type locks struct {
	folder *lockfile.Held
	data   *registry.DataLock
}

func (l locks) Close() error { return errors.Join(l.data.Close(), l.folder.Close()) }

// tryLock also refuses a sealer a disk on which it would end at its first entry. A node or an archive can still serve reads.
func (p *process) tryLock(ctx context.Context) (l locks, err error) {
	if l.folder, err = lockfile.Lock(p.Dir); err != nil {
		return l, err
	}
	if l.data, err = p.LockData(); err != nil {
		return l, errors.Join(err, l.folder.Close())
	}
	if !p.Self.ID.IsSealer() {
		return l, nil
	}
	p.makeRoom(ctx)
	if err := tryWrite(p.Path(registry.DataDir)); err != nil {
		return l, errors.Join(err, l.Close())
	}
	return l, nil
}

// lock takes the process's locks. While its disk refuses that, it waits, and answers only monitors.
func (p *process) lock(ctx context.Context) (locks, error) {
	l, err := p.tryLock(ctx)
	if !durable.RefusesWrites(err) {
		return l, err
	}
	public, listenErr := p.listenAt(strings.TrimPrefix(p.Self.URL, "http://"))
	if listenErr != nil {
		return l, errors.Join(err, listenErr)
	}
	defer public.Close()
	site := p.unwritableSite(err)
	go func() {
		// It ends when the listener is closed.
		_ = api.Serve(public, site, p.Log, conns.Limits{Connections: maxWaitingScrapers, Memory: p.claims.readPort})
	}()
	for durable.RefusesWrites(err) {
		if !wait.For(ctx, unwritableRest) {
			return l, ctx.Err()
		}
		l, err = p.tryLock(ctx)
	}
	return l, err
}

// awaitWrites holds back the end of a process that could not open its data, for as long as its disk refuses writes.
func (p *process) awaitWrites(ctx context.Context) {
	if err := tryWrite(p.Path(registry.DataDir)); err != nil {
		p.site.Store(new(p.unwritableSite(err)))
		for err != nil && wait.For(ctx, unwritableRest) {
			p.makeRoom(ctx)
			err = tryWrite(p.Path(registry.DataDir))
		}
	}
}

// unwritableSite logs that the process waits for its disk, and returns what tells operators and clients so.
func (p *process) unwritableSite(cause error) http.Handler {
	p.Log.Error("the disk refuses writes, so the process waits for it", "err", cause)
	return p.waitingFor(func() error { return fmt.Errorf("its disk refuses writes: %w", cause) }, func() []api.Metric {
		return volumeMetrics(p.Process, volumes{refuses: true, missing: p.volumes.look(p.Process).missing})
	})
}

// volumes is what a process has found out about its own disk, and about the folders beside its own.
type volumes struct {
	refuses bool
	missing []string
}

// A volumeMeter looks at them for a scrape. If a disk hangs, it gives what it found last.
type volumeMeter struct {
	looking singleflight.Group
	last    atomic.Pointer[volumes]
	// besideAt is when the other folders may be read again. It belongs to the look that is under way.
	besideAt time.Time
}

// Each process of a machine reads the folders of all. Together they read one in besideGap, unless that would take over maxBesideGap.
const besideGap, maxBesideGap = 10 * time.Millisecond, 2 * time.Minute

func (m *volumeMeter) look(folder *registry.Process) volumes {
	m.last.CompareAndSwap(nil, new(volumes))
	select {
	case <-time.After(statusWait):
	case <-m.looking.DoChan("", func() (any, error) {
		found := &volumes{refuses: tryWrite(folder.Path(registry.DataDir)) != nil}
		if time.Now().Before(m.besideAt) {
			found.missing = m.last.Load().missing
			m.last.Store(found)
			return found, nil
		}
		beside, _, _ := registry.ExpectedOn(filepath.Dir(folder.Dir)) // It may have none.
		m.besideAt = time.Now().Add(min(time.Duration(len(beside)*len(beside))*besideGap, maxBesideGap))
		for _, other := range beside {
			if other.Absent != nil {
				found.missing = append(found.missing, absolute(other.Dir))
			}
		}
		m.last.Store(found)
		return found, nil
	}):
	}
	return *m.last.Load()
}

func volumeMetrics(folder *registry.Process, v volumes) []api.Metric {
	host := placement.LocationOf(folder.Self).Host
	return []api.Metric{
		{
			Name: "disk_refuses_writes", Help: "1 while the process's disk takes no new file: read-only, broken, full, past a quota or out of inodes.",
			Labels: map[string]string{"host": host, "folder": absolute(folder.Path(registry.DataDir))}, Value: oneIf(v.refuses),
		},
		{
			Name: "folders_missing", Help: "Folders of other processes beside this one's that cannot be read, as when a volume is not mounted.",
			Labels: map[string]string{"host": host, "folders": strings.Join(v.missing, " ")}, Value: float64(len(v.missing)),
		},
	}
}

// absolute returns a path as a label can hold it, which is valid UTF-8.
func absolute(path string) string {
	if whole, err := filepath.Abs(path); err == nil {
		path = whole
	}
	return strings.ToValidUTF8(path, "?")
}
