package api_test

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/node/api"
	"github.com/shardroot/shardroot/verify"
)

func TestNoSpanIsProvenOnceAWatchsTimeIsUp(t *testing.T) {
	s := newSite(t)
	handler := api.New(api.Config{Self: s.Nodes[0].ID, Reads: s.Nodes[0].Reads, Writer: writer{s, s.Nodes[0].ID}, Outcomes: &s.outcomes})
	body := codec.Append(nil, &httpwire.Watched{Spans: []httpwire.HeldSpan{{Span: verify.Span{Start: []byte("a/"), End: []byte("a0")}}}})
	for left, want := range map[time.Duration]int{time.Hour: http.StatusOK, 0: http.StatusTooManyRequests} {
		ctx, cancel := context.WithTimeout(t.Context(), left)
		request, reply := httptest.NewRequestWithContext(ctx, http.MethodPost, httpwire.PathWatch, bytes.NewReader(body)), httptest.NewRecorder()
		request.Header.Set("Content-Type", httpwire.TypeBinary)
		handler.ServeHTTP(reply, request)
		if cancel(); reply.Code != want {
			t.Errorf("with %v left got %d %q, want %d", left, reply.Code, reply.Body, want)
		}
	}
}
