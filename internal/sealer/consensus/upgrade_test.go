package consensus_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/consensus/logfile/logfiletest"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

const livePath = dataDir + "/raft/log"

// giveEarlierLogs leaves the disks as a release without keepers could have. The first sealer has the longest log,
// from a term in which it was cut off. The second has all that was applied, and the third lacks some of that.
func (w *world) giveEarlierLogs() (files [][]byte) {
	var applied []logfiletest.Entry
	states := []tally{{}}
	for i := range uint64(6) {
		applied = append(applied, logfiletest.Entry{LogPosition: wire.LogPosition{Term: 2 + i/4, Index: 2 + i}, Data: []byte{0, byte(i)}})
		next := states[i]
		next.add(applied[i].Data)
		states, w.history = append(states, next), append(w.history, next.hash)
	}
	alone := slices.Clone(applied[:4])
	for i := range uint64(5) {
		alone = append(alone, logfiletest.Entry{LogPosition: wire.LogPosition{Term: 2, Index: 6 + i}, Data: []byte{0, 99}})
	}
	for i, entries := range [][]logfiletest.Entry{alone, applied, applied[:5]} {
		snapshot := logfiletest.Entry{LogPosition: entries[i].LogPosition, Data: codec.Append(nil, &states[i+1])}
		files = append(files, logfiletest.File(logfiletest.Earlier{Snapshot: snapshot}, logfiletest.Earlier{Entries: entries[i+1:]}))
		fs := w.sealers()[i].Disk.Files.FS()
		if err := durable.MakeDir(fs, fs.PathDir(livePath)); err != nil {
			w.Fatal(err)
		}
		if err := durable.WriteFile(fs, livePath, bytes.Clone(files[i])); err != nil {
			w.Fatal(err)
		}
	}
	return files
}

func (w *world) goesOn() {
	w.Helper()
	if !w.applies(10, 20*time.Second) || w.forked != nil {
		w.Fatalf("the sealers wait for %q, and the fork is %v", w.reasons(), w.forked)
	}
}

func TestAnUpgradeWaitsForEveryLogAndChangesNoneMeanwhile(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 3, 3)
	files := w.giveEarlierLogs()
	start(w.sealers()[0], w.sealers()[2])
	if w.applies(1, 20*time.Second) {
		t.Fatal("the sealers went on without the one that has the furthest log")
	}
	for i, m := range w.sealers() {
		if got, err := durable.ReadFile(m.Disk.Files.FS(), livePath); err != nil || !bytes.Equal(got, files[i]) {
			t.Errorf("%v has changed its log: %v", m.name, err)
		}
	}
	w.sealers()[1].Start()
	w.goesOn()
}

func TestAnUpgradeOutlastsAPowerCutAtAnyMoment(t *testing.T) {
	for seed := range 10 * *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed, 3, 3, 3)
			w.MaxDelay = 20 * time.Millisecond
			w.giveEarlierLogs()
			for range 3 {
				start(w.originals()...)
				w.World.Run(w.UpTo(400 * time.Millisecond))
				for _, m := range w.originals() {
					if w.Chance(70) {
						m.CutPower()
					}
				}
			}
			start(w.originals()...)
			w.goesOn()
		})
	}
}

func TestLogsFromBeforeTheUpgradeAreOldDisksLikeAnyOther(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 3, 3)
	w.giveEarlierLogs()
	before := w.sealers()[1].Disk.Files.Clone()
	start(w.sealers()...)
	w.goesOn()
	newest := w.sealers()[0].Disk.Files
	for _, m := range w.sealers() {
		m.CutPower()
		m.Disk.Files = before.Clone()
	}
	if start(w.sealers()...); w.applies(1, 20*time.Second) || w.forked != nil {
		t.Fatalf("the sealers were upgraded a second time: %v", w.forked)
	}
	w.sealers()[0].CutPower()
	w.sealers()[0].Disk.Files = newest
	w.sealers()[0].Start()
	w.goesOn()
}

// The furthest log ends with an entry that was never committed, and its sealer is lost just after it has marked that.
func TestAnUpgradeOutlastsItsFounder(t *testing.T) {
	t.Parallel()
	for _, fate := range []string{"it is named as lost", "it returns empty", "it returns"} {
		w := newWorld(t, 1, 3, 3, 3)
		w.giveEarlierLogs()
		w.history = w.history[:len(w.history)-1]
		founder, marked := w.sealers()[1], false
		w.Received = func(p *sim.Process, m wire.Message) {
			if _, ok := m.(*wire.KeeperMark); ok && !p.ID.IsSealer() && !marked {
				marked = true
				w.After(0, founder.CutPower)
			}
		}
		start(w.sealers()...)
		if w.applies(2, 20*time.Second) || !marked {
			t.Fatalf("the founder has marked its log: %v; the others wait for %q", marked, w.reasons())
		}
		switch fate {
		case "it is named as lost":
			w.lost = []wire.Peer{founder.name}
			w.sealers()[0].Kill()
			w.sealers()[0].Start()
		case "it returns empty":
			founder.Disk.Files = sim.NewFiles()
			fallthrough
		default:
			founder.Start()
		}
		w.goesOn()
	}
}
