package page

import (
	"crypto/sha256"
	"encoding/binary"
)

// This file hashes messages two at a time with the SHA extensions, whose instructions otherwise
// wait for each other. It takes what the sixteen lanes cannot: few messages, long ones, or all without AVX-512.

// A stream is what the kernel keeps of one message.
type stream struct {
	state [8]uint32 // in the order of the instructions' registers
	sum   [sha256.Size]byte
	next  *byte
}

var firstState = [8]uint32{0x9b05688c, 0x510e527f, 0xbb67ae85, 0x6a09e667, 0x5be0cd19, 0x1f83d9ab, 0xa54ff53a, 0x3c6ef372}

// A pair has up to two messages under way. Their sums are set by the time that finish returns.
type pair struct {
	streams [2]stream
	// The blocks that are left of each are its body and then its end, which is padded and never empty.
	body, end [2][]byte
	sums      [2]*[sha256.Size]byte
}

// idle returns the stream that has no message.
func (p *pair) idle() int {
	if p.sums[0] == nil {
		return 0
	}
	return 1
}

// add takes a message, and hashes until a stream is idle again.
func (p *pair) add(body, end []byte, sum *[sha256.Size]byte) {
	i := p.idle()
	if p.streams[i].state, p.body[i], p.end[i], p.sums[i] = firstState, body, end, sum; len(body) == 0 {
		p.body[i], p.end[i] = end, nil
	}
	for p.sums[0] != nil && p.sums[1] != nil {
		p.run(0, 1)
	}
}

func (p *pair) finish() {
	for i := 1 - p.idle(); p.sums[i] != nil; {
		p.run(i, i)
	}
	p.streams[0].next, p.streams[1].next = nil, nil
}

// run hashes the streams from first to last until one has ended its body. An idle one repeats the other's bytes.
func (p *pair) run(first, last int) {
	length := min(len(p.body[first]), len(p.body[last]), mostPairBytes)
	p.streams[0].next, p.streams[1].next = &p.body[first][0], &p.body[last][0]
	streamTwo(&p.streams, length)
	for i := first; i <= last; i++ {
		if p.body[i] = p.body[i][length:]; len(p.body[i]) > 0 {
			continue
		}
		if p.body[i], p.end[i] = p.end[i], nil; p.body[i] == nil {
			*p.sums[i], p.sums[i] = p.streams[i].sum, nil
		}
	}
}

// mostPairBytes bounds one call of the kernel, which the runtime cannot interrupt.
const mostPairBytes = 32 << 10

// An ending has room for the end of a message with its padding.
type ending [2 * sha256.BlockSize]byte

// cut returns the whole blocks of a message, and puts the rest in e.
func (e *ending) cut(message []byte) (body, end []byte) {
	*e = ending{}
	body = message[:len(message)&^(sha256.BlockSize-1)]
	n := copy(e[:], message[len(body):])
	e[n], end = 0x80, e[:((n+8)/sha256.BlockSize+1)*sha256.BlockSize]
	binary.BigEndian.PutUint64(end[len(end)-8:], 8*uint64(len(message)))
	return body, end
}
