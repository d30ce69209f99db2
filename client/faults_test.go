package client_test

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"compress/zlib"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

// A faultCase is one that the TypeScript client also runs. testdata/faults/README.md explains it.
type faultCase struct {
	Name, Call, Log, Want     string
	Front, Once, Retry        bool
	Lies                      bool
	Proofs                    string
	MostRequests              int64
	Crowd                     int
	OutageMs, LeastMs, MostMs int64
	Reads, Holder             []string
	Scripts                   [][]string
}

// proxyReplies has, by name, what a proxy may send in a node's place.
var proxyReplies map[string]struct {
	Status  int
	Headers map[string]string
	Body    string
}

// sendAsProxy reports whether it has sent the reply of that name.
func sendAsProxy(w http.ResponseWriter, name string) bool {
	reply, ok := proxyReplies[name]
	if ok {
		for name, value := range reply.Headers {
			w.Header().Set(name, value)
		}
		w.WriteHeader(reply.Status)
		_, _ = w.Write([]byte(reply.Body))
	}
	return ok
}

func compressed(body []byte, coding string) []byte {
	var b bytes.Buffer
	w := map[string]io.WriteCloser{"gzip": gzip.NewWriter(&b), "deflate": zlib.NewWriter(&b)}[coding]
	must(w.Write(body))
	w.Close()
	return b.Bytes()
}

func TestTheFaultCasesOfBothClients(t *testing.T) {
	var cases, writes []faultCase
	if err := json.Unmarshal(must(os.ReadFile("../testdata/faults/proxies.json")), &proxyReplies); err != nil {
		t.Fatal(err)
	}
	if err := json.Unmarshal(must(os.ReadFile("../testdata/faults/cases.json")), &cases); err != nil {
		t.Fatal(err)
	}
	if err := json.Unmarshal(must(os.ReadFile("../testdata/faults/writes.json")), &writes); err != nil {
		t.Fatal(err)
	}
	for _, c := range append(cases, writes...) {
		t.Run(c.Name, func(t *testing.T) {
			t.Parallel()
			f := newFake(t, nil)
			f.put(nil)
			if f.put(nil); c.Log == "dated ahead" {
				f.clock = func() time.Time { return time.Now().Add(time.Hour) }
			}
			f.put(nil)
			run := map[string]func(*testing.T, *fake) string{"root": c.readRoot, "get": c.readRoot, "put": c.write, "commit": c.write}[c.Call]
			if got := run(t, f); got != c.Want {
				t.Errorf("got %q, want %q", got, c.Want)
			}
		})
	}
}

// replies returns a function that gives the next reply of a script.
func replies(script []string) func() string {
	var asked atomic.Int64
	return func() string { return script[min(int(asked.Add(1)), len(script))-1] }
}

func (c faultCase) readRoot(t *testing.T, f *fake) string {
	var served *history
	if c.Log == "retired" {
		served = newHistory(t)
		f.replaceSealer()
		for range f.put(nil) {
			served.seal(t, verify.Header{Time: time.Now()}, f.shards.Routes, nil)
		}
		f.config.RegistryKey = f.key.Bytes()
	}
	if c.Log == "restored" {
		stranger, _, _ := ed25519.GenerateKey(nil) // It never fails.
		f.config.RegistryKey = must(verify.NewRegistryKey(f.setup.Params, f.setup.VerifyingKey, []ed25519.PublicKey{stranger})).Bytes()
	}
	var requests, lies, outageEnd atomic.Int64
	scripts, holder, path := c.Scripts, f.shards.Peers[len(c.Scripts)%len(f.nodes)], httpwire.PathRoot
	if c.Holder != nil {
		scripts = append(scripts, c.Holder)
		f.place([]wire.Peer{holder.ID}, "g", "p")
	}
	if c.Call == "get" {
		path = httpwire.PathKey
	}
	for i, script := range scripts {
		next := replies(script)
		f.nodes[i].set(faults{history: served, pass: func(w http.ResponseWriter, r *http.Request, body []byte) {
			if c.Crowd > 0 && time.Now().UnixMilli() >= outageEnd.Load() || c.Holder != nil && !strings.HasPrefix(r.URL.Path, path) {
				_, _ = w.Write(body)
				return
			}
			if strings.HasPrefix(r.URL.Path, path) && i < len(c.Scripts) {
				requests.Add(1)
			}
			switch reply := next(); reply {
			case "honest":
			case "garbage":
				body = []byte("{}")
			case "forged":
				if r.URL.Path == httpwire.PathRoot {
					body[len(body)-8] ^= 1 // It is in a signature.
				}
			case "refers":
				w.WriteHeader(httpwire.NotHeld.HTTPStatus())
				body = must(json.Marshal(httpwire.Error{Code: httpwire.NotHeld, Nodes: []httpwire.Node{{ID: holder.ID, URL: holder.URL}}}))
			case "cut":
				panic(http.ErrAbortHandler)
			case "gzip", "deflate":
				w.Header().Set("Content-Encoding", reply)
				body = compressed(body, reply)
			default:
				if sendAsProxy(w, reply) {
					return
				}
				w.WriteHeader(httpwire.Code(reply).HTTPStatus())
				body = must(json.Marshal(httpwire.Error{Code: httpwire.Code(reply)}))
			}
			_, _ = w.Write(body)
		}})
	}
	if f.config.Seeds = f.config.Seeds[:len(c.Scripts)]; c.Front {
		f.config.Front = f.config.Seeds[0]
	}
	reader := f.client(client.Options{ReadTimeout: time.Hour, OnBadAnswer: func(string, error) { lies.Add(1) }})
	var crowd errgroup.Group
	if c.Crowd > 0 {
		must(reader.Root(t.Context()))
		outageEnd.Store(time.Now().UnixMilli() + c.OutageMs)
	}
	for range c.Crowd - 1 {
		crowd.Go(func() error {
			_, err := reader.Root(t.Context())
			return err
		})
	}
	began := time.Now()
	root, err := reader.Root(t.Context())
	if c.Call == "get" {
		_, err = reader.Get(t.Context(), []byte("a"))
	}
	err = cmp.Or(crowd.Wait(), err)
	if took := time.Since(began).Milliseconds(); took < c.LeastMs || c.MostMs > 0 && took > c.MostMs {
		t.Errorf("it took %d ms", took)
	}
	if c.MostRequests > 0 && requests.Load() > c.MostRequests || lies.Load() > 0 && !c.Lies {
		t.Errorf("there were %d requests, and %d answers were called false", requests.Load(), lies.Load())
	}
	refusal, refused := errors.AsType[*client.Refusal](err)
	switch {
	case err == nil:
		return fmt.Sprint("epoch ", root.Epoch)
	case errors.Is(err, client.ErrStale):
		return "stale"
	case errors.Is(err, client.ErrBadProof):
		return "false"
	case refused:
		return refusal.Code
	case strings.Contains(err.Error(), "https://moved.example/"):
		return "moved"
	}
	return "no answer"
}

