package gavel.auction.state;

import java.text.Normalizer;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What was typed into a search box.
 *
 * @param words folded, and longest first, since that is usually the rarest
 * @param number all of it, which may name a lot or a paddle
 */
public record SearchTerms(List<String> words, String number) {
  /** An initial also ends a word, since a title may have a space after it. */
  private static final Pattern SEPARATORS =
      Pattern.compile("[\\s,;:\"“”„«»()\\p{Pd}]+|(?<=(?<![\\p{L}\\d])\\p{L}\\.)(?=\\p{L})");

  private static final Pattern LOT =
      Pattern.compile(
          "(?i)^(lot(?=[\\s#\\d]))?\\s*((no\\.?|nr\\.?|number|№)(?=[\\s#\\d]))?\\s*#?\\s*");

  /** As in 1881-S and SR-71. */
  private static final Pattern HYPHEN_IN_A_CODE =
      Pattern.compile("\\p{Pd}((?<=\\d.)(?=\\p{L})|(?<=\\p{L}.)(?=\\d))");

  private static final Pattern PLURAL = Pattern.compile("\\p{L}{2,}[\\p{L}&&[^s]]s");
  private static final Pattern PLURAL_IN_ES = Pattern.compile(".+(s|x|z|ch|sh|o)es");

  /** Accents, the vowel marks of Hebrew and Arabic, and invisible marks such as a soft hyphen. */
  private static final Pattern UNTYPED =
      Pattern.compile(
          "[\\p{InCombiningDiacriticalMarks}\\p{Cf}[\\p{Mn}&&[\\p{InHebrew}\\p{InArabic}]]]");

  /** Each letter's folding, once it has been met. Threads may race to store equal strings. */
  private static final @Nullable String[] FOLDED = new String[Character.MAX_VALUE + 1];

  public static SearchTerms of(String typed) {
    List<String> words =
        SEPARATORS
            .splitAsStream(fold(typed))
            .filter(word -> !word.isEmpty())
            .distinct()
            .sorted(Comparator.comparingInt(String::length).reversed())
            .toList();
    return new SearchTerms(words, typed.strip());
  }

  /** The number without any "Lot", "No." or "#" before it. */
  public String bareNumber() {
    return LOT.matcher(number).replaceFirst("");
  }

  /** A folded word, and what it may be the regular English plural of. */
  record Word(String text, List<String> singulars) {}

  List<Word> wordsOfTitles() {
    return words.stream().map(word -> new Word(word, singulars(word))).toList();
  }

  private static List<String> singulars(String word) {
    if (!PLURAL.matcher(word).matches()) {
      return List.of();
    }
    String stem = word.substring(0, word.length() - 1);
    if (word.endsWith("ies")) {
      return List.of(stem, word.substring(0, word.length() - 3) + "y");
    }
    return PLURAL_IN_ES.matcher(word).matches()
        ? List.of(stem, word.substring(0, word.length() - 2))
        : List.of(stem);
  }

  /** A title as it is searched. Typed words are split at hyphens, so they match either way. */
  static String foldTitle(String title) {
    return HYPHEN_IN_A_CODE.matcher(fold(title)).replaceAll("");
  }

  /**
   * Takes out case, accents and apostrophes. It goes letter by letter, since lowering or
   * normalising a whole word depends on its context, and can be very slow.
   */
  public static String fold(String text) {
    var folded = new StringBuilder(text.length());
    for (int at = 0; at < text.length(); ) {
      int letter = text.codePointAt(at);
      at += Character.charCount(letter);
      String known = letter < FOLDED.length ? FOLDED[letter] : Character.toString(lower(letter));
      if (known == null) {
        known = foldLetter(letter);
        FOLDED[letter] = known;
      }
      folded.append(known);
    }
    return folded.toString();
  }

  private static String foldLetter(int letter) {
    String parts = Normalizer.normalize(Character.toString(letter), Normalizer.Form.NFKD);
    var plain = new StringBuilder();
    UNTYPED
        .matcher(parts)
        .replaceAll("")
        .replace('⁄', '/')
        .codePoints()
        .forEach(c -> plain.appendCodePoint(lower(c)));
    return switch (letter == '´' ? "'" : plain.toString()) {
      case "'", "‘", "’", "ʼ", "ʻ", "`" -> "";
      case "ß" -> "ss";
      case "æ" -> "ae";
      case "œ" -> "oe";
      case "ø" -> "o";
      case "ł" -> "l";
      case "đ", "ð" -> "d";
      case "ħ" -> "h";
      case String other -> other;
    };
  }

  private static int lower(int letter) {
    return Character.toLowerCase(Character.toUpperCase(letter));
  }
}
