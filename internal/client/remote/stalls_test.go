package remote

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
)

func TestSlowRepliesToReadsCountAsStalls(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(80 * time.Millisecond) }))
	defer server.Close()
	n, _ := NewDirectory(t.Context(), time.Minute, "").Named(server.URL)
	n.PretendDistance(time.Millisecond)
	for range slowReplies - 1 {
		ended := make(chan struct{})
		new(Batcher).Enqueue(n, KeyRead{Ctx: t.Context(), Query: new(httpwire.Query), Deliver: func(Reply[httpwire.Answer]) { close(ended) }})
		<-ended
	}
	if !n.StallsBeside(new(Node)) {
		t.Error("the node is not known to stall")
	}
}

func TestOnlyALongAndRecentSilenceKeepsRequestsFromANode(t *testing.T) {
	for silence, want := range map[time.Duration]bool{time.Millisecond: false, leastSilence: true, time.Minute: false} {
		n := new(Node)
		if n.NoteSilent(Now() - silence); n.Breaker.Failing() != want {
			t.Errorf("after a silence of %v, the node is failing: %v", silence, !want)
		}
	}
}
