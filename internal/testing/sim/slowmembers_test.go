package sim_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/testing/known"
)

// referral returns the first node that a refusal names, or zero.
func referral(err error) wire.Peer {
	if refusal, ok := errors.AsType[*httpwire.Error](err); ok && len(refusal.Nodes) > 0 {
		return refusal.Nodes[0].ID
	}
	return 0
}

// flood has every cache read a random key at its newest epoch once in each gap, and writes a key in each epoch, until
// stop is called. That returns how many reads were answered, and how many were refused and not referred to another cache.
func (h *hotCluster) flood(gap time.Duration) (stop func() (answered, refused int)) {
	var answered, refused int
	stopped := false
	var read, write func()
	read = func() {
		for _, id := range h.shard().Caches {
			key := keyName(h.Rand.IntN(keyCount))
			h.read(h.process(id), func(s *reads.Service) error { return h.keyAt(s.Newest().Epoch, key)(s) }, func(err error) {
				if err == nil {
					answered++
				} else if !slices.Contains(h.shard().Caches, referral(err)) {
					refused++
				}
			})
		}
		if !stopped {
			h.After(gap, read)
		}
	}
	write = func() {
		if h.persist(h.newWrite(keyName(h.Rand.IntN(keyCount)))); !stopped {
			h.After(h.interval, write)
		}
	}
	read()
	write()
	return func() (int, int) {
		stopped = true
		return answered, refused
	}
}

// slowMembers gives each one core, on which a reply to a cache takes some time.
func (h *hotCluster) slowMembers(reply time.Duration) {
	for _, id := range h.shard().Members {
		h.process(id).CoreCount, h.process(id).UpkeepTime = 1, reply
	}
}

// copiesSent returns how many times over the members have sent the shard's records.
func (h *hotCluster) copiesSent() float64 {
	const recordHeadBytes = 36
	shard := h.process(h.shard().Primary).node().Reads().Replicas()[0]
	return float64(h.totals().SuppliedBytes) / float64(shard.Bytes+recordHeadBytes*shard.Records)
}

func TestSlowMembersGetNoMoreWorkThanQuickOnes(t *testing.T) {
	for _, caches := range []int{16, 48} {
		for _, reply := range []time.Duration{0, 40 * time.Millisecond, 400 * time.Millisecond} {
			t.Run(fmt.Sprint(caches, " caches, ", reply), func(t *testing.T) {
				const epochs, recordHeadBytes = 8, 36
				h := newHotCluster(t, caches, func(l *layout) { l.pageRecords = 4 })
				shard, askers := h.process(h.shard().Primary).node().Reads().Replicas()[0], map[wire.Peer]bool{}
				h.slowMembers(reply)
				h.onSend = func(from, to wire.Peer, m wire.Message) {
					if _, ok := m.(*wire.WantPages); ok && slices.Contains(h.shard().Members, to) {
						askers[from] = true
					}
				}
				stop := h.flood(h.interval / 8)
				h.seals(epochs)
				answered, refused := stop()
				got, shardBytes := h.totals(), shard.Bytes+recordHeadBytes*shard.Records
				t.Logf("%d askers, %.2f copies, %.2f openings a page and epoch, %d reads answered and %d refused",
					len(askers), float64(got.SuppliedBytes)/float64(shardBytes), float64(got.SuppliedPages)/float64(epochs*shard.SlotsUsed), answered, refused)
				if len(askers) > 16 || got.SuppliedBytes > shardBytes*5/4 || got.SuppliedPages > (epochs+2)*uint64(shard.SlotsUsed) {
					t.Error("want at most 16 askers, one copy, and one opening of each page in each epoch")
				}
				if reply < h.interval/16 && refused > 0 {
					t.Error("the members had time for all the homes, and want no read refused")
				}
			})
		}
	}
}

func TestALateCacheRefersAnothersKeyToItsOwner(t *testing.T) {
	h := newHotCluster(t, 4)
	first, last := h.process(h.shard().Caches[0]), h.process(h.shard().Caches[3])
	h.proveAll(last, h.epoch(), keyCount-1, keyCount)
	h.slowMembers(h.interval / 2)
	for _, key := range []int{0, keyCount / 12, keyCount / 6} {
		service := first.node().Reads()
		first.Go(func() { _ = h.keyAt(h.epoch(), keyName(key))(service) }, nil)
	}
	h.Run(h.interval / 8)
	if err := h.ask(first, h.keyAt(h.epoch(), keyName(keyCount-1))); referral(err) != last.ID {
		t.Errorf("while it waited for its own pages it answered %v, want a referral to %v", err, last.ID)
	}
	h.slowMembers(0)
	h.seals(3)
	h.proveAll(first, first.node().Reads().Newest().Epoch, keyCount-1, keyCount)
}

