package daemon

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
)

// starts counts the lines that children print, and calls enough at the third of a crasher.
type starts struct {
	mu     sync.Mutex
	text   string
	enough func()
}

func (s *starts) Write(line []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.text += string(line); strings.Count(s.text, "crashed") >= 3 && strings.Contains(s.text, "expelled") {
		s.enough()
	}
	return len(line), nil
}

func TestAnExpelledProcessIsNotStartedAgain(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	output := &starts{enough: cancel}
	Supervise(ctx, [][]string{
		{"sh", "-c", "echo crashed; exit 1"},
		{"sh", "-c", fmt.Sprint("echo expelled; exit ", exitExpelled)},
	}, output, slog.New(slog.DiscardHandler))
	if got := strings.Count(output.text, "expelled"); got != 1 {
		t.Errorf("it was started %d times, want once", got)
	}
}
