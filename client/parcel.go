package client

import (
	"context"
	"errors"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/dossier"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/sealing"
	"tidewater.example/tidewater/trade"
)

// MakeParcel encrypts a dossier, or a document with its receipt, to a member or its successor. The result can travel by any channel.
func (c *Client) MakeParcel(ctx context.Context, member string, p sealing.Parcel) ([]byte, error) {
	if _, err := c.CheckParcel(p); err != nil {
		return nil, err
	}
	roster, err := c.Roster(ctx, Read{})
	if err != nil {
		return nil, err
	} else if _, known := roster.Member(member); !known {
		return nil, errorf(WrongCall, trade.RuleUnknownMember, "%.40q is not a member", member)
	}
	recipient := roster.Actor(member)
	file, err := p.Pack(c.genesis.ID(), recipient, roster.SealingOf(recipient).ReadingKey)
	if errors.Is(err, sealing.ErrReadingKey) {
		return nil, errorf(NotNow, RuleNoReadingKey, "%v, and must run 'tidewater member seal'", err)
	} else if err != nil {
		return nil, errorf(Refused, "invalid", "%v", err)
	}
	return file, nil
}

// OpenedParcel is a parcel whose document is the one that its evidence commits to. That says nothing of who holds a bill now.
type OpenedParcel struct {
	Evidence  []byte // the file of a dossier or of a receipt
	IsDossier bool
	Document  []byte
}

// OpenParcel decrypts and verifies a parcel. It asks no node.
func (c *Client) OpenParcel(file []byte) (*OpenedParcel, error) {
	p, err := c.DecryptParcel(file)
	if err != nil {
		return nil, err
	}
	return c.CheckParcel(p)
}

// DecryptParcel is the first half of OpenParcel, for a caller with limits of its own. Anybody may have written what it returns.
func (c *Client) DecryptParcel(file []byte) (p sealing.Parcel, err error) {
	keyring := c.keyring.Load()
	if keyring == nil {
		return p, errorf(WrongCall, RuleOldSeeds, "this profile has no seeds, so it can open no parcel")
	}
	p, err = keyring.Unpack(file)
	if errors.Is(err, sealing.ErrNoSecret) {
		return p, errorf(WrongCall, RuleOldSeeds, "%v", err)
	} else if err != nil {
		return p, errorf(Refused, "invalid", "%v", err)
	}
	return p, nil
}

// CheckParcel is the second half of OpenParcel.
func (c *Client) CheckParcel(p sealing.Parcel) (*OpenedParcel, error) {
	opened := &OpenedParcel{Evidence: p.Evidence, IsDossier: dossier.Is(p.Evidence), Document: p.Document}
	if err := opened.verify(c.verifier.Trust()); err != nil {
		return nil, errorf(Refused, "invalid", "the parcel's evidence does not prove its document: %v", err)
	}
	return opened, nil
}

func (p *OpenedParcel) verify(trust *receipt.Trust) error {
	if p.IsDossier {
		d, err := dossier.Parse(p.Evidence)
		if err != nil {
			return err
		} else if finding, err := d.Verify(trust.Verify, dossier.Demand{}); finding == nil {
			return err
		}
		p.Document = d.Document
		return nil
	}
	r, err := receipt.Parse(p.Evidence)
	if err != nil {
		return err
	}
	proved, err := trust.Verify(r)
	if err != nil {
		return err
	}
	file, err := document.Parse(p.Document)
	if err != nil {
		return err
	}
	return file.Verify(proved.Write, r.Salt)
}
