package archivist

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/internal/sys/bucket"
	"github.com/shardroot/shardroot/verify"
)

// interval is what the archives take for the epoch interval, and by how much each root is dated after the last.
const interval = 4 * time.Millisecond

var began = time.Now()

var logLevel = slog.LevelError

func init() { flag.TextVar(&logLevel, "log", logLevel, "the least `level` of the archives' logs") }

// A world is real nodes' read paths and stores, under a stand-in for the sealers, and real archives.
type world struct {
	*readstest.Cluster
	tb      testing.TB
	options readstest.Options
	random  *rand.Rand
	// patience is the limit of eventually.
	patience time.Duration
	// states has the records of each epoch.
	states []map[string]string

	mu        sync.Mutex
	directory wire.Archives
	members   map[wire.Peer]*member
	// cutOff has the peers that answer nobody, and skipped is added to every archive's uptime.
	cutOff  map[wire.Peer]bool
	skipped atomic.Int64
	// tamper, unless nil, returns what an archive gets in place of a reply.
	tamper func(from wire.Peer, request, reply wire.Message) (wire.Message, error)
}

// A member is one archive, which may be stopped.
type member struct {
	*Archive
	world        *world
	id           wire.Peer
	fs           vfs.FS
	dir          string
	bucket       bucket.Store
	leftBuckets  []bucket.Store
	volumeBytes  int64
	weighedBytes int64
	memoryBytes  int64
	lost         []wire.Peer
	located      sync.Map // the peers whose addresses it has learned since its start
	serving      sync.RWMutex
	stop         func()
	// reports, unless nil, is shown each report before the sealer is.
	reports func(*wire.ArchiveReport)
}

func newWorld(tb testing.TB, o readstest.Options) *world {
	if o.Shape.Top == nil {
		o.Shape = committest.Small()
	}
	w := &world{
		Cluster: readstest.New(tb, o), tb: tb, options: o, patience: time.Minute, random: rand.New(rand.NewPCG(1, 2)), states: []map[string]string{{}},
		directory: wire.Archives{EpochInterval: interval, Retention: wire.DefaultRetention}, members: map[wire.Peer]*member{},
	}
	w.RootTime, w.cutOff = time.Now(), map[wire.Peer]bool{}
	w.nameKeepers([]wire.Peer{1, 2, 3}[:min(3, len(w.Nodes))]...)
	return w
}

// nameKeepers changes the lessors, from the next epoch on.
func (w *world) nameKeepers(keepers ...wire.Peer) {
	roll := wire.Roll{Lessors: wire.Lessors{Since: w.epoch() + 1, Peers: append([]wire.Peer{wire.Sealer(1)}, keepers...)}}
	for _, p := range keepers {
		roll.Keepers = append(roll.Keepers, wire.PeerInfo{ID: p, Addr: p.String() + ".invalid:1"})
	}
	w.Lessors = codec.Append(nil, &roll)
}

// archived returns a world whose first epochs only one running archive has.
func archived(tb testing.TB, epochs int) (*world, *member) {
	return archivedAmong(tb, epochs, readstest.Options{})
}

func archivedAmong(tb testing.TB, epochs int, o readstest.Options) (*world, *member) {
	w := newWorld(tb, o)
	m := w.join(wire.KeyRange{}).start()
	w.sealRandom(epochs)
	m.keeps(0, w.epoch())
	w.eventually("it has stored the newest statement", func() bool { return m.reported().StoredStatement >= w.epoch() })
	w.closeWindow()
	return w, m
}

func (w *world) must(err error) {
	if err != nil {
		w.tb.Helper()
		w.tb.Fatal(err)
	}
}

func (w *world) edit(change func(d *wire.Archives)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.directory.All = slices.Clone(w.directory.All)
	change(&w.directory)
}

func (w *world) setTamper(tamper func(from wire.Peer, request, reply wire.Message) (wire.Message, error)) {
	w.edit(func(*wire.Archives) { w.tamper = tamper })
}

func (w *world) listed() *wire.Archives {
	w.mu.Lock()
	defer w.mu.Unlock()
	return new(w.directory)
}

func (w *world) epoch() uint64 { return uint64(len(w.states) - 1) }

// closeWindow leaves only the newest epoch to the sealers and nodes.
func (w *world) closeWindow() { w.edit(func(d *wire.Archives) { d.WindowStart = d.Epoch }) }

func (w *world) record(sealed func(), writes []wire.Write) {
	state := maps.Clone(w.states[w.epoch()])
	for _, write := range writes {
		if state[string(write.Key)] = string(write.Value); write.Delete {
			delete(state, string(write.Key))
		}
	}
	w.RootTime, w.Archives = w.RootTime.Add(interval), w.listed()
	sealed()
	w.states = append(w.states, state)
	w.edit(func(d *wire.Archives) { d.Epoch = w.epoch() })
}

