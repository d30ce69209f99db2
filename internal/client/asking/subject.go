package asking

// A Subject is what asks have in common that stall together, such as a shard. The zero value is ready for use.
type Subject struct {
	queues [2]queue
}
