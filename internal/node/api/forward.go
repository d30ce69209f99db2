package api

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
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

// askHolder sends q to x's path on another node, with a body unless that is nil.
// It calls admit with the size of the reply before it reads that into memory.
func (s *Server) askHolder(x *exchange, url string, q httpwire.Query, body []byte, admit func(bytes int64) error) (*holderReply, error) {
	if !s.liveness.up(url) {
		return nil, errHolderFailed
	}
	q.Local, q.Registry = true, s.fingerprint()[:httpwire.RegistryDigits]
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(x.r.Context(), method, url+x.r.URL.Path+"?"+q.Encode(), bytes.NewReader(body))
	if err != nil {
		return nil, errHolderFailed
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
