// The browser stores each write before it is sent, until its sender has seen how it ended. So after a lost reply, a reload or
// a crash, the very same request can be sent again, and the ledger saves that once. IndexedDB has room for its document.
// That outlasts a sign-out, and whoever sits at the browser can read it. So a write is encrypted under its sender's token.
import { type About, Unsendable } from "./api";
import { storageSecret } from "./token";

export interface Write {
  /** id names it in the store. */
  id: string;
  sender: string;
  title: string;
  path: string;
  body: Record<string, unknown>;
  /** ref is its Idempotency-Key. */
  ref: string;
  /** description is the gateway's, from its preview. It says what was asked for, and not what has happened. */
  description?: string;
  /** instruction is set once its sender has seen that it awaits approval. */
  instruction?: string;
}

/** Label is what the store shows of a write without the token. */
export type Label = Pick<Write, "id" | "sender" | "title">;
type Stored = Label & { iv: Uint8Array<ArrayBuffer>; encrypted: ArrayBuffer };

const otherTabs = new BroadcastChannel("tidewater-stored-writes");

/** store tells of a "change" event when any tab has stored or forgotten a write. */
export const store = new EventTarget();
const tellOfChange = () => store.dispatchEvent(new Event("change"));
otherTabs.addEventListener("message", tellOfChange);

export const senderOf = ({ ledger, name, caller, person }: About) => `${ledger} ${name} ${person ? `person ${person}` : caller}`;

async function inStore<Result>(mode: IDBTransactionMode, act: (writes: IDBObjectStore) => IDBRequest<Result>): Promise<Result> {
  const database = await new Promise<IDBDatabase>((resolve, reject) => {
    const opening = indexedDB.open("tidewater");
    opening.onupgradeneeded = () => opening.result.createObjectStore("writes", { keyPath: "id" }).createIndex("sender", "sender");
    opening.onsuccess = () => resolve(opening.result);
    opening.onerror = () => reject(opening.error);
  });
  return new Promise<Result>((resolve, reject) => {
    const transaction = database.transaction("writes", mode, { durability: "strict" });
    const request = act(transaction.objectStore("writes"));
    transaction.oncomplete = () => resolve(request.result);
    transaction.onabort = () => reject(transaction.error);
  }).finally(() => database.close());
}

async function change<Result>(act: (writes: IDBObjectStore) => IDBRequest<Result>): Promise<void> {
  await inStore("readwrite", act);
  otherTabs.postMessage(null);
  tellOfChange();
}

const bytesOf = (text: string) => new TextEncoder().encode(text);

async function keyOf({ id }: Label): Promise<CryptoKey> {
  const token = storageSecret();
  if (!token) throw new Error("you are signed out");
  const secret = await crypto.subtle.importKey("raw", bytesOf(token), "HKDF", false, ["deriveKey"]);
  const derivation = { name: "HKDF", hash: "SHA-256", salt: bytesOf(id), info: bytesOf("tidewater stored write") };
  return crypto.subtle.deriveKey(derivation, secret, { name: "AES-GCM", length: 256 }, false, ["encrypt", "decrypt"]);
}

export function requireSecureContext(): void {
  if (!isSecureContext) throw new Unsendable("A browser can encrypt a write for its storage only under https, or at localhost. Open the console there.");
}

export async function keep(write: Write): Promise<void> {
  requireSecureContext();
  try {
    const [{ id, sender, title }, iv] = [write, crypto.getRandomValues(new Uint8Array(12))];
    const encrypted = await crypto.subtle.encrypt({ name: "AES-GCM", iv }, await keyOf(write), bytesOf(JSON.stringify(write)));
    await change((writes) => writes.put({ id, sender, title, iv, encrypted } satisfies Stored));
  } catch (cause) {
    throw new Unsendable(`This browser cannot store the write until its receipt comes (${(cause as Error | null)?.message}). Let this site store data.`);
  }
}

export const forget = ({ id }: Label) => change((writes) => writes.delete(id));

async function decrypt(stored: Stored): Promise<Write> {
  const plain = await crypto.subtle.decrypt({ name: "AES-GCM", iv: stored.iv }, await keyOf(stored), stored.encrypted);
  return JSON.parse(new TextDecoder().decode(plain)) as Write;
}

/**
 * unfinished gives only the label of a write that another token of the same name has stored.
 * It finds none in a browser that stores nothing, since that has sent none.
 */
export async function unfinished(about: About): Promise<(Write | Label)[]> {
  const all = await inStore<Stored[]>("readonly", (writes) => writes.index("sender").getAll(senderOf(about))).catch((): Stored[] => []);
  return Promise.all(all.map((stored) => decrypt(stored).catch((): Label => stored)));
}

export const isReadable = (write: Write | Label): write is Write => "body" in write;
