package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shardroot/shardroot/internal/client/asking"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/client/routing"
	"github.com/shardroot/shardroot/internal/format/kept"
	"github.com/shardroot/shardroot/internal/net/dial"
	"github.com/shardroot/shardroot/internal/net/signing"
	"github.com/shardroot/shardroot/verify"
)

// The defaults of Options.
const (
	DefaultMaxRootAge      = 5 * time.Minute
	DefaultReadTimeout     = 10 * time.Second
	DefaultWritePatience   = 10 * time.Second
	DefaultMaxPendingBytes = 512 << 20

	minPendingBytes     = 2 * (maxMessageBytes + MaxValueBytes)
	impatientCreditWait = 500 * time.Millisecond
)

// Options adjust a client. The zero value of each field means its default.
type Options struct {
	// MaxRootAge is how far a root's date may be from this machine's clock, either
	// way, for it to count as the latest. If negative, any date will do.
	MaxRootAge time.Duration
	// KnownRoot is a signed root from an earlier run, as verify.SignedRoot.Bytes
	// returns it. The client then accepts only roots of the same log.
	KnownRoot []byte
	// ReadTimeout bounds one read with its retries.
	// A range, or a GetMany of over 128 keys or 64 KiB, gets it anew with each proof.
	// Its default is 20 s longer if witnesses are required. A large reply that
	// was arriving when it ran out is asked for again, with fewer beside it.
	// Beyond a few thousand, reads wait their turn, which counts only while their
	// shard gives no answer.
	ReadTimeout time.Duration
	// WritePatience is for how long a write is sent again after refusals that may
	// pass, such as during a failover. One that has had no answer gets three times as long. A
	// transaction or a RetryOf gets no more than half its id's life of two minutes. If negative, a write has one attempt. If it was
	// sent, the proof of its refusal comes about 18 s after the last attempt that had hope.
	WritePatience time.Duration
	// MaxCreditWait, unless zero, is for how long a write waits for a busy node's credit
	// before it is refused as Overloaded. It suits a sender that cannot slow down. By
	// default a write waits for as long as the node goes on deciding others, or half a
	// second if WritePatience is negative.
	MaxCreditWait time.Duration
	// MaxPendingBytes bounds the memory of writes under way.
	MaxPendingBytes int64
	// MaxConnections bounds the connections that are kept for later requests. Beyond it, each new one closes
	// one that is idle. The default is 20,000, or what leaves a quarter of the process's open files, up to 1,536, for other uses.
	MaxConnections int
	// UnbatchedReads gives each read a request of its own, however many wait.
	UnbatchedReads bool
	// OnBadAnswer is told of each answer that did not verify, even if another
	// node then gave a good one. It may be called concurrently.
	OnBadAnswer func(nodeURL string, err error)
	// OnLoss is told when the registry has been restored from a backup that lacked an epoch which this client had returned,
	// or had been given as KnownRoot or in a watch's state. It is called before any answer from the restored registry is returned to the call that found it, and must not block.
	OnLoss func(Loss)
	// OnWait is told why an attempt at some write has failed, which may be long before that write has its
	// result. The reason is a node's word. It may be called often and concurrently, and must not block.
	OnWait func(why Reason, detail string)
}

// A Client is safe for concurrent use, and one is enough for a process.
type Client struct {
	options  Options
	verifier *verify.Verifier // It checks proofs. Its key is the config's, so nothing else may go by that.
	kept     kept.Prefixes

	lifetime context.Context // It ends background work at Close.
	end      context.CancelFunc
	closed   atomic.Bool

	asker      *asking.Asker
	router     routing.Router
	batcher    remote.Batcher
	log        rootLog
	witnessing witnessing
	rights     rights
	writer     *writer             // nil without a credential
	starting   *semaphore.Weighted // held to fetch the first map and root
	begun      atomic.Bool         // a Get has found that those are missing
	second     secondOpinion
	calledKept atomic.Pointer[keptList]
	herald     herald
	lookout    lookout
}

// Open returns a client with default options for the config file at path.
func Open(path string) (*Client, error) {
	config, err := LoadConfig(path)
	if err != nil {
		return nil, err
	}
	return New(config, Options{})
}

