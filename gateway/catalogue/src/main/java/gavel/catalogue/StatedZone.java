package gavel.catalogue;

import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.TextStyle;
import java.util.List;
import java.util.Locale;
import java.util.TimeZone;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The zones that a heading or a column says that times are in, such as UTC, EST or Paris. */
record StatedZone(List<String> names) {
  static final StatedZone NONE = new StatedZone(List.of());

  private static final String PLACES =
      ZoneId.getAvailableZoneIds().stream()
          .filter(id -> id.matches("(Africa|America|Asia|Australia|Europe|Pacific)/.*"))
          .map(id -> id.substring(id.lastIndexOf('/') + 1).replace("_", "[_ ]"))
          .collect(Collectors.joining("|"));

  private static final Pattern NAME =
      Pattern.compile(
          String.join(
              "|",
              "(?<![\\p{L}\\d])(?:(?i:utc|gmt) ?(?:[+-] ?\\d[\\d:]*)?",
              "[+-]\\d[\\d:]*",
              "(?i:(?:africa|america|asia|atlantic|australia|europe|indian|pacific|etc|us)/[\\w/+-]+)",
              "(?i:" + PLACES + "|uk|z|zulu|msk|mes?z|[a-z]{1,2}[sd]t|[ecmp]t|[cew]et)",
              "[A-Z]{2,3}T)(?!\\p{L})"));

  private static final Pattern WORD = Pattern.compile("\\p{L}+");
  private static final Pattern LONG_WORD = Pattern.compile("\\p{L}{4}");
  private static final Pattern SUMMER = Pattern.compile("(?i)\\b(daylight|summer)\\b");
  private static final Pattern NORTH_AMERICAN = Pattern.compile("(?i)^US | US( Canada)?$");

  /** Words that are not understood count as one more name, which must be the zone's own. */
  static StatedZone in(String text) {
    String rest = placeIn(NAME.matcher(text).replaceAll(" "));
    Stream<String> names = NAME.matcher(text).results().map(name -> name.group().strip());
    return new StatedZone(
        Stream.concat(
                Stream.concat(names, Stream.of(rest))
                    .filter(name -> !name.isEmpty() && !Remarks.isNoZone(name)),
                SUMMER.matcher(text).results().map(MatchResult::group))
            .toList());
  }

  /** The text of a date's format also has short words that are no zone, such as T, de and Uhr. */
  static StatedZone inFormat(String text) {
    return new StatedZone(
        in(text).names.stream()
            .filter(name -> NAME.matcher(name).matches() || LONG_WORD.matcher(name).find())
            .toList());
  }

  /** Such as "Central European" of "Central European Summer Time". */
  private static String placeIn(String text) {
    return WORD.matcher(text)
        .results()
        .map(MatchResult::group)
        .filter(word -> !Remarks.isNoZone(word))
        .collect(Collectors.joining(" "));
  }

  StatedZone and(StatedZone other) {
    return new StatedZone(Stream.concat(names.stream(), other.names.stream()).toList());
  }

  void require(ZonedDateTime read) throws Unreadable {
    for (String name : names) {
      if (!agrees(name, read) && !isOneOfBothSeasons(name, read.getZone())) {
        throw new Unreadable(
            "is said to be in %s, but would be read in %s; give the zone that is meant, or take %s out"
                .formatted(name, read.getZone(), name));
      }
    }
  }

  /** GMT alone is an offset, but GMT/BST is London all year. */
  private boolean isOneOfBothSeasons(String name, ZoneId zone) {
    List<String> seasons = seasons(zone).distinct().toList();
    return seasons.size() == 2 && seasons.contains(name) && names.containsAll(seasons);
  }

  private static Stream<String> seasons(ZoneId zone) {
    TimeZone named = TimeZone.getTimeZone(zone);
    return Stream.of(false, named.observesDaylightTime())
        .map(summer -> named.getDisplayName(summer, TimeZone.SHORT, Locale.US));
  }

  private static boolean agrees(String name, ZonedDateTime read) {
    String id = name.contains("/") ? name : name.replace(" ", "").toUpperCase(Locale.ROOT);
    try {
      ZoneId stated = ZoneId.of(id.equals("UK") ? "Europe/London" : id);
      return stated.getRules().getOffset(read.toInstant()).equals(read.getOffset());
    } catch (DateTimeException notAnId) {
      ZoneId zone = read.getZone();
      boolean summer = zone.getRules().isDaylightSavings(read.toInstant());
      return isLongName(name, read)
          || Stream.of(
                  zone.getId(),
                  zone.getId().replaceFirst(".*/", "").replace('_', ' '),
                  zone.getDisplayName(TextStyle.SHORT, Locale.US),
                  TimeZone.getTimeZone(zone).getDisplayName(summer, TimeZone.SHORT, Locale.US))
              .anyMatch(name::equalsIgnoreCase);
    }
  }

  /** Whether it is part of the zone's name at that time of year, as Greenwich is only in winter. */
  private static boolean isLongName(String name, ZonedDateTime read) {
    TimeZone zone = TimeZone.getTimeZone(read.getZone());
    if (SUMMER.matcher(name).matches()) {
      return zone.observesDaylightTime();
    }
    boolean summer = read.getZone().getRules().isDaylightSavings(read.toInstant());
    // Mexico's Central time and Arizona's Mountain time do not change with those of the US.
    String place = zone.observesDaylightTime() ? NORTH_AMERICAN.matcher(name).replaceAll("") : name;
    return place.equalsIgnoreCase(placeIn(zone.getDisplayName(summer, TimeZone.LONG, Locale.US)));
  }
}
