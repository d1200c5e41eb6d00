// ECVRF-EDWARDS25519-SHA512-ELL2 of RFC 9381, on the library's curve and its hash to that curve.

import { ed25519, ed25519_hasher } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, concatBytes, equalBytes } from "@noble/curves/utils.js";
import { sha512 } from "@noble/hashes/sha2.js";
import { decodeKey, decodePoint } from "./signature.js";

const { Point } = ed25519;
const suite = 4;
const DST = "ECVRF_edwards25519_XMD:SHA-512_ELL2_NU_\x04";

export const proofBytes = 80;

const hash = (purpose: number, ...points: (typeof Point.BASE)[]) =>
  sha512(concatBytes(Uint8Array.of(suite, purpose), ...points.map((point) => point.toBytes()), Uint8Array.of(0)));

/** Returns the output of a valid proof. It refuses a key of small order, under which one input could have several outputs. */
export function provedOutput(key: Uint8Array, input: Uint8Array, proof: Uint8Array): Uint8Array | undefined {
  const [prover, gamma, challenge] = [decodeKey(key), decodePoint(proof.subarray(0, 32)), proof.subarray(32, 48)];
  const [c, s] = [bytesToNumberLE(challenge), bytesToNumberLE(proof.subarray(48))];
  if (!prover || !gamma || proof.length !== proofBytes || s >= Point.Fn.ORDER) return undefined;

  const h = ed25519_hasher.encodeToCurve(concatBytes(key, input), { DST });
  const u = Point.BASE.multiplyUnsafe(s).subtract(prover.multiplyUnsafe(c));
  const v = h.multiplyUnsafe(s).subtract(gamma.multiplyUnsafe(c));
  const holds = equalBytes(hash(2, prover, h, gamma, u, v).subarray(0, 16), challenge);
  return holds ? hash(3, gamma.clearCofactor()) : undefined;
}
