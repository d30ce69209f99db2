package archivist

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardroot/shardroot/internal/node/statements"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

func TestOnlyAFailedFsyncOfTheStatementEndsTheArchive(t *testing.T) {
	for name, c := range map[string]struct {
		op   errorfs.OpKind
		err  error
		ends bool
	}{
		"a failed fsync":   {errorfs.OpFileSync, syscall.EIO, true},
		"a full disk":      {errorfs.OpFileSync, syscall.ENOSPC, false},
		"a read-only disk": {errorfs.OpCreate, syscall.EROFS, false},
	} {
		t.Run(name, func(t *testing.T) {
			w, m := archived(t, 3)
			m.halt()
			var failures, ends atomic.Int32
			var fails atomic.Bool
			m.fs = errorfs.Wrap(lockless{m.fs}, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if fails.Load() && op.Kind == c.op && strings.Contains(op.Path, statements.FileName) {
					failures.Add(1)
					return c.err
				}
				return nil
			}))
			m.start().cfg.Fail = func(error) { ends.Add(1) }
			fails.Store(true)
			w.seal()
			w.eventually("the write fails", func() bool { return failures.Load() > 0 })
			if m.halt(); ends.Load() > 0 != c.ends {
				t.Errorf("the archive ended %d times", ends.Load())
			}
		})
	}
}

// The last process was killed between the file's rename and the sync of its folder.
func TestAStatementThatIsShownAfterARestartOutlastsAPowerCut(t *testing.T) {
	w, m := archived(t, 3)
	w.eventually("it has a statement", func() bool { return m.storedStatement.Load() != nil })
	m.halt()
	path := m.fs.PathJoin(m.dir, statements.FileName)
	data, err := durable.ReadFile(m.fs, path)
	w.must(err)
	disk := vfs.NewCrashableMem()
	w.must(durable.MakeDir(disk, m.dir))
	w.must(durable.Replace(disk, path, data))

	for _, when := range []string{"the restart", "the power cut"} {
		m.fs = disk
		if _, err := m.open().answerStatement(); err != nil {
			t.Errorf("after %s: %v", when, err)
		}
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		m.halt()
	}
}
