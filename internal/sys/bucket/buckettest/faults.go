package buckettest

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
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
	maps.Copy(w.Header(), reply.Header())
	w.WriteHeader(reply.Code)
	_, _ = w.Write(reply.Body.Bytes()) // The client may have gone.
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
