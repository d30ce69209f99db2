package api_test

import (
	"crypto/sha256"
	"math/big"
	"net/http"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/verify"
)

func TestKeyInJSON(t *testing.T) {
	s := newSite(t)
	for _, tc := range []struct{ query, key, want string }{
		{"key=a%2F1", "a/1", `"value":"one","present":true`},
		{"key_hex=612f32", "a/2", `"value_hex":"ff","present":true`},
		{"key=a/3", "a/3", `"value":"","present":true`},
		{"key_hex=ff", "\xff", `"key_hex":"ff","present":false`},
		{"key=h", "h", `"value":"aitch"`}, // by a redirect
	} {
		var got httpwire.KeyJSON
		r := s.get("/v1/key?" + tc.query)
		r.json(http.StatusOK, &got)
		answer, err := s.Verifier.CheckKey(verify.Root(got.Root), []byte(tc.key), got.Proof)
		if err != nil || answer.Present != got.Present || got.Epoch != 1 || !strings.Contains(string(r.body), tc.want) {
			t.Errorf("%s: got %s, %v; want %s", tc.query, r.body, err, tc.want)
		}
		if r.header.Get("Access-Control-Allow-Origin") != "*" || r.header.Get("Cache-Control") != "no-store" || got.SignedRoot != nil {
			t.Errorf("%s: got the headers %v and %s", tc.query, r.header, r.body)
		}
	}
}

func TestNamedEpochIsCacheable(t *testing.T) {
	s := newSite(t)
	path := "/v1/key?key=a/1&epoch=1&signed=1&format=bin&registry=" + s.Key.Fingerprint()
	first := s.get(path)
	s.Split(0, "a/2")
	for range 4 {
		s.Seal(readstest.Put("a/1", "later"))
	}
	if again := s.get(path); string(again.body) != string(first.body) || again.header.Get("Cache-Control") != "public, max-age=300, immutable" {
		t.Errorf("got %x, cached %q; want %x for ever", again.body, again.header.Get("Cache-Control"), first.body)
	}
}

func TestRootComesOnlyWhenLacking(t *testing.T) {
	s := newSite(t)
	var old, same, moved httpwire.Answer
	s.get("/v1/root?format=bin").binary(&old)
	held, err := s.Key.CheckSignedRoot(old.SignedRoot)
	check(t, err)
	if s.get("/v1/key?key=a/1&have=1&format=bin").binary(&same); same.SignedRoot != nil || same.Epoch != 1 {
		t.Errorf("a client that has the root got %+v", same.Head)
	}
	s.Seal()
	s.Seal()
	s.get("/v1/key?key=a/1&have=1&min_epoch=3&format=bin").binary(&moved)
	newest, err := s.Key.CheckSignedRoot(moved.SignedRoot)
	check(t, err)
	check(t, verify.CheckConsistency(held.Checkpoint, newest.Checkpoint, moved.Consistency))
	check(t, s.Verifier.CheckRecord(newest.Root, []byte("a/1"), []byte("one"), moved.Proof))

	var alone httpwire.Consistency
	if s.get("/v1/consistency?old_size=2&new_size=4&format=bin").binary(&alone); len(alone.Proof) == 0 || alone.Proof[0] != moved.Consistency[0] {
		t.Errorf("got the proof %x, want %x", alone.Proof, moved.Consistency)
	}
}

func TestEachRefusalHasItsCode(t *testing.T) {
	s := newSite(t)
	for range 10 {
		s.Seal()
	}
	for path, code := range map[string]httpwire.Code{
		"/v1/key":                                  httpwire.BadInput,
		"/v1/key?key=a&epoc=1":                     httpwire.BadInput,
		"/v1/key?key=a&key_hex=61":                 httpwire.BadInput,
		"/v1/key?key=" + strings.Repeat("k", 1025): httpwire.BadInput,
		"/v1/range?format=bin&start=" + strings.Repeat("k", 1025): httpwire.BadInput,
		"/v1/range?end=" + strings.Repeat("k", 1025):              httpwire.BadInput,
		"/v1/range?start=b&end=a":                                 httpwire.BadInput,
		"/v1/consistency?old_size=3&new_size=2":                   httpwire.BadInput,
		"/v1/pages":                                               httpwire.BadInput,
		"/v1/pages?shard=11":                                      httpwire.NotFound,
		"/v2/key":                                                 httpwire.NotFound,
		"/v1/keys":                                                httpwire.BadMethod,
		"/v1/key?key=a&epoch=99":                                  httpwire.FutureEpoch,
		"/v1/key?key=a&min_epoch=99":                              httpwire.FutureEpoch,
		"/v1/root?epoch=99":                                       httpwire.FutureEpoch,
		"/v1/key?key=a&epoch=1":                                   httpwire.OutsideWindow,
		"/v1/commitments?epoch=1":                                 httpwire.OutsideWindow,
		"/v1/key?key=h&local=1":                                   httpwire.NotHeld,
	} {
		if e := s.get(path).refused(code); e.Epoch != 11 {
			t.Errorf("%s: the refusal names epoch %d, want 11", path, e.Epoch)
		}
	}
	s.SealersDown.Store(true)
	s.get("/v1/status").refused(httpwire.Unavailable)
}

