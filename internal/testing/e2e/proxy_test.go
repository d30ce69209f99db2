package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// A lie returns what a proxy sends in place of the good reply of the node at
// that URL. Nil makes the proxy fail.
type lie func(node string, r *http.Request, reply []byte) []byte

var noSuchPath = []byte(`{"error":"not_found","message":"there is no such path","epoch":0}`)

// shardByShard refuses to survey a watch's pages, so that change meets the questions that a watch of many pages asks.
func shardByShard(change lie) lie {
	return func(node string, r *http.Request, reply []byte) []byte {
		if r.URL.Path == httpwire.PathWatch {
			return noSuchPath
		}
		return change(node, r, reply)
	}
}

// behindProxies returns a shell whose client reaches each node only through a
// proxy, and the proxies' URLs by their nodes'.
func behindProxies(t *testing.T, c *Cluster, change lie) (shell, map[string]string) {
	t.Helper()
	proxies := map[string]string{}
	var servers []*httptest.Server
	for _, p := range c.Nodes {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			status, header, body := exchange(r, p.URL+r.URL.RequestURI())
			w.Header()["Cache-Control"] = header["Cache-Control"]
			if status == http.StatusOK {
				if body = change(p.URL, r, body); body == nil {
					status = http.StatusBadGateway
				} else if bytes.Equal(body, noSuchPath) {
					status = http.StatusNotFound
				}
			}
			for node, proxy := range proxies {
				// A URL follows its length in the map, and is quoted in a refusal.
				body = bytes.ReplaceAll(body, fmt.Appendf(nil, "%c%s", len(node), node), fmt.Appendf(nil, "%c%s", len(proxy), proxy))
				body = bytes.ReplaceAll(body, fmt.Appendf(nil, "%q", node), fmt.Appendf(nil, "%q", proxy))
			}
			w.WriteHeader(status)
			_, _ = w.Write(body)
		}))
		proxies[p.URL], servers = "http://"+server.Listener.Addr().String(), append(servers, server)
	}
	for _, server := range servers {
		server.Start()
		t.Cleanup(server.Close)
	}
	return shell{config: c.ConfigPath()}.changeConfig(t, func(config *client.Config) {
		for i, seed := range config.Seeds {
			config.Seeds[i] = proxies[seed]
		}
	}), proxies
}

// forward sends r's method and body to url.
func forward(r *http.Request, url string) (status int, body []byte) {
	status, _, body = exchange(r, url)
	return status, body
}

func exchange(r *http.Request, url string) (status int, header http.Header, body []byte) {
	sent, _ := io.ReadAll(r.Body)
	r.Body = io.NopCloser(bytes.NewReader(sent)) // A lie may send it again.
	req, _ := http.NewRequestWithContext(r.Context(), r.Method, url, bytes.NewReader(sent))
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return http.StatusBadGateway, nil, nil
	}
	defer resp.Body.Close()
	body, _ = io.ReadAll(resp.Body)
	return resp.StatusCode, resp.Header, body
}

// editing returns a lie that decodes the replies to one path, and edits them.
func editing[T any, P interface {
	*T
	codec.Walker
}](path string, edit func(node string, r *http.Request, reply P)) lie {
	return func(node string, r *http.Request, body []byte) []byte {
		reply := P(new(T))
		if r.URL.Path != path || codec.Decode(body, reply) != nil {
			return body
		}
		edit(node, r, reply)
		return codec.Append(nil, reply)
	}
}

func TestFullAuditChecksThatPagesTile(t *testing.T) {
	t.Parallel()
	c := Start(t)
	seal(t, c.Client, 0, 4000)
	for complaint, edit := range map[string]func(pages []httpwire.Page) []httpwire.Page{
		"leaves a gap or overlaps another": func(pages []httpwire.Page) []httpwire.Page { return append(pages[:1], pages[2:]...) },
		"do not end where the shard does":  func(pages []httpwire.Page) []httpwire.Page { return pages[:len(pages)-1] },
	} {
		fooled, _ := behindProxies(t, c, editing(httpwire.PathPages, func(_ string, _ *http.Request, reply *httpwire.Pages) {
			reply.Pages = edit(reply.Pages)
		}))
		wantFailure(t, 5, complaint, "--config", fooled.config, "audit", "--full")
	}
}
