// The token is only in the page's memory. A browser writes all its storage to disk, and gives sessionStorage back to whoever reopens
// a closed tab. It would send a cookie for other pages too.
// A reload alone passes the token through sessionStorage, for that moment. A browser that cannot announce a reload asks for it again.

const handOverKey = "tidewater-token";
/** handOverMilliseconds is for a reload that brings another page, such as a proxy's error, and so leaves the token behind. */
const handOverMilliseconds = 10_000;

let token: string | undefined;

export function passTokenThroughReloads(): void {
  const [at, handed] = (sessionStorage.getItem(handOverKey) ?? "").split(" ");
  sessionStorage.removeItem(handOverKey);
  if (Math.abs(Date.now() - Number(at)) < handOverMilliseconds) token = handed;
  addEventListener("pageswap", ({ activation }) => {
    if (token && activation?.navigationType === "reload") sessionStorage.setItem(handOverKey, `${Date.now()} ${token}`);
  });
}

export const presentToken = () => token;
export const keepToken = (typed: string) => void (token = typed);
export const forgetToken = () => void (token = undefined);