func TestAMemberThatIsBehindWithItsCachesRefusesItsOwnReaders(t *testing.T) {
	h := newHotCluster(t, 16)
	primary := h.process(h.shard().Primary)
	h.slowMembers(h.interval / 2)
	stop := h.flood(h.interval / 8)
	h.Run(h.interval)
	if err := h.ask(primary, h.keyAt(h.epoch()-1, keyName(0))); referral(err) != h.shard().Caches[0] {
		t.Errorf("while the homes waited it answered %v, want a referral to the key's owner", err)
	}
	stop()
	h.slowMembers(0)
	h.seals(3)
	h.proveAll(primary, h.epoch()-1, 0, 1)
}

func TestAPrimaryTellsItsCachesOfOneStateAnEpoch(t *testing.T) {
	const epochs = 4
	h, told := newHotCluster(t, 1, func(l *layout) { l.memoryBytes = 256 << 20 }), 0
	computed := h.shard().Cut.Seq
	h.onSend = func(_, _ wire.Peer, m wire.Message) {
		if _, ok := m.(*wire.Upcoming); ok {
			told++
		}
	}
	for i := range 4 * epochs { // Each large write fills a message, and is closed at once.
		h.submit(h.shard().Primary, h.newWrite(keyName(i), func(w *wire.Write) { w.Value = make([]byte, 1<<20) }))
		h.submit(h.shard().Primary, h.newWrite(keyName(keyCount-1-i)))
		h.Run(h.interval / 4)
	}
	if batches := h.shard().Cut.Seq - computed; batches < 2*epochs || told > epochs+1 {
		t.Errorf("it told of %d states out of %d, in %d epochs", told, batches, epochs)
	}
}

// turnHot gives a shard 16 caches while its primary is flooded with reads of some keys.
func turnHot(t *testing.T, from, to int) *hotCluster {
	h, stopped := newCoolCluster(t, 16, func(l *layout) { l.pageRecords = 2 }), false
	var read func()
	read = func() {
		h.read(h.process(h.shard().Primary), func(s *reads.Service) error {
			for i := range keyCount {
				_, _ = s.Key(nil, s.Newest().Epoch, keyName(from+i%(to-from)))
			}
			return nil
		}, func(error) {})
		if !stopped {
			h.After(50*time.Millisecond, read)
		}
	}
	read()
	h.seals(2)
	h.slowMembers(40 * time.Millisecond)
	h.nameCaches()
	stopped = true
	h.seals(2)
	return h
}

func TestTheFirstReadsOfNewCachesKeepTheirLimit(t *testing.T) {
	const limit = 25 * time.Millisecond
	h := turnHot(t, 0, keyCount)
	caches := h.shard().Caches
	for i, id := range caches {
		key := (2*i + 1) * keyCount / (2 * len(caches))
		if took := h.proveAll(h.process(id), h.epoch()-1, key, key+1); took > limit {
			t.Errorf("two epochs after it was named, cache %d took %v for its first read", i, took)
		}
	}
}

func TestNewCachesFetchOnlyWhatIsSought(t *testing.T) {
	for _, c := range []struct {
		keys        int
		least, most float64 // of the shard
	}{{keyCount, 1, 1.1}, {keyCount / 2, 0, 0.65}, {1, 0, 0}} {
		t.Run(fmt.Sprint(c.keys, " keys"), func(t *testing.T) {
			h := turnHot(t, 0, c.keys)
			if copies := h.copiesSent(); copies < c.least || copies > c.most {
				t.Errorf("the members sent %.2f of the shard, want %v to %v", copies, c.least, c.most)
			}
		})
	}
}

