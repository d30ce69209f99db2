package rows

import "runtime"

// touchRows brings the start of each row and of its key into the processor's cache. It uses nothing that it reads.
//
//go:norace
func touchRows(rows []Row) {
	var sum byte
	for _, row := range rows {
		sum += row[0] + row[KeyAt+positionBytes]
	}
	runtime.KeepAlive(sum)
}
