# CMYK with no profile came out too vivid

**Found by** a separately run test of odd photographs.

**How it showed.** A printer's cyan became a screen's, which has as much green as blue.

**Cause.** Without a profile, the decoder takes each ink for the exact opposite of one light.

**Fix.** [An earlier attempt](decoders-misjudged-a-files-length.md) mixed the raw inks, and could not tell when the decoder had inverted them. `Inks` corrects the decoder's RGB instead. Each pixel is a mix of paper, one ink, one overprint and black, so greys stay grey, which a mix of all eight corners would not do.

**Cost.** The colours are those usual for coated paper, and are not measured for any press.

**Tests.** `ResizerTest.cmykWithNoProfileIsNoMoreVividThanInk`.
