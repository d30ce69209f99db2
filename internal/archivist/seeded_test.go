package archivist

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/internal/sys/bucket/buckettest"
)

// This file draws what happens to archives and their buckets. A seed fixes that, but not the order of goroutines, so a failure prints its requests.

const trialSteps = 12

// A drama is a trial, and what its seed has drawn so far.
type drama struct {
	*trial
	// home is where the operator means the backup to be.
	home *place
	// secrets have been written, deleted and purged.
	secrets  []string
	reshapes int
	// staysShort says that a short retention is never raised again, so that the backup must catch up while every epoch expires.
	staysShort bool
}

func TestWhatIsReportedAsBackedUpCanBeRecoveredWhole(t *testing.T) {
	door := newDoor(t)
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			d := &drama{trial: newTrial(t, seed), staysShort: seed%2 == 1}
			d.open()
			for range trialSteps {
				d.step()
				d.write()
				d.judge()
			}
			d.settle()
			d.recoversThrough(door, fmt.Sprint("seed", seed), d.home)
		})
	}
}

func (d *drama) oneIn(n int) bool { return d.random.IntN(n) == 0 }

func (d *drama) any() *subject { return d.archives[d.random.IntN(len(d.archives))] }

func (d *drama) running() []*subject {
	return slices.DeleteFunc(slices.Concat(d.archives, d.twins), func(s *subject) bool { return s.Archive == nil })
}

// open has one to four archives cover the keys. One may have a folder, or a slip in its bucket's name.
func (d *drama) open() {
	d.home = d.newPlace()
	bounds := [][]string{{"", ""}, {"", "o", ""}, {"", "i", ""}, {"", "h", "u", ""}}[d.random.IntN(4)]
	for i := range bounds[1:] {
		d.enlist(wire.KeyRange{Lo: []byte(bounds[i]), Hi: []byte(bounds[i+1])}, d.home)
	}
	if d.oneIn(3) {
		d.enlist(wire.KeyRange{}, d.home)
	}
	if s := d.any(); d.oneIn(6) {
		s.place = d.newPlace()
	} else if d.oneIn(5) {
		s.place = nil
		d.edit(func(all *wire.Archives) { all.Find(s.id).Backup.InBucket = false })
	}
	for _, s := range d.archives {
		d.launch(s)
	}
	d.write()
}

// write seals a few epochs, in which all keys change, or one range's, or none. It gives the archives a moment, which they need not use.
func (d *drama) write() {
	for range 1 + d.random.IntN(4) {
		switch d.random.IntN(4) {
		case 0:
			d.seal()
		case 1:
			d.sealNoise(2000)
		default:
			d.sealRandom(1)
		}
	}
	d.linger(time.Duration(d.random.IntN(3))*100*time.Millisecond, func(r *wire.ArchiveInfo) bool { return r.Backup.End > d.epoch() })
}

func (d *drama) linger(most time.Duration, enough func(*wire.ArchiveInfo) bool) {
	for until := time.Now().Add(most); time.Now().Before(until); time.Sleep(time.Millisecond) {
		if !slices.ContainsFunc(d.running(), func(s *subject) bool { return !enough(s.reported()) }) {
			return
		}
	}
}

func (d *drama) step() {
	steps := []struct {
		name   string
		weight int
		do     func()
	}{
		{"a restart", 3, func() { d.restart(d.any()) }},
		{"an outage", 2, func() { d.stop(d.any()) }},
		{"a lost disk", 3, d.loseDisk},
		{"a purge", 4, d.purgeSecret},
		{"a short retention", 1, d.shortenRetention},
		{"a split or a merge", 2, d.reshape},
		{"a closed window", 1, d.closeWindow},
		{"a revocation", 2, func() { d.locked(func() { d.revocations++ }) }},
		{"a replacement", 2, d.replace},
		{"a twin", 2, d.twin},
		{"a change of bucket", 1, d.setBucket},
		{"faults of the bucket", 4, d.afflict},
		{"a sealer that withholds", 2, d.withhold},
		{"lost objects", 2, d.spoil},
		{"a rehearsal", 2, func() { d.rehearse(d.home) }},
	}
	total := 0
	for _, s := range steps {
		total += s.weight
	}
	at := d.random.IntN(total)
	for _, s := range steps {
		if at -= s.weight; at < 0 {
			d.note("STEP at epoch %d: %s", d.epoch(), s.name)
			s.do()
			return
		}
	}
}

