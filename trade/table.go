package trade

import (
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
)

// table defines every event. A new one takes a number in ops.go, a row here, and its rule.
// If its input is not OwnInput, its command, route and form follow from the row.
func table() map[entry.Op]definition {
	const ofBill, ofCredit = thoseNamed | thoseOfBills, thoseNamed | thoseOfCredit
	return map[entry.Op]definition{
		OpIssueBill: {
			kind: KindBill, name: "issue", since: everyVersion, rule: onBill((*step).issueBill), approval: ownName, parties: ofBill,
			fields: hasCommitment | hasStraight | hasHolder | hasEndorsee | mayAddLabel, traits: onVersion | creates | finishes | byIssuer | byCarrier,
			description: "issue {subject} to {holder}: {title}",
			help:        "Issue a bill of lading, as its carrier", operation: "issueBill", input: OwnInput,
		},
		OpTransfer: {
			kind: KindBill, name: "transfer", since: everyVersion, rule: inHand((*step).transfer), approval: ownName, parties: ofBill,
			fields: hasHolder, traits: onVersion | afterLeaving,
			description: "transfer {subject} to {holder}",
			help:        "Give a bill that you hold to a new holder", operation: "transferBill", input: OwnInput,
		},
		OpEndorse: {
			kind: KindBill, name: "endorse", since: everyVersion, rule: inHand((*step).endorse), approval: transferIfMoved | coveredByTransfers, parties: ofBill,
			fields: mayHaveHolder | hasEndorsee | hasNamed, traits: onVersion | afterLeaving,
			description: "endorse {subject} {endorsement}{transfer}",
			help:        "Pass on the title to a to-order bill that you hold", operation: "endorseBill", input: OwnInput,
		},
		OpPledge: {
			kind: KindBill, name: "pledge", since: everyVersion, rule: inHand((*step).pledge), approval: ownName, parties: ofBill,
			traits:      onVersion | byBank,
			description: "pledge {subject}",
			help:        "Take a bill that your bank holds as security", operation: "pledgeBill", input: NoInput,
		},
		OpRelease: {
			kind: KindBill, name: "release", since: everyVersion, rule: inHand((*step).release), approval: transferIfMoved, parties: ofBill,
			fields: mayHaveHolder, traits: onVersion | afterLeaving | byBank,
			description: "release {subject}{transfer}",
			help:        "End your pledge of a bill", operation: "releaseBill", input: OwnInput,
		},
		OpSurrender: {
			kind: KindBill, name: "surrender", since: everyVersion, rule: inHand((*step).surrender), approval: coveredByTransfers, parties: ofBill,
			fields: hasPurpose, traits: onVersion | afterLeaving,
			description: "surrender {subject} for {purpose}",
			help:        "Hand a bill back to its carrier", operation: "surrenderBill", input: OwnInput,
		},
		// It has a name of its own, so that no carrier's program takes it for a surrender for delivery.
		OpSurrenderForPaper: {
			kind: KindBill, name: "surrender-for-paper", since: from(governance.Offers), rule: inHand((*step).surrender), approval: asSurrender | coveredByTransfers, parties: ofBill,
			traits:      onVersion | afterLeaving,
			description: "surrender {subject} for a switch to paper",
			help:        "Hand a bill back to its carrier, for a paper bill to take its place", operation: "surrenderForPaper", input: NoInput,
		},
		OpAcceptSurrender: {
			kind: KindBill, name: "accept", since: everyVersion, rule: onBill((*step).acceptSurrender), approval: ownName, parties: ofBill,
			fields: hasSurrenderer | mayAddOutcome, traits: onVersion | afterLeaving | byIssuer,
			description: "accept the surrender of {subject} by {surrenderer}{outcome}",
			help:        "Accept the surrender of your bill, which makes it accomplished, void or on-paper", operation: "acceptSurrender", input: OwnInput,
		},
		OpRejectSurrender: {
			kind: KindBill, name: "reject", since: everyVersion, rule: onBill((*step).rejectSurrender), approval: ownName, parties: ofBill,
			fields: hasSurrenderer, traits: onVersion | afterLeaving | byIssuer,
			description: "reject the surrender of {subject} by {surrenderer}",
			help:        "Reject the surrender of your bill, which makes it active again", operation: "rejectSurrender", input: NoInput,
		},
		OpReplace: {
			kind: KindBill, name: "replace", since: from(governance.Replacement), rule: rule{apply: (*step).applyReplacement, bill: (*step).replace}, approval: asIssueAndAccept, parties: thoseNamed,
			fields: hasBills | hasIssued, traits: onVersion | byIssuer | byCarrier,
			description: "replace {replacement}",
			help:        "Split, merge or switch your bills that are surrendered for amendment: end them, and issue new numbers in one write", operation: "replaceBills", input: OwnInput,
		},
		OpReturn: {
			kind: KindBill, name: "return", since: from(governance.Returns), rule: inHand((*step).handBack), approval: asTransfer, parties: ofBill,
			fields: mayHaveHolder | hasEndorsee | hasNamed, traits: onVersion | afterLeaving | mayNameLeaver,
			description: "return {subject} to {restored}",
			help:        "Hand back a bill that you have just been given or issued, and did not ask for", operation: "returnBill", input: NoInput,
		},
		OpNoteBill: {
			kind: KindBill, name: "note", since: everyVersion, rule: onBill((*step).noteBill), approval: ownName, parties: ofBill,
			fields: hasCommitment, traits: onRef,
			description: "add a note to {subject}",
			help:        "Anchor a document, such as cover or a claim, in a bill's history", operation: "noteBill", input: FileInput,
		},
		OpCertify: {
			kind: KindBill, name: "certify", since: from(governance.StrictTrade), rule: onBill((*step).certify), approval: ownName, parties: thoseNamed,
			fields: hasClaim, traits: onRef | changesNothing | filledFromBills,
			description: "certify that {claim}",
			help:        "Get a receipt that proves, offline, who holds a bill now, or that it has not been issued", operation: "certifyBill", input: OwnInput,
		},

		OpOffer: {
			kind: KindBill, name: "offer", since: from(governance.Offers), rule: inHand((*step).offer), approval: asTransfer | endorseIfTitlePasses, parties: ofBill,
			fields: hasOffer, traits: onVersion | afterLeaving,
			description: "offer {subject} {offer}",
			help:        "Lock a bill that you hold, for another party to take", operation: "offerBill", input: OwnInput,
		},
		OpTake: {
			kind: KindBill, name: "take", since: from(governance.Offers), rule: onOffer((*step).take), approval: ownName, parties: ofBill,
			fields: mayHaveHolder, traits: onVersion | finishes,
			description: "take {taken}",
			help:        "Take a bill that is offered to you; against payment, this binds you until the offer lapses", operation: "takeBill", input: OwnInput,
		},
		OpDecline: {
			kind: KindBill, name: "decline", since: from(governance.Offers), rule: onOffer((*step).endOffer), approval: ownName, parties: ofBill,
			traits:      onVersion | afterLeaving,
			description: "decline the offer of {subject}",
			help:        "Turn down a bill that is offered to you", operation: "declineOffer", input: NoInput,
		},
		OpRetract: {
			kind: KindBill, name: "retract", since: from(governance.Offers), rule: onOffer((*step).endOffer), approval: ownName, parties: ofBill,
			traits:      onVersion | afterLeaving,
			description: "retract the offer of {subject}",
			help:        "Take back your offer of a bill, unless it is against payment", operation: "retractOffer", input: NoInput,
		},
		// A buyer that has left since it took the offer still gets what it has paid for.
		OpPaid: {
			kind: KindBill, name: "paid", since: from(governance.Offers), rule: onOffer((*step).paid), approval: asTransfer, parties: ofBill,
			fields: hasHolder, traits: onVersion | afterLeaving | mayNameLeaver,
			description: "say that {subject} has been paid for, so that it passes to {holder}",
			help:        "Say that you have been paid, which gives the bill to the party that has taken your offer", operation: "billPaid", input: NoInput,
		},
		OpUnwind: {
			kind: KindBill, name: "unwind", since: from(governance.Offers), rule: onOffer((*step).unwind), approval: ownName, parties: ofBill,
			traits:      onVersion | afterLeaving,
			description: "agree to unwind the offer of {subject}, which ends once both sides have",
			help:        "Agree to end an offer against payment that has been taken; both sides must", operation: "unwindOffer", input: NoInput,
		},

		OpIssueCredit: {
			kind: KindCredit, name: "issue", since: everyVersion, rule: onCredit((*step).issueCredit), approval: ownName, parties: ofCredit,
			fields: hasCommitment | hasParties | hasLimits | mayAddLabel, traits: onVersion | creates | byIssuer | byBank,
			description: "issue {subject} in favour of {beneficiary}, with {limits}{banks}",
			help:        "Open a letter of credit, as its issuing bank", operation: "issueCredit", input: OwnInput,
		},
		OpAdvise: {
			kind: KindCredit, name: "advise", since: everyVersion, rule: onCredit((*step).advise), approval: ownName, parties: ofCredit,
			traits:      onVersion | byBank,
			description: "advise {subject}",
			help:        "Record that your bank has advised a credit", operation: "adviseCredit", input: NoInput,
		},
		OpConfirm: {
			kind: KindCredit, name: "confirm", since: everyVersion, rule: onCredit((*step).confirm), approval: ownName, parties: ofCredit,
			traits:      onVersion | byBank,
			description: "confirm {subject}",
			help:        "Add your bank's undertaking to a credit", operation: "confirmCredit", input: NoInput,
		},
		OpAmend: {
			kind: KindCredit, name: "amend", since: everyVersion, rule: onCredit((*step).amend), approval: ownName, parties: ofCredit,
			fields: hasCommitment | hasLimits, traits: onVersion | byIssuer,
			description: "propose to amend {subject}, with {limits}",
			help:        "Propose new terms for your credit; the old ones bind until it is accepted", operation: "amendCredit", input: OwnInput,
		},
		OpCancel: {
			kind: KindCredit, name: "cancel", since: everyVersion, rule: onCredit((*step).cancelCredit), approval: ownName, parties: ofCredit,
			traits:      onVersion | afterLeaving | byIssuer,
			description: "propose to cancel {subject}",
			help:        "Propose to cancel your credit", operation: "cancelCredit", input: NoInput,
		},
		OpAcceptAmendment: {
			kind: KindCredit, name: "accept", since: everyVersion, rule: onCredit((*step).answer), approval: ownName, parties: ofCredit,
			traits:      onVersion | afterLeaving,
			description: "accept the pending amendment or cancellation of {subject}",
			help:        "Agree to the pending amendment or cancellation", operation: "acceptAmendment", input: NoInput,
		},
		OpRejectAmendment: {
			kind: KindCredit, name: "reject", since: everyVersion, rule: onCredit((*step).answer), approval: ownName, parties: ofCredit,
			traits:      onVersion | afterLeaving,
			description: "reject the pending amendment or cancellation of {subject}",
			help:        "Reject the pending amendment or cancellation", operation: "rejectAmendment", input: NoInput,
		},
		OpClose: {
			kind: KindCredit, name: "close", since: everyVersion, rule: onCredit((*step).closeCredit), approval: ownName, parties: ofCredit,
			traits:      onVersion | afterLeaving | byIssuer,
			description: "close {subject}",
			help:        "Close your credit, once it has expired and has no open drawing", operation: "closeCredit", input: NoInput,
		},
		OpNoteCredit: {
			kind: KindCredit, name: "note", since: everyVersion, rule: onCredit((*step).noteCredit), approval: ownName, parties: ofCredit,
			fields: hasCommitment, traits: onRef | inAnyState,
			description: "add a note to {subject}",
			help:        "Anchor a document, such as cover or a claim, in a credit's history", operation: "noteCredit", input: FileInput,
		},

		OpPresent: {
			kind: KindCredit, name: "present", since: everyVersion, rule: onDrawing((*step).present, (*step).lock), approval: asTransferIfBills, parties: ofCredit | ofBill,
			fields: mayHaveCommitment | hasDrawing | hasShare | hasBills, traits: onRef | finishes | filledFromBills,
			description: "present {subject} for {share}{bills}",
			help:        "Draw on a credit, which locks the bills that you present", operation: "presentDrawing", input: OwnInput,
		},
		OpHonour: {
			kind: KindCredit, name: "honour", since: everyVersion, rule: onDrawing((*step).honour, (*step).takeUp), approval: ownName, parties: ofCredit | ofBill,
			fields: hasDrawing | hasBills | mayAddPayees, traits: onRef | finishes | byBank,
			description: "honour {subject}{bills}",
			help:        "Take up a drawing, or waive its discrepancies, and become the holder of its bills", operation: "honourDrawing", input: OwnInput,
		},
		OpRefuse: {
			kind: KindCredit, name: "refuse", since: everyVersion, rule: onDrawing((*step).refuseDrawing, nil), approval: ownName, parties: ofCredit,
			fields: mayHaveCommitment | hasDrawing, traits: onRef | afterLeaving | byBank,
			description: "refuse {subject}",
			help:        "Refuse a drawing as discrepant; it can still be honoured or withdrawn", operation: "refuseDrawing", input: NoticeInput,
		},
		OpWithdraw: {
			kind: KindCredit, name: "withdraw", since: everyVersion, rule: onDrawing((*step).withdraw, (*step).unlock), approval: ownName, parties: ofCredit | ofBill,
			fields: hasDrawing | hasBills, traits: onRef | afterLeaving,
			description: "withdraw {subject}{bills}",
			help:        "Take back your drawing, or as the issuer return a refused one, which unlocks its bills", operation: "withdrawDrawing", input: NoInput,
		},
		OpSettle: {
			kind: KindCredit, name: "settle", since: everyVersion, rule: onDrawing((*step).settle, nil), approval: ownName, parties: ofCredit,
			fields: hasDrawing, traits: onRef | afterLeaving | byBank | followsHonour,
			description: "settle {subject}",
			help:        "Record that you have paid a drawing that you honoured", operation: "settleDrawing", input: NoInput,
		},
		OpReimburse: {
			kind: KindCredit, name: "reimburse", since: from(governance.StrictTrade), rule: onDrawing((*step).reimburse, (*step).forward), approval: ownName, parties: ofCredit | ofBill,
			fields: hasDrawing | mayAddBills, traits: onRef | afterLeaving | byBank | followsHonour | filledFromBills,
			description: "reimburse {subject}{bills}",
			help:        "Record that you repay the bank that honoured a drawing, and become the holder of its bills", operation: "reimburseDrawing", input: OwnInput,
		},
		OpKeep: {
			kind: KindCredit, name: "keep", since: from(governance.Reimbursement), rule: onDrawing((*step).keep, (*step).unlock), approval: ownName, parties: ofCredit | ofBill,
			fields: hasDrawing | hasBills, traits: onRef | afterLeaving | byBank | followsHonour | filledFromBills,
			description: "keep and unlock the bills of {subject}{bills}",
			help:        "Unlock the bills that you have paid for, once the issuer has disputed or been silent for 14 days", operation: "keepBills", input: NoInput,
		},
		OpDispute: {
			kind: KindCredit, name: "dispute", since: from(governance.StrictTrade), rule: onDrawing((*step).dispute, nil), approval: ownName, parties: ofCredit,
			fields: mayHaveCommitment | hasDrawing, traits: onRef | afterLeaving | byBank | followsHonour,
			description: "dispute {subject}",
			help:        "Object to a drawing that another bank has honoured under your credit", operation: "disputeDrawing", input: NoticeInput,
		},

		OpPutRecord: {
			kind: KindRecord, name: "put", since: everyVersion, rule: rule{apply: (*step).applyToRecord}, approval: ownName, parties: onlyAuthor,
			fields: hasValue, traits: onVersion | onRef | creates,
			description: "put {record}",
			help:        "Set a record of up to 64,000 bytes, which every member can read", operation: "putRecord", input: OwnInput,
		},

		OpFileInstruction: {
			kind: KindInstruction, name: "file", since: from(governance.DualControl), rule: onInstruction((*step).fileInstruction), approval: ownName, parties: onlyAuthor,
			fields: hasFiled, traits: onVersion | creates | afterLeaving | byIssuer,
			description: "file {subject}, which does nothing until a second key approves it: {filed}",
			help:        "File an instruction again, after it was cancelled or its key was revoked", operation: "renewInstruction", input: NoInput,
		},
		OpCancelInstruction: {
			kind: KindInstruction, name: "cancel", since: from(governance.DualControl), rule: onInstruction((*step).cancelInstruction), approval: ownName, parties: onlyAuthor,
			traits:      onVersion | afterLeaving | byIssuer,
			description: "cancel {subject}",
			help:        "End an instruction, so that nobody can approve it", operation: "cancelInstruction", input: NoInput,
		},
		// No entry has this op, so checkAddress refuses it before its rule would run.
		OpApprove: {
			kind: KindInstruction, name: "approve", since: from(governance.DualControl), rule: onInstruction(nil), approval: ownName, parties: onlyAuthor,
			traits:      onVersion,
			description: "approve {subject}",
			help:        "Save the write that another key has filed", operation: "approveInstruction", input: OwnInput,
		},
	}
}
