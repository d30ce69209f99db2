package conns

import (
	"net"
	"sync"
)

// A lobby holds sockets that wait for room in a port, and cost only a file meanwhile. They leave it
// by turns of their sources, and the known and the others alternate. In the kernel's queue one source could keep all others waiting.
type lobby struct {
	mu      sync.Mutex
	changed sync.Cond
	queues  map[source][]net.Conn
	order   map[bool][]source // those that have a queue, by whether they are known
	known   bool              // the last to leave was
	largest source            // about the one with the longest
	count   int
	closed  bool
}

func newLobby() *lobby {
	l := &lobby{queues: map[source][]net.Conn{}, order: map[bool][]source{}}
	l.changed.L = &l.mu
	return l
}

// put adds a socket. While more than room are waiting it closes the newest of a crowd, or else waits. It returns how many it has closed.
func (l *lobby) put(socket net.Conn, from source, room func() int) (closed int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.queues[from] == nil {
		l.order[from.known] = append(l.order[from.known], from)
	}
	l.queues[from] = append(l.queues[from], socket)
	if l.count++; len(l.queues[from]) > len(l.queues[l.largest]) {
		l.largest = from
	}
	l.changed.Broadcast()
	for l.count > max(0, room()) {
		if q := l.queues[l.largest]; len(q) > crowdSize {
			q[len(q)-1].Close()
			l.queues[l.largest] = q[:len(q)-1]
			l.count--
			closed++
		} else {
			l.changed.Wait()
		}
	}
	return closed
}

// take returns the next socket, or nil once the lobby is closed.
func (l *lobby) take() net.Conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.count == 0 && !l.closed {
		l.changed.Wait()
	}
	if l.closed {
		return nil
	}
	if len(l.order[!l.known]) > 0 {
		l.known = !l.known
	}
	from := l.order[l.known][0]
	q := l.queues[from]
	if l.order[l.known] = l.order[l.known][1:]; len(q) > 1 {
		l.queues[from], l.order[l.known] = q[1:], append(l.order[l.known], from)
	} else {
		delete(l.queues, from)
	}
	l.count--
	l.changed.Broadcast()
	return q[0]
}

func (l *lobby) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, q := range l.queues {
		for _, socket := range q {
			socket.Close()
		}
	}
	l.closed = true
	l.changed.Broadcast()
}
