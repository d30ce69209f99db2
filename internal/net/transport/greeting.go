package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// Each end of a connection starts with a release.Greeting, and sends another when its format changes.
// Neither waits for the other's before it sends, but no message is read from a peer whose greeting does not fit.

// ungreetingProtocols are those of release.Ungreeting. They are agreed to only in order to learn who runs that.
var ungreetingProtocols = []string{"shardroot-stream/1", "shardroot-call/1"}

const (
	// misfitMemory is several times the pause after which a process that wants a peer dials again.
	misfitMemory = 3 * time.Second
	// maxNamed bounds the programs that are logged, since a peer can make them up.
	maxNamed = 64
)

var errMisfit = errors.New("its release cannot work with this one")

type greetings struct {
	mu      sync.Mutex
	own     release.Greeting
	open    map[*conn]release.Greeting // the peer's, or zero until that comes
	misfits map[wire.Peer]misfit
	named   map[release.Program]bool // in the log
}

type misfit struct {
	release.Greeting
	at time.Time
}

// Greet tells every peer, from now on, that this process's folder has a format. It hangs up on those that lack it.
func (t *Transport) Greet(format release.Format) {
	g := &t.greetings
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.own.Format == format {
		return
	}
	g.own.Format = format
	for c, theirs := range g.open {
		if theirs.Newest != 0 && !g.own.Fits(theirs) {
			c.close(t.refuse(c.peer, theirs))
		} else if !c.send(spare.Copy(g.own.Bytes()), true) {
			c.close(errors.New("it had no room for a greeting"))
		}
	}
}

// Meet exchanges greetings with a peer soon, unless a stream to it is open.
func (t *Transport) Meet(p wire.Peer) { t.streamTo(p) }

// Greetings returns those of the peers that are connected, and of those that were refused for theirs
// in the last seconds. Of two processes with one name, it gives the one that is further behind.
func (t *Transport) Greetings() (connected, refused map[wire.Peer]release.Greeting) {
	g := &t.greetings
	g.mu.Lock()
	defer g.mu.Unlock()
	connected, refused = map[wire.Peer]release.Greeting{}, map[wire.Peer]release.Greeting{}
	for c, theirs := range g.open {
		if other, twice := connected[c.peer]; theirs.Newest != 0 && (!twice || theirs.Newest < other.Newest) {
			connected[c.peer] = theirs
		}
	}
	maps.DeleteFunc(g.misfits, func(_ wire.Peer, m misfit) bool { return time.Since(m.at) > misfitMemory })
	for p, m := range g.misfits {
		refused[p] = m.Greeting
	}
	return connected, refused
}

// Misfit says why a peer was refused for its greeting in the last seconds, or returns nil.
func (t *Transport) Misfit(p wire.Peer) error {
	g := &t.greetings
	g.mu.Lock()
	defer g.mu.Unlock()
	if m, ok := g.misfits[p]; ok && time.Since(m.at) <= misfitMemory {
		return g.explain(p, m.Greeting)
	}
	return nil
}

func (g *greetings) explain(p wire.Peer, theirs release.Greeting) error {
	advice := "upgrade that one"
	if theirs.Format > g.own.Newest {
		advice = "upgrade this one"
	} else if theirs.Oldest > g.own.Newest || g.own.Format < g.own.Oldest || theirs.Format < theirs.Oldest {
		advice = "the whole registry must stop once between them"
	}
	return fmt.Errorf("%v runs release %v, and this process runs %v: %s", p, theirs.Program, g.own.Program, advice)
}

// refuse is called with greetings.mu held.
func (t *Transport) refuse(p wire.Peer, theirs release.Greeting) error {
	g := &t.greetings
	g.misfits[p] = misfit{theirs, time.Now()}
	if !g.named[theirs.Program] && len(g.named) < maxNamed {
		g.named[theirs.Program] = true
		t.config.Log.Error("refusing every peer of a release that cannot work with this one", "err", g.explain(p, theirs))
	}
	return errMisfit
}

// checkProtocol refuses a peer that will send no greeting.
func (t *Transport) checkProtocol(p wire.Peer, socket *tls.Conn) error {
	if !slices.Contains(ungreetingProtocols, socket.ConnectionState().NegotiatedProtocol) {
		return nil
	}
	t.greetings.mu.Lock()
	defer t.greetings.mu.Unlock()
	return t.refuse(p, release.Ungreeting)
}

// sendGreeting comes before any read, so that a peer which is refused learns why. forget must follow it.
func (t *Transport) sendGreeting(c *conn, socket *tls.Conn) error {
	g := &t.greetings
	g.mu.Lock()
	g.open[c] = release.Greeting{}
	own := g.own
	g.mu.Unlock()
	frame, _ := appendFrame(nil, own.Bytes(), 0)
	_, err := socket.Write(frame) // A new socket's buffer takes so little at once.
	return err
}

func (t *Transport) forget(c *conn) {
	t.greetings.mu.Lock()
	defer t.greetings.mu.Unlock()
	delete(t.greetings.open, c)
}

func (t *Transport) hearGreeting(c *conn, payload []byte) error {
	theirs, err := release.ParseGreeting(payload)
	if err != nil {
		t.warn("a peer sent a bad greeting", "peer", c.peer.String(), "err", err)
		return err
	}
	if t.config.Greeted != nil {
		t.config.Greeted(c.peer, theirs)
	}
	g := &t.greetings
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.own.Fits(theirs) {
		return t.refuse(c.peer, theirs)
	}
	g.open[c] = theirs
	delete(g.misfits, c.peer)
	return nil
}
