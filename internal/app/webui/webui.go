// Package webui serves a node's status page: live roots, a map of the shards,
// and a lookup that checks proofs in the browser.
//
// The page needs no build step of the Go program's. Its two scripts are built
// from js/ by `npm run page` and committed, and a test there fails if they are stale.
package webui

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	_ "embed"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
)

var (
	//go:embed static/index.html
	index string
	//go:embed static/style.css
	style string
	//go:embed static/icon.svg
	icon string
	//go:embed static/app.js
	app string
	//go:embed static/shardroot.js
	library string
)

// policy lets the page run only its own scripts, and lets no text become markup.
// It may connect anywhere, because another node may hold the key that is looked up.
const policy = "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; style-src 'self'; img-src 'self'; " +
	"connect-src http: https:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

var files = map[string]*file{
	"/":                {contentType: "text/html; charset=utf-8", content: index},
	"/ui/style.css":    {contentType: "text/css; charset=utf-8", content: style},
	"/ui/icon.svg":     {contentType: "image/svg+xml", content: icon},
	"/ui/app.js":       {contentType: "text/javascript; charset=utf-8", content: app},
	"/ui/shardroot.js": {contentType: "text/javascript; charset=utf-8", content: library},
}

// Wrap returns a handler that serves the page's files, and passes every other request to api.
func Wrap(api http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch f := files[r.URL.Path]; {
		case f == nil:
			api.ServeHTTP(w, r)
		case r.Method == http.MethodGet || r.Method == http.MethodHead:
			f.serve(w, r)
		default:
			w.Header().Set("Allow", "GET, HEAD")
			http.Error(w, http.StatusText(http.StatusMethodNotAllowed), http.StatusMethodNotAllowed)
		}
	})
}

// A file is compressed on its first request, so a node that nobody looks at spends nothing on it.
type file struct {
	contentType, content string

	once    sync.Once
	tag     string
	gzipped string
}

func (f *file) prepare() {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	// Writes to a bytes.Buffer cannot fail.
	_, _ = w.Write([]byte(f.content))
	_ = w.Close()
	f.gzipped = packed.String()
	f.tag = fmt.Sprintf(`W/"%.12x"`, sha256.Sum256([]byte(f.content)))
}

func (f *file) serve(w http.ResponseWriter, r *http.Request) {
	f.once.Do(f.prepare)
	h := w.Header()
	h.Set("Content-Type", f.contentType)
	h.Set("Content-Security-Policy", policy)
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Cache-Control", "no-cache")
	h.Set("ETag", f.tag)
	h.Set("Vary", "Accept-Encoding")
	body := f.content
	if httpwire.AcceptsGzip(r.Header) {
		h.Set("Content-Encoding", "gzip")
		body = f.gzipped
	}
	http.ServeContent(w, r, "", time.Time{}, strings.NewReader(body))
}
