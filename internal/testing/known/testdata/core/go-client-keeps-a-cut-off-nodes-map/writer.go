// Command writer writes each of some keys, given in hex, once a second through one client. It prints each write's second, key and outcome.
package main

import (
	"context"
	"encoding/hex"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/shardroot/shardroot/client"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func main() {
	c := must(client.New(must(client.LoadConfig(os.Args[1])), client.Options{}))
	var wg sync.WaitGroup
	for second := range 50 {
		for _, key := range os.Args[2:] {
			wg.Go(func() {
				r := must(c.Write(context.Background(), client.Write{Key: fmt.Append(must(hex.DecodeString(key)), second)}))[0]
				fmt.Println(second, key, r.Outcome, r.Reason)
			})
		}
		time.Sleep(time.Second)
	}
	wg.Wait()
}
