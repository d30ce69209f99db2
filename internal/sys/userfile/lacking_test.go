package userfile

import (
	"errors"
	"io/fs"
	"syscall"
	"testing"
)

func TestOnlyALackIsBorneAndItIsToldOnce(t *testing.T) {
	var told []string
	WarnOfLacks(func(message string) { told = append(told, message) })
	defer WarnOfLacks(nil)
	for _, errno := range []syscall.Errno{syscall.EINVAL, syscall.ENOTSUP, syscall.ENOSYS} {
		if err := FolderSync.Bear("share", &fs.PathError{Op: "sync", Path: "share", Err: errno}); err != nil {
			t.Errorf("got %v, want it borne", err)
		}
	}
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.ENOSPC, syscall.EAGAIN} {
		if err := Locks.Bear("share", errno); !errors.Is(err, errno) {
			t.Errorf("got %v, want %v", err, errno)
		}
	}
	if len(told) != 1 {
		t.Errorf("got the warnings %q, want one", told)
	}
}
