package archivist

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/internal/sys/bucket/buckettest"
)

// This file watches archives that back up to buckets through the real client, and copies a bucket after each report and each deletion.

// A trial is such a world.
type trial struct {
	*world
	model  *model
	places []*place
	// pausesLonger slows the retries of the buckets' clients. Each pace finds bugs that the other does not.
	pausesLonger bool
	// archives are the listed ones, and twins are second processes of those.
	archives, twins []*subject

	mu      sync.Mutex
	journal []string
	// doubted has the first few copies that the model has not passed, and broken what has failed for certain.
	doubted []exhibit
	broken  []string
	// revocations is the sealers' count, which hashes has for each charter.
	revocations int
	hashes      map[wire.Hash]int
	// The sealers withhold these.
	noCharter, noRoots bool
	// firstDue is the first epoch that no retention has let expire.
	firstDue uint64
}

// A place is one bucket.
type place struct {
	*buckettest.Server
	name string

	// These need the trial's mutex.
	claim claim
	// past has the epochs of which it has had every key.
	past wire.EpochSet
	// spoilt says that objects have been taken from it, which excuses all until they are back.
	spoilt bool
	// strike, unless nil, returns the fault for a request, or nil.
	strike func(*http.Request) buckettest.Fault
}

// A subject is an archive's process.
type subject struct {
	*member
	keys wire.KeyRange
	// place is nil for a folder.
	place *place
	// owes has the epochs that it had at its last set-bucket. It needs the trial's mutex.
	owes wire.EpochSet
}

type exhibit struct {
	when    string
	claim   claim
	objects map[string][]byte
}

func newTrial(t *testing.T, seed uint64) *trial {
	tr := &trial{world: newWorld(t, readstest.Options{Nodes: 3, PageRecords: 4, Starts: []string{"", "h", "o", "u"}, Window: 2000}), hashes: map[wire.Hash]int{}}
	tr.random = rand.New(rand.NewPCG(seed, 1))
	tr.model = &model{
		slices: tr.options.Shape.Shards(), ranges: map[string]wire.KeyRange{}, parts: map[string]bool{}, needs: map[string][]string{}, sound: map[*byte]bool{},
	}
	tr.setTamper(tr.standIn)
	tr.patience *= 3
	tr.pausesLonger = seed%3 == 1
	t.Cleanup(func() {
		if tr.mu.Lock(); t.Failed() {
			t.Logf("what happened:\n%s", strings.Join(tr.journal, "\n"))
			for _, p := range tr.places {
				t.Logf("%s has:\n%s", p.name, outline(p.Objects()))
			}
		}
		tr.mu.Unlock()
	})
	return tr
}

func (tr *trial) locked(do func()) {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	do()
}

func (tr *trial) note(format string, args ...any) {
	tr.locked(func() { tr.noteLocked(format, args...) })
}

func (tr *trial) noteLocked(format string, args ...any) {
	tr.journal = append(tr.journal, fmt.Sprintf("%6d ms: ", time.Since(began).Milliseconds())+fmt.Sprintf(format, args...))
}

// standIn gives the sealer a charter that a recovery takes, and lets it withhold that or its roots.
func (tr *trial) standIn(_ wire.Peer, request, reply wire.Message) (wire.Message, error) {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	switch r := request.(type) {
	case *wire.RootsRequest:
		if tr.noRoots {
			return nil, errDown
		}
	case *wire.CharterRequest:
		sealer := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		charter := &wire.Charter{
			RegistryKey: tr.Key.Bytes(), OpeningKey: committest.New(tr.tb, tr.options.Shape).Folder.Manifest().Hash(), EpochInterval: interval,
			Revoked: make([]wire.Revocation, tr.revocations), RecoveryKeys: []ed25519.PublicKey{ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize)).Public().(ed25519.PublicKey)},
		}
		signed := &wire.SignedCharter{Epoch: r.Epoch, Text: codec.Append(nil, charter)}
		if tr.noCharter {
			return nil, errDown
		} else if sha256.Sum256(signed.Text) == r.Have {
			return new(wire.SignedCharter), nil
		}
		tr.hashes[sha256.Sum256(signed.Text)] = tr.revocations
		tr.model.mu.Lock()
		defer tr.model.mu.Unlock()
		for len(tr.model.charters) <= tr.revocations {
			tr.model.charters = append(tr.model.charters, []byte("none was asked for"))
		}
		tr.model.charters[tr.revocations] = signed.Text
		return signed, signed.Sign(charter, sealer)
	}
	return reply, nil
}

