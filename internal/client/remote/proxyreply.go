package remote

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/net/http1"
)

// This file tells a node's replies from those of whatever stands before it: a CDN, a gateway or a captive portal.
// Those come with any status and any type, so the body decides. js/src/proxies.ts has the same rules.

// maxRetryAfter is the longest wait that a proxy can ask for.
const maxRetryAfter = time.Minute

// A ProxyReply is the error for a reply that is not the API's. It is neither a node's refusal nor a forgery.
type ProxyReply struct {
	URL        string
	Status     int
	RetryAfter time.Duration // zero unless it names a wait
	location   string
	mediaType  string
}

func (p *ProxyReply) Error() string {
	text := fmt.Sprintf("%s: HTTP status %d, and not from a Shardroot node", p.URL, p.Status)
	switch {
	case p.location != "":
		return text + fmt.Sprintf(": it redirects to %.200q, and the config must name the right URL", p.location)
	case p.Status == http.StatusOK:
		return text + fmt.Sprintf(": the body has the type %.40q, and may be a maintenance page or a captive portal", p.mediaType)
	case p.PushesBack() && p.RetryAfter > 0:
		return text + fmt.Sprintf(": it asks for a wait of %v", p.RetryAfter)
	}
	return text
}

// PushesBack reports whether the proxy wants fewer requests. Some refuse with 503 for that. p may be nil.
func (p *ProxyReply) PushesBack() bool {
	return p != nil && (p.Status == http.StatusTooManyRequests || p.Status == http.StatusServiceUnavailable ||
		p.Status == http.StatusForbidden && p.RetryAfter > 0)
}

// IsLasting reports whether the same request would soon get the same reply. p may be nil.
func (p *ProxyReply) IsLasting() bool {
	return p != nil && p.Status >= http.StatusMultipleChoices && p.Status < http.StatusInternalServerError &&
		p.Status != http.StatusRequestTimeout && !p.PushesBack()
}

// isOfAPI reports whether a reply of status 200 begins as a node's would.
func isOfAPI(path string, q *httpwire.Query, reply http1.Reply) bool {
	switch {
	case path == httpwire.PathOutcomes: // It starts with a length.
	case q.Binary, path == httpwire.PathCosigned:
		return bytes.HasPrefix(reply.Body, []byte{httpwire.Version})
	case path == httpwire.PathStatus:
		var status struct{ Epoch *uint64 }
		return json.Unmarshal(reply.Body, &status) == nil && status.Epoch != nil
	}
	return !strings.HasPrefix(reply.Header.Get("Content-Type"), "text/html") // A tile may begin with any byte.
}

// Failure returns the error for a reply that is no answer: a *Refusal if a node explained it, and otherwise a *ProxyReply.
func Failure(base string, reply http1.Reply) error {
	// Gateways have errors in JSON too, but those name no epoch and no other node.
	var e struct {
		httpwire.Error
		Epoch *uint64 `json:"epoch"`
	}
	if reply.Status != http.StatusOK && len(reply.Body) <= MaxErrorBytes && json.Unmarshal(reply.Body, &e) == nil && e.Code != "" && (e.Epoch != nil || e.Nodes != nil) {
		return &Refusal{Node: base, Code: string(e.Code), Message: e.Message, epoch: *cmp.Or(e.Epoch, new(uint64)), others: e.Nodes, wait: waitOfNode(reply.Header)}
	}
	return &ProxyReply{
		URL: base, Status: reply.Status, RetryAfter: retryAfter(reply.Header.Get("Retry-After")),
		location: reply.Header.Get("Location"), mediaType: reply.Header.Get("Content-Type"),
	}
}

// waitOfNode returns the wait that a node's refusal asks for, or zero.
func waitOfNode(header http.Header) time.Duration {
	if ms, err := strconv.ParseUint(header.Get(httpwire.HeaderRetryAfterMs), 10, 32); err == nil {
		return time.Duration(ms) * time.Millisecond
	}
	return retryAfter(header.Get("Retry-After"))
}

// retryAfter returns the wait that the header's seconds or date ask for, or zero.
func retryAfter(value string) time.Duration {
	if seconds, err := strconv.ParseUint(value, 10, 32); err == nil {
		return min(time.Duration(seconds)*time.Second, maxRetryAfter)
	}
	if date, err := http.ParseTime(value); err == nil {
		return min(max(time.Until(date), 0), maxRetryAfter)
	}
	return 0
}