func TestACacheWhosePagesAreComingNamesNoMember(t *testing.T) {
	h := newHotCluster(t, 16)
	h.proveAll(h.process(h.shard().Caches[0]), h.epoch(), 0, 1) // All have the strips then.
	h.slowMembers(800 * time.Millisecond)
	refused := 0
	for i, id := range h.shard().Caches[1:] {
		h.read(h.process(id), h.keyAt(h.epoch(), keyName((2*i+3)*keyCount/32)), func(err error) {
			if err != nil {
				refused++
			}
			if slices.Contains(h.shard().Members, referral(err)) {
				t.Errorf("%v answered %v, and named a member", id, err)
			}
		})
	}
	if h.seals(5); refused == 0 {
		t.Error("no read outwaited its page")
	}
}

func TestTheNewHomesOfASplitTakeTheirPagesFromTheFormerOnes(t *testing.T) {
	h := newHotCluster(t, 32, func(l *layout) { l.pageRecords = 2 })
	for _, home := range h.shard().Caches[:2] { // All pages pass through their homes.
		h.proveAll(h.process(home), h.epoch(), 0, keyCount)
	}
	before := h.copiesSent()
	h.planned = []ledger.Change{{Kind: ledger.ReserveSplit, Generation: h.shard().Generation}}
	sentBytes := h.totals().SuppliedBytes
	h.await("the split", func() bool { return len(h.current) == 2 })
	h.planned = nil
	h.Run(h.interval / 2)
	h.readEverywhere()
	if more := h.totals().SuppliedBytes - sentBytes; before > 1.1 || more > sentBytes/3 { // With so few pages, the border between the halves has many.
		t.Errorf("the members sent %d bytes, which is %.2f copies, and %d more after the split", sentBytes, before, more)
	}
}

func TestACacheMovesAllItsKeysToANewEpochAtOnce(t *testing.T) {
	h := newHotCluster(t, 2)
	p := h.process(h.shard().Caches[0])
	h.proveAll(p, h.epoch(), 0, keyCount)
	latest := func() (epoch uint64) {
		if err := h.ask(p, func(s *reads.Service) (err error) {
			epoch, err = s.Await(t.Context(), keyName(0), httpwire.Optional{}, 0)
			return err
		}); err != nil {
			t.Fatal(err)
		}
		return epoch
	}
	h.Blocked = func(from, _ wire.Peer, m wire.Message) bool {
		w, asks := m.(*wire.WantPages)
		return asks && from == p.ID && slices.ContainsFunc(w.Wants, func(w wire.PageWant) bool { return w.Keys.Has(keyName(keyCount - 1)) })
	}
	h.put(keyName(0))
	h.await("the notice", func() bool { return p.node().Reads().Newest().Epoch == h.epoch() })
	h.proveAll(p, h.epoch(), 0, 1)
	if got := latest(); got >= h.epoch() {
		t.Errorf("while some pages were on their way it chose epoch %d, the newest", got)
	}
	h.Blocked = nil
	h.seals(4)
	h.Run(h.interval / 4)
	if got, want := latest(), p.node().Reads().Newest().Epoch; got != want {
		t.Errorf("once they had come it chose epoch %d, want %d", got, want)
	}
}

// readBesideASlowPrimary returns an error if a read two epochs back is late, some epochs after the primary has turned slow.
func readBesideASlowPrimary(t *testing.T, epochs uint64) error {
	const limit = 100 * time.Millisecond
	h := newHotCluster(t, 16)
	stop := h.flood(h.interval / 8)
	h.seals(2)
	primary := h.process(h.shard().Primary)
	primary.CoreCount, primary.UpkeepTime = 1, 150*time.Millisecond
	h.seals(epochs)
	stop()
	var slowest time.Duration
	for i, id := range h.shard().Caches {
		began := h.Now()
		_ = h.ask(h.process(id), h.keyAt(h.epoch()-2, keyName((2*i+1)*keyCount/32)))
		slowest = max(slowest, h.Now()-began)
	}
	if slowest > limit {
		return fmt.Errorf("a read two epochs back took %v", slowest)
	}
	return nil
}

func TestReadsAtEachRecentEpochKeepTheirLimitBesideASlowPrimary(t *testing.T) {
	if err := readBesideASlowPrimary(t, 6); err != nil {
		t.Error(err)
	}
}

// A home turns to a backup only once it has waited for the primary.
func TestReadsAtEachRecentEpochKeepTheirLimitAsThePrimaryTurnsSlow(t *testing.T) {
	known.Bug(t, "hot-shard-unsteady-over-epochs", readBesideASlowPrimary(t, 2))
}

