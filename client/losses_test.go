package client_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

// A lossCase is one that the TypeScript client also runs. testdata/faults/README.md explains it.
type lossCase struct {
	Name                   string
	KnownRoot              uint64
	NewKey, OldSeed, Front bool
	Steps                  []string
	Losses                 int64
}

const lossBase, lastLost = 4, 6

// A restored serves the first root of the log that follows a fake's, and a map whose primary is the fake's second node.
type restored struct {
	key       *verify.RegistryKey
	log       tlog.HashReader
	root      *verify.SignedRoot
	statement []byte
	shards    wire.Map
	delay     time.Duration
}

func restore(f *fake) *restored {
	public, private, _ := ed25519.GenerateKey(nil) // It recovers the registry, and then seals.
	keys, base := []ed25519.PublicKey{public}, f.states[lossBase].signed
	s := verify.Succession{Epoch: verify.LogEpochs, Sealers: keys, Handover: &verify.Handover{
		Base: lossBase, BaseTime: base.Time, RecoveryKeys: keys, Appointment: []verify.Signature{must(rootlog.SignAppointment(f.key, f.sealer, keys))},
	}}
	s.Signatures = []verify.Signature{must(rootlog.SignHandover(f.key, private, &s))}
	r, added := &restored{key: must(f.key.Succeed(s))}, map[int64]tlog.Hash{}
	r.log = rootlog.Lost(r.key.Lost()).Fill(tlog.HashReaderFunc(func(indexes []int64) ([]tlog.Hash, error) {
		if hash, ok := added[indexes[0]]; ok {
			return []tlog.Hash{hash}, nil
		}
		return f.log.ReadHashes(indexes)
	}))
	header := verify.Header{Epoch: s.Epoch, Root: base.Root, Time: time.Now()}
	at, hashes, err := rootlog.Append(header, r.log)
	added[at] = must(hashes, err)[0]
	head := must(rootlog.Head(s.Epoch+1, r.log))
	r.root = must(rootlog.Assemble(r.key, header, head, []verify.Signature{must(rootlog.Sign(r.key, private, head))}, r.log))
	statement := &verify.Statement{Log: 1, Epoch: s.Epoch, Time: header.Time, Checkpoint: head, OldestID: s.Epoch}
	r.statement = must(rootlog.AssembleStatement(r.key, statement, []verify.Signature{must(rootlog.SignStatement(r.key, private, statement))})).Bytes()
	r.shards = wire.Map{Version: s.Epoch + 1, Peers: f.shards.Peers[1:2], Routes: []wire.Route{{Primary: 2, Members: []wire.Peer{2}}}}
	return r
}

func (r *restored) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	var q httpwire.Query
	_ = q.Parse(request.URL.RawQuery) // The fake tests that.
	time.Sleep(r.delay)
	switch request.URL.Path {
	case httpwire.PathMap:
		_, _ = w.Write(codec.Append(nil, &httpwire.Map{Map: r.shards}))
	case httpwire.PathStatement:
		_, _ = w.Write(r.statement)
	case httpwire.PathConsistency:
		_, _ = w.Write(codec.Append(nil, &httpwire.Consistency{Proof: must(rootlog.ProveConsistency(q.OldSize, q.NewSize, r.log))}))
	case httpwire.PathRoot:
		_, _ = w.Write(codec.Append(nil, &httpwire.Answer{Head: httpwire.Head{Epoch: r.root.Epoch, SignedRoot: r.root.Bytes()}}))
	default:
		w.WriteHeader(http.StatusBadRequest)
	}
}

func TestTheLossCasesOfBothClients(t *testing.T) {
	var cases []lossCase
	if err := json.Unmarshal(must(os.ReadFile("../testdata/faults/losses.json")), &cases); err != nil {
		t.Fatal(err)
	}
	for _, c := range cases {
		t.Run(c.Name, func(t *testing.T) {
			t.Parallel()
			c.run(t)
		})
	}
}

