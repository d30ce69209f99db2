package api

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file passes a reader's question on to a node that holds the answer. It
// asks only addresses from the shard map, and tells them to ask nobody else.

const (
	// forwardTimeout leaves a reader time for another holder. The wait for a
	// minimum epoch is over by then, since this node has waited first.
	forwardTimeout = 3 * time.Second
	// No holder is waited for once readTimeout has passed since a request had all come. A front gives a node 8 s.
	readTimeout = 7 * time.Second
	// maxAsked bounds the nodes that are asked about one key, those that others name included.
	maxAsked = 24
)

// A holderReply is what another node answered.
type holderReply struct {
	status int
	header http.Header
	body   []byte
}

var errHolderFailed = httpwire.Errorf(httpwire.Unavailable, "a node that holds the shard did not answer")

// refusalOf returns why a reply is of no use, and the other nodes that it names. Only a
// shard's holders know who had it before. Their addresses are taken from the map.
func (s *Server) refusalOf(r *holderReply) (referred []httpwire.Node, _ error) {
	var e httpwire.Error
	if len(r.body) > smallBytes || json.Unmarshal(r.body, &e) != nil || e.Code == "" {
		return nil, errHolderFailed
	}
	for _, named := range e.Nodes[:min(len(e.Nodes), maxAsked)] {
		if node, ok := s.prover.Address(named.ID); ok && node.ID != s.cfg.Self {
			referred = append(referred, node)
		}
	}
	return referred, httpwire.Errorf(e.Code, "%.300s", e.Message)
}

// weakCodes give way to any other, and each to those after it. So a reader hears that an epoch
// is gone only if every holder says so, and that they lack it only if none is away.
var weakCodes = []httpwire.Code{httpwire.OutsideWindow, httpwire.NotHeld, httpwire.Unavailable}

// amend adds a holder's failure to the refusal of a read of that epoch. The first holder's replaces this node's own.
func amend(refusal *httpwire.Error, failure httpwire.Error, first bool, epoch uint64) {
	if i := slices.Index(weakCodes, failure.Code); failure.Code == refusal.Code || !first && i >= 0 && !slices.Contains(weakCodes[:i], refusal.Code) {
		return
	}
	refusal.Code, refusal.Message, refusal.Next = failure.Code, failure.Message, httpwire.Landing{}
	if failure.Code == httpwire.OutsideWindow {
		refusal.Next.Epoch = epoch + 1 // This epoch's holders do not speak for later ones.
	}
}

// withReferrals returns the nodes that are left to ask, followed by those referred to that are new.
func withReferrals(left, referred []httpwire.Node, asked []wire.Peer) []httpwire.Node {
	for _, node := range referred {
		waits := slices.ContainsFunc(left, func(n httpwire.Node) bool { return n.ID == node.ID })
		if !waits && !slices.Contains(asked, node.ID) && len(left)+len(asked) < maxAsked {
			left = append(slices.Clip(left), node)
		}
	}
	return left
}

// inOrderOfAttempt turns a list of holders so that each attempt starts with another.
func (x *exchange) inOrderOfAttempt(nodes []httpwire.Node) []httpwire.Node {
	first := int(x.q.Attempt) % max(1, len(nodes))
	return slices.Concat(nodes[first:], nodes[:first])
}

// forward answers a read with the reply of one of the nodes that this node's own refusal
// names, or that theirs do. If none gives one it returns a refusal, which names nobody. A batch of keys has
// no one holder, so its reader asks again and reaches another node.
func (s *Server) forward(x *exchange, own httpwire.Error) error {
	x.permit.Leave() // Two nodes that ask each other must not wait for each other's permits.
	failure := httpwire.Errorf(own.Code, "%s", own.Message)
	if x.r.Method == http.MethodPost && x.question == nil {
		return failure
	}
	var asked []wire.Peer
	for left := x.inOrderOfAttempt(own.Nodes); len(left) > 0; {
		reply, err := s.askHolder(x, left[0].URL, x.q, x.question, x.hold)
		asked, left = append(asked, left[0].ID), left[1:]
		if err == nil && reply.status != http.StatusOK && (reply.status != http.StatusNotModified || !x.renewable()) {
			var referred []httpwire.Node
			referred, err = s.refusalOf(reply)
			left = withReferrals(left, referred, asked)
		}
		switch {
		case err == nil:
			return x.relay(reply)
		case codeOf(err) == httpwire.ConditionFailed:
			return err
		}
		amend(failure, asRefusal(err), len(asked) == 1, x.q.Epoch.N)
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
	ctx, cancel := context.WithDeadline(x.r.Context(), x.askedAt.Add(readTimeout))
	defer cancel()
	if ctx.Err() != nil || !s.liveness.up(url) {
		return nil, errHolderFailed
	}
	q.Local, q.Forward, q.Attempt, q.Registry = true, false, 0, s.fingerprint()[:httpwire.RegistryDigits]
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, url+x.r.URL.Path+"?"+q.Encode(), bytes.NewReader(body))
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