func parseVerdict(text string) (r wire.Result) {
	words := strings.Fields(text)
	for n := range 32 {
		if slices.Contains(words, wire.Outcome(n).String()) {
			r.Outcome = wire.Outcome(n)
		}
		if slices.Contains(words, wire.Reason(n).String()) {
			r.Reason = wire.Reason(n)
		}
	}
	return r
}

func (c faultCase) write(t *testing.T, f *fake) string {
	var ids []wire.RequestID // guarded by f.mu
	primary, next := f.nodes[0], map[string]func() string{"a": replies(c.Scripts[0]), "z": replies(c.Scripts[len(c.Scripts)-1])}
	// treat returns no result for a cut.
	treat := func(about claim) []wire.Result {
		ids = append(ids, about.id)
		reply := next[string(about.keys[0])]()
		results := []wire.Result{parseVerdict(reply)}
		if primary.faults.lies = false; strings.HasPrefix(reply, "hidden ") {
			primary.bearOut([]claim{about}, results)
			return []wire.Result{refusal(wire.Overloaded)}
		}
		// The fake would otherwise make it true.
		if primary.faults.lies = strings.HasPrefix(reply, "false "); reply == "cut" {
			return nil
		}
		return results
	}
	f.setAll(faults{provesNothing: c.Proofs == "none", lacksLowIDs: c.Proofs == "not of a"})
	f.mu.Lock()
	primary.faults.write = func(writes []wire.Write, _ func() []wire.Result) []wire.Result {
		return treat(claimOfWrite(&writes[0]))
	}
	primary.faults.part = func(part *wire.Txn) wire.Result { return treat(claimOf(part))[0] }
	if read := replies(c.Reads); c.Reads != nil {
		f.config.Front = f.config.Seeds[0]
		primary.faults.pass = func(w http.ResponseWriter, _ *http.Request, body []byte) {
			if !sendAsProxy(w, read()) {
				_, _ = w.Write(body)
			}
		}
	}
	f.mu.Unlock()
	options, earlier := client.Options{ReadTimeout: time.Hour, WritePatience: time.Hour, MaxCreditWait: time.Hour}, client.RequestID{}
	if c.Once {
		options.WritePatience = -1
	}
	if c.Retry {
		earlier.Nonce[15] = 7
	}
	writer, got := f.client(options), client.Result{}
	if c.Call == "put" {
		got = must(writer.Write(t.Context(), client.Write{Key: []byte("a"), IfAbsent: true, RetryOf: earlier}))[0]
	} else {
		got = must(writer.Commit(t.Context(), client.Txn{Writes: []client.Write{{Key: []byte("a"), IfAbsent: true}, {Key: []byte("z"), IfAbsent: true}}, RetryOf: earlier}))
	}
	if root, err := writer.Root(t.Context()); err != nil || root.Epoch < got.Epoch {
		t.Errorf("afterwards the latest root is %v, with the error %v", root, err)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(ids) == 0 || slices.ContainsFunc(ids, func(id wire.RequestID) bool { return !isOf(id, got) }) {
		t.Errorf("the attempts have the ids %v, and the result has %v", ids, got.ID)
	}
	return strings.Join(strings.Fields(strings.TrimSuffix(fmt.Sprintf("%v %v %d", got.Outcome, got.Reason, got.Epoch), " 0")), " ")
}
