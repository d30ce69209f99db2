package api

import (
	"bytes"
	"compress/gzip"
	"net/http"
	"slices"
	"sync"

	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// This file sends the proofs of many keys in as few bytes as it can (journal/phone-client.md).

const (
	// packedGrowth is how many times their bytes the parts take while they are packed.
	packedGrowth = 6
	// Parts of over maxPackedBytes go as they are. They would be slow to compress, and together may be too long for one proof.
	maxPackedBytes = 1 << 20
)

// sendPacked sends all that g has gathered as one part, in the order of the keys.
func (s *Server) sendPacked(x *exchange, g *gathering, head httpwire.Head) error {
	if err := x.hold(packedGrowth * int64(g.bytes)); err != nil {
		return err
	}
	shape, runs := s.verifier().Key().Params().Shape, make([]proof.Run, len(g.keys))
	var indexes []int
	for _, part := range g.parts {
		some, err := proof.ParseMany(part.Proof, shape, part.Of(g.keys))
		if err != nil { // A holder is at fault. The reader finds that out as it does without packing.
			return x.sendBinary(&httpwire.Parts{Head: head, Parts: g.parts})
		}
		for j, i := range part.Indexes {
			runs[i], indexes = some[j], append(indexes, i)
		}
	}
	slices.Sort(indexes)
	packed := proof.Pack(shape, pick(g.keys, indexes), pick(runs, indexes))
	body := codec.Append(nil, &httpwire.Parts{Head: head, Parts: []verify.Part{{Indexes: indexes, Proof: codec.Append(nil, packed)}}})
	if !httpwire.AcceptsGzip(x.r.Header) {
		return x.send(http.StatusOK, typeBinary, body)
	}
	x.w.Header().Set("Content-Encoding", "gzip")
	err := x.send(http.StatusOK, typeBinary, compress(body, len(packed.Values), len(packed.Random)))
	if err != nil {
		x.w.Header().Del("Content-Encoding") // A refusal follows.
	}
	return err
}

var compressors = sync.Pool{New: func() any {
	w, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // The level is valid.
	return w
}}

// compress gzips a body that ends with about so many bytes of values, and then of random ones.
// Each kind gets blocks, and so codes, of its own. Under one code base64 would hardly shrink.
func compress(body []byte, values, random int) []byte {
	out, w := bytes.NewBuffer(make([]byte, 0, len(body))), compressors.Get().(*gzip.Writer)
	defer compressors.Put(w)
	w.Reset(out)
	fields := len(body) - values - random
	for _, kind := range [][]byte{body[:fields], body[fields:][:values], body[fields+values:]} {
		_, _ = w.Write(kind) // A buffer takes everything.
		_ = w.Flush()
	}
	_ = w.Close()
	return out.Bytes()
}
