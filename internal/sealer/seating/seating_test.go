package seating_test

import (
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/seating"
	"github.com/shardroot/shardroot/verify"
)

// A lineage is a registry whose third seat went from signer 2 to 3, and then to 4.
type lineage struct {
	*testing.T
	signers []ed25519.PrivateKey
	keys    []*verify.RegistryKey // after each succession
	seats   [][]wire.PeerInfo
	forged  *verify.RegistryKey // names signer 5
}

func newLineage(t *testing.T) *lineage {
	l, setup := &lineage{T: t}, committest.New(t, committest.Small())
	var public []ed25519.PublicKey
	for i := range byte(6) {
		l.signers = append(l.signers, ed25519.NewKeyFromSeed(slices.Repeat([]byte{i}, ed25519.SeedSize)))
		public = append(public, l.signers[i].Public().(ed25519.PublicKey))
	}
	must := func(key *verify.RegistryKey, err error) *verify.RegistryKey {
		l.check(err)
		return key
	}
	l.forged = must(verify.NewRegistryKey(setup.Params, setup.VerifyingKey, public[3:]))
	l.keys = append(l.keys, must(verify.NewRegistryKey(setup.Params, setup.VerifyingKey, public[:3])))
	for n := range 2 {
		next := verify.Succession{Epoch: uint64(9 + n), Sealers: []ed25519.PublicKey{public[0], public[1], public[3+n]}}
		for _, signer := range l.signers[:2] {
			signature, err := rootlog.SignSuccession(l.keys[n], signer, next.Epoch, next.Sealers)
			l.check(err)
			next.Signatures = append(next.Signatures, signature)
		}
		l.keys = append(l.keys, must(l.keys[n].Succeed(next)))
	}
	for n := range byte(3) {
		l.seats = append(l.seats, []wire.PeerInfo{
			{ID: wire.Sealer(1), Key: wire.Hash{1}}, {ID: wire.Sealer(2), Key: wire.Hash{2}}, {ID: wire.Sealer(3), Key: wire.Hash{3 + n}, Tenure: uint32(n)},
		})
	}
	return l
}

func (l *lineage) check(err error) {
	l.Helper()
	if err != nil {
		l.Fatal(err)
	}
}

// folder returns the record of a process that joined after so many successions.
func (l *lineage) folder(successions int) *seating.Record {
	r, err := seating.New(&wire.Settings{RegistryKey: l.keys[successions].Bytes(), Sealers: l.seats[successions]})
	l.check(err)
	return r
}

func (l *lineage) word(signer, successions int, seats []wire.PeerInfo) *wire.Introduction {
	return seating.Sign(l.keys[successions], seats, l.signers[signer])
}

// enough is word, with the further signatures that make a majority.
func (l *lineage) enough(signer, successions int, seats []wire.PeerInfo) *wire.Introduction {
	return l.seconded(l.keys[successions], seats, signer)
}

func (l *lineage) seconded(key *verify.RegistryKey, seats []wire.PeerInfo, signer int) *wire.Introduction {
	word := seating.Sign(key, seats, l.signers[signer])
	word.Signature.Also[0] = seating.Sign(key, seats, l.signers[(signer+1)%2]).Signature.By
	if len(key.Sealers(wire.NoEpoch)) > 3 {
		word.Signature.Also[1] = seating.Sign(key, seats, l.signers[4]).Signature.By
	}
	return word
}

func (l *lineage) wantSeats(r *seating.Record, want []wire.PeerInfo) {
	l.Helper()
	if got := r.Seats(); !slices.Equal(got, want) {
		l.Fatalf("seats = %v, want %v", got, want)
	}
}

func moved(seats []wire.PeerInfo, seat int, addr string) []wire.PeerInfo {
	seats = slices.Clone(seats)
	seats[seat].Addr = addr
	seats[seat].Tenure++
	return seats
}

// lies returns seats in which the third sealer has them all.
func lies(seats []wire.PeerInfo) []wire.PeerInfo {
	seats = slices.Clone(seats)
	for i := range seats {
		seats[i].Key, seats[i].Tenure = seats[2].Key, 1000
	}
	return seats
}

