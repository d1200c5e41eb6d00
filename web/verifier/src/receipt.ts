import { equalBytes } from "@noble/curves/utils.js";
import { base64 } from "@scure/base";
import { certificateShape, signersOf, type Signer } from "./certificate.js";
import { checkDocument, filesIn, wrapped } from "./document.js";
import { readEntry, type Entry, type Write } from "./entry.js";
import { checkFresh } from "./fresh.js";
import { demand, within } from "./invalid.js";
import { checkCertificate, lineageShape } from "./lineage.js";
import { checkOrder, orderShape } from "./order.js";
import { hasEnded } from "./payload.js";
import type { Opened } from "./sealing.js";
import { bytes, integer, list, object, oneOf, optional, read, type Shape } from "./shape.js";
import { judgeCertification, type Demand } from "./title.js";
import { checkConsistency, checkPath, type Tree } from "./tree.js";
import { branch, compareWithEdge, inUnlistedTail, standingUnder, voidMessage, type Standing } from "./void.js";

/** What to verify. All but the ledger id, the fingerprint and the demand are the bytes of files. */
export interface Inputs extends Demand {
  /** The trusted ledger id in hex, as {@link readGenesis} gives it. */
  ledger: string;
  receipt: Uint8Array;
  /** A file that must be the one to which the entry commits. */
  document?: Uint8Array;
  /** A pinned checkpoint: an anchor file, or any receipt that is trusted. */
  anchor?: Uint8Array;
  /** A consistency proof between the receipt and the anchor. */
  proof?: Uint8Array;
  /** The newest recovery order. It is believed only for its fingerprint, in hex, which must come from the members. */
  order?: { file: Uint8Array; fingerprint: string };
}

/** What a valid receipt proves: that the entry is committed at the position. It says nothing of later events. */
export interface Proved {
  position: number;
  entry: Entry;
  /** The number of entries that the nodes signed, and their Merkle root in base64. */
  size: number;
  root: string;
  /** The node set that signed, or both during a change of nodes. */
  sets: { number: number; signers: Signer[] }[];
  /** Whether the receipt holds the salt, without which no document can be compared. */
  hasSalt: boolean;
  /** Whether a document was given. If so, it matched. */
  documentMatched: boolean;
  /** Of a replacement, the new bill whose document was given. */
  matchedBill?: string;
  /** If a document was given, the number of files that it was recorded with, itself included. */
  matchedAmong?: number;
  /** What matched is the transport document inside the file. The rest of the file is not proved. */
  insideRequest: boolean;
  /**
   * Present if an anchor was given. `joined` means that both are shown to lie on one history.
   * Otherwise the receipt is the newer, and is known only to be signed by the anchor's set or a later one.
   */
  anchor?: { size: number; joined: boolean };
  /** A recovery has kept the entry, and not its checkpoint. The order proves that, so the anchor plays no part. */
  keptByOrder: boolean;
  /** There has been a recovery since the signers' time, so they cannot say what holds today. */
  endedByOrder: boolean;
  /** "cannot tell" if the order shows neither that its base holds the entry nor that it lacks it. */
  standing: Standing;
}

const receiptFormat = "tidewater receipt v1";
const path = list(bytes(32));
const certified = { certificate: certificateShape, lineage: lineageShape };

/** The fields of a receipt that a dossier has for each of its entries. */
export const inclusion = { position: integer, entry: bytes(), path, certificate: certificateShape };

const receiptShape = object({
  format: oneOf(receiptFormat),
  ...inclusion,
  lineage: lineageShape,
  salt: optional(bytes()),
});
const anchorShape = object({ format: oneOf("tidewater anchor v1"), ...certified });
const proofShape = object({ format: oneOf("tidewater consistency v1"), old: integer, new: integer, path });

const anchorOrReceiptShape: Shape<Omit<ReturnType<typeof anchorShape>, "format">> = (value, where) =>
  ((value as { format?: unknown } | null)?.format === receiptFormat ? receiptShape : anchorShape)(value, where);

/**
 * Returns what the receipt proves, or throws an {@link Invalid} that names the first rule to fail.
 * With a `bill`, it must be a certification that shows good title to that bill.
 */
export function verify(files: Inputs): Proved {
  if (files.proof && !files.anchor) throw new TypeError("a consistency proof is of use only with an anchor");
  const receipt = within("the receipt", () => read(files.receipt, receiptShape, "receipt"));
  const proved = receiptChecker(files)(receipt);
  const write = proved.entry.kind === "write" ? proved.entry : undefined;
  if (files.document && proved.hasSalt && write?.claim) {
    demand(
      !hasEnded(write.claim.state),
      "not-live",
      `the entry certifies that bill ${write.document} ${write.certified}`,
    );
  }
  const matched =
    files.document &&
    within("the document", () => checkDocument(files.document!, receipt.salt, commitmentsOf(write), write?.event));
  const asksForTitle = files.bill ?? files.ref ?? (write?.certified ? files.maxAge : undefined);
  const found = {
    ...proved,
    documentMatched: matched !== undefined,
    insideRequest: (matched?.part ?? "whole") !== "whole",
    matchedBill: matched && write?.issued?.[matched.index]!.id,
    matchedAmong: matched && filesIn(receipt.salt),
  };
  if (asksForTitle !== undefined) judgeCertification(found, files);
  else checkFresh(proved.entry, files);
  demand(matched?.part !== "wrapped", "wrapped", wrapped);
  return found;
}

