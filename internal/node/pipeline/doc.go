// Package pipeline has the stages that take a batch, the node's own or another's, to the store.
//
//	batch ──┬──> Log ───────┬──> attested, sealed ──> Committer
//	        └──> Computer ──┘
//
// Each stage owns its jobs. When it is done with a shard it puts that on the
// agenda, and the node's next pass hands it on. All belong to the node's loop.
package pipeline

import "time"

// retryWait is the wait before a job that failed is tried again.
const retryWait = 300 * time.Millisecond
