package client_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

func TestAFirstWriteWaitsForNodesThatAreStarting(t *testing.T) {
	t.Parallel()
	f := newFake(t, nil)
	readyAt := time.Now().Add(4 * time.Second) // One read's rounds end sooner.
	f.setAll(faults{intercept: func(*http.Request) *httpwire.Error {
		if time.Now().Before(readyAt) {
			return httpwire.Errorf(httpwire.Recovering, "starting")
		}
		return nil
	}})
	if got, err := f.client(client.Options{}).Put(t.Context(), []byte("a"), nil); err != nil || got.Outcome != client.Sealed {
		t.Errorf("got %+v and %v, want sealed", got, err)
	}
}

func TestGetManyDoesNotFailForItsOwnLoad(t *testing.T) {
	t.Parallel()
	var keys [][]byte
	for i := range 300 {
		keys = append(keys, fmt.Append(nil, "a", i))
	}
	for room, wantProven := range map[int64]bool{1: true, 0: false} {
		f := newFake(t, nil)
		var underWay atomic.Int64
		f.setAll(faults{intercept: func(r *http.Request) *httpwire.Error {
			if r.URL.Path != httpwire.PathKeys {
				return nil
			}
			defer underWay.Add(-1)
			if underWay.Add(1) > room {
				return httpwire.Errorf(httpwire.Overloaded, "no room")
			}
			time.Sleep(200 * time.Millisecond)
			return nil
		}})
		if _, err := f.client(client.Options{}).GetMany(t.Context(), keys, client.FromNode(f.nodes[0].reads.URL)); (err == nil) != wantProven {
			t.Errorf("with room for %d requests: got %v", room, err)
		}
	}
}