// New returns a client. It sends nothing until it is used.
func New(config Config, options Options) (*Client, error) {
	verifier, err := config.Verifier()
	if err != nil {
		return nil, err
	}
	if options.ReadTimeout < 0 || options.MaxCreditWait < 0 || options.MaxConnections < 0 {
		return nil, errors.New("ReadTimeout, MaxCreditWait and MaxConnections cannot be negative")
	}
	options.MaxRootAge = cmp.Or(options.MaxRootAge, DefaultMaxRootAge)
	if len(config.Witnesses.Keys) > 0 {
		options.ReadTimeout = cmp.Or(options.ReadTimeout, DefaultReadTimeout+witnessPatience)
	}
	options.ReadTimeout = cmp.Or(options.ReadTimeout, DefaultReadTimeout)
	options.WritePatience = cmp.Or(options.WritePatience, DefaultWritePatience)
	if options.WritePatience < 0 {
		options.MaxCreditWait = cmp.Or(options.MaxCreditWait, impatientCreditWait)
	}
	options.MaxPendingBytes = max(cmp.Or(options.MaxPendingBytes, DefaultMaxPendingBytes), minPendingBytes)
	c := &Client{options: options, verifier: verifier, kept: slices.Clone(config.History), starting: semaphore.NewWeighted(1)}
	c.lifetime, c.end = context.WithCancel(context.Background())
	nodes := remote.NewDirectory(c.lifetime, options.ReadTimeout, verifier.Key().Fingerprint())
	nodes.Pool = dial.NewPool(options.MaxConnections)
	seeds, err := config.seeds(nodes)
	if err != nil {
		return nil, fmt.Errorf("client config: %w", err)
	}
	c.asker = asking.New(asking.Config{
		Lifetime: c.lifetime, Timeout: options.ReadTimeout, Directory: nodes, Seeds: seeds,
		Shards: &c.router, OnBadAnswer: options.OnBadAnswer, OnFailure: c.noteFailure,
	})
	c.router.Start(c.asker, c.log.signed.Load, c.checkCluster, c.wakeWriter)
	c.batcher = remote.Batcher{Unbatched: options.UnbatchedReads, Have: c.log.have}
	if err := c.useWitnesses(config.Witnesses); err != nil {
		return nil, fmt.Errorf("client config: %w", err)
	}
	c.log.onLoss, c.log.onHandover = options.OnLoss, c.leaveOldCluster
	if err := c.log.start(verifier.Key(), options.KnownRoot, c.witnessing.policy); err != nil {
		return nil, fmt.Errorf("known root: %w", err)
	}
	if err := c.useCredential(config); err != nil {
		return nil, err
	}
	return c, nil
}

func (c *Client) useCredential(config Config) error {
	if config.Certificate == "" && config.Key == "" {
		return nil
	}
	var err error
	if c.rights, err = rightsOf(config.Certificate); err != nil {
		return fmt.Errorf("client config: certificate: %w", err)
	} else if c.rights.check() != nil {
		return nil //nolint:nilerr // Reads need no credential, so one that has expired stops only writes.
	}
	// Reads need no TLS, so an https read URL is a proxy's, with a public certificate.
	settings, err := config.TLS()
	if err != nil {
		return err
	}
	signer, err := signing.NewSigner([]byte(config.CA), []byte(config.Certificate+"\n"+config.Key))
	if err != nil {
		return fmt.Errorf("client config: %w", err)
	}
	c.writer = newWriter(c, signer, settings)
	return nil
}

// Close ends reads and writes that are under way, and closes connections.
func (c *Client) Close() {
	c.closed.Store(true)
	c.herald.await()
	c.end()
	c.wakeWriter()
}

func (c *Client) wakeWriter() {
	if c.writer != nil {
		c.writer.wakeSoon()
	}
}

// Verifier returns the verifier for the client's registry, with its present Key. Call it for
// each check, so that a receipt is marked as lost once the client has seen the hand-over.
func (c *Client) Verifier() *verify.Verifier { return c.verifier.WithKey(c.Key()) }
