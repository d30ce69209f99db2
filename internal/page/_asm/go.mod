module github.com/shardroot/shardroot/internal/page/_asm

go 1.26.8
