package api

import (
	"crypto/sha256"
	"encoding/hex"
	"mime"
	"net/http"
	"slices"
	"strings"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file holds what request headers mean: the preconditions of RFC 9110, and
// the headers that are refused because ignoring them would do something else
// than their sender asked for.

// unsupportedOnWrites maps such headers to what the sender can do instead.
var unsupportedOnWrites = map[string]string{
	"Content-Range":          "send the whole value",
	"Range":                  "a write covers the whole value",
	"If":                     "use If-Match or If-None-Match",
	"Content-Md5":            "digests are not checked",
	"Digest":                 "digests are not checked",
	"Content-Digest":         "digests are not checked",
	"Repr-Digest":            "digests are not checked",
	"Idempotency-Key":        "use the id parameter",
	"X-Http-Method-Override": "use the method itself",
	"X-Http-Method":          "use the method itself",
	"X-Method-Override":      "use the method itself",
}

// checkHeaders refuses a request whose headers ask for something that is not supported.
func (x *exchange) checkHeaders() error {
	if x.r.Method == http.MethodGet || x.r.Method == http.MethodHead {
		return nil // RFC 9110 lets a server answer with the whole, which does no harm.
	}
	if path := x.r.URL.Path; x.q.JSON && (x.publishingBatch() || path == httpwire.PathKeys && !x.bodyIsJSON()) {
		return httpwire.Errorf(httpwire.BadInput, "a batch in binary is answered only in binary")
	}
	for name, values := range x.r.Header {
		advice := unsupportedOnWrites[name]
		switch {
		case name == "Content-Encoding" && !slices.Equal(values, []string{"identity"}):
			advice = "send the body as it is"
		case !strings.HasPrefix(name, "If-"):
		case x.r.URL.Path != httpwire.PathKey:
			advice = "this request is not about one record"
		case name != "If-Match" && name != "If-None-Match":
			advice = "use If-Match or If-None-Match"
		}
		if advice != "" {
			return httpwire.Errorf(httpwire.BadInput, "the header %.40q is not supported here: %s", name, advice)
		}
	}
	return nil
}

func (x *exchange) bodyIsJSON() bool {
	mediaType, _, _ := mime.ParseMediaType(x.r.Header.Get("Content-Type"))
	return mediaType == httpwire.TypeJSON
}

// etagOf returns a record's entity tag, which is its value's SHA-256. So it is
// the same on every node, and a writer can work it out from a proven value.
func etagOf(value []byte) string {
	hash := sha256.Sum256(value)
	return `"` + hex.EncodeToString(hash[:]) + `"`
}

// setCondition gives w the one condition that the query or the headers state.
func (x *exchange) setCondition(w *wire.Write) error {
	conditions := 0
	if x.q.IfAbsent {
		w.Condition = wire.IfAbsent
		conditions++
	}
	if x.q.IfValueHash != nil {
		w.Condition, w.ValueHash = wire.IfValueHash, wire.Hash(x.q.IfValueHash)
		conditions++
	}
	for _, tag := range x.r.Header["If-None-Match"] {
		if tag != "*" {
			return httpwire.Errorf(httpwire.BadInput, "on a write, If-None-Match takes only *")
		}
		w.Condition = wire.IfAbsent
		conditions++
	}
	for _, tag := range x.r.Header["If-Match"] {
		hash, err := hex.DecodeString(strings.Trim(tag, `"`))
		if err != nil || len(hash) != sha256.Size {
			return httpwire.Errorf(httpwire.BadInput, "on a write, If-Match takes one ETag: the SHA-256 of the value, in hex and in quotes")
		}
		w.Condition, w.ValueHash = wire.IfValueHash, wire.Hash(hash)
		conditions++
	}
	if conditions > 1 {
		return httpwire.Errorf(httpwire.BadInput, "give only one of if_absent, if_value_hash, If-None-Match and If-Match")
	}
	return nil
}

var exposeETag = []string{"ETag"}

// renewable reports whether the reply may have an ETag, or be a 304. The tag names the value
// alone, so a cache would renew with it an epoch and a proof that it must keep only briefly.
func (x *exchange) renewable() bool { return !slices.Equal(x.answerPolicy(), cacheBriefly) }

func (x *exchange) setETag(etag string) {
	if x.renewable() {
		x.w.Header()["Etag"], x.w.Header()["Access-Control-Expose-Headers"] = []string{etag}, exposeETag
	}
}

func (x *exchange) sendNotModified() {
	x.setCacheControl(true)
	x.w.WriteHeader(http.StatusNotModified)
}

// tagRecord gives the reply to a read of one key its ETag, and evaluates the
// request's preconditions. If it reports true, it has replied with 304.
func (x *exchange) tagRecord(present bool, value []byte) (unchanged bool, err error) {
	match, noneMatch := x.r.Header["If-Match"], x.r.Header["If-None-Match"]
	if x.q.Binary && match == nil && noneMatch == nil {
		return false, nil // The client libraries hash the value themselves, from its proof.
	}
	var etag string
	if present {
		etag = etagOf(value)
		x.setETag(etag)
	}
	switch {
	case match != nil && !listsTag(match, etag, false):
		return false, httpwire.Errorf(httpwire.ConditionFailed, "the key has no record that If-Match names")
	case x.renewable() && listsTag(noneMatch, etag, true):
		x.sendNotModified()
		return true, nil
	}
	return false, nil
}

// listsTag reports whether a header's lines name etag, which is empty if there is
// no record. With weak, so does its weak form, which a proxy that compresses makes.
func listsTag(lines []string, etag string, weak bool) bool {
	for _, line := range lines {
		for tag := range strings.SplitSeq(line, ",") {
			if tag = strings.TrimSpace(tag); etag != "" && (tag == "*" || tag == etag || weak && tag == "W/"+etag) {
				return true
			}
		}
	}
	return false
}