func (w *world) seal(writes ...wire.Write) { w.record(func() { w.Seal(writes...) }, writes) }

func (w *world) split(shard uint32, at string) { w.record(func() { w.Split(shard, at) }, nil) }

// randomKey makes keys that are each other's prefixes, and that have the bytes which rows escape.
func (w *world) randomKey() []byte {
	key := []byte{"ahou"[w.random.IntN(4)] + byte(w.random.IntN(3))}
	for range w.random.IntN(4) {
		key = append(key, "\x00\x01\xff"[w.random.IntN(3)])
	}
	return key
}

// sealRandom seals so many epochs, of which some are idle.
func (w *world) sealRandom(epochs int) {
	for range epochs {
		writes := map[string]wire.Write{}
		for range w.random.IntN(4) * w.random.IntN(12) {
			write := wire.Write{Key: w.randomKey(), Delete: w.random.IntN(4) == 0}
			if !write.Delete {
				write.Value = bytes.Repeat([]byte{byte(w.random.Uint32())}, []int{0, 1, 40, 512, 513, 3000}[w.random.IntN(6)])
			}
			writes[string(write.Key)] = write
		}
		w.seal(slices.Collect(maps.Values(writes))...)
	}
}

// join adds an archive, and does not start it.
func (w *world) join(keys wire.KeyRange) *member {
	m := &member{world: w, fs: vfs.NewMem(), dir: "volumes", memoryBytes: 32 << 20}
	w.edit(func(d *wire.Archives) {
		m.id = wire.Archive(len(w.members) + 1)
		w.members[m.id] = m
		d.All = append(d.All, wire.ArchiveInfo{
			PeerInfo: wire.PeerInfo{ID: m.id, URL: "http://" + m.id.String() + ".invalid"}, Keys: keys, Joined: d.WindowStart,
			ArchiveReport: wire.ArchiveReport{Seen: d.Epoch, Next: d.WindowStart},
		})
	})
	w.tb.Cleanup(m.halt)
	return m
}

func (m *member) objectsDir() string { return m.fs.PathJoin(m.fs.PathDir(m.dir), "objects") }

// open gives the archive a lease, since it does not run and cannot get one.
func (m *member) open() *member {
	m.openUnleased().lease.until.Store(math.MaxInt64)
	return m
}

func (m *member) openUnleased() *member {
	w, settings := m.world, m.world.Settings
	settings.EpochInterval = interval
	disk := m.fs
	if _, mayBeKilled := disk.(*vfs.MemFS); mayBeKilled {
		disk = lockless{disk}
	}
	m.located.Clear()
	a, err := Open(Config{
		Self: m.id, Settings: settings, Keys: committest.New(w.tb, w.options.Shape).Folder, FS: disk, Dir: m.dir, ObjectsDir: m.objectsDir(), Bucket: m.bucket, VolumeBytes: m.volumeBytes, WeighedBytes: m.weighedBytes,
		LeftBuckets: m.leftBuckets, MemoryBytes: m.memoryBytes, Cores: 2, Files: 256, Log: slog.New(slog.NewTextHandler(w.tb.Output(), &slog.HandlerOptions{Level: logLevel})),
		Call: func(to wire.Peer, request wire.Message) (wire.Message, error) {
			_, asksStatement := request.(*wire.StatementRequest)
			if _, located := m.located.Load(to); asksStatement && !located && !to.IsSealer() {
				return nil, errors.New("its address is unknown")
			}
			if r, ok := request.(*wire.ArchiveReport); ok && m.reports != nil {
				m.reports(r)
			}
			return w.call(m.id, to, request)
		},
		Learn: func(peers []wire.PeerInfo) {
			for _, p := range peers {
				if p.Addr != "" {
					m.located.Store(p.ID, true)
				}
			}
		},
		Sealers: func() []wire.PeerInfo { return []wire.PeerInfo{{ID: wire.Sealer(1)}} },
		Lost:    m.lost, Uptime: func() time.Duration { return time.Since(began) + time.Duration(w.skipped.Load()) },
		Fits: func(int) error { return nil },
		Fail: func(err error) { panic(err) },
	})
	w.must(err)
	m.serving.Lock()
	defer m.serving.Unlock()
	m.Archive, m.stop = a, func() {}
	return m
}

func (m *member) start() *member {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	a := m.openUnleased().Archive
	running.Go(func() { a.Run(ctx) })
	m.stop = func() {
		cancel()
		running.Wait()
	}
	<-a.lease.tried.Done()
	return m
}

func (m *member) halt() {
	if m.Archive == nil {
		return
	}
	m.stop()
	m.serving.Lock()
	defer m.serving.Unlock()
	m.world.must(m.Close())
	m.Archive = nil
}

