package cli

import (
	"context"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/internal/app/operator"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/sys/bucket"
	"github.com/shardroot/shardroot/verify"
)

func init() { register(groupOperate, setBucketCommand) }

const bucketHelp = "A bucket's credential comes from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. Also set AWS_REGION, or\n" +
	"AWS_ENDPOINT_URL if the server is not Amazon's."

func setBucketCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "set-bucket FOLDER (s3://NAME/PREFIX | none)",
		Short: "Have this machine's archives back up to a bucket, or to their own folders",
		Long: "Try a bucket, and save it with its credential for each archive in FOLDER. An archive takes a new credential\n" +
			"at once, and a new bucket when it is next started. It then stores all its epochs there.\n\n" + bucketHelp,
		Example: "  shardroot set-bucket /var/lib/shardroot s3://backups/registry",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			archives, err := registry.ReadMachine(args[0])
			if err != nil {
				return err
			} else if archives = slices.DeleteFunc(archives, func(p *registry.Process) bool { return !p.Self.ID.IsArchive() }); len(archives) == 0 {
				return usageErrorf("%s has no archive; 'shardroot invite --archive' adds one", args[0])
			}
			var place *bucket.Place
			if args[1] != "none" {
				if place, err = tryBucket(cmd.Context(), args[1]); err != nil {
					return err
				}
			}
			for _, p := range archives {
				if err := giveBucket(cmd.Context(), p, place); err != nil {
					return err
				} else if err := a.print(map[string]any{"name": p.Self.ID.String(), "bucket": args[1]},
					"the bucket of %v is %s; restart it, unless only the credential is new", p.Self.ID, args[1]); err != nil {
					return err
				}
			}
			return nil
		},
	}
}

// tryBucket makes each kind of request that an archive does.
func tryBucket(ctx context.Context, url string) (*bucket.Place, error) {
	place, err := bucket.FromEnvironment(url, os.Getenv)
	if err != nil {
		return nil, withCode(exitUsage, err)
	}
	store, err := bucket.NewS3(place, nil)
	if err != nil {
		return nil, err
	}
	return &place, bucket.Probe(ctx, store)
}

// giveBucket is SetBucket, unless the archive would spoil another registry's backup there.
func giveBucket(ctx context.Context, p *registry.Process, place *bucket.Place) error {
	if place != nil {
		key, err := verify.ParseRegistryKey(p.Settings.RegistryKey)
		if err != nil {
			return err
		}
		store, err := bucket.NewS3(*place, nil)
		if err != nil {
			return err
		} else if err := objects.CheckOwner(ctx, store, key); err != nil {
			return err
		}
	}
	return p.SetBucket(place)
}

// bucketToJoinWith tries an invitation's bucket before that is used up. It returns nil if there is none, or an earlier run has saved it.
func bucketToJoinWith(ctx context.Context, invitation *operator.Invitation, dir string) (*bucket.Place, error) {
	joined, _ := registry.ReadMachine(dir) // It may not exist yet.
	if invitation.Bucket == "" || slices.ContainsFunc(joined, func(p *registry.Process) bool {
		saved, _ := p.Bucket()
		return p.Invitation == invitation.Digest() && saved != nil
	}) {
		return nil, nil
	}
	return tryBucket(ctx, invitation.Bucket)
}
