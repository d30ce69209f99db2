package client

import (
	"io"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestANewStreamSignsWhatItsLinkCarries(t *testing.T) {
	const roundTrip, creditBytes = 100 * time.Millisecond, 1 << 20
	for _, bytesPerSecond := range []time.Duration{200, 5000, 64_000, 100e6} {
		s := &stream{conn: io.Discard, credit: creditBytes, stride: stride{limitBytes: firstStrideBytes}}
		l := &lane{stream: s}
		for range 2000 {
			l.add(&pending{Write: wire.Write{Value: make([]byte, 1000)}}, 0)
		}
		var at time.Duration
		for s.unansweredBytes < creditBytes {
			var bytes int64
			for _, p := range l.board(at)[0] {
				bytes += int64(p.Size())
			}
			s.unansweredBytes += bytes
			took := roundTrip + time.Duration(bytes)*time.Second/bytesPerSecond
			if at > 0 && took > silenceTimeout {
				t.Fatalf("at %d bytes a second, a stride took %v", bytesPerSecond, took)
			}
			if !s.stride.send(bytes, at) {
				break
			}
			at += took
			s.stride.noteEcho(at)
		}
		if s.unansweredBytes < creditBytes || bytesPerSecond > 1e6 && at > 4*roundTrip {
			t.Errorf("at %d bytes a second, %d bytes had left after %v", bytesPerSecond, s.unansweredBytes, at)
		}
	}
}

func TestOnlyWritesBeyondTheCreditExpireWhileAnEchoIsLate(t *testing.T) {
	for _, slowed := range []bool{false, true} {
		write := wire.Write{Value: make([]byte, 1000)}
		l := &lane{stream: &stream{conn: io.Discard, credit: 100 * int64(write.Size()), stride: stride{limitBytes: 1, sentBytes: 1, awaitsEcho: true, slowed: slowed}}}
		for range 130 {
			l.add(&pending{Write: write}, 0)
		}
		if got := len(l.expire(time.Second, &Options{MaxCreditWait: 1})); got != 30 {
			t.Errorf("slowed is %v: %d writes expired, want 30", slowed, got)
		}
	}
}
