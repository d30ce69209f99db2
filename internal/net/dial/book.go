package dial

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	// maxNames bounds the names that are remembered, and those of a Scout.
	maxNames = 1 << 17
	// askGap is the least time between two questions about one name, and between two lookups for its watched connections.
	askGap = 5 * time.Second
)

// An addressBook has what the process knows of each name. It is safe for concurrent use.
type addressBook struct {
	mu        sync.Mutex
	entries   map[string]*entry
	changes   uint64 // of addresses
	informant func(host string) []string
}

type entry struct {
	ips     []string // the last answer, which is never changed in place
	err     error    // of the last lookup
	watched []net.Conn

	askedAt time.Time
	told    chan struct{} // closed once the informant has answered the last question
}

var book = addressBook{entries: map[string]*entry{}}

// entry is called with mu held.
func (b *addressBook) entry(host string) *entry {
	e := b.entries[host]
	if e == nil {
		for other := range b.entries {
			if len(b.entries) < maxNames {
				break
			}
			delete(b.entries, other)
		}
		e = new(entry)
		b.entries[host] = e
	}
	return e
}

// set is called with mu held. Another order of the same addresses is no change.
func (b *addressBook) set(e *entry, ips []string) {
	if !slices.Equal(slices.Sorted(slices.Values(e.ips)), slices.Sorted(slices.Values(ips))) {
		b.changes++
	}
	e.ips = ips
}

func (b *addressBook) record(l *lookup) {
	b.mu.Lock()
	defer b.mu.Unlock()
	e := b.entry(l.host)
	if e.err = l.err; l.err == nil {
		b.set(e, l.ips)
	}
}

func (b *addressBook) lastErr(host string) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if e := b.entries[host]; e != nil {
		return e.err
	}
	return nil
}

// LastAnswer returns the addresses that stand in for a name, if there are any. The caller must not change them.
func LastAnswer(host string) []string {
	book.mu.Lock()
	defer book.mu.Unlock()
	if e := book.entries[host]; e != nil {
		return e.ips
	}
	return nil
}

// LastAnswers returns those of all names and their version, or nil if that is still the known one. The first is zero.
func LastAnswers(known uint64) (answers map[string][]string, version uint64) {
	book.mu.Lock()
	defer book.mu.Unlock()
	if book.changes != known {
		answers = map[string][]string{}
		for host, e := range book.entries {
			if len(e.ips) > 0 {
				answers[host] = e.ips
			}
		}
	}
	return answers, book.changes
}

// Recall takes the LastAnswers of an earlier process, for the names that have none.
func Recall(answers map[string][]string) {
	book.mu.Lock()
	defer book.mu.Unlock()
	for host, ips := range answers {
		if e := book.entry(host); len(e.ips) == 0 {
			book.set(e, literals(ips))
		}
	}
}

// literals drops whatever is not an address, since a Connector would look it up.
func literals(ips []string) []string {
	return slices.DeleteFunc(slices.Clone(ips), func(ip string) bool { return isName(ip) || ip == "" })
}

func isName(host string) bool {
	_, err := netip.ParseAddr(host)
	return err != nil && host != ""
}

// SetInformant gives the process another source of last answers. It is asked about a name whose lookup has failed or
// is overdue, if that has no last answer or one that fails. It must return within a few seconds.
func SetInformant(ask func(host string) []string) {
	book.mu.Lock()
	defer book.mu.Unlock()
	book.informant = ask
}

// askAbout starts or joins a question to the informant, and returns what is closed at its end.
func (b *addressBook) askAbout(host string) <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	e := b.entry(host)
	if e.told != nil && time.Since(e.askedAt) < askGap {
		return e.told
	}
	told, ask, before := make(chan struct{}), b.informant, e.ips
	if e.told, e.askedAt = told, time.Now(); ask == nil {
		close(told)
		return told
	}
	go func() {
		defer close(told)
		ips := literals(ask(host))
		b.mu.Lock()
		defer b.mu.Unlock()
		if len(ips) > 0 && slices.Equal(e.ips, before) { // Else a lookup has brought news meanwhile.
			b.set(e, ips)
		}
	}()
	return told
}

// watch takes a connection to an address that stood in for l's answer, and closes it if the name's next answer lacks
// that address. Another server may have it by now, and the caller would keep the connection.
func (b *addressBook) watch(l *lookup, conn net.Conn) {
	b.mu.Lock()
	defer b.mu.Unlock()
	e := b.entry(l.host)
	if e.watched = append(e.watched, conn); len(e.watched) > 1 {
		return
	}
	go func() {
		for <-l.done; b.review(e, l); <-l.done {
			time.Sleep(askGap)
			l = lookUp(l.resolver, l.host)
		}
	}()
}

// review applies a lookup that has ended to the watched connections, and reports whether any are left.
func (b *addressBook) review(e *entry, l *lookup) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	e.watched = slices.DeleteFunc(e.watched, func(conn net.Conn) bool {
		if l.err != nil {
			return !isOpen(conn)
		}
		if ip, _, _ := net.SplitHostPort(conn.RemoteAddr().String()); !slices.Contains(l.ips, ip) {
			conn.Close()
		}
		return true
	})
	return len(e.watched) > 0
}

func isOpen(conn net.Conn) bool {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	return err == nil && raw.Control(func(uintptr) {}) == nil
}
