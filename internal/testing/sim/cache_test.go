package sim_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/cache"
	"github.com/shardroot/shardroot/internal/node/proving"
	"github.com/shardroot/shardroot/internal/node/reads"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/verify"
)

// feignOverrun has a report say that a shard overruns its sender. The simulated
// readers are too few for that.
func feignOverrun(m wire.Message, shard uint32) {
	if r, ok := m.(*wire.Report); ok {
		r.Heat = []wire.Heat{{Shard: shard, ReadsPerSecond: 100_000, Overrun: true}}
	}
}

// Relieve gives caches at random, at whatever point of an epoch it is asked.
func (r restless) Relieve(s *ledger.State, _ *health.Tracker) []ledger.FirstCaches {
	c := r.cluster
	return []ledger.FirstCaches{{Shard: pick(c, shardsOf(s)).Shard, Caches: []wire.Peer{pick(c, c.nodes).ID, pick(c, c.nodes).ID, pick(c, c.nodes).ID}}}
}

// A hotCluster has one shard with all keys, and every node that is no member is its cache.
type hotCluster struct {
	*cluster
	planned []ledger.Change // for the next seal
}

func newHotCluster(t *testing.T, caches int, changes ...func(*layout)) *hotCluster {
	h := newCoolCluster(t, caches, changes...)
	h.nameCaches()
	return h
}

// newCoolCluster returns one whose caches have yet to be named.
func newCoolCluster(t *testing.T, caches int, changes ...func(*layout)) *hotCluster {
	h, l := new(hotCluster), oneShard
	l.nodes, l.memoryBytes, l.planner = 3+caches, 16<<20, func(*cluster) sealer.Planner {
		return plannerFunc(func(*ledger.State, *health.Tracker) []ledger.Change { return h.planned })
	}
	for _, change := range changes {
		change(&l)
	}
	h.cluster = scenario(t, l)
	var keys [][]byte
	for i := range keyCount {
		keys = append(keys, keyName(i))
	}
	h.put(keys...)
	return h
}

func (h *hotCluster) nameCaches() {
	for _, p := range h.nodes[3:] {
		h.planned = append(h.planned, ledger.Change{Kind: ledger.AddCache, Generation: h.shard().Generation, Node: p.ID})
	}
	h.await("the caches", func() bool { return len(h.shard().Caches) == len(h.nodes)-3 })
	h.planned = nil
	h.Run(h.interval / 10)
}

// proveAll requires that p proves every key in [from, to) at an epoch, and returns how long that took.
func (h *hotCluster) proveAll(p *process, epoch uint64, from, to int) time.Duration {
	h.t.Helper()
	began := h.Now()
	err := h.ask(p, func(s *reads.Service) error {
		var lookups []proving.Lookup
		for i := from; i < to; i++ {
			lookups = append(lookups, proving.Lookup{Epoch: epoch, Key: keyName(i)}, proving.Lookup{Epoch: epoch, Key: append(keyName(i), 1)})
		}
		s.Keys(nil, lookups, nil)
		for _, l := range lookups {
			if l.Err != nil {
				return l.Err
			}
			h.checkKey(epoch, l.Key, l.Found)
		}
		return nil
	})
	if err != nil {
		h.t.Fatalf("%v at epoch %d: %v", p.ID, epoch, err)
	}
	return h.Now() - began
}

// readEverywhere has each cache prove all of its shards' keys at the newest epoch.
func (h *hotCluster) readEverywhere() {
	h.t.Helper()
	for _, s := range h.current {
		from, to := keyCount, 0
		for i := range keyCount {
			if s.Covers(keyName(i)) && s.Covers(append(keyName(i), 1)) {
				from, to = min(from, i), i+1
			}
		}
		for _, id := range s.Caches {
			h.proveAll(h.process(id), h.process(id).node().Reads().Newest().Epoch, from, to)
		}
	}
}

