import com.glaforge.i18n.io.CharsetToolkit;
import com.glaforge.i18n.io.SmartEncodingInputStream;
import com.ibm.icu.text.CharsetDetector;
import org.apache.tika.detect.AutoDetectReader;
import org.apache.tika.detect.DefaultEncodingDetector;
import org.apache.tika.metadata.Metadata;
import org.eclipse.jgit.util.RawParseUtils;
import org.mozilla.universalchardet.ReaderFactory;

/** Counts the catalogues that each detector silently turns into the wrong text. */
static final String[] PLAIN = {
  "A George III mahogany longcase clock", "Pair of silver candlesticks", "Oak coffer, 17th century",
  "Heriz carpet", "Brass telescope on a tripod", "Oil on canvas, signed lower left"
};
static final String[] ACCENTED = {
  "Sèvres vase", "René Lalique bowl", "Fabergé frame", "Gallé cameo lamp", "Pietà, carved oak",
  "Artist’s proof", "“Untitled” – 1962", "12½ inch globe", "Jürgen Müller print", "Miró lithograph",
  "Bang & Olufsen, Søren design", "Château Pétrus 1982", "30 × 40 cm", "Niño with a dog",
  "Bought for €500", "Frame by Fabergé"
};

static final Charset WINDOWS = Charset.forName("windows-1252");
static final String PROSE = "The case is of oak with the original finish and there are some marks on the top";

interface Decoder {
  String decode(byte[] bytes) throws Exception;
}

void main() throws Exception {
  var decoders = new LinkedHashMap<String, Decoder>();
  decoders.put("juniversalchardet", bytes -> ReaderFactory.createBufferedReader(bytes).readAllAsString());
  decoders.put("ICU", bytes -> new CharsetDetector().getString(bytes, null));
  decoders.put("narrowed ICU", bytes -> narrowedIcu().getString(bytes, null));
  var tika = new DefaultEncodingDetector();
  decoders.put("Tika", bytes ->
      new AutoDetectReader(new ByteArrayInputStream(bytes), new Metadata(), tika).readAllAsString());
  decoders.put("guessencoding", bytes ->
      new SmartEncodingInputStream(new ByteArrayInputStream(bytes), bytes.length, WINDOWS).getReader().readAllAsString());
  decoders.put("padded guessencoding", bytes ->
      new String(bytes, new CharsetToolkit(Arrays.copyOf(bytes, bytes.length + 6), WINDOWS).guessEncoding()));
  decoders.put("JGit", bytes -> RawParseUtils.decode(WINDOWS, bytes));
  var kinds = new LinkedHashMap<String, Function<Random, String>>();
  kinds.put("many accents", this::catalogue);
  kinds.put("one accent", this::prose);
  for (var kind : kinds.entrySet()) {
    for (String encoding : List.of("windows-1252", "UTF-8", "x-UTF-16LE-BOM")) {
      var misread = new LinkedHashMap<String, Integer>();
      var random = new Random(1);
      for (int file = 0; file < 2000; file++) {
        String text = kind.getValue().apply(random);
        byte[] bytes = text.getBytes(encoding);
        for (var decoder : decoders.entrySet()) {
          String read = String.valueOf(decoder.getValue().decode(bytes)).replace("\uFEFF", "");
          misread.merge(decoder.getKey(), text.equals(read) ? 0 : 1, Integer::sum);
        }
      }
      IO.println("%s in %s, misread of 2000: %s".formatted(kind.getKey(), encoding, misread));
    }
  }
}

/** English descriptions of up to 200 KB, with one title that is not ASCII. In one of five it is the last cell. */
String prose(Random random) {
  var text = new StringBuilder("LotNum\tStartPrice\tDescription\tTitle\r\n");
  int lots = 1 + random.nextInt(random.nextBoolean() ? 20 : 2000);
  int odd = random.nextInt(5) == 0 ? lots : 1 + random.nextInt(lots);
  for (int lot = 1; lot <= lots; lot++) {
    String[] titles = lot == odd ? ACCENTED : PLAIN;
    text.append("%d\t100\t%s\t%s\r\n".formatted(lot, PROSE, titles[random.nextInt(titles.length)]));
  }
  return text.toString();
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

@SuppressWarnings("deprecation")
CharsetDetector narrowedIcu() {
  var detector = new CharsetDetector();
  for (String name : CharsetDetector.getAllDetectableCharsets()) {
    detector.setDetectableCharset(name, name.startsWith("UTF-") || name.equals("ISO-8859-1"));
  }
  return detector;
}
