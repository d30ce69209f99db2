package page

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"
)

func randomMessages(count int, length func() int) []Message {
	messages, bytes := make([]Message, count), rand.NewChaCha8([32]byte{byte(count)})
	for i := range messages {
		messages[i].Sum = new([sha256.Size]byte)
		if n := length(); n > 0 {
			// What follows a message must not count.
			data := make([]byte, n+sha256.BlockSize)
			_, _ = bytes.Read(data)
			messages[i].Data = data[:n]
		}
	}
	return messages
}

func TestSumAllAgreesWithTheLibrary(t *testing.T) {
	hadLanes, hadSHA := haveLanes, haveSHA
	defer func() { haveLanes, haveSHA = hadLanes, hadSHA }()
	for kernels := range 4 {
		haveLanes, haveSHA = hadLanes && kernels&1 != 0, hadSHA && kernels&2 != 0
		t.Run(fmt.Sprintf("lanes %v, SHA extensions %v", haveLanes, haveSHA), func(t *testing.T) {
			compareSums(t)
			compareShortSums(t)
		})
	}
}

func compareShortSums(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for count := range 3 * lanes {
		messages, got := randomMessages(count, func() int { return random.IntN(maxMessageBytes + 1) }), make(Tree, count)
		var group laneGroup
		for i, m := range messages {
			group.add(got, i, len(append(group.next(), m.Data...)))
		}
		group.flush(got)
		for i, m := range messages {
			if got[i] != hash(m.Data) {
				t.Fatalf("message %d of %d, of %d bytes: got %x, want %x", i, count, len(m.Data), got[i], hash(m.Data))
			}
		}
	}
}

func compareSums(t *testing.T) {
	random, next := rand.New(rand.NewPCG(1, 2)), -1
	for name, length := range map[string]func() int{
		"every length": func() int { next++; return next % 300 },
		"empty":        func() int { return 0 },
		"uneven":       func() int { return random.IntN(1 << random.IntN(18)) },
	} {
		for _, count := range []int{600, 0, 1, 2, 7, 15, 16, 17, 40} {
			messages := randomMessages(count, length)
			SumAll(messages)
			for i, m := range messages {
				if want := sha256.Sum256(m.Data); *m.Sum != want {
					t.Fatalf("%s: message %d of %d, of %d bytes: got %x, want %x", name, i, count, len(m.Data), *m.Sum, want)
				}
			}
		}
	}
}

func BenchmarkSumAll(b *testing.B) {
	for _, size := range []int{90, 200, 4000, 100_000} {
		for _, count := range []int{4, 8, 128} {
			messages := randomMessages(count, func() int { return size/2 + rand.IntN(size) })
			b.Run(fmt.Sprintf("%dx%d/together", count, size), func(b *testing.B) {
				for b.Loop() {
					SumAll(messages)
				}
			})
			b.Run(fmt.Sprintf("%dx%d/alone", count, size), func(b *testing.B) {
				for b.Loop() {
					for _, m := range messages {
						*m.Sum = sha256.Sum256(m.Data)
					}
				}
			})
		}
	}
}
