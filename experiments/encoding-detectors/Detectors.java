import com.ibm.icu.text.CharsetDetector;
import org.mozilla.universalchardet.ReaderFactory;

/** Counts the catalogues that each detector silently turns into the wrong text. */
static final String[] PLAIN = {
  "A George III mahogany longcase clock", "Pair of silver candlesticks", "Oak coffer, 17th century",
  "Heriz carpet", "Brass telescope on a tripod", "Oil on canvas, signed lower left"
};
static final String[] ACCENTED = {
  "Sèvres vase", "René Lalique bowl", "Fabergé frame", "Gallé cameo lamp", "Pietà, carved oak",
  "Artist’s proof", "“Untitled” – 1962", "12½ inch globe", "Jürgen Müller print", "Miró lithograph",
  "Bang & Olufsen, Søren design", "Château Pétrus 1982", "30 × 40 cm", "Niño with a dog"
};

void main() throws Exception {
  for (String encoding : List.of("windows-1252", "UTF-8", "x-UTF-16LE-BOM")) {
    var random = new Random(1);
    int files = 2000, icu = 0, narrowed = 0, mozilla = 0;
    for (int file = 0; file < files; file++) {
      String text = catalogue(random);
      byte[] bytes = text.getBytes(encoding);
      icu += text.equals(read(new CharsetDetector(), bytes)) ? 0 : 1;
      narrowed += text.equals(read(narrowedIcu(), bytes)) ? 0 : 1;
      mozilla += text.equals(ReaderFactory.createBufferedReader(bytes).readAllAsString()) ? 0 : 1;
    }
    IO.println("%s, of %d files: juniversalchardet misread %d, ICU %d, narrowed ICU %d"
        .formatted(encoding, files, mozilla, icu, narrowed));
  }
}

String catalogue(Random random) {
  var text = new StringBuilder("LotNum\tTitle\tStartPrice\r\n");
  String symbol = List.of("", "£", "€").get(random.nextInt(3));
  double accented = random.nextDouble() / 2;
  for (int lot = 1, lots = 2 + random.nextInt(200); lot <= lots; lot++) {
    String[] titles = random.nextDouble() < accented ? ACCENTED : PLAIN;
    text.append("%d\t%s\t%s%d\r\n".formatted(lot, titles[random.nextInt(titles.length)], symbol, 10 + random.nextInt(990)));
  }
  return text.toString();
}

String read(CharsetDetector detector, byte[] bytes) {
  return String.valueOf(detector.getString(bytes, null)).replace("\uFEFF", "");
}

@SuppressWarnings("deprecation")
CharsetDetector narrowedIcu() {
  var detector = new CharsetDetector();
  for (String name : CharsetDetector.getAllDetectableCharsets()) {
    detector.setDetectableCharset(name, name.startsWith("UTF-") || name.equals("ISO-8859-1"));
  }
  return detector;
}
