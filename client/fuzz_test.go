package client_test

import (
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// Whatever a node writes over its answer, a read fails or tells the truth.
func FuzzDoctoredAnswer(f *testing.F) {
	registry := newFake(f, fruit)
	liar := registry.nodes[0]
	f.Add("apple", uint16(1), []byte{0})
	f.Add("fig", uint16(300), []byte{0xff})
	f.Add("kiwi", uint16(0), []byte{})
	f.Fuzz(func(t *testing.T, key string, at uint16, patch []byte) {
		liar.set(faults{doctor: func(a *httpwire.Answer) {
			data := codec.Append(nil, a)
			copy(data[int(at)%len(data):], patch)
			*a = httpwire.Answer{}
			_ = codec.Decode(data, a) // What is decoded before an error is a lie too.
		}})
		c := must(client.New(registry.config, client.Options{}))
		defer c.Close()
		want, present := fruit[key]
		got, err := c.Get(t.Context(), []byte(key), client.FromNode(liar.reads.URL))
		if err == nil && (got.Present != present || string(got.Value) != want) {
			t.Errorf("Get(%q) = %q, present %v", key, got.Value, got.Present)
		}
	})
}

func FuzzConfig(f *testing.F) {
	f.Add(must(newFake(f, nil).config.Bytes()))
	f.Fuzz(func(t *testing.T, data []byte) {
		config, err := client.ParseConfig(data)
		if err != nil {
			return
		}
		// A client sends nothing until it is used.
		if c, err := client.New(config, client.Options{}); err == nil {
			defer c.Close()
			if got := c.Verifier().Key().Bytes(); string(got) != string(config.RegistryKey) {
				t.Errorf("the client trusts %x, and its config says %x", got, config.RegistryKey)
			}
		}
	})
}
