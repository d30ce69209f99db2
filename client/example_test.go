package client_test

import (
	"context"
	"fmt"
	"log"
	"sync"
	"sync/atomic"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/verify"
)

// Write a record, prove it, and check the receipt as a stranger would.
func Example() {
	ctx := context.Background()
	c, err := client.Open(configPath) // the client.json of "shardroot dev"
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	result, err := c.Put(ctx, []byte("pkg/left-pad"), []byte("1.3.0"))
	if err != nil || result.Outcome != client.Sealed {
		log.Fatal(result, err)
	}
	answer, err := c.Get(ctx, []byte("pkg/left-pad"), client.AtEpoch(result.Epoch))
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(answer.Present, string(answer.Value))

	claim, err := c.Verifier().CheckReceiptAt(answer.Root, answer.Receipt())
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(string(claim.Answer.Value))
	// Output:
	// true 1.3.0
	// 1.3.0
}

// Claim a name unless somebody has it, and tell the four outcomes apart.
func ExampleClient_Write() {
	c, err := client.Open(configPath)
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	for _, owner := range []string{"acme", "globex"} {
		results, err := c.Write(context.Background(), client.Write{Key: []byte("name/rocket"), Value: []byte(owner), IfAbsent: true})
		if err != nil {
			log.Fatal(err)
		}
		switch r := results[0]; r.Outcome {
		case client.Sealed:
			fmt.Println(owner, "has it")
		case client.Refused:
			fmt.Println(owner, "does not:", r.Reason)
		case client.Superseded:
			fmt.Println(owner, "was overwritten in epoch", r.Epoch)
		case client.Unknown:
			fmt.Println(owner, "should repeat the write with RetryOf", r.ID)
		}
	}
	// Output:
	// acme has it
	// globex does not: condition_failed
}

// Load many records without a goroutine for each, then prove the first few.
func ExampleClient_Submit() {
	ctx := context.Background()
	c, err := client.Open(configPath)
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	writes := make([]client.Write, 1000)
	for i := range writes {
		writes[i] = client.Write{Key: fmt.Appendf(nil, "log/%04d", i), Value: []byte("entry")}
	}
	var pending sync.WaitGroup
	var sealed atomic.Int64
	pending.Add(len(writes))
	err = c.Submit(ctx, writes, func(_ int, r client.Result) {
		if r.Outcome == client.Sealed {
			sealed.Add(1)
		}
		pending.Done()
	})
	if err != nil {
		log.Fatal(err)
	}
	pending.Wait()
	fmt.Println(sealed.Load(), "sealed")

	question := verify.Prefix([]byte("log/"))
	question.Limit = 2
	for segment, err := range c.Range(ctx, question) {
		if err != nil {
			log.Fatal(err)
		}
		for _, record := range segment.Records {
			fmt.Println(string(record.Key))
		}
	}
	// Output:
	// 1000 sealed
	// log/0000
	// log/0001
}