func (h *hotCluster) totals() (all cache.Counts) {
	h.Run(h.interval / 3) // until every node has brought its status up to date
	for _, p := range h.nodes {
		if p.node() != nil {
			c := p.node().Status().Cache
			all.FetchedBytes, all.SuppliedBytes = all.FetchedBytes+c.FetchedBytes, all.SuppliedBytes+c.SuppliedBytes
			all.SuppliedPages, all.Lies, all.HeldBytes = all.SuppliedPages+c.SuppliedPages, all.Lies+c.Lies, all.HeldBytes+c.HeldBytes
		}
	}
	return all
}

func TestAnOverrunShardHasCachesThatServeWithinTheEpoch(t *testing.T) {
	l := oneShard
	l.nodes, l.planner, l.scaling = 8, newPlanner, wire.Scaling{MaxShards: 1}
	c := scenario(t, l)
	c.startWriting(c.interval / 8)
	c.seals(5)
	c.Run(c.interval / 4)
	epoch, report := c.epoch(), &wire.Report{Boot: c.shard().PrimaryBoot, Epoch: c.epoch()}
	feignOverrun(report, 0)
	c.Send(c.shard().Primary, c.sealers[0].ID, report)
	c.Run(c.interval / 10)
	for _, p := range c.nodes[3:] {
		if err := c.ask(p, c.keyAt(epoch, keyName(int(p.ID)))); err != nil || p.node().Status().Replicas > 0 {
			t.Errorf("%v answered %v, and has %d replicas", p.ID, err, p.node().Status().Replicas)
		}
	}
	if c.epoch() != epoch {
		t.Errorf("it took until epoch %d, want %d", c.epoch(), epoch)
	}
	c.finish()
}

func TestACacheAnswersForEpochsFromBeforeItCameAndAfter(t *testing.T) {
	h := newHotCluster(t, 4)
	first := h.epoch() - 2
	h.startWriting(h.interval / 8)
	h.seals(10)
	h.Run(h.interval / 10)
	for epoch := h.epoch(); epoch >= first; epoch-- {
		p, key := h.nodes[3+epoch%4], keyName(int(7*epoch%keyCount))
		h.proveAll(p, epoch, 0, keyCount)
		for name, r := range map[string]reading{
			"a range": h.rangeAt(epoch, verify.Question{Start: key}), "a diff": h.diffAt(first, epoch, key),
			"a descending range": h.rangeAt(epoch, verify.Question{End: append(key, 0), Descending: true}),
		} {
			if err := h.ask(p, r); err != nil {
				t.Errorf("%s at epoch %d: %v", name, epoch, err)
			}
		}
	}
	h.finish()
}

// Node 2 leaves the shard, and has the last copy of an old epoch (R16). The shard splits, and node 2 becomes a cache of the upper half.
func TestARestartedFormerHolderProvesItsEpochsThoughItIsACacheOfTheKey(t *testing.T) {
	l := oneShard
	l.nodes, l.planner = 4, func(c *cluster) sealer.Planner {
		return plannerFunc(func(s *ledger.State, h *health.Tracker) []ledger.Change {
			if all := shardsOf(s); len(all) > 1 {
				return []ledger.Change{{Kind: ledger.AddCache, Shard: all[1].Shard, Generation: all[1].Generation, Node: 2}}
			} else if slices.Contains(all[0].Leaving, 2) && all[0].SplitTo == 0 {
				return []ledger.Change{{Kind: ledger.ReserveSplit, Generation: all[0].Generation}}
			}
			return c.move(s, h)
		})
	}
	c, key := scenario(t, l), keyName(keyCount-1)
	old, former := c.epoch(), c.nodes[1]
	c.put(key)
	c.mover = former.ID
	c.await("the cache", func() bool { return len(c.current) == 2 && slices.Contains(c.current[1].Caches, former.ID) })
	for _, p := range []*process{c.nodes[0], c.nodes[2]} {
		c.wipeNodes(p.ID)
		c.everyReplicaServes()
	}
	former.stop()
	former.resume()
	c.everyReplicaServes()
	c.serves(former, c.rangeAt(old, verify.Question{Start: key}))
	c.serves(former, c.keyAt(old, key))
}

