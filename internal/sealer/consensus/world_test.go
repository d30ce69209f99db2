package consensus_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/consensus"
	"github.com/shardroot/shardroot/internal/sealer/keeper"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/testing/sim"
	"github.com/shardroot/shardroot/verify"
)

const (
	dataDir         = "data"
	proposeInterval = 300 * time.Millisecond
	// A twin's address is its original's plus twinOffset. Messages for either go to both.
	twinOffset = 64
)

// A world runs the real log and the real keepers under a small state. Unlike the
// tests of package sealer, it lets a twin run at the same time as its original.
type world struct {
	*testing.T
	*sim.World
	key     *verify.RegistryKey
	seats   []wire.Peer
	lost    []wire.Peer
	members []*member // the sealers, the nodes, and then a twin for each

	// exchange, unless nil, returns the keepers that a leader should change to, or nil.
	exchange func(keeper.Committee) []wire.Peer
	// first is the committee that an upgrade names.
	first keeper.Committee
	// Only the first of the seats exist at the start, and the leader adds the others now and then.
	firstSeats, madeSeats int
	// lateness bounds how long one message in fifty is held back.
	lateness time.Duration

	history []wire.Hash // of the state after each entry, as first applied anywhere
	forked  error
}

// A member is one machine's sealer or node, over all its boots.
type member struct {
	*sim.Process
	w    *world
	name wire.Peer
	side int
	log  *consensus.Replica // of a sealer's last boot
	tally
	seats   int // how many its boot knows
	failure error
	marked  bool // a keeper has shown a mark, in any boot
}

func signer(seat wire.Peer) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(seat.Number())}, ed25519.SeedSize))
}

// newWorld starts the nodes, of which the first are keepers, and leaves the sealers down with their first disks.
func newWorld(t *testing.T, seed uint64, sealers, keepers, nodes int) *world {
	w := &world{T: t, World: sim.New(t, seed), history: []wire.Hash{{}}, first: keeper.Committee{Version: 1}}
	var public []ed25519.PublicKey
	var names []wire.Peer
	for i := range sealers {
		w.seats = append(w.seats, wire.Sealer(i+1))
		public = append(public, signer(w.seats[i]).Public().(ed25519.PublicKey))
	}
	for i := range nodes {
		names = append(names, wire.Node(i+1))
	}
	setup := committest.New(t, committest.Small())
	var err error
	if w.key, err = verify.NewRegistryKey(setup.Params, setup.VerifyingKey, public); err != nil {
		t.Fatal(err)
	}
	w.first.Keepers, w.firstSeats, w.madeSeats = names[:keepers], sealers, sealers
	for _, offset := range []wire.Peer{0, twinOffset} {
		for _, name := range slices.Concat(w.seats, names) {
			m := &member{w: w, name: name}
			m.Process = w.Add(name+offset, m.open)
			m.Exited = func(err error) {
				if m.failure = err; err != nil && w.forked == nil && !errors.Is(err, consensus.ErrTwin) {
					w.forked = err
				}
			}
			w.members = append(w.members, m)
		}
	}
	for _, m := range w.sealers() {
		if err := consensus.Create(m.Disk.Files.FS(), dataDir, codec.Append(nil, &tally{committee: w.first})); err != nil {
			t.Fatal(err)
		}
	}
	w.Blocked = func(from, to wire.Peer, _ wire.Message) bool { return w.at(from).side != w.at(to).side }
	start(w.nodes()...)
	return w
}

func (w *world) originals() []*member { return w.members[:len(w.members)/2] }
func (w *world) twins() []*member     { return w.members[len(w.members)/2:] }
func (w *world) sealers() []*member   { return w.members[:len(w.seats)] }
func (w *world) nodes() []*member     { return w.originals()[len(w.seats):] }

func (w *world) at(address wire.Peer) *member {
	i := address.Number()%twinOffset - 1 + address.Number()/twinOffset*len(w.originals())
	if !address.IsSealer() {
		i += len(w.seats)
	}
	return w.members[i]
}

func start(members ...*member) {
	for _, m := range members {
		m.Start()
	}
}

// applies reports whether some sealer applies n new entries within limit.
func (w *world) applies(n int, limit time.Duration) bool {
	want := len(w.history) + n
	return w.RunUntil(limit, func() bool { return len(w.history) >= want })
}

func (m *member) open(env machine.Env, fs vfs.FS) (_ machine.Machine, err error) {
	b := &boot{member: m, env: twinEnv{env, m}, began: len(m.w.history) - 1}
	if !m.name.IsSealer() {
		b.keeper, err = keeper.Open(b.env, fs, dataDir, nil)
		return b, err
	}
	if m.name.Number() > m.w.madeSeats {
		return &unseated{b}, nil
	}
	m.tally, m.log, m.seats = tally{}, nil, max(m.w.firstSeats, m.name.Number())
	m.log, err = consensus.Open(b.env, fs, dataDir, consensus.Config{
		Self: m.name, Sealers: m.w.seats[:m.seats], Lost: m.w.lost, Exchange: exchangeOf,
		Notary: keeper.NewNotary(func() *verify.RegistryKey { return m.w.key }, signer(m.name)),
	}, m)
	m.learnSeats(m.w.firstSeats + int(m.added)) // Its snapshot may have more.
	return b, err
}

func (m *member) learnSeats(seats int) {
	if m.w.madeSeats = max(m.w.madeSeats, seats); m.log != nil && seats > m.seats {
		m.seats = seats
		m.log.AddSeats(m.w.seats[:seats])
	}
}

