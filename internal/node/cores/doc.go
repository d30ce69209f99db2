// Package cores gives a node's batches their cores.
//
// A [Queue] says which shards' batches are computed when. A [Meter] measures how busy that keeps the node.
// Neither knows what the work is, and both belong to the node's loop. Package sched divides the cores between batches and other work.
package cores
