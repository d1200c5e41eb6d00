import { concatBytes, equalBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";
import canonicalize from "canonicalize";
import { demand, Invalid } from "./invalid.js";
import { checkTokens, isBottomless, parseContainer, quote } from "./json.js";

/** The most that a document may hold. */
export const maxDocumentBytes = 64 << 20;

const maxExponent = 400;

/** Checks that the file is the one to which an entry commits. */
export function checkDocument(file: Uint8Array, salt?: Uint8Array, commitment?: Uint8Array): void {
  demand(commitment, "document", "this entry commits to no document");
  demand(salt?.length === 32, "document", "the receipt has no salt; ask for the receipt that the writer got");
  const matches = equalBytes(sha256(concatBytes(salt, checksum(file))), commitment);
  demand(matches, "document", "it is not the one that was recorded");
}

/** Gives the SHA-256 of a JSON object's or array's RFC 8785 form, or else of the file's bytes. */
export function checksum(file: Uint8Array): Uint8Array {
  demand(file.length > 0, "document", "the file is empty");
  demand(file.length <= maxDocumentBytes, "document", "the file is larger than 64 MiB");

  // The first decoding is lenient, since JSON with a bad byte is refused, whereas other files may hold any bytes.
  const encoding = encodingOf(file);
  const text = new TextDecoder(encoding).decode(file);
  const value = parseContainer(text);
  if (value === undefined) {
    demand(!isBottomless(text), "document", "it begins as JSON that nests too deep to be read");
    return sha256(file);
  }
  try {
    new TextDecoder(encoding, { fatal: true }).decode(file);
  } catch {
    throw new Invalid("document", `it is JSON, but not valid ${encoding.toUpperCase()}`);
  }

  checkTokens(text, "document", (spelling) => {
    const double = Number(spelling);
    const exponent = Number(spelling.split(/e/i)[1] ?? 0);
    demand(
      double === 0 || Math.abs(exponent) <= maxExponent,
      "document",
      `the exponent of ${quote(spelling)} is out of range`,
    );
    const isKept = Number.isFinite(double) && significantDigits(spelling) === significantDigits(String(double));
    if (!isKept) throw new Invalid("document", `RFC 8785 would change the number ${quote(spelling)} to ${double}`);
  });
  checkTransportDocument(value);
  return sha256(utf8ToBytes(canonicalize(value)!));
}

/** Writers take a bill's number and kind from a DCSA transport document, so those must have the right types. */
function checkTransportDocument(value: object): void {
  type Fields = { transportDocumentReference?: unknown; isToOrder?: unknown; document?: Fields | null };
  const outer: Fields = value;
  const { transportDocumentReference: number, isToOrder } =
    outer.transportDocumentReference === undefined ? (outer.document ?? {}) : outer;
  if (number === undefined) return;
  demand(typeof (number ?? "") === "string", "document", "its transportDocumentReference is not a string");
  demand(typeof (isToOrder ?? false) === "boolean", "document", "its isToOrder is not true or false");
}

/** The format lets a byte-order mark choose the encoding. TextDecoder drops the mark. */
function encodingOf([first, second]: Uint8Array): string {
  if (first === 0xff && second === 0xfe) return "utf-16le";
  if (first === 0xfe && second === 0xff) return "utf-16be";
  return "utf-8";
}

function significantDigits(spelling: string): string {
  const mantissa = spelling.replace(/e.*/i, "").replace(".", "");
  return /[1-9](\d*[1-9])?/.exec(mantissa)?.[0] ?? "";
}