func TestMembersSendEachPageOnceHoweverManyCachesReadIt(t *testing.T) {
	for _, caches := range []int{1, 4, 24} {
		t.Run(fmt.Sprint(caches), func(t *testing.T) {
			const states, recordHeadBytes = 4, 36
			h := newHotCluster(t, caches)
			askers, shard := map[wire.Peer]bool{}, h.process(h.shard().Primary).node().Reads().Replicas()[0]
			h.onSend = func(from, to wire.Peer, m wire.Message) {
				if _, ok := m.(*wire.WantPages); ok && slices.Contains(h.shard().Members, to) {
					askers[from] = true
				}
			}
			h.readEverywhere()
			for i := range states - 1 {
				h.put(keyName(i), keyName(keyCount/2+i))
				h.Run(h.interval / 10)
				h.readEverywhere()
			}
			got, shardBytes := h.totals(), shard.Bytes+recordHeadBytes*shard.Records
			if got.SuppliedBytes > shardBytes*5/4 || got.SuppliedPages > states*uint64(shard.SlotsUsed)*5/4 || len(askers) > 16 {
				t.Errorf("%d caches asked the members, which sent %+v of %d pages and %d bytes", len(askers), got, shard.SlotsUsed, shardBytes)
			}
			h.finish()
		})
	}
}

func TestACacheHasANewEpochsPagesBeforeItIsSealed(t *testing.T) {
	h := newHotCluster(t, 4)
	h.readEverywhere()
	h.onSend = func(from, _ wire.Peer, m wire.Message) {
		if want, ok := m.(*wire.WantPages); ok && slices.ContainsFunc(want.Wants, func(w wire.PageWant) bool {
			return w.Kind == wire.WantsPages && w.State.Epoch != wire.NoEpoch
		}) {
			t.Errorf("%v asked for pages of a sealed state", from)
		}
	}
	for i := range 4 {
		h.put(keyName(i), append(keyName(9*i), 2))
		h.Run(h.interval / 10)
		h.readEverywhere()
	}
}

func TestASplitOrAFailoverCopiesNoPageAgain(t *testing.T) {
	for name, event := range map[string]func(*hotCluster){
		"split": func(h *hotCluster) {
			h.planned = []ledger.Change{{Kind: ledger.ReserveSplit, Generation: h.shard().Generation}}
			h.await("the split", func() bool { return len(h.current) == 2 })
			if h.planned = nil; len(h.current[0].Caches) != 3 || len(h.current[1].Caches) != 3 {
				h.t.Errorf("the halves have the caches %v and %v, want three each", h.current[0].Caches, h.current[1].Caches)
			}
		},
		"failover": func(h *hotCluster) {
			old := h.process(h.shard().Primary)
			old.heldDown = true
			old.Kill()
			h.await("another primary", func() bool { return h.shard().Primary != old.ID })
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHotCluster(t, 6)
			h.readEverywhere()
			before := h.totals()
			event(h)
			h.put(keyName(1), keyName(keyCount-1))
			h.Run(h.interval / 10)
			h.readEverywhere()
			if more := h.totals().FetchedBytes - before.FetchedBytes; more > before.FetchedBytes/20 {
				t.Errorf("the caches fetched %d bytes at first, and then %d", before.FetchedBytes, more)
			}
		})
	}
}

