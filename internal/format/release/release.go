// Package release says which program this is, and which formats it knows.
//
// One number, the format, stands for all that a process stores and sends. A program runs every
// format from Oldest to Newest, and writes only the one that is InUse, which is its registry's. So two
// releases that have a format in common work together, and open each other's folders, until an operator
// finalizes a format that one lacks. Between two that have none, the whole registry stops once.
//
// A program reads what was stored in any earlier format too. That includes batches and entries of the sealers' log
// that have yet to be applied, and those keep the rules of the format in which they were written.
//
// To change a file or a message, raise Newest once in a release, and go on reading the old form. Unless Oldest is raised
// too, write the new form only if InUse has reached that number. It may do so at any moment, and peers reach it at
// different ones. A rule of the ledger goes by the ledger's own Format instead.
//
// A message, a keeper's file, and an entry or a snapshot of the sealers' log begin with a version that names
// their format. So a new field anywhere in one of those needs only this:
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

// The formats that this program can run. It also converts folders of earlier ones.
const (
	Oldest Format = Six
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
