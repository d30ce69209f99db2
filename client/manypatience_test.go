package client_test

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// Each request takes over half the timeout, so a call that needs a root first must not live to see its
// proof. A slow machine only makes the proof later.
func TestTheWaitForARootCountsTowardTheReadTimeout(t *testing.T) {
	t.Parallel()
	const timeout = time.Second
	keys := [][]byte{[]byte("a"), []byte("b")}
	for name, call := range map[string]func(context.Context, *client.Client) (any, error){
		"GetMany": func(ctx context.Context, c *client.Client) (any, error) {
			return c.GetMany(ctx, keys, client.AtEpoch(1))
		},
		"Watch": func(ctx context.Context, c *client.Client) (any, error) {
			return c.Watch(ctx, client.WatchOptions{}, client.AtEpoch(1))
		},
		"Consistency": func(ctx context.Context, c *client.Client) (any, error) { return c.Consistency(ctx, 2, 2) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFake(t, map[string]string{"a": "1", "b": "2"})
			f.setAll(faults{intercept: func(r *http.Request) *httpwire.Error {
				if r.URL.Path != httpwire.PathMap {
					time.Sleep(timeout * 3 / 4)
				}
				return nil
			}})
			if _, err := call(t.Context(), f.client(client.Options{ReadTimeout: timeout})); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("got %v, want the timeout's error", err)
			}
		})
	}
}

// The node proves only a request's first key, after over half the timeout. So the call must not live to see its second proof.
// A slow machine only makes that later.
func TestAPartialReplyDoesNotRenewASmallCallsTimeout(t *testing.T) {
	t.Parallel()
	const timeout = time.Second
	f := newFake(t, map[string]string{"a": "1", "b": "2"})
	f.setAll(faults{pass: func(w http.ResponseWriter, r *http.Request, body []byte) {
		if r.URL.Path == httpwire.PathKeys {
			var reply httpwire.Parts
			if err := codec.Decode(body, &reply); err != nil {
				t.Error(err)
			}
			reply.Parts = reply.Parts[:1]
			body = codec.Append(nil, &reply)
			time.Sleep(timeout * 3 / 5)
		}
		_, _ = w.Write(body)
	}})
	_, err := f.client(client.Options{ReadTimeout: timeout}).GetMany(t.Context(), [][]byte{[]byte("a"), []byte("b")})
	if !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v, want the timeout's error", err)
	}
}
