package sealing

import (
	"slices"

	"tidewater.example/tidewater/trade"
)

// OtherForms returns a write that issues sealed ids as it would be under each of its issuer's other seeds, and before each recovery.
// view has the new documents.
func (k *Keyring) OtherForms(e trade.Event, view View) (forms []trade.Event) {
	for s, recoveries := range k.origins(trade.Issuer(e.Document)) {
		form, differs := e, false
		move := func(name Name, label *trade.Label, customers ...*string) {
			from := view.find(name)
			if from == nil || label.IsZero() {
				return
			}
			to := newDocument(name.Kind, name.ID, k.documentKey(s, recoveries, name.Kind, name.ID))
			plain, _ := from.decrypt("label", label.Box[1:])
			label.Box, differs = append([]byte{format}, to.encrypt("label", plain)...), differs || to.Key != from.Key
			for _, token := range customers {
				if text, err := from.Show(Customer, *token); err == nil {
					*token, _ = to.Hide(Customer, text) // Show has checked it
				}
			}
		}
		move(Name{trade.KindOf(e.Op), e.Document}, &form.Label, &form.Holder.Customer, &form.Endorsee.Customer, &form.Beneficiary.Customer)
		form.Issued = slices.Clone(e.Issued)
		for i := range form.Issued {
			b := &form.Issued[i]
			b.Payees = slices.Clone(b.Payees)
			customers := []*string{&b.Holder.Customer, &b.Endorsee.Customer}
			for j := range b.Payees {
				customers = append(customers, &b.Payees[j])
			}
			move(Name{trade.KindBill, b.ID}, &b.Label, customers...)
		}
		if differs {
			forms = append(forms, form)
		}
	}
	return forms
}
