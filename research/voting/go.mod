module github.com/shardroot/shardroot/research/voting

go 1.26.8
