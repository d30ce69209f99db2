// It reads two keys, which it builds in one buffer, and then uses the answers.
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/shardroot/shardroot/client"
)

func main() {
	c, err := client.Open(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	var answers []*client.Answer
	var key []byte
	for i := 1; i <= 2; i++ {
		if os.Args[2] == "fresh" {
			key = nil
		}
		key = fmt.Appendf(key[:0], "pkg/%d", i)
		answer, err := c.Get(context.Background(), key)
		if err != nil {
			log.Fatal(err)
		}
		answers = append(answers, answer)
	}
	bad, shown := 0, ""
	for _, answer := range answers {
		shown += fmt.Sprintf(" %s=%s", answer.Key, answer.Value)
		if _, err := c.Verifier().CheckReceipt(answer.Receipt()); err != nil {
			bad++
		}
	}
	fmt.Printf("bad receipts: %d; answers:%s\n", bad, shown)
}
