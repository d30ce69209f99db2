package rows

import (
	"runtime"
	"unsafe"
)

// Touch brings the start of data into the processor's cache, all lines at once.
// A walk or a search of cold data would wait for each line in turn, because each
// says which one is next. It uses nothing that it reads.
//
//go:norace
func Touch[T byte | uint32 | ref](data []T) {
	const lineBytes, mostLines = 64, 256
	var sum T
	perLine := lineBytes / int(unsafe.Sizeof(sum))
	for at := 0; at < min(len(data), mostLines*perLine); at += perLine {
		sum += data[at]
	}
	runtime.KeepAlive(uint8(sum))
}

// touchRows is Touch for the start of each row and of its key.
//
//go:norace
func touchRows(rows []Row) {
	var sum byte
	for _, row := range rows {
		sum += row[0] + row[KeyAt+positionBytes]
	}
	runtime.KeepAlive(sum)
}
