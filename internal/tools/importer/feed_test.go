package importer

import (
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/client"
)

func TestAFeedOutlastsAnOutageOfItsTarget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines, gap, downFrom, downUntil = 12, 20 * time.Second, 30 * time.Second, 150 * time.Second
		line, start := 0, time.Now()
		feed := Feed{sourceFunc(func() (Record, error) {
			if line++; line > lines {
				return Record{}, io.EOF
			}
			time.Sleep(gap)
			return Record{Line: line, Key: fmt.Append(nil, line)}, nil
		})}
		r := &registry{decide: func(client.Write) client.Result {
			if age := time.Since(start); downFrom < age && age < downUntil {
				return client.Result{Outcome: client.Refused, Reason: client.Unreachable}
			}
			return sealed
		}}
		if s, _, err := r.load(t.Context(), feed); err != nil || s.Sealed != lines {
			t.Errorf("%d of %d lines were sealed, and %d refused", s.Sealed, lines, s.Refused)
		}
	})
}

func TestAFeedStopsAtAChangeThatCannotBeWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line := 0
		feed := Feed{sourceFunc(func() (Record, error) {
			if line++; line > 1 {
				select {
				case <-t.Context().Done():
				case <-time.After(time.Hour):
				}
				return Record{}, io.EOF
			}
			return Record{Line: line, Key: []byte("a")}, nil
		})}
		r := &registry{decide: func(client.Write) client.Result {
			return client.Result{Outcome: client.Refused, Reason: client.Forbidden}
		}}
		if s, _, err := r.load(t.Context(), feed); err == nil || s.Refused != 1 {
			t.Errorf("got %+v and %v, want it stopped at the refusal", s, err)
		}
	})
}
