package bucket

import (
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/known"
)

func TestTwoMembersOwnServersUnderOneLocalName(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "tidewater")
	known.Bug(t, "sto6-own-servers-called-one", func() error {
		accounts := map[string]bool{}
		for _, secret := range []string{"that of one member", "that of another"} {
			t.Setenv("AWS_SECRET_ACCESS_KEY", secret)
			b, err := Open(Settings{URL: "http://localhost:9000/history"}, entry.ID{})
			if err != nil {
				return err
			}
			account, err := b.Account(t.Context()) // which makes no call
			if err != nil {
				return err
			}
			accounts[account] = true
		}
		if len(accounts) == 1 {
			return known.Symptom("they count as one account")
		}
		return nil
	})
}
