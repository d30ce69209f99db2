module github.com/shardroot/shardroot/research/record

go 1.26.8

require (
	filippo.io/edwards25519 v1.2.0 // indirect
	github.com/consensys/gnark-crypto v0.22.0
	golang.org/x/mod v0.44.0
	golang.org/x/sync v0.25.0 // indirect
	golang.org/x/sys v0.51.0 // indirect
	golang.org/x/text v0.45.0 // indirect
)

require github.com/bits-and-blooms/bitset v1.25.0 // indirect

ignore ./js

require github.com/shardroot/shardroot v0.0.0

replace github.com/shardroot/shardroot => ../..
