// Seeded changes to JSON files and to bytes.

import { pick, type Random } from "./support.js";

/** Changes, drops or adds a byte, or cuts the bytes short. */
export function mutateBytes(random: Random, bytes: Uint8Array, insertions: Uint8Array[] = []): Buffer {
  const at = random(bytes.length + 1);
  const [before, after] = [bytes.subarray(0, at), bytes.subarray(at)];
  const added = insertions.length > 0 && random(4) > 0 ? pick(random, insertions) : Uint8Array.of(random(256));
  const flipped = Uint8Array.of((after[0] ?? 0) ^ (1 << random(8)));
  const tails = [[added, after], [added, after.subarray(1)], [flipped, after.subarray(1)], [after.subarray(1)], []];
  return Buffer.concat([before, ...pick(random, tails)]);
}

const oddValues = `null true false 0 1 -0 -1 0.0 1e0 00 "" "0" [] {} [null] [[]] [1] 9007199254740991 9007199254740992
  18446744073709551615 18446744073709551616 "\\ud800" "AAAA" {"numerator":0,"denominator":0} "${"A".repeat(86)}=="`;
const oddNames = ["joint", "salt", "links", "path", "signers", "format", "count", "auditors", "signature", "more_than"];
const escape = (character: string) => `\\u${character.charCodeAt(0).toString(16).padStart(4, "0")}`;
const nextLetter = (letter: string) => String.fromCharCode(letter.charCodeAt(0) + 1);

/** Other ways to write a string, of which only the escapes keep its value. */
const respellings: ((text: string) => string)[] = [
  (text) => text.replaceAll("/", "\\/"),
  (text) => text.replace(/[+=a]/g, escape),
  (text) => `${text}\\n`,
  (text) => `\\r\\n${text}`,
  (text) => `${text.slice(0, 4)} ${text.slice(4)}`,
  (text) => text.replaceAll("=", ""),
  (text) => `${text}=`,
  (text) => text.replace(/[^=](?==)/, nextLetter), // bits that base64 leaves unused
  (text) => text.replaceAll("+", "-").replaceAll("/", "_"),
  (text) => text.slice(4),
  (text) => text.toUpperCase(),
];

function spellString(random: Random, text: string, isChanged: boolean): string {
  return isChanged ? `"${pick(random, respellings)(text)}"` : JSON.stringify(text);
}

function spellChanged(random: Random, value: unknown): string {
  const odd = pick(random, oddValues.split(/\s+/));
  if (random(4) === 0) return odd;
  if (typeof value === "string") return spellString(random, value, true);
  if (typeof value === "number") return `${pick(random, [value + 1, value - 1, `${value}.0`, `"${value}"`, odd])}`;
  if (typeof value !== "object" || value === null) return odd;

  const isList = Array.isArray(value);
  const spell = (name: string, text: string, isChanged = false) =>
    isList ? text : `${spellString(random, name, isChanged)}:${text}`;
  const members = Object.entries(value).map(([name, each]) => [name, JSON.stringify(each)] as const);
  const parts = members.map(([name, text]) => spell(name, text));
  const at = random(parts.length || 1);
  const [name, text] = members[at] ?? ["", odd];
  const part = spell(name, text);
  const replacements = [[], [], [part, part], [spell(name, text, true)], [part, spell(pick(random, oddNames), odd)]];
  parts.splice(at, 1, ...pick(random, replacements));
  if (random(6) === 0) parts.reverse();
  return isList ? `[${parts.join(",")}]` : `{${parts.join(",")}}`;
}

/** Writes a JSON file again, with one of its values, at any depth, changed or spelled otherwise. */
export function mutateJSON(random: Random, file: Uint8Array): Buffer {
  const whole: unknown = JSON.parse(Buffer.from(file).toString());
  let values = 0;
  JSON.stringify(whole, (_, value) => (values++, value));
  let [left, changed] = [random(values), ""];
  const marked = JSON.stringify(whole, (_, value) => {
    if (left-- !== 0) return value;
    changed = spellChanged(random, value);
    return "\0";
  });
  return Buffer.from(marked.replace(`"\\u0000"`, () => changed));
}
