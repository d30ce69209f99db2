package store

const (
	// A store's memory pays for a turn with each turnBytes.
	turnBytes = 8 << 20
	minTurns  = 4
	// placesPerTurn readers may have a turn or be waiting for it.
	placesPerTurn = 16
)

// A readerQueue bounds the memory of proofs whose pages are only on disk. One that
// scans keeps memtables and blocks, and one that waits keeps its request.
type readerQueue struct{ places, turns chan struct{} }

func newReaderQueue(memoryBytes int64) readerQueue {
	turns := max(minTurns, memoryBytes/turnBytes)
	return readerQueue{make(chan struct{}, turns*placesPerTurn), make(chan struct{}, turns)}
}

// enter waits for a turn, or reports false at once if the queue is full.
func (q *readerQueue) enter() bool {
	select {
	case q.places <- struct{}{}:
		q.turns <- struct{}{}
		return true
	default:
		return false
	}
}

func (q *readerQueue) leave() {
	<-q.turns
	<-q.places
}
