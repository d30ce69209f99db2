package httpwire

import (
	"net/http"
	"regexp"
	"strings"
)

var refusesGzip = regexp.MustCompile(`gzip\s*;\s*[qQ]=0(\.0*)?\s*(,|$)`)

// AcceptsGzip reports whether a request with these headers may be answered in gzip.
func AcceptsGzip(h http.Header) bool {
	accepted := h.Get("Accept-Encoding")
	return strings.Contains(accepted, "gzip") && !refusesGzip.MatchString(accepted)
}
