package engine

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/sys/openfiles"
)

func must(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func open(tb testing.TB, fs vfs.FS, failed func(error)) *DB {
	tb.Helper()
	if failed == nil {
		failed = func(err error) { tb.Errorf("the store failed: %v", err) }
	}
	db, err := Open(fs, "db", Options{MemoryBytes: 4 << 20, Prefix: prefix, Tag: tagOf, PlacesBytes: 1 << 20, Log: slog.New(slog.DiscardHandler), Failed: failed})
	must(tb, err)
	tb.Cleanup(func() { must(tb, db.Close()) })
	return db
}

// prefix makes ten rows versions of one, which Pebble would by default store
// apart from the first, where salvage does not look.
func prefix(key []byte) int { return min(len(key), len("k0000")) }

func tagOf(_ byte, value []byte) (uint64, bool) {
	sum := sha256.Sum256(value)
	return binary.LittleEndian.Uint64(sum[:]), len(value) > 0
}

func rowKey(i int) []byte { return fmt.Appendf(nil, "k%05d", i) }

func set(db *DB, key, value []byte) error {
	return db.Write(0, func(b *pebble.Batch) error { return b.Set(key, value, nil) })
}

func rows(db *DB) (map[string]string, error) {
	got := map[string]string{}
	return got, db.Read(nil, nil, func(it *pebble.Iterator) error {
		for it.First(); it.Valid(); it.Next() {
			got[string(it.Key())] = string(it.Value())
		}
		return nil
	})
}

func compact(db *DB) error {
	return db.current.pebble.Compact(context.Background(), []byte{0}, []byte{0xff}, false)
}

// filled returns a closed database of one compacted table and three newer ones,
// with overwrites and both kinds of deletion, and the rows that it holds.
func filled(tb testing.TB) (*vfs.MemFS, map[string]string) {
	fs, want, rng := vfs.NewCrashableMem(), map[string]string{}, rand.New(rand.NewPCG(1, 2))
	db := open(tb, fs, nil)
	for round := range 5 {
		must(tb, db.Write(0, func(b *pebble.Batch) error {
			for range 700 {
				key := rowKey(rng.IntN(2000))
				if rng.IntN(5) == 0 {
					delete(want, string(key))
					must(tb, b.DeleteSized(key, 100, nil))
				} else {
					want[string(key)] = strings.Repeat(fmt.Sprint(rng.Uint32(), "\x00"), rng.IntN(20))
					must(tb, b.Set(key, []byte(want[string(key)]), nil))
				}
			}
			for i := range 50 {
				delete(want, string(rowKey(round*100+i)))
			}
			return b.DeleteRange(rowKey(round*100), rowKey(round*100+50), nil)
		}))
		must(tb, db.Flush())
		if round == 1 {
			must(tb, compact(db))
		}
	}
	must(tb, db.Close())
	return fs, want
}

func files(tb testing.TB, fs vfs.FS, part string) (paths []string) {
	names, err := fs.List("db/live")
	must(tb, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.Contains(name, part) {
			paths = append(paths, "db/live/"+name)
		}
	}
	return paths
}

func rewrite(tb testing.TB, fs vfs.FS, path string, edit func([]byte) []byte) {
	data, err := durable.ReadFile(fs, path)
	must(tb, err)
	f, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	must(tb, err)
	_, err = f.Write(edit(data))
	must(tb, errors.Join(err, f.Sync(), f.Close(), durable.SyncDir(fs, fs.PathDir(path))))
}

func flip(at func(size int) int) func([]byte) []byte {
	return func(b []byte) []byte { b[at(len(b))] ^= 4; return b }
}

func differences(got, want map[string]string) (n int) {
	for key, value := range want {
		if v, ok := got[key]; !ok || v != value {
			n++
		}
	}
	for key := range got {
		if _, ok := want[key]; !ok {
			n++
		}
	}
	return n
}

func TestDamageLosesOnlyWhatItTouches(t *testing.T) {
	const blockRows, tableRows = 150, 700
	for _, tc := range []struct {
		name, file string
		edit       func([]byte) []byte // nil removes the file
		mayDiffer  int
	}{
		{"flipped bit", ".sst", flip(func(n int) int { return n / 2 }), 0},
		{"rotten block", ".sst", func(b []byte) []byte { copy(b[len(b)/2:], "rot"); return b }, blockRows},
		{"rotten footer", ".sst", flip(func(n int) int { return n - 1 }), 0},
		{"rotten handles", ".sst", func(b []byte) []byte { copy(b[len(b)-footerBytes+1:], bytes.Repeat([]byte{0xff}, 16)); return b }, 0},
		{"rotten properties", ".sst", flip(func(n int) int { return n - 300 }), 50},
		{"table without its footer", ".sst", func(b []byte) []byte { return b[:len(b)-30] }, 0},
		{"half a table", ".sst", func(b []byte) []byte { return b[:len(b)/2] }, tableRows * 2 / 3},
		{"empty table", ".sst", func([]byte) []byte { return nil }, tableRows},
		{"missing table", ".sst", nil, tableRows},
		{"rotten manifest", "/MANIFEST", flip(func(n int) int { return n - 20 }), 0},
		{"short manifest", "/MANIFEST", func(b []byte) []byte { return b[:len(b)-5] }, 0},
		{"empty manifest", "/MANIFEST", func([]byte) []byte { return nil }, 0},
		{"missing manifest", "/MANIFEST", nil, 0},
		{"missing manifest marker", "marker.manifest", nil, 0},
		{"missing format marker", "marker.format", nil, 0},
		{"rotten options", "OPTIONS", func(b []byte) []byte { return bytes.Repeat([]byte{0xff}, len(b)) }, 0},
		{"rotten witness", witnessName, flip(func(n int) int { return n - 2 }), 0},
	} {
		for _, running := range []bool{false, true} {
			if running && tc.file != ".sst" {
				continue
			}
			t.Run(fmt.Sprintf("%s/running=%t", tc.name, running), func(t *testing.T) {
				fs, want := filled(t)
				var db *DB
				if running {
					db = open(t, fs, nil)
				}
				paths := slices.DeleteFunc(files(t, fs, ""), func(p string) bool { return !strings.Contains(p, tc.file) })
				if path := paths[len(paths)-1]; tc.edit == nil {
					must(t, fs.Remove(path))
				} else {
					rewrite(t, fs, path, tc.edit)
				}
				if !running {
					db = open(t, fs, nil)
				}
				if _, err := rows(db); err != nil && !errors.Is(err, ErrDamaged) {
					t.Fatalf("reading gave %v, want ErrDamaged", err)
				}
				must(t, db.Salvage())
				must(t, compact(db))
				got, err := rows(db)
				must(t, err)
				if n := differences(got, want); n > tc.mayDiffer {
					t.Errorf("%d of %d rows differ, want at most %d", n, len(want), tc.mayDiffer)
				}
			})
		}
	}
}

func TestDamageMetByACompactionStallsNoWriter(t *testing.T) {
	fs, _ := filled(t)
	rewrite(t, fs, files(t, fs, ".sst")[0], flip(func(n int) int { return n / 2 }))
	db := open(t, fs, nil)
	for i := range 100 {
		must(t, errors.Join(set(db, rowKey(0), rowKey(i)), set(db, rowKey(9999), nil), db.Flush()))
	}
	eventually(t, db.damaged.Load)
	must(t, db.Salvage())
	must(t, compact(db))
	got, err := rows(db)
	must(t, err)
	if got[string(rowKey(0))] != string(rowKey(99)) {
		t.Error("a write made during the damage is lost")
	}
}

func eventually(t *testing.T, ok func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !ok(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the condition never held")
		}
	}
}

