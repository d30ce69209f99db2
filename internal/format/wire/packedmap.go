package wire

import (
	"bytes"
	"compress/flate"
	"fmt"
	"io"
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
)

func init() { register(50, &PackedMap{}) }

// A PackedMap answers a MapRequest for the whole map. With 30,000 nodes that is
// megabytes of addresses that are much alike, and a thousand nodes may ask at once.
type PackedMap struct{ Deflated []byte }

// Walk implements codec.Walker.
func (p *PackedMap) Walk(c *codec.C) { c.Bytes(&p.Deflated) }

// Pack leaves out the keys of the peers that are not removed. Those do not shrink, and
// a map only says where to ask: peers know each other's keys from their notices.
func (m *Map) Pack() *PackedMap {
	lean := Map{Version: m.Version, Routes: m.Routes, Peers: slices.Clone(m.Peers)}
	for i := range lean.Peers {
		if p := &lean.Peers[i]; !p.Removed() {
			p.Key = Hash{}
		}
	}
	var out bytes.Buffer
	w, _ := flate.NewWriter(&out, flate.BestSpeed) // The level is valid, and a buffer takes any write.
	_, _ = w.Write(codec.Append(nil, &lean))
	_ = w.Close()
	return &PackedMap{out.Bytes()}
}

// Unpack returns the map.
func (p *PackedMap) Unpack() (*Map, error) {
	data, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(p.Deflated)), MaxMessageBytes))
	m := new(Map)
	if err == nil {
		err = codec.Decode(data, m)
	}
	if err != nil {
		return nil, fmt.Errorf("wire: the shard map: %w", err)
	}
	return m, nil
}
