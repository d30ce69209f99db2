module github.com/shardroot/shardroot/research/outcomes

go 1.26.8
