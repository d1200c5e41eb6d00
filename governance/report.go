package governance

import (
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/sig"
)

// Report is a platform's statement that a node with these keys runs this code. It has no date, so
// it never expires: what ends it is a vote on the platform key, the code version or the node.
type Report struct {
	Node      string        `json:"node"`
	Owner     string        `json:"owner"`
	Key       sig.PublicKey `json:"key"`
	TLSKey    sig.PublicKey `json:"tls_key"`
	Code      string        `json:"code"`
	Start     uint64        `json:"start"` // the platform's count of the node's starts; 0 at admission
	Platform  sig.PublicKey `json:"platform"`
	Signature sig.Signature `json:"signature"`
}

// Sign returns the report as signed by a platform.
func (r Report) Sign(platform *sig.PrivateKey) Report {
	r.Platform = platform.Public()
	r.Signature = platform.Sign(r.appendMessage(nil))
	return r
}

func (r Report) appendMessage(b []byte) []byte {
	b = entry.AppendBytes(entry.AppendBytes(append(b, "tidewater report v1\n"...), r.Node), r.Owner)
	b = entry.AppendBytes(append(append(b, r.Key[:]...), r.TLSKey[:]...), r.Code)
	return append(entry.AppendUint(b, r.Start), r.Platform[:]...)
}

func (r Report) check(platforms []sig.PublicKey, codes []Code) error {
	switch {
	case r.Signature == sig.Signature{}:
		return rules.Refuse("no-report", "node %.40q has no report signed by a platform", r.Node)
	case !sig.Verify(r.Platform, r.appendMessage(nil), r.Signature):
		return rules.Refuse("bad-report", "the report of node %.40q is forged or altered: its platform's signature does not match", r.Node)
	case !slices.Contains(platforms, r.Platform):
		return rules.NotNow("platform-not-accepted", "the report of node %.40q is signed by platform key %s, which the members have not accepted", r.Node, KeyText(r.Platform))
	case !slices.ContainsFunc(codes, func(c Code) bool { return c.Version == r.Code }):
		return rules.NotNow("code-not-accepted", "node %.40q runs code version %.64q, which the members have not accepted", r.Node, r.Code)
	}
	return nil
}

// Admission is a member's request that a node of its own be admitted.
type Admission struct {
	Report  Report `json:"report"`
	Address string `json:"address"`
	// Signature is by the owner's governance key. A founding node has none, since its owner signs the
	// whole genesis.
	Signature sig.Signature `json:"signature,omitzero"`
}

// Sign returns the admission as signed by the node's owner, for one ledger.
func (a Admission) Sign(ledger entry.ID, owner sig.Signer) (_ Admission, err error) {
	a.Signature, err = owner.TrySign(a.message(ledger))
	return a, err
}

func (a Admission) message(ledger entry.ID) []byte {
	b := append([]byte("tidewater admission v1\n"), ledger[:]...)
	return entry.AppendBytes(a.Report.appendMessage(b), a.Address)
}
