import { generateKeyPairSync } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import Provider from "oidc-provider";

/** @import { IncomingMessage, ServerResponse } from "node:http" */

export const CLIENT_SECRET = "a secret that only the gateways have";

/** @type {Record<string, object>} */
const PEOPLE = {
  ada: { name: "Ada <b>Byron</b>", email: "ada@home.example" },
  eve: { name: "Eve", email: "ada@home.example" },
  kit: { name: "Kit", email: "kit@house.example", gavel_role: "admin" },
};

/** The library's own page would fetch a font from the internet. */
const LOGIN = `<!doctype html><title>Provider</title>
  <form><label>Account <input name="account" autofocus></label></form>`;

/**
 * @param {Provider} provider
 * @param {IncomingMessage} request
 * @param {ServerResponse} response
 */
async function interact(provider, request, response) {
  const accountId = new URLSearchParams(request.url?.split("?")[1]).get("account");
  if (accountId === null) return response.setHeader("content-type", "text/html").end(LOGIN);
  if (!(accountId in PEOPLE))
    return provider.interactionFinished(request, response, { error: "access_denied" });
  const grant = new provider.Grant({ accountId, clientId: "gavel" });
  grant.addOIDCScope("openid profile email");
  const result = { login: { accountId }, consent: { grantId: await grant.save() } };
  return provider.interactionFinished(request, response, result);
}

/** Starts a real OpenID Connect provider, which answers once it has been told of the pages. */
export async function startOidcProvider() {
  const server = createServer();
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  const issuer = `http://127.0.0.1:${port}`;
  const { privateKey } = generateKeyPairSync("rsa", { modulusLength: 2048 });
  return {
    issuer,
    /** @param {string[]} redirect_uris */
    serve(redirect_uris) {
      const provider = new Provider(issuer, {
        clients: [{ client_id: "gavel", client_secret: CLIENT_SECRET, redirect_uris }],
        jwks: { keys: [privateKey.export({ format: "jwk" })] },
        cookies: { keys: ["test"] },
        pkce: { required: () => true },
        claims: { openid: ["sub", "gavel_role"], profile: ["name"], email: ["email"] },
        features: { devInteractions: { enabled: false } },
        findAccount: (_, sub) => ({ accountId: sub, claims: () => ({ sub, ...PEOPLE[sub] }) }),
        renderError: (context, { error }) => void (context.body = error),
      });
      const answer = provider.callback();
      server.on("request", (request, response) =>
        request.url?.startsWith("/interaction/")
          ? interact(provider, request, response)
          : answer(request, response),
      );
    },
    stop: () => server.close().closeAllConnections(),
  };
}
