// Command crowd opens a config. For each further argument it makes so many reads at once, and prints how they ended.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"strconv"
	"time"

	"github.com/shardroot/shardroot/client"
)

func main() {
	c, err := client.Open(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	for _, arg := range os.Args[2:] {
		reads, _ := strconv.Atoi(arg)
		began, results := time.Now(), make(chan error, reads)
		for i := range reads {
			c.StartGet(context.Background(), fmt.Append(nil, "key-", i), func(_ *client.Answer, err error) { results <- err })
		}
		failed, first, example := 0, 0.0, ""
		for i := range reads {
			if err := <-results; err != nil {
				failed, example = failed+1, err.Error()
			}
			if i == 0 {
				first = time.Since(began).Seconds()
			}
		}
		_ = json.NewEncoder(os.Stdout).Encode(map[string]any{"failed": failed, "first": first, "seconds": time.Since(began).Seconds(), "example": example})
	}
}
