package bucket

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"
)

// This file gives up a request that has stalled. It bounds no whole request, so an object of any size can cross a slow link.

const (
	// A request has stalled once S3.Silence passes without so many bytes. A connection that drips is thus replaced.
	strideBytes = 256 << 10
	// hiddenBytes is the most of a put that the kernel and proxies are taken to hold, where its progress cannot be seen.
	// At least leastPutBytes of them must arrive in each S3.Silence.
	hiddenBytes, leastPutBytes = 8 << 20, 64 << 10
)

var errStalled = errors.New("the request has stalled")

// mostSilence is what a request with a body of some size may come to be allowed.
func (s *S3) mostSilence(size int64) time.Duration {
	return s.Silence * time.Duration(1+min(max(size, 0), hiddenBytes)/leastPutBytes)
}

// allowedSilence is what such a request is allowed now.
func (s *S3) allowedSilence(size int64) time.Duration {
	return min(max(s.Silence, time.Duration(s.putSilence.Load())), s.mostSilence(size))
}

// pacePut makes one try of a put. If that stalls while the server answers others, then it may only be slow,
// and later puts are allowed twice as long. They lose that again once they are quick.
func (s *S3) pacePut(ctx context.Context, size int64, put func() error) error {
	allowed, began := s.allowedSilence(size), time.Now()
	err := put()
	if errors.Is(err, errStalled) && allowed < s.mostSilence(size) {
		if _, failure := s.someKeys(ctx, s.prefix, 1); failure == nil {
			s.putSilence.Store(max(s.putSilence.Load(), int64(2*allowed)))
		}
	} else if err == nil && allowed > s.Silence && time.Since(began) < allowed/4 {
		s.putSilence.CompareAndSwap(int64(allowed), int64(allowed/2))
	}
	return err
}

// A pacer is the library's HTTP client.
type pacer struct {
	*S3
	next interface {
		Do(*http.Request) (*http.Response, error)
	}
}

func (p pacer) Do(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	stall, allowed := func() { cancel(errStalled) }, p.allowedSilence(request.ContentLength)
	timer := time.AfterFunc(allowed, stall)
	request = request.Clone(ctx)
	request.Header.Set("Accept-Encoding", "identity") // See leaveEncodingUnsigned.
	if request.ContentLength > 0 {
		request.Body = &sentBody{ReadCloser: request.Body, onStride: func() { timer.Reset(allowed) }}
	}
	reply, err := p.next.Do(request)
	if timer.Stop(); err != nil {
		if cancel(nil); errors.Is(context.Cause(ctx), errStalled) {
			err = errStalled
		}
		return nil, err
	}
	p.hasAnswered.Store(true)
	reply.Body = &receivedBody{ReadCloser: reply.Body, allowed: p.Silence, cancel: cancel}
	return reply, nil
}

type sentBody struct {
	io.ReadCloser
	bytes    int
	onStride func()
}

func (b *sentBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if b.bytes += n; b.bytes >= strideBytes {
		b.bytes = 0
		b.onStride()
	}
	return n, err
}

// A receivedBody counts only the time for which its reader waits.
type receivedBody struct {
	io.ReadCloser
	bytes           int
	waited, allowed time.Duration
	cancel          context.CancelCauseFunc
}

func (b *receivedBody) Read(p []byte) (int, error) {
	began, timer := time.Now(), time.AfterFunc(b.allowed-b.waited, func() { b.cancel(errStalled) })
	n, err := b.ReadCloser.Read(p)
	timer.Stop()
	if b.bytes, b.waited = b.bytes+n, b.waited+time.Since(began); b.bytes >= strideBytes {
		b.bytes, b.waited = 0, 0
	}
	return n, err
}

func (b *receivedBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}