func (m *member) reported() *wire.ArchiveInfo { return m.world.listed().Find(m.id) }

// eventually waits for something to hold. Its limit only turns a hang into a failure.
func (w *world) eventually(what string, holds func() bool) {
	w.tb.Helper()
	for deadline := time.Now().Add(w.patience); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			for _, a := range w.listed().All {
				w.tb.Logf("%v: %+v", a.ID, a.ArchiveReport)
			}
			w.tb.Fatalf("at epoch %d, still waiting until %s", w.epoch(), what)
		}
	}
}

// keeps waits until m has reported exactly some epochs as complete. Each pair is a first and a last.
func (m *member) keeps(pairs ...uint64) {
	m.world.tb.Helper()
	var want wire.EpochSet
	for pair := range slices.Chunk(pairs, 2) {
		want = append(want, wire.Epochs{First: pair[0], End: pair[1] + 1})
	}
	m.world.eventually(fmt.Sprint(m.id, " keeps ", want), func() bool { return slices.Equal(m.reported().Complete(), want) })
}

// call passes each message through its encoding.
func (w *world) call(from, to wire.Peer, request wire.Message) (wire.Message, error) {
	request, err := wire.Decode(wire.Append(nil, request))
	if err != nil {
		panic(err)
	}
	reply, err := w.answer(from, to, request)
	if err != nil {
		return nil, err
	}
	if reply, err = wire.Decode(wire.Append(nil, reply)); err != nil {
		panic(err)
	}
	w.mu.Lock()
	tamper := w.tamper
	w.mu.Unlock()
	if deltas, ok := reply.(*wire.Deltas); ok && tamper != nil {
		for i := range deltas.All {
			deltas.All[i] = tamperWithDelta(tamper, to, request.(*wire.DeltasRequest).Pulls[i], deltas.All[i])
		}
	}
	if tamper != nil {
		return tamper(to, request, reply)
	}
	return reply, nil
}

// tamperWithDelta does to a delta what would be done to the two replies that it stands for.
func tamperWithDelta(tamper func(wire.Peer, wire.Message, wire.Message) (wire.Message, error), node wire.Peer, pull wire.Pull, d wire.Delta) (none wire.Delta) {
	asked := &wire.RecordsRequest{Pull: pull}
	for _, e := range d.Edits {
		if !e.Digest.IsZero() {
			asked.Ranges = append(asked.Ranges, wire.KeyRange{Lo: slices.Clone(e.Lo), Hi: slices.Concat(e.Lo, []byte{0xff})})
		}
	}
	if len(asked.Ranges) == 0 {
		return d
	}
	edits, err := wire.As[*wire.PageEdits](tamper(node, &wire.PagesRequest{Pull: pull}, &wire.PageEdits{Pages: d.Edits}))
	if err != nil {
		return none
	}
	records, err := wire.As[*wire.Records](tamper(node, asked, &wire.Records{Written: d.Written}))
	if err != nil {
		return none
	}
	return wire.Delta{Edits: edits.Pages, Written: records.Written}
}

var errDown = errors.New("it is down")

func (w *world) answer(from, to wire.Peer, request wire.Message) (wire.Message, error) {
	w.mu.Lock()
	cutOff := w.cutOff[to]
	w.mu.Unlock()
	switch r, asksStatement := request.(*wire.StatementRequest); {
	case cutOff:
		return nil, errDown
	case to.IsArchive():
		w.mu.Lock()
		m := w.members[to]
		w.mu.Unlock()
		m.serving.RLock()
		defer m.serving.RUnlock()
		if m.Archive == nil {
			return nil, errDown
		}
		answer := m.Answer
		if !from.IsArchive() && !from.IsSealer() {
			answer = m.AnswerNode
		}
		reply, err := answer(request)
		if _, ok := errors.AsType[*wire.Failure](err); err != nil && !ok {
			err = wire.Failf(wire.Unavailable, "%v", err)
		}
		return reply, err
	case !to.IsSealer() && asksStatement:
		return w.Nodes[to.Number()-1].Statements.Answer(r)
	case !to.IsSealer():
		return w.Nodes[to.Number()-1].Reads.Pull(request)
	case w.SealersDown.Load():
		return nil, errDown
	}
	switch r := request.(type) {
	case *wire.ArchiveReport:
		w.edit(func(d *wire.Archives) { d.Find(from).ArchiveReport = *r })
		return w.listed(), nil
	case *wire.CharterRequest:
		signed := &wire.SignedCharter{Epoch: r.Epoch, Text: codec.Append(nil, &wire.Charter{RegistryKey: w.Key.Bytes(), Retention: w.listed().Retention})}
		if sha256.Sum256(signed.Text) == r.Have {
			return new(wire.SignedCharter), nil
		}
		signed.Signatures = []wire.Signature{{Bytes: [64]byte(ed25519.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), signed.Message(w.Key)))}}
		return signed, nil
	case *wire.RootsRequest:
		reply := new(wire.RootsReply)
		for epoch, last := r.From, w.listed().Epoch; epoch <= last && epoch < r.From+r.Count; epoch++ {
			signed := w.RootUnder(epoch, epoch)
			root := wire.LoggedRoot{Root: wire.Hash(signed.Root), UnixMilli: signed.Time.UnixMilli(), Signatures: []wire.Signature{wire.Signature(signed.Signatures[0])}}
			reply.Roots = append(reply.Roots, wire.StoredRoot{LoggedRoot: root, HasHeader: true})
		}
		return reply, nil
	case *wire.ArchivesRequest:
		return w.listed(), nil
	case *wire.CutsRequest:
		if d := w.listed(); r.Epoch < d.WindowStart {
			return nil, wire.Failf(wire.TooOld, "too old")
		} else if r.Epoch > d.Epoch {
			return nil, wire.Failf(wire.TooNew, "too new")
		}
		all, err := wire.As[*wire.EpochReply](w.Ask(&wire.EpochRequest{Epoch: r.Epoch, All: true}))
		if err != nil {
			return nil, err
		}
		shards := slices.DeleteFunc(all.Shards, func(s wire.SealedShard) bool { return !r.Keys.Overlaps(s.Lo, s.Hi) })
		reply := &wire.Cuts{SignedRoot: all.SignedRoot, Shards: shards}
		for i := range w.Nodes {
			reply.Peers = append(reply.Peers, wire.PeerInfo{ID: wire.Peer(i + 1)})
		}
		return reply, nil
	}
	return w.Ask(request)
}

