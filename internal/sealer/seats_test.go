package sealer_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer"
	"github.com/shardroot/shardroot/internal/sealer/seating"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

func eachSeatSeed(t *testing.T, test func(w *world)) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 5, seed)
			startAll(w.sealers...)
			w.seals(3)
			test(w)
		})
	}
}

// seatSuccessor gives old's seat to a new machine, which it starts. The old one is left as it is.
// The operator names the other sealers that are off, and also those in falsely, which run.
func (w *world) seatSuccessor(old, through *process, falsely ...wire.Peer) *process {
	name, amendment := replacement(old.ID)
	amendment.Join.Without = falsely
	for _, p := range w.sealers {
		if !slices.ContainsFunc(w.sealers, func(other *process) bool { return other.ID == p.ID && other.up() }) {
			amendment.Join.Without = append(amendment.Join.Without, p.ID)
		}
	}
	for deadline := w.Now() + time.Minute; through.State().Sealers[through.State().Seat(old.ID)].Key != name; w.run(200 * time.Millisecond) {
		if w.Now() > deadline {
			w.Fatalf("the seat of %v was not handed over", old.ID)
		}
		through.Amend(amendment)
	}
	successor := w.addSealer(old.ID)
	successor.successor = through.State()
	return successor
}

type seatWatcher struct {
	machine.Env
	p *process
}

func (e seatWatcher) Learn(peers []wire.PeerInfo) {
	e.p.knowsSuccessor = e.p.knowsSuccessor || slices.ContainsFunc(peers, func(p wire.PeerInfo) bool { return p.Tenure > 0 })
}

// hand gives p a message about the log or the seats, unless admitted has turned false on the way.
func (w *world) hand(p *process, from wire.Peer, m wire.Message, admitted func() bool) {
	switch m.(type) {
	case *wire.Consensus, *wire.Relay, *wire.KeeperSurvey, *wire.KeeperPrepare, *wire.KeeperMark, *wire.KeeperAnswer, *wire.VouchingRequest, *wire.Vouching:
		copied, err := wire.Decode(wire.Append(nil, m))
		if err != nil {
			w.Fatal(err)
		}
		w.After(time.Millisecond, func() {
			if p.up() && admitted() {
				p.Receive(from, copied)
			}
		})
	}
}

// elect pauses each other leader until p leads.
func (w *world) elect(p *process, others ...*process) {
	for deadline := w.Now() + 10*time.Minute; !p.Leading(); w.run(3 * time.Second) {
		if w.Now() > deadline {
			w.Fatalf("%v was never elected", p.ID)
		}
		for _, other := range others {
			if other.Leading() {
				other.Pause(2 * time.Second)
			}
		}
	}
}

// missReseating cuts two sealers off, and falsely calls one of them off. It gives the seat of the other to a successor that comes
// to lead, and lets the first return. As in the transport, that one takes the retired sealer for the seat's holder until it learns better.
func (w *world) missReseating(meanwhile func(retired *process)) {
	order := w.Rand.Perm(5)
	old, mate := w.sealers[order[0]], w.sealers[order[1]]
	rest := []*process{w.sealers[order[2]], w.sealers[order[3]], w.sealers[order[4]]}
	w.isolate(old.ID, mate.ID)
	w.run(4 * time.Second)
	successor := w.seatSuccessor(old, rest[0], mate.ID)

	seat, away := old.ID, true
	old.ID, old.mayFail = wire.Sealer(9), true // The network has one process for each name.
	unaware := func() bool { return !mate.knowsSuccessor }
	w.Blocked = func(from, to wire.Peer, m wire.Message) bool {
		switch {
		case from == mate.ID && to == seat && unaware():
			w.hand(old, from, m, func() bool { return true })
		case from == old.ID && to == mate.ID:
			w.hand(mate, seat, m, unaware)
		case from == old.ID, from == seat && to == mate.ID && unaware():
		default:
			return away && (from == mate.ID || to == mate.ID)
		}
		return true
	}
	successor.start()
	w.elect(successor, rest...)
	meanwhile(old)

	away, w.LossPercent = false, 2
	w.await("the sealer that was away", 20*interval, mate.Ready)
	w.seals(5)
	if old.failure != nil && !errors.Is(old.failure, sealer.ErrRetired) {
		w.Errorf("the retired sealer ended with %v", old.failure)
	}
}

func TestASealerThatMissedAReseatingFollowsTheSuccessor(t *testing.T) {
	eachSeatSeed(t, func(w *world) { w.missReseating((*process).kill) })
}

func TestARetiredSealerDoesNotEndItsSuccessor(t *testing.T) {
	eachSeatSeed(t, func(w *world) {
		w.missReseating(func(retired *process) {
			for range w.Rand.IntN(6) { // Its boots may outrank the successor's.
				retired.kill()
				retired.start()
				w.run(time.Second)
			}
		})
	})
}

