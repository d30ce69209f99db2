// Package cores decides who gets a node's cores.
//
// A [Queue] says which shards' batches are computed when. A [Meter] measures how busy that keeps the node.
// [Strain] puts batches ahead of copies and cold reads when there is more to do than the node can.
// None of them knows what the work is. All belong to the node's loop, but for the methods that say otherwise.
package cores
