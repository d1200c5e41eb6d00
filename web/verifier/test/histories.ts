// Seeded histories with changes of nodes. Their nodes sign whatever they are shown, so flaws lie behind good signatures.

import { ed25519 } from "@noble/curves/ed25519.js";
import { concatBytes } from "@noble/curves/utils.js";
import { base64 } from "@scure/base";
import { checkpointText } from "../src/certificate.js";
import type { Inputs } from "../src/index.js";
import { encodeSet, ledgerId, type NodeSet } from "../src/nodeset.js";
import { pathOf, proofOf, rootOf } from "./rfc6962.js";
import { pick, type Random } from "./support.js";

const nodes = [1, 2, 3, 4].map((number) => {
  const seed = new Uint8Array(32).fill(number);
  return { seed, voter: { name: `n${number}`, owner: "bank1", key: ed25519.getPublicKey(seed) } };
});
const genesis = new Uint8Array(32);
const length = 12;

const file = (value: object) =>
  Buffer.from(JSON.stringify(value, (_, each) => (each instanceof Uint8Array ? base64.encode(each) : each)));

/** Draws a receipt, often with an anchor from the same history or a rival one, and a proof between them. */
export function drawHistory(random: Random): Inputs {
  const mostly = <T>(usual: T, ...odd: T[]) => (random(30) > 0 ? usual : pick(random, odd));

  function drawSet(number: number): NodeSet {
    const start = random(nodes.length);
    const voters = nodes.slice(start, start + 1 + random(2)).map(({ voter }) => voter);
    const rekeyed = voters.map((voter) => ({ ...voter, key: nodes[0]!.voter.key }));
    const many = Array.from({ length: 65 }, () => voters[0]!);
    return { number: mostly(number, number + 1, 0), voters: mostly(voters, [], voters.toReversed(), rekeyed, many) };
  }
  const first = drawSet(0);
  const ledger = ledgerId(genesis, first);

  function tell() {
    const entries: Uint8Array[] = Array.from({ length }, (_, position) => Uint8Array.of(9, mostly(0, 1), position));
    const changes = [1, 2].slice(0, random(3)).map((number) => {
      const [position, set] = [mostly(4 * number - random(2), 0, 4), drawSet(number)];
      entries[position] = concatBytes(Uint8Array.of(4, 1), encodeSet(set));
      return { position, set };
    });
    const sets = [first, ...changes.map(({ set }) => set)];

    function certify(size: number, set: number, joint: boolean) {
      const checkpoint = { size, root: rootOf(entries.slice(0, size)), set, joint };
      const named = sets.slice(set, set + (joint ? 2 : 1)).flatMap(({ voters }) => voters.map(({ name }) => name));
      const signers = nodes
        .filter(({ voter }) => named.includes(voter.name) === mostly(true, true, false))
        .map(({ seed, voter }) => ({
          node: voter.name,
          signature: ed25519.sign(checkpointText(ledger, checkpoint), seed),
        }));
      return { ...checkpoint, signers };
    }
    const links = changes.map(({ position, set }, from) => {
      const size = mostly(position + 2, position, position + 1);
      const certificate = certify(size, mostly(from, from + 1), mostly(true, false));
      return { position, set, path: pathOf(entries.slice(0, size), position), certificate };
    });
    function certified() {
      const size = mostly(1 + random(length), 0);
      const newest = mostly(changes.filter(({ position }) => position < size).length, 0, 1, 2);
      const joint = newest > 0 && random(3) === 0;
      const omitted = random(6) === 0 ? 1 + random(2) : 0;
      const kept = links.slice(mostly(omitted, 0, 1), pick(random, [newest, 2, mostly(2, 0)]));
      const lineage = { genesis, first, omitted, links: kept };
      return { certificate: certify(size, joint ? newest - 1 : newest, joint), lineage };
    }
    return { entries, certified };
  }

  const history = tell();
  const signed = history.certified();
  const { size } = signed.certificate;
  const position = random(size || 1);
  const path = pathOf(history.entries.slice(0, size), position);
  const receipt = file({ format: "tidewater receipt v1", position, entry: history.entries[position], path, ...signed });
  if (random(3) === 0) return { ledger: mostly(ledger, "0".repeat(64)), receipt };

  const pinned = (random(4) > 0 ? history : tell()).certified();
  const [old, later] = [Math.min(size, pinned.certificate.size), Math.max(size, pinned.certificate.size)];
  const proof = {
    format: "tidewater consistency v1",
    old,
    new: later,
    path: proofOf(history.entries.slice(0, later), old),
  };
  const anchor = file({ format: "tidewater anchor v1", ...pinned });
  return { ledger, receipt, anchor, proof: random(3) > 0 ? file(mostly<object>(proof, {})) : undefined };
}
