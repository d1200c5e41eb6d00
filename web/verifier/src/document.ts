import { concatBytes, equalBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";
import canonicalize from "canonicalize";
import { demand, Invalid } from "./invalid.js";
import { checkTokens, encodingOf, isBottomless, parseContainer, quote } from "./json.js";
import { normalNumber } from "./names.js";

/** The most that a document may hold. */
export const maxDocumentBytes = 64 << 20;

const maxExponent = 400;

/** How a file matches. `index` is that of its commitment among those given. */
export interface Match {
  part: "whole" | "inside" | "wrapped";
  index: number;
}

/**
 * Checks that the file is one to which an entry commits. Only a replacement has several commitments. An event that issues or certifies
 * a bill may instead commit to the transport document in the file: that is "inside" a DCSA issuance request, and "wrapped" in any other file.
 */
export function checkDocument(
  file: Uint8Array,
  salt: Uint8Array | undefined,
  commitments: Uint8Array[],
  event = "",
): Match {
  const whole = checksum(file);
  const certifies = event === "bill certify";
  const noDocument = certifies
    ? "this entry certifies that there was no such bill"
    : "this entry commits to no document; use the receipt of the document's issue";
  const noSalt = certifies
    ? "a certification has the document's commitment, and its salt is in the receipt of the bill's issue; check the document against that receipt, and see that both show the same commitment"
    : "the receipt has no salt; ask for the receipt that the writer got";
  demand(
    commitments.some((commitment) => commitment.some(Boolean)),
    "not-compared",
    noDocument,
  );
  if (event === "credit present" && filesIn(salt) > 1) {
    checkAmong(whole, salt!, commitments[0]!);
    return { part: "whole", index: 0 };
  }
  demand(salt?.length === 32, "not-compared", noSalt);
  const indexOf = (sum: Uint8Array) => commitments.findIndex((commitment) => opens(salt, sum, commitment));
  if (indexOf(whole) >= 0) return { part: "whole", index: indexOf(whole) };
  const value = parseContainer(textOf(file));
  const inside = ["bill issue", "bill replace", "bill certify"].includes(event)
    ? transportInside(value ?? {})
    : undefined;
  const cause = value
    ? "its content, or the receipt's salt, has changed"
    : "its bytes, which include its line ends, or the receipt's salt, have changed";
  const index = inside ? indexOf(canonicalSum(inside)) : -1;
  demand(index >= 0, "document", cause);
  return { part: isRequest(value!) ? "inside" : "wrapped", index };
}

const opens = (salt: Uint8Array, sum: Uint8Array, commitment: Uint8Array) =>
  equalBytes(sha256(concatBytes(salt, sum)), commitment);

/** The number of files that a receipt's salt is for, or 0. That of several files is a list of 2 to 100 pairs of a salt and a commitment. */
export function filesIn(salt: Uint8Array = new Uint8Array()): number {
  if (salt.length === 32) return 1;
  const pairs = salt.length / 64;
  return Number.isInteger(pairs) && pairs > 1 && pairs <= 100 ? pairs : 0;
}

function checkAmong(sum: Uint8Array, salts: Uint8Array, commitment: Uint8Array): void {
  const pairs = Array.from({ length: filesIn(salts) }, (_, index) => ({
    salt: salts.subarray(64 * index, 64 * index + 32),
    own: salts.subarray(64 * index + 32, 64 * index + 64),
  }));
  const list = concatBytes(utf8ToBytes("tidewater files v1\0"), ...pairs.map(({ own }) => own));
  demand(equalBytes(sha256(list), commitment), "document", "the receipt's salt has changed");
  if (pairs.some(({ salt, own }) => opens(salt, sum, own))) return;
  const some = `the receipt opens only some of the presentation's ${pairs.length} files, and this is none of those; ask for the whole receipt`;
  demand(
    pairs.every(({ salt }) => salt.some(Boolean)),
    "not-compared",
    some,
  );
  throw new Invalid("document", `it is none of the presentation's ${pairs.length} files, or has changed`);
}

export const wrapped = "the file holds the document inside other fields, which nothing proves";

const requestFields = [
  "document",
  "issueTo",
  "issuanceManifestSignedContent",
  "eBLVisualisationByCarrier",
  "transportDocumentReplacements",
];

/** A term's name may have any case, and white space around it. Go takes İ for a capital i, and the Kelvin sign for a k. */
const term = /^\p{White_Space}*(number|version|holder|consignee|endorsee|straight|blank)\p{White_Space}*$/u;
const isTerm = (name: string) => term.test(name.replaceAll("İ", "i").toLowerCase());

/** Tells whether nothing stands around a transport document but the fields of an issuance request, and terms. */
const isRequest = (value: object) => Object.keys(value).every((name) => requestFields.includes(name) || isTerm(name));

const textOf = (file: Uint8Array) => new TextDecoder(encodingOf(file)).decode(file);

const canonicalSum = (value: object) => sha256(utf8ToBytes(canonicalize(value)!));

type Fields = { transportDocumentReference?: unknown; isToOrder?: unknown; document?: Fields | null };

function transportInside({ transportDocumentReference, document }: Fields): Fields | undefined {
  const isRequest = transportDocumentReference === undefined && document?.transportDocumentReference !== undefined;
  return isRequest ? document : undefined;
}

/** Gives the SHA-256 of a JSON object's or array's RFC 8785 form, or else of the file's bytes. */
export function checksum(file: Uint8Array): Uint8Array {
  demand(file.length > 0, "document", "the file is empty");
  demand(file.length <= maxDocumentBytes, "document", "the file is larger than 64 MiB");

  // The first decoding is lenient, since JSON with a bad byte is refused, whereas other files may hold any bytes.
  const encoding = encodingOf(file);
  const text = textOf(file);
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
  return canonicalSum(value);
}

/** Refuses a document that states another number than the one under which it is sealed. Nobody without the key could see that they differ. */
export function checkNumber(file: Uint8Array, number: string): void {
  const { transportDocumentReference: stated }: Fields = parseContainer(textOf(file)) ?? {};
  if (typeof stated !== "string" || stated === "") return;
  const differs = `it was issued under the number ${quote(number)}, but its transportDocumentReference is ${quote(stated)}`;
  demand(normalNumber(stated) === number, "document", differs);
}

/** Writers take a bill's number and kind from a DCSA transport document, so those must have the right types. */
function checkTransportDocument(value: Fields): void {
  const { transportDocumentReference: number, isToOrder } = transportInside(value) ?? value;
  if (number === undefined) return;
  demand(typeof (number ?? "") === "string", "document", "its transportDocumentReference is not a string");
  demand(typeof (isToOrder ?? false) === "boolean", "document", "its isToOrder is not true or false");
}

function significantDigits(spelling: string): string {
  const mantissa = spelling.replace(/e.*/i, "").replace(".", "");
  return /[1-9](\d*[1-9])?/.exec(mantissa)?.[0] ?? "";
}
