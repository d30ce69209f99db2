package e2e

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/shardroot/shardroot/client"
)

func TestMain(m *testing.M) { Main(m) }

// record returns the nth test record. Keys fall evenly on the shards, and
// values do not compress.
func record(n int) client.Write {
	key := sha256.Sum256(fmt.Append(nil, "key", n))
	value := sha256.Sum256(key[:])
	return client.Write{Key: key[:], Value: value[:]}
}

// seal writes the records numbered from first up to end, and returns them.
func seal(t *testing.T, c *client.Client, first, end int) []client.Write {
	t.Helper()
	var writes []client.Write
	for n := first; n < end; n++ {
		writes = append(writes, record(n))
	}
	sealAll(t, c, writes)
	return writes
}

func sealAll(t *testing.T, c *client.Client, writes []client.Write) {
	t.Helper()
	results, err := c.Write(t.Context(), writes...)
	Check(t, err)
	for i, r := range results {
		if r.Outcome != client.Sealed {
			t.Fatalf("key %x: got %+v, want it sealed", writes[i].Key, r)
		}
	}
}

// prove returns nil if a verified read shows w.
func prove(t *testing.T, c *client.Client, w client.Write, options ...client.ReadOption) error {
	answer, err := c.Get(t.Context(), w.Key, options...)
	if err == nil && !bytes.Equal(answer.Value, w.Value) {
		t.Fatalf("key %x at epoch %d from %s: got %x, want %x", w.Key, answer.Epoch, answer.Node, answer.Value, w.Value)
	}
	return err
}