func (d *drama) stop(s *subject) {
	if d.note("%v stops", s.id); d.oneIn(2) {
		s.kill()
	}
	s.halt()
}

func (d *drama) restart(s *subject) {
	d.stop(s)
	d.launch(s)
}

func (d *drama) loseDisk() {
	s := d.any()
	d.stop(s)
	d.locked(func() { s.owes = nil })
	if s.fs = vfs.NewCrashableMem(); s.place != nil && d.oneIn(2) {
		listings := 1 + d.random.IntN(3)
		d.strike(s.place, func(r *http.Request) buckettest.Fault {
			if strings.HasSuffix(r.URL.Query().Get("prefix"), "/segments/") && !r.URL.Query().Has("start-after") && listings > 0 {
				listings--
				return buckettest.Empty
			}
			return nil
		})
	}
	d.launch(s)
}

func (d *drama) purgeSecret() {
	secret := fmt.Sprint("secret", len(d.secrets))
	key := string("ahou"[d.random.IntN(4)]) + secret
	d.seal(readstest.Put(key, noise(secret, 40)))
	d.seal(wire.Write{Key: []byte(key), Delete: true})
	first := d.epoch()
	d.write()
	d.locked(func() { d.firstDue = max(d.firstDue, first) })
	d.secrets = append(d.secrets, secret)
	d.edit(func(all *wire.Archives) {
		all.Shorter = append(slices.Clone(all.Shorter), wire.PastRetention{For: time.Duration(all.Epoch-first) * interval, Until: all.Epoch})
	})
	d.write()
}

func (d *drama) shortenRetention() {
	const epochs = 8
	var due uint64
	d.locked(func() { due, d.firstDue = d.firstDue, wire.NoEpoch })
	d.edit(func(all *wire.Archives) { all.Retention.For = epochs * interval })
	for range 3 {
		d.write()
	}
	if d.staysShort {
		return
	}
	d.write()
	d.edit(func(all *wire.Archives) {
		all.Shorter = append(slices.Clone(all.Shorter), wire.PastRetention{For: all.Retention.For, Until: all.Epoch})
		all.Retention.For = wire.DefaultRetention.For
	})
	d.locked(func() { d.firstDue = max(due, d.epoch()-min(d.epoch(), epochs)) })
}

func (d *drama) reshape() {
	all := []func(){
		func() { d.merge(1) }, func() { d.splitTo(1, "o", 2) }, func() { d.split(0, "b") }, func() { d.merge(2) }, func() { d.merge(1) },
	}
	if d.reshapes++; d.reshapes <= len(all) {
		all[d.reshapes-1]()
	}
}

// replace adds an archive, and removes the one whose keys it has. That one may not have handed its past on.
func (d *drama) replace() {
	old := d.any()
	d.launch(d.enlist(old.keys, d.home))
	d.write()
	d.endTwins()
	d.stop(old)
	d.archives = slices.DeleteFunc(d.archives, func(s *subject) bool { return s == old })
	d.edit(func(all *wire.Archives) {
		all.All = slices.DeleteFunc(all.All, func(a wire.ArchiveInfo) bool { return a.ID == old.id })
	})
}

