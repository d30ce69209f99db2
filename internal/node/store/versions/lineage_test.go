package versions_test

import (
	"bytes"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardroot/shardroot/internal/node/store"
)

func TestAnEditThatIsMendedUnreadKeepsItsNote(t *testing.T) {
	var failing atomic.Bool
	mem, options := vfs.NewCrashableMem(), testOptions(8, 16)
	s := openStore(t, errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, store.EditsSuffix) {
			return syscall.EIO
		}
		return nil
	})), options)
	source := openStore(t, vfs.NewMem(), options)
	var first, second *store.Version
	for _, s := range []*store.Store{s, source} {
		first = seal(t, s, s.Empty(0, nil, nil), puts(0, 4, []byte("a")))
		second = seal(t, s, first, puts(2, 6, []byte("b")))
	}
	failing.Store(true)
	repairTo(t, s, source, second)
	check(t, copyVersion(s, s.Backfill, source, first))
	failing.Store(false)

	restarted := openStore(t, mem.CrashClone(vfs.CrashCloneCfg{}), options)
	for _, s := range []*store.Store{s, restarted} {
		for expired, want := range [][]byte{{1, 2}, {2}, {}} {
			s.KeepNotes(0, uint64(expired))
			s.Prune(0, 3, nil)
			tidy(t, s)
			got := slices.Concat(s.NotesOf(nil, 1, 2)...)
			if slices.Sort(got); !bytes.Equal(got, want) {
				t.Errorf("restarted %v: the notes after epoch %d are %v, want %v", s == restarted, expired, got, want)
			}
		}
		if s.CountedEdits() != 1 {
			t.Errorf("%d edits keep their room, want 1", s.CountedEdits())
		}
	}
}
