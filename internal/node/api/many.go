package api

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"net/http"
	"strings"
	"sync"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/proving"
	"github.com/shardroot/shardroot/internal/node/reads"
	"github.com/shardroot/shardroot/verify"
)

// This file proves many keys at one epoch. A node proves those that it holds, and
// gathers the rest from their holders, so that a reader needs no shard map.

const (
	// maxKeysJSONBytes has room for the longest keys in hex.
	maxKeysJSONBytes = 2 * maxQuestionsBytes
	// gatherAtOnce bounds the nodes that one request waits for at a time.
	gatherAtOnce = 16
)

// postKeys tells the two kinds of batch apart. The plain binary one holds
// unrelated reads, each of which gets a proof of its own.
func (s *Server) postKeys(x *exchange) error {
	inJSON := x.bodyIsJSON()
	if x.q.Packed && (inJSON || !x.q.Shared) {
		return httpwire.Errorf(httpwire.BadInput, "packed needs shared, and a binary body")
	} else if inJSON || x.q.Shared {
		return s.many(x, inJSON)
	}
	return s.keys(x)
}

func (s *Server) readKeys(x *exchange, inJSON bool) ([][]byte, error) {
	body, err := x.readBody(maxKeysJSONBytes)
	if err != nil {
		return nil, err
	}
	var batch httpwire.Keys
	if inJSON {
		batch.Keys, err = parseKeysJSON(body)
	} else {
		err = decodeBody(body, &batch)
	}
	if err != nil {
		return nil, err
	}
	if len(batch.Keys) == 0 {
		return nil, httpwire.Errorf(httpwire.BadInput, "the batch is empty")
	}
	for i, key := range batch.Keys {
		if err := verify.ValidateKey(key); err != nil {
			return nil, httpwire.Errorf(httpwire.BadInput, "key %d: %v", i, err)
		}
	}
	return batch.Keys, nil
}

// parseKeysJSON reads {"keys": [...]} or {"keys_hex": [...]}. It goes token by
// token, so that a long list is refused before it takes memory.
func parseKeysJSON(body []byte) (keys [][]byte, err error) {
	malformed := httpwire.Errorf(httpwire.BadInput, `the body must be {"keys": [strings]} or {"keys_hex": [strings]}`)
	decoder := json.NewDecoder(bytes.NewReader(body))
	next := func() json.Token {
		token, _ := decoder.Token() // A nil token fits nowhere below.
		return token
	}
	start, name, list := next(), next(), next()
	if start != json.Delim('{') || name != "keys" && name != "keys_hex" || list != json.Delim('[') {
		return nil, malformed
	}
	for token := next(); token != json.Delim(']'); token = next() {
		text, ok := token.(string)
		key := []byte(text)
		switch {
		case !ok:
			return nil, malformed
		case len(keys) == httpwire.MaxBatchKeys:
			return nil, httpwire.Errorf(httpwire.TooLarge, "a batch has at most %d keys", httpwire.MaxBatchKeys)
		case name == "keys_hex":
			if key, err = hex.DecodeString(text); err != nil {
				return nil, httpwire.Errorf(httpwire.BadInput, "key %d: want pairs of hex digits", len(keys))
			}
		case strings.ContainsRune(text, utf8.RuneError):
			// The decoder puts that rune in the place of bad text, which would make another key.
			return nil, httpwire.Errorf(httpwire.BadInput, "key %d is not UTF-8, or has U+FFFD: use keys_hex", len(keys))
		}
		keys = append(keys, key)
	}
	if next() != json.Delim('}') || len(bytes.TrimSpace(body[decoder.InputOffset():])) > 0 {
		return nil, malformed
	}
	return keys, nil
}

// A gathering is the answer to one request for many keys or spans, as it grows.
type gathering struct {
	keys  [][]byte // nil for spans
	epoch uint64
	// A holder is sent query, with the epoch, and the question about some indexes.
	query    httpwire.Query
	question func(indexes []int) codec.Walker
	// newReply returns what to decode its reply into, and the parts of that.
	newReply func() (codec.Walker, *httpwire.Parts)

	mu    sync.Mutex // held to change the rest, or the exchange
	parts []verify.Part
	bytes int
	// refusals holds, for each key that no part is about, why not and who may do better.
	refusals []*httpwire.Error
	asked    [][]wire.Peer // for each key
}

func (s *Server) many(x *exchange, inJSON bool) error {
	keys, err := s.readKeys(x, inJSON)
	if err != nil {
		return err
	}
	g := &gathering{keys: keys, query: httpwire.Query{Shared: true}}
	g.question = func(indexes []int) codec.Walker { return &httpwire.Keys{Keys: pick(keys, indexes)} }
	g.newReply = func() (codec.Walker, *httpwire.Parts) {
		parts := new(httpwire.Parts)
		return parts, parts
	}
	if g.epoch, err = s.epoch(x, keys[0]); err != nil {
		return err
	}
	if err := x.hold(2*lookupBytes*int64(len(keys)) + reads.ScratchBytes(len(keys))); err != nil {
		return err
	}
	g.refusals = make([]*httpwire.Error, len(keys))
	if err := s.proveOwn(x, g); err != nil {
		return err
	}
	s.gatherAll(x, g)
	if len(g.parts) == 0 {
		return g.refusals[0]
	}
	if inJSON && !x.q.Binary {
		return s.sendPartsJSON(x, g)
	}
	reply := httpwire.Parts{Parts: g.parts}
	if reply.Head, err = s.head(x, g.epoch); err != nil {
		return err
	} else if x.q.Packed && g.bytes <= maxPackedBytes {
		return s.sendPacked(x, g, reply.Head)
	}
	return x.sendBinary(&reply)
}

