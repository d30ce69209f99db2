module github.com/shardroot/shardroot/research/signatures

go 1.26.8
