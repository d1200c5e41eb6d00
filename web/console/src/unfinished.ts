// The browser stores each write before it is sent, until its sender has seen how it ended. So after a lost reply, a reload or
// a crash, the very same request can be sent again, and the ledger saves that once. IndexedDB has room for its document.
import type { About } from "./api";

export interface Write {
  /** id names it in the store. */
  id: string;
  sender: string;
  title: string;
  path: string;
  body: Record<string, unknown>;
  /** ref is its Idempotency-Key. */
  ref: string;
  /** description is the gateway's, from its preview. */
  description?: string;
  /** instruction is set once it is known to await approval. */
  instruction?: string;
}

export const senderOf = ({ ledger, name, caller }: About) => `${ledger} ${name} ${caller}`;

async function inStore<Result>(mode: IDBTransactionMode, act: (store: IDBObjectStore) => IDBRequest<Result>): Promise<Result> {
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

export const keep = (write: Write) => inStore("readwrite", (store) => store.put(write));
export const forget = (write: Write) => inStore("readwrite", (store) => store.delete(write.id));

/** unfinished finds none in a browser that stores nothing, since that has sent none. */
export const unfinished = (about: About) => inStore<Write[]>("readonly", (store) => store.index("sender").getAll(senderOf(about))).catch((): Write[] => []);