func pick[T any](items []T, indexes []int) []T {
	picked := make([]T, len(indexes))
	for j, i := range indexes {
		picked[j] = items[i]
	}
	return picked
}

// refuse notes why this node has no part for index i.
func (g *gathering) refuse(x *exchange, i int, err error) {
	g.refusals[i] = new(asRefusal(err))
	g.refusals[i].Nodes = x.inOrderOfAttempt(g.refusals[i].Nodes)
}

// gatherAll asks holders for what this node has refused, unless the request is local.
func (s *Server) gatherAll(x *exchange, g *gathering) {
	g.asked = make([][]wire.Peer, len(g.refusals))
	for more := !x.q.Local; more; {
		more = s.gather(x, g)
	}
}

// proveOwn adds the part for the keys that this node can prove.
func (s *Server) proveOwn(x *exchange, g *gathering) (err error) {
	var part verify.Part
	var keys, proofs [][]byte
	lookups := make([]proving.Lookup, len(g.keys))
	for i, key := range g.keys {
		lookups[i] = proving.Lookup{Epoch: g.epoch, Key: key}
	}
	s.lookUp(x, lookups)
	for i := range lookups {
		if l := &lookups[i]; l.Err != nil {
			g.refuse(x, i, l.Err)
		} else {
			part.Indexes, keys, proofs = append(part.Indexes, i), append(keys, l.Key), append(proofs, l.Proof)
		}
	}
	if len(keys) > 0 {
		part.Proof, err = proof.Join(s.verifier().Key().Params().Shape, keys, proofs)
		g.parts, g.bytes = append(g.parts, part), len(part.Proof)
	}
	return err
}

// gather asks each unproven key's next holder, with one request for each node. It
// reports whether there was anyone left to ask.
func (s *Server) gather(x *exchange, g *gathering) bool {
	byNode := map[string][]int{}
	for i, refusal := range g.refusals {
		if refusal != nil && len(refusal.Nodes) > 0 {
			next := refusal.Nodes[0]
			byNode[next.URL], g.asked[i], refusal.Nodes = append(byNode[next.URL], i), append(g.asked[i], next.ID), refusal.Nodes[1:]
		}
	}
	var group errgroup.Group
	group.SetLimit(gatherAtOnce)
	for url, indexes := range byNode {
		group.Go(func() error {
			s.gatherFrom(x, g, url, indexes)
			return nil
		})
	}
	_ = group.Wait() // Failures are among the refusals.
	return len(byNode) > 0
}

// gatherFrom adds what one node proves of the keys at indexes. It does not check
// the proofs: the reader does.
func (s *Server) gatherFrom(x *exchange, g *gathering, url string, indexes []int) {
	q := g.query
	q.Epoch, q.Binary = httpwire.Some(g.epoch), true
	reply, err := s.askHolder(x, url, q, codec.Append(nil, g.question(indexes)), func(bytes int64) error {
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.bytes >= fullAnswersBytes {
			return errAnswersFull
		}
		g.bytes += int(bytes)
		return x.hold(2 * bytes)
	})
	whole, got := g.newReply()
	var referred []httpwire.Node
	if err == nil && (reply.status != http.StatusOK || codec.Decode(reply.body, whole) != nil || !got.Fits(len(indexes))) {
		referred, err = s.refusalOf(reply)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if err != nil {
		failure := asRefusal(err)
		for _, i := range indexes {
			if amend(g.refusals[i], failure, len(g.asked[i]) == 1, g.epoch); failure.Code == httpwire.TooLarge {
				g.refusals[i].Nodes = nil
			} else {
				g.refusals[i].Nodes = withReferrals(g.refusals[i].Nodes, referred, g.asked[i])
			}
		}
		return
	}
	for _, part := range got.Parts {
		for j, i := range part.Indexes {
			part.Indexes[j], g.refusals[indexes[i]] = indexes[i], nil
		}
		g.parts = append(g.parts, part)
	}
}

// sendPartsJSON reads the records back from the proofs, so that the two cannot differ.
func (s *Server) sendPartsJSON(x *exchange, g *gathering) (err error) {
	if err := x.hold(jsonGrowth * int64(g.bytes)); err != nil {
		return err
	}
	x.proof = x.proof[:0] // Its memory has just been counted.
	reply := httpwire.PartsJSON{Items: make([]httpwire.ItemJSON, len(g.keys)), Complete: true}
	for i, refusal := range g.refusals {
		item := &reply.Items[i]
		if item.Key, item.KeyHex = httpwire.TextOrHex(g.keys[i]); refusal != nil {
			item.Code, reply.Complete = refusal.Code, false
		}
	}
	for _, part := range g.parts {
		answers, err := s.verifier().UncheckedPart(part.Of(g.keys), part.Proof)
		if err != nil {
			return err
		}
		for j, i := range part.Indexes {
			item := &reply.Items[i]
			if item.Present = &answers[j].Present; answers[j].Present {
				item.Value, item.ValueHex = httpwire.TextOrHex(answers[j].Value)
			}
		}
		reply.Parts = append(reply.Parts, httpwire.PartJSON(part))
	}
	if reply.RootJSON, err = s.headJSON(x, g.epoch); err != nil {
		return err
	}
	return x.sendJSON(http.StatusOK, reply)
}
