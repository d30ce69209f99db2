package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardroot/shardroot/internal/client/outcomes"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/net/dial"
	"github.com/shardroot/shardroot/internal/net/http1"
	"github.com/shardroot/shardroot/internal/net/pki"
)

const (
	// openTimeout covers the connection, the handshake and the node's first frame.
	openTimeout = 3 * remote.DialTimeout
	// A stream ends when a node that owes results is silent for silenceTimeout, or has
	// left a message unanswered for flightTimeout.
	silenceTimeout = 2*httpwire.StreamPulse + time.Second
	flightTimeout  = 3 * httpwire.DefaultWait
)

var (
	errIdle   = errors.New("the stream was idle")
	errSilent = errors.New("the node stopped answering")
)

// A stream is the connection that carries writes to one node, from before it is dialled
// until it ends. It has one goroutine that reads, and another while there is something
// to write. writer.mu guards the fields that change.
type stream struct {
	end     context.CancelCauseFunc
	started chan struct{} // closed when it has opened or failed to

	conn                    io.Writer // nil unless it is open
	credit, unansweredBytes int64
	flights                 []*flight // from the oldest that is not wholly answered
	firstFlight             uint64    // the number of flights[0]
	outbox                  [][]byte
	sending                 bool
	heardAt, usedAt         time.Duration
	roundTrip               time.Duration // a high estimate
	roundGap                time.Duration // as in its streamConn

	// Nothing leaves before heldUntil, while a root is sought for the epoch that the node has named.
	heldUntil time.Duration
	undated   bool // such a search has failed
	// narrowBytes, unless zero, is the size of its messages; see uplink.go.
	narrowBytes int64
	besideBytes int64 // that other narrow streams had unanswered at its last turn
	stride      stride

	proof *outcomes.Proof // the node's last, which only the goroutine that reads uses
}

// A flight is one message of writes.
type flight struct {
	sentAt     time.Duration
	lastCall   time.Duration // the earliest of its writes'
	loadBytes  int64         // that were unanswered on its link then, its own included
	writes     []*pending    // nil once answered or recalled
	bytes      []int32       // of credit; zero once answered
	unanswered int
}

func (s *stream) open() bool { return s.conn != nil }

// takeIf takes the chosen writes out of their flights, with v as the verdict on their
// attempt. Their credit stays in use until the node answers for them.
func (s *stream) takeIf(chosen func(*pending) bool, v verdict) (taken []*pending) {
	for _, f := range s.flights {
		for i, p := range f.writes {
			if p != nil && chosen(p) {
				p.last, f.writes[i], taken = v, nil, append(taken, p)
			}
		}
	}
	return taken
}

// takeOverheld takes the writes whose last call has come. The time on a slow link is not counted.
func (s *stream) takeOverheld(at, each time.Duration) []*pending {
	if s.narrowBytes > 0 || !slices.ContainsFunc(s.flights, func(f *flight) bool { return at >= f.lastCall }) {
		return nil
	}
	return s.takeIf(func(p *pending) bool { return at >= p.lastCall(each) }, verdict{reason: timedOut})
}

// oldest returns a write of the oldest flight that still has one, or nil.
func (s *stream) oldest() (_ *pending, sentAt time.Duration) {
	for _, f := range s.flights {
		for _, p := range f.writes {
			if p != nil {
				return p, f.sentAt
			}
		}
	}
	return nil, 0
}

func (s *stream) overdue(at time.Duration) bool {
	return len(s.flights) > 0 && (at-s.heardAt > silenceTimeout || at-s.flights[0].sentAt > flightTimeout)
}

func every(*pending) bool { return true }

// openStream gives l a stream, unless it has one. The caller holds mu.
func (w *writer) openStream(l *lane) *stream {
	if l.stream == nil {
		ctx, end := context.WithCancelCause(w.client.lifetime)
		l.stream = &stream{end: end, started: make(chan struct{}), usedAt: remote.Now(), narrowBytes: w.narrow[l.name]}
		delete(w.narrow, l.name)
		go w.runStream(ctx, l, l.stream)
	}
	return l.stream
}

// connect returns when there is a stream to url, or none could be opened.
func (w *writer) connect(ctx context.Context, url string) {
	w.mu.Lock()
	s := w.openStream(w.lane(url))
	w.mu.Unlock()
	select {
	case <-s.started:
	case <-ctx.Done():
	}
}

// A keptStream is an open stream, as the client's pool of connections sees it.
type keptStream struct {
	*writer
	lane   *lane
	stream *stream
}