const commitmentsOf = (write?: Write) =>
  write?.issued?.map(({ commitment }) => commitment) ?? (write?.commitment ? [write.commitment] : []);

type Receipt = Omit<ReturnType<typeof receiptShape>, "format" | "salt"> & { salt?: Uint8Array };

/** Reads what the caller trusts, and returns the check of a receipt against that. */
export function receiptChecker({
  ledger,
  ...files
}: Omit<Inputs, "receipt">): (receipt: Receipt, opened?: Opened) => Proved {
  const anchor =
    files.anchor && within("the anchor", () => read(files.anchor!, anchorOrReceiptShape, "anchor", "receipt"));
  const proof = files.proof && within("the consistency proof", () => read(files.proof!, proofShape, "consistency"));

  const { order } = files;
  let pinned =
    order &&
    within("the recovery order", () =>
      checkOrder(ledger, read(order.file, orderShape, "recovery order"), order.fingerprint),
    );
  if (anchor) {
    within("the anchor", () => {
      const { own, endedBy } = branch(ledger, anchor, pinned);
      const sets = checkCertificate(ledger, own, anchor.certificate);
      if (endedBy) {
        const need = "the recovery order had no room to say whether it is kept or void; get a newer anchor";
        demand(!inUnlistedTail(endedBy, anchor.certificate.size), "needs-receipt", need);
        demand(
          standingUnder(endedBy, anchor.certificate) !== "void",
          "void",
          voidMessage(endedBy, anchor.certificate, sets),
        );
      } else pinned = own;
    });
  }
  return (receipt, opened) => {
    const { certificate } = receipt;
    const { own, endedBy } = within("the receipt", () => branch(ledger, receipt, pinned));
    const sets = within("the receipt", () => {
      const sets = checkCertificate(ledger, own, certificate);
      checkPath(receipt.entry, receipt.position, receipt.path, certificate);
      return sets;
    });
    const entry = within("the entry", () => readEntry(receipt.entry, opened));
    let standing: Standing = "stands";
    let keptByOrder = false;
    if (endedBy) {
      const { leads, differs } = compareWithEdge(receipt, endedBy);
      const dated = "time" in entry ? entry.time : 0;
      const isSettled = leads || differs || dated > endedBy.time || !inUnlistedTail(endedBy, certificate.size);
      const need = `the recovery order had no room to say whether it is kept or void; ask a member for a new receipt of position ${receipt.position}`;
      within("the receipt", () => demand(isSettled, "needs-receipt", need));
      const checkpoint = differs ? "void" : standingUnder(endedBy, certificate, dated);
      if (leads) keptByOrder = checkpoint === "void" || inUnlistedTail(endedBy, certificate.size);
      else standing = checkpoint;
      within("the receipt", () => demand(standing !== "void", "void", voidMessage(endedBy, certificate, sets)));
    }
    const anchored = anchor && !keptByOrder ? compareWithAnchor(certificate, anchor.certificate, proof) : undefined;
    if (!endedBy) pinned = own; // so that the next receipt's links need no second check

    return {
      position: receipt.position,
      entry,
      size: certificate.size,
      root: base64.encode(certificate.root),
      sets: sets.map((set) => ({ number: set.number, signers: signersOf(certificate, set) })),
      hasSalt:
        receipt.salt?.length === 32 ||
        (entry.kind === "write" && entry.event === "credit present" && filesIn(receipt.salt) > 1),
      documentMatched: false,
      insideRequest: false,
      anchor: anchored,
      keptByOrder,
      endedByOrder: endedBy !== undefined,
      standing,
    };
  };
}

function compareWithAnchor(tree: Tree, anchor: Tree, proof?: ReturnType<typeof proofShape>): Proved["anchor"] {
  if (tree.size === anchor.size) {
    const message = `the receipt and the anchor have different roots for ${tree.size} entries, which is proof of a fork`;
    demand(equalBytes(tree.root, anchor.root), "fork", message);
  } else if (proof) {
    within("the consistency proof", () => {
      const [older, newer] = tree.size < anchor.size ? [tree, anchor] : [anchor, tree];
      const message = `it joins sizes ${proof.old} and ${proof.new}, and not ${older.size} and ${newer.size}`;
      demand(proof.old === older.size && proof.new === newer.size, "path", message);
      checkConsistency(older, newer, proof.path);
    });
  } else {
    const message = "the receipt is older than the anchor; add the proof that `tidewater consistency` gives";
    demand(tree.size > anchor.size, "needs-proof", message);
    return { size: anchor.size, joined: false };
  }
  return { size: anchor.size, joined: true };
}