func TestCrashAtEveryStepOfASalvage(t *testing.T) {
	fs, want := filled(t)
	must(t, errors.Join(fs.Remove(files(t, fs, "marker.manifest")[0]), durable.SyncDir(fs, "db/live")))
	crashes := make(chan *vfs.MemFS, 1000)
	var seed atomic.Uint64
	db := open(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			crashes <- fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(seed.Add(1), 0))})
		}
		return nil
	})), nil)
	must(t, db.Close())
	close(crashes)
	for crashed := range crashes {
		db := open(t, crashed, nil)
		got, err := rows(db)
		must(t, errors.Join(err, db.Close()))
		if !maps.Equal(got, want) {
			t.Fatalf("%d rows differ after a crash", differences(got, want))
		}
	}
}

// failing returns a disk on which an operation fails with err while on is set.
func failing(fs vfs.FS, on *atomic.Bool, err error, file string, kinds ...errorfs.OpKind) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if on.Load() && slices.Contains(kinds, op.Kind) && strings.Contains(op.Path, file) {
			return err
		}
		return nil
	}))
}

func TestFullDiskRefusesAndRecovers(t *testing.T) {
	for _, file := range []string{"", ".sst", "MANIFEST"} {
		t.Run(file, func(t *testing.T) {
			var full atomic.Bool
			fs := vfs.NewCrashableMem()
			db := open(t, failing(fs, &full, syscall.ENOSPC, file, errorfs.OpFileWrite), nil)
			full.Store(true)
			written := 0
			for ; ; written++ {
				if err := set(db, rowKey(written), make([]byte, 100<<10)); errors.Is(err, ErrDiskFull) {
					break
				} else if err != nil || written > 50 {
					t.Fatalf("write %d gave %v, want ErrDiskFull by now", written, err)
				}
			}
			if err := db.Flush(); !errors.Is(err, ErrDiskFull) || !db.Full() {
				t.Fatalf("Flush gave %v and Full %t, want ErrDiskFull and true", err, db.Full())
			}
			if got, err := rows(db); err != nil || len(got) != written {
				t.Fatalf("read %d rows (%v) from a full disk, want %d", len(got), err, written)
			}
			full.Store(false)
			eventually(t, func() bool { return !db.Full() })
			must(t, db.Flush())
			if got, err := rows(open(t, fs.CrashClone(vfs.CrashCloneCfg{}), nil)); err != nil || len(got) != written {
				t.Fatalf("%d rows (%v) are durable, want %d", len(got), err, written)
			}
		})
	}
}