// isIdle is called with mu held. Writes that have just boarded are in neither the lane nor a flight while they are signed.
func (k keptStream) isIdle() bool {
	return !k.lane.waiting() && len(k.stream.flights) == 0 && remote.Now()-k.stream.usedAt > maxLinger
}

// IdleSince implements dial.Kept.
func (k keptStream) IdleSince() (time.Duration, bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.stream.usedAt, k.isIdle()
}

// CloseIfIdle implements dial.Kept.
func (k keptStream) CloseIfIdle() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !k.isIdle() {
		return false
	}
	k.stream.conn = nil // No write boards it from now on.
	k.stream.end(errIdle)
	return true
}

// runStream returns when the stream has ended, and each of its writes has been settled.
func (w *writer) runStream(ctx context.Context, l *lane, s *stream) {
	defer s.end(nil)
	pool := w.client.asker.Directory.Pool
	defer pool.Remove(keptStream{w, l, s})
	var delay time.Duration
	if len(w.client.router.Table().Nodes) > wideLanes {
		var release func()
		delay, release = answerSlots.take()
		defer release()
	}
	var dialledAt time.Duration
	var conn *streamConn
	var first *httpwire.ProvenProgress
	err := w.redial(ctx, l, func() (err error) {
		defer time.AfterFunc(openTimeout, func() { s.end(errSilent) }).Stop()
		dialledAt = remote.Now()
		conn, first, err = w.dialStream(ctx, l.url, delay)
		return err
	})
	opened := err == nil
	if opened {
		w.mu.Lock()
		s.conn, s.credit, s.roundTrip = conn, 1, min((remote.Now()-dialledAt)/2, maxRoundTrip) // The dialling took three.
		if conn.echoes && l.name == l.url {                                                    // A transaction needs all its parts at once.
			s.stride.limitBytes = firstStrideBytes
		}
		s.roundGap = conn.roundGap
		w.holdForRoot(l, s, first.Epoch)
		w.mu.Unlock()
		w.endWhenIdle(s)
		pool.Add(keptStream{w, l, s})
		err = w.hear(l, s, first)
	}
	close(s.started)
	for err == nil {
		err = w.hearNext(l, s, conn)
	}
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}

	w.mu.Lock()
	l.noteEnd(remote.Now())
	ended := s.takeIf(every, verdict{reason: Unreachable, detail: fmt.Sprintf("%s: %v", l.url, err)})
	if !opened {
		// Nothing was sent, so this counts as an attempt that certainly failed.
		ended = l.takeIf(every)
		v := refusalOfStream(l.url, err)
		for _, p := range ended {
			p.last = v
		}
	}
	if s.narrowBytes > 0 && (l.waiting() || !errors.Is(err, errIdle)) {
		w.narrow[l.name] = s.narrowBytes
	}
	s.conn, s.flights, l.stream = nil, nil, nil
	if l.waiting() {
		w.wakeToFlush()
	} else {
		delete(w.lanes, l.name)
	}
	w.mu.Unlock()
	w.settle(ended)
}

// hearNext reads a frame, and acts on it.
func (w *writer) hearNext(l *lane, s *stream, conn io.Reader) error {
	size, err := httpwire.ReadFrameSize(conn, httpwire.MaxProvenProgressBytes)
	if err != nil {
		return err
	}
	if size == 0 {
		w.mu.Lock()
		defer w.mu.Unlock()
		if s.stride.isOpening() && l.waiting() {
			w.flushAt = min(w.flushAt, remote.Now()) // They have waited for company already.
		}
		s.stride.noteEcho(remote.Now())
		w.wakeToFlush()
		return nil
	}
	var progress httpwire.ProvenProgress
	if err := httpwire.ReadFrameBody(conn, size, &progress); err != nil {
		return err
	}
	return w.hear(l, s, &progress)
}

var errNoPrimary = errors.New("the shard has no primary")

func refusalOfStream(url string, err error) verdict {
	v := verdict{outcome: Refused, reason: Unreachable, detail: fmt.Sprintf("%s: %v", url, err)}
	alert, isAlert := errors.AsType[*net.OpError](err)
	switch refusal, isRefusal := errors.AsType[*remote.Refusal](err); {
	case isRefusal && Reason(refusal.Code) == ConditionFailed: // Callers take that reason for proven.
		v.reason, v.detail = Unconfirmed, refusal.Error()
	case isRefusal:
		v.reason, v.detail = Reason(refusal.Code), refusal.Error()
	case isAlert && alert.Op == "remote error" && strings.Contains(alert.Err.Error(), "certificate"):
		v.reason = Forbidden
	case errors.Is(err, errNoPrimary):
		v.reason, v.detail = notPrimary, err.Error()
	}
	return v
}

