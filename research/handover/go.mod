module github.com/shardroot/shardroot/research/handover

go 1.26.8
