// What a recovery order keeps of the history before it.

import { equalBytes } from "@noble/curves/utils.js";
import { signersOf, type Certificate } from "./certificate.js";
import { Invalid } from "./invalid.js";
import { checkLineage, type Lineage } from "./lineage.js";
import type { NodeSet } from "./nodeset.js";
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
  for (const link of lineage.links) {
    const endedBy = pinned?.links[link.set.number - 1]?.installed;
    if (endedBy && !link.order) return { own: checkLineage(ledger, lineage, before(pinned, endedBy)), endedBy };
  }
  const own = checkLineage(ledger, lineage, pinned);
  const endedBy = own.links[certificate.set + (certificate.joint ? 1 : 0)]?.installed;
  return { own: endedBy ? before(own, endedBy) : own, endedBy };
}

/** Reports whether a certified checkpoint is part of an order's base. */
export const holds = ({ checkpoints }: Order, { size, root }: Tree): boolean =>
  size < checkpoints[0]!.size || checkpoints.some((each) => each.size === size && equalBytes(each.root, root));

/** Reports whether a receipt's good path passes through the edge of an order's base, which then holds its entry. */
export function leadsToEdge(
  {
    entry,
    position,
    path,
    certificate,
  }: { entry: Uint8Array; position: number; path: Uint8Array[]; certificate: Tree },
  order: Order,
): boolean {
  let first = 0;
  for (const root of order.edge) {
    const height = (order.position - first).toString(2).length - 1;
    const size = 2 ** height;
    if (position < first + size) {
      try {
        checkPath(entry, position - first, path.slice(0, height), { size, root });
        return first + size <= certificate.size;
      } catch (error) {
        if (error instanceof Invalid) return false;
        throw error;
      }
    }
    first += size;
  }
  return false;
}

/** Says why a certificate is void, and who signed it. */
export function voidMessage(order: Order, certificate: Certificate, sets: NodeSet[]): string {
  const signers = sets.flatMap((set) => signersOf(certificate, set)).filter(({ signed }) => signed);
  const names = new Set(signers.map(({ node, owner }) => `${node} of ${owner}`));
  const why = `the members recovered the ledger from its first ${order.position} entries, which lack it`;
  return `it is void: ${why}. Its checkpoint of ${certificate.size} entries was signed by ${[...names].join(", ")}`;
}
