package transport_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"reflect"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/pki/pkitest"
	"github.com/shardroot/shardroot/internal/net/transport"
	"github.com/shardroot/shardroot/internal/testing/netfault"
)

// patience only turns a hang into a failure.
const patience = time.Minute

type delivery struct {
	from    wire.Peer
	message wire.Message
}

// An end is a Transport whose handler queues what arrives, and echoes calls.
type end struct {
	*transport.Transport
	info     wire.PeerInfo
	stop     context.CancelFunc
	received chan delivery
	down     chan wire.Peer
}

func (e *end) Receive(from wire.Peer, m wire.Message, _ int) { e.received <- delivery{from, m} }

func (e *end) PeerDown(p wire.Peer) {
	select {
	case e.down <- p:
	default:
	}
}

func (e *end) Answer(from wire.Peer, request wire.Message) (wire.Message, error) {
	switch request := request.(type) {
	case *wire.SliceRequest:
		return &wire.SliceReply{Data: bytes.Repeat([]byte{byte(from)}, int(request.Offset))}, nil
	case *wire.MapRequest:
		return nil, &wire.Failure{Code: wire.TooOld, Detail: "gone"}
	}
	return nil, io.ErrUnexpectedEOF
}

func start(t testing.TB, authority *pkitest.Authority, id wire.Peer, proxy string) *end {
	return startWith(t, authority.Credential(t, pki.PeerIdentity(id)), proxy, nil)
}

func startWith(t testing.TB, credential *pki.Credential, proxy string, rootTime func() time.Time) *end {
	id := credential.Identity().Peer()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	e := &end{info: wire.PeerInfo{ID: id, Addr: listener.Addr().String()}, stop: stop, received: make(chan delivery), down: make(chan wire.Peer, 1)}
	e.Transport = transport.New(ctx, transport.Config{
		Credential: credential, Handler: e, Log: slog.New(slog.DiscardHandler), Proxy: proxy, RootTime: rootTime,
	})
	go e.Serve(listener)
	return e
}

// pair returns a node that knows a sealer's address, and the sealer, which knows none.
func pair(t testing.TB) (node, sealer *end, network *netfault.Proxy) {
	authority := pkitest.NewAuthority(t)
	sealer = start(t, authority, wire.Sealer(1), "")
	network, err := netfault.Start(func(wire.Peer) string { return sealer.info.Addr })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(network.Close)
	node = start(t, authority, wire.Node(7), network.Addr())
	node.Learn([]wire.PeerInfo{sealer.info})
	return node, sealer, network
}

func await[T any](t testing.TB, c <-chan T) (v T) {
	t.Helper()
	select {
	case v = <-c:
	case <-time.After(patience):
		t.Fatal("nothing arrived")
	}
	return v
}

func batch(fill byte, size int) *wire.Replicate {
	return &wire.Replicate{Batches: []wire.ProvenBatch{{Raw: bytes.Repeat([]byte{fill}, size)}}}
}

func TestMessagesArriveInOrderUnderTheSendersName(t *testing.T) {
	node, sealer, _ := pair(t)
	sizes := []int{1, 70_000, 5, 5 << 20, 131_064}
	for size := 65_510; size < 65_540; size++ {
		sizes = append(sizes, size) // These cross the edge of one piece.
	}
	for i, size := range sizes {
		node.Send(sealer.info.ID, batch(byte(i), size))
	}
	for i, size := range sizes {
		got := await(t, sealer.received)
		if got.from != wire.Node(7) || !bytes.Equal(got.message.(*wire.Replicate).Batches[0].Raw, batch(byte(i), size).Batches[0].Raw) {
			t.Fatalf("message %d, from %v, is not the one that node-7 sent", i, got.from)
		}
	}
	sealer.Send(node.info.ID, &wire.BootIs{Boot: 9})
	if got := await(t, node.received); got.from != wire.Sealer(1) || sealer.Stats.Connections.Load() != 1 {
		t.Errorf("reply from %v over %d connections, want sealer-1 and 1", got.from, sealer.Stats.Connections.Load())
	}
}

func TestMessagesOutliveTheBuffersTheyCameIn(t *testing.T) {
	node, sealer, _ := pair(t)
	sizes := []int{100, 3000, 65_500, 65_600, 300_000}
	var got []wire.Message
	for i := range 40 {
		node.Send(sealer.info.ID, batch(byte(i), sizes[i%len(sizes)]))
		got = append(got, await(t, sealer.received).message)
	}
	for i, m := range got {
		if !reflect.DeepEqual(m, batch(byte(i), sizes[i%len(sizes)])) {
			t.Errorf("message %d has changed", i)
		}
	}
}

