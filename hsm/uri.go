package hsm

import (
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"strings"
)

// URI names a PKCS #11 token, and perhaps a key on it.
type URI struct {
	Module  string // the absolute path of the vendor's library
	Token   string // the token's label
	Object  string // the key's label, or empty
	PINFile string // the absolute path of a file that holds the PIN; if it is empty, PINVariable does
}

const maxURI = 4096

// ParseURI reads this part of RFC 7512, in which object and pin-source are optional:
//
//	pkcs11:token=LABEL;object=LABEL?module-path=PATH&pin-source=PATH
//
// Its errors repeat no value, which may be a PIN.
func ParseURI(text string) (URI, error) {
	var u URI
	rest, ok := strings.CutPrefix(text, "pkcs11:")
	if !ok || len(text) > maxURI {
		return u, fmt.Errorf("an HSM is named as 'pkcs11:token=LABEL?module-path=/PATH/TO/MODULE.so', in at most %d bytes", maxURI)
	}
	if strings.Contains(rest, "pin-value") {
		return u, fmt.Errorf("a PIN must not stand in a URI, which others can see: use pin-source=FILE, or %s", PINVariable)
	}
	path, query, _ := strings.Cut(rest, "?")
	if !readAttributes(path, ";", map[string]*string{"token": &u.Token, "object": &u.Object}) ||
		!readAttributes(query, "&", map[string]*string{"module-path": &u.Module, "pin-source": &u.PINFile}) {
		return URI{}, errors.New("the URI must have the form 'pkcs11:token=LABEL;object=LABEL?module-path=PATH&pin-source=PATH', in which only object and pin-source may be left out")
	}
	u.PINFile = strings.TrimPrefix(u.PINFile, "file:")
	if u.Token == "" || !filepath.IsAbs(u.Module) || u.PINFile != "" && !filepath.IsAbs(u.PINFile) {
		return URI{}, errors.New("the URI must name a token and a module-path, and its paths must be absolute")
	}
	return u, nil
}

// readAttributes tells whether each attribute is known, has a value, and comes once.
func readAttributes(text, separator string, into map[string]*string) bool {
	for attribute := range strings.SplitSeq(text, separator) {
		name, escaped, _ := strings.Cut(attribute, "=")
		value, err := url.PathUnescape(escaped)
		if err != nil || value == "" || into[name] == nil || *into[name] != "" {
			return false
		}
		*into[name] = value
	}
	return true
}

func (u URI) String() string {
	attribute := func(start, value string) string {
		if value == "" {
			return ""
		}
		return start + strings.NewReplacer("%2F", "/", "+", "%20").Replace(url.QueryEscape(value))
	}
	return attribute("pkcs11:token=", u.Token) + attribute(";object=", u.Object) + attribute("?module-path=", u.Module) + attribute("&pin-source=", u.PINFile)
}
