package api

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/net/conns"
	"github.com/shardroot/shardroot/internal/node/pace"
)

func switchingProtocols(protocol string, roundGap time.Duration) string {
	return fmt.Sprintf("HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n%s: 1\r\n%s: %d\r\n\r\n",
		protocol, httpwire.HeaderEchoes, httpwire.HeaderRoundGap, roundGap.Milliseconds())
}

// maxOwedMessages bounds the messages of a stream whose results have not been sent. Their
// credit may be back already, so it does not bound them if the publisher reads nothing.
const maxOwedMessages = 4096

// patientBytes is the size up to which a message costs less than waking a thread for it does.
const patientBytes = 4 << 10

// A stream is one publisher's connection for writes; httpwire.PathStream has the protocol.
// Its request's goroutine reads. Another writes, only while there is something to tell.
type stream struct {
	server  *Server
	conn    net.Conn
	socket  *conns.Conn // beneath it
	account *pace.Account
	end     context.CancelFunc
	owed    chan struct{} // holds one for each message that is not wholly answered
	teller  *time.Timer
	delay   time.Duration // as the publisher asked
	proving bool          // it speaks httpwire.ProvenStreamProtocol
	place   float64       // its publisher's among a crowd, from 0 to 1
	// dismissed says that newcomers wait for its place in the port.
	dismissed atomic.Bool

	mu      sync.Mutex
	ready   []*submission // with results to collect
	telling bool          // tell is running, or teller will run it
	echoDue bool
	// These are of the last frame.
	toldAt         time.Time
	toldLevel      int64
	toldMapVersion uint64
}

// writeStream serves a stream until either side ends it.
func (s *Server) writeStream(x *exchange) error {
	p, err := s.publishers.admit(x.r)
	if err != nil {
		return err
	}
	protocol := x.r.Header.Get("Upgrade")
	proving := protocol == httpwire.ProvenStreamProtocol
	if x.r.Method != http.MethodGet || !proving && protocol != httpwire.StreamProtocol || x.r.ContentLength != 0 {
		return httpwire.Errorf(httpwire.BadInput, "a stream starts with a GET that has Upgrade: %s, and no body", httpwire.ProvenStreamProtocol)
	}
	delayMillis, err := strconv.ParseUint(cmp.Or(x.r.Header.Get(httpwire.HeaderAnswerDelay), "0"), 10, 16)
	delay := time.Duration(delayMillis) * time.Millisecond
	if err != nil || delay > httpwire.MaxAnswerDelay {
		return httpwire.Errorf(httpwire.BadInput, "%s must be 0 to %d", httpwire.HeaderAnswerDelay, httpwire.MaxAnswerDelay.Milliseconds())
	}
	conn, buffered, err := http.NewResponseController(x.w).Hijack()
	if err != nil {
		return httpwire.Errorf(httpwire.BadInput, "a stream needs HTTP/1.1")
	}
	if _, err := io.WriteString(conn, switchingProtocols(protocol, s.cfg.RoundGap)); err != nil {
		return nil
	}
	ctx, end := context.WithCancel(conns.NewContext(x.conn)) // The request's would read from the connection.
	defer end()
	st := &stream{server: s, conn: conn, end: end, delay: delay, proving: proving, owed: make(chan struct{}, maxOwedMessages), telling: true}
	st.socket, st.teller = x.conn, time.AfterFunc(time.Hour, st.tell)
	defer s.senders.addStream(st, p.id.Name)()
	st.teller.Reset(0)
	for number, began := uint64(0), time.Now(); st.receive(ctx, buffered.Reader, p, number); number++ {
		if x.conn.Wanted() && time.Since(began) > leastTurn && !st.dismissed.Load() && x.conn.Dismiss() {
			st.dismiss()
		}
	}
	return nil
}

// dismiss takes the stream's credit away, so that it can end with its last results. A publisher who goes on sending only gets a while.
func (st *stream) dismiss() {
	st.dismissed.Store(true)
	time.AfterFunc(httpwire.DefaultWait, st.close)
	st.mu.Lock()
	defer st.mu.Unlock()
	st.tellAfter(0)
}

func (st *stream) close() {
	st.end()
	st.conn.Close()
}

// receive submits the next message, and reports whether it could.
func (st *stream) receive(ctx context.Context, in *bufio.Reader, p *publisher, number uint64) bool {
	// A deadline fails only on a closed connection, and then so does the next read.
	_ = st.conn.SetReadDeadline(time.Now().Add(idleTimeout))
	size, err := httpwire.ReadFrameSize(in, httpwire.MaxBodyBytes)
	if err == nil && size == 0 { // A second one in a row is malformed.
		st.echo()
		size, err = httpwire.ReadFrameSize(in, httpwire.MaxBodyBytes)
	}
	if err != nil {
		return false
	}
	if size > patientBytes {
		st.socket.SetPatient(false) // The rest of it must not wait for sweeps.
	}
	select {
	case st.owed <- struct{}{}:
		st.socket.Owe()
	case <-ctx.Done():
		return false
	}
	// Credit comes before memory, so a message that must wait does so in the socket.
	if st.account.Take(ctx, int64(size)) != nil {
		return false
	}
	if in.Buffered() < size {
		_ = st.conn.SetReadDeadline(time.Now().Add(bodyTimeout))
	}
	var message httpwire.Writes
	if httpwire.ReadFrameBody(in, size, &message) != nil || message.Len() == 0 {
		st.account.Return(int64(size))
		return false
	}
	// A transaction needs all its parts in the same epoch, so none of them waits to be read.
	st.socket.SetPatient(size <= patientBytes && len(message.Parts) == 0)
	// Of what the frame took, the writes keep their own size, which is what the publisher counts.
	st.account.Return(int64(size) - sizeOf(&message))
	p.barred = st.server.publishers.check(p) != nil
	st.server.submit(&submission{number: number, account: st.account, proving: st.proving, ready: st.noteReady}, p, &message, defaultWait(&message))
	return true
}

