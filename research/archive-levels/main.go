//go:build ignore

// This counts how often Pebble writes each row of a volume, at a sixty-fourth of the real sizes.
// Its 1 GiB thus stand for 64. See journal/cheap-archive.md.
//
//	go run main.go FOLDER L0_THRESHOLD BASE_MEMTABLES MULTIPLIER
package main

import (
	"crypto/rand"
	"fmt"
	"log"
	"os"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

func main() {
	const memTableBytes, rows = 256 << 10, 4_000_000
	number := func(i int) int {
		n, _ := strconv.Atoi(os.Args[i])
		return n
	}
	o := &pebble.Options{
		DisableWAL: true, DisableTableStats: true, MemTableSize: memTableBytes, FormatMajorVersion: pebble.FormatWALSyncChunks,
		L0CompactionThreshold: number(2), L0StopWritesThreshold: number(2) + 8, LBaseMaxBytes: int64(number(3) * memTableBytes),
	}
	o.Experimental.LevelMultiplier = number(4)
	for i := range o.Levels {
		o.Levels[i].BlockSize, o.TargetFileSizes[i] = 32<<10, 2*memTableBytes
		o.Levels[i].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	db, err := pebble.Open(os.Args[1], o)
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(os.Args[1])
	var flushed, compacted uint64
	for i, row := 1, make([]byte, 240); i <= rows; i++ {
		rand.Read(row)
		db.Set(row[:39], row[39:], pebble.NoSync)
		for i%500 == 0 && db.Metrics().Compact.NumInProgress > 0 { // An archive that keeps up has no debt.
			time.Sleep(200 * time.Microsecond)
		}
		if i%(rows/4) == 0 {
			m := db.Metrics()
			t := m.Total()
			f, c := m.Levels[0].TableBytesFlushed, t.TableBytesCompacted
			fmt.Printf("%d rows: each written %.1f times, %d runs\n", i, 1+float64(c-compacted)/float64(f-flushed), m.ReadAmp())
			flushed, compacted = f, c
		}
	}
}
