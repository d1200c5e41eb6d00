package gateway

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/trade"
)

// The ledger tells keys apart, and a person may reach two keys: by being in two groups, or by moving from one to the other.
// So before a person's write is filed, the gateway saves a mark of that person in a record, and it takes no approval from a
// person whose mark is there. The marks are on the ledger so that every gateway of the member has them, also after a restart.
//
// An instruction's marks are saved under a row of references, which only this member can use, and each only once. Those come from
// the instruction alone, so a gateway finds every mark, even one that it cannot compare. The marks come from the salt secret, so
// another member cannot tell who has filed.

const (
	maxFilers    = 16
	providerMark = 8 // the bytes at the start of a mark that stand for the provider and the salt secret
)

// filers is what the marks of one instruction say of the caller.
type filers struct {
	hasCaller bool
	hasOthers bool   // a mark that cannot be compared with the caller's: it is from another provider or salt secret
	free      string // the first unused reference, if there is one
}

func (c *call) markOf(instruction string) []byte {
	provider := c.derive("provider", instruction, c.Staff.Issuer, c.Staff.ClientID, c.Staff.PersonClaim)
	return slices.Concat(provider[:providerMark], c.derive("filer", instruction, c.person.ID)[:16])
}

func (c *call) readFilers(ctx context.Context, instruction string) (found filers, _ error) {
	if c.person.MayBeAlias {
		return found, refuse(http.StatusForbidden, "same-person", `the "sub" of an access token may differ from that of the same person's sign-in, so this token can neither file nor approve: `+
			`set "person_claim" to a claim that the provider puts in both, such as "oid"`)
	}
	mark, row := c.markOf(instruction), sha256.Sum256([]byte(instruction))
	for slot := range maxFilers {
		ref := fmt.Sprintf("tidewater-filer/%x/%d", row[:16], slot)
		saved, err := c.Config.Client.SavedUnder(ctx, ref)
		switch {
		case err != nil:
			return found, withoutVerdict(err)
		case saved == nil:
			found.free = ref
			return found, nil
		case !bytes.HasPrefix(saved.Details.Value, mark[:providerMark]):
			found.hasOthers = true
		case bytes.Equal(saved.Details.Value, mark):
			found.hasCaller = true
		}
	}
	return found, nil
}

// markFiler returns once the ledger has the caller's mark for an instruction.
func (c *call) markFiler(ctx context.Context, instruction string) error {
	for range maxFilers {
		found, err := c.readFilers(ctx, instruction)
		if err != nil || found.hasCaller {
			return err
		} else if found.free == "" {
			break
		}
		key := "tidewater/filer/" + rand.Text() // which no other member can foresee, and take first
		_, err = c.Config.Client.Write(ctx, trade.AppendRecord(key, found.free, c.markOf(instruction), false))
		if hasRule(err, trade.RuleNotPermitted) || hasRule(err, trade.RuleNeedsApproval) {
			return notNow("filer-unrecorded", "nothing was filed, since the gateway cannot record who files it; its own key must be allowed record.put, with no approval: %v", err)
		} else if !hasRule(err, trade.RuleConflict) {
			return withoutVerdict(err)
		}
	}
	return refuse(http.StatusForbidden, "filer-unrecorded", "%d people have filed this instruction, and no more can", maxFilers)
}

// markBeforeFiling sees to the mark of a person whose action renews an instruction, or may file one.
func (c *call) markBeforeFiling(a *client.Action) error {
	if c.person == nil {
		return nil
	} else if a.Op == trade.OpFileInstruction {
		id, err := trade.NormalizeID(a.Document) // as an approval looks for it
		if err != nil {
			return malformed("%v", err)
		}
		return c.markFiler(c.ctx, id)
	}
	a.BeforeFiling = func(ctx context.Context, instruction string) error {
		if _, err := c.Client.Instruction(ctx, client.Read{}, instruction); !hasRule(err, trade.RuleNotFound) {
			return withoutVerdict(err) // A repeat files nothing, so whoever sends it stays free to approve.
		}
		return c.markFiler(ctx, instruction)
	}
	return nil
}

// checkSecondPerson needs an instruction that was read before the call, since only then are all of its marks saved.
func (c *call) checkSecondPerson(a *client.Action, in *client.Instruction) error {
	switch {
	case c.person == nil || a.Op != trade.OpApprove:
		return nil
	case a.Version > in.Version: // The caller might be the one who renews it meanwhile.
		return &client.Error{Result: client.NotNow, Rule: trade.RuleFutureVersion, Position: in.Position, Reason: fmt.Sprintf("the approval builds on version %d: %s", a.Version, in.Summary())}
	case in.State != trade.InstructionWaiting && a.HasVersion: // It can only be refused, or be a repeat.
		return nil
	}
	found, err := c.readFilers(c.ctx, in.ID)
	switch {
	case err != nil:
		return err
	case found.hasCaller:
		return refuse(http.StatusForbidden, "same-person", "%s has filed this write, so another person must approve it", c.person.Name)
	case found.hasOthers:
		return refuse(http.StatusForbidden, "same-person", "the gateway cannot tell whether %s has filed this write: it was filed under other settings for sign-in, or at a gateway with another salt secret", c.person.Name)
	}
	return nil
}

func hasRule(err error, rule string) bool {
	cause, ok := errors.AsType[*client.Error](err)
	return ok && cause.Rule == rule
}
