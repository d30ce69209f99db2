//go:build !linux

package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// Only Linux has direct I/O here.
type direct struct{}

func goDirect(vfs.File) direct { return direct{} }
func (direct) on() bool        { return false }
func (direct) alignment() int  { return 1 }
func readDirect([]*request)    {}
func adviseHugePages([]byte)   {}
