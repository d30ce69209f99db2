package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/testing/sim"
)

// This file sends as many sealers and keepers back at random as R14 allows: to old and empty disks, and as twins.
// The model fails a second root, and an amnesia fails a lost pin or revocation.

// An amnesia is one such run.
type amnesia struct {
	*cluster
	forgetful   []*process // the first sealersBack are sealers
	sealersBack int
	copies      map[*process][]*sim.Files // what each may go back to
	taken       []takenDisk

	revoked []wire.Revocation
	// These have the epoch by which each revocation was applied, and each epoch pinned.
	revokedBy []uint64
	pinnedBy  map[uint64]uint64
}

// A takenDisk is one that a sealer had when it went back.
type takenDisk struct {
	from  *process
	files *sim.Files
}

func TestSealersAndKeepersGoBackAtRandom(t *testing.T) {
	t.Parallel()
	// So many sealers and nodes go back. Only one of those nodes holds the shard.
	sizes := []struct{ sealers, nodes, sites, sealersBack, nodesBack int }{
		{3, 3, 0, 1, 1}, {3, 3, 0, 3, 0}, {3, 4, 0, 1, 1}, {3, 5, 0, 3, 0}, {3, 7, 0, 3, 1}, {5, 9, 3, 5, 1}, {3, 14, 0, 3, 2},
	}
	runs := []uint64{78, 1263} // These once lost old roots.
	for seed := *firstSeed; seed < *firstSeed+max(*seeds/3, uint64(len(sizes))); seed++ {
		runs = append(runs, seed)
	}
	for _, seed := range runs {
		size := sizes[seed%uint64(len(sizes))]
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			a := &amnesia{cluster: newCluster(t, seed, ofSize(size.sealers, size.nodes, size.sites))}
			a.copies, a.pinnedBy = map[*process][]*sim.Files{}, map[uint64]uint64{}
			a.forgetful = slices.Concat(a.sealers[:size.sealersBack], a.nodes[2:2+size.nodesBack])
			a.sealersBack = size.sealersBack
			a.run()
		})
	}
}

func (a *amnesia) run() {
	for _, p := range a.sealers {
		p.Stepped = func() {
			a.follow(p.sealer().State())
			a.checkAmendments(p)
		}
	}
	for _, p := range a.forgetful {
		a.copies[p] = []*sim.Files{sim.NewFiles(), p.Disk.Files.Clone()}
	}
	a.put(keyName(0))
	a.startWriting(a.interval / 2)
	a.startReading(a.interval)
	for range 16 {
		a.amend()
		a.fault()
		a.Run(a.UpTo(pick(a.cluster, []time.Duration{200 * time.Millisecond, 2 * time.Second, 6 * time.Second})))
		for _, p := range a.forgetful {
			if a.Chance(30) {
				a.copies[p] = append(a.copies[p], p.Disk.Files.Clone())
			}
		}
	}
	a.keepTwinsDisks()
	a.heal()
	a.bringBackTheLog()
	a.settle()
	a.t.Logf("%d epochs, %d revocations, %d pins, %d changes of keepers", a.epoch(), len(a.revoked), len(a.pinnedBy), a.committee().Version-1)
}

func (a *amnesia) amend() {
	if s := pick(a.cluster, a.sealers).sealer(); s != nil && a.Chance(20) {
		s.Amend(wire.Amendment{Pin: []uint64{a.epoch()}})
	} else if s != nil {
		s.Amend(wire.Amendment{Revoke: []wire.Hash{{1, byte(a.Rand.Uint32()), byte(a.Rand.Uint32())}}})
	}
}

// checkAmendments requires that what any sealer has shown is in every state of a later epoch.
func (a *amnesia) checkAmendments(p *process) {
	s := p.sealer().State()
	if s == nil {
		return
	}
	for i, r := range s.Revoked {
		if i == len(a.revoked) {
			a.revoked, a.revokedBy = append(a.revoked, r), append(a.revokedBy, s.Epoch)
		} else if r != a.revoked[i] {
			a.Failf("R14: %v has another revocation in place of number %d", p.ID, i)
		}
	}
	if next := len(s.Revoked); next < len(a.revoked) && a.revokedBy[next] < s.Epoch {
		a.Failf("R14: at epoch %d %v lacks a revocation of epoch %d", s.Epoch, p.ID, a.revokedBy[next])
	}
	for _, pin := range s.Pins {
		if _, seen := a.pinnedBy[pin]; !seen {
			a.pinnedBy[pin] = s.Epoch
		}
	}
	for pin, by := range a.pinnedBy {
		if by < s.Epoch && !slices.Contains(s.Pins, pin) {
			a.Failf("R14: at epoch %d %v lacks a pin that was made in epoch %d", s.Epoch, p.ID, by)
		}
	}
}