func (tr *trial) newPlace() *place {
	p := &place{Server: buckettest.InMemory(tr.tb), name: fmt.Sprint("bucket ", len(tr.places))}
	tr.places = append(tr.places, p)
	p.Inject(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		var fault buckettest.Fault
		tr.locked(func() {
			if p.strike != nil {
				fault = p.strike(r)
			}
		})
		watched := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { tr.serve(p, w, r, server) })
		if fault != nil {
			fault(w, r, watched)
		} else {
			watched(w, r)
		}
	})
	return p
}

// serve looks at a place after each deletion.
func (tr *trial) serve(p *place, w http.ResponseWriter, r *http.Request, server http.Handler) {
	if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/parts/") {
		tr.model.notePart(r.URL.Path)
	}
	if r.Method != http.MethodDelete {
		if server.ServeHTTP(w, r); r.Method == http.MethodPut && !strings.Contains(r.URL.Path, "/key/") {
			tr.note("%s: put %s", p.name, shortName(r.URL.Path))
		}
		return
	}
	tr.mu.Lock()
	defer tr.mu.Unlock()
	tr.inspect(p, "before a deletion")
	server.ServeHTTP(w, r)
	tr.noteLocked("%s: delete %s", p.name, shortName(r.URL.Path))
	tr.inspect(p, "after the deletion of "+shortName(r.URL.Path))
}

// inspect needs the mutex.
func (tr *trial) inspect(p *place, when string) picture {
	all := p.Objects()
	seen := tr.model.look(all)
	past, lost := tr.model.records(seen, wire.KeyRange{}), p.past
	if p.past = past; p.spoilt {
		return seen
	} else if lost = lost.Within(wire.Epochs{First: tr.firstDue, End: wire.NoEpoch}).Without(past); len(lost) > 0 {
		tr.broken = append(tr.broken, fmt.Sprintf("%s, %s no longer has the due epochs %v", when, p.name, lost))
	}
	if !tr.model.bearsOut(seen, p.claim) && len(tr.doubted) < 3 {
		tr.noteLocked("%s is doubted", p.name)
		tr.doubted = append(tr.doubted, exhibit{when + ", " + p.name, p.claim, all})
	}
	return seen
}

// launch starts a process, and takes its reports for claims if all keys have an archive with a bucket.
func (tr *trial) launch(s *subject) {
	d, p := tr.listed(), s.place
	self := d.Find(s.id)
	coversAll := p != nil && !slices.ContainsFunc(d.Pieces(wire.KeyRange{}), func(keys wire.KeyRange) bool {
		return !slices.ContainsFunc(d.All, func(a wire.ArchiveInfo) bool { return a.Keys.Has(keys.Lo) && (a.Backup.InBucket || a.ID == s.id) })
	})
	last := self.Backup
	if s.bucket = nil; p != nil {
		client := p.Client(tr.tb, "")
		if s.bucket = client; tr.pausesLonger {
			client.Silence = time.Second
		}
	}
	s.reports = func(r *wire.ArchiveReport) {
		tr.mu.Lock()
		defer tr.mu.Unlock()
		b, before := r.Backup, last
		if b.Age, before.Age = 0, 0; b == before && b.Trouble != 0 || !coversAll {
			return
		} else if last = b; b != before {
			tr.noteLocked("%v reports the end %d, trouble %q, %d revocations, and keeps %v", s.id, b.End, b.Trouble, tr.hashes[b.Charter], r.Kept)
		}
		// A process that has yet to survey repeats the last one's report, and says that it is unfinished.
		if b.End == 0 || p.spoilt || b.Charter == (wire.Hash{}) && b.Trouble != 0 {
			return
		}
		p.claim = claim{max(p.claim.end, b.End), max(p.claim.revocations, tr.hashes[b.Charter])}
		seen := tr.inspect(p, fmt.Sprint("after a report of ", s.id))
		owedEnd := b.End
		if tr.model.othersMayGive(seen, s, d) { // The newest epochs of this one may then still be on their way.
			owedEnd -= min(owedEnd, lagBeats)
		}
		if unsent := s.owes.Within(wire.Epochs{First: tr.firstDue, End: owedEnd}).Without(tr.model.records(seen, s.keys)); b.Trouble == 0 && len(unsent) > 0 {
			tr.broken = append(tr.broken, fmt.Sprintf("%v reports no trouble, and %s lacks its epochs %v", s.id, p.name, unsent))
		}
	}
	s.start()
}

