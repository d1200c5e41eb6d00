package bucket

import (
	"context"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// issuedKeyLength is the least length of the access keys that providers issue. Such a key is the same account at all of its
// provider's hosts. A shorter one is a name, which the operators of two servers may both have chosen.
const issuedKeyLength = 16

// Account returns a text that is the same for buckets which are opened with the same access key. Nothing of the secret is in it.
// It is empty if requests go out unsigned.
func (b *Bucket) Account(ctx context.Context) (string, error) {
	ctx, _, stop := whileMoving(ctx, listingSilence)
	defer stop()
	asking := b.client.CredContext()
	asking.Context = ctx
	keys, err := b.credentials.GetWithContext(asking)
	switch {
	case err != nil || keys.SignerType == credentials.SignatureAnonymous:
		return "", b.explain(ctx, err)
	case len(keys.AccessKeyID) >= issuedKeyLength:
		return keys.AccessKeyID, nil
	}
	return keys.AccessKeyID + "@" + b.client.EndpointURL().Host, nil
}
