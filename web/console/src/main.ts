// The frame of the console: signing in, and showing the page that the address names.
import { type About, Failure, get, session } from "./api";
import { approvalPage, approvalsPage } from "./approvals";
import { documentPage } from "./documents";
import { address, button, card, type Content, download, explain, fill, form, h, notice, quiet } from "./dom";
import { loadForms } from "./events";
import type { Visit } from "./live";
import { networkPage } from "./network";
import { proposalPage, proposalsPage } from "./proposals";
import { finishSignIn, goToProvider, isBackFromProvider, isProviderOffered, noteSignOut } from "./provider";
import { reminders } from "./reminders";
import { searchPage } from "./search";
import { forgetToken, keepStorageSecret, keepToken } from "./token";
import { workPage } from "./work";

const pages = new Map<string, (visit: Visit) => Content>([
  ["network", networkPage],
  ["work", workPage],
  ["search", searchPage],
  ["document", documentPage],
  ["approvals", approvalsPage],
  ["approval", approvalPage],
  ["proposals", proposalsPage],
  ["proposal", proposalPage],
]);

const tabs = { network: "Network", work: "Our documents", approvals: "Approvals", search: "Search", document: "Look up", proposals: "Proposals" };

function header(...content: Content[]): Content {
  return h("header", "", h("div", "row", h("span", "brand", h("img", { src: "mark.svg", alt: "", width: "28", height: "28" }), "Tidewater"), content));
}

function signOut(about: About): void {
  if (about.person) noteSignOut();
  forgetToken();
  location.reload();
}

function footer(about: About): Content {
  const trouble = h("span", "");
  const genesis = button("Download the genesis", "small", () =>
    get("proofs/genesis").then((value) => download("genesis.json", value), (error: unknown) => fill(trouble, explain(error))),
  );
  const identity = quiet(`${about.ledger_name} · release ${about.version} · ledger `, h("code", "", about.ledger));
  return h("footer", "row spread", identity, h("div", "row quiet", h("a", { href: "verifier", target: "_blank" }, "Verify a receipt"), genesis, trouble));
}

function showConsole(about: About): void {
  const [nav, main] = [h("nav", ""), h("main", "stack")];
  const who = h("div", "who row", h("strong", "", about.name), h("span", "", about.limits ? about.caller : `${about.token} token`), button("Sign out", "", () => signOut(about)));
  fill(document.body, header(nav, who), main, footer(about));
  let stay = new AbortController();

  function turn(): void {
    stay.abort();
    stay = new AbortController();
    const [named = "", ...query] = location.hash.slice(1).split("?");
    const name = pages.has(named) ? named : "network";
    const offered = Object.entries(tabs).filter(([tab]) => !about.auditor || (tab !== "work" && tab !== "approvals"));
    fill(nav, offered.map(([tab, label]) => h("a", { href: address(tab), "aria-current": tab.startsWith(name) ? "page" : "" }, label)));
    fill(main, reminders(about, stay.signal), pages.get(name)?.({ about, query: new URLSearchParams(query.join("?")), left: stay.signal }));
    document.title = `${main.querySelector("h1")?.textContent} · ${about.name} · Tidewater`;
  }

  function leave(): void {
    stay.abort();
    removeEventListener("hashchange", turn);
    showSignIn(notice("warn", about.person ? "Your sign-in has ended. Sign in again." : "The gateway no longer takes your token."));
  }

  addEventListener("hashchange", turn);
  session.addEventListener("refused", leave, { once: true });
  turn();
}

function showSignIn(trouble?: Content): void {
  const token = h("input", { type: "password", required: "required", pattern: "\\s*[!-~]+\\s*", autocomplete: "current-password" });
  const submit = () => {
    keepToken(token.value.trim());
    void enter();
  };
  const fields = form("stack", submit, h("label", "", "Access token", token), h("button", "primary", "Sign in"));
  const help = quiet("Ask whoever runs your organisation's gateway. The token decides what you may write, approve or vote on. It is kept until you close or reload this tab.");
  fill(document.body, header(), h("main", "", h("div", "sign-in", card("", h("h1", "", "Sign in"), trouble, fields, help))));
  token.focus();
  const viaProvider = button("Use your staff account", "primary", () => goToProvider().catch((error: unknown) => showSignIn(explain(error))));
  void isProviderOffered().then((offered) => offered && fields.before(viaProvider));
}

/** enter goes on with the token that was typed, or else with one that is on its way from the provider. */
async function enter(fromProvider?: Promise<string>): Promise<void> {
  try {
    if (fromProvider) keepToken(await fromProvider);
    const about = await get<About>("status/about");
    keepStorageSecret(about.storage_key);
    await loadForms();
    showConsole(about);
  } catch (error) {
    if (fromProvider) noteSignOut(); // or the provider would send the same person back, for ever
    const wrong = !fromProvider && error instanceof Failure && error.problem.status === 401;
    showSignIn(wrong ? notice("bad", "That is not one of this gateway's tokens.") : explain(error));
  }
}

sessionStorage.removeItem("tidewater-token"); // A tab that ran release 0.4.0 still has its token there.
if (isBackFromProvider()) void enter(finishSignIn());
else showSignIn();