func TestACacheLeavesASourceThatFailsWithinASecond(t *testing.T) {
	for name, fail := range map[string]func(*hotCluster, *process){
		"killed":  func(_ *hotCluster, p *process) { p.heldDown = true; p.Kill() },
		"frozen":  func(_ *hotCluster, p *process) { p.Pause(time.Hour) },
		"stalled": func(_ *hotCluster, p *process) { p.JobTime = time.Hour },
		"cut off from the members": func(h *hotCluster, p *process) {
			h.Blocked = func(from, to wire.Peer, _ wire.Message) bool {
				return from == p.ID && slices.Contains(h.shard().Members, to)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHotCluster(t, 4)
			fail(h, h.process(h.shard().Caches[0]))
			reader := h.process(h.shard().Caches[3])
			if took := h.proveAll(reader, h.epoch(), 0, 4); took > time.Second {
				t.Errorf("the first read of the failed home's keys took %v", took)
			}
			if took := h.proveAll(reader, h.epoch(), keyCount/8, keyCount/6); took > 50*time.Millisecond {
				t.Errorf("the next took %v", took)
			}
		})
	}
}

// pageLies each spoil a page that is about to be sent, whose parts they must not change in place.
var pageLies = map[string]func(*wire.ProvenPage){
	"another B":      func(p *wire.ProvenPage) { p.B = curve.Add(&p.B, &p.A[len(p.A)-1]); p.B = curve.Add(&p.B, &p.B) },
	"swapped A's":    func(p *wire.ProvenPage) { p.A = append(slices.Clone(p.A[1:]), p.B) },
	"too few A's":    func(p *wire.ProvenPage) { p.A = p.A[1:] },
	"another slot":   func(p *wire.ProvenPage) { p.Slot ^= 1 },
	"no such slot":   func(p *wire.ProvenPage) { p.Slot += 1 << 20 },
	"a wider page":   func(p *wire.ProvenPage) { p.Keys.Hi = append(bytes.Clone(p.Keys.Hi), 0xff) },
	"no records":     func(p *wire.ProvenPage) { p.Records = nil },
	"half a record":  func(p *wire.ProvenPage) { p.Records = p.Records[:max(0, len(p.Records)-1)] },
	"records twice":  func(p *wire.ProvenPage) { p.Records = slices.Concat(p.Records, p.Records) },
	"another value":  func(p *wire.ProvenPage) { forgeValue(p, false) },
	"a forged value": func(p *wire.ProvenPage) { forgeValue(p, true) },
}

// forgeValue changes the first record's value, and with rehash gives it the hash of that.
func forgeValue(p *wire.ProvenPage, rehash bool) {
	const headBytes = sha256.Size + 4
	if p.Records = bytes.Clone(p.Records); len(p.Records) == 0 || p.Records[sha256.Size+3] != 0 || p.Records[sha256.Size+2] == 0 {
		return
	}
	value := p.Records[headBytes+int(p.Records[sha256.Size]):][:p.Records[sha256.Size+2]]
	if value[0]++; rehash {
		copy(p.Records, new(sha256.Sum256(value))[:])
	}
}

// lieAboutPages spoils the last page and every value of a reply.
func lieAboutPages(m wire.Message, lie func(*wire.ProvenPage)) {
	reply, ok := m.(*wire.SuppliedPages)
	for i := 0; ok && i < len(reply.Supplies); i++ {
		if s := &reply.Supplies[i]; len(s.Pages) > 0 {
			lie(&s.Pages[len(s.Pages)-1])
		} else if len(s.Value) > 0 {
			s.Value = append(bytes.Clone(s.Value), 0)
		}
	}
}

// The model judges each proof.
func TestCachesServeNothingThatASourceForgesAndGetItElsewhere(t *testing.T) {
	for name, lie := range pageLies {
		for _, byMember := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", by a member: ", byMember), func(t *testing.T) {
				h := newHotCluster(t, 3)
				liar := h.shard().Caches[0]
				if byMember {
					liar = h.shard().Primary
				}
				h.onSend = func(from, _ wire.Peer, m wire.Message) {
					if from == liar {
						lieAboutPages(m, lie)
					}
				}
				for i := range 3 {
					h.readEverywhere()
					h.put(keyName(i), keyName(keyCount/3-i))
					h.Run(h.interval / 10)
				}
				if h.totals().Lies == 0 {
					t.Error("no cache noticed")
				}
			})
		}
	}
}

