module github.com/shardroot/shardroot/internal/crypto/edlanes/_asm

go 1.26.8
