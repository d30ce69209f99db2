package client

import (
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/net/pki"
)

func TestARefusalNamesTheExpiryThatCausedIt(t *testing.T) {
	for left, want := range map[time.Duration]string{time.Hour: "may write", -time.Hour: "expired on"} {
		if got := whyForbidden(left, false); !strings.Contains(got, want) {
			t.Errorf("with %v left: got %q, want %q in it", left, got, want)
		}
	}
}

func TestARefusalBlamesNoRightsThatAllowTheWrite(t *testing.T) {
	if got := whyForbidden(time.Hour, true); !strings.Contains(got, "revoked") || strings.Contains(got, "may write") {
		t.Errorf("got %q, want it to name a revocation", got)
	}
}

func whyForbidden(left time.Duration, allowed bool) (detail string) {
	r := rights{pki.Identity{Role: pki.Publisher, Name: "acme"}, time.Now().Add(left)}
	r.explain(func(int) bool { return allowed }, func(_ int, result Result) { detail = result.Detail })(0, Result{Reason: Forbidden})
	return detail
}