func TestANodeLeavesASealerThatIsReplacedAndStillRuns(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	node := start(t, authority, wire.Node(7), "")
	for i := range byte(2) {
		sealer := start(t, authority, wire.Sealer(1), "")
		sealer.info.Key = wire.Hash{1 + i}
		if node.Learn([]wire.PeerInfo{sealer.info}); i > 0 {
			await(t, node.down)
		}
		node.Send(sealer.info.ID, &wire.Hello{Boot: 1})
		await(t, sealer.received)
	}
}

func TestQueueIsBoundedAndHeartbeatsOvertakeIt(t *testing.T) {
	node, sealer, network := pair(t)
	network.Partition(func(_, _ wire.Peer) bool { return true })
	const sent = 20
	for range sent {
		node.Send(sealer.info.ID, batch(0, 4<<20))
	}
	node.Send(sealer.info.ID, &wire.Replicate{Pulse: &wire.Pulse{Count: 1}})
	if got := node.Stats.Dropped.Load(); got != sent-8 {
		t.Errorf("dropped %d of %d messages of 4 MiB, want all but 8", got, sent)
	}
	network.Partition(nil)
	if await(t, sealer.received).message.(*wire.Replicate).Pulse == nil {
		t.Error("a batch came before the heartbeat")
	}
}

func TestSilenceIsNoticedAndHealingReconnects(t *testing.T) {
	t.Parallel()
	node, sealer, network := pair(t)
	node.Send(sealer.info.ID, &wire.Hello{Boot: 1})
	await(t, sealer.received)
	sealer.Send(node.info.ID, &wire.BootIs{})
	await(t, node.received)
	network.Partition(func(_, _ wire.Peer) bool { return true })
	node.Send(sealer.info.ID, &wire.Hello{Boot: 1})
	sealer.Send(node.info.ID, &wire.BootIs{})
	if a, b := await(t, node.down), await(t, sealer.down); a != sealer.info.ID || b != node.info.ID {
		t.Errorf("the ends were told that %v and %v are down", a, b)
	}
	network.Partition(nil)
	node.Send(sealer.info.ID, &wire.Hello{Boot: 2})
	if got := await(t, sealer.received).message.(*wire.Hello).Boot; got != 2 {
		t.Errorf("got boot %d after healing, want 2", got)
	}
}

func TestMessagesThatGoOnlyOneWayKeepAConnectionUp(t *testing.T) {
	t.Parallel()
	node, sealer, _ := pair(t)
	for range 8 {
		node.Send(sealer.info.ID, &wire.Hello{Boot: 1})
		select {
		case <-node.down:
			t.Fatal("a healthy peer was reported down")
		case <-time.After(time.Second):
		}
	}
}

func TestQuietConnectionStaysUp(t *testing.T) {
	t.Parallel()
	node, sealer, _ := pair(t)
	node.Send(sealer.info.ID, &wire.Hello{Boot: 1})
	await(t, sealer.received)
	select {
	case <-node.down:
		t.Fatal("a healthy peer was reported down")
	case <-time.After(7 * time.Second):
	}
	sealer.stop()
	await(t, node.down)
}

func TestRepliesReachEachOfTwoProcessesWithOneIdentity(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	sealer := start(t, authority, wire.Sealer(1), "")
	twins := []*end{start(t, authority, wire.Node(1), ""), start(t, authority, wire.Node(1), "")}
	for i := range 4 {
		twin := twins[i%2]
		twin.Learn([]wire.PeerInfo{sealer.info})
		twin.Send(sealer.info.ID, &wire.Hello{})
		sealer.Send(await(t, sealer.received).from, &wire.BootIs{})
		await(t, twin.received)
	}
}

func TestCalls(t *testing.T) {
	node, sealer, _ := pair(t)
	var calls sync.WaitGroup
	for i := range 300 {
		calls.Go(func() {
			reply, err := wire.As[*wire.SliceReply](node.Call(sealer.info.ID, &wire.SliceRequest{Offset: uint64(i) * 1000}))
			if err != nil || !bytes.Equal(reply.Data, bytes.Repeat([]byte{7}, i*1000)) {
				t.Errorf("call %d got another's reply, or %v", i, err)
			}
		})
	}
	calls.Wait()
	for request, want := range map[wire.Message]wire.FailureCode{&wire.MapRequest{}: wire.TooOld, &wire.RootRequest{}: wire.Unavailable} {
		_, err := node.Call(sealer.info.ID, request)
		if failure, ok := errors.AsType[*wire.Failure](err); !ok || failure.Code != want {
			t.Errorf("%T: got %v, want failure %d", request, err, want)
		}
	}
	sealer.stop()
	if _, err := node.Call(sealer.info.ID, &wire.SliceRequest{}); err == nil {
		t.Error("a stopped peer answered")
	}
}

func TestOnePeerCannotStandInForAnother(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	node, other := start(t, authority, wire.Node(1), ""), start(t, authority, wire.Node(2), "")
	node.Learn([]wire.PeerInfo{{ID: wire.Sealer(2), Addr: other.info.Addr}})
	if _, err := node.Call(wire.Sealer(2), &wire.SliceRequest{}); err == nil {
		t.Error("node-2 answered for sealer-2")
	}
}

