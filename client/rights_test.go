package client

import (
	"strings"
	"testing"
	"time"
)

func TestARefusalNamesTheExpiryThatCausedIt(t *testing.T) {
	for left, want := range map[time.Duration]string{time.Hour: "may write", -time.Hour: "expired on"} {
		var got string
		r := rights{text: "acme may write any key", expires: time.Now().Add(left)}
		if r.explain(func(_ int, result Result) { got = result.Detail })(0, Result{Reason: Forbidden}); !strings.Contains(got, want) {
			t.Errorf("with %v left: got %q, want %q in it", left, got, want)
		}
	}
}
