package asking

import (
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// This file ends the reads of a swamped client at once. Any other node would pay more for them, and has no time either.

// swamped reports whether the ask is to do without what it cannot have soon.
func (s *asking[T]) swamped() bool {
	return s.OfShard && s.Only == nil && !s.OfWatch && s.asker.Directory.Swamp().On(remote.Now())
}

// shedUnasked reports whether the ask has ended since its first node would keep it waiting.
func (s *asking[T]) shedUnasked() bool {
	if len(s.queue) > 0 && s.swamped() {
		s.shed = s.queue[0].NoTime(remote.Now())
	}
	return s.shed != nil
}

// shedBy notes that the ask ends with n's failure, if that is for lack of time and no other node has been asked.
func (s *asking[T]) shedBy(n *remote.Node, err error) {
	code := remote.CodeOf(err)
	if (code == httpwire.Overloaded || code == httpwire.Unavailable && n.Full(remote.Now())) && len(s.waiting) == 0 && s.swamped() {
		s.shed = err
	}
}
