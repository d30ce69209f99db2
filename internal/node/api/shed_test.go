package api_test

import (
	"encoding/json"
	"net/http"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/net/http1/server"
	"github.com/shardroot/shardroot/internal/node/api"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/sys/sched"
)

// overspend has reads charged for far more than their share beside a starved batch, until stop is called.
func overspend(jobs *sched.Scheduler) (stop func()) {
	end, stopped := jobs.Starve(machine.Batch), make(chan struct{})
	var spender sync.WaitGroup
	spender.Go(func() {
		for {
			select {
			case <-stopped:
				return
			default:
				jobs.Gate().Charge(1, time.Millisecond)
				jobs.Gate().Holding()
			}
		}
	})
	for jobs.Gate().Delay() < 500*time.Millisecond {
		time.Sleep(time.Millisecond)
	}
	return func() {
		close(stopped)
		spender.Wait()
		for end(); jobs.Gate().Holding(); {
			time.Sleep(time.Millisecond)
		}
	}
}

func TestReadsBeyondTheirShareAreRefusedUnreadWithATimeToComeBack(t *testing.T) {
	jobs := sched.New(1, 0)
	s := newGatedSite(t, jobs.Gate())
	get := func(target string, fields ...string) reply {
		return s.do(http.DefaultClient, http.MethodGet, s.public[0].URL+target, nil, fields...)
	}
	const key = "/v1/key?format=bin&key=a/1"
	stop, before := overspend(jobs), s.Nodes[0].Reads.Counts().Proofs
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
	if stop(); get(key).status != http.StatusOK {
		t.Error("reads are refused though the batch has ended")
	}
}