// An unseated boot only waits for its seat to be made.
type unseated struct{ *boot }

func (*unseated) Receive(wire.Peer, wire.Message) {}
func (*unseated) PeerDown(wire.Peer)              {}

func (u *unseated) Tick() {
	if u.name.Number() <= u.w.madeSeats {
		u.w.After(0, func() { u.Kill(); u.Start() })
	}
}

type twinEnv struct {
	machine.Env
	m *member
}

func (e twinEnv) Send(to wire.Peer, message wire.Message) {
	w := e.m.w
	if answer, ok := message.(*wire.KeeperAnswer); ok && answer.Mark.Index != 0 {
		e.m.marked = true
	}
	for _, address := range []wire.Peer{to, to + twinOffset} {
		if w.lateness > 0 && w.Chance(2) {
			w.After(w.UpTo(w.lateness), func() { w.Send(e.m.ID, address, message) })
		} else if !w.at(address).Down() {
			e.Env.Send(address, message)
		}
	}
}

// A boot is a machine.Machine.
type boot struct {
	*member
	env       machine.Env
	keeper    *keeper.Keeper
	began     int // how many entries had been applied anywhere by then
	proposeAt time.Duration
}

func (b *boot) Answer(wire.Peer, wire.Message) (wire.Message, error) {
	return nil, errors.ErrUnsupported
}

func (b *boot) PeerDown(p wire.Peer) {
	if b.keeper == nil {
		b.log.PeerDown(b.w.at(p).name)
	}
}

func (b *boot) Receive(from wire.Peer, m wire.Message) {
	sender := b.w.at(from)
	if b.keeper != nil {
		b.keeper.Receive(sender.name, m)
		return
	}
	if c, ok := m.(*wire.Consensus); ok && c.Kind == wire.Survey {
		b.learnSeats(sender.seats)
	}
	b.log.Receive(sender.name, m)
}

func (b *boot) Tick() {
	if b.keeper != nil {
		return
	}
	if b.log.Tick(); b.log.Current() && int(b.entries) < b.began && b.w.forked == nil {
		b.w.forked = errors.New("a sealer is current without an entry that was applied before it started")
	}
	if b.log.WantsSnapshot() {
		b.log.Compact(b.log.Applied(), b.Snapshot())
	}
	if b.log.Leading() == 0 || b.env.Now() < b.proposeAt {
		return
	}
	b.proposeAt = b.env.Now() + proposeInterval
	entry := make([]byte, 9+b.w.Rand.IntN(8000)) // Some hundred make a snapshot due.
	_, _ = b.env.Rand().Read(entry[1:9])
	b.log.Propose(entry)
	// As at the sealers' desk, a seat is added only while all the others are there.
	if seats := b.w.firstSeats + int(b.added); seats < len(b.w.seats) && b.w.Chance(20) && len(b.log.Silent()) == 0 {
		b.log.Propose([]byte{2, b.added})
	}
	if len(b.committee.Former) > 0 {
		b.log.Propose(exchangeEntry(b.committee.End()))
	} else if b.w.exchange != nil {
		if next := b.w.exchange(b.committee); next != nil {
			b.log.Propose(exchangeEntry(b.committee.Begin(next)))
		}
	}
}

func exchangeEntry(c *keeper.Committee) []byte { return codec.Append([]byte{1}, c) }

func exchangeOf(entry []byte) *keeper.Committee {
	if c := new(keeper.Committee); entry[0] == 1 && codec.Decode(entry[1:], c) == nil {
		return c
	}
	return nil
}

// A tally is the replicated state.
type tally struct {
	entries   uint64
	hash      wire.Hash
	committee keeper.Committee
	added     uint8 // seats
}

func (t *tally) Walk(c *codec.C) {
	codec.Uint(c, &t.entries)
	t.hash.Walk(c)
	t.committee.Walk(c)
	codec.Uint(c, &t.added)
}

func (t *tally) add(entry []byte) {
	*t = tally{t.entries + 1, sha256.Sum256(append(t.hash[:], entry...)), t.committee.After(exchangeOf(entry)), t.added}
	if bytes.Equal(entry, []byte{2, t.added}) {
		t.added++
	}
}

// shown is the oracle. The hashes are chained, so it also catches the loss of any entry that was applied.
func (m *member) shown() error {
	if w := m.w; int(m.entries) == len(w.history) {
		w.history = append(w.history, m.hash)
	} else if m.entries > uint64(len(w.history)) || w.history[m.entries] != m.hash {
		return errFork
	}
	m.learnSeats(min(m.w.firstSeats+int(m.added), len(m.w.seats)))
	return nil
}

var errFork = errors.New("an entry was applied in the place of another")

func (m *member) Apply(entry []byte) error {
	m.add(entry)
	return m.shown()
}

func (m *member) Restore(snapshot []byte) error {
	m.tally = tally{}
	if err := codec.Decode(snapshot, &m.tally); err != nil {
		return err
	}
	return m.shown()
}

func (m *member) Snapshot() []byte                 { return codec.Append(nil, &m.tally) }
func (m *member) Committee() keeper.Committee      { return m.committee }
func (m *member) Locate([]wire.Peer)               {}
func (m *member) HasSealed([][]byte) bool          { return true }
func (m *member) Lacks(_, _ [][]byte) bool         { return false }
func (m *member) Upgrade([][]byte) ([]byte, error) { return exchangeEntry(&m.w.first), nil }
