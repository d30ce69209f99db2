package cli

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStalledReaderOfTheLogCostsOneShortWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		lost := 0
		q := &logQueue{out: writer, dropped: func(lines int) { lost += lines }}
		const lineBytes, kept = 1 << 10, maxQueuedLogBytes >> 10
		began := time.Now()
		for range 3 * kept {
			_, _ = io.WriteString(q, strings.Repeat("x", lineBytes-1)+"\n")
		}
		if waited := time.Since(began); waited != logPatience {
			t.Errorf("the writer waited for %v, want %v", waited, logPatience)
		}
		_, err := io.ReadFull(reader, make([]byte, kept*lineBytes))
		if synctest.Wait(); err != nil || lost != 2*kept {
			t.Errorf("got %v, and %d lines reported lost; want %d", err, lost, 2*kept)
		}

		// With a reader again, a line is out by the time that Write returns.
		var last strings.Builder
		q.out = &last
		if _, _ = io.WriteString(q, "last words\n"); last.String() != "last words\n" {
			t.Errorf("got %q, want the line", &last)
		}
	})
}
