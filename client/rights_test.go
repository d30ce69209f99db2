package client

import (
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/net/pki"
)

func TestARefusalByANodeBlamesNoRightsThatAllowTheWrite(t *testing.T) {
	for left, want := range map[time.Duration]string{time.Hour: "revoked", -time.Hour: "expired on"} {
		var got string
		r := rights{pki.Identity{Role: pki.Publisher, Name: "acme"}, time.Now().Add(left)}
		r.explain(func(_ int, result Result) { got = result.Detail })(0, Result{Reason: Forbidden})
		if !strings.Contains(got, want) || strings.Contains(got, "may write") {
			t.Errorf("with %v left: got %q, want %q in it", left, got, want)
		}
	}
}
