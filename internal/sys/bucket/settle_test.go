package bucket_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"path"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/sys/bucket"
)

// A carelessStore has no conditional puts. Each request takes a random time, and some fail, before or after they take effect.
type carelessStore struct {
	mu      sync.Mutex
	random  *rand.Rand
	objects map[string][]byte
	refuses bool // conditions, which it otherwise passes over
	failing bool
}

func (s *carelessStore) do(request func()) error {
	s.mu.Lock()
	before, after, fate := s.random.Int64N(1<<s.random.IntN(33)), s.random.Int64N(1<<s.random.IntN(33)), s.random.IntN(60)
	s.mu.Unlock()
	time.Sleep(time.Duration(before))
	s.mu.Lock()
	if fate != 0 || !s.failing {
		request()
	}
	s.mu.Unlock()
	if time.Sleep(time.Duration(after)); fate <= 1 && s.failing {
		return bucket.ErrSilent
	}
	return nil
}

func (s *carelessStore) Put(_ context.Context, name string, body io.ReadSeeker) error {
	return s.do(func() { s.objects[name], _ = io.ReadAll(body) })
}

func (s *carelessStore) Create(ctx context.Context, name string, body io.ReadSeeker) error {
	if s.refuses {
		return errors.ErrUnsupported
	}
	return s.Put(ctx, name, body)
}

func (s *carelessStore) Open(_ context.Context, name string) (io.ReadCloser, error) {
	var data []byte
	if err := s.do(func() { data = s.objects[name] }); err != nil {
		return nil, err
	} else if data == nil {
		return nil, fs.ErrNotExist
	}
	return io.NopCloser(bytes.NewReader(data)), nil
}

func (s *carelessStore) List(_ context.Context, folder string) (entries []bucket.Entry, _ error) {
	err := s.do(func() {
		for name := range s.objects {
			if path.Dir(name) == folder {
				entries = append(entries, bucket.Entry{Name: path.Base(name)})
			}
		}
	})
	return entries, err
}

func (s *carelessStore) Delete(_ context.Context, name string) error {
	return s.do(func() { delete(s.objects, name) })
}

func (*carelessStore) String() string { return "careless" }

func TestWritersSettleOnOneObjectWithoutConditionalPuts(t *testing.T) {
	for seed := range uint64(2000) {
		synctest.Test(t, func(t *testing.T) {
			s := &carelessStore{random: rand.New(rand.NewPCG(seed, 0)), objects: map[string][]byte{}, refuses: seed%2 == 0, failing: true}
			told := make([][]byte, 2+seed%4)
			var writers sync.WaitGroup
			for i := range told {
				writers.Go(func() { told[i], _ = bucket.Settle(t.Context(), s, "a/name", fmt.Append(nil, "writer ", i), 100) })
			}
			writers.Wait()
			s.failing = false
			last, err := bucket.Settle(t.Context(), s, "a/name", []byte("the last writer"), 100)
			if err != nil {
				t.Fatalf("seed %d: after the faults: %v", seed, err)
			}
			for i, got := range told {
				if got != nil && !bytes.Equal(got, last) {
					t.Fatalf("seed %d: writer %d was told of %q, and the object is %q", seed, i, got, last)
				}
			}
		})
	}
}
