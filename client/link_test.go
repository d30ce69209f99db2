package client

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/client/outcomes"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/testing/known"
)

func TestQuickAnswersWidenAStreamWhateverTheSizeOfItsValues(t *testing.T) {
	for _, valueBytes := range []int{1000, 70_000, 130 << 10, 200_000, 1 << 20} {
		for took, wantNarrow := range map[time.Duration]bool{time.Second: false, quickFlight + time.Second: true} {
			s := &stream{credit: 64 << 20, narrowBytes: firstNarrowBytes, sending: true}
			l, value := &lane{stream: s}, make([]byte, valueBytes)
			for range 10 {
				for len(l.fresh) < 2*narrowMessages*maxMessageBytes/valueBytes {
					p := new(pending)
					p.Value = value
					l.add(p, 0)
				}
				var runs []httpwire.Run
				for i, message := range l.board(remote.Now()) {
					(&writer{client: new(Client)}).launch(s, message, nil)
					runs = append(runs, httpwire.Run{Message: s.firstFlight + uint64(i), Count: uint32(len(message)), Result: wire.Result{Outcome: wire.Sealed, Epoch: 1}})
				}
				if _, err := l.takeAnswered(runs, s.flights[0].sentAt+took); err != nil {
					t.Fatal(err)
				}
			}
			if narrow := s.narrowBytes > 0; narrow != wantNarrow {
				t.Errorf("values of %d bytes, answered after %v: messages have %d bytes", valueBytes, took, s.messageBytes())
			}
		}
	}
}

func TestKnownOnePauseOfANodeDoesNotMarkItsLinkAsSlow(t *testing.T) {
	paused := &lane{stream: &stream{heardAt: -time.Hour, unansweredBytes: 2 << 10, flights: []*flight{{sentAt: remote.Now()}}}}
	paused.noteEnd(remote.Now())
	s := &stream{credit: 64 << 20, narrowBytes: paused.stream.narrowBytes, sending: true}
	l := &lane{stream: s}
	for range 1000 {
		p := new(pending)
		p.Value = make([]byte, 100)
		l.add(p, 0)
		(&writer{client: new(Client)}).launch(s, l.board(remote.Now())[0], nil)
		sealed := httpwire.Run{Message: s.firstFlight, Count: 1, Result: wire.Result{Outcome: wire.Sealed, Epoch: 1}}
		if _, err := l.takeAnswered([]httpwire.Run{sealed}, s.flights[0].sentAt+time.Second); err != nil {
			t.Fatal(err)
		}
	}
	var shown error
	if s.narrowBytes > 0 {
		shown = errors.New("the link counts as slow after a thousand quick answers")
	}
	known.Bug(t, "one-pause-marks-link-slow", shown)
}

func TestAWriteThatWasTooSlowToArriveIsTriedOnANarrowStream(t *testing.T) {
	p, sentAt := new(pending), remote.Now()-flightTimeout-time.Second
	p.startedAt = sentAt
	s := &stream{heardAt: remote.Now(), unansweredBytes: 1 << 20, flights: []*flight{{sentAt: sentAt, writes: []*pending{nil, p}}}}
	if s.narrow(); s.narrowBytes != firstNarrowBytes || !p.record(verdict{reason: Unreachable}, DefaultWritePatience, outcomes.Date{}) {
		t.Errorf("messages have %d bytes, and the write has %v of patience left", s.narrowBytes, p.giveUpAt(DefaultWritePatience)-remote.Now())
	}
}

func TestNarrowStreamsWidenTogether(t *testing.T) {
	w := &writer{lanes: map[string]*lane{}}
	quick, other := &stream{narrowBytes: 2 * firstNarrowBytes, heardAt: time.Minute}, &stream{narrowBytes: minNarrowBytes, flights: []*flight{{}}}
	w.lane("quick").stream, w.lane("other").stream = quick, other
	if w.widenAll(quick); other.narrowBytes != minNarrowBytes {
		t.Errorf("a stream that is kept waiting has messages of %d bytes", other.narrowBytes)
	}
	other.flights = nil
	if w.widenAll(quick); other.narrowBytes != quick.narrowBytes {
		t.Errorf("got messages of %d bytes, want %d", other.narrowBytes, quick.narrowBytes)
	}
}