func (c lossCase) run(t *testing.T) {
	f := newFake(t, nil)
	for len(f.states) <= lastLost {
		f.put(nil)
	}
	next, lost, old := restore(f), f.states[lastLost].signed, f.nodes[0]
	var losses atomic.Int64
	options := client.Options{ReadTimeout: time.Hour, WritePatience: time.Hour, OnLoss: func(client.Loss) { losses.Add(1) }}
	if !slices.Contains(c.Steps, "fork") {
		options.OnBadAnswer = func(_ string, err error) { t.Errorf("an answer was called false: %v", err) }
	}
	if c.KnownRoot > 0 {
		options.KnownRoot = f.states[c.KnownRoot].signed.Bytes()
	}
	if f.config.Seeds = f.config.Seeds[:2]; c.NewKey {
		f.config.RegistryKey = next.key.Bytes()
	}
	if c.Front {
		f.config.Front = f.config.Seeds[0]
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var told atomic.Bool
	oldNode := faults{instead: func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == httpwire.PathHandover {
			told.Store(bytes.Equal(must(io.ReadAll(r.Body)), next.key.Bytes()))
		}
		return r.URL.Path == httpwire.PathHandover
	}}
	if f.setAll(oldNode); c.OldSeed {
		next.delay = 2 * time.Second // The old seed answers first, whichever is asked first.
		for _, n := range f.nodes[1:] {
			n.set(faults{instead: func(w http.ResponseWriter, _ *http.Request) bool { w.WriteHeader(http.StatusBadGateway); return true }})
		}
	}
	publisher := f.client(options)
	for _, step := range c.Steps {
		var err error
		switch epoch, resumes := strings.CutPrefix(step, "resume "); {
		case step == "recover":
			for _, n := range f.nodes {
				if n != old || !c.OldSeed {
					n.set(faults{refuseStream: httpwire.Recovering, instead: func(w http.ResponseWriter, r *http.Request) bool {
						cached := c.Front && r.URL.Query().Has("epoch")
						if !cached {
							next.ServeHTTP(w, r)
						}
						return !cached
					}})
				}
			}
		case step == "root":
			_, err = publisher.Root(ctx)
		case step == "root of the base":
			_, err = publisher.Root(ctx, client.AtEpoch(lossBase))
		case step == "root of the new log":
			_, err = publisher.Root(ctx, client.MinEpoch(verify.LogEpochs))
		case step == "lost root":
			if got, err := publisher.Root(ctx, client.AtEpoch(lastLost)); !errors.Is(err, client.ErrLost) {
				t.Errorf("got %+v (%v), want the epoch lost", got, err)
			}
		case step == "failed read":
			f.mu.Lock()
			for _, n := range f.nodes {
				n.faults.refuse = httpwire.BadInput
			}
			f.mu.Unlock()
			if _, err := publisher.Get(ctx, []byte("a")); err == nil {
				t.Error("the read has succeeded")
			}
		case step == "put":
			if r := must(publisher.Put(ctx, []byte("a"), nil)); r.Outcome != client.Sealed {
				t.Errorf("got %+v", r)
			}
		case step == "send":
			sent := old.count(httpwire.PathStream) + old.count(httpwire.PathWrites)
			err = publisher.Submit(ctx, []client.Write{{Key: []byte("b")}}, func(int, client.Result) {})
			f.await(ctx, func() bool {
				return f.nodes[1].requests[httpwire.PathStream] > 0 || old.requests[httpwire.PathStream]+old.requests[httpwire.PathWrites] > sent
			})
			if old.count(httpwire.PathStream)+old.count(httpwire.PathWrites) > sent {
				t.Error("the write went to the old cluster")
			}
		case resumes:
			state := &client.WatchState{Signed: f.states[must(strconv.Atoi(epoch))].signed}
			_, err = publisher.ResumeWatch(state, false).CatchUp(ctx)
		case step == "check":
			if !must(publisher.Verifier().Key().CheckSignedRoot(lost.Bytes())).Lost {
				t.Error("the verifier does not call the root lost")
			}
		case step == "told":
			f.await(ctx, told.Load)
		case step == "fork":
			fork := newHistory(t)
			for range lastLost + 1 {
				fork.seal(t, verify.Header{Time: time.Now()}, f.shards.Routes, map[string]string{"a": "forked"})
			}
			fork.states[lossBase].signed = fork.underNewest(lossBase)
			f.setAll(faults{history: fork})
			_, failure := publisher.Root(ctx, client.AtEpoch(lossBase))
			if got, _ := errors.AsType[*client.ForkError](failure); got == nil || !errors.Is(failure, client.ErrBadProof) ||
				!bytes.Equal(got.SignedRoots[0], lost.Bytes()) || !bytes.Equal(got.SignedRoots[1], fork.states[lossBase].signed.Bytes()) {
				t.Errorf("got %v, want both signed roots", failure)
			}
		default:
			t.Fatal("no such step")
		}
		if err != nil || ctx.Err() != nil {
			t.Fatalf("%s: %v, %v", step, err, ctx.Err())
		}
	}
	if got := losses.Load(); got != c.Losses {
		t.Errorf("it was told of %d losses, want %d", got, c.Losses)
	}
}

func TestARelayThatHasStayedInTheOldLogHoldsUpNobody(t *testing.T) {
	t.Parallel()
	f := newFake(t, nil)
	for len(f.states) <= lastLost {
		f.put(nil)
	}
	next, cosign := restore(f), f.addWitness("x.example")
	f.states = append(f.states, &state{signed: next.root}) // The witness cosigns it as it would the next epoch.
	current := *next.root
	current.Cosignatures = []verify.Cosignature{cosign(lastLost + 1)}
	f.serveRelay(cosign, func(asked httpwire.CosignedRequest) (uint64, httpwire.Code) {
		if asked.MinSize > lastLost+1 {
			return 0, httpwire.FutureEpoch
		}
		return lastLost, ""
	})
	f.listRelay(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(current.Bytes()) })
	f.setAll(faults{instead: func(w http.ResponseWriter, r *http.Request) bool { next.ServeHTTP(w, r); return true }})
	c := f.client(client.Options{ReadTimeout: time.Hour})
	_, _ = c.Get(t.Context(), []byte("a")) // It gets the first root, and no proof.
	if got := c.Key().Log(); got != 1 {
		t.Errorf("the client has begun in root log %d", got)
	}
}