func TestRedirectsReachALiveHolderAndEnd(t *testing.T) {
	s := newSite(t)
	s.public[1].Close()
	s.Nodes[2].Recovering.Store(true)
	for range 10 {
		var got httpwire.KeyJSON
		r := s.get("/v1/key?key=h")
		if r.json(http.StatusOK, &got); !strings.HasPrefix(r.url, s.public[3].URL) {
			t.Errorf("answered by %s, want %s", r.url, s.public[3].URL)
		}
	}
	s.Nodes[3].Recovering.Store(true)
	if e := s.get("/v1/key?key=h").refused(httpwire.Recovering); len(e.Nodes) != 2 {
		t.Errorf("the last refusal names %v", e.Nodes)
	}
}

func TestBatchOfKeys(t *testing.T) {
	s := newSite(t)
	s.Seal(readstest.Put("a/1", "two"))
	ask := func(items ...httpwire.Question) reply {
		return s.do(http.DefaultClient, http.MethodPost, s.public[0].URL+"/v1/keys", codec.Append(nil, &httpwire.Questions{Items: items}))
	}
	a, h := httpwire.Question{Key: []byte("a/1")}, httpwire.Question{Key: []byte("h")}
	var got httpwire.Answers
	ask(a, h, httpwire.Question{Key: a.Key, Epoch: httpwire.Some(1)}, httpwire.Question{}, httpwire.Question{Key: a.Key, Epoch: httpwire.Some(9)}).binary(&got)
	check(t, s.Verifier.CheckRecord(s.Root(2), a.Key, []byte("two"), got.Items[0].Proof))
	check(t, s.Verifier.CheckRecord(s.Root(1), a.Key, []byte("one"), got.Items[2].Proof))
	for i, want := range []httpwire.Code{"", httpwire.NotHeld, "", httpwire.BadInput, httpwire.FutureEpoch} {
		if got.Items[i].Code != want {
			t.Errorf("item %d: got %q, want %q", i, got.Items[i].Code, want)
		}
	}

	var redirected httpwire.Answers
	ask(h).binary(&redirected)
	check(t, s.Verifier.CheckRecord(s.Root(2), h.Key, []byte("aitch"), redirected.Items[0].Proof))
	ask().refused(httpwire.BadInput)
	ask(make([]httpwire.Question, httpwire.MaxBatchKeys+1)...).refused(httpwire.BadInput)

	s.Seal(readstest.Put("a/1", strings.Repeat("x", 1<<20)))
	var large httpwire.Answers
	if ask(a, a, a, a, a, a).binary(&large); large.Items[0].Code != "" || large.Items[5].Code != httpwire.TooLarge {
		t.Errorf("six large values: got the codes %q to %q", large.Items[0].Code, large.Items[5].Code)
	}
}

func TestRangeContinues(t *testing.T) {
	s := newSite(t)
	var first, second, prefixed httpwire.RangeJSON
	if s.get("/v1/range?start=a/2&end=i").json(http.StatusOK, &first); len(first.Records) != 2 || first.Complete || string(first.NextHex) != "g" {
		t.Fatalf("got %+v, want two records and the end of the shard", first)
	}
	s.get("/v1/range?start=g&end=i&epoch=1").json(http.StatusOK, &second)
	whole, err := s.Verifier.CheckRange(s.Root(1), verify.Question{Start: []byte("a/2"), End: []byte("i")}, [][]byte{first.Proof, second.Proof})
	if err != nil || len(whole.Records) != 3 || !second.Complete {
		t.Errorf("got %+v, %v", whole, err)
	}
	s.get("/v1/range?prefix=a/&limit=1&keys_only=1").json(http.StatusOK, &prefixed)
	if want := sha256.Sum256([]byte("one")); len(prefixed.Records) != 1 || string(prefixed.Records[0].ValueHash) != string(want[:]) || prefixed.Complete {
		t.Errorf("got %+v", prefixed)
	}
}

