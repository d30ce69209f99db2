package e2e

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
)

// falsePrimary has the key of a real one. It answers each message of one write with a claim, and keeps the write.
func falsePrimary(t *testing.T, primary *devcluster.Process, claim wire.Result) (_ *httptest.Server, kept <-chan *httpwire.Writes) {
	messages := make(chan *httpwire.Writes, 1000)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		conn, buffered, err := http.NewResponseController(w).Hijack()
		if err != nil {
			return
		}
		defer conn.Close()
		_, _ = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+httpwire.ProvenStreamProtocol+"\r\n\r\n")
		frame := httpwire.ProvenProgress{Progress: httpwire.Progress{CreditBytes: 1 << 20}}
		for number := uint64(0); ; number++ {
			_, _ = conn.Write(httpwire.AppendFrame(nil, &frame)) // A failure shows in the next read.
			message := new(httpwire.Writes)
			if httpwire.ReadFrame(buffered, httpwire.MaxBodyBytes, message) != nil {
				return
			}
			messages <- message
			frame.Runs = []httpwire.Run{{Message: number, Count: 1, Result: claim}}
		}
	}))
	keyPair, err := os.ReadFile(primary.Folder.Path(registry.IdentityFile))
	Check(t, err)
	credential, err := pki.NewCredential([]byte(primary.Folder.Authority), keyPair)
	Check(t, err)
	settings := credential.ServerConfig(tls.RequireAndVerifyClientCert, time.Now)
	server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return settings, nil }}
	server.StartTLS()
	t.Cleanup(server.Close)
	return server, messages
}

func TestAWriteThatAPrimaryCalledRefusedIsNeverSealed(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes, o.Sealers, o.Spec.Shards = 3, 1, 1 })
	_, holders := c.Holders(t, []byte("a"))
	liar, kept := falsePrimary(t, holders[0], wire.Result{Outcome: wire.Refused, Reason: wire.NoQuorum})
	config := redirected(t, c, liar)
	publisher, err := client.New(config, client.Options{WritePatience: -1})
	Check(t, err)
	defer publisher.Close()
	settings, err := config.TLS()
	Check(t, err)
	direct := http.Client{Transport: &http.Transport{TLSClientConfig: settings, DisableKeepAlives: true}, Timeout: Patience}
	// order gives every member what the liar has kept, since a busy machine may have changed the primary.
	order := func(message *httpwire.Writes) {
		for _, member := range holders {
			reply, err := direct.Post(member.WriteURL+httpwire.PathWrites, httpwire.TypeBinary, bytes.NewReader(codec.Append(nil, message)))
			if err == nil {
				_, err = io.Copy(io.Discard, reply.Body)
				reply.Body.Close()
			}
			if err != nil {
				t.Error(err)
			}
		}
	}
	// A write that meets a failover or a stall may end in another way, which must be true all the same.
	var refused []string
	writes := 0
	put := func(want client.Outcome, why client.Reason) error {
		writes++
		key := fmt.Sprint("key ", writes)
		got, err := publisher.Put(t.Context(), []byte(key), []byte("1"))
		if got.Outcome == client.Refused {
			refused = append(refused, key)
		}
		if err == nil && (got.Outcome != want || got.Reason != why) {
			err = fmt.Errorf("got %+v, want %v", got, want)
		}
		return err
	}

	ctx, stopOrdering := context.WithCancel(t.Context())
	var ordering sync.WaitGroup
	defer ordering.Wait()
	defer stopOrdering()
	ordering.Go(func() {
		for ctx.Err() == nil {
			select {
			case message := <-kept:
				order(message)
			case <-ctx.Done():
			}
		}
	})
	Eventually(t, func() error { return put(client.Sealed, "") })
	stopOrdering()
	ordering.Wait()

	Eventually(t, func() error { return put(client.Refused, client.NoQuorum) })
	for len(kept) > 0 {
		order(<-kept)
	}
	epoch := pinnedWrite(t, c, "other", "1")
	for _, key := range refused {
		if answer, err := c.Client.Get(t.Context(), []byte(key), client.MinEpoch(epoch)); err != nil || answer.Present {
			t.Errorf("after its refusal %q was sealed, or the read failed: %v", key, err)
		}
	}
}

func TestAWriteThatAPrimaryFalselyCallsSealedIsSealedThroughTheBackups(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes, o.Sealers, o.Spec.Shards = 3, 1, 1 })
	_, holders := c.Holders(t, []byte("a"))
	liar, _ := falsePrimary(t, holders[0], wire.Result{Outcome: wire.Sealed, Epoch: 1})
	publisher, err := client.New(redirected(t, c, liar), client.Options{WritePatience: time.Second})
	Check(t, err)
	defer publisher.Close()
	got, err := publisher.Put(t.Context(), []byte("a"), []byte("1"))
	if err != nil || got.Outcome != client.Sealed {
		t.Fatalf("got %+v and %v, want sealed", got, err)
	}
	if answer, err := c.Client.Get(t.Context(), []byte("a"), client.AtEpoch(got.Epoch)); err != nil || !answer.Present {
		t.Errorf("epoch %d lacks the write, or the read failed: %v", got.Epoch, err)
	}
}
