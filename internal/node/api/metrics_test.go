package api_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestWritesThatEndUnknownAreCounted(t *testing.T) {
	s := newSite(t)
	s.mu.Lock()
	s.decide = func(wire.Write, func(wire.Result)) {}
	s.mu.Unlock()
	want := func(count string) {
		t.Helper()
		if line := `shardroot_http_writes_total{outcome="unknown",reason="timed_out"} ` + count + "\n"; !strings.Contains(string(s.get("/metrics").body), line) {
			t.Errorf("the metrics lack %s", line)
		}
	}
	want("0")
	s.do(s.as(acme), http.MethodPut, s.write[0].URL+"/v1/key?key=a&wait_ms=20", nil).json(http.StatusGatewayTimeout, new(httpwire.WriteJSON))
	want("1")
	s.do(s.as(acme), http.MethodPost, s.write[0].URL+"/v1/writes?wait_ms=20", batchOf("a", "b"))
	want("3")
}
