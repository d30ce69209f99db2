module github.com/shardroot/shardroot/internal/crypto/page/_asm

go 1.26.8
