// The token is only in the page's memory, so a reload asks for it again. A browser writes all its storage to disk, sessionStorage too,
// and what is removed stays readable there. It would send a cookie for other pages too.

let token: string | undefined;

export const presentToken = () => token;
export const keepToken = (typed: string) => void (token = typed);
export const forgetToken = () => void (token = undefined);
