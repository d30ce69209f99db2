// Package client reads and writes a Shardroot registry, and trusts no node.
package client
