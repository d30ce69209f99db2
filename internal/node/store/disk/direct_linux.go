package disk

import (
	"errors"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// This file reads with Linux's native asynchronous I/O. It measured the same as
// io_uring, which containers often forbid (journal/page-store.md).

// direct describes a file that is open for direct I/O. The zero value is one that is not.
type direct struct{ fd, align int }

func (d direct) on() bool { return d.align > 0 }

func (d direct) alignment() int { return max(1, d.align) }

// goDirect turns direct I/O on, if f is a real file whose file system has it.
func goDirect(f vfs.File) direct {
	fd := f.Fd()
	if fd == vfs.InvalidFd {
		return direct{}
	}
	d := direct{int(fd), blockBytes}
	var stat unix.Statx_t
	if unix.Statx(d.fd, "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &stat) == nil && stat.Mask&unix.STATX_DIOALIGN != 0 {
		d.align = int(max(stat.Dio_offset_align, stat.Dio_mem_align))
	}
	err := errors.ErrUnsupported
	if d.align > 0 && d.align <= blockBytes {
		_, err = unix.FcntlInt(fd, unix.F_SETFL, unix.O_DIRECT)
	}
	if NoDirectIO.note(err); err != nil {
		return direct{}
	}
	return d
}

// adviseHugePages has memory, which is all zeros, made anew of huge pages when it is touched.
// A kernel without them refuses, which only costs speed.
func adviseHugePages(memory []byte) {
	if unix.Madvise(memory, unix.MADV_HUGEPAGE) == nil {
		_ = unix.Madvise(memory, unix.MADV_DONTNEED)
	}
}

// An iocb and an ioEvent are the kernel's. The blank fields stay zero, which asks for a plain read.
type iocb struct {
	data        uint64
	_           [3]uint32
	fd          uint32
	buf, length uint64
	offset      int64
	_           [2]uint64
}

type ioEvent struct {
	data, _   uint64
	result, _ int64
}

// A queue is one of the kernel's contexts, with room for its arguments.
type queue struct {
	context  uintptr
	blocks   [queueDepth]iocb
	pointers [queueDepth]*iocb
	events   [queueDepth]ioEvent
}

// queues has the idle contexts. They are never destroyed, which takes milliseconds,
// and the whole machine has a limit on them, so a process makes only a few.
var queues struct {
	sync.Mutex
	idle      []*queue
	made      int
	refusedAt time.Time
}

// setupPause follows a context that was refused. Other processes may have given theirs up by then.
const setupPause = time.Second

func takeQueue(depth uintptr) *queue {
	queues.Lock()
	defer queues.Unlock()
	if n := len(queues.idle) - 1; n >= 0 {
		q := queues.idle[n]
		queues.idle = queues.idle[:n]
		return q
	}
	if queues.made >= 4+4*runtime.GOMAXPROCS(0) || time.Since(queues.refusedAt) < setupPause {
		return nil
	}
	q := new(queue)
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, depth, uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
		queues.refusedAt = time.Now()
		NoAIO.note(errno)
		return nil
	}
	queues.made++
	return q
}

// readDirect fills the requests. Those that the kernel will not queue are read in turn.
func readDirect(requests []*request) {
	if len(requests) > 1 {
		if q := takeQueue(queueDepth); q != nil {
			requests = requests[q.read(requests):]
			queues.Lock()
			queues.idle = append(queues.idle, q)
			queues.Unlock()
		}
	}
	for _, s := range requests {
		n, err := 0, error(unix.EINTR)
		for errors.Is(err, unix.EINTR) {
			n, err = unix.Pread(s.file.direct.fd, s.data, s.from)
		}
		s.finish(n, err)
	}
}

// read fills as many of the first requests as the kernel takes, and returns how many.
func (q *queue) read(requests []*request) int {
	for i, s := range requests {
		// The request keeps its buffer alive while the kernel has only the address.
		q.blocks[i] = iocb{
			data: uint64(i), fd: uint32(s.file.direct.fd), offset: s.from,
			buf: uint64(uintptr(unsafe.Pointer(unsafe.SliceData(s.data)))), length: uint64(len(s.data)),
		}
		q.pointers[i] = &q.blocks[i]
	}
	taken, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.context, uintptr(len(requests)), uintptr(unsafe.Pointer(&q.pointers)))
	if errno != 0 {
		NoAIO.note(errno)
		return 0
	}
	NoAIO.note(nil)
	for left := taken; left > 0; {
		n, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, q.context, left, left, uintptr(unsafe.Pointer(&q.events)), 0, 0)
		if errno == unix.EINTR {
			continue
		} else if errno != 0 {
			panic("disk: the kernel still has buffers, and will not say when it is done: " + errno.Error())
		}
		for _, e := range q.events[:n] {
			if e.result < 0 {
				requests[e.data].finish(0, unix.Errno(-e.result))
			} else {
				requests[e.data].finish(int(e.result), nil)
			}
		}
		left -= n
	}
	return int(taken)
}
