package gavel.gateway.photographs;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import gavel.protocol.auction.LotEntry;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the lots that files are for. It is shown the sale's lots, and keeps only those named. */
public final class Matching {
  private static final Pattern LOT_WORD = Pattern.compile("(?i)^lot[ _.#-]*(?=[0-9])");
  private static final Pattern ZEROS = Pattern.compile("^0+(?=[0-9])");

  private static final int TITLE_CHARS = 60;

  /** What a system leaves in a folder. */
  private static final Pattern LITTER = Pattern.compile("(?is)\\..*|thumbs\\.db|desktop\\.ini");

  public record Unmatched(String name, String reason) {}

  /** The files of each lot, in order, the lots' titles, and the files that are left out. */
  public record Matches(
      Map<String, List<String>> lots, Map<String, String> titles, List<Unmatched> unmatched) {}

  private record Lot(String id, String number, String reofferedAs) {}

  /** A lot that has, or awaits, a file of some name. */
  private record Holder(String lot, Images.Source source) {}

  /** A file's lots, or why it has none. {@code place} is the same for copies of one photograph. */
  private record Found(
      String name, String place, List<String> lots, boolean listed, @Nullable String doubt) {}

  private final List<String> names;
  private final Map<String, List<Lot>> byNumber = new HashMap<>();
  private final Map<String, List<Holder>> byFile = new HashMap<>();
  private final Map<String, String> titles = new HashMap<>();

  /** The folders that files are sent from, and whether the catalogue names each. */
  private final Map<String, Boolean> folders = new HashMap<>();

  public Matching(List<String> names) {
    this.names =
        names.stream()
            .filter(name -> !LITTER.matcher(FileName.withoutFolder(name)).matches())
            .toList();
    for (String name : this.names) {
      FileName file = FileName.of(name);
      byFile.put(file.key(), new ArrayList<>());
      folders.put(file.folder(), false);
      numbersIn(file).forEach(number -> byNumber.put(loosely(number), new ArrayList<>()));
    }
  }

  public void consider(LotEntry entry) {
    var view = entry.getView();
    // A re-offer may keep the number of the lot that it stands for.
    for (String number : Stream.of(view.getLot(), view.getNumber()).distinct().toList()) {
      List<Lot> alike = byNumber.get(loosely(number));
      if (alike != null && !number.isEmpty()) {
        alike.add(new Lot(view.getLot(), number, view.getReofferedAs()));
        noteTitle(entry);
      }
    }
    for (Images.Source source : Images.sources(entry.getSpec().getImagesList())) {
      List<Holder> holders = byFile.get(source.file().key());
      if (holders != null && view.getReofferedAs().isEmpty()) {
        holders.add(new Holder(view.getLot(), source));
        noteTitle(entry);
      }
      for (String path = source.file().folder();
          !path.isEmpty();
          path = path.substring(path.indexOf('/') + 1)) {
        folders.replace(path, true);
      }
    }
  }

  private void noteTitle(LotEntry entry) {
    String title = entry.getSpec().getTitle();
    boolean isLong = title.codePointCount(0, title.length()) > TITLE_CHARS;
    titles.put(
        entry.getView().getLot(),
        isLong ? title.substring(0, title.offsetByCodePoints(0, TITLE_CHARS)) + "..." : title);
  }

  public Matches finish() {
    List<Found> all = names.stream().map(this::find).toList();
    Map<String, Long> copies =
        all.stream()
            .filter(found -> FileName.of(found.name()).isPicture())
            .collect(groupingBy(Found::place, counting()));
    Map<String, String> renumbered = renumbered(all);
    var matches = new Matches(new LinkedHashMap<>(), titles, new ArrayList<>());
    for (Found found : all) {
      String name = found.name();
      String reason = whyNot(found, copies.getOrDefault(found.place(), 0L), renumbered);
      if (reason != null) {
        matches.unmatched().add(new Unmatched(name, reason));
      } else {
        found
            .lots()
            .forEach(lot -> matches.lots().computeIfAbsent(lot, _ -> new ArrayList<>()).add(name));
      }
    }
    var order = Comparator.comparing(FileName::of, FileName.ORDER);
    matches.lots().values().forEach(files -> files.sort(order));
    return matches;
  }