func TestOpeningOnAFullDiskEndsTheProcess(t *testing.T) {
	fs, want := filled(t)
	var full atomic.Bool
	full.Store(true)
	ended := make(chan error, 1)
	options := Options{MemoryBytes: 1 << 20, Prefix: prefix, Log: slog.New(slog.DiscardHandler), Failed: func(err error) {
		ended <- err
		select {} // The process has ended.
	}}
	go func() {
		_, err := Open(failing(fs, &full, syscall.ENOSPC, "", errorfs.OpFileWrite), "db", options)
		ended <- err
	}()
	eventually(t, func() bool { return len(ended) > 0 })
	if err := <-ended; !errors.Is(err, ErrDiskFull) {
		t.Fatalf("got %v, want ErrDiskFull", err)
	}
	if got, err := rows(open(t, fs.CrashClone(vfs.CrashCloneCfg{}), nil)); err != nil || !maps.Equal(got, want) {
		t.Errorf("with room again, %d rows differ (%v)", differences(got, want), err)
	}
}

func TestCloseOnAFullDisk(t *testing.T) {
	for _, file := range []string{".sst", "MANIFEST"} {
		var full atomic.Bool
		db := open(t, failing(vfs.NewMem(), &full, syscall.ENOSPC, file, errorfs.OpFileWrite), nil)
		full.Store(true)
		if err := errors.Join(set(db, rowKey(1), nil), db.Flush()); !errors.Is(err, ErrDiskFull) {
			t.Errorf("got %v, want ErrDiskFull", err)
		}
		must(t, db.Close())
	}
}

func TestFailedSyncIsFinal(t *testing.T) {
	for _, file := range []string{".sst", "MANIFEST", ""} {
		t.Run(file, func(t *testing.T) {
			var broken atomic.Bool
			fs, failures := vfs.NewCrashableMem(), make(chan error, 2)
			db := open(t, failing(fs, &broken, syscall.EIO, file, errorfs.OpFileSync, errorfs.OpFileSyncData), func(err error) { failures <- err })
			must(t, errors.Join(set(db, rowKey(1), nil), db.Flush(), set(db, rowKey(2), nil)))
			broken.Store(true)
			first := db.Flush()
			broken.Store(false)
			for _, err := range []error{first, <-failures, db.Flush(), set(db, rowKey(3), nil)} {
				if !errors.Is(err, syscall.EIO) {
					t.Errorf("got %v, want the failure of the fsync", err)
				}
			}
			must(t, db.Close())
			got, err := rows(open(t, fs.CrashClone(vfs.CrashCloneCfg{}), nil))
			if want := map[string]string{string(rowKey(1)): ""}; err != nil || !maps.Equal(got, want) || len(failures) > 0 {
				t.Errorf("got rows %q (%v) and %d more failures, want %q and none", got, err, len(failures), want)
			}
		})
	}
}