// misdirected returns seats that keep their keys, at the address of a liar.
func misdirected(seats []wire.PeerInfo) []wire.PeerInfo {
	seats = slices.Clone(seats)
	for i := range seats {
		seats[i].Addr, seats[i].Tenure = "liar:1", 1000
	}
	return seats
}

// notice returns i as a notice brings it, with a root that has the successions of key.
func notice(i *wire.Introduction, key *verify.RegistryKey) *wire.Notice {
	root := &verify.SignedRoot{Header: verify.Header{Time: time.UnixMilli(1)}, Checkpoint: verify.Checkpoint{Size: 1}, Successions: key.Successions()}
	return &wire.Notice{SignedRoot: root.Bytes(), Peers: append([]wire.PeerInfo{{ID: wire.Node(1)}}, i.Sealers...), Seats: &i.Signature}
}

// Recall takes one signature, so it shows whose count.
func TestOnlyAPresentSealerIntroducesTheOthers(t *testing.T) {
	l := newLineage(t)
	later := moved(l.seats[2], 0, "b:1")
	strange := l.word(3, 1, later)
	strange.Signature.By = seating.Sign(l.forged, later, l.signers[5]).Signature.By
	for name, c := range map[string]struct {
		word  *wire.Introduction
		knows int
		good  bool
	}{
		"a successor": {l.word(3, 1, later), 0, true},
		"a successor, to one that knows the last": {l.word(4, 2, later), 1, true},
		"a stranger":                       {strange, 0, false},
		"a stranger with a key of its own": {seating.Sign(l.forged, later, l.signers[5]), 0, false},
		"a retired founder":                {l.word(2, 0, later), 1, false},
		"a retired successor":              {l.word(3, 1, later), 2, false},
	} {
		otherSeats, otherEpoch, otherSigner := *c.word, *c.word, *c.word
		otherSeats.Sealers = moved(later, 1, "c:1")
		otherEpoch.Signature.Epoch += 100
		otherSigner.Signature.By.Sealer = 200
		r := l.folder(c.knows)
		for _, changed := range []*wire.Introduction{&otherSeats, &otherEpoch, &otherSigner} {
			if r.Recall(changed) == nil {
				t.Errorf("%s: another text passed under the same signature", name)
			}
		}
		l.wantSeats(r, l.seats[c.knows])
		if err := r.Recall(c.word); (err == nil) != c.good || slices.Equal(r.Seats(), later) != c.good {
			t.Errorf("%s: got %v, and the seats %v", name, err, r.Seats())
		}
	}
}

// A leader that wakes from a pause says what was true before it.
func TestTrueWordsInAnyOrderLeaveTheLatest(t *testing.T) {
	l := newLineage(t)
	first := moved(l.seats[0], 0, "b:1")
	second := []wire.PeerInfo{first[0], first[1], l.seats[1][2]}
	third := moved(second, 1, "c:1")
	fourth := []wire.PeerInfo{third[0], third[1], l.seats[2][2]}
	last := moved(fourth, 1, "d:1")
	var words []*wire.Introduction
	for _, past := range []struct {
		successions int
		seats       []wire.PeerInfo
	}{{0, first}, {1, second}, {1, third}, {2, fourth}, {2, last}} {
		for _, signer := range []int{0, 1, 2 + past.successions} {
			words = append(words, l.enough(signer, past.successions, past.seats))
		}
		words = append(words, l.word(0, 0, past.seats)) // A folder of an earlier release has the seats without their successions.
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		r := l.folder(0)
		for _, n := range random.Perm(len(words)) {
			before := r.Seats()
			_ = r.Hear(words[n]) // Its signers may have retired.
			for i, seat := range r.Seats() {
				if seat.Tenure < before[i].Tenure {
					t.Fatalf("the seats went back from %v to %v", before, r.Seats())
				}
			}
		}
		l.wantSeats(r, last)
	}
}

