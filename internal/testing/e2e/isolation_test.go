package e2e

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/pki/pkitest"
)

func TestEachDiskHoldsOnlyItsOwnShards(t *testing.T) {
	t.Parallel()
	c := Start(t)
	writes := seal(t, c.Client, 0, 200)
	shardOf, held := map[string]string{}, map[*devcluster.Process]map[string]bool{}
	for _, p := range c.Processes() {
		held[p] = map[string]bool{}
	}
	for _, w := range writes {
		shard, holders := c.Holders(t, w.Key)
		shardOf[string(w.Key)] = fmt.Sprint(shard)
		for _, p := range holders {
			held[p][fmt.Sprint(shard)] = true
			Eventually(t, func() error { return prove(t, c.Client, w, client.FromNode(p.URL)) })
		}
	}
	for _, p := range c.Processes() {
		p.Kill()
	}

	for _, p := range c.Processes() {
		records, keySlices := map[string]bool{}, map[string]bool{}
		Check(t, filepath.WalkDir(p.DataDir, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			if filepath.Base(filepath.Dir(path)) == "slices" {
				keySlices[entry.Name()] = true
			}
			content, err := os.ReadFile(path)
			for _, w := range writes {
				if bytes.Contains(content, w.Key) || bytes.Contains(content, w.Value) {
					records[shardOf[string(w.Key)]] = true
				}
			}
			return err
		}))
		list := func(set map[string]bool) []string { return slices.Sorted(maps.Keys(set)) }
		if !maps.Equal(records, held[p]) || !maps.Equal(keySlices, held[p]) || len(held[p]) == c.Spec.Shards {
			t.Errorf("%s has records of shards %v and key slices of %v, want only its own, %v", p.Name, list(records), list(keySlices), list(held[p]))
		}
	}
}

func TestOnlyPublishersWriteAndOnlyPeersReachPeerPorts(t *testing.T) {
	t.Parallel()
	c := Start(t)
	read := func(path ...string) []byte {
		data, err := os.ReadFile(filepath.Join(path...))
		Check(t, err)
		return data
	}
	ca := read(c.RegistryDir(), registry.CAFile)
	credential := func(keyPair []byte) *pki.Credential {
		credential, err := pki.NewCredential(ca, keyPair)
		Check(t, err)
		return credential
	}
	_, holders := c.Holders(t, []byte("k"))
	primary := holders[0]
	put := func(url string, config *tls.Config) bool {
		request, err := http.NewRequest(http.MethodPut, url+"/v1/key?key=k", strings.NewReader("v"))
		Check(t, err)
		response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}).Do(request)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}
	// An admitted peer is greeted.
	admits := func(p *devcluster.Process, config *tls.Config) bool {
		config = config.Clone()
		config.NextProtos = []string{"shardroot-call/2"}
		conn, err := tls.Dial("tcp", p.Folder.Self.Addr, config)
		Check(t, err)
		defer conn.Close()
		_, err = conn.Read(make([]byte, 1))
		return err == nil
	}

	if put(primary.URL, nil) {
		t.Error("the plain port took a write")
	}
	for _, holder := range []struct {
		name          string
		credential    *pki.Credential
		writes, peers bool
	}{
		{"nobody", credential(nil), false, false},
		{"another registry's publisher", pkitest.NewAuthority(t).Credential(t, pki.Identity{Role: pki.Publisher, Name: "founder"}), false, false},
		{"a node", credential(read(holders[1].Folder.Path(registry.IdentityFile))), false, true},
		{"a publisher", credential(read(c.RegistryDir(), registry.PublisherFile)), true, false},
	} {
		config := holder.credential.ClientConfig(nil)
		config.VerifyConnection = nil
		if got := put(primary.WriteURL, config); got != holder.writes {
			t.Errorf("%s: the write was taken = %v, want %v", holder.name, got, holder.writes)
		}
		Eventually(t, func() error {
			answer, err := c.Client.Get(t.Context(), []byte("k"), client.FromNode(primary.URL))
			if err == nil && answer.Present != holder.writes {
				t.Errorf("%s: the record is present = %v, want %v", holder.name, answer.Present, holder.writes)
			}
			return err
		})
		for _, p := range []*devcluster.Process{primary, c.Sealers[0]} {
			if got := admits(p, config); got != holder.peers {
				t.Errorf("%s: admitted by %s = %v, want %v", holder.name, p.Name, got, holder.peers)
			}
		}
	}
}
