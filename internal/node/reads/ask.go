package reads

import (
	"errors"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file asks the sealers on behalf of readers, who must not wait long for silent ones.

const (
	// maxAsking bounds the requests to sealers that readers have in progress.
	maxAsking = 48
	// askTimeout lets a request get past one sealer that is found dead, and ends it before a front's 8 s.
	askTimeout = 6 * time.Second
	// For silenceMemory after such a timeout no sealer is asked, since one read may need many answers.
	silenceMemory = time.Second
	// After that a reader waits for only briefTimeout, until some sealer has answered, however late.
	// Another node may have what it wants, and one that forwards the read waits for 3 s.
	briefTimeout = 500 * time.Millisecond
)

var errSealersSilent = httpwire.Errorf(httpwire.Unavailable, "asking a sealer: none answered within %v", askTimeout)

// errBadSealer returns the refusal for a sealer's reply that fails its check, unless err is one already.
func errBadSealer(what string, err error) error {
	if refusal, ok := errors.AsType[*httpwire.Error](err); ok {
		return refusal
	}
	return httpwire.Errorf(httpwire.Unavailable, "a sealer's %s: %v", what, err)
}

// ask returns a sealer's reply, or the refusal that its failure means to a reader.
func ask[T wire.Message](s *Service, request wire.Message) (none T, _ error) {
	timeout := askTimeout
	if until := s.silentUntil.Load(); until != nil && s.cfg.Now().Before(*until) {
		return none, errSealersSilent
	} else if until != nil {
		timeout = briefTimeout
	}
	var reply T
	var err error
	if !s.cfg.Within(timeout, func() { reply, err = askPatiently[T](s, request) }) {
		s.silentUntil.Store(new(s.cfg.Now().Add(silenceMemory)))
		return none, errSealersSilent
	}
	return reply, err
}

// askPatiently is ask for as long as the sealers take.
func askPatiently[T wire.Message](s *Service, request wire.Message) (T, error) {
	var none T
	defer s.asking.Add(-1)
	if s.asking.Add(1) > maxAsking {
		if s.silentUntil.Load() != nil {
			return none, errSealersSilent // The places are held by requests that their readers have left.
		}
		return none, httpwire.Errorf(httpwire.Overloaded, "too many reads are waiting for a sealer")
	}
	s.sealerRequests.Add(1)
	reply, err := wire.As[T](s.cfg.Ask(request))
	failure, refused := errors.AsType[*wire.Failure](err)
	if err == nil || refused {
		s.silentUntil.Store(nil)
	}
	switch {
	case err == nil:
		return reply, nil
	case refused && failure.Code == wire.TooOld:
		return none, httpwire.Errorf(httpwire.OutsideWindow, "%v", err)
	case refused && failure.Code == wire.Waiting:
		return none, httpwire.Errorf(httpwire.Unavailable, "%v", err)
	case refused && failure.Code == wire.Busy:
		return none, httpwire.Errorf(httpwire.Overloaded, "%v", err)
	}
	return none, httpwire.Errorf(httpwire.Unavailable, "asking a sealer: %v", err)
}
