package dial

import (
	"cmp"
	"context"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	maxAnswerAge = 5 * time.Second
	// A lookup is waited for so long before the last answer stands in, and for less if the one before it has failed.
	lookupPatience = time.Second
	outagePatience = 50 * time.Millisecond
)

type lookup struct {
	resolver *net.Resolver
	host     string
	began    time.Time
	lastErr  error // of the name's lookup before this one

	done chan struct{} // Then there are ips, or else there is an err.
	ips  []string
	err  error
}

// lookups has, by name, each *lookup that runs or has just ended.
var lookups sync.Map

// lookUp joins or starts a lookup. It outlasts its dial, and its answer stands for as long again as it took,
// so a caller who has less time than lookups take gets through on a prompt retry.
func lookUp(resolver *net.Resolver, host string) *lookup {
	l := &lookup{resolver: resolver, host: host, began: time.Now(), lastErr: book.lastErr(host), done: make(chan struct{})}
	if other, ok := lookups.LoadOrStore(host, l); ok {
		return other.(*lookup)
	}
	go func() {
		defer close(l.done)
		forget := func() { lookups.CompareAndDelete(host, l) }
		ips, err := cmp.Or(resolver, net.DefaultResolver).LookupIPAddr(context.Background(), host)
		if err == nil && len(ips) == 0 {
			err = &net.AddrError{Err: "no address", Addr: host}
		}
		l.ips, l.err = inOrder(ips), err
		if book.record(l); err != nil {
			forget()
			return
		}
		time.AfterFunc(min(time.Since(l.began), maxAnswerAge), forget)
	}()
	return l
}

func (l *lookup) answered() bool {
	select {
	case <-l.done:
		return l.err == nil
	default:
		return false
	}
}

// await waits until the lookup has ended or is overdue, and reports whether it has an answer.
func (l *lookup) await(ctx context.Context) bool {
	patience := lookupPatience
	if l.lastErr != nil {
		patience = outagePatience
	}
	select {
	case <-l.done:
	case <-time.After(time.Until(l.began.Add(patience))):
	case <-ctx.Done():
	}
	return l.answered()
}

// standIn returns the name's last addresses if the lookup has failed or is overdue, and otherwise none.
// "No such host" is a failure like others, since a public resolver says that of every private name.
func (l *lookup) standIn(ctx context.Context) []string {
	if l.await(ctx) || ctx.Err() != nil {
		return nil
	}
	if old := LastAnswer(l.host); len(old) > 0 {
		return old
	}
	for told, done := book.askAbout(l.host), l.done; !l.answered(); {
		select {
		case <-told:
			return LastAnswer(l.host)
		case <-done:
			done = nil
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

// inOrder gives the second place to the other family, since all of IPv6 or IPv4 may be silent.
func inOrder(ips []net.IPAddr) (addresses []string) {
	for _, ip := range ips {
		addresses = append(addresses, ip.String())
	}
	if i := slices.IndexFunc(ips, func(ip net.IPAddr) bool { return len(ip.IP.To4()) != len(ips[0].IP.To4()) }); i > 1 {
		addresses[1], addresses[i] = addresses[i], addresses[1]
	}
	return addresses
}