func TestLackOfDescriptorsIsNoDamage(t *testing.T) {
	fs, want := filled(t)
	var exhausted atomic.Bool
	exhausted.Store(true)
	must(t, fs.Remove(files(t, fs, "marker.manifest")[0]))
	options := Options{MemoryBytes: 1 << 20, Prefix: prefix, Log: slog.New(slog.DiscardHandler)}
	if _, err := Open(failing(fs, &exhausted, syscall.EMFILE, ".sst", errorfs.OpOpen), "db", options); !errors.Is(err, syscall.EMFILE) {
		t.Fatalf("Open gave %v, want EMFILE", err)
	}
	if got, err := rows(open(t, fs, nil)); err != nil || !maps.Equal(got, want) {
		t.Errorf("%d rows differ (%v)", differences(got, want), err)
	}
}

func TestMendFindsEveryFlippedBit(t *testing.T) {
	want := []byte("a block, which is followed by a zero\x00")
	stored := masked(crc32.Checksum(want, castagnoli))
	for bit := range 8 * len(want) {
		got := bytes.Clone(want)
		got[bit/8] ^= 1 << (bit % 8)
		if whole, usable := mend(got, stored); whole || !usable || !bytes.Equal(got, want) {
			t.Fatalf("bit %d: got %q, whole %t, usable %t", bit, got, whole, usable)
		}
		if whole, usable := mend(got, stored^1<<(bit%32)); whole || !usable || !bytes.Equal(got, want) {
			t.Fatalf("bit %d of the checksum: got %q, whole %t, usable %t", bit%32, got, whole, usable)
		}
	}
}

func FuzzTable(f *testing.F) {
	fs := vfs.NewMem()
	db := open(f, fs, nil)
	must(f, errors.Join(set(db, rowKey(1), []byte("value")), db.Flush()))
	seed, err := durable.ReadFile(fs, files(f, fs, ".sst")[0])
	must(f, err)
	f.Add(seed)
	f.Add(seed[:splitBlocks(seed)[0].Length])
	f.Add(seed[:len(seed)/2])
	f.Fuzz(func(t *testing.T, data []byte) {
		parseBlock(data)
		fs := vfs.NewMem()
		file, err := fs.Create("1.sst", vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = file.Write(bytes.Clone(data))
		must(t, err)
		new(surveyor).survey(fs, "1.sst", tagOf)
		readValue(file, 0, new([]byte))
		table, err := openTable(fs, "1.sst")
		must(t, err)
		for ok := true; ok; {
			ok, err = table.next()
			must(t, err)
		}
	})
}

// Whatever the witness of the manifest says, the rows are there after a start.
func FuzzManifestWitness(f *testing.F) {
	fs := vfs.NewCrashableMem()
	db := open(f, fs, nil)
	must(f, errors.Join(set(db, rowKey(1), []byte("value")), db.Flush(), db.Close()))
	const path = "db/" + liveDir + "/" + witnessName
	seed, err := durable.ReadFile(fs, path)
	must(f, err)
	f.Add(seed)
	f.Add(bytes.Replace(seed, []byte(" "), []byte(" -"), 2))
	f.Fuzz(func(t *testing.T, witness []byte) {
		disk := fs.CrashClone(vfs.CrashCloneCfg{})
		must(t, durable.WriteFile(disk, path, bytes.Clone(witness)))
		must(t, open(t, disk, nil).Read(nil, nil, func(it *pebble.Iterator) error {
			if !it.First() || string(it.Value()) != "value" {
				t.Errorf("the witness %q cost the row", witness)
			}
			return nil
		}))
	})
}

func TestOpenTablesKeepToTheirShareOfALowLimit(t *testing.T) {
	var usual syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 256, Max: usual.Max}))
	db, share := open(t, vfs.NewMem(), nil), openfiles.Node().EngineTables
	must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual))
	for i := range 3 * share {
		must(t, errors.Join(set(db, rowKey(10*i), []byte("v")), db.Flush()))
	}
	_, err := rows(db)
	must(t, err)
	// Pebble closes what it evicts on another goroutine.
	for end := time.Now().Add(time.Minute); db.Metrics().FileCache.TableCount > int64(share) && time.Now().Before(end); {
		runtime.Gosched()
	}
	if m := db.Metrics(); m.FileCache.TableCount > int64(share) || m.Total().TablesCount <= int64(share) {
		t.Errorf("%d of %d tables are open, want at most %d, and not all", m.FileCache.TableCount, m.Total().TablesCount, share)
	}
}
