// Package client reads and writes a Shardroot registry, and trusts no node.
//
// Every answer is checked against a root that the registry's sealers signed,
// and every root against those that the client has already seen. If a node
// refuses, stalls or lies, the client asks another. One client's reads of a
// key never go back in time, and see its own acknowledged writes.
//
// A write ends in one of four Outcomes, of which only Sealed is an
// acknowledgement. The client retries with a request id, so a write is applied
// at most once. Concurrent reads and writes share requests; Client.Submit drives
// any number of writes without a goroutine for each. Client.Commit writes several
// keys in one root, or none of them.
package client
