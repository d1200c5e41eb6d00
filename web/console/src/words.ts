// Numbers, times and states as people read them. Times are in UTC, so that two offices see the same.

export const count = (n: number) => n.toLocaleString("en-US");
export const plural = (n: number, noun: string) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;
export const capital = (text: string) => text.charAt(0).toUpperCase() + text.slice(1);
export const stateName = (state: string) => capital(state.replaceAll("-", " "));

/** sentence ends a message. It keeps the first letter as it is if that may begin a name, such as bank1. */
export const sentence = (text: string) => (/^[a-z]+ /.test(text) ? capital(text) : text) + (text.endsWith(".") ? "" : ".");

/** inOrder spells out the unseen characters that would have a text read in another order than it is written in. */
export const inOrder = (text: string) => text.replace(/\p{Bidi_Control}/gu, (control) => `\\u${control.charCodeAt(0).toString(16).padStart(4, "0")}`);

/** percent shows a share, which is in billionths, exactly. */
export const percent = (share: number) => `${(share / 1e7).toLocaleString("en-US", { maximumFractionDigits: 7 })}%`;

const clock = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium", timeStyle: "medium", timeZone: "UTC" });
export const moment = (milliseconds: number) => `${clock.format(milliseconds)} UTC`;

export const bytesOf = (base64: string) => Uint8Array.from(atob(base64), (character) => character.charCodeAt(0));
export const textOf = (base64: string) => new TextDecoder().decode(bytesOf(base64));