// mislead replaces one sealer. Another then starts from its first folder without a leader, and the
// retired one tells it that a stranger has the victim's seat. It believes that, as a folder of format 4 may.
func (w *world) mislead() (misled, victim *process) {
	leader, followers := w.leader(), w.followers()
	misled, victim, retired := followers[0], followers[1], followers[2]
	retired.kill()
	w.seatSuccessor(retired, leader).start()
	w.seals(3)

	w.isolate(misled.ID)
	misled.wipe()
	misled.seats = nil
	misled.start()
	lies := slices.Clone(w.genesis.Sealers)
	lies[victim.ID.Number()-1] = wire.PeerInfo{ID: victim.ID, Key: wire.Hash{9}, Tenure: 1000}
	lies[retired.ID.Number()-1].Tenure = 1000 // The lie would pass for later than the truth.
	if err := misled.Seats.Recall(seating.Sign(w.key, lies, retired.Signer)); err != nil || !slices.Equal(misled.Seats.Seats(), lies) {
		w.Fatal("the sealer was not misled")
	}
	return misled, victim
}

// corrects requires that all come to have the log's seats, and that none stops.
func (w *world) corrects(misled *process) {
	w.Blocked = nil
	w.await("the misled sealer to be corrected", 10*interval, func() bool { return slices.Equal(misled.Seats.Seats(), w.leader().State().Sealers) })
	w.seals(3)
	w.await("the misled sealer to return", 20*interval, misled.Ready)
	for _, p := range w.sealers {
		if got, want := p.Seats.Seats(), w.leader().State().Sealers; p.up() && !slices.Equal(got, want) {
			w.Errorf("%v has the seats %v, want %v", p.ID, got, want)
		}
	}
}

func TestAMisledSealerIsCorrectedAndNotBelieved(t *testing.T) {
	eachSeatSeed(t, func(w *world) {
		misled, _ := w.mislead()
		for _, p := range w.sealers {
			if p != misled && p.up() {
				p.Receive(misled.ID, &wire.Relay{Seats: misled.Seats.Introduction()})
			}
		}
		w.corrects(misled)
	})
}

// The daemon visits those that are missing, which is how one that shuts the leader out is corrected.
func TestALeaderMissesAMisledSealerUntilItIsCorrected(t *testing.T) {
	eachSeatSeed(t, func(w *world) {
		misled, _ := w.mislead()
		w.Blocked = func(_, to wire.Peer, m wire.Message) bool {
			relay, ok := m.(*wire.Relay)
			_, showsRoot := m.(*wire.KeeperAnswer)
			return (ok && relay.Seats != nil || showsRoot) && to == misled.ID
		}
		w.run(10 * time.Second)
		if missing := w.leader().Missing(); !slices.Equal(missing, []wire.Peer{misled.ID}) {
			w.Errorf("missing = %v, want %v", missing, misled.ID)
		}
		w.corrects(misled)
		if missing := w.leader().Missing(); len(missing) > 0 {
			w.Errorf("after the correction, missing = %v", missing)
		}
	})
}

func TestAMisledSealerDoesNotMisleadOneThatStarts(t *testing.T) {
	eachSeatSeed(t, func(w *world) {
		misled, victim := w.mislead()
		victim.kill()
		w.isolate(misled.ID, victim.ID)
		victim.start()
		w.run(10 * time.Second)
		w.corrects(misled)
	})
}

// An earlier release saved new seats in the settings, beside the registry key from before them.
func TestStartingSealersFindTheKeyOfSeatsThatAnEarlierReleaseRecorded(t *testing.T) {
	for name, apart := range map[string]bool{"each has the seats and the log": false, "one has the seats, and the other the log": true} {
		t.Run(name, func(t *testing.T) {
			w := running(t, 3)
			old, others := w.sealers[2], w.sealers[:2]
			old.mayFail = true
			successor := w.seatSuccessor(old, others[0])
			want := successor.successor
			w.seals(1)
			killAll(w.sealers[:3]...)
			for i, p := range others {
				settings := w.config(p.ID).Settings
				if !apart || i == 0 {
					settings.Sealers = want.Sealers
				}
				var err error
				if p.seats, err = seating.New(&settings); err == nil {
					err = p.seats.Hear(seating.Sign(w.key, settings.Sealers, p.Signer))
				}
				if apart && i == 0 {
					err = errors.Join(err, p.fs().RemoveAll(dataDir))
				}
				if err != nil {
					t.Fatal(err)
				}
			}
			if startAll(others...); apart {
				others = others[1:] // A join asks each in turn.
			}
			for _, p := range others {
				w.await("a word for the successor", time.Second, func() bool {
					word := p.Introduction()
					return word != nil && slices.Equal(word.Sealers, want.Sealers) && slices.Equal(word.RegistryKey, want.RegistryKey) &&
						seating.Signable(word, successorKey(old.ID).Public().(ed25519.PublicKey))
				})
			}
		})
	}
}
