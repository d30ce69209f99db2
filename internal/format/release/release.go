// Package release says which program this is, and which formats it knows.
//
// One number, the format, stands for all that a process stores and sends. A program reads every
// format from Oldest to Newest, and writes only the one that is InUse, which is its registry's. So two
// releases work together, and open each other's folders, until an operator finalizes a format that one lacks.
//
// To change a file or a message, raise Newest once in a release, go on reading the old form, and
// write the new one only if InUse has reached that number. It may do so at any moment, and peers reach it at
// different ones. A rule of the ledger goes by the ledger's own Format instead.
//
// A message, and an entry or a snapshot of the sealers' log, begins with a version that names its format. So
// a new field anywhere in one of those needs only this:
//
//	if release.Six.In(c) {
//		codec.Uint(c, &m.Field)
//	}
//
// A value that is also encoded by itself, to be hashed, signed or logged, needs a version of its own.
package release

import (
	"cmp"
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/format/codec"
)

// The formats that this program can use. It also converts folders of earlier ones.
const (
	Oldest Format = 4
	Newest Format = Six
)

// The formats that added fields to something that is stored.
const (
	Five Format = 5 // of release 3a833e14
	Six  Format = 6
)

// A Format is a version of a process's whole folder, and of the messages among processes.
type Format uint32

// WalkVersion walks the version of an encoding that had the version inFour in format 4, and has one more in
// each later format. It writes that of f, or of format 4 if f is earlier, and reads any from 1 to that of Newest.
func (f Format) WalkVersion(c *codec.C, inFour uint8) (version uint8) {
	const four = 4
	version = inFour + uint8(max(f, four)-four)
	c.Versions(&version, inFour+uint8(Newest-four))
	c.Format = four + uint32(max(version, inFour)-inFour)
	return version
}

// In reports whether what c is walking has the fields of f.
func (f Format) In(c *codec.C) bool { return Format(c.Format) >= f }

// name is set by the linker in a release archive.
var name string

// Name returns the release, or else the module's version, which ends in the commit.
var Name = sync.OnceValue(func() string {
	module := "(devel)"
	if info, ok := debug.ReadBuildInfo(); ok {
		module = cmp.Or(info.Main.Version, module)
	}
	return cmp.Or(name, module)
})

var inUse atomic.Uint32

// InUse returns the format that this process writes. It is Newest until Use is called.
func InUse() Format { return max(Oldest, cmp.Or(Format(inUse.Load()), Newest)) }

// Use sets InUse. The process's folder must have that format on its disk first, so that a program which lacks it stays out.
func Use(f Format) { inUse.Store(uint32(f)) }

// A Program is a release, and the formats that it can use.
type Program struct {
	Release string `json:"release"`
	Oldest  Format `json:"oldest_format"`
	Newest  Format `json:"newest_format"`
}

// This returns the program that is running.
func This() Program { return Program{Name(), Oldest, Newest} }

// Knows reports whether p can use f.
func (p Program) Knows(f Format) bool { return p.Oldest <= f && f <= p.Newest }

func (p Program) String() string {
	if p.Oldest == p.Newest {
		return fmt.Sprintf("%s (format %d)", p.Release, p.Newest)
	}
	return fmt.Sprintf("%s (formats %d to %d)", p.Release, p.Oldest, p.Newest)
}
