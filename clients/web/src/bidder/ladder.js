/** The saleroom ladder's rungs from 100 to 950, in tens. They repeat for each further power of ten. */
const RUNGS = [
  10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 22, 24, 26, 28, 30, 32, 35, 38, 40, 42, 45, 48, 50,
  55, 60, 65, 70, 75, 80, 85, 90, 95,
];

/**
 * The highest rung of the saleroom ladder that is at most this amount, or 0, and the next above it.
 * @param {number} amount in minor units
 * @param {number} minorDigits
 */
export function rungsAround(amount, minorDigits) {
  let below = 0;
  for (const major of ladder()) {
    const rung = major * 10 ** minorDigits;
    if (rung > amount) return { below, above: rung };
    below = rung;
  }
  throw new RangeError(`${amount} is no amount`);
}

function* ladder() {
  for (let rung = 1; rung < 100; rung += rung < 10 ? 1 : 5) yield rung;
  for (let scale = 10; scale <= Number.MAX_SAFE_INTEGER; scale *= 10)
    yield* RUNGS.map((rung) => rung * scale);
}
