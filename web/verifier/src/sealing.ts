// The section "Labels and tokens" of docs/sealing-formats.md.

import { ctr } from "@noble/ciphers/aes.js";
import { concatBytes, equalBytes } from "@noble/curves/utils.js";
import { hmac } from "@noble/hashes/hmac.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { base32nopad, base64urlnopad } from "@scure/base";
import { decodeText, encodeUint } from "./binary.js";
import { isCustomer, isNumber, isSealed, issuerOf } from "./names.js";
import { proofBytes, provedOutput } from "./vrf.js";

export const keyBytes = 16;
const [tagBytes, padStep] = [12, 18];

/** A bill or credit, by the id that the ledger has. */
export interface Name {
  kind: string;
  id: string;
}

/** What the first issue of a sealed id says of its number. */
export interface Label {
  numberKey: Uint8Array;
  box: Uint8Array;
}

/** A sealed document whose key is known, and whose number is proved to belong to its id. */
export interface Opened extends Name {
  key: Uint8Array;
  number: string;
}

const fields = {
  customer: { alphabet: base64urlnopad, limit: 36, isValid: isCustomer },
  drawing: { alphabet: base32nopad, limit: 36, isValid: isNumber },
  reference: { alphabet: base64urlnopad, limit: 72, isValid: () => true },
};

/** What a token hides. */
export type Hidden = keyof typeof fields;

type Part = string | Uint8Array;

function frame(...parts: Part[]): Uint8Array {
  const encoded = parts.map((part) => (typeof part === "string" ? utf8ToBytes(part) : part));
  const sized = encoded.flatMap((part) => [encodeUint(part.length), part]);
  return concatBytes(utf8ToBytes("tidewater sealing v1\n"), ...sized);
}

const derive = (key: Uint8Array, ...parts: Part[]) => hmac(sha256, key, frame(...parts));

function decrypt({ kind, id }: Name, key: Uint8Array, purpose: string, box: Uint8Array): Uint8Array | undefined {
  if (box.length <= tagBytes) return undefined;
  const tag = box.subarray(0, tagBytes);
  const cipher = ctr(derive(key, "cipher", kind, id), concatBytes(tag, new Uint8Array(4)));
  const plain = cipher.decrypt(box.subarray(tagBytes));
  return equalBytes(derive(derive(key, "tag", kind, id), purpose, plain).subarray(0, tagBytes), tag)
    ? plain
    : undefined;
}

/** Takes only the one padding of a text that is not empty and has no zero byte. */
function unpad(padded: Uint8Array): string | undefined {
  const text = padded.subarray(0, padded.findLastIndex(Boolean) + 1);
  const isSole = text.length > 0 && text.every(Boolean) && padded.length === Math.ceil(text.length / padStep) * padStep;
  return isSole ? decodeText(text) : undefined;
}

/** Opens a document, if the key opens its label and the proof inside gives its id. The label must be that of its first issue. */
export function open(ledger: string, name: Name, { numberKey, box }: Label, key: Uint8Array): Opened | undefined {
  const plain = box[0] === 1 ? decrypt(name, key, "label", box.subarray(1)) : undefined;
  const number = plain && unpad(plain.subarray(proofBytes));
  if (!number || !isNumber(number)) return undefined;
  const issuer = issuerOf(name.id);
  const input = frame("number", hexToBytes(ledger), name.kind, issuer, number);
  const output = provedOutput(numberKey, input, plain.subarray(0, proofBytes));
  const isItsId = output && name.id === `${issuer}/~s${base32nopad.encode(output).slice(0, 20)}`;
  return isItsId ? { ...name, key, number } : undefined;
}

/** Reports whether a text has the form of what is shown for a token that cannot be opened. No token opens to such a text. */
export const isStandIn = (text: string): boolean => /^~S[A-Z2-7]{16}$/.test(text);

/** Gives a document's text as its reader is to see it. A token is never shown, since its sender could make it look like any text. */
export function show(of: Name, field: Hidden, token: string, opened?: Opened): string {
  if (token === "" || !isSealed(of.id)) return token;
  const text = opened?.kind === of.kind && opened.id === of.id ? openToken(opened, field, token) : undefined;
  return text ?? `~S${base32nopad.encode(sha256(utf8ToBytes(token)).subarray(0, 10))}`;
}

function openToken(opened: Opened, field: Hidden, token: string): string | undefined {
  const { alphabet, limit, isValid } = fields[field];
  let box: Uint8Array;
  try {
    box = alphabet.decode(token); // Throws unless the spelling is canonical.
  } catch {
    return undefined;
  }
  const padded = box.length <= tagBytes + limit ? decrypt(opened, opened.key, field, box) : undefined;
  const text = padded && unpad(padded);
  return text && isValid(text) && !isStandIn(text) ? text : undefined;
}
