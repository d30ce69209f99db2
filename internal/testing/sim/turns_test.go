package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// A storm is a steady load of transactions that share no key, from clients that give each up after some epochs.
type storm struct {
	*cluster
	underWay []*txn
}

// newStorm has the links among nodes carry a few times the load, and those of each node another amount.
func newStorm(t *testing.T) *storm { return newStormOf(t, apart) }

// newStormOf has them carry as much in an interval, whatever its length.
func newStormOf(t *testing.T, l layout) *storm {
	t.Parallel()
	return seededStorm(t, *firstSeed, l)
}

func seededStorm(t *testing.T, seed uint64, l layout) *storm {
	l.memoryBytes, l.pageRecords = 64<<20, 128
	c := seededScenario(t, seed, l)
	c.Narrow, c.QueueBytes = map[[2]wire.Peer]int{}, 8<<20
	for _, from := range c.nodes {
		for _, to := range c.nodes {
			c.Narrow[[2]wire.Peer{from.ID, to.ID}] = 256 << 10 << from.ID / int(l.interval/time.Second)
		}
	}
	return &storm{cluster: c}
}

func (s *storm) next() *txn {
	fresh := func(near int) wire.Op {
		return wire.Op{Key: fmt.Append(keyName(near), s.Rand.Uint64()), Value: make([]byte, 400)}
	}
	return s.newTxn(fresh(lowKey), fresh(keyCount/2), fresh(highKey))
}

// run sends so many new transactions in each of some epochs, and returns how many were sealed meanwhile.
func (s *storm) run(epochs, each int) (sealed int) {
	before := len(s.taken)
	for range epochs {
		s.justAfterASeal()
		for range each {
			s.underWay = append(s.underWay, s.next())
		}
		s.resend()
		s.t.Logf("epoch %d: %d", s.epoch(), len(s.taken))
	}
	return len(s.taken) - before
}

// resend makes an attempt at each part that has none under way.
func (s *storm) resend() {
	const patienceEpochs = 5
	s.underWay = slices.DeleteFunc(s.underWay, func(x *txn) bool { return x.epoch != 0 || s.epoch() > x.ID.Epoch+patienceEpochs })
	s.submitMissing()
}

func (s *storm) submitMissing() {
	for _, x := range s.underWay {
		for _, shard := range s.current {
			if part := x.Part(shard.Lo, shard.Hi); x.open[part.Before] == 0 {
				s.submitPart(shard.Primary, x, part)
			}
		}
	}
}

func TestT10TransactionsRecoverWhileTheLoadLasts(t *testing.T) {
	t.Parallel()
	const load, judgedEpochs = 50, 8
	for name, trigger := range map[string]func(*storm){
		"a burst": func(s *storm) { s.run(1, 30*load) },
		"parts without partners": func(s *storm) {
			for range 30 * load {
				s.submitTxn(s.next(), 1)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStorm(t)
			s.run(3, load)
			trigger(s)
			s.run(10, load)
			if got, want := s.run(judgedEpochs, load), judgedEpochs*load*9/10; got < want {
				t.Errorf("%d transactions were sealed in %d epochs, want at least %d", got, judgedEpochs, want)
			}
		})
	}
}

// The stalls lose half the epochs, whatever their work. The others have time for any.
func TestT10TransactionsKeepUpBesideRepeatedStalls(t *testing.T) {
	const load = 120
	s, sealed := newStorm(t), 0
	s.run(1, 12*load)
	s.run(3, load)
	s.Narrow = nil
	for range 4 {
		for _, p := range s.nodes {
			p.BatchTime = s.interval
		}
		sealed = s.run(1, load)
		for _, p := range s.nodes {
			s.After(s.interval*3/4, func() { p.BatchTime = 0 })
		}
		sealed += s.run(3, load)
	}
	if want := 4 * load * 9 / 10; sealed < want {
		t.Errorf("%d transactions were sealed in the last four epochs, want at least %d", sealed, want)
	}
}

