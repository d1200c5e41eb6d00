package bucket

import (
	"context"
	"net"
	"net/http"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// issuedLength is the least length of the access keys and owners' ids that providers issue. Such a one is the same at all of its
	// provider's hosts. A shorter one is a name, which the operators of two servers may both have chosen.
	issuedLength = 16
	// minioOwner is the owner that every MinIO server gives for every object.
	minioOwner = "02d6176db174dc93cb1b899f7c6078f08654445fe8cf1b6ce98d8855f66bdbf4"
)

// Identity is an access key or an owner. Nothing of a secret is in it.
type Identity struct {
	Text string
	// Local says that it means something only at one server. Another machine may know another server by the same address.
	Local bool
}

// Account is who can empty a bucket, as far as S3 tells.
type Account struct {
	Key   Identity // empty if requests go out unsigned
	Owner Identity // All buckets of a server that names no owners have the same one.
}

// Account returns the bucket's account, given the Owner that a listing has named.
func (b *Bucket) Account(ctx context.Context, owner string) (Account, error) {
	ctx, _, stop := whileMoving(ctx, listingSilence)
	defer stop()
	asking := b.client.CredContext()
	asking.Context = ctx
	keys, err := b.credentials.GetWithContext(asking)
	if err != nil {
		return Account{}, b.explain(ctx, err)
	}
	server := b.client.EndpointURL()
	account := Account{Key: Identity{keys.AccessKeyID + "@" + server.Host, true}, Owner: Identity{owner + "@" + server.Host, true}}
	if keys.SignerType == credentials.SignatureAnonymous {
		account.Key = Identity{}
	} else if len(keys.AccessKeyID) >= issuedLength {
		account.Key = Identity{Text: keys.AccessKeyID}
	}
	// Other servers than MinIO may have a fixed id too, so an id counts only within one domain.
	labels := strings.Split(server.Hostname(), ".")
	if len(owner) >= issuedLength && owner != minioOwner && len(labels) > 1 && net.ParseIP(server.Hostname()) == nil {
		account.Owner = Identity{Text: owner + "@" + strings.Join(labels[len(labels)-2:], ".")}
	}
	return account, nil
}

// ServerMayHave tells whether this bucket's server may have an object of the ledger in some bucket. It is false only if the server denies it.
func (b *Bucket) ServerMayHave(ctx context.Context, bucket, key string) (bool, error) {
	ctx, stop := whileTransferring(ctx, readSilence, 0)
	defer stop()
	body, _, _, err := b.client.GetObject(ctx, bucket, b.prefix+key, minio.GetObjectOptions{})
	switch answer := minio.ToErrorResponse(err); {
	case err == nil:
		return true, body.Close()
	case answer.Code == minio.NoSuchBucket, answer.Code == minio.NoSuchKey:
		return false, nil
	case answer.StatusCode == http.StatusForbidden:
		return true, nil
	}
	return true, b.explain(ctx, err)
}
