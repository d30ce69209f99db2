package backup

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/shardroot/shardroot/internal/sys/bucket"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// This file hides whether an export lies in a folder or in a bucket.

// maxSmallFileBytes bounds a manifest or a config.
const maxSmallFileBytes = 256 << 20

// A place has an export's files.
type place interface {
	// Store lists and reads them.
	bucket.Creator
	// path names a file for people.
	path(name string) string
	// withFile lends use a file on this machine that has the same bytes.
	withFile(name string, use func(*os.File) error) error
	// create gives a file its name only once fill has succeeded, and its bytes are durable. finish makes the names durable.
	create(ctx context.Context, name string, fill func(*os.File) error) error
	finish() error
	// begin stores the manifest, or returns ErrBegun.
	begin(ctx context.Context, manifest []byte) error
}

// placeOf takes a bucket's address and credential from the environment.
func placeOf(name string) (place, error) {
	if !bucket.IsURL(name) {
		return folderAt(name), nil
	}
	where, err := bucket.FromEnvironment(name, os.Getenv)
	if err != nil {
		return nil, err
	}
	store, err := bucket.NewS3(where, nil)
	if err != nil {
		return nil, err
	}
	store.WaitOutOutages(func(err error) { slog.Warn("waiting for the bucket", "err", err) })
	return prefix{store}, nil
}

func readFile(p place, name string) ([]byte, error) {
	return bucket.Get(context.Background(), p, name, maxSmallFileBytes)
}

func writeFile(ctx context.Context, p place, name string, data []byte) error {
	err := p.create(ctx, name, func(file *os.File) error {
		_, err := file.Write(data)
		return err
	})
	if err != nil {
		return err
	}
	return p.finish()
}

type folder struct{ *bucket.Folder }

func folderAt(dir string) folder { return folder{bucket.NewFolder(durable.UserFiles, dir)} }

func (f folder) path(name string) string { return filepath.Join(f.String(), name) }

func (f folder) withFile(name string, use func(*os.File) error) error {
	return withFile(f.path(name), use)
}

func withFile(path string, use func(*os.File) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return use(file)
}

func (f folder) create(_ context.Context, name string, fill func(*os.File) error) error {
	file, err := os.Create(f.path(name) + durable.TempSuffix)
	if err != nil {
		return err
	}
	if err = fill(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return os.Rename(file.Name(), f.path(name))
}

func (f folder) finish() error { return durable.SyncDir(durable.UserFiles, f.String()) }

// begin rests on the folder's lock.
func (f folder) begin(ctx context.Context, manifest []byte) error {
	return writeFile(ctx, f, manifestFile, manifest)
}

// A prefix of a bucket passes each file through a temporary one.
type prefix struct{ *bucket.S3 }

func (p prefix) path(name string) string { return p.String() + "/" + name }

// withTemp lends use a file that has no name, so that nothing is left of it however the process ends.
func withTemp(use func(*os.File) error) error {
	file, err := os.CreateTemp("", "shardroot-part-")
	if err != nil {
		return err
	}
	defer file.Close()
	if err := os.Remove(file.Name()); err != nil {
		return err
	}
	return use(file)
}

func (p prefix) withFile(name string, use func(*os.File) error) error {
	return withTemp(func(file *os.File) error {
		body, err := p.Open(context.Background(), name)
		if err != nil {
			return err
		}
		defer body.Close()
		if _, err := io.Copy(file, body); err != nil {
			return err
		}
		return use(file)
	})
}

func (p prefix) create(ctx context.Context, name string, fill func(*os.File) error) error {
	return withTemp(func(file *os.File) error {
		if err := fill(file); err != nil {
			return err
		}
		size, err := file.Seek(0, io.SeekCurrent)
		if err != nil {
			return err
		}
		return p.Put(ctx, name, io.NewSectionReader(file, 0, size))
	})
}

func (prefix) finish() error { return nil }

func (p prefix) begin(ctx context.Context, manifest []byte) error {
	stored, err := bucket.Settle(ctx, p, manifestFile, manifest, maxSmallFileBytes)
	if err == nil && !bytes.Equal(stored, manifest) {
		return ErrBegun
	}
	return err
}

// idle is Export.Idle for a bucket.
func (p prefix) idle(ctx context.Context) (time.Duration, error) {
	const probe = "clock" + durable.TempSuffix
	if err := p.Put(ctx, probe, bytes.NewReader(nil)); err != nil {
		return 0, err
	}
	entries, err := p.List(ctx, "")
	var last, now time.Time
	for _, e := range entries {
		if e.Name == probe {
			now = e.Modified
		} else if (e.Name == manifestFile || strings.HasPrefix(e.Name, partPrefix)) && e.Modified.After(last) {
			last = e.Modified
		}
	}
	if err == nil && now.IsZero() {
		err = fs.ErrNotExist
	}
	return now.Sub(last), errors.Join(err, p.Delete(ctx, probe))
}
