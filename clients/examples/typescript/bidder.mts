import { Http } from "gavel-client/http.js";
import { Outbox } from "gavel-client/outbox.js";
import { Stream } from "gavel-client/stream.js";
import type { Bid } from "gavel-client/types.js";

// A page would use localStorage, so that a reload cannot hide a bid.
const items = new Map<string, string>();
const storage = {
  get length() {
    return items.size;
  },
  key: (index: number) => [...items.keys()][index] ?? null,
  getItem: (name: string) => items.get(name) ?? null,
  setItem: (name: string, value: string) => items.set(name, value),
  removeItem: (name: string) => items.delete(name),
};

/** Bids, and waits to see the price. */
export async function bid(gateway: string, token: string, sale: string, lot: string, sum: string) {
  const offer: Bid = { sale, lot, amount: Number(sum), kind: "exact" };
  const stream = new Stream([gateway], sale, token);
  const seen = new Promise<number>((resolve) => {
    stream.board.onchange = () => {
      const price = stream.board.state(lot)?.price ?? 0;
      if (price >= offer.amount) resolve(price);
    };
  });
  stream.watch([lot]);

  const http = new Http([gateway], token);
  http.useStream(stream);
  const outbox = new Outbox(http, storage, [sale]);
  outbox.onproblem = (_, problem) => {
    throw problem;
  };
  await outbox.place(offer);
  console.log(`The price is ${await seen}`);
  stream.close();
}
