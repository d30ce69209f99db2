package httpwire

import (
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// A stream carries a publisher's writes to one node, and their results back. It is an
// HTTP/1.1 connection to the node's WriteURL that a GET of PathStream has upgraded to
// StreamProtocol. From then on the publisher sends frames of Writes, and the node
// frames of Progress. The node sends the first.
const (
	PathStream     = "/v1/stream"
	StreamProtocol = "shardroot-writes/1"
	// HeaderAnswerDelay asks a node that is not busy to send results so many milliseconds late, up to MaxAnswerDelay.
	HeaderAnswerDelay = "Shardroot-Answer-Delay"
	MaxAnswerDelay    = 500 * time.Millisecond
	// HeaderEchoes, in the node's reply, says that it answers an empty frame with one, once it has read all before that.
	HeaderEchoes = "Shardroot-Echoes"
	// HeaderRoundGap, in that reply, says how many milliseconds lie between the ends of two rests. See Progress.RestMillis.
	HeaderRoundGap = "Shardroot-Round-Gap"

	// StreamPulse is the longest that a node is silent while it owes results.
	StreamPulse = 3 * time.Second
	// MaxAnswerRuns bounds Progress.Runs, and MaxProgressBytes its frame.
	MaxAnswerRuns    = 16384
	MaxProgressBytes = 1024 + 32*MaxAnswerRuns
)

// A Run gives one result to Count writes in a row.
type Run struct {
	Message      uint64 // which of the stream's Writes, from 0
	First, Count uint32
	wire.Result
}

// Walk implements codec.Walker.
func (r *Run) Walk(c *codec.C) {
	codec.Uint(c, &r.Message)
	codec.Uint(c, &r.First)
	codec.Uint(c, &r.Count)
	r.Result.Walk(c)
}

// Progress is what a node tells a stream's publisher. Each write is in exactly one
// Run. One that has no result after DefaultWait is answered as wire.TimedOut.
type Progress struct {
	Epoch, MapVersion uint64 // the newest that the node knows
	// CreditBytes is how much the publisher may have unanswered on this stream, by
	// wire.Write.Size. The last write may overdraw it. What is sent beyond it waits unread.
	CreditBytes uint64
	// RestMillis, unless zero, is how long the node will go on gathering writes before it works on
	// them. A write that comes by then is answered no later than one that is sent at once.
	RestMillis uint32
	Runs       []Run
}

// Walk implements codec.Walker.
func (p *Progress) Walk(c *codec.C) {
	codec.Uint(c, &p.Epoch)
	codec.Uint(c, &p.MapVersion)
	codec.Uint(c, &p.CreditBytes)
	codec.Uint(c, &p.RestMillis)
	walkAtMost(c, &p.Runs, MaxAnswerRuns, (*Run).Walk)
}

const frameHeaderBytes = 4

// AppendFrame appends w after its length in four big-endian bytes.
func AppendFrame(dst []byte, w codec.Walker) []byte {
	start := len(dst) + frameHeaderBytes
	dst = codec.Append(AppendEmptyFrame(dst), w)
	binary.BigEndian.PutUint32(dst[start-frameHeaderBytes:], uint32(len(dst)-start))
	return dst
}

// AppendEmptyFrame appends the frame that asks for an echo, or is one.
func AppendEmptyFrame(dst []byte) []byte { return append(dst, make([]byte, frameHeaderBytes)...) }

// ReadFrameSize reads the start of a frame, which may have mostBytes. It returns io.EOF if none follows.
func ReadFrameSize(r io.Reader, mostBytes int) (int, error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return 0, err
	}
	size := binary.BigEndian.Uint32(header[:])
	if uint64(size) > uint64(mostBytes) {
		return 0, fmt.Errorf("%w: a frame of %d bytes", codec.ErrMalformed, size)
	}
	return int(size), nil
}

// ReadFrameBody reads the rest of a frame of that size into w.
func ReadFrameBody(r io.Reader, size int, w codec.Walker) error {
	frame := make([]byte, size)
	if _, err := io.ReadFull(r, frame); err != nil {
		return fmt.Errorf("%w: %v", io.ErrUnexpectedEOF, err) //nolint:errorlint // A cut frame must not pass for io.EOF.
	}
	return codec.Decode(frame, w)
}

// ReadFrame reads a frame of up to mostBytes into w. It returns io.EOF if none follows.
func ReadFrame(r io.Reader, mostBytes int, w codec.Walker) error {
	size, err := ReadFrameSize(r, mostBytes)
	if err != nil {
		return err
	}
	return ReadFrameBody(r, size, w)
}
