import { createScanner, parseTree, type Node } from "jsonc-parser";
import { demand, type Reason } from "./invalid.js";

const maxDepth = 200;

/**
 * Rejects what JSON.parse passes over in silence, and another reader could take differently: a repeated key,
 * a lone surrogate and deep nesting. It shows each number to `checkNumber` as it was spelled.
 * JSON.parse must have accepted the text.
 */
export function checkTokens(text: string, reason: Reason, checkNumber: (spelling: string) => void): void {
  const scanner = createScanner(text, true);
  const enclosing: (Set<string> | undefined)[] = [];
  let lastString = "";
  for (scanner.scan(); scanner.getTokenOffset() < text.length; scanner.scan()) {
    const first = text.charAt(scanner.getTokenOffset());
    if (first === "{" || first === "[") {
      demand(enclosing.length < maxDepth, reason, `it nests more than ${maxDepth} deep`);
      enclosing.push(first === "{" ? new Set() : undefined);
    } else if (first === "}" || first === "]") {
      enclosing.pop();
    } else if (first === '"') {
      lastString = scanner.getTokenValue();
      demand(lastString.isWellFormed(), reason, "a string holds half of a surrogate pair");
    } else if (first === ":") {
      const keys = enclosing.at(-1);
      if (keys?.has(lastString)) demand(false, reason, `the key ${quote(lastString)} is repeated in one object`);
      keys?.add(lastString);
    } else if ("-0123456789".includes(first)) {
      checkNumber(scanner.getTokenValue());
    }
  }
}

/** Is JSON.parse for a text of whole numbers, but gives a bigint for one that a double cannot hold. */
export function parseExactly(text: string): unknown {
  function valueOf({ type, value, children = [], offset, length }: Node): unknown {
    if (type === "object") return Object.fromEntries(children.map((property) => property.children!.map(valueOf)));
    if (type === "array") return children.map(valueOf);
    return type === "number" && !Number.isSafeInteger(value) ? BigInt(text.slice(offset, offset + length)) : value;
  }
  return valueOf(parseTree(text)!);
}

/** Reports whether a text is valid JSON up to where it nests more than 10,000 deep, whatever follows. */
export function isBottomless(text: string): boolean {
  if (!/^\s*[[{]/.test(text)) return false;
  const scanner = createScanner(text, true);
  const closers: string[] = [];
  while (closers.length <= 10_000) {
    scanner.scan();
    const first = text.charAt(scanner.getTokenOffset());
    if (first === "") return false;
    if (first === "{" || first === "[") closers.push(first === "{" ? "}" : "]");
    if (first === "}" || first === "]") closers.pop();
  }
  return parseContainer(text.slice(0, scanner.getPosition()) + closers.reverse().join("")) !== undefined;
}

/** Parses a JSON object or array. Any other text gives undefined. */
export function parseContainer(text: string): object | undefined {
  try {
    const value: unknown = JSON.parse(text);
    return typeof value === "object" && value !== null ? value : undefined;
  } catch {
    return undefined;
  }
}

/** Quotes a piece of the input for a message, cut short if it is long. */
export function quote(text: string): string {
  return JSON.stringify(text.length > 40 ? `${text.slice(0, 40)}…` : text);
}

/** The format lets a byte-order mark choose the encoding. TextDecoder drops the mark. */
export function encodingOf([first, second]: Uint8Array): string {
  if (first === 0xff && second === 0xfe) return "utf-16le";
  if (first === 0xfe && second === 0xff) return "utf-16be";
  return "utf-8";
}
