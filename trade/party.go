package trade

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"tidewater.example/tidewater/entry"
)

// Party is a member, acting for itself or for one of its customers. The zero Party is nobody.
type Party struct {
	Member string
	// Customer is a reference that only the member can resolve. Every member can read it, unless its document is sealed.
	Customer string
}

// ParseParty reads MEMBER or MEMBER:CUSTOMER.
func ParseParty(text string) (Party, error) {
	member, customer, forCustomer := strings.Cut(text, ":")
	if forCustomer && customer == "" { // most likely an unset variable, which must not give the member its customer's bill
		return Party{}, fmt.Errorf("%.80q names no customer: add the reference, or drop the colon", text)
	}
	return Party{member, customer}, errors.Join(entry.CheckName(member), checkCustomer(customer))
}

func checkCustomer(customer string) error {
	if len(customer) > MaxCustomerLength || !allWithin(customer, '!', '~') {
		return fmt.Errorf("%.80q is not a customer reference: use up to %d printable ASCII characters, with no space", customer, MaxCustomerLength)
	}
	return nil
}

// allWithin tells whether each byte of a text lies between two ASCII characters. It tests eight at a time.
func allWithin(text string, low, high byte) bool {
	const ones = 0x0101010101010101
	if len(text) < 8 {
		return !strings.ContainsFunc(text, func(r rune) bool { return r < rune(low) || r > rune(high) })
	}
	outside := func(word uint64) uint64 { return word | (word - ones*uint64(low)) | (word + ones*uint64(0x7f-high)) }
	found := outside(wordAt(text, len(text)-8))
	for at := 0; at < len(text)-8; at += 8 {
		found |= outside(wordAt(text, at))
	}
	return found&(ones*0x80) == 0
}

func wordAt(text string, at int) uint64 { return binary.LittleEndian.Uint64([]byte(text[at : at+8])) }

// IsZero reports whether the party is nobody.
func (p Party) IsZero() bool { return p.Member == "" }

func (p Party) String() string {
	if p.Customer == "" {
		return p.Member
	}
	return p.Member + ":" + p.Customer
}

// MarshalText returns MEMBER or MEMBER:CUSTOMER.
func (p Party) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText is ParseParty, except that empty text is nobody.
func (p *Party) UnmarshalText(text []byte) (err error) {
	if *p = (Party{}); len(text) > 0 {
		*p, err = ParseParty(string(text))
	}
	return err
}

func (p Party) append(b []byte) []byte {
	if b = entry.AppendBytes(b, p.Member); p.IsZero() {
		return b
	}
	return entry.AppendBytes(b, p.Customer)
}

// readParty reads a party or nobody.
func readParty(r *entry.Reader) (p Party) {
	if p.Member = readMember(r); p.IsZero() {
		return p
	}
	if p.Customer = r.Text(MaxCustomerLength); !r.IsOwn() {
		failOn(r, checkCustomer(p.Customer))
	}
	return p
}

// readMember reads a member's name, or "" for nobody.
func readMember(r *entry.Reader) string {
	name := r.Text(entry.MaxNameLength)
	if name != "" && !r.IsOwn() {
		failOn(r, entry.CheckName(name))
	}
	return name
}
