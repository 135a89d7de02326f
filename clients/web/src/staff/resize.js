/** @typedef {{size: string, pixels: number}} Size */

const MAX_MEGAPIXELS = 110;
const JPEG = { start: 0xffd8, scan: 0xffda, end: 0xffd9 };
const QUALITY = 0.85;
const UNREADABLE =
  "is damaged, or of a kind that this browser cannot read; export it as JPEG, or use gavel photos";

/**
 * Upright sRGB JPEG copies of a photograph, with no metadata. None is larger than the original.
 * @param {File} file
 * @param {Size[]} sizes largest first
 */
export async function copiesOf(file, sizes) {
  const megapixels = Math.ceil((await pixelsIn(file)) / 1e6);
  if (megapixels > MAX_MEGAPIXELS)
    throw new Error(`has ${megapixels} megapixels; export it with at most ${MAX_MEGAPIXELS}`);
  if (isCutShort(new DataView(await file.arrayBuffer())))
    throw new Error("is damaged (it is cut short); export it again");
  const original = await createImageBitmap(file).catch(() => {
    throw new Error(UNREADABLE);
  });
  /** @type {ImageBitmap | OffscreenCanvas} */
  let source = original;
  const copies = [];
  try {
    for (const { pixels } of sizes) {
      source = fit(source, pixels);
      copies.push(await source.convertToBlob({ type: "image/jpeg", quality: QUALITY }));
    }
  } finally {
    original.close();
  }
  return copies;
}

/**
 * Whether it is a JPEG with no end after its first scan. A browser would fill in the rest.
 * @param {DataView} file
 */
function isCutShort(file) {
  const word = (/** @type {number} */ at) => (at + 2 <= file.byteLength ? file.getUint16(at) : 0);
  if (word(0) !== JPEG.start) return false;
  let at = 2;
  // A thumbnail among the headers has an end of its own.
  while (word(at) > 0xff00 && word(at) !== JPEG.scan)
    at += word(at) === 0xffff ? 1 : 2 + word(at + 2);
  while (at < file.byteLength && word(at) !== JPEG.end) at++;
  return at >= file.byteLength;
}

/**
 * An image that is never drawn is measured, but not decoded.
 * @param {File} file
 * @returns {Promise<number>}
 */
function pixelsIn(file) {
  const image = new Image();
  const measured = new Promise((resolve, reject) => {
    image.onload = () => resolve(image.naturalWidth * image.naturalHeight);
    image.onerror = () => reject(new Error(UNREADABLE));
  });
  image.src = URL.createObjectURL(file);
  return measured.finally(() => URL.revokeObjectURL(image.src));
}

/**
 * @param {ImageBitmap | OffscreenCanvas} source
 * @param {number} side
 */
function fit(source, side) {
  const scale = Math.min(1, side / Math.max(source.width, source.height));
  const [width, height] = [source.width, source.height].map((length) =>
    Math.max(1, Math.round(length * scale)),
  );
  const canvas = new OffscreenCanvas(width, height);
  const context = /** @type {OffscreenCanvasRenderingContext2D} */ (canvas.getContext("2d"));
  // JPEG has no transparency, and a cut-out belongs on white.
  context.fillStyle = "#fff";
  context.fillRect(0, 0, width, height);
  context.imageSmoothingQuality = "high";
  context.drawImage(source, 0, 0, width, height);
  return canvas;
}
