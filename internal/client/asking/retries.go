package asking

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/net/retry"
)

// This file keeps an ask within the client's budget of retries, and away from the nodes that want no request now.

// A cost is what an ask has sent, and what keeps it from sending more.
type cost struct {
	// credit is how many requests it has had the right to, and not sent, less the one that is free.
	credit int
	paid   bool // the budget has paid for the last
	// asked says that the round has sent a request. One that has not does not count.
	asked bool
	// starved says that the next node is waiting for the budget, as it has for so many pauses.
	starved bool
	pauses  int
	// passed has the nodes that the round has passed over.
	passed []*remote.Node
	// notBefore has the times that nodes have named for putting this question again.
	notBefore map[*remote.Node]time.Duration
}

// waitFor returns how long it is until n may be asked, or zero.
func (s *asking[T]) waitFor(n *remote.Node, at time.Duration) time.Duration {
	if s.Only != nil || n.IsFront() { // Any node may be at the end of a front's way.
		return 0
	}
	return max(n.Breaker.Wait(at), s.notBefore[n]-at)
}

// passesOver reports whether n is not to be asked now. Its last failure then stands for this ask's.
func (s *asking[T]) passesOver(n *remote.Node) bool {
	if s.waitFor(n, remote.Now()) == 0 {
		return false
	}
	if s.passed = append(s.passed, n); s.failures[n] == nil {
		s.record(n, n.Breaker.Cause())
	}
	return true
}

// spares reports whether the ask had better wait for the first node, which has refused it for its load, since n has no
// time to spare either. The first may lie, so the last rounds spare nobody.
func (s *asking[T]) spares(n *remote.Node) bool {
	at := remote.Now()
	return s.FirstIsCheapest && s.round < maxRounds/2 && at-s.began < busyPatience &&
		remote.CodeOf(s.failures[s.queue[0]]) == httpwire.Overloaded && n.Stalling(at)
}

// sparesAll reports whether the round has nodes left, and Spares them all. Otherwise one that it does not spare comes next.
// A node that a refusal has named is never spared, nor any once the first round has been refused.
func (s *asking[T]) sparesAll() bool {
	var kept time.Duration
	if s.Spares == nil || len(s.waiting) == 0 && (s.round > 0 || !s.transient || s.next == 0) {
		return false
	} else if len(s.waiting) > 0 {
		kept = remote.Now() - s.waiting[0].sentAt
	}
	rest, spared := s.queue[s.next:], false
	for i, n := range rest {
		if slices.Contains(s.queue[:s.next], n) || s.waitingFor(n) >= 0 {
			continue
		} else if s.isNamed(n) || !s.Spares(n, kept) {
			copy(rest[1:], rest[:i])
			rest[0] = n
			return false
		}
		spared = true
	}
	return spared
}

func (s *asking[T]) isNamed(n *remote.Node) bool {
	for _, named := range s.named {
		if slices.Contains(named, n) {
			return true
		}
	}
	return false
}

// staysPut reports whether the ask can only wait for the nodes that it has asked.
func (s *asking[T]) staysPut() bool { return len(s.waiting) > 0 && s.sparesAll() }

// affords reports whether another request may be sent, and pays for it.
func (s *asking[T]) affords(kind retry.Kind) bool {
	if s.paid = s.credit < 0; !s.paid {
		s.credit--
	}
	s.starved = s.paid && !s.asker.Retries.Take(kind, remote.Now()) && !s.takeBack()
	return !s.starved
}

// isUsual reports whether a refusal is one that reads meet without any fault, so that the next request is no retry.
// The holders refer the readers of an old epoch to archives, and each must be heard before an epoch counts as gone.
// A front that limits the rate is no fault either, and its throttle paces what follows.
func (s *asking[T]) isUsual(n *remote.Node, err error) bool {
	if proxy, _ := errors.AsType[*remote.ProxyReply](err); proxy.PushesBack() {
		return n.IsFront()
	}
	code := remote.CodeOf(err)
	return s.round == 0 && (code == httpwire.NotHeld && s.seeds == nil || code == httpwire.OutsideWindow || code == httpwire.NotFound || code == httpwire.BadInput)
}

// takeBack withdraws a request that is still in a queue, so that another can go in its place, and reports whether there was one.
func (s *asking[T]) takeBack() bool {
	i := slices.IndexFunc(s.waiting, func(a attempt) bool { return a.ticket.Take() })
	if i >= 0 {
		s.paid, s.transient = s.waiting[i].retry, true // The node that it leaves has not failed.
		s.waiting = slices.Delete(s.waiting, i, i+1)
	}
	return i >= 0
}

// kind returns what a request to the round's next node is for.
func (s *asking[T]) kind() retry.Kind {
	switch {
	case s.Vital:
		return retry.Vital
	case s.round > 0:
		return retry.Repeat
	}
	return retry.Failover
}

// pause returns how long to wait when nobody can be asked, for a reason that is the client's own.
func (s *asking[T]) pause() time.Duration {
	most := min(FirstPause<<min(s.pauses, maxRounds), MaxHedgeDelay)
	if s.Vital {
		most = FirstPause
	}
	s.pauses++
	return most/2 + rand.N(most/2)
}

// roundPause returns how long to wait before the next round. A wait that one node asks for holds up no other.
func (s *asking[T]) roundPause() time.Duration {
	own, asked, at := s.pause(), time.Duration(0), remote.Now()
	if s.asked {
		own = FirstPause<<s.round + rand.N(FirstPause)
	}
	for i, n := range s.queue {
		if wait := s.notBefore[n] - at; i == 0 || wait < asked {
			asked = wait
		}
	}
	return max(own, asked)
}

// noteWait takes the wait that n, or a proxy before it, has asked for.
func (s *asking[T]) noteWait(n *remote.Node, wait time.Duration) {
	if wait <= 0 {
		return
	}
	if s.notBefore == nil {
		s.notBefore = map[*remote.Node]time.Duration{}
	}
	s.notBefore[n] = remote.Now() + wait
}
