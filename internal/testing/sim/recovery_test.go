package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file is the seeded form of scripts/recovery.sh. Links limit the nodes here, so parts of transactions are
// dear and plain writes are not. TestFailoversDoNotFeedThemselves gives those a cost for cores and disks.

// A mix is how many requests of each kind come in an epoch.
type mix struct{ plain, txns, kept, hot int }

// A trial is a storm with plain writes too.
type trial struct {
	*storm
	mix
	writing []*write
	// These have all that was sent.
	sentWrites []*write
	sentTxns   []*txn
}

// run sends so many times the mix in each of some epochs' time, whether or not they are sealed.
func (r *trial) run(epochs, times int) {
	const patienceEpochs = 10
	for range epochs {
		for range times {
			r.add()
		}
		r.resend()
		r.writing = slices.DeleteFunc(r.writing, func(w *write) bool { return w.decided() || r.Now() > w.bornAt+patienceEpochs*r.interval })
		for _, w := range r.writing {
			r.submit(shardOf(r.current, w.Key).Primary, w)
		}
		before, until := r.epoch(), r.Now()+r.interval
		for r.epoch() == before && r.Now() < until {
			r.Run(r.interval / 100)
		}
		r.Run(r.interval / 50)
	}
}

func (r *trial) add() {
	put := func(count int, key func() []byte) {
		for range count {
			w := r.newWrite(key(), func(w *wire.Write) { w.Value = append(w.Value, make([]byte, 400)...) })
			r.writing, r.sentWrites = append(r.writing, w), append(r.sentWrites, w)
		}
	}
	put(r.plain, func() []byte { return keyName(r.Rand.IntN(1 + r.Rand.IntN(keyCount))) })
	put(r.kept, func() []byte { return fmt.Append([]byte("h/"), r.Rand.Uint64()) })
	put(r.hot, func() []byte { return keyName(highKey - r.Rand.IntN(4)) })
	for range r.txns {
		x := r.next()
		r.underWay, r.sentTxns = append(r.underWay, x), append(r.sentTxns, x)
	}
}

func (r *trial) generations() (sum uint64) {
	for _, s := range r.current {
		sum += s.Generation
	}
	return sum
}

var triggers = map[string]func(*trial){
	"restart": func(r *trial) {
		for _, p := range r.all() {
			p.stop()
			r.After(3*time.Second, p.resume)
		}
		r.run(3, 1)
	},
	"burst": func(r *trial) { r.run(10, 3) },
	"pause": func(r *trial) {
		r.nodes[0].Pause(10 * time.Second)
		r.nodes[1].Pause(10 * time.Second)
		r.run(10, 1)
	},
	"loss":   func(r *trial) { r.nodes[0].stop() },
	"leader": func(r *trial) { r.leadingSealer().stop() },
}

func TestServiceComesBackWhileTheLoadLasts(t *testing.T) {
	t.Parallel()
	const graceEpochs, judgedEpochs = 30, 8
	for load, m := range map[string]mix{
		"plain": {plain: 60}, "transactions": {txns: 30}, "history": {kept: 30}, "mixed": {plain: 20, txns: 10, kept: 10, hot: 20},
	} {
		for name, trigger := range triggers {
			t.Run(load+"/"+name, func(t *testing.T) {
				r := &trial{storm: newStormOf(t, usualEpochs(apart)), mix: m}
				r.keepHistory("h/", 0)
				r.awaitKept("h/")
				r.run(3, 1)
				trigger(r)
				r.run(graceEpochs, 1)

				generations := r.generations()
				r.sentWrites, r.sentTxns = nil, nil
				r.run(judgedEpochs, 1)
				sent := len(r.sentWrites) + len(r.sentTxns)
				late := len(slices.DeleteFunc(r.sentWrites, func(w *write) bool { return w.answer.Epoch == w.ID.Epoch+1 })) +
					len(slices.DeleteFunc(r.sentTxns, func(x *txn) bool { return x.answer.Epoch == x.ID.Epoch+1 }))
				if late*100 > sent {
					t.Errorf("%d of %d requests missed their epoch", late, sent)
				}
				if moves := r.generations() - generations; moves > 0 {
					t.Errorf("shards changed primaries %d more times", moves)
				}
				for _, s := range r.current {
					if preferred := s.Members[0]; s.Primary != preferred && r.Find(preferred) != nil {
						t.Errorf("%v is kept from shard %d", preferred, s.Shard)
					}
				}
			})
		}
	}
}
