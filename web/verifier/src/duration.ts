const units = [
  ["day", 86_400_000],
  ["hour", 3_600_000],
  ["minute", 60_000],
  ["second", 1000],
  ["millisecond", 1],
] as const;

/** Gives a length of time in words, such as "1 day 12 hours". */
export function durationText(milliseconds: number): string {
  const parts = [];
  for (const [name, length] of units) {
    const count = Math.floor(milliseconds / length);
    if (count > 0) parts.push(`${count} ${name}${count === 1 ? "" : "s"}`);
    milliseconds %= length;
  }
  return parts.join(" ") || "no time";
}