// The commitments add up to the root, and each is that of the shard's pages.
func TestAudit(t *testing.T) {
	s := newSite(t)
	s.Seal(readstest.Put("a/1", "changed"))
	params := s.Key.Params()
	times := func(p scheme.Point, x scheme.Scalar) *scheme.Point {
		return p.ScalarMultiplication(&p, x.BigInt(new(big.Int)))
	}
	var list httpwire.Commitments
	s.get("/v1/commitments?epoch=1&format=bin").binary(&list)
	var sum scheme.Point
	for _, shard := range list.Shards {
		var pages httpwire.Pages
		q := httpwire.Query{Shard: httpwire.Some(uint64(shard.Shard)), Epoch: httpwire.Some(1), Binary: true}
		s.get("/v1/pages?" + q.Encode()).binary(&pages)
		var data scheme.Point
		for _, p := range pages.Pages {
			whole := page.Page{Lo: p.Lo, Hi: p.Hi}
			for _, r := range p.Records {
				whole.Records = append(whole.Records, page.Record{Key: r.Key, ValueHash: sha256.Sum256(r.Value)})
			}
			data.Add(&data, times(params.SlotBase(shard.Shard, p.Slot), page.Digest(params, shard.Shard, p.Slot, &whole)))
		}
		if data != shard.Data {
			t.Errorf("the pages of shard %d do not give its data", shard.Shard)
		}
		sum.Add(&sum, &data).Add(&sum, times(params.DeedBase(shard.Shard), params.Deed(shard.Lo, shard.Hi)))
	}
	if got := verify.Root(sum.Bytes()); got != s.Root(1) {
		t.Errorf("the shards add up to %s, want %s", got, s.Root(1))
	}

	for shard, changed := range map[uint64]bool{0: true, 1: false} {
		var proofs [2]httpwire.ShardJSON
		for i := range proofs {
			q := httpwire.Query{Shard: httpwire.Some(shard), Epoch: httpwire.Some(uint64(1 + i))}
			s.get("/v1/shard?"+q.Encode()).json(http.StatusOK, &proofs[i])
		}
		if err := s.Verifier.CheckUnchanged(uint32(shard), s.Root(1), s.Root(2), proofs[0].Proof, proofs[1].Proof); (err != nil) != changed {
			t.Errorf("shard %d: got %v, but changed is %v", shard, err, changed)
		}
	}
}

func TestDescriptions(t *testing.T) {
	s := newSite(t)
	s.get("/v1/key?key=a/1")
	for path, want := range map[string]string{
		"/v1/map":                     `{"shard":1,"lo_hex":"67","hi_hex":"6e","primary":2,"members":[2,3,4]}`,
		"/v1/status":                  `"shards":4,"shards_without_quorum":0,"shards_under_replicated":0`,
		"/v1/stats":                   `{"shard":0,"primary":true,"ready":true,"slots_used":1,"records":3,`,
		"/v1/pages?shard=1":           `"records":[{"key":"h","value":"aitch"}]`,
		"/v1/commitments":             `{"shard":3,"lo_hex":"74","hi_hex":""`,
		"/v1/registry-key?format=bin": string(s.Key.Bytes()),
		"/livez":                      "ok",
		"/readyz":                     "ok",
		"/metrics":                    "\nshardroot_own_total 7\n",
		"/metrics?":                   "\nshardroot_proofs_total 1\n",
	} {
		if r := s.get(path); r.status != http.StatusOK || !strings.Contains(string(r.body), want) {
			t.Errorf("%s: got %d %s, want %s", path, r.status, r.body, want)
		}
	}
	r := s.do(http.DefaultClient, http.MethodOptions, s.public[0].URL+"/v1/keys", nil)
	if r.status != http.StatusNoContent || r.header.Get("Access-Control-Allow-Methods") != "GET, POST" {
		t.Errorf("the preflight got %d %v", r.status, r.header)
	}
	s.Nodes[0].Recovering.Store(true)
	s.get("/readyz").refused(httpwire.Recovering)
}

func TestABatchAtHandWaitsForNoOldEpoch(t *testing.T) {
	s := newSite(t)
	for range 5 {
		s.Seal(readstest.Put("a/1", "two"))
	}
	key := []byte("a/1")
	expect := func(query string, want httpwire.Code) {
		t.Helper()
		var got httpwire.Answers
		questions := httpwire.Questions{Items: []httpwire.Question{{Key: key}, {Key: key, Epoch: httpwire.Some(1)}}}
		s.do(http.DefaultClient, http.MethodPost, s.public[0].URL+"/v1/keys"+query, codec.Append(nil, &questions)).binary(&got)
		if got.Items[0].Code != "" || got.Items[1].Code != want {
			t.Fatalf("%q: got the codes %q and %q, want none and %q", query, got.Items[0].Code, got.Items[1].Code, want)
		}
		if want == "" {
			check(t, s.Verifier.CheckRecord(s.Root(1), key, []byte("one"), got.Items[1].Proof))
		}
	}
	expect("?at_hand=1", "")
	s.Nodes[0].Prover(0).Forget(3)
	expect("?at_hand=1", httpwire.NotHeld)
	expect("", "")
}
