package client_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/testing/known"
)

// A slow machine only takes longer, so the bug shows there too.
func TestGetManyThatGetsNoProofEndsWithinTheReadTimeout(t *testing.T) {
	t.Parallel()
	const timeout, rootTime = 4 * time.Second, time.Second
	f := newFake(t, map[string]string{"a": "1", "b": "2"})
	f.setAll(faults{stall: httpwire.PathKeys, intercept: func(r *http.Request) *httpwire.Error {
		if r.URL.Path == httpwire.PathRoot {
			time.Sleep(rootTime)
		}
		return nil
	}})
	c, began := f.client(client.Options{ReadTimeout: timeout}), time.Now()
	if _, err := c.GetMany(t.Context(), [][]byte{[]byte("a"), []byte("b")}); err == nil {
		t.Fatal("keys that no node answers for were proven")
	}
	var shown error
	if took := time.Since(began); took > timeout+rootTime/2 {
		shown = fmt.Errorf("it failed after %v, with a timeout of %v", took, timeout)
	}
	known.Bug(t, "many-keys-outlast-the-read-timeout", shown)
}
