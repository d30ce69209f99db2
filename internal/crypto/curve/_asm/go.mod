module github.com/shardroot/shardroot/internal/crypto/curve/_asm

go 1.26.8
