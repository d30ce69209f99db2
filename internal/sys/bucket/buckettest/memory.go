package buckettest

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// pageKeys is small, so that listings have several pages.
const pageKeys = 20

// InMemory is Start for a test that needs many buckets, or copies of one. Its server checks no signature.
func InMemory(tb testing.TB) *Server { return inMemory(tb, map[string]object{}) }

// Clone returns another server with the objects that one InMemory has at this moment, and none of its faults.
func (s *Server) Clone(tb testing.TB) *Server {
	s.memory.mu.Lock()
	defer s.memory.mu.Unlock()
	return inMemory(tb, maps.Clone(s.memory.objects))
}

// Objects returns, by key, what a server InMemory has at this moment. The bytes must not be changed.
func (s *Server) Objects() map[string][]byte {
	s.memory.mu.Lock()
	defer s.memory.mu.Unlock()
	all := map[string][]byte{}
	for key, o := range s.memory.objects {
		all[key] = o.data
	}
	return all
}

func inMemory(tb testing.TB, objects map[string]object) *Server {
	s := &Server{memory: &memory{objects: objects}}
	s.direct, s.endpoint = listen(tb, s.memory), listen(tb, s.front(s.memory))
	return s
}

type object struct {
	data     []byte
	sum      [md5.Size]byte
	modified time.Time
}

type memory struct {
	mu      sync.Mutex
	objects map[string]object
}

func (m *memory) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	_, key, _ := strings.Cut(r.URL.Path[1:], "/")
	data, _ := io.ReadAll(r.Body) // A short body fails its sum.
	sum := md5.Sum(data)
	m.mu.Lock()
	found, exists := m.objects[key]
	reply := func() {}
	switch {
	case r.Method == http.MethodDelete:
		delete(m.objects, key)
		reply = func() { w.WriteHeader(http.StatusNoContent) }
	case r.Method == http.MethodPut && r.Header.Get("Content-MD5") != base64.StdEncoding.EncodeToString(sum[:]):
		reply = func() { Refuse(w, http.StatusBadRequest, "BadDigest", "") }
	case r.Method == http.MethodPut && exists && r.Header.Get("If-None-Match") != "":
		reply = func() { Refuse(w, http.StatusPreconditionFailed, "PreconditionFailed", "") }
	case r.Method == http.MethodPut:
		m.objects[key] = object{data, sum, time.Now()}
	case key == "":
		page := m.list(r.URL.Query())
		reply = func() { _ = xml.NewEncoder(w).Encode(page) }
	case !exists:
		reply = func() { Refuse(w, http.StatusNotFound, "NoSuchKey", "") }
	default:
		w.Header().Set("ETag", fmt.Sprintf(`"%x"`, found.sum))
		reply = func() { http.ServeContent(w, r, "", found.modified, bytes.NewReader(found.data)) }
	}
	m.mu.Unlock()
	reply()
}

type listed struct {
	Key          string
	Size         int
	LastModified string
}

type listing struct {
	XMLName               xml.Name `xml:"ListBucketResult"`
	IsTruncated           bool
	NextContinuationToken string
	Contents              []listed
	CommonPrefixes        []struct{ Prefix string }
}

func (m *memory) list(query url.Values) (page listing) {
	prefix, after := query.Get("prefix"), query.Get("continuation-token")
	var names []string
	for key := range m.objects {
		rest, ok := strings.CutPrefix(key, prefix)
		if folder, _, isDeeper := strings.Cut(rest, "/"); isDeeper && query.Has("delimiter") {
			key = prefix + folder + "/"
		}
		if ok && key > after && key > query.Get("start-after") {
			names = append(names, key)
		}
	}
	slices.Sort(names)
	if names = slices.Compact(names); len(names) > pageKeys {
		names, page.IsTruncated, page.NextContinuationToken = names[:pageKeys], true, names[pageKeys-1]
	}
	for _, key := range names {
		if o, ok := m.objects[key]; ok {
			page.Contents = append(page.Contents, listed{key, len(o.data), o.modified.UTC().Format(time.RFC3339Nano)})
		} else {
			page.CommonPrefixes = append(page.CommonPrefixes, struct{ Prefix string }{key})
		}
	}
	return page
}
