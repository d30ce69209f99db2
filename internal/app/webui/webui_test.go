package webui

import (
	"compress/gzip"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
)

func request(method, path string, header http.Header) *httptest.ResponseRecorder {
	api := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusTeapot) })
	r, w := httptest.NewRequest(method, path, nil), httptest.NewRecorder()
	r.Header = header
	Wrap(api).ServeHTTP(w, r)
	return w
}

func TestFilesAreServedPlainCompressedAndRevalidated(t *testing.T) {
	for path, f := range files {
		plain := request(http.MethodGet, path, nil)
		if plain.Body.String() != f.content || plain.Header().Get("Content-Security-Policy") != policy {
			t.Errorf("%s: got %d bytes and headers %v", path, plain.Body.Len(), plain.Header())
		}

		unpacker, err := gzip.NewReader(request(http.MethodGet, path, http.Header{"Accept-Encoding": {"gzip, br"}}).Body)
		if err != nil {
			t.Fatalf("%s: %v", path, err)
		}
		if got, err := io.ReadAll(unpacker); err != nil || string(got) != f.content {
			t.Errorf("%s: the compressed file differs (%v)", path, err)
		}

		again := request(http.MethodGet, path, http.Header{"If-None-Match": {plain.Header().Get("ETag")}})
		if got, want := again.Code, http.StatusNotModified; got != want {
			t.Errorf("%s: revalidating gave status %d, want %d", path, got, want)
		}
	}
}

func TestOtherRequestsReachTheAPI(t *testing.T) {
	for _, c := range [][2]string{{"GET", "/v1/root"}, {"GET", "/ui/"}, {"GET", "/ui/../webui.go"}, {"POST", "/v1/keys"}} {
		if got, want := request(c[0], c[1], nil).Code, http.StatusTeapot; got != want {
			t.Errorf("%v: status %d, want %d", c, got, want)
		}
	}
}