// A streamDialer opens streams. It obeys HTTPS_PROXY and NO_PROXY.
type streamDialer struct {
	// A transport checks a proxy's certificate as it does the server's, unless it is told how to dial
	// the first hop. It would then dial nodes that way too, so a proxy with TLS has a transport of its own.
	plain, secureProxy *http.Transport
	// direct is for nodes that no proxy stands before. It alone dials addresses that the shard map has chosen.
	direct *http.Transport
	guard  dial.Guard
}

func newStreamDialer(settings *tls.Config, guard dial.Guard) streamDialer {
	settings.DynamicRecordSizingDisabled = true
	dialer := &net.Dialer{Timeout: remote.DialTimeout, KeepAlive: -1}
	// A connection that is only closed goes on sending what the system holds of it, which can fill a slow link for long.
	connect := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dialer.DialContext(ctx, network, address)
		if tcp, ok := conn.(*net.TCPConn); ok {
			_ = tcp.SetLinger(0) // It fails only if the connection has.
		}
		return conn, err
	}
	newTransport := func(guard dial.Guard) *http.Transport {
		return &http.Transport{
			Proxy: http.ProxyFromEnvironment,
			DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				return dial.Through(ctx, nil, guard.Before(connect), network, address)
			},
			// A connection that is not upgraded is not kept.
			TLSClientConfig: settings, TLSHandshakeTimeout: openTimeout, MaxIdleConnsPerHost: -1,
			MaxResponseHeaderBytes: remote.MaxErrorBytes, DisableCompression: true,
		}
	}
	d := streamDialer{newTransport(nil), newTransport(nil), newTransport(guard), guard}
	d.secureProxy.DialTLSContext = func(ctx context.Context, _, address string) (net.Conn, error) {
		return (&dial.Dialer{Timeout: openTimeout, KeepAlive: -1}).DialTLS(ctx, address, new(tls.Config))
	}
	return d
}

func (d streamDialer) roundTrip(request *http.Request) (*http.Response, error) {
	proxy, _ := d.plain.Proxy(request) // The transport reports an error.
	if proxy == nil {
		return d.direct.RoundTrip(request)
	}
	if err := d.guard.CheckProxied(request.Context(), request.URL.Host); err != nil {
		return nil, err
	}
	if proxy.Scheme == "https" {
		return d.secureProxy.RoundTrip(request)
	}
	return d.plain.RoundTrip(request)
}

type streamConn struct {
	io.ReadWriter
	echoes   bool          // as httpwire.HeaderEchoes says
	roundGap time.Duration // as httpwire.HeaderRoundGap says, or zero
}

// dialStream returns a connection that ends with ctx, and its first frame.
func (w *writer) dialStream(ctx context.Context, url string, answerDelay time.Duration) (*streamConn, *httpwire.ProvenProgress, error) {
	if !strings.HasPrefix(url, "https://") {
		return nil, nil, errNoPrimary
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+httpwire.PathStream, nil)
	if err != nil {
		return nil, nil, err
	}
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {httpwire.ProvenStreamProtocol}, "User-Agent": {http1.UserAgent}}
	if answerDelay > 0 {
		request.Header.Set(httpwire.HeaderAnswerDelay, strconv.FormatInt(answerDelay.Milliseconds(), 10))
	}
	reply, err := w.dialer.roundTrip(request)
	if err != nil {
		return nil, nil, err
	}
	context.AfterFunc(ctx, func() { reply.Body.Close() })
	// A name may lead to another node for a while, and the stream would stay there for good.
	if id, _ := pki.Remote(reply.TLS); w.client.router.Table().Peers[id.Peer()].WriteURL != url {
		return nil, nil, fmt.Errorf("that address leads to %v, which the shard map has elsewhere", id)
	}
	conn, upgraded := reply.Body.(io.ReadWriter)
	if !upgraded {
		text, _ := io.ReadAll(io.LimitReader(reply.Body, remote.MaxErrorBytes))
		return nil, nil, remote.Failure(url, http1.Reply{Status: reply.StatusCode, Header: reply.Header, Body: text})
	}
	first := new(httpwire.ProvenProgress)
	gapMillis, _ := strconv.ParseUint(reply.Header.Get(httpwire.HeaderRoundGap), 10, 16) // A node that gives none is not waited for.
	roundGap := min(time.Duration(gapMillis)*time.Millisecond, maxRest)
	return &streamConn{conn, reply.Header.Get(httpwire.HeaderEchoes) != "", roundGap}, first, httpwire.ReadFrame(conn, httpwire.MaxProvenProgressBytes, first)
}

