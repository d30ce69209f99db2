package archivist

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

// lies change a reply, and report whether they did.
var lies = map[string]func(request, reply wire.Message) bool{
	"a wrong value": func(_, reply wire.Message) bool {
		r, ok := reply.(*wire.Records)
		if ok = ok && len(r.Written) > 0; ok {
			r.Written[0].Value, r.Written[0].Deleted = []byte("false"), false
		}
		return ok
	},
	"a record left out": func(_, reply wire.Message) bool {
		r, ok := reply.(*wire.Records)
		if ok = ok && len(r.Written) > 0; ok {
			r.Written = nil
		}
		return ok
	},
	"a record that never was": func(request, reply wire.Message) bool {
		r, ok := reply.(*wire.Records)
		if ok {
			r.Written = []wire.Written{{Key: append(request.(*wire.RecordsRequest).Ranges[0].Lo, 0, 0, 0, 0, 0)}}
		}
		return ok
	},
	"a record of another page": func(_, reply wire.Message) bool {
		r, ok := reply.(*wire.Records)
		if ok {
			r.Written = append(r.Written, wire.Written{Key: []byte("zzz")})
		}
		return ok
	},
	"no end": func(request, reply wire.Message) bool {
		r, ok := reply.(*wire.Records)
		if ok {
			r.Written, r.Next = nil, append(request.(*wire.RecordsRequest).Ranges[0].Lo, 0)
		}
		return ok
	},
	"a wrong digest": func(_, reply wire.Message) bool {
		r, ok := reply.(*wire.PageEdits)
		if ok {
			r.Pages[0].Digest.SetUint64(7)
		}
		return ok
	},
	"an edit left out": func(_, reply wire.Message) bool {
		r, ok := reply.(*wire.PageEdits)
		if ok {
			r.Pages = r.Pages[1:]
		}
		return ok
	},
	"a slot that the key lacks": func(_, reply wire.Message) bool {
		r, ok := reply.(*wire.PageEdits)
		if ok {
			r.Pages[0].Slot = 1 << 31
		}
		return ok
	},
	// The commitment is right. The false fences make unchanged pages look changed, and false records then land in those.
	"false fences, and records for them": func(request, reply wire.Message) bool {
		switch r := reply.(type) {
		case *wire.PageEdits:
			for i := range r.Pages {
				if lo := r.Pages[i].Lo; len(lo) > 1 {
					r.Pages[i].Lo = append(slices.Clip(lo), 0, 0, 0, 0)
				}
			}
		case *wire.Records:
			r.Written = nil
			for _, keys := range request.(*wire.RecordsRequest).Ranges {
				r.Written = append(r.Written, wire.Written{Key: append(keys.Lo, 0, 0, 0, 0, 0)})
			}
		default:
			return false
		}
		return true
	},
	"a wrong top opening": func(_, reply wire.Message) bool {
		r, ok := reply.(*wire.Cuts)
		if ok {
			r.Shards[0].TopB = r.Shards[0].Data
		}
		return ok
	},
	"a shard left out": func(_, reply wire.Message) bool {
		r, ok := reply.(*wire.Cuts)
		if ok {
			r.Shards = slices.Delete(r.Shards, 1, 2)
		}
		return ok
	},
	"an unsigned root": func(_, reply wire.Message) bool {
		r, ok := reply.(*wire.Cuts)
		if ok {
			r.SignedRoot[5] ^= 1
		}
		return ok
	},
}

// While everyone lies, an epoch that changed something is not stored. Afterwards no trace of the lies is left.
func TestNothingFalseIsStored(t *testing.T) {
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, readstest.Options{PageRecords: 4})
			m := w.join(wire.KeyRange{}).start()
			var writes []wire.Write
			for i := range 30 {
				writes = append(writes, readstest.Put(fmt.Sprintf("a%02d", i), "first"))
			}
			w.seal(writes...)
			m.keeps(0, 1)
			var told atomic.Int64
			var ending atomic.Bool
			w.setTamper(func(_ wire.Peer, request, reply wire.Message) (wire.Message, error) {
				if _, begins := request.(*wire.CutsRequest); begins && ending.Load() {
					w.setTamper(nil) // Honest records for a false list would mend what its attempt has left.
				} else if lie(request, reply) {
					told.Add(1)
				}
				return reply, nil
			})
			w.seal(readstest.Put("a15", "second"))
			w.eventually("the lie has been told often, or believed", func() bool { return told.Load() > 30 || m.end() > 2 })
			if m.end() > 2 && m.Stats().BadReplies == 0 {
				t.Fatal("the epoch was stored")
			}
			ending.Store(true)
			w.sealRandom(3)
			m.keeps(0, w.epoch())
			m.proves(0, w.epoch())
		})
	}
}

