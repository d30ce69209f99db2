package conns

import (
	"crypto/tls"
	"net"
	"sync"
)

const (
	// recordBytes is the most that TLS puts in one record. It writes each by itself.
	recordBytes = 16 << 10
	// joinedBytes of them go to the kernel together, which then makes one packet of them where it can.
	joinedBytes = 4 * recordBytes
)

var joinBuffers = sync.Pool{New: func() any { return new(make([]byte, 0, joinedBytes+recordBytes/16)) }}

// A Joiner lies beneath TLS, and lets WriteWhole send several records in one system call.
type Joiner struct {
	net.Conn

	mu   sync.Mutex // TLS may write an alert while it reads
	held *[]byte    // nil unless records are being joined
}

// JoinRecords wraps the socket on which TLS is to run.
func JoinRecords(socket net.Conn) *Joiner { return &Joiner{Conn: socket} }

func (j *Joiner) Write(p []byte) (int, error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.held == nil {
		return j.Conn.Write(p)
	}
	*j.held = append(*j.held, p...)
	return len(p), nil
}

// WriteWhole writes p to c, with fewer system calls if that runs on a Joiner. Only one may be under way on c.
func WriteWhole(c *tls.Conn, p []byte) error {
	j, joins := c.NetConn().(*Joiner)
	for ; joins && len(p) > recordBytes; p = p[min(len(p), joinedBytes):] {
		if err := j.join(c, p[:min(len(p), joinedBytes)]); err != nil {
			return err
		}
	}
	_, err := c.Write(p)
	return err
}

func (j *Joiner) join(c *tls.Conn, p []byte) error {
	records := joinBuffers.Get().(*[]byte)
	defer joinBuffers.Put(records)
	j.mu.Lock()
	j.held, *records = records, (*records)[:0]
	j.mu.Unlock()
	_, err := c.Write(p)
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.held = nil; err == nil {
		_, err = j.Conn.Write(*records)
	}
	return err
}
