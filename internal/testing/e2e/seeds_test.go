package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

func TestTheLastSeedIsNotRemoved(t *testing.T) {
	t.Parallel()
	c := Start(t)
	config, err := client.LoadConfig(filepath.Join(c.Dir, registry.ClientFile))
	Check(t, err)
	remove := func(seeds ...string) Output {
		config.Seeds = seeds
		data, err := config.Bytes()
		Check(t, err)
		path := filepath.Join(c.Dir, "few-seeds.json")
		Check(t, os.WriteFile(path, data, 0o600))
		return Run(t, "", "--config", path, "remove", c.Nodes[0].Name)
	}
	remove(c.Nodes[0].URL).want(t, exitRefused, "last seed")
	remove(c.Nodes[0].URL, c.Nodes[1].URL).want(t, exitRefused, "drain it first")
	remove(strings.Replace(c.Nodes[0].URL, "127.0.0.1", "localhost", 1)).want(t, exitRefused, "last seed")

	// A node that was just removed still answers, as this stand-in does.
	removed := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == httpwire.PathStats {
			fmt.Fprint(w, `{"name":"node-99"}`)
			return
		}
		httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: strings.TrimPrefix(c.Nodes[1].URL, "http://")}).ServeHTTP(w, r)
	}))
	defer removed.Close()
	remove(c.Nodes[0].URL, removed.URL).want(t, exitRefused, "last seed")

	// Another command may be removing a node that is draining.
	c.Run(t, "", "drain", "--no-wait", c.Nodes[2].Name).want(t, 0, "is draining")
	remove(c.Nodes[0].URL, c.Nodes[2].URL).want(t, exitRefused, "last seed")
	remove(c.Nodes[2].URL).want(t, exitRefused, "drain it first") // The leaving node is no seed.

	c.Nodes[1].Kill()
	remove(c.Nodes[0].URL, c.Nodes[1].URL).want(t, exitRefused, "last seed")
}