func TestOneLiarCostsOnlyTime(t *testing.T) {
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, readstest.Options{PageRecords: 4})
			liar, honest := w.join(wire.KeyRange{}).start(), w.join(wire.KeyRange{}).start()
			w.setTamper(func(from wire.Peer, request, reply wire.Message) (wire.Message, error) {
				if edits, ok := reply.(*wire.PageEdits); (from == wire.Node(2) || from == liar.id) && (!ok || len(edits.Pages) > 0) {
					lie(request, reply)
				}
				return reply, nil
			})
			w.sealRandom(8)
			liar.keeps(0, w.epoch())
			honest.keeps(0, w.epoch())
			w.closeWindow()
			late := w.join(wire.KeyRange{}).start()
			late.keeps(0, w.epoch())
			late.proves(0, w.epoch())
			honest.proves(0, w.epoch())
		})
	}
}

func TestAnOutageBeyondTheWindowLeavesAGapUntilAnotherArchiveFillsIt(t *testing.T) {
	w := newWorld(t, readstest.Options{})
	m, other := w.join(wire.KeyRange{}).start(), w.join(wire.KeyRange{}).start()
	w.sealRandom(5)
	m.keeps(0, 5)
	m.halt()
	w.sealRandom(5)
	other.keeps(0, 10)
	other.halt()
	w.sealRandom(3)
	w.closeWindow()

	m.start().keeps(0, 5, 13, 13)
	if got, want := w.listed().Gaps(m.reported()), (wire.EpochSet{{First: 6, End: 13}}); !slices.Equal(got, want) {
		t.Errorf("got the gaps %v, want %v", got, want)
	}
	m.refuses(7, httpwire.NotHeld)
	m.refuses(12, httpwire.OutsideWindow)

	if m.Ready() == nil {
		t.Error("it is ready with a gap that the other can fill")
	}
	other.start().keeps(0, 10, 13, 13)
	w.sealRandom(2)
	m.keeps(0, 10, 13, 15)
	w.must(m.Ready()) // No archive can fill the rest.
	m.proves(0, 10)
	m.proves(13, 15)
	if got := m.Stats().Volumes; got != 2 {
		t.Errorf("got %d volumes, want the first to go on into the gap", got)
	}
}

func TestAnArchiveCatchesUpFromAnother(t *testing.T) {
	w := newWorld(t, readstest.Options{})
	m, other := w.join(wire.KeyRange{}).start(), w.join(wire.KeyRange{}).start()
	m.keeps(0, 0)
	m.halt()
	w.sealRandom(10)
	other.keeps(0, 10)
	w.closeWindow()
	m.start().keeps(0, 10)
	if m.proves(0, 10); m.Stats().Volumes != 1 {
		t.Errorf("got %d volumes, want no new copy", m.Stats().Volumes)
	}
}

// withhold makes every node fail the requests for some epochs of shard 0.
func withhold(w *world, epochs wire.Epochs, err error) (asked *atomic.Int64) {
	asked = new(atomic.Int64)
	w.setTamper(func(_ wire.Peer, request, reply wire.Message) (wire.Message, error) {
		if r, ok := request.(*wire.PagesRequest); ok && r.Shard == 0 && epochs.Has(r.Cut.Epoch) {
			asked.Add(1)
			return nil, err
		}
		return reply, nil
	})
	return asked
}

func sealInShardZero(w *world, epochs int) {
	for range epochs {
		w.seal(readstest.Put("a", fmt.Sprint(w.epoch())))
	}
}

func TestACutThatNoHolderHasIsTheWholeGap(t *testing.T) {
	w := newWorld(t, readstest.Options{})
	withhold(w, wire.Epochs{First: 3, End: 6}, wire.Failf(wire.NotHeld, "repaired past it"))
	sealInShardZero(w, 12)
	m := w.join(wire.KeyRange{}).start()
	m.keeps(0, 2, 6, 12)
	m.proves(6, 12)
	w.closeWindow()
	w.seal()
	m.refuses(4, httpwire.OutsideWindow)
	_, err := m.Key(nil, 4, []byte("z"))
	w.must(err)
}

