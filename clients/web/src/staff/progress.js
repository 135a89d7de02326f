import { h } from "../common/dom.js";
import { count } from "../common/words.js";

/** @import { Http } from "../client/http.js" */

const POLL_MS = 300;

/**
 * Shows how far an import has got: first its upload, and then what the sale reports.
 * @param {Http} http
 * @param {string} api the sale's path
 * @param {string} noun
 */
export function progressMeter(http, api, noun) {
  const [bar, words] = [h("progress", {}), h("span", { class: "quiet" })];
  const element = h("label", { class: "meter", hidden: true }, bar, words);
  /**
   * @param {string} text
   * @param {number} [share]
   */
  const show = (text, share) => {
    words.textContent = text;
    if (share === undefined) bar.removeAttribute("value");
    else bar.value = share;
  };
  /** @param {{rows: number, checked: number, saved: number}} progress */
  const report = ({ rows, checked, saved }) => {
    const [verb, done] = saved ? ["Saved", saved] : ["Checked", checked];
    if (rows) show(`${verb} ${done.toLocaleString()} of ${count(rows, noun)}`, done / rows);
  };
  return {
    element,
    /**
     * @template T
     * @param {(onSent: (share: number) => void) => Promise<T>} upload
     */
    async during(upload) {
      let [sent, over] = [false, false];
      const follow = async () => {
        while (!over) {
          // The upload's own answer says what went wrong, if anything did.
          if (sent) await http.get(`${api}/import`).then(report, () => {});
          await new Promise((resolve) => setTimeout(resolve, POLL_MS));
        }
      };
      show("Sending the file", 0);
      element.hidden = false;
      follow();
      try {
        return await upload((share) => {
          sent = share === 1;
          show(sent ? "Reading the file" : "Sending the file", sent ? undefined : share);
        });
      } finally {
        over = true;
        element.hidden = true;
      }
    },
  };
}
