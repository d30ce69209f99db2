//go:build !linux

package durable

import "github.com/cockroachdb/pebble/v2/vfs"

// Uncache does nothing: only Linux can be told to forget a file's pages.
func Uncache(vfs.File) {}