// The holders may come back with the cut, so the follower waits for half of what is left of the hold.
func TestACutOfSilentHoldersIsAwaited(t *testing.T) {
	w := newWorld(t, readstest.Options{Window: 2})
	asked := withhold(w, wire.Epochs{First: 3, End: 6}, errDown)
	sealInShardZero(w, 12)
	m := w.join(wire.KeyRange{}).start()
	w.eventually("the cut has been asked for often", func() bool { return asked.Load() > 300 })
	m.keeps(0, 2)
	w.edit(func(d *wire.Archives) { d.Retention.Hold = 20 * interval })
	sealInShardZero(w, 1)
	m.keeps(0, 2, 6, 13)
}

func TestInterimSealsLeaveACopyItsHalfOfTheHold(t *testing.T) {
	const hold = 8
	w := newWorld(t, readstest.Options{Window: 2})
	d := &wire.Archives{Retention: wire.Retention{Hold: hold * interval}, All: []wire.ArchiveInfo{{PeerInfo: wire.PeerInfo{ID: wire.Archive(1)}}}}
	f := &follower{Archive: &Archive{cfg: Config{Self: wire.Archive(1), Settings: w.Settings}}}
	f.cfg.Settings.EpochInterval, f.puller = interval, &puller{Archive: f.Archive}
	left := f.epochsLeft(d, 0)
	f.puller.copyUntil = left / 2
	for regular := range left {
		d.Epoch, d.All[0].HoldInterims = 2*regular, regular
		f.directory.Store(d)
		if err := f.puller.mayGoOn(t.Context(), &change{}); f.epochsLeft(d, 0) != left-regular || (err == nil) != (regular < left/2) {
			t.Errorf("after %d beats with offbeats, %d of %d are left, and the copy gets %v", regular, f.epochsLeft(d, 0), left, err)
		}
	}
}

func TestAnArchiveThatReachesNoNodeSkipsNothing(t *testing.T) {
	w := newWorld(t, readstest.Options{Window: 2})
	w.edit(func(d *wire.Archives) { d.Retention.Hold = 0 })
	var asked atomic.Int64
	w.setTamper(func(_ wire.Peer, request, reply wire.Message) (wire.Message, error) {
		if r, ok := request.(*wire.PagesRequest); ok && r.Cut.Epoch >= 3 {
			asked.Add(1)
			return nil, errDown
		}
		return reply, nil
	})
	sealInShardZero(w, 12)
	m := w.join(wire.KeyRange{}).start()
	w.eventually("the cut has been asked for often", func() bool { return asked.Load() > 1000 })
	w.setTamper(nil)
	m.keeps(0, 12)
}

func TestEpochsExpire(t *testing.T) {
	w := newWorld(t, readstest.Options{})
	const kept = 20
	w.edit(func(d *wire.Archives) { d.Retention.For = kept * interval })
	m := w.join(wire.KeyRange{}).start()
	for w.epoch() < 5*kept {
		w.sealRandom(1)
		m.keeps(max(w.epoch(), kept)-kept, w.epoch())
	}
	w.closeWindow()
	m.proves(w.epoch()-kept, w.epoch())
	m.refuses(w.epoch()-kept-1, httpwire.OutsideWindow)
	if first := m.library.All()[0].Epochs().First; first < w.epoch()-2*kept {
		t.Errorf("the disk still has epoch %d of %d", first, w.epoch())
	}

	// Roots that are dated years ahead do not let more expire, and epochs that come early let less.
	w.RootTime = w.RootTime.Add(1000 * 24 * time.Hour)
	w.seal()
	m.keeps(w.epoch()-kept, w.epoch())
	jumped := w.epoch()
	for range 2 * kept {
		w.RootTime = w.RootTime.Add(-interval / 2)
		w.seal()
	}
	m.keeps(jumped, w.epoch())

	// A longer retention brings nothing back, though the disk may still have it, and makes no gap of it.
	w.edit(func(d *wire.Archives) { d.Retention.For = wire.Forever })
	for range 2 {
		for range 3 {
			w.seal()
			w.eventually("the archive has heard of the epoch", func() bool { return m.directory.Load() != nil && m.directory.Load().Epoch == w.epoch() })
		}
		m.refuses(jumped-1, httpwire.OutsideWindow)
		if r := m.reported(); r.Oldest < jumped || len(w.listed().Gaps(r)) > 0 {
			t.Errorf("got %+v, want no gap and no epoch before %d", r.ArchiveReport, jumped)
		}
		m.halt()
		m.start()
	}
}

