// Signing in through the member's identity provider. The gateway speaks OpenID Connect; the page only goes there and comes back.
// What it stores meanwhile is good for one code, and the token that it gets stays in memory.
import { askOfSignIn, SignInFailure } from "./api";

interface Attempt {
  return_to: string;
  state: string;
  verifier: string;
}

const ATTEMPT = "tidewater-sign-in";
const SIGNED_OUT = "tidewater-signed-out";

export const isProviderOffered = () => askOfSignIn<{ offered: boolean }>("").then(({ offered }) => offered, () => false);

/** noteSignOut has the provider ask who is there next time. Its own session would let the next clerk in under the last one's name. */
export const noteSignOut = () => localStorage.setItem(SIGNED_OUT, "yes");

export async function goToProvider(): Promise<void> {
  const request = { return_to: location.origin + location.pathname, afresh: localStorage.getItem(SIGNED_OUT) !== null };
  const { attempt, page } = await askOfSignIn<{ attempt: Attempt; page: string }>("/begin", request);
  sessionStorage.setItem(ATTEMPT, JSON.stringify({ attempt, hash: location.hash }));
  location.assign(page);
}

export const isBackFromProvider = () => new URLSearchParams(location.search).has("state");

/** finishSignIn returns the token for the provider's answer, which it takes out of the address. */
export async function finishSignIn(): Promise<string> {
  const answer = new URLSearchParams(location.search);
  const { attempt, hash = "" } = JSON.parse(sessionStorage.getItem(ATTEMPT) ?? "{}") as { attempt?: Attempt; hash?: string };
  sessionStorage.removeItem(ATTEMPT);
  history.replaceState(null, "", location.pathname + hash);
  if (attempt?.state !== answer.get("state")) throw new SignInFailure("This tab has not begun that sign-in. Sign in again.");
  const code = answer.get("code");
  if (!code) throw new SignInFailure(`Your identity provider has not signed you in: ${answer.get("error_description") ?? answer.get("error")}`);
  const { token } = await askOfSignIn<{ token: string }>("/finish", { attempt, code });
  localStorage.removeItem(SIGNED_OUT);
  return token;
}
