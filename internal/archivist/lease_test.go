package archivist

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

// outlastLeases lets the time pass for which every round so far has renewed a lease.
func (w *world) outlastLeases() { w.skipped.Add(int64(wire.ServingTime)) }

func (w *world) cut(off bool, peers ...wire.Peer) {
	w.edit(func(*wire.Archives) {
		for _, p := range peers {
			w.cutOff[p] = off
		}
	})
}

// missPurge returns a stopped archive that has missed a purge of the epochs before 6, and so have the deaf nodes.
// The sealer is dead.
func missPurge(t *testing.T, deaf ...wire.Peer) (*world, *member) {
	w, m := archived(t, 10)
	m.halt()
	for _, p := range deaf {
		w.Nodes[p.Number()-1].Deaf = true
	}
	w.purge(6)
	w.seal()
	w.SealersDown.Store(true)
	return w, m
}

func (m *member) checkPurged() {
	m.world.tb.Helper()
	if expired, kept := m.read(m.world.tb.Context(), 5), m.read(m.world.tb.Context(), 6); expired == nil || kept != nil {
		m.world.tb.Errorf("got %v for an expired epoch, and %v for the next", expired, kept)
	}
}

func TestAnArchiveThatMissedAPurgeServesNothingOfItWithoutSealers(t *testing.T) {
	w, m := missPurge(t)
	w.cut(true, 3)
	m.start().checkPurged()
}

func TestAnArchiveThatMissedAPurgeServesNothingOfItAlone(t *testing.T) {
	w, m := missPurge(t, 1)
	for _, unreached := range [][]wire.Peer{{2, 3}, {1, 2, 3}} {
		w.cut(true, unreached...)
		err := m.start().read(t.Context(), 5)
		if codeOf(err) != httpwire.Unavailable || !strings.Contains(err.Error(), wire.Names(unreached)) || m.Ready() == nil {
			t.Errorf("without %v: got %v, want a refusal that names them", unreached, err)
		}
		m.halt()
	}
	m.start()
	w.cut(false, 1, 2)
	w.eventually("it serves again", func() bool { return m.prove(6) == nil })
	m.checkPurged()
}

func TestAnArchiveThatIsCutOffWhileItRunsStopsServing(t *testing.T) {
	w, m := archived(t, 10)
	w.cut(true, wire.Sealer(1), 1, 2)
	w.eventually("a round has failed", func() bool { return len(*m.lease.silent.Load()) == 3 })
	m.proves(5, 5)
	w.outlastLeases()
	if err := m.prove(5); codeOf(err) != httpwire.Unavailable {
		t.Errorf("got %v after the lease", err)
	}
}

func TestDeadSealersAloneStopNoReads(t *testing.T) {
	w, m := archived(t, 10)
	w.SealersDown.Store(true)
	for _, restarts := range []bool{false, true} {
		if w.outlastLeases(); restarts {
			m.halt()
			m.start()
		}
		w.eventually("the keepers renew its lease", func() bool { return m.leaseRefusal() == nil })
		m.proves(0, 10)
	}
}

func TestALastSurvivorServesOnTheOperatorsWord(t *testing.T) {
	w, m := missPurge(t)
	w.cut(true, 1, 2, 3)
	m.lost = []wire.Peer{1}
	if m.start().prove(5) == nil {
		t.Error("it serves though most keepers may be alive")
	}
	m.halt()
	m.lost = []wire.Peer{1, 2}
	m.start().proves(0, 10)
	m.halt()
	w.cut(false, 3) // Whoever is left is heard all the same.
	m.start().checkPurged()
}

// Node 1 gives the true statement of before the purge, or a false one that would purge all.
func TestALyingKeeperNeitherHidesAPurgeNorStopsReads(t *testing.T) {
	for _, forges := range []bool{false, true} {
		w, m := missPurge(t, 1)
		w.setTamper(func(from wire.Peer, _, reply wire.Message) (wire.Message, error) {
			if stated, ok := reply.(*wire.Stated); ok && from == 1 && forges {
				stated.Statement[len(stated.Statement)/4]++
			}
			return reply, nil
		})
		m.start().checkPurged()
	}
}

// A lease needs nothing on the disk, since a restart ends it.
func TestADiskWhoseWritesHangStopsNoReads(t *testing.T) {
	w, m := archived(t, 10)
	m.halt()
	var hangs atomic.Bool
	mended := make(chan struct{})
	mend := sync.OnceFunc(func() { close(mended) })
	defer mend()
	m.fs = errorfs.Wrap(lockless{m.fs}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync && hangs.Load() {
			<-mended
		}
		return nil
	}))
	m.start()
	w.seal()
	m.keeps(0, 11)
	hangs.Store(true)
	for range 2 {
		w.seal()
		w.eventually("it has the newest statement", func() bool { return m.statements.Annexed().Epoch == w.epoch() })
		w.outlastLeases()
		w.eventually("its lease is renewed", func() bool { return m.leaseRefusal() == nil })
		m.proves(0, 10)
	}
	stored := func() bool { return m.storedStatement.Load().Epoch == w.epoch() }
	if stored() {
		t.Error("it would show retain a statement that is not on its disk")
	}
	mend()
	w.eventually("the statement is stored", stored)
}

// missChange returns a stopped archive whose disk names the keepers 1 to 3. They have since made way for 4 to 6, and those
// for 7 to 9. Then the epochs before 6 were purged, and the sealer died. In each former list one keeper has
// missed the change that ended it, and all have missed what came later.
func missChange(t *testing.T) (*world, *member) {
	w, m := archivedAmong(t, 10, readstest.Options{Nodes: 9})
	m.halt()
	for _, first := range []wire.Peer{1, 4} {
		former := w.Nodes[first-1:][:3]
		former[0].Deaf = true
		w.nameKeepers(first+3, first+4, first+5)
		w.seal()
		former[1].Deaf, former[2].Deaf = true, true
	}
	w.purge(6)
	w.seal()
	w.SealersDown.Store(true)
	return w, m
}

func TestAnArchiveFromAnOldBackupGetsNoLeaseFromFormerKeepers(t *testing.T) {
	w, m := missChange(t)
	w.cut(true, 3, 6)
	for _, unreached := range [][]wire.Peer{{4, 5, 7, 8, 9}, {7, 8, 9}, {8, 9}} {
		w.cut(true, unreached...)
		if err := m.start().read(t.Context(), 5); codeOf(err) != httpwire.Unavailable || !strings.Contains(err.Error(), unreached[0].String()) {
			t.Errorf("without %v: got %v, want a refusal that names them", unreached, err)
		}
		m.halt()
		w.cut(false, unreached...)
	}
}

// One keeper of each former list is enough to lead it on, within its first round.
func TestAnArchiveThatMissedChangesOfKeepersServesWithoutSealers(t *testing.T) {
	w, m := missChange(t)
	w.cut(true, 1, 2, 4, 5, 9)
	m.start().checkPurged()
	w.eventually("the statement is stored", func() bool { return m.storedStatement.Load().Epoch == w.epoch() })
	m.halt()
	w.cut(true, 3, 6)
	m.start().checkPurged()
}
