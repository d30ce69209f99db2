package daemon

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/dial"
	"github.com/shardroot/shardroot/internal/net/keyshare"
	"github.com/shardroot/shardroot/internal/net/transport"
	"github.com/shardroot/shardroot/internal/node"
	"github.com/shardroot/shardroot/internal/sealer/consensus"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/sys/memory"
	"github.com/shardroot/shardroot/internal/sys/priority"
	"github.com/shardroot/shardroot/internal/sys/sched"
)

// Batches may fall behind their share for one part in slackPart of an epoch, before reads are held back.
const slackPart = 8

var errStarting = &wire.Failure{Code: wire.Unavailable, Detail: "the process is starting"}

// An env is the machine.Env of a real process, and its transport.Handler.
type env struct {
	*loop
	*jobs
	*transport.Transport

	ctx     context.Context
	started time.Time
	random  *rand.ChaCha8
	log     *slog.Logger
	self    wire.Peer
	key     *keyshare.Holder
	gate    *gate
	scout   dial.Scout
	// learning keeps older seats from reaching the transport after newer ones.
	learning sync.Mutex
	// clockOffset is Options.ClockOffset.
	clockOffset time.Duration
	// A sealer paces its large replies to nodes.
	keyPacer, mapPacer *pacer
	notices            *memory.Claim
	// hosted is nil while the process fetches the manifest and opens its disk.
	hosted atomic.Pointer[machine.Machine]
	keeper atomic.Pointer[keeperEnv]  // only a node's
	reach  atomic.Pointer[wire.Reach] // only a node's, once the leading sealer has tried its ports
}

func newEnv(ctx context.Context, r Resources, c claims, interval time.Duration, config transport.Config) *env {
	var seed [32]byte
	cryptorand.Read(seed[:])
	e := &env{loop: newLoop(c.inbox, c.crowdInbox), notices: c.notices, ctx: ctx, started: time.Now(), random: rand.NewChaCha8(seed), log: config.Log}
	config.Handler = e
	e.jobs = &jobs{sched: sched.New(r.Cores, interval/slackPart), post: e.Post, spare: newSpareThreads(r.Cores, e.Now), meter: newQuietMeter(r.Cores, e.Now, priority.ProcessCPU)}
	e.Transport = transport.New(ctx, config)
	e.self = config.Credential.Identity().Peer()
	e.key = keyshare.NewHolder(e.self, e.Call, e.log)
	e.keyPacer, e.mapPacer = newPacer(keyBytesPerSecond), newPacer(mapBytesPerSecond)
	return e
}

func (e *env) Now() time.Duration  { return time.Since(e.started) }
func (e *env) Wall() time.Time     { return time.Now().Add(e.clockOffset) }
func (e *env) Rand() *rand.ChaCha8 { return e.random }
func (e *env) Log() *slog.Logger   { return e.log }

func (e *env) Uptime() time.Duration { return priority.ReadClock(uptimeClock) }

func (e *env) Learn(peers []wire.PeerInfo) {
	e.learning.Lock()
	defer e.learning.Unlock()
	peers = e.gate.learn(peers)
	e.Transport.Learn(peers)
	e.key.Learn(peers)
	e.expect(peers...)
}

// seated follows an attempt to change the record of seats, and returns its error.
func (e *env) seated(err error) error {
	e.Learn(nil)
	return err
}

// Fail exits at once. Nothing is flushed or closed, since that could pass off
// a failed write as a good one (R13).
func (e *env) Fail(err error) {
	e.log.Error("stopping", "err", err)
	if errors.Is(err, node.ErrReplaced) || errors.Is(err, node.ErrRemoved) || errors.Is(err, consensus.ErrTwin) {
		os.Exit(exitExpelled) // Started again, it would be the later copy, and end the other.
	}
	os.Exit(1)
}

func (e *env) Receive(from wire.Peer, message wire.Message, sizeBytes int) {
	m := e.hosted.Load()
	if from.IsArchive() || e.tookForKeeper(from, message, sizeBytes) || m == nil { // Archives only ask.
		return
	}
	if reach, ok := message.(*wire.Reach); ok && from.IsSealer() && reach.Node == e.self {
		e.hearReach(reach)
		return
	}
	if notice, ok := message.(*wire.Notice); ok && from.IsSealer() {
		_ = e.seated(e.gate.seats.HearNotice(notice)) // The rest of it does not rest on its seats.
		e.key.Notice(notice)
		e.deliverNotice(*m, from, notice, sizeBytes)
	} else if receive := func() { (*m).Receive(from, message) }; e.inCrowd(from) && !e.isKeepersAnswer(from, message) {
		e.deliverLast(e.ctx, receive, sizeBytes)
	} else {
		e.deliver(e.ctx, receive, sizeBytes)
	}
}

// deliverNotice lets a notice wait for as long as m has no hurry with it. Its shards take several times their encoded size.
func (e *env) deliverNotice(m machine.Machine, from wire.Peer, notice *wire.Notice, sizeBytes int) {
	decodedBytes := int64(len(notice.Shards)+len(notice.Cached)) * noticedShardBytes
	if e.notices.Take(e.ctx, decodedBytes) != nil {
		return
	}
	receive := func() {
		m.Receive(from, notice)
		e.notices.Add(-decodedBytes)
	}
	var wait time.Duration
	if p, ok := m.(machine.Postponer); ok {
		wait = p.Postpone(notice)
	}
	if came := e.Now(); wait > 0 {
		e.deliverWithin(e.ctx, func() {
			notice.Age += e.Now() - came
			receive()
		}, sizeBytes, wait)
	} else {
		e.deliver(e.ctx, receive, sizeBytes)
	}
}

// inCrowd reports whether p is one of the many nodes that this sealer faces.
func (e *env) inCrowd(p wire.Peer) bool { return e.self.IsSealer() && !p.IsSealer() }

func (e *env) PeerDown(p wire.Peer) {
	if m := e.hosted.Load(); m != nil && !p.IsArchive() {
		e.Post(func() { (*m).PeerDown(p) })
	}
}

func (e *env) Answer(from wire.Peer, request wire.Message) (wire.Message, error) {
	var (
		answer func(wire.Peer, wire.Message) (wire.Message, error)
		pacer  *pacer
	)
	if _, surveys := request.(*wire.ReleasesRequest); surveys && from.IsSealer() {
		return e.survey(e.self)
	}
	if r, ok := request.(*wire.NameRequest); ok {
		return &wire.NameReply{Addresses: dial.LastAnswer(r.Host)}, nil
	}
	if _, asks := request.(*wire.StatementRequest); asks && e.keeper.Load() != nil {
		return e.keeper.Load().service.Answer(from, request)
	}
	switch request.(type) {
	case *wire.SliceRequest, *wire.ManifestRequest:
		answer, pacer = e.key.Answer, e.keyPacer
	default:
		m := e.hosted.Load()
		if m == nil {
			return nil, errStarting
		}
		if answer = (*m).Answer; listsEveryShard(request) {
			pacer = e.mapPacer
		}
		if from.IsArchive() && !e.self.IsSealer() && !e.self.IsArchive() {
			answer = e.gate.answerArchive
		}
	}
	prepare := func() (wire.Message, error) { return answer(from, request) }
	switch {
	case !e.inCrowd(from):
		return prepare()
	case pacer == nil:
		return e.mapPacer.answerAtOnce(e.ctx, prepare)
	}
	return pacer.answer(e.ctx, prepare)
}
