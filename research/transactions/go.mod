module github.com/shardroot/shardroot/research/transactions

go 1.26.8
