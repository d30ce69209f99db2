package daemon

import (
	"io"
	"syscall"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// answering returns ports that fail as given. The others answer with the node's key.
func answering(failures map[string]error) func(string) (bool, error) {
	return func(addr string) (bool, error) { return failures[addr] != syscall.ECONNREFUSED, failures[addr] } //nolint:errorlint // None is wrapped.
}

func TestOnlyANodeThatAnswersAtItsOldAddressIsTriedLessOften(t *testing.T) {
	s := &sighting{node: wire.PeerInfo{Addr: "old"}}
	for range 10 {
		if s.hasMoved("new", time.Minute, answering(map[string]error{"old": syscall.ECONNREFUSED, "new": syscall.ECONNREFUSED})) || time.Until(s.dueAt) > 0 {
			t.Fatalf("a node whose ports are closed is moved, or put off by %v", time.Until(s.dueAt))
		}
	}
	if !s.hasMoved("new", time.Minute, answering(map[string]error{"old": syscall.ECONNREFUSED})) {
		t.Error("it is not followed once they are open")
	}
	if s.hasMoved("new", time.Minute, answering(nil)) || s.rest == 0 {
		t.Error("a node that answers at both addresses is moved, or not put off")
	}
}

func TestAMuteOldAddressHoldsANodeOnlyForAFewTrials(t *testing.T) {
	s, mute := &sighting{node: wire.PeerInfo{Addr: "old"}}, answering(map[string]error{"old": io.EOF})
	for range 2 { // A node that was only busy starts the count again.
		s.hasMoved("new", time.Minute, answering(nil))
		for range muteTrials - 1 {
			if s.hasMoved("new", time.Minute, mute) {
				t.Fatal("a node that may be busy is moved")
			}
		}
	}
	if !s.hasMoved("new", time.Minute, mute) {
		t.Error("it is not followed")
	}
}
