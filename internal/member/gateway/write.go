package gateway

import (
	"github.com/go-json-experiment/json/jsontext"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

// File is a document. Only a commitment to it leaves the gateway.
type File struct {
	Base64 []byte         `json:"base64,omitempty" doc:"The file's bytes, of any kind. Give this or json."`
	JSON   jsontext.Value `json:"json,omitempty" doc:"A JSON document, in place. The gateway reads it as it was sent, digit for digit."`
	Name   string         `json:"name,omitempty" doc:"The file's name, which is kept nowhere. If it ends in .json, a write is refused unless the file is JSON."`

	parts []*File // if it stands for several
}

// parseFor reads the file of an op. An approval only compares it, and its filer may have known it by another name.
func (f *File) parseFor(op entry.Op) (*document.Document, error) {
	if f != nil && f.parts != nil {
		return f.parseParts(op)
	}
	file, err := f.parse()
	if file == nil || file.JSON || op == trade.OpApprove || !document.IsNamedJSON(f.Name) {
		return file, err
	}
	_, err = document.ParseJSON(f.Base64)
	return nil, malformed("the file %.100q: %v", f.Name, err)
}

func (f *File) parse() (file *document.Document, err error) {
	if f == nil {
		return nil, nil
	}
	switch hasJSON := f.JSON != nil && f.JSON.Kind() != 'n'; { // some generated clients send null for what is not set
	case (f.Base64 != nil) == hasJSON:
		return nil, malformed(`a file has either "base64" or "json"`)
	case hasJSON:
		file, err = document.ParseJSON(f.JSON)
	case isJSONOfTooManyValues(f.Base64):
		return nil, errTooManyValues
	default:
		file, err = document.Parse(f.Base64)
	}
	if err != nil {
		return nil, malformed("the file: %v", err)
	}
	return file, nil
}

// party is a trade.Party that cannot be given as "": that is most likely a variable that was not set, and
// must not pass for an endorsement in blank.
type party struct{ trade.Party }

func (p *party) UnmarshalText(text []byte) (err error) {
	p.Party, err = trade.ParseParty(string(text))
	return err
}

// Acting says in whose name an event of a bill or credit is written, and whether it is only filed.
type Acting struct {
	For              string `json:"for,omitempty" doc:"A member that has left, and whose successor you are. By default you act in your own name."`
	ForApproval      bool   `json:"for_approval,omitempty" doc:"Only file the write for a second key to approve, even if your member does not demand that."`
	EvenIfUnreadable bool   `json:"even_if_unreadable,omitempty" doc:"Go ahead though you, or a member that the write names, cannot read its sealed document."`
}

func (n *Acting) act(a *client.Action) {
	a.For, a.ForApproval, a.EvenIfUnreadable = n.For, n.ForApproval, n.EvenIfUnreadable
}

// Versioned names a document, and the version that a write builds on.
type Versioned struct {
	Acting
	ID      string  `json:"id" doc:"The id of the bill or credit: ISSUER/NUMBER."`
	Version *uint64 `json:"version" nullable:"false" doc:"The document's version as you last read or wrote it. The write is saved only at that version, so a retry through any gateway is safe."`
}

func (v *Versioned) fill(a *client.Action) (*File, error) {
	a.Document, a.Version, a.HasVersion = v.ID, *v.Version, true
	return nil, nil
}

// Note anchors a file in a document's history.
type Note struct {
	Acting
	ID   string `json:"id" doc:"The id of the bill or credit: ISSUER/NUMBER."`
	File *File  `json:"file" doc:"What to anchor, such as a certificate of cover."`
}

func (n *Note) fill(a *client.Action) (*File, error) {
	a.Document = n.ID
	return n.File, nil
}

// Saved answers a write whose receipt the gateway has verified.
type Saved struct {
	Description string `json:"description,omitempty" doc:"What the saved event says, in words."`

	Position  uint64             `json:"position"`
	Time      entry.Time         `json:"time"`
	Duplicate bool               `json:"duplicate" doc:"An earlier copy had been saved, and this is its receipt."`
	Unstored  bool               `json:"unstored,omitempty" doc:"The gateway's profile could not store the position. A stale read that does not send it may be older than this write."`
	Void      bool               `json:"void,omitempty" doc:"This is the repeat of an issue whose bill has been voided since. It stays void."`
	ID        string             `json:"id,omitempty" doc:"The id of the document or proposal, or the record's key."`
	SealedID  string             `json:"sealed_id,omitempty" doc:"The id that the ledger has, if the document is sealed."`
	Version   uint64             `json:"version,omitempty" doc:"The document's version after this write, unless the write named a reference."`
	Drawing   string             `json:"drawing,omitempty"`
	Late      bool               `json:"late,omitempty" doc:"The drawing was presented after its credit's expiry."`
	Claim     trade.Claim        `json:"claim,omitzero" doc:"What was certified. Without it, that the bill has not been issued."`
	Approval  *trade.Approval    `json:"approval,omitempty" doc:"The two keys that signed, if the write was filed for approval."`
	Until     entry.Time         `json:"offer_until,omitempty" doc:"The last moment of the offer that this write has made."`
	Checksum  *document.Checksum `json:"checksum,omitempty" doc:"The file's. Of several files, a hash of their checksums."`
	Issued    []IssuedReceipt    `json:"issued,omitempty" doc:"The new bills of a replacement, if the request had their files."`
	Receipt   *receipt.Receipt   `json:"receipt" doc:"Keep it. With a file it holds the salt, which no node has."`
}

func savedOf(s *client.Saved, id string, r *receipt.Receipt) *Saved {
	return &Saved{Position: s.Position, Time: s.Time, Duplicate: s.Duplicate, Unstored: s.Unstored, ID: id, Receipt: r}
}

// filler is the body of an event. It fills in an action, and returns its file if it has one.
type filler[In any] interface {
	*In
	fill(a *client.Action) (*File, error)
}

// withAction makes an action of a request, for serve.
func withAction[In any, Body filler[In], Out any](op entry.Op, serve func(*call, *client.Action) (*Out, error)) func(*call, *In) (*Out, error) {
	return func(c *call, in *In) (*Out, error) {
		a := client.Action{Event: trade.Event{Op: op}}
		file, err := Body(in).fill(&a)
		if acting, ok := any(in).(interface{ act(*client.Action) }); ok {
			acting.act(&a)
		}
		if err == nil && trade.NamesRef(op) && !a.HasVersion {
			a.Ref, err = c.reference()
		}
		a.HasVersion = a.Ref == "" // an issue that names none builds on 0, since each copy must be the same write
		if err == nil {
			a.File, err = file.parseFor(op)
		}
		if err != nil {
			return nil, err
		}
		return serve(c, &a)
	}
}

func (c *call) preview(a *client.Action) (*client.Preview, error) {
	if err := c.permitAction(a); err != nil {
		return nil, err
	}
	return c.Client.Preview(c.ctx, *a)
}

func (c *call) save(a *client.Action) (*Saved, error) {
	c.describeAction(a)
	if err := c.permitAction(a); err != nil {
		return nil, err
	}
	if err := c.permitSending(); err != nil {
		return nil, err
	}
	if err := c.markBeforeFiling(a); err != nil {
		return nil, err
	}
	done, err := c.Client.Do(c.ctx, *a)
	if err != nil {
		return nil, err
	}
	saved := savedOf(done.Saved, done.Event.Document, done.Receipt())
	saved.Description, saved.Issued = done.Event.Describe()+done.Note(), issuedOf(done)
	saved.SealedID = done.SealedID
	saved.Late, saved.Claim, saved.Approval, saved.Until = done.Late, done.Event.Claim, done.Event.Approval, done.OfferUntil()
	if saved.Drawing, saved.Void = done.Event.Drawing, done.Void; done.Event.Ref == "" {
		saved.Version = done.Event.Version + 1
	}
	if done.File != nil {
		saved.Checksum = &done.File.Checksum
	}
	return saved, nil
}