// twin starts an archive a second time, from a copy of its disk or from an empty one, or ends one of each such pair.
func (d *drama) twin() {
	if len(d.twins) > 0 {
		d.endTwins()
		return
	}
	s := d.any()
	twin := &subject{member: &member{world: d.world, id: s.id, fs: vfs.NewCrashableMem(), dir: s.dir, memoryBytes: s.memoryBytes, volumeBytes: s.volumeBytes}, keys: s.keys, place: s.place}
	if d.oneIn(2) {
		twin.fs = s.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	}
	d.tb.Cleanup(twin.halt)
	d.twins = append(d.twins, twin)
	d.locked(func() { s.owes = nil })
	d.launch(twin)
	d.write()
}

func (d *drama) endTwins() {
	for _, twin := range d.twins {
		d.stop(twin)
	}
	d.twins = nil
}

// setBucket moves all archives to a new one. The old one may first fill up in the middle of a large epoch.
func (d *drama) setBucket() {
	d.endTwins()
	if d.oneIn(2) {
		d.strike(d.home, func(r *http.Request) buckettest.Fault {
			if strings.Contains(r.URL.Path, "/segments/") {
				return buckettest.Full
			}
			return nil
		})
		var puts, deletes []wire.Write
		for i := range 6 {
			key := fmt.Sprint("a-large", i)
			puts = append(puts, readstest.Put(key, strings.Repeat(noise(d.epoch(), 1000), 800)))
			deletes = append(deletes, wire.Write{Key: []byte(key), Delete: true})
		}
		d.seal(puts...)
		d.seal(deletes...)
		d.linger(2*time.Second, func(r *wire.ArchiveInfo) bool { return r.Next > d.epoch() && r.Backup.Trouble == wire.BucketRefuses })
	}
	d.home = d.newPlace()
	if d.oneIn(2) { // The newest volume gets there first.
		until, first := time.Now().Add(300*time.Millisecond), fmt.Sprintf("/%012d-", 0)
		d.strike(d.home, func(r *http.Request) buckettest.Fault {
			if r.Method != http.MethodPut || !strings.Contains(r.URL.Path, first) {
				return nil
			}
			return func(w http.ResponseWriter, r *http.Request, server http.Handler) {
				time.Sleep(min(100*time.Millisecond, time.Until(until)))
				server.ServeHTTP(w, r)
			}
		})
	}
	for _, s := range d.archives {
		d.move(s)
	}
}

func (d *drama) move(s *subject) {
	var has wire.EpochSet
	if s.Archive != nil {
		has = s.library.Complete(isSound)
	}
	s.halt()
	d.locked(func() { s.place, s.owes = d.home, has })
	d.note("%v is given %s", s.id, d.home.name)
	d.launch(s)
}

func (d *drama) strike(p *place, strike func(*http.Request) buckettest.Fault) {
	d.locked(func() { p.strike = strike })
}

// afflict has a share of the requests fail in any way, or all in one, or none.
func (d *drama) afflict() {
	some := []buckettest.Fault{
		buckettest.Cut, buckettest.Drip, buckettest.Throttle, buckettest.Empty, buckettest.Deny, buckettest.LoseReply, buckettest.FlipBit, buckettest.Down,
	}
	random, oneIn := rand.New(rand.NewPCG(d.random.Uint64(), 0)), 3+d.random.IntN(20)
	switch d.random.IntN(5) {
	case 0:
		some, oneIn = []buckettest.Fault{buckettest.Down, buckettest.Full, buckettest.Empty}[d.random.IntN(3):][:1], 1
	case 1:
		d.strike(d.home, nil)
		return
	}
	d.strike(d.home, func(*http.Request) buckettest.Fault {
		if random.IntN(oneIn) > 0 {
			return nil
		}
		return some[random.IntN(len(some))]
	})
}

// withhold has the sealer stop giving its charter or its roots, or go on. It may then seal more than a charter will do for.
func (d *drama) withhold() {
	if d.oneIn(2) {
		d.locked(func() { d.noRoots = !d.noRoots })
	} else if d.locked(func() { d.noCharter = !d.noCharter }); d.noCharter && d.oneIn(2) {
		for range 95 {
			d.seal()
		}
		d.linger(2*time.Second, func(r *wire.ArchiveInfo) bool { return r.Next > d.epoch() })
	}
}

