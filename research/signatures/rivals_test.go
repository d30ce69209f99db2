// Package signatures_test times the ways of showing a backup who made a write that lost
// to package signing's. See journal/signed-writes.md.
//
//	go test -bench .
//
// Each does a backup's work for one write whose digest it has, in the plain shape on
// 32 nodes, and reports the bytes that must travel with that write.
package signatures_test

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"math/bits"
	"testing"
)

const (
	// A client sends flushWrites at once, and a node is a backup for backedWrites of them.
	flushWrites, backedWrites = 1024, 64
	// One primary gets messageWrites of them, and each of its backups backedOfMessage of those.
	messageWrites, backedOfMessage = 32, 2
)

func digests(n int) [][32]byte {
	all := make([][32]byte, n)
	for i := range all {
		rand.Read(all[i][:])
	}
	return all
}

// run times check, which covers so many writes and needs so many bytes.
func run(b *testing.B, writes, bytes int, check func() bool) {
	for b.Loop() {
		if !check() {
			b.Fatal("a true write was refused")
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*writes), "ns/write")
	b.ReportMetric(float64(bytes)/float64(writes), "B/write")
}

// sign returns the check of a signature on a hash.
func sign(hash [32]byte) func([32]byte) bool {
	public, private, _ := ed25519.GenerateKey(nil)
	signature := ed25519.Sign(private, hash[:])
	return func(got [32]byte) bool { return ed25519.Verify(public, got[:], signature) }
}

func BenchmarkEachWriteWithTheCertificatesKey(b *testing.B) {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	digest := digests(1)[0]
	signature, _ := ecdsa.SignASN1(rand.Reader, key, digest[:])
	run(b, 1, len(signature), func() bool { return ecdsa.VerifyASN1(&key.PublicKey, digest[:], signature) })
}

func BenchmarkEachWriteWithEd25519(b *testing.B) {
	digest := digests(1)[0]
	verify := sign(digest)
	run(b, 1, ed25519.SignatureSize, func() bool { return verify(digest) })
}

func BenchmarkATreeForEachMessage(b *testing.B) { tree(b, messageWrites, backedOfMessage) }

func BenchmarkAnOrdinaryTreeForEachFlush(b *testing.B) { tree(b, flushWrites, backedWrites) }

// tree has a backup follow the paths of some leaves of a tree of 32-byte hashes.
func tree(b *testing.B, leaves, backed int) {
	join := func(left, right *[32]byte) [32]byte {
		in := [65]byte{1}
		copy(in[1:], left[:])
		copy(in[33:], right[:])
		return sha256.Sum256(in[:])
	}
	nodes := append(make([][32]byte, leaves), digests(leaves)...)
	for n := leaves - 1; n > 0; n-- {
		nodes[n] = join(&nodes[2*n], &nodes[2*n+1])
	}
	verify := sign(nodes[1])
	run(b, backed, ed25519.SignatureSize+backed*32*bits.Len(uint(leaves-1)), func() bool {
		var root [32]byte
		for i := range backed {
			n := leaves + i*leaves/backed
			at := nodes[n]
			for ; n > 1; n /= 2 {
				sides := [2]*[32]byte{&at, &nodes[n^1]}
				at = join(sides[n&1], sides[n&1^1])
			}
			if i > 0 && at != root {
				return false
			}
			root = at
		}
		return verify(root)
	})
}

// The whole list of a flush's digests goes to each node, so its size for one write grows with the cluster.
func BenchmarkAListForEachFlush(b *testing.B) {
	const entryBytes = 16
	all := digests(flushWrites)
	var list []byte
	for _, digest := range all {
		list = append(list, digest[:entryBytes]...)
	}
	verify := sign(sha256.Sum256(list))
	run(b, backedWrites, ed25519.SignatureSize+len(list), func() bool {
		for i := 0; i < flushWrites; i += flushWrites / backedWrites {
			if [entryBytes]byte(list[i*entryBytes:]) != [entryBytes]byte(all[i][:]) {
				return false
			}
		}
		return verify(sha256.Sum256(list))
	})
}

// The publisher shares a key with each node. This is the cost when the tag is right: a
// wrong one could be the publisher's doing, so a signature has to travel too.
func BenchmarkATagForEachBackup(b *testing.B) {
	const tagBytes = 16
	secrets := digests(2)
	mac, digest := hmac.New(sha256.New, secrets[0][:]), secrets[1]
	mac.Write(digest[:])
	tag, sum := mac.Sum(nil)[:tagBytes], make([]byte, 0, sha256.Size)
	run(b, 1, tagBytes, func() bool {
		mac.Reset()
		mac.Write(digest[:])
		return hmac.Equal(mac.Sum(sum)[:tagBytes], tag)
	})
}
