package verify_test

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/verify"
)

// The sealers 21 to 23 take over from a history, and 31 to 33 from those. The recovery keys are 11 to 13.
const log1, log3 = verify.LogEpochs, 3 * verify.LogEpochs

// A restoredLog has the epochs of a history up to a base, and then those from a start on.
type restoredLog struct {
	*history
	key    *verify.RegistryKey
	hashes map[int64]tlog.Hash
	lost   rootlog.Lost
}

func (l *restoredLog) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	return l.lost.Fill(tlog.HashReaderFunc(func(indexes []int64) ([]tlog.Hash, error) {
		return []tlog.Hash{l.hashes[indexes[0]]}, nil
	})).ReadHashes(indexes)
}

// restored returns the log that ends with three epochs after the last hand-over of a key, whose lost epochs may be given falsely.
func (h *history) restored(key *verify.RegistryKey, lost rootlog.Lost) *restoredLog {
	l := &restoredLog{h, key, map[int64]tlog.Hash{}, lost}
	for epoch := uint64(0); epoch < lost[len(lost)-1].End+3; epoch = lost.Skip(epoch + 1) {
		index, hashes, err := rootlog.Append(l.header(epoch), l)
		for i, hash := range must(hashes, err) {
			l.hashes[index+int64(i)] = hash
		}
	}
	return l
}

func (l *restoredLog) header(epoch uint64) verify.Header {
	header := l.history.header(epoch%verify.LogEpochs + 100*verify.LogOf(epoch))
	header.Epoch = epoch
	return header
}

// signed returns an epoch's root under a checkpoint, with a chain that need not be sound, signed by the first two of its last sealers.
func (l *restoredLog) signed(epoch, size uint64, chain []verify.Succession, sealers ...int) *verify.SignedRoot {
	c := must(rootlog.Head(size, l))
	return &verify.SignedRoot{
		Header: l.header(epoch), Checkpoint: c, Inclusion: must(tlog.ProveRecord(int64(size), int64(epoch), l)),
		Signatures: signedAs(l.key.CheckpointText(c), sealers...), Successions: chain,
	}
}

// signedAs returns signatures by some keys, as if those had the first seats.
func signedAs(text []byte, signers ...int) (all []verify.Signature) {
	for i, n := range signers {
		all = append(all, verify.Signature{Sealer: uint8(i), Bytes: [64]byte(ed25519.Sign(privateKey(n), text))})
	}
	return all
}

// handover returns one that follows key, which is signed after edit has seen it.
func (h *history) handover(key *verify.RegistryKey, base, start uint64, appointers, sealers []int, edit func(*verify.Succession)) verify.Succession {
	recovery := publicKeys(11, 12, 13)
	s := verify.Succession{Epoch: start, Sealers: publicKeys(sealers...), Handover: &verify.Handover{
		Base: base, BaseTime: h.header(base % verify.LogEpochs).Time, RecoveryKeys: recovery, Appointment: signedAs(key.AppointmentText(recovery), appointers...),
	}}
	edit(&s)
	s.Signatures = signedAs(key.HandoverText(&s), 11, 12)
	return s
}

// handedOver returns the log after a history that has lost its epochs from 9 on, and that after a second restore from the same base or an earlier one.
func (h *history) handedOver(secondBase uint64) (once, twice *restoredLog) {
	asIs := func(*verify.Succession) {}
	key := must(h.latest.Succeed(h.handover(h.latest, 8, log1, []int{3, 4}, []int{21, 22, 23}, asIs)))
	again := must(key.Succeed(h.handover(key, secondBase, log3, []int{21, 22}, []int{31, 32, 33}, asIs)))
	return h.restored(key, key.Lost()), h.restored(again, again.Lost())
}

