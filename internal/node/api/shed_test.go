package api_test

import (
	"encoding/json"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/net/http1/server"
	"github.com/shardroot/shardroot/internal/node/api"
	"github.com/shardroot/shardroot/internal/sys/sched"
)

func TestReadsBeyondTheirShareAreRefusedUnreadWithATimeToComeBack(t *testing.T) {
	jobs := sched.New(1, 0)
	s := newGatedSite(t, jobs.Gate())
	get := func(target string, fields ...string) reply {
		return s.do(http.DefaultClient, http.MethodGet, s.public[0].URL+target, nil, fields...)
	}
	const key = "/v1/key?format=bin&key=a/1"
	end, before := jobs.Overspend(), s.Nodes[0].Reads.Counts().Proofs
	for _, got := range []reply{get(key), get(key, "Connection", "close"), get("/v1/range?format=bin"), get("/v1/key?nonsense")} {
		var refusal httpwire.Error
		check(t, json.Unmarshal(got.body, &refusal))
		ms, _ := strconv.Atoi(got.header.Get(httpwire.HeaderRetryAfterMs))
		if got.status != http.StatusTooManyRequests || refusal.Code != httpwire.Overloaded || refusal.Epoch != 1 || ms < 100 || ms > 1000 || got.header.Get("Retry-After") != "1" {
			t.Errorf("got %d %v %s", got.status, got.header, got.body)
		}
	}
	round := []*server.ShortRequest{{Method: http.MethodGet, Path: httpwire.PathKey, Query: "format=bin&key=a/1", Behind: time.Second}}
	if api.New(api.Config{Reads: s.Nodes[0].Reads}).ServeRound(round, server.AtOnce); !round[0].Shed || s.Nodes[0].Reads.Counts().Proofs != before {
		t.Errorf("a round that had waited got %q, and %d proofs were made", round[0].Reply, s.Nodes[0].Reads.Counts().Proofs-before)
	}
	for _, target := range []string{httpwire.PathRoot, httpwire.PathMap, httpwire.PathReady} {
		if got := get(target); got.status != http.StatusOK {
			t.Errorf("%s, which publishers and operators need, got %d", target, got.status)
		}
	}
	for end(); jobs.Gate().Holding(); {
		time.Sleep(time.Millisecond)
	}
	if get(key).status != http.StatusOK {
		t.Error("reads are refused though the batch has ended")
	}
}
