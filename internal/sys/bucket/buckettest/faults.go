package buckettest

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/sys/wait"
)

// LoseReply lets the server do what was asked, and then drops the connection.
func LoseReply(_ http.ResponseWriter, r *http.Request, server http.Handler) {
	server.ServeHTTP(httptest.NewRecorder(), r)
	panic(http.ErrAbortHandler)
}

// FlipBit damages an object on its way, in either direction.
func FlipBit(w http.ResponseWriter, r *http.Request, server http.Handler) {
	flip := func(data []byte) []byte {
		if len(data) > 0 {
			data[len(data)/2] ^= 1
		}
		return data
	}
	body, _ := io.ReadAll(r.Body) // A short body is only more damage.
	r.Body = io.NopCloser(bytes.NewReader(flip(body)))
	reply := httptest.NewRecorder()
	if server.ServeHTTP(reply, r); r.Method == http.MethodGet && reply.Code == http.StatusOK && !strings.Contains(r.URL.RawQuery, "list-type") {
		flip(reply.Body.Bytes())
	}
	send(w, reply, reply.Body.Len())
}

// send gives a reply's header, and the next so many bytes of its body.
func send(w http.ResponseWriter, reply *httptest.ResponseRecorder, size int) {
	if reply.Code != 0 {
		maps.Copy(w.Header(), reply.Header())
		w.Header().Set("Content-Length", fmt.Sprint(reply.Body.Len()))
		w.WriteHeader(reply.Code)
		reply.Code = 0
	}
	_, _ = w.Write(reply.Body.Next(size)) // The client may have gone.
	_ = http.NewResponseController(w).Flush()
}

// Cut ends a reply halfway through its body.
func Cut(w http.ResponseWriter, r *http.Request, server http.Handler) {
	reply := httptest.NewRecorder()
	server.ServeHTTP(reply, r)
	send(w, reply, reply.Body.Len()/2)
	panic(http.ErrAbortHandler)
}

// Drip sends a reply's body at ten bytes a second.
func Drip(w http.ResponseWriter, r *http.Request, server http.Handler) {
	reply := httptest.NewRecorder()
	server.ServeHTTP(reply, r)
	for send(w, reply, 0); reply.Body.Len() > 0 && wait.For(r.Context(), 100*time.Millisecond); {
		send(w, reply, 1)
	}
}

// Throttle asks for fewer requests.
func Throttle(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
	Refuse(w, http.StatusServiceUnavailable, "SlowDown", "Please reduce your request rate.")
}

// Deny refuses the credential.
func Deny(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
	Refuse(w, http.StatusForbidden, "AccessDenied", "Access Denied")
}

// Empty answers with 200 and no body, and does nothing.
func Empty(_ http.ResponseWriter, r *http.Request, _ http.Handler) {
	_, _ = io.Copy(io.Discard, r.Body)
}

// IgnoreConditions makes a conditional put a plain one. That breaks its signature, so it needs a server InMemory.
func IgnoreConditions(w http.ResponseWriter, r *http.Request, server http.Handler) {
	r.Header.Del("If-None-Match")
	server.ServeHTTP(w, r)
}

// RefuseConditions answers a conditional put as Backblaze does.
func RefuseConditions(w http.ResponseWriter, r *http.Request, server http.Handler) {
	if r.Header.Get("If-None-Match") != "" {
		Refuse(w, http.StatusNotImplemented, "NotImplemented", "A header you provided implies functionality that is not implemented")
	} else {
		server.ServeHTTP(w, r)
	}
}

// HideMissing denies a read of an object that is absent, as Ceph does.
func HideMissing(w http.ResponseWriter, r *http.Request, server http.Handler) {
	reply := httptest.NewRecorder()
	if server.ServeHTTP(reply, r); reply.Code == http.StatusNotFound {
		Deny(w, r, server)
	} else {
		send(w, reply, reply.Body.Len())
	}
}

// First has a fault strike the first so many requests.
func First(count int64, fault Fault) Fault {
	var seen atomic.Int64
	return func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if seen.Add(1) <= count {
			fault(w, r, server)
		} else {
			server.ServeHTTP(w, r)
		}
	}
}

// Hang never answers.
func Hang(_ http.ResponseWriter, r *http.Request, _ http.Handler) {
	_, _ = io.Copy(io.Discard, r.Body) // Only then does the context end with the connection.
	<-r.Context().Done()
}

// Down drops each connection.
func Down(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) }

// Refuse answers with one of S3's errors.
func Refuse(w http.ResponseWriter, status int, code, message string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%s</Message></Error>", code, message)
}

// Full refuses each put.
func Full(w http.ResponseWriter, r *http.Request, server http.Handler) {
	if r.Method == http.MethodPut {
		Refuse(w, http.StatusForbidden, "QuotaExceeded", "The bucket is full.")
	} else {
		server.ServeHTTP(w, r)
	}
}
