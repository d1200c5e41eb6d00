// A real OpenID Connect provider on loopback. Its page signs in whoever types a name.
import { createPrivateKey, generateKeyPairSync, type JsonWebKey, randomUUID, sign } from "node:crypto";
import { once } from "node:events";
import { createServer, type IncomingMessage, type RequestListener, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import Provider from "oidc-provider";

export const AUDIENCE = "https://ledger.bank.example";
export const SECRET = "the-console's-secret";

export const newKey = () => ({ ...generateKeyPairSync("rsa", { modulusLength: 2048 }).privateKey.export({ format: "jwk" }), kid: randomUUID() });

export class IdentityProvider {
  /** groups holds each person's. The client "batch" is a system, and has groups too. */
  readonly groups = new Map<string, string[]>();
  /** lifetime is that of the next tokens, in seconds. */
  lifetime = 3600;
  down = false;
  issuer = "";
  private consoles: string[] = [];
  private handle: RequestListener | undefined;
  private readonly server = createServer((request, response) => (this.down || !this.handle ? request.socket.destroy() : this.handle(request, response)));

  async listen(): Promise<void> {
    await once(this.server.listen(0, "127.0.0.1"), "listening");
    this.issuer = `http://127.0.0.1:${(this.server.address() as AddressInfo).port}`;
  }

  /** start starts it anew, with these keys. The first signs. */
  start(keys: object[], consoles = this.consoles): void {
    this.consoles = consoles;
    const provider: Provider = new Provider(this.issuer, {
      jwks: { keys },
      clients: [
        { client_id: "console", client_secret: SECRET, redirect_uris: consoles },
        { client_id: "public", token_endpoint_auth_method: "none", redirect_uris: consoles },
        { client_id: "batch", client_secret: SECRET, grant_types: ["client_credentials"], response_types: [] },
      ],
      claims: { openid: ["sub", "groups"], email: ["email"] },
      conformIdTokenClaims: false,
      cookies: { keys: [SECRET] },
      pkce: { required: () => true },
      ttl: { IdToken: () => this.lifetime, ClientCredentials: () => this.lifetime, AccessToken: 3600, Grant: 3600, Interaction: 3600, Session: 3600 },
      features: {
        devInteractions: { enabled: false },
        clientCredentials: { enabled: true },
        resourceIndicators: { getResourceServerInfo: (_, audience) => ({ audience, scope: "", accessTokenFormat: "jwt" }) },
      },
      extraTokenClaims: (_, { clientId }) => ({ groups: this.groups.get(clientId ?? "") }),
      findAccount: (_, name) => ({ accountId: name, claims: () => ({ sub: name, email: `${name}@bank.example`, groups: this.groups.get(name) }) }),
      loadExistingGrant: async ({ oidc }) => {
        const grant = new provider.Grant({ clientId: oidc.client?.clientId, accountId: oidc.session?.accountId });
        grant.addOIDCScope("openid email");
        await grant.save();
        return grant;
      },
      renderError: (context, { error }) => void (context.body = error),
    });
    const serve = provider.callback();
    this.handle = (request, response) => void (request.url?.startsWith("/interaction/") ? askWho(provider, request, response) : serve(request, response));
  }

  /** systemToken returns an access token of the client "batch". */
  async systemToken(resource = AUDIENCE): Promise<string> {
    const headers = { Authorization: `Basic ${btoa(`batch:${SECRET}`)}`, Connection: "close" };
    const response = await fetch(`${this.issuer}/token`, { method: "POST", headers, body: new URLSearchParams({ grant_type: "client_credentials", resource }) });
    return ((await response.json()) as { access_token: string }).access_token;
  }

  /** accessToken returns one that another application has got for a person. Some providers give it a "sub" of its own. */
  accessToken(key: JsonWebKey, name: string): string {
    const claims = { iss: this.issuer, aud: AUDIENCE, client_id: "app", sub: `app-${name}`, email: `${name}@bank.example`, groups: this.groups.get(name), exp: Math.floor(Date.now() / 1000) + 3600 };
    const text = [{ alg: "RS256", kid: key.kid }, claims].map((part) => Buffer.from(JSON.stringify(part)).toString("base64url")).join(".");
    return `${text}.${sign("sha256", Buffer.from(text), createPrivateKey({ key, format: "jwk" })).toString("base64url")}`;
  }

  close(): void {
    this.server.close().closeAllConnections();
  }
}

async function askWho(provider: Provider, request: IncomingMessage, response: ServerResponse): Promise<void> {
  const name = new URLSearchParams(request.url?.split("?")[1]).get("name");
  if (name === null) response.setHeader("Content-Type", "text/html").end('<form><label>Name <input name="name"></label></form>');
  else await provider.interactionFinished(request, response, name ? { login: { accountId: name } } : { error: "access_denied", error_description: "no name was given" });
}