func handoverVectors() []vector {
	h := newHistory()
	l, twice := h.handedOver(log1 + 1)
	_, further := h.handedOver(7)
	chain, old := l.key.Successions(), h.latest.Successions()
	want := func(epoch uint64, lost bool) *result {
		header := l.header(epoch)
		return &result{Epoch: &epoch, Root: header.Root[:], TimeMillis: header.Time.UnixMilli(), Lost: lost}
	}
	root := func(name string, key *verify.RegistryKey, s *verify.SignedRoot, want *result) vector {
		v := vector{Name: name, Kind: "signed_root", Data: s.Bytes(), Want: want}
		if key != nil {
			v.RegistryKey = key.Bytes()
		}
		return v
	}
	// by returns a root of the new sealers' that comes with another hand-over.
	by := func(before []verify.Succession, s verify.Succession) *verify.SignedRoot {
		return l.signed(log1+1, log1+2, append(slices.Clip(before), s), 21, 22)
	}
	signedThen := func(name string, edit func(*verify.Succession)) vector {
		s := h.handover(h.latest, 8, log1, []int{3, 4}, []int{21, 22, 23}, func(*verify.Succession) {})
		edit(&s)
		return root(name, nil, by(old, s), nil)
	}
	signedAfter := func(name string, edit func(*verify.Succession)) vector {
		return root(name, nil, by(old, h.handover(h.latest, 8, log1, []int{3, 4}, []int{21, 22, 23}, edit)), nil)
	}
	usual := func(key *verify.RegistryKey, appointers ...int) verify.Succession {
		return h.handover(key, 8, log1, appointers, []int{21, 22, 23}, func(*verify.Succession) {})
	}
	after := func(key *verify.RegistryKey, base, start uint64) *verify.SignedRoot {
		s := h.handover(key, base, start, []int{21, 22}, []int{31, 32, 33}, func(*verify.Succession) {})
		return twice.signed(log3, log3+1, append(key.Successions(), s), 31, 32)
	}
	early := must(h.key.Succeed(old[0]))
	same := must(h.latest.Succeed(succession(h.latest, 12, []int{3, 4, 5}, 3, 4)))
	replaced := must(l.key.Succeed(succession(l.key, log1+2, []int{24, 22, 23}, 21, 22)))
	intoNext := verify.Succession{Epoch: log1, Sealers: publicKeys(21, 22, 23)}
	intoNext.Signatures = signedAs(h.latest.SuccessionText(log1, intoNext.Sealers), 3, 4)
	oldOrigin := l.signed(log1, log1+1, chain, 21, 22)
	oldOrigin.Signatures = signedAs([]byte(h.key.Origin()+"\n1099511627777\n"+oldOrigin.Checkpoint.Hash.String()+"\n"), 21, 22)
	withLost := h.restored(l.key, rootlog.Lost{{First: 10, End: log1}})
	witnessed := l.signed(log1, log1+1, chain, 21, 22)
	alice, cosignature := h.witness("alice.example", witnessed.Checkpoint)
	witnessed.Cosignatures = []verify.Cosignature{cosignature}
	receipt := func(name string, key *verify.RegistryKey, s *verify.SignedRoot, lost bool) vector {
		v, answer := root(name, key, s, want(s.Epoch, lost)), h.keyResult("kiwi")
		v.Kind, v.Data = "receipt", (&verify.Receipt{SignedRoot: s.Bytes(), Key: []byte("kiwi"), Proofs: [][]byte{h.prove("kiwi")}}).Bytes()
		v.Want.Present, v.Want.Value = answer.Present, answer.Value
		return v
	}
	consistency := func(name string, older uint64, want *result) vector {
		a, b := must(rootlog.Head(older, h.log)), must(rootlog.Head(log1+3, l))
		v := vector{Name: name, Kind: "consistency", OlderSize: older, OlderHash: a.Hash[:], NewerSize: b.Size, NewerHash: b.Hash[:], Want: want}
		for _, hash := range must(rootlog.ProveConsistency(older, b.Size, l)) {
			v.Proofs = append(v.Proofs, hash[:])
		}
		return v
	}

	return []vector{
		root("first root of a new log", nil, l.signed(log1, log1+1, chain, 21, 22), want(log1, false)),
		root("later root of a new log", h.latest, l.signed(log1+2, log1+3, chain, 21, 22), want(log1+2, false)),
		root("a key that has the hand-over", l.key, l.signed(log1+2, log1+3, nil, 21, 22), want(log1+2, false)),
		root("the base under a new log's checkpoint", nil, l.signed(8, log1+3, chain, 21, 22), want(8, false)),
		root("a succession in a new log", nil, l.signed(log1+2, log1+3, replaced.Successions(), 24, 22), want(log1+2, false)),
		root("a second hand-over that passes over a number", nil, twice.signed(log3, log3+1, twice.key.Successions(), 31, 32), want(log3, false)),
		root("a second hand-over from an earlier base", l.key, further.signed(log3, log3+1, further.key.Successions(), 31, 32), want(log3, false)),
		root("the base stays", l.key, h.signed(8, 9), want(8, false)),
		root("the epoch after the base is lost", l.key, h.signed(9, 10), want(9, true)),
		root("a lost epoch's root, to a key from before", nil, h.signed(12, 13), want(12, false)),
		root("a whole log is lost", further.key, l.signed(log1, log1+1, chain, 21, 22), want(log1, true)),
		root("an earlier base loses the later one", further.key, h.signed(8, 9), want(8, true)),
		{Name: "a witness of a new log", Kind: "signed_root", Data: witnessed.Bytes(), Witnesses: []string{alice}, Want: want(log1, false)},
		receipt("receipt from before the base", l.key, h.signed(4, 5), false),
		receipt("receipt of a lost epoch", l.key, h.signed(12, 13), true),
		receipt("receipt of a new log", nil, l.signed(log1+1, log1+2, chain, 21, 22), false),
		consistency("a new log extends an early one", 3, &result{}),
		consistency("a new log extends its base", 9, &result{}),
		consistency("a new log does not extend a lost epoch", 10, nil),

		root("hand-over left out", nil, l.signed(log1, log1+1, old, 21, 22), nil),
		root("the old sealers sign an epoch of the next log", nil, l.signed(log1, log1+1, old, 3, 4), nil),
		root("the old sealers sign after the hand-over", nil, l.signed(log1, log1+1, chain, 3, 4), nil),
		root("the sealers of one log sign for a number that was passed over", twice.key, h.restored(l.key, rootlog.Lost{{First: 9, End: 2 * log1}}).signed(2*log1, 2*log1+1, chain, 21, 22), nil),
		root("a succession leads into the next log", nil, by(old, intoNext), nil),
		root("a new log under the old origin", nil, oldOrigin, nil),
		root("a lost epoch under a new log's checkpoint", nil, withLost.signed(9, log1+1, chain, 21, 22), nil),
		root("strangers appoint", nil, by(old, usual(h.latest, 7, 8)), nil),
		root("a minority appoints", nil, by(old, usual(h.latest, 3)), nil),
		root("retired sealers appoint", nil, by(old, usual(h.latest, 2, 3)), nil),
		root("retired sealers appoint, and their retirement is left out", h.latest, by(old[:1], usual(early, 2, 3)), nil),
		root("the keys were dismissed by a succession to the same sealers", same, l.signed(log1, log1+1, chain, 21, 22), nil),
		root("an appointment from before that succession", nil, by(same.Successions(), h.handover(same, 8, log1, nil, []int{21, 22, 23}, func(s *verify.Succession) {
			s.Handover.Appointment = chain[2].Handover.Appointment
		})), nil),
		root("a rival hand-over", l.key, by(old, h.handover(h.latest, 7, log1, []int{3, 4}, []int{21, 22, 23}, func(*verify.Succession) {})), nil),
		root("a base that was lost", nil, after(l.key, 9, log3), nil),
		root("a base in a log that never began", nil, after(l.key, 2*log1, log3), nil),
		root("a base in the new log", nil, after(l.key, log3, log3), nil),
		signedThen("one recovery key of three", func(s *verify.Succession) { s.Signatures = s.Signatures[:1] }),
		signedThen("one recovery key twice", func(s *verify.Succession) { s.Signatures[1] = s.Signatures[0] }),
		signedThen("the sealers sign in place of the recovery keys", func(s *verify.Succession) { s.Signatures = signedAs(h.latest.HandoverText(s), 3, 4) }),
		signedThen("the loss is edited away", func(s *verify.Succession) { s.Handover.Base = 12 }),
		signedThen("the base's time is edited", func(s *verify.Succession) { s.Handover.BaseTime = h.header(12).Time }),
		signedThen("the new sealers are edited", func(s *verify.Succession) { s.Sealers = publicKeys(21, 22) }),
		signedAfter("a recovery key that was not appointed", func(s *verify.Succession) { s.Handover.RecoveryKeys = publicKeys(11, 12, 14) }),
		signedAfter("no appointment", func(s *verify.Succession) { s.Handover.Appointment = nil }),
		signedAfter("a hand-over in the middle of a log", func(s *verify.Succession) { s.Epoch++ }),
		signedAfter("a hand-over within the same log", func(s *verify.Succession) { s.Epoch = 20 }),
		signedAfter("one recovery key is appointed twice", func(s *verify.Succession) {
			s.Handover.RecoveryKeys = publicKeys(11, 12, 11)
			s.Handover.Appointment = signedAs(h.latest.AppointmentText(s.Handover.RecoveryKeys), 3, 4)
		}),
	}
}