// enlist adds an archive, and starts it.
func (tr *trial) enlist(keys wire.KeyRange, p *place) *subject {
	s := &subject{member: tr.join(keys), keys: keys, place: p}
	s.fs, s.volumeBytes = vfs.NewCrashableMem(), []int64{0, 20_000, 60_000}[tr.random.IntN(3)]
	tr.edit(func(d *wire.Archives) { d.Find(s.id).Backup.InBucket = p != nil })
	tr.model.mu.Lock()
	tr.model.ranges[s.id.String()] = keys
	tr.model.mu.Unlock()
	tr.archives = append(tr.archives, s)
	tr.note("%v joins, with the keys %q", s.id, keys)
	return s
}

// judge has a real recovery look at the copies that the model doubts.
func (tr *trial) judge() {
	tr.tb.Helper()
	var doubted []exhibit
	var broken []string
	tr.locked(func() { doubted, broken, tr.doubted = tr.doubted, tr.broken, nil })
	for _, e := range doubted {
		if err := tr.recovers(tr.tb.Context(), tr.folderOf(e.objects), e.claim); err != nil {
			tr.tb.Fatalf("%s does not give what was reported, %+v: %v\nIt had:\n%s", e.when, e.claim, err, outline(e.objects))
		}
	}
	if len(broken) > 0 {
		tr.tb.Fatal(broken[0])
	}
}

// rehearse is judge, and a recovery from a place as it is.
func (tr *trial) rehearse(p *place) {
	tr.tb.Helper()
	tr.locked(func() {
		if !p.spoilt && p.claim.end > 0 {
			tr.doubted = append(tr.doubted, exhibit{"in a rehearsal, " + p.name, p.claim, p.Objects()})
		}
	})
	tr.judge()
}

// A door is the one address at which commands find every trial's buckets, since they take that from the environment.
type door struct {
	*buckettest.Server
	targets sync.Map // by the name of a bucket
}

func newDoor(t *testing.T) *door {
	d := &door{Server: buckettest.InMemory(t)}
	for _, variable := range d.Environment() {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
	d.Inject(func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		target, _ := d.targets.Load(strings.Split(r.URL.Path, "/")[1])
		target.(http.Handler).ServeHTTP(w, r)
	})
	return d
}

// recoversThrough has a command recover from a copy of a place, of whose replies some are cut, empty or throttled.
func (tr *trial) recoversThrough(d *door, name string, p *place) {
	tr.tb.Helper()
	var c claim
	tr.locked(func() { c = p.claim })
	target, err := url.Parse(p.Clone(tr.tb).Place("").Endpoint)
	tr.must(err)
	faults := map[int]buckettest.Fault{}
	for _, fault := range []buckettest.Fault{buckettest.Cut, buckettest.Throttle, emptyListing, emptyListing} {
		faults[tr.random.IntN(40)] = fault
	}
	proxy, requests := httputil.NewSingleHostReverseProxy(target), 0
	d.targets.Store(name, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var fault buckettest.Fault
		if tr.locked(func() { fault, requests = faults[requests], requests+1 }); fault != nil {
			fault(w, r, proxy)
		} else {
			proxy.ServeHTTP(w, r)
		}
	}))
	if err := tr.recovers(tr.tb.Context(), "s3://"+name, c); err != nil {
		tr.tb.Fatalf("with faults at the requests %v, %s does not give what was reported, %+v: %v", slices.Sorted(maps.Keys(faults)), p.name, c, err)
	}
}

func emptyListing(w http.ResponseWriter, r *http.Request, server http.Handler) {
	if r.URL.Query().Has("list-type") {
		buckettest.Empty(w, r, server)
	} else {
		server.ServeHTTP(w, r)
	}
}
