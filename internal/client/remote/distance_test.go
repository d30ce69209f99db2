package remote

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

// surveyed returns the round trip of a near node once it has been surveyed, and has taken so long for the replies in turn.
func surveyed(t *testing.T, delays ...time.Duration) time.Duration {
	var requests atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		time.Sleep(delays[int(requests.Add(1)-1)%len(delays)])
	}))
	defer server.Close()
	n, err := NewDirectory(t.Context(), time.Minute, "").Seed(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	n.PretendDistance(time.Millisecond)
	n.survey()
	return n.RoundTrip()
}

func TestABusyNodeDoesNotSeemFar(t *testing.T) {
	if got := surveyed(t, 30*time.Millisecond, 900*time.Millisecond, 60*time.Millisecond); got != time.Millisecond {
		t.Errorf("a node that kept requests waiting for uneven times has a round trip of %v", got)
	}
}