func codeOf(err error) httpwire.Code {
	if refusal, ok := errors.AsType[*httpwire.Error](err); ok {
		return refusal.Code
	}
	return ""
}

// readRange proves all of a range at an epoch, segment by segment.
func (m *member) readRange(epoch uint64, q verify.Question) (records []verify.Record, _ error) {
	for {
		segment, err := m.Range(nil, epoch, proof.Question(q))
		if err != nil {
			return nil, err
		}
		r, err := m.world.Verifier.CheckSegment(m.world.Root(epoch), q, segment)
		if err != nil {
			m.world.tb.Fatalf("epoch %d: the proof of %+v: %v", epoch, q, err)
		}
		switch records = append(records, r.Records...); {
		case len(r.Records) == q.Limit && q.Descending:
			q.End = r.Records[len(r.Records)-1].Key
		case len(r.Records) == q.Limit:
			q.Start = append(slices.Clone(r.Records[len(r.Records)-1].Key), 0)
		case r.Complete:
			return records, nil
		case q.Descending:
			q.End = r.Next
		default:
			q.Start = r.Next
		}
		if q.Validate() != nil || len(q.End) > 0 && bytes.Compare(q.Start, q.End) >= 0 {
			return records, nil
		}
	}
}

// prove returns the refusal if m does not prove all its keys at an epoch, and fails the test if it proves something wrong.
func (m *member) prove(epoch uint64) error {
	w, keys := m.world, m.reported().Keys
	records, err := m.readRange(epoch, verify.Question{Start: keys.Lo, End: keys.Hi, Limit: 1000})
	if err != nil {
		return err
	}
	got, want := map[string]string{}, maps.Clone(w.states[epoch])
	for _, r := range records {
		got[string(r.Key)] = string(r.Value)
	}
	if maps.DeleteFunc(want, func(key, _ string) bool { return !keys.Has([]byte(key)) }); !maps.Equal(got, want) {
		w.tb.Fatalf("epoch %d: proved %d records that are not the %d written", epoch, len(got), len(want))
	}
	return nil
}

func (m *member) proves(first, last uint64) {
	m.world.tb.Helper()
	for epoch := first; epoch <= last; epoch++ {
		if err := m.prove(epoch); err != nil {
			m.world.tb.Fatalf("%v at epoch %d: %v", m.id, epoch, err)
		}
	}
}

func (m *member) refuses(epoch uint64, want httpwire.Code) {
	m.world.tb.Helper()
	m.world.eventually(fmt.Sprint(m.id, " refuses epoch ", epoch, " with ", want), func() bool { return codeOf(m.prove(epoch)) == want })
}

// held returns what a watcher holds of an epoch.
func (w *world) held(epoch uint64, span verify.Span) (held []verify.Record) {
	for _, key := range slices.Sorted(maps.Keys(w.states[epoch])) {
		if (wire.KeyRange{Lo: span.Start, Hi: span.End}).Has([]byte(key)) {
			held = append(held, verify.Record{Key: []byte(key), ValueHash: sha256.Sum256([]byte(w.states[epoch][key]))})
		}
	}
	return held
}
