package userfile

import (
	"errors"
	"fmt"
	"sync"
	"syscall"
)

// This file bears with file systems that lack a call, as network shares and memory sticks do.
// That is only for people's own files. A server's data needs every call, and is refused there.

// A Feature is something that a file system may lack, with what follows from that.
type Feature string

// The features that a user's files can do without.
const (
	FolderSync Feature = "sync a folder, so a power cut may undo what was saved last"
	Locks      Feature = "lock a file, so nothing keeps a second run out of it"
	Modes      Feature = "set a file's owner or mode, so a replaced file may not have the old one's"
)

var lacks struct {
	sync.Mutex
	warn func(string)
	told map[Feature]bool
}

// WarnOfLacks has warn called once for each Feature that turns out to be lacking.
func WarnOfLacks(warn func(message string)) {
	lacks.Lock()
	defer lacks.Unlock()
	lacks.warn, lacks.told = warn, map[Feature]bool{}
}

// IsLacking reports whether a call failed because its file system does not have it.
func IsLacking(err error) bool {
	return errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.ENOLCK)
}

// Bear returns the error of a call that uses f, or nil if the file system of path lacks f.
func (f Feature) Bear(path string, err error) error {
	if !IsLacking(err) {
		return err
	}
	lacks.Lock()
	defer lacks.Unlock()
	if lacks.warn != nil && !lacks.told[f] {
		lacks.told[f] = true
		lacks.warn(fmt.Sprintf("the file system of %s cannot %s", path, f))
	}
	return nil
}
