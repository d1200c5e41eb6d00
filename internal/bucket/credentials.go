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
	return &processOr{others: &credentials.Chain{Providers: sources}}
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

// awsFile is one of AWS's two files of profiles.
type awsFile struct{ variable, name, sectionPrefix string }

var (
	credentialsFile = awsFile{"AWS_SHARED_CREDENTIALS_FILE", "credentials", ""}
	settingsFile    = awsFile{"AWS_CONFIG_FILE", "config", "profile "}
)

func profileName() string { return cmp.Or(os.Getenv("AWS_PROFILE"), "default") }

// profile returns the values of the profile in use. A command keeps its quotation marks, and a key does not.
func (f awsFile) profile(keepQuotes bool) (path string, values map[string]string, err error) {
	if path = os.Getenv(f.variable); path == "" {
		home, err := os.UserHomeDir()
		if err != nil {
			return "", nil, err
		}
		path = filepath.Join(home, ".aws", f.name)
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return path, nil, err
	}
	text = commentedValue.ReplaceAll(text, []byte("$1"))
	file, err := ini.LoadSources(ini.LoadOptions{IgnoreInlineComment: true, InsensitiveKeys: true, IgnoreContinuation: true, PreserveSurroundedQuote: keepQuotes}, text)
	if err != nil { // It would quote the line, which may hold the secret.
		return path, nil, errors.New(path + " has a line that is neither [PROFILE] nor NAME = VALUE")
	}
	section := profileName()
	if file.HasSection(f.sectionPrefix+section) || section != "default" {
		section = f.sectionPrefix + section
	}
	return path, file.Section(section).KeysHash(), nil
}

func (keysInFile) Retrieve() (credentials.Value, error) {
	path, values, err := credentialsFile.profile(false)
	if err != nil {
		return credentials.Value{}, err
	}
	keys := credentials.Value{
		AccessKeyID: values["aws_access_key_id"], SecretAccessKey: values["aws_secret_access_key"], SessionToken: values["aws_session_token"],
		SignerType: credentials.SignatureV4,
	}
	if keys.AccessKeyID == "" || keys.SecretAccessKey == "" {
		return credentials.Value{}, fmt.Errorf("%s lacks aws_access_key_id or aws_secret_access_key under [%s]", path, profileName())
	}
	return keys, nil
}

// troubleWithNamedFile says why the file that the environment names gives no keys. The library passes over that in silence.
func troubleWithNamedFile() (err error) {
	if os.Getenv("AWS_SHARED_CREDENTIALS_FILE") != "" && os.Getenv("AWS_ACCESS_KEY_ID") == "" && processInUse() == "" {
		_, err = keysInFile{}.Retrieve()
	}
	return err
}
