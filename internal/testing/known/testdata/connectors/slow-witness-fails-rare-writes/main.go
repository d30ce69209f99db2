// One client makes two puts, a little over two minutes apart.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/shardroot/shardroot/client"
)

func main() {
	c, err := client.Open(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	put := func(name string) {
		result, err := c.Put(context.Background(), []byte(name), []byte("v"))
		if err != nil {
			fmt.Printf("%s: %v\n", name, err)
			return
		}
		fmt.Printf("%s: %v %s\n", name, result.Outcome, result.Reason)
	}
	put("first")
	time.Sleep(135 * time.Second)
	put("second")
}
