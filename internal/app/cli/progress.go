package cli

import (
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"golang.org/x/term"
)

// progressInterval is the least time between two drawings of a progress line.
const progressInterval = 100 * time.Millisecond

// A progress is one line on standard error that shows how far long work has
// come. It draws only on a terminal, and is safe for concurrent use.
type progress struct {
	terminal io.Writer // nil if there is none
	label    string

	mu    sync.Mutex
	next  time.Time
	drawn bool
}

// progress starts a progress line. The caller clears it before printing anything else.
func (a *app) progress(label string) *progress {
	p := &progress{label: label, next: time.Now().Add(progressInterval)}
	if f, ok := a.stderr.(*os.File); ok && term.IsTerminal(int(f.Fd())) {
		p.terminal = f
	}
	return p
}

// set shows that done of total units are finished. A total of zero is unknown.
func (p *progress) set(done, total int) {
	if p.terminal == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if now.Before(p.next) {
		return
	}
	p.next, p.drawn = now.Add(progressInterval), true
	if total > 0 {
		fmt.Fprintf(p.terminal, "\r\x1b[K%s: %d of %d (%d%%)", p.label, done, total, 100*done/total)
	} else {
		fmt.Fprintf(p.terminal, "\r\x1b[K%s: %d", p.label, done)
	}
}

// clear erases the line. A later set draws it again.
func (p *progress) clear() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.drawn {
		p.drawn = false
		fmt.Fprint(p.terminal, "\r\x1b[K")
	}
}
