package gateway

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/files"
)

// NamedToken is the file of one person's or system's token. The secret is NAME.RANDOM, and is stored nowhere.
type NamedToken struct {
	Name string `json:"name"`
	governance.Limits
	Governs bool   `json:"governs,omitempty"`
	Profile string `json:"profile,omitempty"` // the folder of the key that signs for it, if that is not the gateway's own
	Hash    []byte `json:"sha256"`            // of the secret
}

func (t *NamedToken) matches(secret string) bool {
	hash := sha256.Sum256([]byte(secret))
	return subtle.ConstantTimeCompare(hash[:], t.Hash) == 1
}

// NamedTokens is a folder of named tokens, which commands may change while gateways use it. Any goroutine may use it.
type NamedTokens struct{ dir string }

// NamedTokensIn returns the named tokens that go with a folder of a gateway's tokens.
func NamedTokensIn(folder string) *NamedTokens {
	return &NamedTokens{dir: filepath.Join(folder, "named")}
}

func (n *NamedTokens) path(name string) (string, error) {
	return filepath.Join(n.dir, name+".json"), entry.CheckName(name)
}

func (n *NamedTokens) load(name string) (*NamedToken, error) {
	path, err := n.path(name)
	if err != nil {
		return nil, err
	}
	token := new(NamedToken)
	if err = files.ReadJSON(path, token); err == nil && token.Name != name {
		err = fmt.Errorf("%s holds the token of %.40q", path, token.Name)
	}
	return token, err
}

// Add stores a new token, and returns its secret.
func (n *NamedTokens) Add(token NamedToken) (secret string, err error) {
	path, err := n.path(token.Name)
	if err != nil {
		return "", err
	}
	secret = token.Name + "." + rand.Text()
	hash := sha256.Sum256([]byte(secret))
	token.Hash = hash[:]
	if err := files.CreateOnce(path, governance.MarshalFile(token)); err != nil {
		return "", err
	}
	stored, err := n.load(token.Name)
	if err == nil && !stored.matches(secret) {
		err = fmt.Errorf("%s has a token already: remove that first", token.Name)
	}
	return secret, err
}

// Remove ends a token.
func (n *NamedTokens) Remove(name string) error {
	path, err := n.path(name)
	if err == nil {
		err = os.Remove(path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s holds no token named %s", n.dir, name)
	} else if err != nil {
		return err
	}
	return files.SyncDir(n.dir)
}

// List returns the tokens, in order of name.
func (n *NamedTokens) List() ([]NamedToken, error) {
	all := []NamedToken{}
	found, err := os.ReadDir(n.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return all, nil
	}
	for _, file := range found {
		if name, isToken := strings.CutSuffix(file.Name(), ".json"); isToken && !files.IsTemporary(name) {
			token, err := n.load(name)
			if err != nil {
				return nil, err
			}
			all = append(all, *token)
		}
	}
	return all, err
}