func TestTheDiskBudgetOverridesTheRetention(t *testing.T) {
	w := newWorld(t, readstest.Options{})
	const budget = 200 << 10
	m := w.join(wire.KeyRange{}).start()
	w.edit(func(d *wire.Archives) { d.Retention.DiskBytes = budget })
	for !m.reported().OverBudget || m.reported().Oldest == 0 {
		value := make([]byte, 4000)
		for i := range value {
			value[i] = byte(w.random.Uint32())
		}
		w.seal(wire.Write{Key: []byte("a"), Value: value})
		w.eventually("the epoch is stored", func() bool { return m.reported().Next > w.epoch() })
	}
	w.closeWindow()
	w.eventually("the budget is met", func() bool { return m.reported().Bytes <= budget })
	oldest := m.reported().Oldest
	m.proves(oldest, w.epoch())
	if gaps := w.listed().Gaps(m.reported()); len(gaps) > 0 || m.prove(oldest-1) == nil {
		t.Errorf("got the gaps %v, or a proof of an epoch that was given up", gaps)
	}
}

func TestAnEpochTakesOneRequestOfEachNode(t *testing.T) {
	t.Parallel()
	const epochs = 10
	w, m := archived(t, 3)
	var mu sync.Mutex
	asked := map[string]int{}
	w.setTamper(func(from wire.Peer, request, reply wire.Message) (wire.Message, error) {
		mu.Lock()
		defer mu.Unlock()
		if deltas, ok := reply.(*wire.Deltas); ok {
			asked["deltas"] += len(slices.DeleteFunc(slices.Clone(deltas.All), func(d wire.Delta) bool { return len(d.Written) == 0 }))
			asked["requests"]++
		} else if _, ok := request.(*wire.RecordsRequest); ok && !from.IsArchive() {
			asked["records"]++ // A delta passes here too.
		}
		return reply, nil
	})
	m.halt()
	for i := range epochs {
		w.seal(readstest.Put("a", fmt.Sprint(i)), readstest.Put("h", fmt.Sprint(i)), readstest.Put("o", fmt.Sprint(i)), readstest.Put("u", fmt.Sprint(i)))
	}
	m.start().keeps(0, w.epoch())
	m.proves(0, w.epoch())
	mu.Lock()
	defer mu.Unlock()
	if asked["deltas"] != epochs*len(w.shards()) || asked["records"] != asked["deltas"] || asked["requests"] > epochs*len(w.Nodes) {
		t.Errorf("got %v for %d epochs of %d shards on %d nodes", asked, epochs, len(w.shards()), len(w.Nodes))
	}
}

func TestAVolumeWhoseRowsAreLiveIsNotCopied(t *testing.T) {
	t.Parallel()
	w := newWorld(t, readstest.Options{})
	m := w.join(wire.KeyRange{})
	m.volumeBytes, m.weighedBytes = 50_000, 50_000
	m.start()
	write := func(first int) {
		var writes []wire.Write
		for n := first; n < first+4; n++ {
			writes = append(writes, wire.Write{Key: fmt.Appendf(nil, "%c%d", "ahou"[n%4], n), Value: fmt.Appendf(nil, "%05000d", w.random.Uint64())})
		}
		w.seal(writes...)
		w.eventually("it has the epoch", func() bool { return m.end() > w.epoch() })
	}
	for n := range 20 {
		write(4 * n)
	}
	m.keeps(0, w.epoch())
	if volumes := m.Stats().Volumes; volumes != 1 {
		t.Errorf("inserts alone have led to %d volumes", volumes)
	}
	w.eventually("overwrites have led to another", func() bool {
		write(0)
		return m.Stats().Volumes > 1
	})
}

func TestCutsThatOneNodeHasYetToStoreComeTogetherFromAnother(t *testing.T) {
	t.Parallel()
	w := newWorld(t, readstest.Options{})
	m := w.join(wire.KeyRange{}).start()
	w.seal()
	m.keeps(0, 1)
	var slow atomic.Uint64 // the first node to be asked
	var together atomic.Int64
	w.setTamper(func(from wire.Peer, _, reply wire.Message) (wire.Message, error) {
		if deltas, ok := reply.(*wire.Deltas); ok {
			slow.CompareAndSwap(0, uint64(from))
			for i := range deltas.All {
				if uint64(from) == slow.Load() {
					deltas.All[i] = wire.Delta{Soon: true}
				} else if len(deltas.All[i].Written) > 0 {
					together.Add(1)
				}
			}
		}
		return reply, nil
	})
	const epochs = 5
	for n := range epochs {
		w.seal(wire.Write{Key: []byte("a"), Value: []byte{byte(n)}})
	}
	m.keeps(0, w.epoch())
	if m.proves(0, w.epoch()); together.Load() < epochs {
		t.Errorf("%d cuts of %d came as deltas", together.Load(), epochs)
	}
}
