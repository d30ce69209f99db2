package e2e

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// redirected returns a config whose shard map sends the writes for the first shard's primary to another address.
func redirected(t *testing.T, c *Cluster, to *httptest.Server) client.Config {
	node, err := url.Parse(c.Nodes[0].URL)
	Check(t, err)
	proxy := httputil.NewSingleHostReverseProxy(node)
	proxy.ModifyResponse = func(r *http.Response) error {
		if r.Request.URL.Path != httpwire.PathMap || r.StatusCode != http.StatusOK {
			return nil
		}
		var m httpwire.Map
		body, _ := io.ReadAll(r.Body)
		if err := codec.Decode(body, &m); err != nil {
			return err
		}
		for i := range m.Peers {
			if len(m.Routes) > 0 && m.Peers[i].ID == m.Routes[0].Primary {
				m.Peers[i].WriteURL = "https://" + to.Listener.Addr().String()
			}
		}
		r.Header.Del("Content-Length")
		r.Body = io.NopCloser(bytes.NewReader(codec.Append(nil, &m)))
		return nil
	}
	front := httptest.NewServer(proxy)
	t.Cleanup(front.Close)
	config, err := client.LoadConfig(c.ConfigPath())
	Check(t, err)
	config.Front = front.URL
	return config
}

func TestAWriteThatCannotReachItsPrimaryIsSealedThroughTheBackups(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes, o.Sealers, o.Spec.Shards = 3, 1, 1 })
	deaf := httptest.NewServer(http.NotFoundHandler())
	defer deaf.Close()
	config := redirected(t, c, deaf)
	for patience, want := range map[time.Duration]client.Outcome{-1: client.Refused, time.Second: client.Sealed} {
		publisher, err := client.New(config, client.Options{WritePatience: patience})
		Check(t, err)
		defer publisher.Close()
		if got, err := publisher.Put(t.Context(), []byte("a"), []byte("1")); err != nil || got.Outcome != want {
			t.Errorf("with a patience of %v: got %+v and %v, want %v", patience, got, err, want)
		}
	}
}
