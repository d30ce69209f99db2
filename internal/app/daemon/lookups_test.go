package daemon

import (
	"errors"
	"testing"
)

func TestAFloodOfReadersTakesOneTurnAndDelaysNoReplica(t *testing.T) {
	const readers = 200
	l, release, results := newLookups(2), make(chan struct{}), make(chan error)
	for range readers {
		go func() { results <- l.aside(true, func() { <-release }) }()
	}
	for range readers - 1 {
		if err := <-results; !errors.Is(err, errNoTurn) {
			t.Fatalf("a reader behind the first got %v, want a refusal", err)
		}
	}
	answered := false
	if err := l.aside(false, func() { answered = true }); err != nil || !answered {
		t.Errorf("a replica got %v, and answered = %v", err, answered)
	}
	close(release)
	if err := <-results; err != nil {
		t.Errorf("the first reader got %v", err)
	}
}
