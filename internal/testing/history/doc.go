// Package history records all that clients send to a registry and get back, and
// afterwards checks the record against the registry's promises.
//
// A [Recorder] needs only a client's config. It keeps to keys of its own, so
// several can run on different machines, beside any other load. [Check] is
// offline: it trusts the registry key and the order of each file's lines, and no
// node or clock. Both know the system only by its public client, its verifier and
// its HTTP API. docs/testing.md lists what is checked.
package history