// A primary may tell of any state, and prove pages of it. Here it tells of the past.
func TestACacheServesOnlyTheStateThatWasSealed(t *testing.T) {
	h := newHotCluster(t, 2)
	h.readEverywhere()
	past := h.shard().Data
	h.put(keyName(0))
	h.onSend = func(_, _ wire.Peer, m wire.Message) {
		if u, ok := m.(*wire.Upcoming); ok {
			u.State.Data = past
		}
	}
	for i := range 3 {
		h.put(keyName(i))
		h.Run(h.interval / 10)
		h.readEverywhere()
	}
}

func TestALongValueIsFetchedOnceAndOnlyWhenItIsRead(t *testing.T) {
	const longBytes = 100 << 10
	h := newHotCluster(t, 4)
	w := h.newWrite(keyName(5), func(w *wire.Write) { w.Value = append(w.Value, make([]byte, longBytes)...) })
	h.persist(w)
	h.await("the write's seal", w.decided)
	h.Run(h.interval / 10)
	fromMembers := 0
	h.onSend = func(from, _ wire.Peer, m wire.Message) {
		if reply, ok := m.(*wire.SuppliedPages); ok && slices.Contains(h.shard().Members, from) {
			fromMembers += len(wire.Append(nil, reply))
		}
	}
	if h.proveAll(h.nodes[4], h.epoch(), 0, 5); fromMembers >= longBytes {
		t.Errorf("its neighbours cost the members %d bytes", fromMembers)
	}
	if h.readEverywhere(); fromMembers < longBytes || fromMembers >= 2*longBytes {
		t.Errorf("all the caches together cost the members %d bytes, want one copy of %d", fromMembers, longBytes)
	}
}

func TestACacheKeepsToItsMemoryAndGivesItBack(t *testing.T) {
	const memoryBytes = 256 << 10
	h := newHotCluster(t, 1, func(l *layout) { l.memoryBytes = memoryBytes })
	h.startWriting(h.interval / 16)
	for range 16 {
		h.seals(1)
		h.Run(h.interval / 10)
		h.readEverywhere()
		if held := h.totals().HeldBytes; held == 0 || held > memoryBytes*30/100 {
			t.Fatalf("it holds %d bytes of the node's %d", held, memoryBytes)
		}
	}
	h.planned = []ledger.Change{{Kind: ledger.Dismiss, Generation: h.shard().Generation, Node: 4}}
	if h.seals(3); h.totals().HeldBytes > 0 || h.ask(h.nodes[3], h.keyAt(h.epoch(), keyName(0))) == nil {
		t.Errorf("once dismissed it holds %d bytes, or still answers", h.totals().HeldBytes)
	}
	h.finish()
}

func TestCachesDoNotFloodMembersThatRefuseThem(t *testing.T) {
	h, asked := newHotCluster(t, 1), 0
	h.onSend = func(_, _ wire.Peer, m wire.Message) {
		if reply, ok := m.(*wire.SuppliedPages); ok {
			for i := range reply.Supplies {
				asked, reply.Supplies[i] = asked+1, wire.Supply{Refused: true}
			}
		}
	}
	refused := 0
	for end := h.Now() + time.Second; h.Now() < end; refused++ {
		if h.ask(h.nodes[3], h.keyAt(h.nodes[3].node().Reads().Newest().Epoch, keyName(refused%keyCount))) == nil {
			t.Fatal("a cache without pages answered")
		}
	}
	if asked > 40 || refused < 40 {
		t.Errorf("in a second it refused %d reads, and asked the members %d times", refused, asked)
	}
	h.onSend = nil
	h.Run(h.interval / 5)
	h.readEverywhere()
}

