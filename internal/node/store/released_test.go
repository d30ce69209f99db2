package store_test

import (
	"archive/zip"
	"flag"
	"fmt"
	"io/fs"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

var releasedFolders = flag.String("folders", "testdata/b9282241.zip", "what testdata/make_test.go.txt has written")

// That release wrote beside files that it could not read, with records that no later one writes.
func TestFoldersOfReleaseB9282241OpenWhole(t *testing.T) {
	archive, err := zip.OpenReader(*releasedFolders)
	check(t, err)
	t.Cleanup(func() { check(t, archive.Close()) })
	folders, err := fs.ReadDir(archive, ".")
	check(t, err)
	for _, folder := range folders {
		t.Run(folder.Name(), func(t *testing.T) {
			t.Parallel()
			disk := newSmallDisk(1 << 30)
			check(t, disk.MkdirAll("store", 0o700))
			files, _ := fs.ReadDir(archive, folder.Name()+"/store") // It may be empty.
			for _, f := range files {
				data, err := fs.ReadFile(archive, folder.Name()+"/store/"+f.Name())
				check(t, err)
				check(t, durable.WriteFile(disk, "store/"+f.Name(), data))
			}
			want, err := fs.ReadFile(archive, folder.Name()+"/whole")
			check(t, err)
			start := func(when string) *store.Store {
				s := openStore(t, disk, smallFiles())
				for line := range strings.Lines(string(want)) {
					var shard uint32
					var seq uint64
					var records int64
					_, err := fmt.Sscan(line, &shard, &seq, &records)
					check(t, err)
					if err := s.Check(shard, seq); err != nil {
						t.Fatalf("%s: %v", when, err)
					} else if v, err := s.At(shard, seq); err != nil || v.Records() != records {
						t.Fatalf("%s: shard %d lacks its %d records at batch %d (%v)", when, shard, records, seq, err)
					}
				}
				return s
			}
			disk.sizeBytes.Store(0)
			start("on a full disk")
			disk.sizeBytes.Store(1 << 30)
			for range 5 {
				_, err := start("between compactions").Tidy()
				check(t, err)
			}
			tidy(t, start("before the last compactions"))
			logs, s := filesOf(t, disk, rows.LogSuffix), start("after the compactions")
			for v, i := s.Empty(7, nil, nil), 0; len(logs) > 0; i++ {
				v = seal(t, s, v, puts(0, 50, []byte{byte(i)}))
				s.Prune(7, v.Seq(), nil)
				tidy(t, s)
				if _, err := disk.Stat(logs[len(logs)-1]); err != nil {
					break
				} else if i == 100 {
					t.Fatal("the old log stays")
				}
			}
			start("without the old log")
		})
	}
}
