package bucket

import (
	"errors"
	"fmt"
	"net/url"
	"strings"

	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// Settings says where a bucket is. It holds no secret.
type Settings struct {
	URL    string `json:"url"`              // https://HOST[:PORT]/BUCKET
	Region string `json:"region,omitempty"` // without it, the server is asked
	// Role takes credentials from the role of the machine, task or pod, if there are no others. It spares an operator
	// in a cloud all keys. It is off because it calls the cloud's metadata address, which elsewhere may be anyone's.
	// See journal/decisions/bucket.md.
	Role bool `json:"role,omitempty"`
}

// Check accepts settings that name a bucket.
func (s Settings) Check() error {
	_, _, err := s.parse()
	return err
}

// parse never repeats the URL in an error, since it may have been given a secret.
func (s Settings) parse() (server *url.URL, name string, err error) {
	server, err = url.Parse(s.URL)
	if err != nil || server.Scheme != "https" && server.Scheme != "http" || server.Host == "" || server.RawQuery != "" || server.Fragment != "" {
		return nil, "", errors.New("a bucket's url is https://HOST/BUCKET, such as https://s3.eu-central-1.amazonaws.com/ledger-history")
	} else if server.User != nil {
		return nil, "", errors.New("a bucket's url must hold no credentials: " + whereCredentialsGo)
	}
	name = strings.Trim(server.Path, "/")
	if err := s3utils.CheckValidBucketName(name); err != nil {
		return nil, "", fmt.Errorf("a bucket's url is https://HOST/BUCKET, with nothing after the bucket's name: %w", err)
	}
	return server, name, nil
}
