import { generateKeyPairSync, sign } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import { bidUpTo, sees } from "./browser.js";
import { liveSale } from "./live-sale.js";
import { until } from "./timing.js";

/** @import { Page } from "playwright-core" */
/** @import { World } from "./pages.test.js" */

/** Starts an identity provider, which any cluster that this process then starts will trust. */
export async function startProvider() {
  const { publicKey, privateKey } = generateKeyPairSync("rsa", { modulusLength: 2048 });
  const keys = JSON.stringify({ keys: [publicKey.export({ format: "jwk" })] });
  const server = createServer((_, response) => response.setHeader("connection", "close").end(keys));
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  process.env.GAVEL_IDENTITY_PROVIDER = `demo,test,gavel,http://127.0.0.1:${port},staff=yes`;
  /** @type {(claims: object, seconds: number) => string} */
  return (claims, seconds) => {
    const exp = Math.ceil(Date.now() / 1000) + seconds;
    const signed = [{ alg: "RS256" }, { iss: "test", aud: "gavel", exp, ...claims }]
      .map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"))
      .join(".");
    return `${signed}.${sign("sha256", Buffer.from(signed), privateKey).toString("base64url")}`;
  };
}

/**
 * @param {World} world
 * @param {Awaited<ReturnType<typeof startProvider>>} issue
 */
export async function outlastAProvidersToken(world, issue) {
  const [gateway] = world.cluster.gateways;
  const sale = await liveSale(world, "provided");
  /**
   * Signs in with the shortest token that this machine is quick enough for, and waits for its end.
   * @type {(address: string, claims: object, life?: number) => Promise<Page>}
   */
  const outlast = async (address, claims, life = 2) => {
    const page = await world.browser.device();
    const token = issue(claims, life);
    await page.goto(`${address}#token=${token}`);
    await sees(page, "body", /Sign out|link has expired/);
    if (await page.getByText("link has expired").count()) return outlast(address, claims, 2 * life);
    const headers = { authorization: `Bearer ${token}` };
    await until(async () => (await fetch(`${gateway}/v1/me`, { headers })).status === 401);
    return page;
  };
  const [page, clerk] = await Promise.all([
    outlast(sale.home, { sub: "member" }),
    outlast(`${sale.home}/clerk`, { sub: "kit", gavel_role: "clerk" }),
  ]);
  await sees(clerk, ".block h2", "Jug 1");
  await clerk.keyboard.type("n");
  await sees(page, ".clock", "On the block");
  await bidUpTo(page, "200");
  await sees(page, ".standing", "You are leading");
  await page.reload();
  await sale.bidUpTo("b", 1, 300);
  await sees(page, ".standing", "You have been outbid");
}
