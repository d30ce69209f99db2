package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/signing"
	"github.com/shardroot/shardroot/internal/net/signing/signingtest"
	"github.com/shardroot/shardroot/internal/testing/known"
)

// A sharedStorm has its transactions come by the clock, beside another publisher's plain writes to every shard.
type sharedStorm struct {
	*storm
	other *signing.Signer
	plain []*write
}

func newSharedStorm(t *testing.T) *sharedStorm { return newSharedStormOf(t, apart) }

func newSharedStormOf(t *testing.T, l layout) *sharedStorm {
	return &sharedStorm{storm: newStormOf(t, l), other: signingtest.Signer(t, signingtest.Creator)}
}

// run sends so many transactions in each of some intervals, and returns how many of those missed the first seal after them.
func (s *sharedStorm) run(intervals, each int) (late int) {
	const patienceIntervals = 8
	var sent []*txn
	for range intervals {
		for range each {
			x := s.next()
			s.underWay, sent = append(s.underWay, x), append(sent, x)
		}
		s.underWay = slices.DeleteFunc(s.underWay, func(x *txn) bool { return x.epoch != 0 || s.Now() > x.bornAt+patienceIntervals*s.interval })
		s.submitMissing()
		for range 10 {
			for _, key := range [][]byte{keyName(lowKey), keyName(keyCount / 2), keyName(highKey)} {
				s.signer, s.other = s.other, s.signer
				w := s.newWrite(fmt.Append(key, s.Rand.Uint64()), func(w *wire.Write) { w.Condition = wire.IfAbsent })
				s.signer, s.other = s.other, s.signer
				s.submit(shardOf(s.current, key).Primary, w)
				s.plain = append(s.plain, w)
			}
			s.Run(s.interval / 10)
		}
	}
	return len(slices.DeleteFunc(sent, func(x *txn) bool { return x.epoch == x.ID.Epoch+1 }))
}

// burst sends so many transactions at once, and returns an error if that makes a plain write miss a seal.
// One waits for at most one gap between seals until its round, and is sealed at the end of that gap.
func (s *sharedStorm) burst(txns int) error {
	s.justAfterASeal()
	s.run(1, txns)
	s.run(3, 0)
	s.Run(2 * s.interval)
	for _, w := range s.plain {
		if w.answer.Outcome != wire.Sealed {
			return fmt.Errorf("a plain write got %+v", w.last)
		} else if took := w.answeredAt - w.bornAt; took > 2*s.genesis.SealGap() {
			return fmt.Errorf("a plain write took %v", took)
		}
	}
	return nil
}

func TestABurstOfTransactionsDelaysNoOthersPlainWrite(t *testing.T) {
	if err := newSharedStormOf(t, usualEpochs(apart)).burst(300); err != nil {
		t.Error(err)
	}
}

