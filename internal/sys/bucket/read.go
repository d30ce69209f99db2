package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// This file reads an object across failures, and tells one that is absent or unreadable from a fault of the bucket.

const (
	// A try that has given headwayBytes does not count as a failure.
	headwayBytes = 4 << 10
	// An object is unreadable once it has failed so many times, for at least S3.Silence, while another was read after each.
	unreadableTries = 7
	// witnessBytes is how much of that other is read.
	witnessBytes = 64 << 10
)

var errReplaced = errors.New("the object was replaced meanwhile")

// Open implements Store. A read that breaks off or stalls goes on at its offset.
func (s *S3) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	r := &reader{from: s, ctx: ctx, key: s.prefix + name, doing: "a read of " + name}
	if err := r.recoverFrom(r.request()); err != nil {
		return nil, err
	}
	return r, nil
}

type reader struct {
	from       *S3
	ctx        context.Context //nolint:containedctx // Read has none, and makes requests.
	key, doing string

	body         io.ReadCloser
	size         *int64 // as the first reply gave it
	tag          string
	offset       int64
	offsetAtOpen int64
	tries        tries
	err          error
}

// request asks for the rest of the object.
func (r *reader) request() error {
	input := &s3.GetObjectInput{Bucket: &r.from.name, Key: &r.key}
	if r.offsetAtOpen = r.offset; r.offset > 0 {
		input.Range = new(fmt.Sprintf("bytes=%d-", r.offset))
	}
	reply, err := r.from.client.GetObject(r.ctx, input)
	if codeOf(err) == "InvalidRange" {
		return errReplaced
	} else if err != nil {
		return err
	}
	var start int64
	switch {
	case r.offset == 0:
		r.size, r.tag = reply.ContentLength, aws.ToString(reply.ETag)
	case r.tag != aws.ToString(reply.ETag):
		err = errReplaced
	case reply.ContentRange != nil:
		_, err = fmt.Sscanf(*reply.ContentRange, "bytes %d-", &start)
	}
	if err == nil && (start < 0 || start > r.offset) {
		err = errors.New("the reply has other bytes than were asked for")
	} else if err == nil {
		_, err = io.CopyN(io.Discard, reply.Body, r.offset-start) // A server may pass over the range.
	}
	if err != nil {
		_ = reply.Body.Close()
		return err
	}
	r.body = reply.Body
	return nil
}

func (r *reader) Read(p []byte) (n int, _ error) {
	for r.err == nil && n == 0 && len(p) > 0 {
		var err error
		n, err = r.body.Read(p)
		switch r.offset += int64(n); {
		case err == nil:
		case r.size == nil && err == io.EOF, r.size != nil && r.offset == *r.size:
			r.err = io.EOF
			r.from.noteRead(r.key, r.offset)
		default:
			_ = r.body.Close()
			r.err = r.recoverFrom(err)
		}
	}
	return n, r.err
}

func (r *reader) Close() error {
	r.err = fs.ErrClosed
	return r.body.Close()
}

// recoverFrom makes requests until one has given a body, or it is clear what the failures mean.
func (r *reader) recoverFrom(err error) error {
	for s := r.from; err != nil; err = r.request() {
		gained := r.offset - r.offsetAtOpen
		if gained >= headwayBytes && r.ctx.Err() == nil {
			r.tries = tries{}
			continue
		}
		r.tries.fail()
		if codeOf(err) == "NoSuchKey" || codeOf(err) == "AccessDenied" && s.isUnlisted(r.ctx, r.key) {
			s.acquit(r.key)
			return fmt.Errorf("%v: %s: %w", s, r.doing, fs.ErrNotExist)
		} else if errors.Is(err, errReplaced) {
			return s.failed(r.doing, err)
		}
		if gained == 0 && !isThrottled(err) && (r.tries.failures >= usualTries || !isWorthRepeating(err) || s.isSuspect(r.key)) {
			if !s.givesOthersThan(r.ctx, r.key) {
				if r.ctx.Err() == nil {
					s.acquit(r.key)
				}
			} else if s.accuse(r.key) {
				return fmt.Errorf("%w: %v", ErrUnreadable, s.failed(r.doing, err)) //nolint:errorlint // It must not pass for the bucket's.
			} else if s.pause(r.ctx, &r.tries) {
				continue
			}
		}
		if !s.again(r.ctx, &r.tries, r.doing, err) {
			return s.failed(r.doing, err)
		}
	}
	return nil
}

// isUnlisted reports whether a listing shows that an object is absent. Some servers deny a read of such an object.
func (s *S3) isUnlisted(ctx context.Context, key string) bool {
	entries, err := s.list(ctx, key, "")
	return err == nil && !slices.ContainsFunc(entries, func(e Entry) bool { return e.Name == "" && !e.IsFolder })
}

// givesOthersThan reports whether the server gives another object just now: the last that was read, or else a neighbour.
func (s *S3) givesOthersThan(ctx context.Context, key string) bool {
	s.mu.Lock()
	witness := s.witness
	s.mu.Unlock()
	if witness != "" && witness != key {
		if err := s.readStart(ctx, witness); err == nil || errors.Is(err, errStalled) {
			return err == nil
		}
	}
	for folder := key; len(folder) > len(s.prefix); {
		folder = folder[:strings.LastIndex(strings.TrimSuffix(folder, "/"), "/")+1]
		others, err := s.someKeys(ctx, folder, 100)
		if err != nil {
			return false
		}
		if others = slices.DeleteFunc(others, func(o types.Object) bool {
			return aws.ToString(o.Key) == key || aws.ToInt64(o.Size) == 0 || s.isSuspect(aws.ToString(o.Key))
		}); len(others) > 0 && s.readStart(ctx, aws.ToString(others[rand.N(len(others))].Key)) == nil {
			return true
		}
	}
	return false
}

// readStart makes one try to read the start of an object.
func (s *S3) readStart(ctx context.Context, key string) error {
	reply, err := s.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &s.name, Key: &key, Range: new(fmt.Sprintf("bytes=0-%d", witnessBytes-1))})
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	n, err := io.Copy(io.Discard, io.LimitReader(reply.Body, witnessBytes))
	if err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		if n > 0 {
			s.witness = key
		}
	}
	return err
}

// noteRead is told of an object that has been read to its end.
func (s *S3) noteRead(key string, size int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if delete(s.suspects, key); size > 0 {
		s.witness = key
	}
}

func (s *S3) isSuspect(key string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.suspects[key].failures > 0
}

// accuse counts a failure that was an object's own, and reports whether the object is unreadable.
// The count outlives the call, so callers with short deadlines come to know it too.
func (s *S3) accuse(key string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.suspects[key]
	t.fail()
	s.suspects[key] = t
	return t.failures >= unreadableTries && time.Since(t.since) >= s.Silence
}

func (s *S3) acquit(key string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.suspects, key)
}
