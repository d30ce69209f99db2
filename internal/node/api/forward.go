package api

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// This file passes a reader's question on to a node that holds the answer. It
// asks only addresses from the shard map, and tells them to ask nobody else.

const (
	// forwardTimeout leaves a reader time for another holder. The wait for a
	// minimum epoch is over by then, since this node has waited first.
	forwardTimeout = 3 * time.Second
	// maxForwardConns bounds the connections to one other node, and those kept idle in all.
	maxForwardConns = 128
)

func newForwarder() *http.Client {
	return &http.Client{
		Timeout: forwardTimeout,
		Transport: &http.Transport{
			MaxConnsPerHost: maxForwardConns, MaxIdleConnsPerHost: maxForwardConns, MaxIdleConns: maxForwardConns,
			IdleConnTimeout: 10 * time.Second, DisableCompression: true,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// A holderReply is what another node answered.
type holderReply struct {
	status int
	header http.Header
	body   []byte
}

var errHolderFailed = httpwire.Errorf(httpwire.Unavailable, "a node that holds the shard did not answer")

// refusal returns why a reply is of no use.
func (r *holderReply) refusal() error {
	var e httpwire.Error
	if len(r.body) > smallBytes || json.Unmarshal(r.body, &e) != nil || e.Code == "" {
		return errHolderFailed
	}
	return httpwire.Errorf(e.Code, "%.300s", e.Message)
}

// inOrderOfAttempt turns a list of holders so that each attempt starts with another.
func (x *exchange) inOrderOfAttempt(nodes []httpwire.Node) []httpwire.Node {
	first := int(x.q.Attempt) % max(1, len(nodes))
	return slices.Concat(nodes[first:], nodes[:first])
}

// forward answers a read with the reply of one of the nodes that this node's own refusal
// names. If none gives one it returns a refusal, which names nobody. A batch of keys has
// no one holder, so its reader asks again and reaches another node.
func (s *Server) forward(x *exchange, own httpwire.Error) error {
	x.turn.Leave() // Two nodes that ask each other must not wait for each other's turns.
	var failure error = httpwire.Errorf(own.Code, "%s", own.Message)
	if x.r.Method == http.MethodPost && x.question == nil {
		return failure
	}
	for _, node := range x.inOrderOfAttempt(own.Nodes) {
		reply, err := s.askHolder(x, node.URL, x.q, x.question, x.hold)
		if err == nil && reply.status != http.StatusOK && (reply.status != http.StatusNotModified || !x.renewable()) {
			err = reply.refusal()
		}
		switch code := codeOf(err); {
		case err == nil:
			return x.relay(reply)
		case code == httpwire.ConditionFailed:
			return err
		case code != httpwire.NotHeld && (code != httpwire.Unavailable || codeOf(failure) == httpwire.NotHeld):
			failure = err // It says more than the refusal so far.
		}
	}
	return failure
}

func codeOf(err error) httpwire.Code {
	if err == nil {
		return ""
	}
	return asRefusal(err).Code
}

// relay sends a holder's answer on. How long caches may keep it is for this node to say.
func (x *exchange) relay(reply *holderReply) error {
	if etag := reply.header.Get("ETag"); etag != "" {
		x.setETag(etag)
	}
	if reply.status == http.StatusNotModified {
		x.sendNotModified()
		return nil
	}
	x.w.Header()["X-Content-Type-Options"] = noSniff
	if x.q.Binary {
		return x.send(http.StatusOK, typeBinary, reply.body)
	}
	return x.send(http.StatusOK, typeJSON, reply.body)
}

// askHolder sends q to x's path on another node, with a body unless that is nil.
// It calls admit with the size of the reply before it reads that into memory.
func (s *Server) askHolder(x *exchange, url string, q httpwire.Query, body []byte, admit func(bytes int64) error) (*holderReply, error) {
	if !s.liveness.up(url) {
		return nil, errHolderFailed
	}
	q.Local, q.Forward, q.Registry = true, false, s.fingerprint()[:httpwire.RegistryDigits]
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(x.r.Context(), method, url+x.r.URL.Path+"?"+q.Encode(), bytes.NewReader(body))
	if err != nil {
		return nil, errHolderFailed
	}
	if request.Header["If-Match"] = x.r.Header["If-Match"]; x.renewable() {
		request.Header["If-None-Match"] = x.r.Header["If-None-Match"]
	}
	response, err := s.forwarder.Do(request)
	if err != nil {
		return nil, errHolderFailed
	}
	defer response.Body.Close()
	size := response.ContentLength
	if size < 0 || size > httpwire.MaxReplyBytes {
		return nil, errHolderFailed
	}
	if err := admit(size); err != nil {
		return nil, err
	}
	reply := &holderReply{response.StatusCode, response.Header, make([]byte, size)}
	if _, err := io.ReadFull(response.Body, reply.body); err != nil {
		return nil, errHolderFailed
	}
	return reply, nil
}
