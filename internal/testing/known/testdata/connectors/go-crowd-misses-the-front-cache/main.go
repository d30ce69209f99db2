// Some clients each make a read, with a pause between them. Then all read one key.
package main

import (
	"context"
	"log"
	"os"
	"strconv"
	"time"

	"github.com/shardroot/shardroot/client"
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	ctx := context.Background()
	crowd := make([]*client.Client, must(strconv.Atoi(os.Args[2])))
	for i := range crowd {
		crowd[i] = must(client.Open(os.Args[1]))
		must(crowd[i].Get(ctx, []byte("k")))
		time.Sleep(must(time.ParseDuration(os.Args[3])))
	}
	time.Sleep(3 * time.Second)
	for _, c := range crowd {
		must(c.Get(ctx, []byte("popular")))
	}
}
