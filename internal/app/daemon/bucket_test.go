package daemon

import (
	"log/slog"
	"net/http"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/sys/bucket/buckettest"
)

func TestAnArchiveTakesANewCredentialHoweverItsBucketIsSpelled(t *testing.T) {
	server := buckettest.InMemory(t)
	server.Inject(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if strings.Contains(r.Header.Get("Authorization"), "renewed") {
			next.ServeHTTP(w, r)
		} else {
			buckettest.Deny(w, r, next)
		}
	})
	p := &process{Process: &registry.Process{Dir: t.TempDir()}, Options: Options{Log: slog.New(slog.DiscardHandler)}}
	place := server.Place("a")
	if err := p.SetBucket(&place); err != nil {
		t.Fatal(err)
	}
	store, err := p.openBucket()
	if err != nil {
		t.Fatal(err)
	}
	for suffix, same := range map[string]bool{"": true, "/": true, "/b": false} {
		renewed := place
		renewed.URL, renewed.Endpoint, renewed.AccessKeyID = place.URL+suffix, place.Endpoint+"/", "renewed"
		if err := p.SetBucket(&renewed); err != nil {
			t.Fatal(err)
		}
		if _, err := store.List(t.Context(), ""); (err == nil) != same {
			t.Errorf("with a credential for %s, a listing gives %v", renewed.URL, err)
		}
	}
}
