package scenario

import (
	"fmt"
	"testing"
)

// toVault takes a member's governance key offline, and returns the lines that sign d.json there and submit it.
func (d *desk) toVault(member string) (carry string) {
	d.shell(member, "mkdir vault && mv $TIDEWATER_AS/governance-0.key vault && cp $TIDEWATER_AS/{profile,genesis}.json vault", 0)
	return "\n" + member + " 0 draft sign d.json --as vault => It is signed\n" + member + " 0 draft submit d.json => Saved at position\n"
}

func TestAMemberThatHasLeftRevokesAKeyFromItsVault(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.script(`bank5 0 member key add server`)
	carry := d.toVault("bank5")
	d.remove("--remove bank5")
	d.script(`bank5 0 member key revoke 2 --prepare d.json` + carry + `bank5 0 member key list => revoked
		bank5 0 member controls --needs-approval bill --prepare d.json` + carry + `bank5 0 member key add other --prepare d.json` +
		carry + `bank5 0 member key add other --prepare d.json => writes with key 3`)
}

func TestAMemberReplacesItsOnlyWriterKeyFromItsVault(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.script(`bank1 0 member key limit 1 --writes record`)
	carry := d.toVault("bank1")
	d.shell("bank1", "rm $TIDEWATER_AS/writer-1.key", 0)
	const rotate = "bank1 0 member key rotate --prepare d.json --hsm none --replace 1 => "
	d.script(`
		bank1 2 member key rotate --prepare d.json => --hsm none
		bank1 2 member key add other --prepare d.json --hsm none => mend this profile
		` + rotate + `add writer key; another member's
		` + rotate + `add writer key
		bank2 1 draft sign d.json => and this is key
		bank1 0 draft sign d.json --as vault
		bank2 0 draft submit d.json => Saved at position
		bank3 0 draft submit d.json => already, and counted once
		` + rotate + `let key 2 write: record` + carry + rotate + `revoke writer key 1` + carry + rotate + `got key 2, and key 1 is revoked
		bank1 0 record put a 1`)
}

func TestARotationToAKeyThatCannotSignBlocksNoOther(t *testing.T) {
	t.Parallel()
	d, token := newDeskWithHSM(t)
	// The token goes for good: before bank1's new key is on the ledger, after bank2's is, and once bank3's is in its profile too.
	d.script(`bank1 0 member key rotate --hsm "$HSM" --prepare d.json`)
	for _, member := range []string{"bank2", "bank3"} {
		d.shell(member, `tidewater member key rotate --hsm "$HSM" --prepare d.json && tidewater draft sign d.json && tidewater draft submit d.json`, 0)
	}
	d.script(`bank3 0 member key rotate --hsm "$HSM" --prepare d.json => revoke writer key 1`)
	token.Pull()
	d.script(`
		bank1 3 member key rotate => naming another place
		bank1 0 member key rotate --hsm none => got key 2, and key 1 is revoked
		bank2 0 member key rotate --hsm none => got key 3, and key 1 is revoked
		bank3 0 member key rotate => got key 2, and key 1 is revoked
		bank3 0 member key rotate --hsm none => got key 3, and key 2 is revoked`)
	for _, member := range []string{"bank1", "bank2", "bank3"} {
		d.shell(member, "tidewater record put "+member+" v", 0)
		d.equal("the live writer keys", d.shell(member, "tidewater member key list | grep -c 'writer.* live'", 0), "1\n")
	}
}

// rotateFromVault carries the drafts of a rotation, at most so many. bank2 submits those that the member cannot.
func (d *desk) rotateFromVault(member, place string, drafts int) {
	d.Helper()
	d.shell(member, fmt.Sprintf(`set -e; for _ in $(seq %d); do
		rm -f d.json; tidewater member key rotate --prepare d.json --hsm "%s"; test -e d.json || break
		tidewater draft sign d.json --as vault; tidewater draft submit d.json --as %q || tidewater draft submit d.json
	done`, drafts, place, d.Profile("bank2")), 0)
}

func TestAnHSMThatDiesBetweenDraftsBlocksNoRotation(t *testing.T) {
	for name, c := range map[string]struct {
		fromHSM bool
		drafts  int
	}{"into it, before the revocation": {false, 1}, "within it, after the addition": {true, 1}, "within it, after the revocation": {true, 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d, token := newDeskWithHSM(t)
			if c.fromHSM {
				d.script(`bank1 0 member key rotate --hsm "$HSM"`)
			}
			d.toVault("bank1")
			if d.rotateFromVault("bank1", "$HSM", c.drafts); !c.fromHSM {
				d.script(`bank1 0 member key rotate --hsm "$HSM" --prepare d.json => revoke writer key 1`)
			}
			token.Pull()
			d.script(`bank1 3 member key rotate --hsm "$HSM" --prepare d.json => is not present`)
			d.rotateFromVault("bank1", "none", 4)
			d.script(`bank1 0 record put a 1`)
			d.equal("the live writer keys", d.shell("bank1", "tidewater member key list | grep -c 'writer.* live'", 0), "1\n")
		})
	}
}

func TestAProfileWhoseKeyIsRevokedDraftsANewOne(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.script(`
		bank1 0 member key add server
		bank1 0 member key revoke 1`)
	carry := d.toVault("bank1")
	d.rotateFromVault("bank1", "none", 2)
	d.script(`bank1 0 member key revoke 2 --prepare d.json` + carry + `bank1 0 record put a 1`)

	// The new key of an unfinished rotation is revoked.
	d.rotateFromVault("bank1", "none", 1)
	d.script(`
		bank1 0 member key rotate --prepare d.json => revoke writer key 3
		bank1 0 member key revoke 4 --prepare d.json` + carry)
	d.rotateFromVault("bank1", "none", 3)
	d.script(`bank1 0 record put b 1`)
	d.equal("the live writer keys", d.shell("bank1", "tidewater member key list | grep -c 'writer.* live'", 0), "1\n")
}
