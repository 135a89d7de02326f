# A cut BMP was taken, and a sound WebP refused

**Found by** a separately run test.

**How it showed.** A wide BMP that was cut short gave a photograph. A lossless WebP of flat colours was called damaged.

**Cause.** The first decoder does not miss the rows that it skips. The second refuses a picture that is over 2,048 times its file's size.

**Fix.** A BMP is compared with the length in its header. The WebP decoder is not told the length, since pixels are limited already.

**What failed.** CMYK with no profile is still too vivid. I mixed the sixteen overprints of coated paper by area, but the JPEG decoder gave the raw inks of an Adobe file inverted, and red came out black. With no real files to tell when it does that, I took the change out.

**Cost.** None.

**Tests.** `ResizerTest.aWideBmpThatIsCutShortIsRefused`, `ResizerTest.aLosslessWebpOfFlatColourIsSound`.