func TestNarrowStreamsTakeTurnsOnTheLink(t *testing.T) {
	w := &writer{client: &Client{options: Options{WritePatience: DefaultWritePatience}}, lanes: map[string]*lane{}}
	for url, narrowBytes := range map[string]int64{"a": firstNarrowBytes, "b": firstNarrowBytes, "c": minNarrowBytes, "wide": 0} {
		l := w.lane(url)
		l.stream = &stream{conn: io.Discard, credit: 1, narrowBytes: narrowBytes, sending: true}
		for range 3 {
			p := new(pending)
			p.Value = make([]byte, 200_000)
			l.add(p, remote.Now())
		}
	}
	turns := map[*stream]bool{}
	for range 3 {
		w.flushAt = 0
		departures, _ := w.board(true)
		if len(departures) != 2 || departures[0].stream.narrowBytes != 0 || turns[departures[1].stream] {
			t.Fatalf("got %d messages, want one for the wide stream and one for a narrow one that has had no turn", len(departures))
		}
		turns[departures[1].stream] = true
		for _, d := range departures {
			w.launch(d.stream, d.writes, nil)
		}
		w.flushAt = 0
		if more, _ := w.board(true); len(more) > 0 {
			t.Fatalf("%d messages left on a full link", len(more))
		}
		for url, l := range w.lanes {
			if l.stream.narrowBytes > 0 && l.decidedAt < departures[1].stream.usedAt {
				t.Errorf("the wait of %s for the link uses its patience", url)
			}
		}
		for _, d := range departures {
			d.stream.flights, d.stream.unansweredBytes = nil, 0
		}
	}
}

func TestABacklogWaitsBehindASlowMessageUntilTheNodeFails(t *testing.T) {
	s := &stream{conn: io.Discard, credit: 1, sending: true}
	l, options := &lane{stream: s}, &Options{WritePatience: DefaultWritePatience}
	for range 3 {
		l.add(new(pending), 0)
	}
	(&writer{client: new(Client)}).launch(s, l.board(0)[0], nil)
	if expired := l.expire(flightTimeout, options); len(expired) > 0 {
		t.Fatalf("%d writes ended as %+v while the first was on its way", len(expired), expired[0].last)
	}
	if _, err := l.takeAnswered([]httpwire.Run{{Count: 1, Result: wire.Result{Reason: wire.TimedOut}}}, flightTimeout); err != nil {
		t.Fatal(err)
	}
	if expired := l.expire(flightTimeout, options); len(expired) != 2 {
		t.Errorf("%d writes of 2 ended, though the node decides none", len(expired))
	}
}

func TestAStreamThatEndsWithWritesIsItsNodesFailureUnlessItWasTooWide(t *testing.T) {
	for name, test := range map[string]struct {
		stream      stream
		wantFailure bool
	}{
		"cut":                 {stream{heardAt: remote.Now(), unansweredBytes: 1 << 20}, true},
		"silent":              {stream{heardAt: -time.Hour, unansweredBytes: 1 << 20}, false},
		"silent, with little": {stream{heardAt: -time.Hour, unansweredBytes: 1}, true},
		"silent and narrow":   {stream{heardAt: -time.Hour, unansweredBytes: 1 << 20, narrowBytes: firstNarrowBytes}, true},
	} {
		l := &lane{stream: &test.stream}
		l.stream.flights = []*flight{{sentAt: remote.Now()}}
		if l.noteEnd(remote.Now()); (l.failure != verdict{}) != test.wantFailure {
			t.Errorf("%s: got the failure %+v", name, l.failure)
		}
	}
}

// Their ids are running out, and those of fresh writes are not.
func TestWritesThatWereLostOnASlowLinkGoFirst(t *testing.T) {
	for reason, wantFresh := range map[Reason]bool{Unreachable: false, NoQuorum: true} {
		l := &lane{stream: &stream{credit: 1 << 20, narrowBytes: minNarrowBytes}}
		for range 1000 {
			l.add(new(pending), 0)
			l.add(&pending{attempts: 1, last: verdict{reason: reason}}, 0)
		}
		if l.board(0); len(l.again) == 1000 || (len(l.fresh) < 1000) != wantFresh {
			t.Errorf("%d fresh writes left, and %d that had failed as %s", 1000-len(l.fresh), 1000-len(l.again), reason)
		}
	}
}