// endWhenIdle ends the stream once it has not been used for idleConnTimeout, or at most twice that.
func (w *writer) endWhenIdle(s *stream) {
	time.AfterFunc(remote.IdleConnTimeout, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		if remote.Now()-s.usedAt >= remote.IdleConnTimeout {
			s.end(errIdle)
		} else if s.open() {
			w.endWhenIdle(s)
		}
	})
}

// hear settles the writes that a frame answers, and acts on its news.
func (w *writer) hear(l *lane, s *stream, progress *httpwire.ProvenProgress) error {
	if len(progress.Proof) > 0 {
		s.proof = w.open(l.url, progress.Proven)
	}
	w.mu.Lock()
	s.heardAt, s.credit = remote.Now(), int64(min(max(progress.CreditBytes, 1), math.MaxInt32))
	narrowBytes := s.narrowBytes
	answered, err := l.takeAnswered(progress.Runs, s.heardAt)
	if s.narrowBytes != narrowBytes {
		w.widenAll(s)
	}
	l.noteRest(time.Duration(progress.RestMillis)*time.Millisecond, s.heardAt)
	if l.waiting() || narrowBytes > 0 {
		w.wakeToFlush()
	}
	w.holdForRoot(l, s, progress.Epoch)
	w.mu.Unlock()
	t := w.client.router.Table()
	if progress.MapVersion > t.Version {
		w.noteNewMap(t.ReaderAt(l.url), progress.MapVersion)
	}
	if len(answered) > 0 {
		w.settler.add(answer{answered, s.proof})
	}
	return err
}

var errFalseAnswer = errors.New("the node answered a write that it was not owing")

// takeAnswered takes the writes that runs name out of the stream's flights.
func (l *lane) takeAnswered(runs []httpwire.Run, at time.Duration) (answered []*pending, _ error) {
	s := l.stream
	for _, run := range runs {
		if run.Message-s.firstFlight >= uint64(len(s.flights)) {
			return answered, errFalseAnswer
		}
		f, v, bytes := s.flights[run.Message-s.firstFlight], verdictOf(run.Result), int64(0)
		for i := uint64(run.First); i < uint64(run.First)+uint64(run.Count); i++ {
			if i >= uint64(len(f.bytes)) || f.bytes[i] == 0 {
				return answered, errFalseAnswer
			}
			if p := f.writes[i]; p != nil {
				p.last, answered = v, append(answered, p)
				if s.narrowBytes > 0 && v.outcome == Refused {
					p.excuse(at - f.sentAt - quickFlight) // A node refuses at once, so that time was the link's.
				}
			}
			bytes += int64(f.bytes[i])
			f.writes[i], f.bytes[i] = nil, 0
		}
		f.unanswered, s.unansweredBytes = f.unanswered-int(run.Count), s.unansweredBytes-bytes
		l.note(v, bytes, at)
	}
	s.stride.noteAnswers(s.unansweredBytes)
	for len(s.flights) > 0 && s.flights[0].unanswered == 0 {
		s.widen(s.flights[0], at)
		s.flights[0], s.flights, s.firstFlight = nil, s.flights[1:], s.firstFlight+1
	}
	return answered, nil
}

// launch sends a frame of writes on an open stream. The caller holds mu.
func (w *writer) launch(s *stream, writes []*pending, frame []byte) {
	f := &flight{sentAt: remote.Now(), writes: writes, bytes: make([]int32, len(writes)), unanswered: len(writes)}
	earlierBytes := s.unansweredBytes
	f.lastCall = writes[0].lastCall(w.client.options.WritePatience)
	for i, p := range writes {
		f.bytes[i], f.lastCall = int32(p.Size()), min(f.lastCall, p.lastCall(w.client.options.WritePatience))
		s.unansweredBytes += int64(f.bytes[i])
	}
	f.loadBytes = s.unansweredBytes + s.besideBytes
	if len(s.flights) == 0 {
		s.heardAt = f.sentAt // The node had no reason to speak until now.
	}
	if s.flights = append(s.flights, f); s.stride.send(s.unansweredBytes-earlierBytes, s.flights[0].sentAt) {
		frame = httpwire.AppendEmptyFrame(frame)
	}
	s.outbox, s.usedAt = append(s.outbox, frame), f.sentAt
	if !s.sending {
		s.sending = true
		go w.send(s, s.conn)
	}
}

func (w *writer) send(s *stream, conn io.Writer) {
	for {
		w.mu.Lock()
		frames := s.outbox
		s.outbox, s.sending = nil, len(frames) > 0
		w.mu.Unlock()
		if len(frames) == 0 {
			return
		}
		for _, frame := range frames {
			if _, err := conn.Write(frame); err != nil {
				s.end(err)
				return
			}
		}
	}
}