// The burst's parts would fill the links for over an epoch.
func TestAHugeBurstOfTransactionsDelaysNoOthersPlainWrite(t *testing.T) {
	for _, l := range []layout{apart, usualEpochs(apart)} {
		for _, txns := range []int{600, 1500, 3000} {
			t.Run(fmt.Sprintf("%d in %v", txns, l.interval), func(t *testing.T) {
				if err := newSharedStormOf(t, l).burst(txns); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

// One round in an epoch has time for little more than the load.
func TestT10ABacklogEndsBesideAnothersPlainWrites(t *testing.T) {
	const load, judgedIntervals = 110, 2
	s := newSharedStorm(t)
	s.justAfterASeal()
	if late := s.run(2, load); late > 0 {
		t.Fatalf("%d transactions were late before the burst", late)
	}
	s.run(4, 3*load)
	s.run(9, load)
	if late := s.run(judgedIntervals, load); late > 0 {
		t.Errorf("%d of %d transactions are still late", late, judgedIntervals*load)
	}
}

// Slow sealers leave half an epoch no time for a round, and slow nodes need more than the usual one.
func TestT10SlowDisksStarveNoTransactions(t *testing.T) {
	for _, percent := range []struct{ sealers, nodes time.Duration }{{35, 0}, {45, 0}, {10, 10}, {0, 30}} {
		t.Run(fmt.Sprintf("fsyncs take %d%% of an epoch on sealers and %d%% on nodes", percent.sealers, percent.nodes), func(t *testing.T) {
			for _, l := range []layout{apart, usualEpochs(apart)} {
				t.Run(l.interval.String(), func(t *testing.T) {
					if err := starvedBySlowDisks(t, l, percent.sealers, percent.nodes); err != nil {
						t.Error(err)
					}
				})
			}
		})
	}
}

// A notice and two appends then outlast a beat.
func TestDisksThatTakeMostOfAnEpochStarveNoTransactions(t *testing.T) {
	if err := starvedBySlowDisks(t, apart, 0, 60); err != nil {
		t.Error(err)
	}
}

// Such disks make the seals slow too, since the keepers have them. With slower ones, half of the plain writes are refused.
func TestT10TransactionsLandWhileFsyncsTakeUnderASecond(t *testing.T) {
	for _, fsync := range []time.Duration{700, 800, 900} {
		t.Run(fmt.Sprint(fsync*time.Millisecond), func(t *testing.T) {
			if err := newSharedStormOf(t, usualEpochs(apart)).keepsUpWith(fsync * time.Millisecond); err != nil {
				t.Error(err)
			}
		})
	}
}

// About two seeds in five show it.
func TestKnownTransactionsLandWhileFsyncsTakeOverASecond(t *testing.T) {
	t.Parallel()
	var shown error
	for seed := uint64(0); seed < 100 && shown == nil; seed++ {
		s := &sharedStorm{storm: seededStorm(t, seed, usualEpochs(apart)), other: signingtest.Signer(t, signingtest.Creator)}
		shown = s.keepsUpWith(1200 * time.Millisecond)
	}
	known.Bug(t, "slow-disks-starve-transactions", shown)
}

// keepsUpWith returns an error if under half of the transactions land while the nodes' fsyncs take so long.
func (s *sharedStorm) keepsUpWith(fsync time.Duration) error {
	const load, judgedIntervals = 20, 16
	for _, p := range s.nodes {
		p.Disk.SyncTime = fsync
	}
	s.justAfterASeal()
	s.run(judgedIntervals, load)
	before := len(s.taken)
	s.run(judgedIntervals, load)
	if got, want := len(s.taken)-before, judgedIntervals*load/2; got < want {
		return fmt.Errorf("%d intervals took %d transactions, want at least %d", judgedIntervals, got, want)
	}
	return nil
}

// starvedBySlowDisks returns an error if few transactions land while fsyncs take these percentages of an epoch.
func starvedBySlowDisks(t *testing.T, l layout, sealers, nodes time.Duration) error {
	const load, judgedIntervals, least = 200, 8, 100
	s := newSharedStormOf(t, l)
	for _, p := range s.sealers {
		p.Disk.SyncTime = s.interval * sealers / 100
	}
	for _, p := range s.nodes {
		p.Disk.SyncTime = s.interval * nodes / 100
	}
	s.justAfterASeal()
	s.run(10, load) // A slow disk takes some epochs to show.
	before := len(s.taken)
	s.run(judgedIntervals, load)
	if got := len(s.taken) - before; got < least*judgedIntervals {
		return fmt.Errorf("%d intervals took %d transactions, want at least %d", judgedIntervals, got, least*judgedIntervals)
	}
	return nil
}

// A node that is too slow to offer for an offbeat costs the other shards none.
func TestT10SlowOffersLeaveOthersTheOffbeats(t *testing.T) {
	const load, judgedIntervals = 200, 8
	s := newSharedStormOf(t, usualEpochs(apart))
	for _, p := range s.sealers {
		p.Disk.SyncTime = s.interval * 35 / 100
	}
	s.justAfterASeal()
	s.run(10, load)
	slow := false
	s.onSend = func(_, _ wire.Peer, m wire.Message) {
		if r, ok := m.(*wire.Report); ok && r.Backlog != nil {
			slow = slow || r.Backlog.Stride > 1
		}
	}
	epoch, taken := s.epoch(), len(s.taken)
	s.run(judgedIntervals, load)
	if seals := s.epoch() - epoch; !slow || seals < 2*judgedIntervals-1 || len(s.taken) == taken {
		t.Errorf("%d beats had %d seals, which took %d transactions (a node was slow: %t)", judgedIntervals, seals, len(s.taken)-taken, slow)
	}
}

// The model checks the versions of such offers too, and that the cuts which are sealed between them are whole.
func TestT10FaultsWhileOffersSkipTheOffbeats(t *testing.T) {
	for name, trigger := range triggers {
		t.Run(name, func(t *testing.T) {
			r := &trial{storm: &storm{cluster: withHistory(scenario(t, usualEpochs(apart)))}, mix: mix{plain: 3, txns: 3, hot: 2}}
			for _, p := range r.sealers {
				p.Disk.SyncTime = r.interval * 35 / 100
			}
			dated := 0
			r.onSend = func(_, _ wire.Peer, m wire.Message) {
				if report, ok := m.(*wire.Report); ok && slices.ContainsFunc(report.Attestations, func(a wire.Attestation) bool {
					return a.Offers != nil && a.Date > r.epoch()+1
				}) {
					dated++
				}
			}
			r.run(16, 1)
			trigger(r)
			r.run(24, 1)
			r.sentTxns, r.sentWrites = nil, nil
			r.run(1, 1)
			r.run(10, 0)
			if slices.ContainsFunc(r.sentTxns, func(x *txn) bool { return x.epoch == 0 }) || slices.ContainsFunc(r.sentWrites, func(w *write) bool { return !w.decided() }) {
				t.Errorf("transactions or writes are no longer taken\n%s", r.describe())
			}
			if dated == 0 {
				t.Error("no shard was slow")
			}
		})
	}
}

// One slow fsync is too little to cost the next beat its offbeat.
func TestT10ALateNoticeOfTheOffbeatLosesNoRound(t *testing.T) {
	c := scenario(t, usualEpochs(apart))
	c.keepOffbeats()
	c.seals(4)
	regular := uint64(0)
	c.onSend = func(_, _ wire.Peer, m wire.Message) {
		if n, ok := m.(*wire.Notice); ok && !n.Interim {
			regular = n.Epoch
		}
	}
	c.await("a regular seal", func() bool { return regular != 0 })
	want := regular + 2
	x := c.newTxn(wire.Op{Key: keyName(keyCount/2 + 1)}, wire.Op{Key: keyName(highKey)})
	c.Run(c.interval * 45 / 100)
	c.submitTxn(x)
	for _, p := range c.sealers {
		p.Disk.SyncTime = c.interval * 35 / 100
		c.After(c.interval/4, func() { p.Disk.SyncTime = 0 })
	}
	if c.awaitAnswers(x, 1); x.epoch != want {
		t.Errorf("it was sealed in epoch %d, want %d", x.epoch, want)
	}
}

// keepOffbeats keeps transactions coming to the last two shards, so that every offbeat is sealed.
func (c *cluster) keepOffbeats() {
	for i := range time.Duration(200) {
		c.After(i*c.interval/4, func() {
			c.submitTxn(c.newTxn(wire.Op{Key: fmt.Append(keyName(keyCount/2), int(i))}, wire.Op{Key: fmt.Append(keyName(highKey-10), int(i))}))
		})
	}
}

func TestT10OffbeatsKeepTheRegularSeals(t *testing.T) {
	c := scenario(t, usualEpochs(apart))
	c.keepOffbeats()
	c.seals(3)
	before := c.justAfterASeal()
	var writes []*write
	for range 40 {
		w := c.newWrite(keyName(highKey))
		c.submit(c.current[2].Primary, w)
		c.Run(c.interval / 10)
		writes = append(writes, w)
	}
	if got := c.epoch() - before; got != 8 {
		t.Errorf("four intervals had %d seals, want 8", got)
	}
	c.Run(c.interval)
	for _, w := range writes {
		if !w.decided() || w.answeredAt-w.bornAt > c.interval {
			t.Fatalf("%v got %+v after %v", w, w.answer, w.answeredAt-w.bornAt)
		}
	}
}

func TestT10OffbeatsStarveNoSlowShard(t *testing.T) {
	c := scenario(t, usualEpochs(apart))
	c.keepOffbeats()
	c.seals(4)
	c.nodes[0].BatchTime = c.interval * 6 / 10
	x := c.crossTxn()
	for i := 0; i < 10 && !x.decided(); i++ {
		c.submitTxn(x)
		c.Run(c.interval)
	}
	if x.answer.Outcome != wire.Sealed {
		t.Errorf("it got %+v", x.answers)
	}
}

func feignsStride(stride uint8) func(*cluster, *txn) {
	return func(c *cluster, _ *txn) {
		c.censor(1)
		c.onSend = func(from, to wire.Peer, m wire.Message) {
			if r, ok := m.(*wire.Report); ok && from == 1 {
				r.Backlog = &wire.Backlog{Home: to, Stride: stride}
			}
		}
	}
}

func TestT10OffbeatsHideNoCensor(t *testing.T) {
	for name, lie := range map[string]func(*cluster, *txn){
		"it ignores the part":              func(c *cluster, _ *txn) { c.censor(1) },
		"it puts a decoy first on the key": func(c *cluster, x *txn) { c.putBehind(x, lowKey) },
		"it says that it is slow":          feignsStride(2),
		"it says that it is very slow":     feignsStride(wire.MaxStride),
	} {
		for half := range uint64(wire.MaxStride) {
			t.Run(fmt.Sprint(name, "/", half), func(t *testing.T) {
				c := scenario(t, usualEpochs(apart))
				x := c.crossTxn()
				lie(c, x)
				c.keepOffbeats()
				c.seals(4 + half)
				for range 2 {
					c.appealTxn(x)
					c.Run(appealWait)
				}
				if x.answer.Outcome != wire.Sealed {
					t.Errorf("it got %+v", x.answers)
				}
			})
		}
	}
}

// The model checks each answer and each root.
func TestT10FaultsInOffbeats(t *testing.T) {
	for name, trigger := range triggers {
		t.Run(name, func(t *testing.T) {
			r := &trial{storm: &storm{cluster: scenario(t, usualEpochs(apart))}, mix: mix{plain: 5, txns: 3, hot: 2}}
			r.keepOffbeats()
			r.run(4, 1)
			trigger(r)
			r.run(20, 1)
			r.sentTxns = nil
			r.run(1, 1)
			r.run(4, 0)
			if slices.ContainsFunc(r.sentTxns, func(x *txn) bool { return x.epoch == 0 }) {
				t.Errorf("transactions are no longer taken\n%s", r.describe())
			}
		})
	}
}
