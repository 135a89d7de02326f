/** @import { Page } from "playwright-core" */

/**
 * A grainy JPEG of a vase, which compresses about as a phone's file does, and has its profile.
 * @param {Page} page
 * @param {number} width
 * @param {number} height
 */
export async function photograph(page, width, height, hue = 210) {
  const address = await page.evaluate(
    ([width, height, hue]) => {
      const canvas = Object.assign(document.createElement("canvas"), { width, height });
      const pen = /** @type {CanvasRenderingContext2D} */ (
        canvas.getContext("2d", { colorSpace: "display-p3" })
      );
      pen.fillStyle = "#d8d2c4";
      pen.fillRect(0, 0, width, height);
      pen.fillStyle = `hsl(${hue} 55% 35%)`;
      pen.ellipse(width / 2, height * 0.6, width / 5, height * 0.3, 0, 0, 7);
      pen.rect(width * 0.44, height * 0.1, width * 0.12, height * 0.3);
      pen.fill();
      const pixels = pen.getImageData(0, 0, width, height);
      for (let i = 0; i < pixels.data.length; i += 4) {
        const grain = 24 * (Math.random() - 0.5);
        for (let band = 0; band < 3; band++) pixels.data[i + band] += grain;
      }
      pen.putImageData(pixels, 0, 0);
      return canvas.toDataURL("image/jpeg", 0.92);
    },
    [width, height, hue],
  );
  return Buffer.from(address.split(",")[1], "base64");
}

/**
 * The file as a camera that was held upright saves it, with some words in its EXIF.
 * @param {Buffer} jpeg
 * @param {string} words
 */
export function turned(jpeg, words) {
  const tiff = Buffer.from("4d4d002a00000008000101120003000000010006000000000000", "hex");
  const exif = Buffer.concat([Buffer.from("Exif\0\0"), tiff, Buffer.from(words)]);
  const marker = Buffer.from([0xff, 0xd8, 0xff, 0xe1, 0, exif.length + 2]);
  return Buffer.concat([marker, exif, jpeg.subarray(2)]);
}
