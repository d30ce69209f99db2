package bucket

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/smithy-go"

	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file says which requests are made again, and for how long.

const (
	// usualTries is how often a request is made, unless an outage is waited out.
	usualTries = 4
	// These are in units of S3.Silence: 0.5 s, 2 s and 10 minutes.
	firstPause, longestPause, longestOutage = 0.05, 0.2, 60
)

func (s *S3) silences(count float64) time.Duration { return time.Duration(count * float64(s.Silence)) }

// WaitOutOutages is for a command, whose work would be lost with one failed request. Once the server has answered at all,
// a request is then repeated for up to ten minutes, and say is told of that about once a minute. Call it before any request.
func (s *S3) WaitOutOutages(say func(error)) { s.onOutage = say }

func codeOf(err error) string {
	if refusal, ok := errors.AsType[smithy.APIError](err); ok {
		return refusal.ErrorCode()
	}
	return ""
}

func statusOf(err error) int {
	if reply, ok := errors.AsType[*awshttp.ResponseError](err); ok {
		return reply.HTTPStatusCode()
	}
	return 0
}

// isThrottled reports whether the server has asked for fewer requests.
func isThrottled(err error) bool {
	return codeOf(err) == "SlowDown" || statusOf(err) == http.StatusTooManyRequests
}

// isWorthRepeating is false for a refusal that the same request would get again.
func isWorthRepeating(err error) bool {
	status := statusOf(err)
	return codeOf(err) == "" || isThrottled(err) || status == http.StatusRequestTimeout || status >= 500 && status != http.StatusNotImplemented ||
		// The first four mean that the body was damaged on its way.
		slices.Contains([]string{
			"BadDigest", "XAmzContentSHA256Mismatch", "IncompleteBody", "RequestTimeout", "ConditionalRequestConflict", "OperationAborted",
		}, codeOf(err))
}

// tries counts the failures of one request.
type tries struct {
	failures int
	since    time.Time
}

func (t *tries) fail() {
	if t.failures++; t.failures == 1 {
		t.since = time.Now()
	}
}

func (s *S3) pause(ctx context.Context, t *tries) bool {
	longest := s.silences(min(firstPause*float64(int(1)<<min(t.failures-1, 8)), longestPause))
	return wait.For(ctx, longest/2+rand.N(longest/2+1))
}

// again returns, after a pause, whether to repeat a request that has just failed.
func (s *S3) again(ctx context.Context, t *tries, doing string, err error) bool {
	switch {
	case ctx.Err() != nil:
		return false
	case t.failures < usualTries && codeOf(err) == "RequestTimeTooSkewed": // The library has learned the server's time.
	case !isWorthRepeating(err):
		return false
	case t.failures < usualTries:
	case s.onOutage == nil || !s.hasAnswered.Load() || time.Since(t.since) > s.silences(longestOutage):
		return false
	default:
		s.mu.Lock()
		isNews := time.Since(s.toldAt) > s.silences(longestOutage)/10
		if isNews {
			s.toldAt = time.Now()
		}
		if s.mu.Unlock(); isNews {
			s.onOutage(s.failed(doing, err))
		}
	}
	return s.pause(ctx, t)
}

// persist makes a request until it succeeds, or is not to be repeated. It returns the library's own error.
func (s *S3) persist(ctx context.Context, doing string, request func() error) error {
	for t := new(tries); ; {
		err := request()
		if t.fail(); err == nil || !s.again(ctx, t, doing, err) {
			return err
		}
	}
}
