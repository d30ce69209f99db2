package client_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

// A faultCase is one that the TypeScript client also runs. testdata/faults/README.md explains it.
type faultCase struct {
	Name, Call, Log, Want string
	Front, Once, Retry    bool
	Scripts               [][]string
}

func TestTheFaultCasesOfBothClients(t *testing.T) {
	var cases []faultCase
	if err := json.Unmarshal(must(os.ReadFile("../testdata/faults/cases.json")), &cases); err != nil {
		t.Fatal(err)
	}
	for _, c := range cases {
		t.Run(c.Name, func(t *testing.T) {
			t.Parallel()
			f := newFake(t, nil)
			f.put(nil)
			if f.put(nil); c.Log == "dated ahead" {
				f.clock = func() time.Time { return time.Now().Add(time.Hour) }
			}
			f.put(nil)
			run := map[string]func(*testing.T, *fake) string{"root": c.readRoot, "put": c.write, "commit": c.write}[c.Call]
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
	for i, script := range c.Scripts {
		next := replies(script)
		f.nodes[i].set(faults{history: served, pass: func(w http.ResponseWriter, _ *http.Request, body []byte) {
			switch reply := next(); reply {
			case "honest":
			case "garbage":
				body = []byte("{}")
			case "cut":
				panic(http.ErrAbortHandler)
			case "502":
				w.WriteHeader(http.StatusBadGateway)
			default:
				w.WriteHeader(httpwire.Code(reply).HTTPStatus())
				body = must(json.Marshal(httpwire.Error{Code: httpwire.Code(reply)}))
			}
			_, _ = w.Write(body)
		}})
	}
	if f.config.Seeds = f.config.Seeds[:len(c.Scripts)]; c.Front {
		f.config.Front = f.config.Seeds[0]
	}
	root, err := f.client(client.Options{ReadTimeout: time.Hour}).Root(t.Context())
	if errors.Is(err, client.ErrStale) {
		return "stale"
	} else if err != nil {
		return err.Error()
	}
	return fmt.Sprint("epoch ", root.Epoch)
}

func parseVerdict(text string) (r wire.Result) {
	words := strings.Fields(text)
	for n := range 32 {
		if wire.Outcome(n).String() == words[0] {
			r.Outcome = wire.Outcome(n)
		}
		if slices.Contains(words[1:], wire.Reason(n).String()) {
			r.Reason = wire.Reason(n)
		}
	}
	r.Epoch, _ = strconv.ParseUint(words[len(words)-1], 10, 64) // It is 0 if there is none.
	return r
}

func (c faultCase) write(t *testing.T, f *fake) string {
	var ids []wire.RequestID // guarded by f.mu
	next := map[string]func() string{"a": replies(c.Scripts[0]), "z": replies(c.Scripts[len(c.Scripts)-1])}
	f.nodes[0].set(faults{
		write: func(writes []wire.Write, _ func() []wire.Result) []wire.Result {
			ids = append(ids, writes[0].ID)
			if reply := next["a"](); reply != "cut" {
				return []wire.Result{parseVerdict(reply)}
			}
			return nil
		},
		part: func(part *wire.Txn) wire.Result {
			ids = append(ids, part.ID)
			return parseVerdict(next[string(part.Own()[0].Key)]())
		},
	})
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
	if root, err := writer.Root(t.Context()); err != nil || root.Epoch != 4 {
		t.Errorf("afterwards the latest root is %v, with the error %v", root, err)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(ids) == 0 || slices.ContainsFunc(ids, func(id wire.RequestID) bool { return client.RequestID(id) != got.ID }) {
		t.Errorf("the attempts have the ids %v, and the result has %v", ids, got.ID)
	}
	return strings.Join(strings.Fields(strings.TrimSuffix(fmt.Sprintf("%v %v %d", got.Outcome, got.Reason, got.Epoch), " 0")), " ")
}
