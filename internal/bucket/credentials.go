package bucket

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

const whereCredentialsGo = "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or name a file of credentials in AWS_SHARED_CREDENTIALS_FILE"

func (s Settings) credentials() *credentials.Credentials {
	return credentials.New(&keySource{open: s.providers})
}

func (s Settings) providers() credentials.Provider {
	sources := []credentials.Provider{&credentials.EnvAWS{}, keysInFile{}, &credentials.FileAWSCredentials{}}
	if s.Role {
		sources = append(sources, &credentials.IAM{})
	}
	return &credentials.Chain{Providers: sources}
}

// commentedValue is a line whose value a comment follows. The parser would see none after a tab, and would keep a ; that precedes a #.
var commentedValue = regexp.MustCompile(`(?m)^([^=:\n]*[=:][ \t]*\S.*?)[ \t]+[#;].*$`)

// keysInFile reads plain keys from the file of credentials, since the library's reader cuts a secret short at any # or ;.
// That reader still serves the profiles that have no plain keys.
type keysInFile struct{}

func (keysInFile) IsExpired() bool { return true } // The file may change at any time.

func (k keysInFile) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return k.Retrieve()
}

func (keysInFile) Retrieve() (credentials.Value, error) {
	path, profile := os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), cmp.Or(os.Getenv("AWS_PROFILE"), "default")
	if path == "" {
		home, err := os.UserHomeDir()
		if err != nil {
			return credentials.Value{}, err
		}
		path = filepath.Join(home, ".aws", "credentials")
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return credentials.Value{}, err
	}
	text = commentedValue.ReplaceAll(text, []byte("$1"))
	file, err := ini.LoadSources(ini.LoadOptions{IgnoreInlineComment: true, InsensitiveKeys: true, IgnoreContinuation: true}, text)
	if err != nil { // It would quote the line, which may hold the secret.
		return credentials.Value{}, errors.New(path + " has a line that is neither [PROFILE] nor NAME = VALUE")
	}
	values := file.Section(profile).KeysHash()
	keys := credentials.Value{
		AccessKeyID: values["aws_access_key_id"], SecretAccessKey: values["aws_secret_access_key"], SessionToken: values["aws_session_token"],
		SignerType: credentials.SignatureV4,
	}
	if keys.AccessKeyID == "" || keys.SecretAccessKey == "" {
		return credentials.Value{}, fmt.Errorf("%s lacks aws_access_key_id or aws_secret_access_key under [%s]", path, profile)
	}
	return keys, nil
}

// troubleWithNamedFile says why the file that the environment names gives no keys. The library passes over that in silence.
func troubleWithNamedFile() (err error) {
	if os.Getenv("AWS_SHARED_CREDENTIALS_FILE") != "" && os.Getenv("AWS_ACCESS_KEY_ID") == "" {
		_, err = keysInFile{}.Retrieve()
	}
	return err
}
