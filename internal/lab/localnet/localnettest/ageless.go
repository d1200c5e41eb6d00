package localnettest

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

// Ageless is Release for a network that is stored in the repository. To its nodes the time since then is an outage, after
// which they take no write for up to an hour. This build waits only as long as after one day, so no test depends on the date.
func Ageless(t testing.TB, code string) string {
	t.Helper()
	return built(t, target{program: "tidewater", code: code, ageless: true})
}

// AgelessFlag returns the flag with which go build makes such a program of the source in root. It leaves two files in dir.
func AgelessFlag(root, dir string) (string, error) {
	const wait = "leapWaitForAMonth = "
	path := filepath.Join(root, "internal/node/consensus/dating_version5.go")
	if _, err := os.Stat(path); err != nil { // root holds an earlier release
		path = filepath.Join(root, "internal/node/consensus/dating.go")
	}
	source, err := os.ReadFile(path)
	if err != nil {
		return "", err
	} else if bytes.Count(source, []byte(wait)) != 1 {
		return "", fmt.Errorf("%s does not have %q once", path, wait)
	}
	changed, overlay := filepath.Join(dir, "dating.txt"), filepath.Join(dir, "overlay.json")
	replaced, err := json.Marshal(map[string]map[string]string{"Replace": {path: changed}})
	return "-overlay=" + overlay, errors.Join(err, os.WriteFile(overlay, replaced, 0o600),
		os.WriteFile(changed, bytes.Replace(source, []byte(wait), []byte(wait+"0 * "), 1), 0o600))
}
