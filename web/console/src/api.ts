// Calls to the gateway. The types are generated from its OpenAPI document, so a change to the API that
// would break the console fails to compile.
import type { Problem } from "../build/api/types.gen";
import { forgetToken, presentToken } from "./token";
export type * from "../build/api/types.gen";

/** Failure is the gateway's answer to a call that did not succeed. */
export class Failure extends Error {
  constructor(readonly problem: Problem) {
    super(problem.detail);
  }
}

/** Unsendable says why the browser has made no call. */
export class Unsendable extends Error {}

/** SignInFailure says why the identity provider's answer is of no use. */
export class SignInFailure extends Error {}

/**
 * session tells of a "refused" event when the gateway does not take the token, which is then forgotten,
 * and of a "written" event when the dialog of a write that was sent has closed.
 */
export const session = new EventTarget();

let position = 0;

async function call<Answer>(target: string, seconds: number, init: RequestInit): Promise<Answer> {
  const token = presentToken();
  const headers = {
    Authorization: `Bearer ${token}`,
    "Content-Type": "application/json",
    "Tidewater-Position": String(position),
    ...init.headers,
  };
  const response = await fetch(target, { ...init, headers, signal: AbortSignal.timeout(seconds * 1000) });
  if (response.status === 401 && token === presentToken()) {
    forgetToken();
    session.dispatchEvent(new Event("refused"));
  }
  position = Math.max(position, Number(response.headers.get("Tidewater-Position")));
  return answerOf(response);
}

async function answerOf<Answer>(response: Response): Promise<Answer> {
  const body: unknown = await response.json();
  if (!response.ok) throw (body as Problem).result ? new Failure(body as Problem) : new Error("a proxy has answered");
  return body as Answer;
}

/** get reads from an endpoint. Parameters that are undefined are left out. */
export function get<Answer>(path: string, query: Record<string, string | number | undefined> = {}): Promise<Answer> {
  const given = Object.entries(query).flatMap(([name, value]) => (value === undefined ? [] : [[name, String(value)]]));
  return call(`v1/${path}?${new URLSearchParams(given)}`, 30, {});
}

export type NamedFile = { name: string; base64: string };

/** filesOf returns the documents to which a request would commit. */
export function filesOf(body: object): NamedFile[] {
  const { file, files } = body as { file?: NamedFile; files?: NamedFile[] };
  return files ?? (file ? [file] : []);
}

/** post leaves time for a large document to arrive. ref is the write's Idempotency-Key. */
export function post<Answer>(path: string, body: object, ref?: string): Promise<Answer> {
  return call(`v1/${path}`, filesOf(body).length > 0 ? 90 : 30, { method: "POST", body: JSON.stringify(body), headers: ref ? { "Idempotency-Key": ref } : {} });
}

/** askOfSignIn calls an endpoint that needs no token. */
export async function askOfSignIn<Answer>(path: string, body?: object): Promise<Answer> {
  const sending = body && { method: "POST", body: JSON.stringify(body), headers: { "Content-Type": "application/json" } };
  return answerOf(await fetch(`sign-in${path}`, { ...sending, signal: AbortSignal.timeout(30_000) }));
}
