// What a recovery order keeps of the history before it.

import { equalBytes } from "@noble/curves/utils.js";
import { signersOf, type Certificate } from "./certificate.js";
import { demand, Invalid } from "./invalid.js";
import { checkLineage, type Lineage } from "./lineage.js";
import { encodeSet, type NodeSet } from "./nodeset.js";
import type { Order } from "./order.js";
import { checkPath, type Tree } from "./tree.js";

/**
 * Checks the lineage of a receipt or an anchor against a pinned one. Returns the lineage under which its certificate
 * was made, and the order that has ended the certificate's sets, if one has. That lineage stops short of the order.
 */
export function branch(
  ledger: string,
  { lineage, certificate }: { lineage: Lineage; certificate: Certificate },
  pinned?: Lineage,
): { own: Lineage; endedBy?: Order } {
  const before = (whole: Lineage, order: Order) => ({ ...whole, links: whole.links.slice(0, order.set.number - 1) });
  const check = (against?: Lineage) => {
    try {
      return checkLineage(ledger, lineage, against);
    } catch (error) {
      if (pinned && error instanceof Invalid && error.reason === "needs-order") checkNotReplaced(lineage, pinned);
      throw error;
    }
  };
  for (const link of lineage.links) {
    const endedBy = pinned?.links[link.set.number - 1]?.installed;
    if (endedBy && !link.order) return { own: check(before(pinned, endedBy)), endedBy };
  }
  const own = check(pinned);
  const endedBy = own.links
    .slice(certificate.set + (certificate.joint ? 1 : 0))
    .find((link) => link.installed)?.installed;
  return { own: endedBy ? before(own, endedBy) : own, endedBy };
}

/** Lineages do not show which of two orders is the later, but the later lists the earlier one's nodes as ended. */
function checkNotReplaced(lineage: Lineage, pinned: Lineage): void {
  const ended = pinned.links.flatMap((link) => link.installed?.ended ?? []);
  for (const { order, set, position } of lineage.links) {
    const isIt = (other: NodeSet) => equalBytes(encodeSet(other), encodeSet(set));
    const isReplaced = order && ended.some(isIt) && !pinned.links.some((link) => isIt(link.set));
    const why = `it rests on the recovery order at position ${position}, which the members have replaced`;
    demand(!isReplaced, "void", `it is void: ${why}`);
  }
}

/** Whether something is of the present history. A recovery gives positions out anew, so a size alone never tells. */
export type Standing = "stands" | "void" | "cannot tell";

/** What the order that has ended a checkpoint's era shows of it. `dated` is the time of any entry under it. */
export function standingUnder(order: Order, { size, root }: Tree, dated = 0): Standing {
  const [certified, second] = order.checkpoints;
  const mark = second?.root.every((byte) => byte === 0) ? second : undefined;
  const listed = order.checkpoints.filter((each) => each !== mark);
  if (listed.some((each) => each.size === size && equalBytes(each.root, root))) return "stands";
  if (dated > order.time) return "void";
  if (inUnlistedTail(order, size)) return "cannot tell";
  return size === certified!.size || size > (mark ?? certified!).size ? "void" : "cannot tell";
}

/** Whether a size lies within an order's base, and past the last checkpoint for which the order had room. */
export function inUnlistedTail(order: Order, size: number): boolean {
  return order.checkpoints.at(-1)!.size < size && size <= order.position;
}

/**
 * Compares a receipt's good path with the edge of an order's base. If it `leads` to the edge, the base holds the entry.
 * If it `differs`, the receipt's tree is no part of the base.
 */
export function compareWithEdge(
  {
    entry,
    position,
    path,
    certificate,
  }: { entry: Uint8Array; position: number; path: Uint8Array[]; certificate: Tree },
  order: Order,
): { leads: boolean; differs: boolean } {
  let first = 0;
  let differs = false;
  for (const [i, root] of order.edge.entries()) {
    const height = (order.position - first).toString(2).length - 1;
    const size = 2 ** height;
    if (position < first + size) {
      if (first + size > certificate.size) return { leads: false, differs };
      try {
        checkPath(entry, position - first, path.slice(0, height), { size, root });
        return { leads: true, differs };
      } catch (error) {
        if (error instanceof Invalid) break;
        throw error;
      }
    }
    differs ||= certificate.size <= order.position && !equalBytes(path.at(-1 - i)!, root);
    first += size;
  }
  return { leads: false, differs: true };
}

/** Says why a certificate is void, and who signed it. */
export function voidMessage(order: Order, certificate: Certificate, sets: NodeSet[]): string {
  const signers = sets.flatMap((set) => signersOf(certificate, set)).filter(({ signed }) => signed);
  const names = new Set(signers.map(({ node, owner }) => `${node} of ${owner}`));
  const why = `the members recovered the ledger from its first ${order.position} entries, which lack it`;
  return `it is void: ${why}. Its checkpoint of ${certificate.size} entries was signed by ${[...names].join(", ")}`;
}
