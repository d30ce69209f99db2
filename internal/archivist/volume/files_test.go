package volume

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/sys/durable"
)

func TestNoEpochIsCommittedToAFileThatWasCutShort(t *testing.T) {
	for _, pattern := range []string{"*" + logSuffix, manifestPrefix + "*"} {
		t.Run(pattern, func(t *testing.T) {
			p := newOnePageOn(t, vfs.Default, t.TempDir())
			p.commit(run(0, 1, false), run(0, 1, false))
			paths, _ := filepath.Glob(p.path(pattern))
			for _, path := range paths {
				p.must(os.Truncate(path, 10))
			}
			if pattern != "*"+logSuffix {
				if err := p.checkFiles(); !errors.Is(err, ErrDamaged) {
					t.Errorf("got %v, want damage", err)
				}
				p.must(p.library.Close())
				return
			}
			p.commit(run(1, 2, false), run(0, 2, false))
			p.must(p.library.Close()) // It flushes nothing, like a crash.
			s, err := Open(p.cfg)
			p.must(err)
			defer s.Close()
			if v := s.All()[0]; v.Epochs().End != 2 || v.checkEpochs() != nil {
				t.Errorf("a start finds the epochs %v, want two", v.Epochs())
			}
		})
	}
}

// Only the salvaged manifest names the tables, which opening the volume for writing would delete.
func TestAVolumeWhoseManifestIsMendedIsNotExtended(t *testing.T) {
	p := newOnePageOn(t, vfs.Default, t.TempDir())
	p.commit(run(0, 1, false), run(0, 1, false))
	p.must(p.Close())
	paths, _ := filepath.Glob(p.path(manifestPrefix + "*"))
	data, err := os.ReadFile(paths[0])
	p.must(err)
	data[len(data)-1] ^= 1
	p.must(os.WriteFile(paths[0], data, 0o600))
	_ = p.Condemn(errors.New("a scrub has just missed an epoch"))
	if _, _, err := p.Extend(); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v, want damage", err)
	}
	_, err = p.Page(0, p.lists[0], 0)
	p.must(errors.Join(err, p.library.Close()))
}

// A copy takes each file at another moment, while tables are joined and logs are used again.
func TestAFileByFileCopyKeepsTheEpochsOfTheFilesThatItGot(t *testing.T) {
	p := newOnePage(t)
	files, end := p.cfg.FS, 0
	grow := func() {
		p.commit(run(end, end+50, false), run(0, end+50, false))
		end += 50
	}
	contents, named := map[string][]byte{}, []string(nil)
	for round := range 4 {
		grow()
		if grow(); round < 3 {
			p.must(p.db.Flush())
			p.must(p.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
		}
		names, err := files.List(p.dir)
		p.must(err)
		for _, name := range names {
			if data, err := durable.ReadFile(files, p.path(name)); err == nil && (round == 0 || !strings.HasPrefix(name, manifestPrefix)) {
				if contents[name] = data; round == 0 && strings.HasSuffix(name, tableSuffix) {
					named = append(named, name)
				}
			}
		}
	}
	p.must(p.library.Close())
	// The copy has the first manifest, and every log and table but the one which that names.
	for name, data := range contents {
		p.must(durable.WriteFile(files, p.path(name), data))
	}
	for _, name := range named {
		p.must(files.Remove(p.path(name)))
	}
	s, err := Open(p.cfg)
	p.must(err)
	defer s.Close()
	v := s.All()[0]
	if got := v.Epochs().End; got != uint64(len(p.lists)) {
		t.Fatalf("got %d epochs, want %d", got, len(p.lists))
	}
	for epoch, list := range p.lists {
		_, err := v.Page(uint64(epoch), list, 0)
		p.must(err)
	}
}

func TestAnOldLogDoesNotHideLaterEpochs(t *testing.T) {
	p := newOnePageOn(t, vfs.Default, t.TempDir())
	p.commit(run(0, 1, false), run(0, 1, false))
	logs, _ := filepath.Glob(p.path("*" + logSuffix))
	old, err := os.ReadFile(logs[0])
	p.must(err)
	p.commit(run(1, 2, false), run(0, 2, false))
	p.must(errors.Join(p.Close(), p.library.Close(), os.WriteFile(logs[0], old, 0o600)))
	manifests, _ := filepath.Glob(p.path(manifestPrefix + "*"))
	p.must(errors.Join(os.Remove(manifests[0]), os.Remove(p.path(summaryFile))))
	s, err := Open(p.cfg)
	p.must(err)
	defer s.Close()
	if got := s.All()[0].Epochs().End; got != 2 {
		t.Errorf("got %d epochs, want two", got)
	}
}
