module github.com/shardroot/shardroot/internal/curve/_asm

go 1.26.8
