package main

import (
	"os"

	"golang.org/x/sys/unix"
)

func uncache(f *os.File) { check(unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)) }