// spoil takes objects from the bucket. If it takes all, the archives must notice by themselves, and otherwise at their next scrub.
func (d *drama) spoil() {
	d.mend()
	p, store := d.home, d.home.Store(d.tb, "")
	d.locked(func() { p.spoilt, p.claim = true, claim{} })
	all, takesAll := p.Objects(), d.oneIn(3)
	names := slices.Sorted(maps.Keys(all))
	if !takesAll {
		kind := []string{"/segments/", "/segments/", "/segments/", "/key/", "/registry/", "/roots/"}[d.random.IntN(6)]
		names = namesWith(all, kind)
		at := int(d.random.Float64() * float64(len(names)))
		names = names[at:min(at+1, len(names))]
	}
	how := d.random.IntN(3)
	for _, name := range names {
		switch {
		case takesAll || how == 0:
			d.must(store.Delete(d.tb.Context(), name))
		case how == 1:
			d.must(store.Put(d.tb.Context(), name, bytes.NewReader(flipAt(50)(bytes.Clone(all[name])))))
		default:
			p.Spoil(name)
			d.must(store.Put(d.tb.Context(), name, bytes.NewReader([]byte("unreadable")))) // So it is in a copy, too.
		}
	}
	d.note("%d objects are spoilt in way %d, up to %s", len(names), how, shortName(strings.Join(names[max(0, len(names)-1):], "")))
	if d.write(); !takesAll {
		for _, s := range d.archives {
			s.scrubsNow()
		}
	}
	d.catchesUp()
	d.locked(func() { p.spoilt = false })
}

// scrubsNow does what each hour brings.
func (m *member) scrubsNow() {
	for _, v := range m.library.All() {
		_ = m.scrubObjects(m.world.tb.Context(), v, true) // The volume may have been deleted.
	}
	m.shelf.Doubt()
	m.recheck()
}

// mend ends all faults, and does what an operator must. The backup must then catch up.
func (d *drama) mend() {
	d.note("all faults end")
	d.endTwins()
	d.locked(func() { d.noCharter, d.noRoots, d.home.strike = false, false, nil })
	for _, s := range d.archives {
		if s.place != d.home {
			d.move(s)
		} else if s.Archive == nil {
			d.launch(s)
		}
	}
	d.catchesUp()
}

// catchesUp returns once the bucket has a new epoch whole, and every archive has reported that, and no trouble.
func (d *drama) catchesUp() {
	d.tb.Helper()
	d.seal()
	want := claim{d.epoch() + 1, d.revocations}
	d.sealsUntil("the backup has caught up", func() bool {
		return !slices.ContainsFunc(d.archives, func(s *subject) bool {
			b := s.reported().Backup
			return b.End < want.end || b.Trouble != 0
		}) && d.model.bearsOut(d.model.look(d.home.Objects()), want)
	})
}

// sealsUntil seals slowly, since some work goes by the epochs.
func (d *drama) sealsUntil(what string, holds func() bool) {
	d.tb.Helper()
	sealedAt, pause := time.Now(), 50*time.Millisecond
	d.eventually(what, func() bool {
		if time.Sleep(5 * time.Millisecond); time.Since(sealedAt) > pause {
			d.seal()
			sealedAt, pause = time.Now(), pause+pause/16
		}
		d.judge()
		return holds()
	})
}

func (d *drama) settle() {
	d.mend()
	d.sealsUntil("the purged values have gone", func() bool {
		all := d.home.Objects()
		return !slices.ContainsFunc(d.secrets, func(secret string) bool { return hasNoise(all, secret) })
	})
	// No epoch may wait for the next, in whichever range it has changed nothing.
	d.sealNoise(40)
	d.eventually("the last epoch is backed up", func() bool {
		return !slices.ContainsFunc(d.archives, func(s *subject) bool { return s.reported().Backup.End <= d.epoch() })
	})
	d.judge()
	for _, s := range d.archives {
		s.halt()
	}
}
