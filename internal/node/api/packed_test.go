package api_test

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

// js/test/packed.test.js unpacks such replies, and checks their proofs.
func TestAPackedReplyIsOnePartAndIsCompressedOnlyForThoseWhoAccept(t *testing.T) {
	s := newSite(t)
	ask := func(coding string, keys ...[]byte) reply {
		return s.do(http.DefaultClient, http.MethodPost, s.public[0].URL+"/v1/keys?shared=1&packed=1", codec.Append(nil, &httpwire.Keys{Keys: keys}), "Accept-Encoding", coding)
	}
	keys := bytes.Fields([]byte("h a/2 zz a/1"))
	var got httpwire.Parts
	plain := ask("br, gzip;q=0", keys...)
	if plain.binary(&got); len(got.Parts) != 1 || !slices.Equal(got.Parts[0].Indexes, []int{0, 1, 2, 3}) || got.Parts[0].Proof[0] != 0x19 {
		t.Errorf("got %+v", got.Parts)
	}
	r, err := gzip.NewReader(bytes.NewReader(ask("gzip", keys...).body))
	check(t, err)
	if body, err := io.ReadAll(r); err != nil || !bytes.Equal(body, plain.body) {
		t.Errorf("gzip gave %x, %v, want %x", body, err, plain.body)
	}

	s.Seal(readstest.Put("a", strings.Repeat("x", 1<<20)))
	if ask("gzip", []byte("a")).binary(&got); got.Parts[0].Proof[0] != 0x16 {
		t.Error("a large reply was packed")
	}
	s.postJSON("/v1/keys?shared=1&packed=1", `{"keys": ["a"]}`).refused(httpwire.BadInput)
}