func TestACacheKeepsTheWindowWhileOldEpochsAreRead(t *testing.T) {
	const back = 20
	h := newHotCluster(t, 1)
	p, asked := h.nodes[3], 0
	h.startWriting(h.interval / 8)
	for i := range 3 * back {
		h.seals(1)
		h.Run(h.interval / 10)
		h.readEverywhere()
		if epoch := p.node().Reads().Newest().Epoch; epoch > back {
			h.proveAll(p, epoch-back, 0, keyCount)
		}
		if i == 2*back {
			h.onSend = func(_, _ wire.Peer, m wire.Message) {
				if want, ok := m.(*wire.WantPages); ok && slices.ContainsFunc(want.Wants, func(w wire.PageWant) bool { return w.State.Epoch < h.epoch()-2 }) {
					asked++
				}
			}
		}
	}
	if asked > 0 {
		t.Errorf("it went on asking the members for old epochs, %d times", asked)
	}
}

func TestAShardGetsCachesAtOnceInEitherHalfOfABeat(t *testing.T) {
	for seals := range uint64(2) {
		t.Run(fmt.Sprint(seals), func(t *testing.T) {
			l := oneShard
			l.nodes, l.planner, l.scaling, l.interval = 5, newPlanner, wire.Scaling{MaxShards: 1}, 2*time.Second
			c := scenario(t, l)
			c.startWriting(c.interval / 8)
			c.Run(6 * c.interval)
			epoch := c.epoch() + 1 + seals
			c.await("the epoch", func() bool { return c.epoch() == epoch })
			c.Run(c.interval / 20)
			report := &wire.Report{Boot: c.shard().PrimaryBoot, Epoch: epoch}
			feignOverrun(report, 0)
			c.Send(c.shard().Primary, c.sealers[0].ID, report)
			c.Run(c.interval / 20)
			if err := c.ask(c.nodes[4], c.keyAt(epoch, keyName(0))); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestReadersOfManyEpochsHaveANewCacheSentEachRecordOnce(t *testing.T) {
	const epochs, recordHeadBytes = 6, 36
	h := newHotCluster(t, 1)
	for i := range epochs {
		h.put(keyName(i))
	}
	h.Run(h.interval / 10)
	err := h.ask(h.nodes[3], func(s *reads.Service) error {
		var lookups []proving.Lookup
		for i := range keyCount {
			lookups = append(lookups, proving.Lookup{Epoch: s.Newest().Epoch - uint64(i%epochs), Key: keyName(i)})
		}
		s.Keys(nil, lookups, nil)
		for _, l := range lookups {
			if l.Err != nil {
				return l.Err
			}
			h.checkKey(l.Epoch, l.Key, l.Found)
		}
		return nil
	})
	shard := h.process(h.shard().Primary).node().Reads().Replicas()[0]
	if got, shardBytes := h.totals().SuppliedBytes, shard.Bytes+recordHeadBytes*shard.Records; err != nil || got > shardBytes*3/2 {
		t.Errorf("got %v after the members sent %d bytes of a shard of %d", err, got, shardBytes)
	}
}

func TestAHomeFetchesAllItsPagesOnceSeveralAreRead(t *testing.T) {
	h := newHotCluster(t, 1)
	pages := uint64(h.process(h.shard().Primary).node().Reads().Replicas()[0].SlotsUsed)
	for _, c := range []struct {
		key  int
		want uint64
	}{{0, 1}, {1, 1}, {keyCount / 2, 2}, {keyCount - 1, pages}} {
		h.proveAll(h.nodes[3], h.epoch(), c.key, c.key+1)
		h.Run(h.interval) // A calm member brings its status up to date seldom.
		if got := h.totals().SuppliedPages; got != c.want {
			t.Errorf("after key %d the members had sent %d pages, want %d", c.key, got, c.want)
		}
	}
}
