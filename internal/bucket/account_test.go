package bucket

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"tidewater.example/tidewater/entry"
)

func TestWhichBucketsHaveOneOwner(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "any")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "any")
	ownerAt := func(host, owner string) Identity {
		b, err := Open(Settings{URL: "https://" + host + "/history"}, entry.ID{})
		if err != nil {
			t.Fatal(err)
		}
		account, err := b.Account(t.Context(), owner) // which makes no call
		if err != nil {
			t.Fatal(err)
		}
		return account.Owner
	}
	const issued = "0123456789abcdef"
	for _, c := range []struct {
		host, owner, otherHost, otherOwner string
		same                               bool
	}{
		{"eu.cloud.example", issued, "us.cloud.example", issued, true},
		{"eu.cloud.example", issued, "eu.cloud.example", issued + "0", false},
		{"eu.cloud.example", "", "eu.cloud.example", "", true},
		{"s3.bank1.example", issued, "s3.bank2.example", issued, false},
		{"bank1.co.example", minioOwner, "bank2.co.example", minioOwner, false},
		{"bank1.co.example", "admin", "bank2.co.example", "admin", false},
	} {
		if same := ownerAt(c.host, c.owner) == ownerAt(c.otherHost, c.otherOwner); same != c.same {
			t.Errorf("%+v: got %t", c, same)
		}
	}
}

func TestOnlyAServersDenialShowsThatABucketIsElsewhere(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "any")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "any")
	for code, c := range map[string]struct {
		status  int
		mayHave bool
	}{"NoSuchBucket": {404, false}, "NoSuchKey": {404, false}, "AccessDenied": {403, true}, "": {404, true}} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if w.WriteHeader(c.status); code != "" {
				_, _ = fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
			}
		}))
		t.Cleanup(server.Close)
		b, err := Open(Settings{URL: server.URL + "/history", Region: "here"}, entry.ID{})
		if err != nil {
			t.Fatal(err)
		}
		if mayHave, err := b.ServerMayHave(t.Context(), "another", "nodes/n2"); mayHave != c.mayHave {
			t.Errorf("%d %q gives %t (%v)", c.status, code, mayHave, err)
		}
	}
}
