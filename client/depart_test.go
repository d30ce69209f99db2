package client

import (
	"bytes"
	"crypto/sha256"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shardroot/shardroot/internal/client/outcomes"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/client/routing"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/signing"
	"github.com/shardroot/shardroot/internal/net/signing/signingtest"
)

// Two writes are signed together, and the stream of the second closes before it leaves. A node that got the first,
// and learns or guesses the second, has the publisher's signature on both.
func TestAWriteThatWasSignedAndNeverLeftCannotLandTwiceOrAfterARefusal(t *testing.T) {
	c := &Client{options: Options{WritePatience: time.Hour}}
	c.router.Freeze(&routing.Table{Routes: []routing.Route{{History: new(routing.History)}}})
	w := &writer{client: c, signer: signingtest.Signer(t, signingtest.All), room: semaphore.NewWeighted(0), lanes: map[string]*lane{}, running: true}
	first, second := &pending{from: new(submission), patience: patience{startedAt: remote.Now()}}, &pending{from: new(submission), patience: patience{startedAt: remote.Now()}}
	for i, p := range []*pending{first, second} {
		p.Write, p.term.deadline = wire.Write{Key: []byte{byte(i)}, ID: w.signer.NewID(0, [8]byte{7: byte(i)})}, 1
	}
	open := &stream{conn: io.Discard, sending: true}
	received := func(message int) *wire.Write {
		var m httpwire.Writes
		if err := httpwire.ReadFrame(bytes.NewReader(open.outbox[message]), httpwire.MaxBodyBytes, &m); err != nil {
			t.Fatal(err)
		}
		return &m.Writes[0]
	}
	synctest.Test(t, func(*testing.T) { // It waits for the goroutines that depart starts.
		w.alarm = time.NewTimer(0)
		w.depart([]departure{{stream: open, writes: []*pending{first}}, {stream: new(stream), writes: []*pending{second}}}, outcomes.Date{})
	})
	if got := second.result(); got.Outcome != Unknown {
		t.Errorf("if it were canceled now, it would end %v", got.Outcome)
	}
	w.depart([]departure{{stream: open, writes: []*pending{second}}}, outcomes.Date{Epoch: maxIDEpochLag + 1})

	neighbour, sent := received(0), received(1)
	digest := neighbour.Digest()
	leaf := sha256.Sum256(slices.Concat(neighbour.Proof.Group.Salt[:], []byte{0, 2}, digest[:]))
	rebuilt := &wire.Write{ID: neighbour.ID, Key: sent.Key, Proof: wire.WriteProof{Group: neighbour.Proof.Group, Index: 1, Path: leaf[:wire.GroupHashBytes]}}
	rebuilt.ID.Nonce[15]++
	checker, err := signing.NewChecker(signingtest.Authority(), 20<<20)
	if err != nil {
		t.Fatal(err)
	}
	if slices.Contains(checker.Check([]*wire.Write{rebuilt, sent}), nil) {
		t.Fatal("a replica would not take both the rebuilt copy and the one that was sent")
	}
	if rebuilt.Fingerprint() != sent.Fingerprint() {
		t.Errorf("replicas would apply it under the id %v, and again under %v", rebuilt.ID, sent.ID)
	}
}
