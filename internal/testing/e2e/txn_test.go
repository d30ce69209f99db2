package e2e

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
)

func TestTransactions(t *testing.T) {
	t.Parallel()
	c := Start(t)
	sh := shell{config: c.ConfigPath()}
	t.Run("a publish", func(t *testing.T) { testPublish(t, sh) })
	t.Run("refusals", func(t *testing.T) { testTxnRefusals(t, c, sh) })
	t.Run("the largest", func(t *testing.T) { testLargestTxn(t, c) })
	t.Run("transfers", func(t *testing.T) { testTransfers(t, c) })
	sh.last(t, 0, "audit", "--full").want(t, "ok", true)
}

// spreadKeys returns n keys that lie in every shard in turn.
func spreadKeys(t *testing.T, c *Cluster, name string, n int) (keys [][]byte) {
	layout, err := c.Client.Layout(t.Context())
	Check(t, err)
	for i := range n {
		keys = append(keys, fmt.Appendf(bytes.Clone(layout.Shards[i%len(layout.Shards)].Lo), "\x00%s%d", name, i))
	}
	return keys
}

func testPublish(t *testing.T, sh shell) {
	sh.last(t, 0, "put", "Owner/zlib", "ann")
	sh.last(t, 0, "put", "draft/zlib", "soon")
	publish := sh.withTxn(fmt.Sprintf("\ufeff%s\r\n\r\n%s\r\n"+`{"check":"Owner/zlib","if_value_hash":"%x"}`,
		`{"put":"release/zlib/1.3","value":"ab12","if_absent":true}`, `{"delete":"draft/zlib"}`, sha256.Sum256([]byte("ann"))))
	receipt := filepath.Join(t.TempDir(), "receipt")
	sealed := publish.last(t, 0, "txn", "-", "--save", receipt)
	sealed.want(t, "outcome", "sealed")
	proven := sh.lines(t, 0, "verify", receipt)
	if len(proven) != 3 {
		t.Fatalf("the receipt proves %v", proven)
	}
	proven[0].want(t, "key", "release/zlib/1.3", "value", "ab12", "epoch", sealed["epoch"], "root", sealed["root"])
	proven[1].want(t, "key", "draft/zlib", "present", false)
	proven[2].want(t, "key", "Owner/zlib", "value", "ann")
	epoch, err := strconv.Atoi(sealed.text("epoch"))
	Check(t, err)
	sh.last(t, 3, "get", "release/zlib/1.3", "--epoch", fmt.Sprint(epoch-1))
	sh.last(t, 0, "get", "draft/zlib", "--epoch", fmt.Sprint(epoch-1))

	sh.last(t, 0, "put", "draft/zlib", "again")
	publish.last(t, 0, "txn", "-", "--retry-of", sealed.text("id")).want(t, "epoch", epoch)
	again := publish.last(t, exitRefused, "txn", "-")
	again.want(t, "reason", "condition_failed", "detail", "that root does not meet the condition on release/zlib/1.3")
	sh.last(t, 0, "get", "draft/zlib").want(t, "value", "again")
}

func testTxnRefusals(t *testing.T, c *Cluster, sh shell) {
	const first = `{"put":"acme/never","value":"v"}` + "\n"
	put := func(key string, valueBytes int) string {
		return fmt.Sprintf(`{"put":%q,"value":"%s"}`+"\n", key, strings.Repeat("v", valueBytes))
	}
	var many string
	for i := range client.MaxTxnKeys {
		many += put(fmt.Sprint(i), 0)
	}
	for input, want := range map[string]string{
		"":                        "writes nothing",
		first + first:             "twice",
		first + many:              "at most 128",
		first + many + many:       "at most 128",
		first + put("", 1):        "keys have 1 to",
		first + put("a", 1<<20+1): "values have at most",
		first + put("a", 1<<20) + put("b", 1<<20): "at most 2097152",
	} {
		refusal := sh.withTxn(input).last(t, exitRefused, "txn", "-")
		if refusal.want(t, "outcome", "refused", "reason", "bad_input"); !strings.Contains(refusal.text("detail"), want) {
			t.Errorf("got %.200v, want %q", refusal, want)
		}
	}
	path := filepath.Join(t.TempDir(), "txn.jsonl")
	Check(t, os.WriteFile(path, []byte(first+`{"delete":"a","if_absnet":true}`), 0o600))
	sh.text(t, 2, "txn", path).want(t, 2, "line 2")

	issued := c.Run(t, "", "issue", "publisher", "acme", "--prefix=acme/", "--out", filepath.Join(t.TempDir(), "acme"), "--json")
	acme := shell{config: objectsIn(t, issued.Stdout)[0].text("config")}
	acme.withTxn(first+put("Zeta", 1)).last(t, exitRefused, "txn", "-").want(t, "reason", "forbidden")
	acme.withTxn(put("acme/x", 1)+`{"check":"Zeta","if_absent":true}`).last(t, 0, "txn", "-")
	sh.last(t, 3, "get", "acme/never")

	issued = c.Run(t, "", "issue", "publisher", "slow", "--all-keys", "--rate=1", "--out", filepath.Join(t.TempDir(), "slow"), "--json")
	var wide string
	for _, key := range spreadKeys(t, c, "slow", client.MaxTxnKeys) {
		wide += fmt.Sprintf(`{"put_hex":"%x","value":""}`+"\n", key)
	}
	shell{objectsIn(t, issued.Stdout)[0].text("config"), wide + txnEnd}.last(t, 0, "txn", "-")
}