// The first shard is still applying the last seal as its round begins.
func TestT10APartThatWasLeftOverIsInTheNextBatch(t *testing.T) {
	c := scenario(t, apart)
	sent, x, other := c.justAfterASeal(), c.crossTxn(), c.newTxn(putOp(lowKey+20))
	c.submitTxn(other)
	c.submitTxn(x, 2)
	c.await("the seal", func() bool { return other.epoch != 0 })
	c.nodes[0].BatchTime = c.interval * 88 / 100
	c.Run(c.interval / 5)
	c.nodes[0].BatchTime = 0
	c.submitTxn(x, 0)
	c.submitTxn(c.newTxn(putOp(lowKey + 20)))
	if c.awaitAnswers(x, 2); x.epoch != sent+2 {
		t.Errorf("it was whole after epoch %d, and got %+v", sent+1, x.answers)
	}
}

func TestT2ADeadPartnerDelaysNoWriteUnderAKeptPrefix(t *testing.T) {
	c := withHistory(scenario(t, apart))
	c.nodes[3].stop()
	c.nodes[4].stop()
	c.seals(4)
	for i := range 8 {
		// The write has the very key of the stranded parts, or else their page.
		sent := c.justAfterASeal()
		c.submitTxn(c.crossTxn())
		if got := c.attempt(1, c.newWrite(keyName(lowKey+i%2))); got != (wire.Result{Outcome: wire.Sealed, Epoch: sent + 1}) {
			t.Fatalf("a write after epoch %d got %+v", sent, got)
		}
	}
	c.finish()
}

func TestT10WritesToAKeptKeyStarveNoTransaction(t *testing.T) {
	c := withHistory(scenario(t, apart))
	c.justAfterASeal()
	x := c.crossTxn()
	c.submitTxn(x)
	for range 3 {
		c.submit(1, c.newWrite(keyName(lowKey)))
		c.justAfterASeal()
	}
	if x.epoch == 0 {
		t.Errorf("it was not taken, and got %+v", x.answers)
	}
}

// With such disks a kept write's date lies beyond the next epoch, which is the one that parts are offered for.
func TestT10SteadyKeptWritesOnASlowShardStarveNoTransaction(t *testing.T) {
	c := withHistory(scenario(t, usualEpochs(apart)))
	for _, p := range c.nodes {
		p.Disk.SyncTime = 440 * time.Millisecond
	}
	var kept []*write
	var txns []*txn
	for i := range 700 {
		kept = append(kept, c.newWrite(fmt.Appendf(nil, "k0%d", i)))
		c.submit(c.current[0].Primary, kept[i])
		if n := len(txns); i > 100 && i < 550 && i%13 == 0 {
			txns = append(txns, c.newTxn(putOp(10+n%10), putOp(66+n%10)))
			c.submitTxn(txns[n])
		}
		c.Run(time.Second / 10)
	}
	sent := len(txns)
	if left := slices.DeleteFunc(txns, func(x *txn) bool { return x.epoch != 0 }); len(left)*10 > sent {
		t.Errorf("%d of %d transactions were not taken", len(left), sent)
	}
	// A shard refuses writes while a batch is overdue, as one with late offers is. Clients send those again.
	taken := slices.DeleteFunc(kept[100:600], func(w *write) bool { return w.last.Reason == wire.Overloaded })
	if took := c.slowest(taken); len(taken) < 490 || took > 8*time.Second {
		t.Errorf("%d of 500 kept writes were taken, in up to %v", len(taken), took)
	}
}

func TestH1ABusyKeptKeyStarvesNoQuietOne(t *testing.T) {
	l := oneShard
	l.memoryBytes = 64 << 20
	c := withHistory(scenario(t, l))
	for range 4 {
		sent := c.justAfterASeal()
		for range wire.MaxParts + 100 {
			c.submit(1, c.newWrite(keyName(1)))
		}
		if got := c.attempt(1, c.newWrite(keyName(2))); got.Outcome != wire.Sealed || got.Epoch > sent+2 {
			t.Fatalf("a write after epoch %d got %+v", sent, got)
		}
	}
}
