// Eight readers ask for a range of a silent shard, and one for each sound shard. It prints the
// longest read of each, in seconds. With CONTROL the two kinds have a client each.
package main

import (
	"context"
	"encoding/hex"
	"fmt"
	"log"
	"os"
	"sync"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/verify"
)

func open() *client.Client {
	c, err := client.Open(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	return c
}

type tally struct {
	mu           sync.Mutex
	done, failed int
	longest      time.Duration
}

func (t *tally) read(ctx context.Context, c *client.Client, prefixHex string) {
	prefix, _ := hex.DecodeString(prefixHex)
	for ctx.Err() == nil {
		began := time.Now()
		var failure error
		for _, err := range c.Range(ctx, verify.Prefix(prefix)) {
			failure = err
		}
		t.mu.Lock()
		if t.longest = max(t.longest, time.Since(began)); failure == nil {
			t.done++
		} else if ctx.Err() == nil {
			t.failed++
			log.Printf("%s, after %.1f s: %q", prefixHex, time.Since(began).Seconds(), failure)
		}
		t.mu.Unlock()
		time.Sleep(200 * time.Millisecond)
	}
}

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 45*time.Second)
	defer cancel()
	c := open()
	other := c
	if os.Getenv("CONTROL") != "" {
		other = open()
	}
	var sound, silent tally
	var readers sync.WaitGroup
	for _, prefix := range os.Args[3:] {
		readers.Go(func() { sound.read(ctx, c, prefix) })
	}
	for range 8 {
		readers.Go(func() { silent.read(ctx, other, os.Args[2]) })
	}
	readers.Wait()
	fmt.Printf(`{"done":%d,"failed":%d,"longest":%.1f,"longestSilent":%.1f}`+"\n", sound.done, sound.failed, sound.longest.Seconds(), silent.longest.Seconds())
}
