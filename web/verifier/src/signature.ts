import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, concatBytes, equalBytes } from "@noble/curves/utils.js";
import { sha512 } from "@noble/hashes/sha2.js";

const { Point } = ed25519;

/**
 * Applies the nodes' one Ed25519 rule. The library's own `verify` multiplies by the cofactor,
 * and so accepts crafted signatures that the nodes refuse; only its curve arithmetic is used.
 */
export function isSigned(key: Uint8Array, message: Uint8Array, signature: Uint8Array): boolean {
  const signer = decodeKey(key);
  const commitment = signature.subarray(0, 32);
  const response = bytesToNumberLE(signature.subarray(32));
  if (signer === undefined || signature.length !== 64 || response >= Point.Fn.ORDER) return false;

  const challenge = bytesToNumberLE(sha512(concatBytes(commitment, key, message))) % Point.Fn.ORDER;
  const expected = Point.BASE.multiplyUnsafe(response).subtract(signer.multiplyUnsafe(challenge));
  return equalBytes(expected.toBytes(), commitment);
}

/** Reports whether any signature by the key could be valid. */
export const isUsableKey = (key: Uint8Array): boolean => decodeKey(key) !== undefined;

/** Is {@link decodePoint}, but refuses a point of small order. */
export function decodeKey(key: Uint8Array) {
  const point = decodePoint(key);
  return point?.isSmallOrder() ? undefined : point;
}

/** Takes only the canonical encoding of a point. */
export function decodePoint(bytes: Uint8Array) {
  try {
    return Point.fromBytes(bytes);
  } catch {
    return undefined;
  }
}