func testLargestTxn(t *testing.T, c *Cluster) {
	var txn client.Txn
	keys := spreadKeys(t, c, "large", client.MaxTxnKeys)
	for i, key := range keys {
		value := bytes.Repeat([]byte{byte(i)}, client.MaxTxnBytes/len(keys)-len(key))
		txn.Writes = append(txn.Writes, client.Write{Key: key, Value: value, IfAbsent: true})
	}
	result, err := c.Client.Commit(t.Context(), txn)
	if err != nil || result.Outcome != client.Sealed {
		t.Fatalf("got %+v, %v", result, err)
	}
	many, err := c.Client.GetMany(t.Context(), keys)
	Check(t, err)
	for i, answer := range many.Answers {
		if !bytes.Equal(answer.Value, txn.Writes[i].Value) {
			t.Errorf("%q has %d bytes of another value", keys[i], len(answer.Value))
		}
	}
}

// testTransfers requires that every epoch has the same sum, while a primary is killed and comes back.
func testTransfers(t *testing.T, c *Cluster) {
	const accounts, workers, each = 24, 6, 25
	keys, opening := spreadKeys(t, c, "account", accounts), client.Txn{}
	for _, key := range keys {
		opening.Writes = append(opening.Writes, client.Write{Key: key, Value: []byte("0")})
	}
	opened, err := c.Client.Commit(t.Context(), opening)
	if err != nil || opened.Outcome != client.Sealed {
		t.Fatalf("got %+v, %v", opened, err)
	}
	var want [accounts]atomic.Int64
	var working sync.WaitGroup
	deadline := time.Now().Add(2 * Patience)
	for worker := range workers {
		working.Go(func() {
			for done := 0; done < each; {
				from := (worker*5 + done) % accounts
				to := (from + 1 + worker) % accounts
				if time.Now().After(deadline) {
					t.Errorf("worker %d made only %d transfers", worker, done)
					return
				} else if transfer(t, c.Client, keys[from], keys[to]) {
					want[from].Add(-1)
					want[to].Add(1)
					done++
				}
			}
		})
	}
	finished := make(chan struct{})
	go func() { working.Wait(); close(finished) }()
	defer working.Wait()
	_, holders := c.Holders(t, keys[0])
	balances := func(options ...client.ReadOption) (all []int64) {
		var many *client.Many
		Eventually(t, func() (err error) { many, err = c.Client.GetMany(t.Context(), keys, options...); return err })
		sum := int64(0)
		for _, answer := range many.Answers {
			n, err := strconv.ParseInt(string(answer.Value), 10, 64)
			Check(t, err)
			all, sum = append(all, n), sum+n
		}
		if sum != 0 {
			t.Fatalf("epoch %d shows half a transfer: %v", many.Epoch, all)
		}
		return all
	}
	for epoch, over := opened.Epoch, false; !over || epoch < opened.Epoch+20; epoch++ {
		switch balances(client.AtEpoch(epoch)); epoch - opened.Epoch {
		case 5:
			holders[0].Kill()
		case 15:
			Check(t, holders[0].Start())
		}
		select {
		case <-finished:
			over = true
		default:
		}
	}
	c.Restart(t)
	var sums []int64
	for i := range want {
		sums = append(sums, want[i].Load())
	}
	if got := balances(); !slices.Equal(got, sums) {
		t.Errorf("the balances are %v, and the transfers that were sealed come to %v", got, sums)
	}
}

// transfer reports whether it has moved one unit. It repeats an attempt until that has an outcome.
func transfer(t *testing.T, c *client.Client, from, to []byte) bool {
	var txn client.Txn
	for i, key := range [][]byte{from, to} {
		answer, err := c.Get(t.Context(), key)
		if err != nil {
			return false
		}
		n, _ := strconv.Atoi(string(answer.Value)) // The sums test it.
		txn.Writes = append(txn.Writes, client.Write{Key: key, Value: fmt.Append(nil, n+2*i-1)})
		txn.Checks = append(txn.Checks, client.Unchanged(answer))
	}
	for range 3 {
		result, err := c.Commit(t.Context(), txn)
		if err != nil || result.Outcome != client.Unknown {
			return result.Outcome == client.Sealed
		}
		txn.RetryOf = result.ID
	}
	t.Errorf("the transfer %v has no outcome", txn.RetryOf)
	return false
}
