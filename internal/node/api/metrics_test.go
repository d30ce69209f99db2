package api_test

import (
	"cmp"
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

// The alert that sealing has stopped takes the least age of all nodes, so no node may report one that it does not know.
func TestANodeThatKnowsItsRootOnlyFromPeersReportsNoAge(t *testing.T) {
	s := newSite(t)
	var notice *wire.Notice
	s.Tamper = func(n *wire.Notice) { notice = cmp.Or(notice, n) }
	s.Seal()
	check(t, s.Nodes[0].Reads.PublishHearsay([]*wire.Notice{notice}))
	for _, line := range []string{"\nshardroot_root_age_seconds +Inf\n", "\nshardroot_clock_error_seconds NaN\n"} {
		if !strings.Contains(string(s.get("/metrics").body), line) {
			t.Errorf("the metrics lack %q", line)
		}
	}
}