// echo has an empty frame sent at once, since the publisher holds its writes until then.
func (st *stream) echo() {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.echoDue, st.telling = true, st.telling && !st.teller.Stop()
	st.tellAfter(0)
}

func (st *stream) noteReady(sub *submission) {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.ready = append(st.ready, sub)
	st.tellAfter(gatherDelay + st.leisure())
}

// leisure returns by how much a frame may be late. None is while its credit may be awaited.
func (st *stream) leisure() time.Duration {
	if 4*st.account.Held() < st.account.Level() && st.server.senders.credit.Waiting() == 0 {
		return st.delayWithin(st.server.cfg.Writer.Leeway())
	}
	return 0
}

func (st *stream) delayWithin(leeway time.Duration) time.Duration {
	spread := min(time.Duration(st.server.senders.spread.Load()), leeway+leastSpread)
	return max(min(st.delay, leeway), time.Duration(st.place*float64(spread)).Truncate(spreadStep))
}

// tellAfter is called with mu held.
func (st *stream) tellAfter(delay time.Duration) {
	if !st.telling {
		st.telling = true
		st.teller.Reset(delay)
	}
}

// review sends a frame without results if the publisher needs one. A small change of its level waits for a gap since the last.
// Of the map it hears only what concerns this node, or each failover would cost a frame on every stream of the registry.
func (st *stream) review(now time.Time, gap time.Duration, mapVersion uint64) {
	level := st.account.Level()
	st.mu.Lock()
	defer st.mu.Unlock()
	// The level moves all the time, which matters only to a publisher who is near it.
	near := 2*st.account.Held() >= min(level, st.toldLevel)
	change := max(level-st.toldLevel, st.toldLevel-level)
	moved := 64*change > st.toldLevel && (change >= heavyBytes || now.Sub(st.toldAt) >= gap)
	silent := len(st.owed) > 0 && now.Sub(st.toldAt) > httpwire.StreamPulse-2*pace.ReviewInterval-st.delayWithin(httpwire.MaxAnswerDelay)
	if near && moved || silent || mapVersion > st.toldMapVersion {
		st.tellAfter(st.leisure())
	}
}

// frameWrites is about the most that one frame answers. A client settles a frame under the lock that its next writes need.
const frameWrites = 1024

// runsInFrame returns how many of the runs go into the next frame.
func runsInFrame(runs []httpwire.Run) (n int) {
	for writes := 0; n < min(len(runs), httpwire.MaxAnswerRuns) && writes < frameWrites; n++ {
		writes += int(runs[n].Count)
	}
	return n
}

// provenWrites is about the most that one proof covers. That is all of a seal's, but for the very busiest streams.
const provenWrites = 1 << 16

// appendFrames appends at least one frame. The first has the proof of them all.
func (st *stream) appendFrames(frames []byte, progress httpwire.Progress, results *report) []byte {
	runs, proven := results.runs, st.server.prove(results)
	st.server.meters.countWrites(runs)
	for first := true; first || len(runs) > 0; first = false {
		n := runsInFrame(runs)
		if progress.Runs, runs = runs[:n], runs[n:]; st.proving {
			frames, proven = httpwire.AppendFrame(frames, &httpwire.ProvenProgress{Progress: progress, Proven: proven}), httpwire.Proven{}
		} else {
			frames = httpwire.AppendFrame(frames, &progress)
		}
	}
	return frames
}

// tell sends the results that are ready, with the publisher's credit.
func (st *stream) tell() {
	s := st.server
	s.senders.credit.Grant()
	newest, level := s.cfg.Reads.Newest(), st.account.Level()
	st.mu.Lock()
	ready, echoDue := st.ready, st.echoDue
	st.echoDue = false
	st.ready, st.toldAt, st.toldLevel, st.toldMapVersion = nil, time.Now(), level, newest.MapVersion
	st.mu.Unlock()

	progress := httpwire.Progress{
		Epoch: newest.Epoch, MapVersion: newest.MapVersion, CreditBytes: uint64(level), RestMillis: uint32(s.cfg.Writer.Rest().Milliseconds()),
	}
	dismissed := st.dismissed.Load()
	if dismissed {
		progress.CreditBytes = 1
	}
	var frames []byte
	var results report
	for i, sub := range ready {
		if sub.collect(&results) == 0 {
			<-st.owed
			st.socket.Answered()
		}
		if len(results.decided) >= provenWrites && i+1 < len(ready) {
			frames, results = st.appendFrames(frames, progress, &results), report{decided: results.decided[:0]}
		}
	}
	frames = st.appendFrames(frames, progress, &results)
	if echoDue {
		frames = httpwire.AppendEmptyFrame(frames)
	}
	_ = st.conn.SetWriteDeadline(time.Now().Add(pieceTimeout))
	if _, err := st.conn.Write(frames); err != nil || dismissed && len(st.owed) == 0 {
		st.close()
	}

	st.mu.Lock()
	defer st.mu.Unlock()
	if st.telling = false; len(st.ready) > 0 || st.echoDue {
		st.tellAfter(gatherDelay)
	}
}
