package main

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/shardroot/shardroot/client"
)

// These stand for a Go client that is made for one call, as the commands do, and for plain HTTP.
const newcomer, overHTTP = 8, 9

var (
	publisher     *http.Client
	publisherOnce sync.Once
)

// putOnce returns the reason with which a node refuses a write whose condition never holds.
func (r *run) putOnce(p *proc, key []byte) string {
	request, _ := http.NewRequest(http.MethodPut, fmt.Sprintf("%s/v1/key?key_hex=%x&wait_ms=3000&if_value_hash=%064d", p.WriteURL, key, 0), nil)
	resp, err := publisher.Do(request)
	if err != nil {
		return err.Error()
	}
	defer resp.Body.Close()
	var reply struct{ Reason string }
	_ = json.NewDecoder(resp.Body).Decode(&reply)
	return reply.Reason
}

// writeHTTP sends an unsigned PUT or DELETE under an id of its own, which may name a coming epoch. It may send two copies at once.
func (r *run) writeHTTP(e event, w client.Write, replay time.Duration) (res client.Result) {
	publisherOnce.Do(func() {
		config, err := r.config.TLS()
		must(err)
		publisher = &http.Client{Timeout: 13 * time.Second, Transport: &http.Transport{TLSClientConfig: config, MaxIdleConnsPerHost: 200}}
	})
	e.Raw, e.IDEpoch = true, e.Seen
	if rand.IntN(10) == 0 {
		e.IDEpoch += 1 + rand.Uint64N(2)
	}
	query := fmt.Sprintf("/v1/key?key_hex=%x&id=%016x%016x%016x", w.Key, e.IDEpoch, rand.Uint64(), rand.Uint64())
	if w.IfAbsent {
		query += "&if_absent=1"
	} else if w.IfValueHash != nil {
		query += "&if_value_hash=" + hex.EncodeToString(w.IfValueHash[:])
	}
	var mu sync.Mutex
	attempt := func(wait int) {
		e, method := e, "PUT"
		if w.Delete {
			method = "DELETE"
		}
		e.T0, e.Outcome, e.Reason, e.Count = r.now(), "unknown", "unreachable", wait
		request, _ := http.NewRequest(method, fmt.Sprint(r.nodes[rand.IntN(len(r.nodes))].WriteURL, query, "&wait_ms=", wait), bytes.NewReader(w.Value))
		if resp, err := publisher.Do(request); err == nil {
			var reply struct {
				Outcome, Reason, Error string
				Epoch                  uint64
			}
			if json.NewDecoder(resp.Body).Decode(&reply) == nil && reply.Outcome != "" {
				e.Outcome, e.Reason, e.Epoch, e.Node = reply.Outcome, reply.Reason, reply.Epoch, resp.Request.URL.Host
				want := map[string]int{"sealed": 200, "superseded": 409, "refusedcondition_failed": 412}[reply.Outcome+reply.Reason]
				if reply.Outcome == "unknown" {
					want = 504
				}
				if want == 0 {
					e.Epoch = 0
				}
				if s := resp.StatusCode; want != 0 && s != want || want == 0 && s != 400 && s != 403 && s != 429 && s != 503 && s != 507 {
					r.problem("wrong_status", "%d for %+v", s, reply)
				}
			} else if reply.Error != "" {
				e.Outcome, e.Reason = "refused", reply.Error
			}
			resp.Body.Close()
		}
		r.add(e)
		r.saw(e.Epoch)
		mu.Lock()
		defer mu.Unlock()
		res.Epoch = max(res.Epoch, e.Epoch)
	}
	for i := 0; i < 5 && res.Epoch == 0 && (i == 0 || rand.IntN(4) > 0 && sleep(r.load, time.Second)); i++ {
		var wg sync.WaitGroup
		for range 1 + rand.IntN(3)/2 {
			wg.Go(func() { attempt([]int{10000, 10000, 10000, 1 + rand.IntN(1500)}[rand.IntN(4)]) })
		}
		wg.Wait()
	}
	if replay > 0 && res.Epoch != 0 && sleep(r.load, replay) {
		attempt(10000)
	}
	return res
}

var reader = &http.Client{Timeout: 12 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 50}}

// readHTTP asks any node in JSON, and records its claim as a read. It follows redirects, or has the node fetch the answer.
func (r *run) readHTTP(key []byte, asked uint64) (how string, err error) {
	e := event{Kind: "read", Note: "http", Client: overHTTP, Key: keyName(key), Asked: asked, T0: r.now()}
	node, query := r.nodes[rand.IntN(len(r.nodes))], fmt.Sprint("epoch=", asked)
	if asked == 0 {
		e.Floor = r.seen.Load()
		query = fmt.Sprint("min_epoch=", e.Floor)
	}
	var resp *http.Response
	switch how = []string{"redirect", "forward", "keys"}[rand.IntN(3)]; how {
	case "redirect":
		resp, err = reader.Get(fmt.Sprintf("%s/v1/key?key_hex=%x&%s", node.URL, key, query))
	case "forward":
		resp, err = reader.Get(fmt.Sprintf("%s/v1/key?key_hex=%x&%s&forward=1", node.URL, key, query))
	case "keys":
		resp, err = reader.Post(node.URL+"/v1/keys?"+query, "application/json", bytes.NewReader(fmt.Appendf(nil, `{"keys_hex":["%x"]}`, key)))
	}
	if how += " at " + node.Name; err != nil {
		return how, err
	}
	defer resp.Body.Close()
	type item struct {
		Value          string
		Hex            string `json:"value_hex"`
		Present        bool
		Error, Message string
	}
	var reply struct {
		item
		Epoch uint64
		Root  string
		Items []item
	}
	if err := json.NewDecoder(resp.Body).Decode(&reply); err != nil {
		return how, err
	}
	if len(reply.Items) > 0 {
		reply.item = reply.Items[0]
	}
	if reply.Error != "" {
		return how, &client.Refusal{Node: resp.Request.URL.Host, Code: reply.Error, Message: reply.Message}
	}
	value, _ := hex.DecodeString(reply.Hex)
	if e.Epoch, e.Root = reply.Epoch, reply.Root; reply.Present {
		e.Val = valueName(append(value, reply.Value...))
	}
	r.add(e)
	return how, nil
}

// findable asks for what a node has just proven, as a user does who does not know which node that is.
func (r *run) findable(key []byte, epoch uint64, pinned bool, holder *proc) {
	note := func(how string, err error) {
		if err != nil && code(err) != "overloaded" && r.load.Err() == nil {
			if _, again := r.read(r.load, 0, key, epoch, holder.URL); again == nil {
				r.add(event{Kind: "refusal", Reason: "held", Key: keyName(key), T0: r.now(), Asked: epoch, Seen: r.seen.Load(), Note: fmt.Sprintf("%s has it (pinned %v), but %s: %v", holder.Name, pinned, how, err)})
			}
		}
	}
	note(r.readHTTP(key, epoch))
	_, err := r.read(r.load, 3, key, epoch, "")
	note("the Go client", err)
}

func discard(resp *http.Response) error {
	defer resp.Body.Close()
	return second(io.Copy(io.Discard, resp.Body))
}