  /** A folder counts only where it tells two of the catalogue's files apart. */
  private Found find(String name) {
    FileName file = FileName.of(name);
    List<Holder> listing = holders(file).filter(it -> it.source().listed()).toList();
    if (listing.isEmpty()) {
      return new Found(name, file.key(), numbered(file), false, null);
    }
    List<Holder> beside = listing.stream().filter(it -> it.source().file().isBeside(file)).toList();
    List<Holder> meant = beside.isEmpty() ? listing : beside;
    List<String> paths = meant.stream().map(it -> it.source().file().folder()).distinct().toList();
    boolean isElsewhere =
        beside.isEmpty()
            && !paths.getFirst().isEmpty()
            && folders.getOrDefault(file.folder(), false);
    String doubt =
        paths.size() > 1 || isElsewhere
            ? "is listed in the catalogue under \"%s\"; send it in a folder of that name"
                .formatted(String.join("\" and \"", paths.stream().limit(2).toList()))
            : null;
    List<String> lots = meant.stream().map(Holder::lot).distinct().toList();
    return new Found(
        name, (doubt == null ? paths.getFirst() : file.folder()) + file.key(), lots, true, doubt);
  }

  private Stream<Holder> holders(FileName file) {
    return byFile.getOrDefault(file.key(), List.of()).stream();
  }

  /** The lots that files name though other goods have had those files, each with one such lot. */
  private Map<String, String> renumbered(List<Found> all) {
    Map<String, String> others = new HashMap<>();
    for (Found found : all) {
      if (!found.listed() && found.lots().size() == 1) {
        List<String> having = holders(FileName.of(found.name())).map(Holder::lot).toList();
        if (!having.isEmpty() && !having.contains(found.lots().getFirst())) {
          others.putIfAbsent(found.lots().getFirst(), having.getFirst());
        }
      }
    }
    return others;
  }

  private static @Nullable String whyNot(Found found, long copies, Map<String, String> renumbered) {
    List<String> lots = found.lots();
    if (!FileName.of(found.name()).isPicture()) {
      return "is not named as a JPEG, PNG, TIFF, WebP, GIF or BMP file; export it as JPEG";
    }
    if (copies > 1) {
      return "has the same name as another file, apart from case or type; leave one out";
    }
    if (found.listed()) {
      return found.doubt();
    }
    if (lots.isEmpty()) {
      return "matches no lot; name it LOT_NUMBER, as in 27_1.jpg, or list it in the catalogue";
    }
    if (lots.size() > 1) {
      return "could be for lot " + String.join(" or ", lots) + "; name it LOT_NUMBER";
    }
    String other = renumbered.get(lots.getFirst());
    return other == null
        ? null
        : "may be of lot %s, which has photographs that are named for lot %s; if it is of the present lot %2$s, name it as in \"Lot %2$s (1).jpg\""
            .formatted(other, lots.getFirst());
  }

  private List<String> numbered(FileName file) {
    return numbersIn(file).flatMap(this::lotsCalled).distinct().toList();
  }

  /** Case and leading zeros count only where they tell two lots apart. */
  private Stream<String> lotsCalled(String number) {
    List<Lot> alike = byNumber.getOrDefault(loosely(number), List.of());
    List<Lot> exact = alike.stream().filter(lot -> lot.number().equals(number)).toList();
    List<Lot> lots = exact.isEmpty() ? alike : exact;
    return lots.stream()
        .filter(lot -> lots.stream().noneMatch(later -> later.id().equals(lot.reofferedAs())))
        .map(Lot::id);
  }

  private static Stream<String> numbersIn(FileName file) {
    return Stream.of(file.stem(), file.beforeNumber(), file.withLetterJoined())
        .flatMap(Stream::ofNullable)
        .flatMap(number -> Stream.of(number, LOT_WORD.matcher(number).replaceFirst("")));
  }

  private static String loosely(String number) {
    String composed = Normalizer.normalize(number, Normalizer.Form.NFC);
    return ZEROS.matcher(composed.toLowerCase(Locale.ROOT)).replaceFirst("");
  }
}
