// This program is a retired sealer. From its old folder it introduces itself, in
// every seat, to one node: main FOLDER NODE-FOLDER SECONDS.
package main

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"os"
	"time"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/transport"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func main() {
	own, node := must(registry.ReadProcess(os.Args[1])), must(registry.ReadProcess(os.Args[2]))
	credential := must(pki.NewCredential([]byte(own.Authority), must(os.ReadFile(own.Path(registry.IdentityFile)))))
	i := &wire.Introduction{RegistryKey: own.Settings.RegistryKey}
	for _, seat := range own.Settings.Sealers {
		p := own.Self
		p.ID, p.Tenure = seat.ID, 1000
		i.Sealers = append(i.Sealers, p)
	}
	i.Signature = [ed25519.SignatureSize]byte(ed25519.Sign(must(own.Signer()), i.Text()))
	fmt.Println("trying")
	var err error
	for end := time.Now().Add(must(time.ParseDuration(os.Args[3] + "s"))); time.Now().Before(end); time.Sleep(time.Millisecond) {
		if _, err = transport.Visit(context.Background(), node.Self.Addr, pki.KnownServer(credential, node.Self.Key), i); err == nil {
			fmt.Println("accepted")
			return
		}
	}
	fmt.Println("refused:", err)
}
