import { sees } from "./browser.js";
import { liveSale, START_MS } from "./live-sale.js";
import { advance, drawn, stopStopwatch } from "./timing.js";

/** @import { Page } from "playwright-core" */
/** @import { World } from "./pages.test.js" */

/**
 * A console with lot 1 on the block, whose reserve is given in pounds. Alice, Bob and Carol have
 * paddles 11, 12 and 13. Time passes for the clerk only by `look`.
 * @param {World} world
 * @param {string} id
 */
export async function atTheRostrum(world, id, reserve = 0) {
  const { staff } = world.cluster;
  const sale = await liveSale(world, id);
  const bidders = ["alice", "bob", "carol"].map((bidder, i) => ({ bidder, paddle: 11 + i }));
  await staff.write("POST", `${sale.api}/bidders`, bidders);
  if (reserve) await sale.revise(1, { reserve: reserve * 100 });
  await sale.rostrum(1, "open");
  const clerk = await world.browser.device();
  await stopStopwatch(clerk);
  await clerk.goto(`${sale.home}/clerk#token=${staff.token}`);
  await sees(clerk, ".block .badge", "On the block");
  await advance(clerk, START_MS);
  return {
    ...sale,
    clerk,
    /** Types as a clerk would, with a tab for Tab. @param {string} keys */
    async type(keys) {
      for (const key of keys)
        await clerk.keyboard.press({ "\t": "Tab", "\n": "Enter" }[key] ?? key);
    },
    /** @param {number | string} lot */
    entry: (lot) => staff.get(`${sale.api}/lots/${lot}/entry`),
    /** Waits until no key is waiting for its answer. */
    answered: () => clerk.locator(".waiting:empty").waitFor({ state: "attached" }),
    look: () => advance(clerk, 500),
  };
}

/** @param {Page} clerk */
export async function dialogGone(clerk) {
  await clerk.getByRole("dialog").waitFor({ state: "detached" });
  await drawn(clerk);
}
