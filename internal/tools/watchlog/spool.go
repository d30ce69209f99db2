package watchlog

import (
	"bytes"
	"fmt"
	"os"
)

// spoolBytes is the most that a spool keeps in memory.
const spoolBytes = 32 << 20

// A spool is the medium of a watch with no state file. It is memory while it is small, and then a temporary file.
type spool struct {
	data []byte
	file *os.File
}

func (s *spool) ReadAt(p []byte, offset int64) (int, error) {
	if s.file != nil {
		return s.file.ReadAt(p, offset)
	}
	return bytes.NewReader(s.data).ReadAt(p, offset)
}

func (s *spool) WriteAt(p []byte, offset int64) (int, error) {
	end := int(offset) + len(p)
	if s.file == nil && end > spoolBytes {
		if err := s.overflow(); err != nil {
			return 0, fmt.Errorf("a step of over %d MiB needs a temporary file, or --state: %w", spoolBytes>>20, err)
		}
	}
	if s.file != nil {
		return s.file.WriteAt(p, offset)
	}
	s.data = append(s.data, make([]byte, max(0, end-len(s.data)))...)
	return copy(s.data[offset:], p), nil
}

func (s *spool) overflow() (err error) {
	if s.file, err = os.CreateTemp("", "shardroot-watch-"); err != nil {
		return err
	}
	_ = os.Remove(s.file.Name()) // Where an open file cannot be removed, Close does it.
	_, err = s.file.Write(s.data)
	s.data = nil
	return err
}

func (s *spool) Sync() error { return nil }

func (s *spool) Close() error {
	if s.file == nil {
		return nil
	}
	defer os.Remove(s.file.Name())
	return s.file.Close()
}
