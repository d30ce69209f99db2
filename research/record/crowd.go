package main

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// crowd reads one shard's keys anonymously, as fast as some connections can, until the time is up.
func (r *run) crowd(d time.Duration) string {
	key := func(rng *rand.Rand) []byte {
		if *bulk > 0 {
			return bulkKey(rng)
		}
		return fmt.Append(nil, "hot/", rng.IntN(4))
	}
	var wg sync.WaitGroup
	var answered atomic.Int64
	end, holders := time.Now().Add(d), []string(nil)
	for _, s := range r.layout().Shards {
		if string(s.Lo) <= string(key(rand.New(rand.NewPCG(0, 0)))) {
			holders = s.Holders
		}
	}
	for i := range *crowdSize {
		wg.Go(func() {
			conn, err := net.Dial("tcp", strings.TrimPrefix(holders[i%len(holders)], "http://"))
			if err != nil {
				return
			}
			defer conn.Close()
			_ = conn.SetDeadline(end)
			for rng, in := rand.New(rand.NewPCG(uint64(i), 0)), bufio.NewReader(conn); ; {
				fmt.Fprintf(conn, "GET /v1/key?key_hex=%x&local=1&format=bin HTTP/1.1\r\nHost: node\r\n\r\n", key(rng))
				resp, err := http.ReadResponse(in, nil)
				if err != nil {
					return
				}
				if discard(resp) == nil && resp.StatusCode == http.StatusOK {
					answered.Add(1)
				}
			}
		})
	}
	wg.Wait()
	return fmt.Sprintf("%.0f reads a second", float64(answered.Load())/d.Seconds())
}