func TestOnlyNodesAndSealersAreAdmitted(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	sealer := start(t, authority, wire.Sealer(1), "")
	for name, c := range map[string]struct {
		credential *pki.Credential
		admitted   bool
	}{
		"node":                    {authority.Credential(t, pki.PeerIdentity(wire.Node(1))), true},
		"anonymous":               {authority.Anonymous(t), false},
		"publisher":               {authority.Credential(t, pki.Identity{Role: pki.Publisher, Name: "1"}), false},
		"another registry's node": {pkitest.NewAuthority(t).Credential(t, pki.PeerIdentity(wire.Node(1))), false},
	} {
		config := c.credential.ClientConfig(nil)
		config.VerifyConnection, config.NextProtos = nil, []string{"shardroot-stream/2"}
		conn, err := tls.Dial("tcp", sealer.info.Addr, config)
		if err == nil {
			// An admitted connection is greeted.
			_, err = conn.Read(make([]byte, 1))
			conn.Close()
		}
		if got := err == nil; got != c.admitted {
			t.Errorf("%s: admitted = %v (%v), want %v", name, got, err, c.admitted)
		}
	}
}

func TestSealerShortOfFilesTurnsAwayNodesButNotSealers(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	sealer := start(t, authority, wire.Sealer(1), "")
	sealer.LimitConnections(1)
	for _, caller := range []struct {
		id   wire.Peer
		want bool
	}{{wire.Node(1), true}, {wire.Node(2), false}, {wire.Sealer(2), true}} {
		e := start(t, authority, caller.id, "")
		e.Learn([]wire.PeerInfo{sealer.info})
		if _, err := e.Call(sealer.info.ID, &wire.SliceRequest{}); (err == nil) != caller.want {
			t.Errorf("%v got the error %v; want an answer: %v", caller.id, err, caller.want)
		}
	}
}

func TestASealerShortOfFilesClosesWhatANodeHasLeftOpen(t *testing.T) {
	t.Parallel()
	authority := pkitest.NewAuthority(t)
	sealer := start(t, authority, wire.Sealer(1), "")
	sealer.LimitConnections(1)
	first, second := start(t, authority, wire.Node(1), ""), start(t, authority, wire.Node(2), "")
	first.Learn([]wire.PeerInfo{sealer.info})
	second.Learn([]wire.PeerInfo{sealer.info})
	first.Send(sealer.info.ID, new(wire.Alive))
	await(t, sealer.received)
	// Left alone, that stream would stay for 45 s.
	for limit := time.After(30 * time.Second); ; {
		second.Send(sealer.info.ID, new(wire.Alive))
		select {
		case <-sealer.received:
			return
		case <-time.After(100 * time.Millisecond):
		case <-limit:
			t.Fatal("the second node has got no place")
		}
	}
}

func TestTwoPeersThatDialAtOnceComeToUseOneConnection(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	a, b := start(t, authority, wire.Node(1), ""), start(t, authority, wire.Node(2), "")
	a.Learn([]wire.PeerInfo{b.info})
	b.Learn([]wire.PeerInfo{a.info})
	for range 3 {
		a.Send(b.info.ID, &wire.Hello{})
		b.Send(a.info.ID, &wire.Hello{})
		await(t, a.received)
		await(t, b.received)
	}
	if a.SendsInbound(b.info.ID) == b.SendsInbound(a.info.ID) {
		t.Error("each sends on a connection of its own")
	}
}

// The certificates are issued at a bubble's time, so the machine's clock is years past their end.
func TestCertificatesExpireOnlyByTheRootsTimeToo(t *testing.T) {
	var nodes, sealers *pki.Credential
	var issued time.Time
	synctest.Test(t, func(t *testing.T) {
		authority := pkitest.NewAuthority(t)
		nodes, sealers = authority.Credential(t, pki.PeerIdentity(wire.Node(1))), authority.Credential(t, pki.PeerIdentity(wire.Sealer(1)))
		issued = time.Now()
	})
	for name, tc := range map[string]struct {
		atNode, atSealer time.Time
		connects         bool
	}{
		"only the clocks are ahead": {issued, issued, true},
		"the node has no root yet":  {time.Time{}, issued, true},
		"expired at the caller":     {time.Now(), issued, false},
		"expired at the server":     {issued, time.Now(), false},
	} {
		node := startWith(t, nodes, "", func() time.Time { return tc.atNode })
		sealer := startWith(t, sealers, "", func() time.Time { return tc.atSealer })
		node.Learn([]wire.PeerInfo{sealer.info})
		if _, err := node.Call(sealer.info.ID, &wire.SliceRequest{}); (err == nil) != tc.connects {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