func TestHomesLeaveOnlyASlowPrimary(t *testing.T) {
	const epochs = 8
	for reply, wanted := range map[time.Duration][2]float64{0: {1, 1}, 300 * time.Millisecond: {0, 0.4}} {
		t.Run(fmt.Sprint(reply), func(t *testing.T) {
			h, toPrimary, toMembers := newHotCluster(t, 16), 0, 0
			stop := h.flood(h.interval / 8)
			h.seals(3)
			h.slowMembers(0)
			h.process(h.shard().Primary).UpkeepTime = reply
			h.seals(epochs)
			h.onSend = func(_, to wire.Peer, m wire.Message) {
				if w, ok := m.(*wire.WantPages); ok && slices.Contains(h.shard().Members, to) && len(w.Wants) > 0 && w.Wants[0].Base != nil {
					if toMembers++; to == h.shard().Primary {
						toPrimary++
					}
				}
			}
			h.seals(epochs)
			stop()
			if share := float64(toPrimary) / float64(max(1, toMembers)); toMembers == 0 || share < wanted[0] || share > wanted[1] {
				t.Errorf("the primary got %d of %d requests", toPrimary, toMembers)
			}
		})
	}
}

func TestAMembersOwnReadersWaitForAnyWorkThatItsCachesDo(t *testing.T) {
	h, asked := newHotCluster(t, 6), false
	h.readEverywhere()
	primary := h.process(h.shard().Primary)
	h.slowMembers(60 * time.Millisecond)
	h.onSend = func(_, to wire.Peer, m wire.Message) {
		_, wants := m.(*wire.WantPages)
		asked = asked || wants && to == primary.ID
	}
	h.persist(h.newWrite(keyName(0)))
	for !asked {
		h.Run(time.Millisecond)
	}
	h.Run(10 * time.Millisecond)
	if err := h.ask(primary, h.keyAt(h.epoch(), keyName(0))); referral(err) != h.shard().Caches[0] {
		t.Errorf("while it opened a state for the homes it answered %v, want a referral to the key's owner", err)
	}
}

func TestACacheRefersRandomReadersToTheOwnerAndServesAPopularKey(t *testing.T) {
	const caches, reads = 24, 4
	h := newHotCluster(t, caches, func(l *layout) { l.pageRecords = 2 })
	h.seals(2)
	first, last := h.process(h.shard().Caches[0]), keyName(keyCount-1)
	for key := keyCount / 2; key < keyCount-4; key += 4 {
		owner := referral(h.ask(first, h.keyAt(h.epoch()-1, keyName(key))))
		if i := slices.Index(h.shard().Caches, owner); i < key*caches/keyCount-2 || i > key*caches/keyCount+2 {
			t.Fatalf("the reader of key %d was referred to cache %d", key, i)
		} else if err := h.ask(h.process(owner), h.keyAt(h.epoch()-1, keyName(key))); err != nil {
			t.Fatalf("the owner of key %d answered %v", key, err)
		}
	}
	for i := range reads {
		if err := h.ask(first, h.keyAt(h.epoch()-1, last)); (err == nil) != (i == reads-1) {
			t.Errorf("read %d of one key: %v", i, err)
		}
	}
}

// A redirect, or a node that fetches for its reader, tries only the nodes that are named.
func TestAReferralLeadsToAnAnswerThoughTheOwnerAndItsNeighboursAreDead(t *testing.T) {
	h := newHotCluster(t, 24, func(l *layout) { l.pageRecords = 2 })
	h.seals(2)
	key, epoch := keyName(keyCount*3/4), h.epoch()-1
	refusal, ok := errors.AsType[*httpwire.Error](h.ask(h.process(h.shard().Caches[0]), h.keyAt(epoch, key)))
	if !ok {
		t.Fatal("the first cache did not refer a distant key")
	}
	i := slices.IndexFunc(refusal.Nodes, func(n httpwire.Node) bool { return !slices.Contains(h.shard().Caches, n.ID) })
	if i < 1 {
		t.Fatalf("it named %v, want caches and then members", refusal.Nodes)
	}
	if err := h.ask(h.process(refusal.Nodes[i].ID), h.keyAt(epoch, key)); err != nil {
		t.Errorf("the first after the caches answered %v", err)
	}
}
