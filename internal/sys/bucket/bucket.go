// Package bucket keeps whole objects under names, in a folder or in an S3-compatible bucket.
package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"
)

// A Store holds objects. Their names have slashes, like paths. It is safe for concurrent use.
type Store interface {
	// Put durably stores an object, whole or not at all. After an error it may have been stored all the same.
	Put(ctx context.Context, name string, body io.ReadSeeker) error
	// Open returns an object's bytes. The error wraps fs.ErrNotExist only if the store is there, and lacks the object.
	Open(ctx context.Context, name string) (io.ReadCloser, error)
	// List returns what lies directly in a folder, which need not exist. It returns all of that, or an error.
	List(ctx context.Context, folder string) ([]Entry, error)
	// Delete removes an object or an empty folder, if there is one.
	Delete(ctx context.Context, name string) error
	// String says where the store is, without any secret.
	String() string
}

// A Creator is a Store that can leave an object alone if there is one.
type Creator interface {
	Store
	// Create is Put for a name that must be free. Of several at once at most one stores its object, and the others return ErrExists.
	Create(ctx context.Context, name string, body io.ReadSeeker) error
}

// An Entry is an object or a folder.
type Entry struct {
	Name     string // without the folder that was listed
	IsFolder bool
	Bytes    int64
	Modified time.Time // by the store's clock
}

// A request that fails shows one of three things. The object is absent (fs.ErrNotExist), it is there but ErrUnreadable,
// or the bucket has a fault that says nothing of any object (MayPass).
var (
	// ErrUnreadable means that the server keeps failing to give one object, while it gives others. Store that object again,
	// or do without it as if it were damaged. It may yet come back, so this never justifies a deletion.
	ErrUnreadable = errors.New("the server cannot read the object, which may pass")
	// ErrSilent is a bucket's fault. It says nothing of the objects, so try again later.
	ErrSilent = errors.New("does not answer")
	// ErrRefused is the same for a bucket that answers with an error.
	ErrRefused = errors.New("refuses")
	// ErrExists means that a name was taken, perhaps by an earlier try of the same call.
	ErrExists = errors.New("the object exists")
	// ErrTooLarge means that an object has more bytes than its reader allows.
	ErrTooLarge = errors.New("the object is too large")
)

// IsLost reports whether an error shows that an object is absent or unreadable.
func IsLost(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrUnreadable) }

// MayPass reports whether an error is a fault of the bucket as a whole, from which nothing follows about its objects.
func MayPass(err error) bool { return errors.Is(err, ErrSilent) || errors.Is(err, ErrRefused) }

// ListAfter is List for the entries whose names sort after one. A Folder or an S3 does not look at the others.
func ListAfter(ctx context.Context, s Store, folder, after string) (entries []Entry, err error) {
	if skipping, ok := s.(interface {
		listAfter(ctx context.Context, folder, after string) ([]Entry, error)
	}); ok {
		entries, err = skipping.listAfter(ctx, folder, after)
	} else {
		entries, err = s.List(ctx, folder)
	}
	return slices.DeleteFunc(entries, func(e Entry) bool { return e.Name <= after }), err
}

// Get returns an object of at most so many bytes.
func Get(ctx context.Context, s Store, name string, mostBytes int64) ([]byte, error) {
	r, err := s.Open(ctx, name)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	data, err := io.ReadAll(io.LimitReader(r, mostBytes+1))
	if err != nil {
		return nil, err
	} else if int64(len(data)) > mostBytes {
		return nil, fmt.Errorf("%s in %v: %w", name, s, ErrTooLarge)
	}
	return data, nil
}
