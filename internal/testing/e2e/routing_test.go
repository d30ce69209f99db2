package e2e

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/app/devcluster"
)

var withoutRedirects = &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

func statusOf(t *testing.T, url string) int {
	t.Helper()
	reply, err := withoutRedirects.Get(url)
	Check(t, err)
	reply.Body.Close()
	return reply.StatusCode
}

func TestLongRedirectsPassTheFront(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes = 6 })
	front := startNginx(t, [3]string{c.Nodes[0].URL, c.Nodes[1].URL, c.Nodes[2].URL})
	redirects := 0
	for first := 0; first < 256; first += 8 {
		switch got := statusOf(t, fmt.Sprintf("%s/v1/range?prefix_hex=%02x%s", front.plain, first, hex.EncodeToString([]byte(strings.Repeat("k", 1023))))); got {
		case http.StatusTemporaryRedirect:
			redirects++
		case http.StatusBadGateway:
			t.Fatalf("a prefix that starts with %02x got %d", first, got)
		}
	}
	if redirects == 0 {
		t.Error("no lookup was redirected")
	}
}

func TestANodeThatNobodyAskedForTheMapRoutesWithoutSealers(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes = 5 })
	c.Client.Close()
	node := c.Nodes[4]
	node.Kill()
	Check(t, node.Start())
	// The node has twenty epochs, in which it is asked only for its own figures.
	var first uint64
	Eventually(t, func() error {
		reply, err := http.Get(node.URL + "/v1/stats")
		if err != nil {
			return err
		}
		defer reply.Body.Close()
		var stats struct{ Epoch uint64 }
		if reply.StatusCode == http.StatusOK && json.NewDecoder(reply.Body).Decode(&stats) == nil {
			if first = cmp.Or(first, stats.Epoch); stats.Epoch >= first+20 {
				return nil
			}
		}
		return fmt.Errorf("the node is at epoch %d, and began with %d", stats.Epoch, first)
	})
	for _, sealer := range c.Sealers {
		sealer.Kill()
	}
	for first := 0; first < 256; first += 8 {
		if got := statusOf(t, fmt.Sprintf("%s/v1/key?forward=1&key_hex=%02x", node.URL, first)); got != http.StatusOK {
			t.Errorf("the key %02x got %d", first, got)
		}
	}
}