func TestARetiredSealerGivesAFirstFolderNoSeats(t *testing.T) {
	l := newLineage(t)
	r := l.folder(0)
	l.check(r.Hear(l.word(3, 1, misdirected(l.seats[1]))))
	l.wantSeats(r, l.seats[0])
}

func TestMostSealersConfirmOrUndoAWordThatAnEarlierReleaseSaved(t *testing.T) {
	l := newLineage(t)
	for name, saved := range map[string]*wire.Introduction{
		"the truth":       l.word(0, 2, l.seats[2]),
		"an older truth":  l.word(3, 1, l.seats[1]),
		"false addresses": l.word(3, 1, misdirected(l.seats[1])),
		"false keys":      l.word(2, 0, lies(l.seats[0])),
	} {
		r := l.folder(0)
		l.check(r.Recall(saved))
		if l.check(r.Hear(saved)); !r.Unconfirmed() {
			t.Errorf("%s: one signature has confirmed the seats", name)
		}
		if l.check(r.Hear(l.joint(2, l.seats[2], 1, 4))); r.Unconfirmed() {
			t.Errorf("%s: most sealers have not confirmed the seats", name)
		}
		_ = r.Hear(saved) // A retired sealer's is refused, and none is believed again.
		l.wantSeats(r, l.seats[2])
	}
}

func TestALieIsNotBelievedAtSecondHandOrBesideTheNewestRoot(t *testing.T) {
	l := newLineage(t)
	retired, misled, informed := l.word(3, 1, misdirected(l.seats[1])), l.folder(0), l.folder(0)
	l.check(misled.Recall(retired))
	l.check(informed.Hear(l.enough(0, 2, l.seats[2])))
	if informed.Hear(misled.Introduction()) == nil {
		t.Error("the lie was taken from the sealer that it had misled")
	}
	l.wantSeats(informed, l.seats[2])

	first, unsigned := l.folder(0), notice(retired, l.keys[1])
	unsigned.Seats = nil
	l.check(first.HearNotice(unsigned))
	if err := first.HearNotice(notice(retired, l.keys[2])); err == nil || !strings.Contains(err.Error(), "no present sealer") {
		t.Errorf("with a root that shows the retirement: got %v", err)
	}
	l.wantSeats(first, l.seats[0])
}

func TestAFolderOfAnEarlierReleaseKeepsItsSeatsAndLearnsTheirSuccessions(t *testing.T) {
	l := newLineage(t)
	r, err := seating.New(&wire.Settings{RegistryKey: l.keys[0].Bytes(), Sealers: l.seats[2]})
	l.check(err)
	l.check(r.Hear(l.enough(3, 1, l.seats[1])))
	l.wantSeats(r, l.seats[2])
	l.check(r.HearNotice(notice(l.enough(0, 2, l.seats[2]), l.keys[2])))
	for signer, want := range []bool{false, false, true, true, false} {
		if got := r.Retired(l.signers[signer]); got != want {
			t.Errorf("signer %d: retired = %v, want %v", signer, got, want)
		}
	}
}

func TestOnlyASuccessionAddsASeat(t *testing.T) {
	l := newLineage(t)
	next := verify.Succession{Epoch: 20, Sealers: append(slices.Clone(l.keys[2].Sealers(20)), l.signers[5].Public().(ed25519.PublicKey))}
	for _, signer := range l.signers[:2] {
		signature, err := rootlog.SignSuccession(l.keys[2], signer, next.Epoch, next.Sealers)
		l.check(err)
		next.Signatures = append(next.Signatures, signature)
	}
	grown, err := l.keys[2].Succeed(next)
	l.check(err)
	named := func(n int) []wire.PeerInfo {
		return append(slices.Clone(l.seats[2]), wire.PeerInfo{ID: wire.Sealer(n), Key: wire.Hash{9}, Tenure: 1})
	}
	r := l.folder(0)
	for name, word := range map[string]*wire.Introduction{
		"a seat without a succession": l.enough(0, 2, named(4)),
		"a succession without a seat": l.seconded(grown, l.seats[2], 0),
		"a seat of another name":      l.seconded(grown, named(6), 0),
	} {
		if r.Hear(word) == nil {
			t.Errorf("%s was taken", name)
		}
	}
	// The newcomer's own word will do, and no earlier one takes its seat away.
	l.check(r.HearNotice(notice(l.seconded(grown, named(4), 5), grown)))
	l.check(r.Hear(l.enough(0, 2, moved(l.seats[2], 0, "b:1"))))
	l.wantSeats(r, named(4))
}

