import { concatBytes, equalBytes } from "@noble/curves/utils.js";
import { certificateShape, checkSignatures, type Certificate } from "./certificate.js";
import { demand, within } from "./invalid.js";
import { checkSet, encodeSet, ledgerId, nodeSetShape, type NodeSet } from "./nodeset.js";
import type { Order } from "./order.js";
import { bytes, integer, list, object, optional } from "./shape.js";
import { checkPath } from "./tree.js";

/** The chain of node sets from the genesis. In a whole one, `links[n]` leads from set n to set n + 1. */
export interface Lineage {
  genesis: Uint8Array;
  first: NodeSet;
  /** How many of the first links are left out, for an anchor to supply. */
  omitted?: number;
  links: Link[];
}

/** One change of node set: a certified transition, or a recovery order. */
export interface Link {
  position: number;
  set: NodeSet;
  path: Uint8Array[];
  certificate?: Certificate;
  /** The fingerprint of a recovery order, in place of the path and the certificate. It proves nothing. */
  order?: Uint8Array;
  /** That order, once the user's own copy has been checked. No file can set it. */
  installed?: Order;
}

/** Reports whether two links put the same set in charge at the same position. */
export const agree = (a: Pick<Link, "position" | "set">, b: Link): boolean =>
  a.position === b.position && equalBytes(encodeSet(a.set), encodeSet(b.set));

/** Reports whether a link names the order with that fingerprint, and has no other proof. */
export const namesOrder = (link: Link, fingerprint: Uint8Array): boolean =>
  !!link.order && equalBytes(link.order, fingerprint) && !link.certificate && link.path.length === 0;

/** A lineage in JSON. */
export const lineageShape = object<Lineage>({
  genesis: bytes(32),
  first: nodeSetShape,
  omitted: optional(integer),
  links: list(
    object({
      position: integer,
      set: nodeSetShape,
      path: list(bytes(32)),
      certificate: optional(certificateShape),
      order: optional(bytes(32)),
    }),
  ),
});

/**
 * Checks that the lineage starts at the trusted ledger id, that each set was certified by the one before,
 * and that it agrees with an anchor's lineage, which has been checked. Returns the longer of the two, whole.
 */
export function checkLineage(ledger: string, lineage: Lineage, pinned?: Lineage): Lineage {
  const claimed = ledgerId(lineage.genesis, lineage.first);
  demand(claimed === ledger, "other-ledger", `it belongs to the ledger ${claimed}, and not to ${ledger}`);
  checkSet(lineage.first, 0);

  const omitted = lineage.omitted ?? 0;
  const supplied = pinned?.links.slice(0, omitted) ?? [];
  const need = `its lineage omits the first changes of node set, so it needs an anchor from the time of set ${omitted} or later`;
  demand(supplied.length === omitted, "needs-anchor", need);
  let previous = supplied.at(-1) ?? { position: 0, set: lineage.first };
  const links = [...supplied];
  for (let link of lineage.links) {
    const { position, set, path, certificate } = link;
    const known = pinned?.links[previous.set.number];
    within(`the change to node set ${previous.set.number + 1}`, () => {
      checkSet(set, previous.set.number + 1);
      // If it names another order, either may have replaced the other.
      if (known?.installed && (!link.order || equalBytes(link.order, known.order!))) {
        const message = `its lineage passes over the recovery order at position ${known.position}, so it is void`;
        demand(namesOrder(link, known.order!) && agree(known, link), "void", message);
        link = known;
      }
      if (link.order) {
        const advice = "ask a member that you trust, and not the sender, for the order and its fingerprint";
        demand(link.installed, "needs-order", `it rests on a recovery order at position ${position}; ${advice}`);
        demand(position > previous.position, "out-of-range", `it is not after position ${previous.position}`);
        return;
      }
      if (known === link) return; // this very object has passed, for another receipt of its dossier
      const isJoint = certificate?.joint && certificate.set === previous.set.number;
      demand(isJoint, "lineage", "its certificate does not name both the old set and the new");
      demand(position > previous.position, "out-of-range", `it is not after position ${previous.position}`);
      checkSignatures(ledger, certificate, [previous.set, set]);
      checkPath(concatBytes(Uint8Array.of(4, 1), encodeSet(set)), position, path, certificate);
    });
    demand(
      agree(known ?? link, link),
      "fork",
      `it and the anchor disagree about node set ${set.number}, which is proof of a fork`,
    );
    links.push((previous = link));
  }
  return pinned && pinned.links.length > links.length
    ? pinned
    : { genesis: lineage.genesis, first: lineage.first, links };
}

/** Checks a certificate under a lineage that has been checked, and returns the one or two sets that signed. */
export function checkCertificate(ledger: string, lineage: Lineage, certificate: Certificate): NodeSet[] {
  const { size, set, joint } = certificate;
  const newest = joint ? set + 1 : set;
  demand(newest <= lineage.links.length, "unknown-set", `the lineage does not reach node set ${newest}`);

  const [began, ended] = [lineage.links[newest - 1]?.position, lineage.links[newest]?.position];
  const claim = `node set ${newest} signed ${size} entries`;
  demand(began === undefined || size > began, "out-of-range", `${claim}, but it began only at position ${began}`);
  demand(ended === undefined || size <= ended, "out-of-range", `${claim}, but it was replaced at position ${ended}`);

  const sets = [lineage.first, ...lineage.links.map((link) => link.set)].slice(set, newest + 1);
  checkSignatures(ledger, certificate, sets);
  return sets;
}
