package http1

import (
	"io"
	"net/http"
	"strings"
	"testing"
)

func TestARefusalKeepsItsStatusWhateverItsCoding(t *testing.T) {
	for _, coding := range []string{"br", "gzip"} {
		header := http.Header{"Content-Encoding": {coding}, "Retry-After": {"3"}}
		got, err := readWhole(&http.Response{StatusCode: http.StatusTooManyRequests, Header: header, ContentLength: -1, Body: io.NopCloser(strings.NewReader("?"))}, 100, nil)
		if err != nil || got.Status != http.StatusTooManyRequests || got.Header.Get("Retry-After") != "3" || len(got.Body) > 0 {
			t.Errorf("%s: got %+v and %v, want the status and the wait, and no body", coding, got, err)
		}
	}
}