// joint returns the word of several signers.
func (l *lineage) joint(successions int, seats []wire.PeerInfo, signers ...int) *wire.Introduction {
	word := l.word(signers[0], successions, seats)
	for i, signer := range signers[1:] {
		word.Signature.Also[i] = l.word(signer, successions, seats).Signature.By
	}
	return word
}

func TestOnlyMostSealersChangeTheSeats(t *testing.T) {
	l := newLineage(t)
	borrowed := l.word(3, 1, lies(l.seats[1]))
	borrowed.Signature.Also[0] = l.word(0, 1, l.seats[1]).Signature.By
	for name, hear := range map[string]func(*seating.Record, *wire.Introduction, int) error{
		"in introductions": func(r *seating.Record, i *wire.Introduction, _ int) error { return r.Hear(i) },
		"in notices":       func(r *seating.Record, i *wire.Introduction, n int) error { return r.HearNotice(notice(i, l.keys[n])) },
	} {
		t.Log(name)
		r := l.folder(0)
		l.check(hear(r, l.word(2, 0, lies(l.seats[0])), 0))
		l.check(hear(r, l.joint(1, lies(l.seats[1]), 3, 3, 3), 1))
		l.check(hear(r, borrowed, 1))
		l.wantSeats(r, l.seats[0])
		if !r.Replaced(wire.Sealer(3)) || r.Replaced(wire.Sealer(2)) {
			t.Error("the succession alone does not show whom it has retired")
		}
		l.check(hear(r, l.joint(2, l.seats[2], 4, 1), 2))
		l.check(hear(r, l.joint(1, l.seats[1], 0, 1), 1))
		if l.wantSeats(r, l.seats[2]); r.Replaced(wire.Sealer(3)) {
			t.Error("the successor counts as replaced")
		}
	}
}

func TestASealerGathersTheSignaturesOfItsSeats(t *testing.T) {
	l := newLineage(t)
	sealer, node := l.folder(0), l.folder(0)
	l.check(sealer.Recall(l.word(0, 1, l.seats[1])))
	l.check(sealer.Hear(l.word(3, 1, l.seats[1])))
	l.check(node.Hear(sealer.Introduction()))
	l.wantSeats(node, l.seats[1])
}

func TestMostSealersOverruleOneThatHasMissedARetirement(t *testing.T) {
	l := newLineage(t)
	r := l.folder(0)
	l.check(r.Hear(l.joint(0, lies(l.seats[0]), 0, 2)))
	l.check(r.Hear(l.joint(1, l.seats[1], 1, 3)))
	l.wantSeats(r, l.seats[1])
}

func TestOnlyAPresentSealerSecondsAWord(t *testing.T) {
	l := newLineage(t)
	later := moved(l.seats[2], 0, "b:1")
	for name, c := range map[string]struct {
		second             *wire.Introduction
		successions, knows int
		good               bool
	}{
		"a successor": {l.word(3, 1, later), 1, 0, true},
		"a successor, to one that knows the last": {l.word(4, 2, later), 2, 1, true},
		"a stranger":          {seating.Sign(l.forged, later, l.signers[5]), 0, 0, false},
		"a retired founder":   {l.word(2, 0, later), 0, 1, false},
		"a retired successor": {l.word(3, 1, later), 1, 2, false},
	} {
		r, word := l.folder(c.knows), l.word(0, c.successions, later)
		word.Signature.Also[0] = c.second.Signature.By
		if err := r.Hear(word); slices.Equal(r.Seats(), later) != c.good {
			t.Errorf("%s: got %v, and the seats %v", name, err, r.Seats())
		}
	}
}
