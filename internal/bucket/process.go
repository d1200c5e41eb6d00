package bucket

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// processOr runs the profile's credential_process if it has one and no plain keys come first, and otherwise asks the library's sources.
// The library refuses a command of one word, splits a quoted one, and goes on unsigned if it fails.
type processOr struct {
	others credentials.Provider

	ran     bool
	renewal time.Time // of the process's keys; zero if they last
}

func (p *processOr) IsExpired() bool {
	if !p.ran {
		return p.others.IsExpired()
	}
	return !p.renewal.IsZero() && time.Now().After(p.renewal)
}

func (p *processOr) Retrieve() (credentials.Value, error) { return p.RetrieveWithCredContext(nil) }

func (p *processOr) RetrieveWithCredContext(asking *credentials.CredContext) (credentials.Value, error) {
	command := processInUse()
	if p.ran = command != ""; !p.ran {
		return p.others.RetrieveWithCredContext(asking)
	}
	keys, err := runProcess(command)
	if p.renewal = time.Now(); err == nil && keys.Expiration.IsZero() {
		p.renewal = time.Time{}
	} else if err == nil {
		p.renewal = p.renewal.Add(time.Until(keys.Expiration) / 5 * 4)
	}
	return keys, err
}

// processInUse returns the command of the file of credentials, or else that of AWS's file of settings.
func processInUse() string {
	if keys, _ := new(credentials.EnvAWS).RetrieveWithCredContext(nil); keys.AccessKeyID != "" {
		return ""
	}
	_, own, _ := credentialsFile.profile(true)
	_, settings, _ := settingsFile.profile(true)
	if own["aws_access_key_id"]+settings["aws_access_key_id"]+own["sso_role_name"]+settings["sso_role_name"] != "" {
		return ""
	}
	return cmp.Or(own["credential_process"], settings["credential_process"])
}

// word is one of a command, which AWS lets quotation marks hold together. No shell sees it.
var word = regexp.MustCompile(`"([^"]*)"|'([^']*)'|(\S+)`)

// runProcess names only the program in its errors, since its arguments and its output may hold secrets.
func runProcess(command string) (credentials.Value, error) {
	var words []string
	for _, groups := range word.FindAllStringSubmatch(command, -1) {
		words = append(words, groups[1]+groups[2]+groups[3])
	}
	output, err := exec.Command(words[0], words[1:]...).Output() //nolint:gosec,noctx // the operator's own command, for which keySource does not wait
	var keys credentials.Value
	if err == nil && (json.Unmarshal(output, &keys) != nil || keys.AccessKeyID == "" || keys.SecretAccessKey == "") {
		err = errors.New("it prints no JSON with an AccessKeyId and a SecretAccessKey")
	}
	if err != nil {
		return credentials.Value{}, fmt.Errorf("the credential_process %s fails: %s", words[0], err.Error())
	}
	keys.SignerType = credentials.SignatureV4
	return keys, nil
}
