import { h, table } from "../common/dom.js";

/** Both browsers and the gateway know these by the same names, but for the Mac's. */
const LIKELY = {
  "windows-1252": "Western",
  "windows-1250": "Central European",
  "windows-1251": "Cyrillic",
  "windows-1253": "Greek",
  "windows-1254": "Turkish",
  "windows-1257": "Baltic",
  "x-MacRoman": "Mac",
};
const SAMPLE_BYTES = 24;

/**
 * Shows the first text beyond ASCII in each likely encoding, so that staff can pick the right one.
 * @param {Uint8Array} file
 * @param {(encoding: string) => void} onpick
 */
export function encodingChoices(file, onpick) {
  const at = file.findIndex((byte) => byte > 127);
  const sample = file.subarray(Math.max(0, at - SAMPLE_BYTES), at + SAMPLE_BYTES);
  const rows = Object.entries(LIKELY).map(([encoding, label]) => [
    h("button", { type: "button", onclick: () => onpick(encoding) }, label),
    new TextDecoder(encoding === "x-MacRoman" ? "macintosh" : encoding)
      .decode(sample)
      .split(/[\r\n]/)
      .find((line) => /\P{ASCII}/u.test(line)),
  ]);
  return table("Encodings", ["Read the file as", "Its text would be"], rows);
}
