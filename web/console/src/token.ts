// The token is only in the page's memory, so a reload asks for it again. A browser writes all its storage to disk, sessionStorage too,
// and what is removed stays readable there. It would send a cookie for other pages too.

let token: string | undefined;

export const presentToken = () => token;
export const keepToken = (typed: string) => void (token = typed);
export const forgetToken = () => void (token = undefined);

/** The provider's token is new at each sign-in, so the gateway gives a person a secret that lasts. */
let personsSecret: string | undefined;

export const keepStorageSecret = (secret: string | undefined) => void (personsSecret = secret);
/** storageSecret encrypts the writes that the browser stores. */
export const storageSecret = () => token && (personsSecret ?? token);
