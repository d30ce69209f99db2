package main

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/shardroot/shardroot/client"
)

// A shardMap is like a client.Layout, but its holders are only members.
type shardMap struct {
	version uint64
	Shards  []client.Placement
	caches  map[uint32][]string
}

var impatient = &http.Client{Timeout: 300 * time.Millisecond}

// layout asks two nodes for the shard map, and returns the newest that any has ever given.
func (r *run) layout() *shardMap {
	for _, i := range rand.Perm(len(r.nodes))[:2] {
		if m := fetchMap(r.nodes[i].URL); m != nil && len(m.Shards) > 0 {
			for old := r.lastLayout.Load(); (old == nil || old.version < m.version) && !r.lastLayout.CompareAndSwap(old, m); {
				old = r.lastLayout.Load()
			}
		}
	}
	return r.lastLayout.Load()
}

func fetchMap(url string) *shardMap {
	resp, err := impatient.Get(url + "/v1/map")
	if err != nil {
		return nil
	}
	defer resp.Body.Close()
	var reply struct {
		Version uint64
		Routes  []struct {
			Shard            uint32
			Lo               string `json:"lo_hex"`
			Hi               string `json:"hi_hex"`
			Members, Mirrors []int
		}
		Nodes []struct {
			ID  int
			URL string
		}
	}
	if json.NewDecoder(resp.Body).Decode(&reply) != nil {
		return nil
	}
	urls := func(ids []int) (found []string) {
		for _, n := range reply.Nodes {
			if slices.Contains(ids, n.ID) {
				found = append(found, n.URL)
			}
		}
		return found
	}
	m := &shardMap{version: reply.Version, caches: map[uint32][]string{}}
	for _, route := range reply.Routes {
		if len(route.Members) == 0 {
			continue // It was absorbed.
		}
		s := client.Placement{Holders: urls(route.Members)}
		s.Number = route.Shard
		s.Lo, _ = hex.DecodeString(route.Lo)
		s.Hi, _ = hex.DecodeString(route.Hi)
		m.Shards, m.caches[s.Number] = append(m.Shards, s), urls(route.Mirrors)
	}
	slices.SortFunc(m.Shards, func(a, b client.Placement) int { return bytes.Compare(a.Lo, b.Lo) })
	return m
}

func (m *shardMap) shardOf(key []byte) (found client.Placement) {
	for _, s := range m.Shards {
		if bytes.Compare(s.Lo, key) <= 0 {
			found = s
		}
	}
	return found
}

func (r *run) holders(s client.Placement) (ps []*proc) {
	for _, url := range s.Holders {
		ps = append(ps, r.nodes[slices.IndexFunc(r.nodes, func(p *proc) bool { return p.URL == url })])
	}
	return ps
}