func (a *amnesia) fault() {
	c := a.cluster
	switch a.Rand.IntN(16) {
	case 12, 13, 14, 15:
		a.forgetTheLastEntries()
	case 0, 1:
		side := slices.DeleteFunc(a.all(), func(*process) bool { return a.Chance(60) })
		var ids []wire.Peer
		for _, p := range side {
			ids = append(ids, p.ID)
		}
		a.isolate(ids...)
	case 2, 3, 4:
		a.Blocked = nil
	case 5:
		crashEverything(c, nil)
	case 6, 7: // A keeper leaves for long enough to be exchanged.
		p := pick(c, a.nodes)
		if a.twin == nil || a.twin.ID != p.ID {
			p.stop()
			a.After(a.UpTo(15*time.Second), p.resume)
		}
	case 8, 9:
		for _, p := range a.forgetful {
			if a.Chance(50) {
				a.take(p)
				a.replaceDisk(p, pick(c, a.copies[p]).Clone())
			}
		}
	default:
		if p := pick(c, a.forgetful); a.twin == nil && !p.Down() {
			p.harmedAt = a.Now()
			a.startTwin(p)
		} else {
			a.keepTwinsDisks()
			a.endTwin()
		}
	}
}

// forgetTheLastEntries lets few keepers hear of some entries. Then all who may forget them do, and the
// sealers start again without some of those who remember.
func (a *amnesia) forgetTheLastEntries() {
	a.keepTwinsDisks()
	a.heal()
	a.bringBackTheLog()
	before := map[*process]*sim.Files{}
	for _, p := range a.forgetful {
		before[p] = p.Disk.Files.Clone()
	}
	var deaf, told []wire.Peer
	percent := pick(a.cluster, []int{30, 50, 100})
	for _, p := range a.all() {
		if before[p] == nil && a.Chance(percent) {
			deaf = append(deaf, p.ID)
		} else if before[p] == nil && a.Chance(80) {
			told = append(told, p.ID)
		}
	}
	a.isolate(deaf...)
	for range 3 {
		a.amend()
		a.Run(a.UpTo(a.interval))
	}
	for _, p := range a.all() {
		if p.CutPower(); slices.Contains(a.forgetful, p) {
			a.take(p)
			a.replaceDisk(p, before[p])
		}
	}
	a.isolate(told...)
	a.Run(resumeLimit / 2)
	a.Blocked = nil
	a.bringBackTheLog()
}

func (a *amnesia) take(p *process) {
	if p.ID.IsSealer() {
		a.taken = append(a.taken, takenDisk{a.process(p.ID), p.Disk.Files.Clone()})
	}
}

func (a *amnesia) keepTwinsDisks() {
	if a.twin != nil {
		a.take(a.twin)
		a.take(a.process(a.twin.ID))
	}
}

// bringBackTheLog does what the sealers ask for if most have gone back, and none is left with the marked log.
// If only a minority has, the others' disks are the newest, and it says so when they ask (R14).
func (a *amnesia) bringBackTheLog() {
	if a.sealersBack <= len(a.sealers)/2 {
		defer a.answerForEmptiedKeepers()()
	}
	for epoch := a.epoch(); !a.RunUntil(2*resumeLimit, func() bool { return a.epoch() > epoch+1 }); {
		if len(a.taken) == 0 || a.sealersBack <= len(a.sealers)/2 {
			a.t.Fatalf("at %v: sealing does not resume\n%s", a.Now(), a.describe())
		}
		last := a.taken[len(a.taken)-1]
		a.taken = a.taken[:len(a.taken)-1]
		a.replaceDisk(last.from, last.files)
	}
}
