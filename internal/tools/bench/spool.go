package bench

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"sync"
)

// chunkBytes of a list are gathered before they go to the file.
const chunkBytes = 32 << 10

// A spool keeps lists that outgrow memory in one temporary file, which has no name.
// It is safe for concurrent use.
type spool struct {
	mu        sync.Mutex
	file      *os.File // nil until a list has filled a chunk
	sizeBytes int64
	err       error // the first failure, after which the lists have gaps
}

// A list is items in the order in which they were added. Its user guards it.
type list struct {
	chunks []extent
	tail   []byte
}

type extent struct {
	offset int64
	length int
}

// settle moves l's tail to the file if it is long. It must end with a whole item.
func (s *spool) settle(l *list) {
	if len(l.tail) < chunkBytes {
		return
	}
	file, offset, err := s.reserve(len(l.tail))
	if err == nil {
		_, err = file.WriteAt(l.tail, offset)
	}
	if s.fail(err); err == nil {
		l.chunks = append(l.chunks, extent{offset, len(l.tail)})
	}
	l.tail = l.tail[:0]
}

func (s *spool) reserve(length int) (_ *os.File, offset int64, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.file == nil {
		if s.file, err = os.CreateTemp("", "shardroot-bench-"); err != nil {
			return nil, 0, err
		}
		err = os.Remove(s.file.Name())
	}
	s.sizeBytes += int64(length)
	return s.file, s.sizeBytes - int64(length), err
}

// each calls f with l's chunks in order. Each is f's to keep, and holds whole items.
func (s *spool) each(l *list, f func(chunk []byte)) {
	for _, e := range l.chunks {
		chunk := make([]byte, e.length)
		if _, err := s.file.ReadAt(chunk, e.offset); err != nil {
			s.fail(err)
			return
		}
		f(chunk)
	}
	f(l.tail)
}

func (s *spool) fail(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.err = cmp.Or(s.err, err)
}

// close returns an error if anything that was added could not be read again.
func (s *spool) close() error {
	if s.file != nil {
		s.err, s.file = errors.Join(s.err, s.file.Close()), nil
	}
	if s.err != nil {
		return fmt.Errorf("keep the answers in a temporary file: %w", s.err)
	}
	return nil
}
