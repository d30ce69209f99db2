package e2e

import (
	"bytes"
	"crypto/tls"
	"net/http"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/signing"
)

// The test signs the copy that a dishonest primary would have kept of a write that it refused.
func TestAKeptCopyOfARefusedWriteIsNeverSealed(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes, o.Sealers, o.Spec.Shards = 3, 1, 1 })
	config, err := client.LoadConfig(c.issue(t, "publisher", "slow", "--all-keys", "--rate", "1").config)
	Check(t, err)
	slow, err := client.New(config, client.Options{WritePatience: -1})
	Check(t, err)
	defer slow.Close()
	root, err := slow.Root(t.Context())
	Check(t, err)
	writes := make([]client.Write, 200)
	for i := range writes {
		writes[i] = client.Write{Key: []byte{'k', byte(i)}, ResendOf: client.RequestID{Epoch: root.Epoch, Nonce: [16]byte{1, byte(i)}}}
	}
	results, err := slow.Write(t.Context(), writes...)
	Check(t, err)
	last, refused := writes[len(writes)-1], results[len(writes)-1]
	if refused.Outcome != client.Refused || refused.Reason != client.RateLimited {
		t.Fatalf("got %+v, want a refusal for the rate", refused)
	}
	if got := c.sendCopy(t, wire.Write{ID: wire.RequestID(last.ResendOf), Key: last.Key}); got.Reason != wire.Withdrawn {
		t.Fatalf("the kept copy got %v/%v", got.Outcome, got.Reason)
	}

	// It can be sent again under either id, and is applied once.
	again, _ := last.Again(refused)
	first, err := c.Client.Write(t.Context(), again)
	Check(t, err)
	second, err := c.Client.Write(t.Context(), last)
	Check(t, err)
	if first[0].Outcome != client.Sealed || second[0].Outcome != client.Sealed || first[0].Epoch != second[0].Epoch {
		t.Errorf("got %+v under the new id, and %+v under the old", first[0], second[0])
	}
}

// sendCopy signs a write, and returns its primary's answer.
func (c *Cluster) sendCopy(t *testing.T, w wire.Write) wire.Result {
	t.Helper()
	config, err := client.LoadConfig(c.ConfigPath())
	Check(t, err)
	signer, err := signing.NewSigner([]byte(config.CA), []byte(config.Certificate+config.Key))
	Check(t, err)
	pair, err := tls.X509KeyPair([]byte(config.Certificate), []byte(config.Key))
	Check(t, err)
	web := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{Certificates: []tls.Certificate{pair}, InsecureSkipVerify: true}}}
	defer web.CloseIdleConnections()
	signer.Sign([]*wire.Write{&w})
	body := codec.Append(nil, &httpwire.Writes{Writes: []wire.Write{w}})
	for _, node := range c.Nodes {
		reply, err := web.Post(node.WriteURL+httpwire.PathWrites, "application/octet-stream", bytes.NewReader(body))
		Check(t, err)
		results, err := httpwire.ReadResults(reply.Body)
		reply.Body.Close()
		Check(t, err)
		if len(results.Decided) > 0 && results.Decided[0].Reason != wire.NotPrimary {
			return results.Decided[0].Result
		}
	}
	return wire.Result{}
}
