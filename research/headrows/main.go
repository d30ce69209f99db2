// Command headrows measures a rival of the page store, which keeps each page's head as a row
// of Pebble and its values in a log, against the page store itself. journal/store-rivals.md
// has the results. It runs on Linux.
//
//	go run . FOLDER (rows | pages) (plain | dense | overwrites)
package main

import (
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// The plain setting is the default of the store's own benchmark. The dense one is a ninth
// of a dense node, with 32 bytes of memory for each record.
var settings = map[string]setting{
	"plain":      {records: 4_000_000, shardCount: 1536, pageRecords: 18, memoryBytes: 2 << 30, writes: 24},
	"dense":      {records: 4_000_000, shardCount: 12, pageRecords: 128, memoryBytes: 128 << 20, writes: 1000, cold: true},
	"overwrites": {records: 1_000_000, shardCount: 3, pageRecords: 128, memoryBytes: 32 << 20, writes: 3000, cold: true, overwrites: true},
}

var designs = map[string]func(setting) design{
	"rows":  func(s setting) design { return openRows(s) },
	"pages": func(s setting) design { return openPages(s) },
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func cpuTime() time.Duration {
	var u syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// survey returns the size of the store's files, and may drop them from the kernel's cache.
func (s *setting) survey() (sizeBytes int64) {
	// Compactions delete files meanwhile, so errors are passed over.
	_ = filepath.WalkDir(s.dir, func(path string, _ fs.DirEntry, _ error) error {
		if f, err := os.Open(path); err == nil {
			if sizeBytes += must(f.Stat()).Size(); s.cold {
				uncache(f)
			}
			check(f.Close())
		}
		return nil
	})
	return sizeBytes
}

func main() {
	if len(os.Args) != 4 || designs[os.Args[2]] == nil || settings[os.Args[3]].records == 0 {
		log.Fatal("usage: headrows FOLDER (rows | pages) (plain | dense | overwrites)")
	}
	s := settings[os.Args[3]]
	s.dir, s.epochs, s.window, s.pinned, s.checkShare = must(os.MkdirTemp(os.Args[1], "headrows")), 100, 30, preloadEpochs+10, 16
	defer os.RemoveAll(s.dir)
	l := newLoad(s, designs[os.Args[2]](s))
	l.preload()

	self := must(procfs.Self())
	var peakBytes int64
	var reading time.Duration
	before, began := must(self.IO()), cpuTime()
	for range s.epochs {
		peakBytes = max(peakBytes, s.survey())
		l.writeEpoch(s.writes, false)
		readsBegan := cpuTime()
		l.readEpoch()
		reading += cpuTime() - readsBegan
	}
	l.close()
	after, writes := must(self.IO()), s.epochs*uint64(s.shardCount*s.writes)
	fmt.Printf("%s %s: %.1f us a write, %.1f of them during reads; %d bytes read and %d written; disk peak %d MB; %d reads checked\n",
		os.Args[2], os.Args[3], float64((cpuTime()-began).Microseconds())/float64(writes), float64(reading.Microseconds())/float64(writes),
		(after.ReadBytes-before.ReadBytes)/writes, (after.WriteBytes-before.WriteBytes)/writes, peakBytes/1e6, l.checked)
}