func TestOnlyAnEpochThatHasStayedPrecedesANewLog(t *testing.T) {
	h := newHistory()
	l, twice := h.handedOver(7)
	for _, c := range []struct {
		key            *verify.RegistryKey
		earlier, later uint64
		want           bool
	}{
		{l.key, 8, log1, true}, {l.key, 9, log1, false}, {l.key, log1 - 1, log1, false}, {l.key, 9, 12, true}, {l.key, log1, 8, false},
		{h.latest, 3, log1, false}, {twice.key, 8, log1 + 1, true}, {twice.key, 8, log3, false}, {twice.key, 7, log3, true}, {twice.key, log1, log3, false},
	} {
		if got := c.key.Precedes(c.earlier, c.later); got != c.want {
			t.Errorf("in log %d, epoch %d precedes %d: got %v, want %v", c.key.Log(), c.earlier, c.later, got, c.want)
		}
	}
	if got, want := twice.key.Lost(), []verify.Run{{First: 8, End: log3}}; !slices.Equal(got, want) {
		t.Errorf("got the lost epochs %v, want %v", got, want)
	}
	for _, c := range [][3]uint64{{3, 3, 0}, {3, 4, 0}, {3, 7, 3}, {3, log3, 4}, {7, log3, 0}, {9, log3 + 2, 2}, {log1, log3, 0}, {log3, log3 + 2, 1}} {
		if got := twice.key.EpochsBetween(c[0], c[1]); got != c[2] {
			t.Errorf("got %d epochs between %d and %d, want %d", got, c[0], c[1], c[2])
		}
	}
}
