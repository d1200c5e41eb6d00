// What a bill, credit or record, and a write to one, may be called.

import { isName } from "./binary.js";

/** Reports whether the text can be the number of a bill, credit or drawing: printable ASCII, trimmed, in upper case. */
export const isNumber = (text: string): boolean => /^[ -`{-~]{1,100}$/.test(text) && text === text.trim();

/** Trims a number, and puts its ASCII letters in upper case. */
export const normalNumber = (text: string): string =>
  text.replace(/^[ \t\r\n]+|(?<![ \t\r\n])[ \t\r\n]+$/g, "").replace(/[a-z]/g, (letter) => letter.toUpperCase());

/** Reports whether the text can name a member's customer. It is empty for the member itself. */
export const isCustomer = (text: string): boolean => /^[!-~]*$/.test(text);

/** Reports whether an id hides its number. No clear number has a lower-case letter. */
export const isSealed = (id: string): boolean => /^[^/]+\/~s[A-Z2-7]{20}$/.test(id);

/** Reports whether the text is ISSUER/NUMBER, or a sealed id. */
export function isId(text: string): boolean {
  const slash = text.indexOf("/");
  return slash >= 0 && isName(text.slice(0, slash)) && (isSealed(text) || isNumber(text.slice(slash + 1)));
}

/** The member that has issued the bill or credit with an id. */
export const issuerOf = (id: string): string => id.slice(0, id.indexOf("/"));

/** Reports whether the bytes are UTF-8, not empty, and free of ASCII control characters. */
export function isRecordKey(bytes: Uint8Array): boolean {
  try {
    return /^[^\0-\x1f\x7f]+$/.test(new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(bytes));
  } catch {
    return false;
  }
}

/** Reports whether only a governance write may name the reference. */
export const isReserved = (reference: string): boolean =>
  /^(vote\/[0-9a-f]{16}\/(yes|no)|withdraw\/[0-9a-f]{16}|add-key\/[0-9a-f]{64}|revoke-key\/[0-9]+)$/.test(reference);
