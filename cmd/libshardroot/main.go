// Command libshardroot is the C library that shardroot.h declares. Build it with -buildmode=c-shared.
package main

// #include <stdlib.h>
// #include <string.h>
// #include "shardroot.h"
import "C"

import (
	"fmt"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/shardroot/shardroot/internal/tools/foreign"
)

// A cgo.Handle would end the caller's process if it were used after its close.
var (
	registries sync.Map // from C.shardroot_registry to *foreign.Registry
	lastHandle atomic.Uint64
)

func main() {}

//export shardrootGoOpen
func shardrootGoOpen(config C.shardroot_text, size C.size_t, handle *C.shardroot_registry, reply **C.char) C.int {
	r, err := foreign.Open(borrow(config, size))
	if err == nil {
		*handle = C.shardroot_registry(lastHandle.Add(1))
		registries.Store(*handle, r)
	}
	return finish(reply, []byte("{}"), err)
}

//export shardrootGoCheck
func shardrootGoCheck(handle C.shardroot_registry, request C.shardroot_text, reply **C.char) C.int {
	return call((*foreign.Registry).Check, handle, request, reply)
}

//export shardrootGoFetch
func shardrootGoFetch(handle C.shardroot_registry, request C.shardroot_text, reply **C.char) C.int {
	return call((*foreign.Registry).Fetch, handle, request, reply)
}

//export shardrootGoClose
func shardrootGoClose(handle C.shardroot_registry) {
	if r, ok := registries.LoadAndDelete(handle); ok {
		r.(*foreign.Registry).Close()
	}
}

type method func(*foreign.Registry, []byte) ([]byte, error)

func call(m method, handle C.shardroot_registry, request C.shardroot_text, reply **C.char) C.int {
	r, ok := registries.Load(handle)
	if !ok {
		return finish(reply, nil, fmt.Errorf("%w: the registry is closed", foreign.ErrBadInput))
	}
	text, err := m(r.(*foreign.Registry), borrow(request, C.strlen(request)))
	return finish(reply, text, err)
}

// borrow returns the caller's memory, which must not be kept past the call.
func borrow(text C.shardroot_text, size C.size_t) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(text)), size)
}

func finish(reply **C.char, text []byte, err error) C.int {
	if err != nil {
		text = []byte(err.Error())
	}
	*reply = (*C.char)(C.CBytes(append(text, 0)))
	return C.int(foreign.StatusOf(err))
}
