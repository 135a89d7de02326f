package gavel.gateway.photographs;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import gavel.protocol.auction.LotEntry;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the lots that files are for. It is shown the sale's lots, and keeps only those named. */
public final class Matching {
  private static final Pattern LOT_WORD = Pattern.compile("(?i)^lot[ _.#-]*(?=[0-9])");
  private static final Pattern ZEROS = Pattern.compile("^0+(?=[0-9])");

  /** What a system leaves in a folder. */
  private static final Pattern LITTER = Pattern.compile("(?is)\\..*|thumbs\\.db|desktop\\.ini");

  public record Unmatched(String name, String reason) {}

  /** The files of each lot, in order, and those that are left out. */
  public record Matches(Map<String, List<String>> lots, List<Unmatched> unmatched) {}

  private record Lot(String id, String number, String reofferedAs) {}

  private final List<String> names;
  private final Map<String, List<Lot>> byNumber = new HashMap<>();
  private final Map<String, Set<String>> byListedFile = new HashMap<>();

  public Matching(List<String> names) {
    this.names = names.stream().filter(name -> !LITTER.matcher(name).matches()).toList();
    for (String name : this.names) {
      FileName file = FileName.of(name);
      byListedFile.put(file.key(), new LinkedHashSet<>());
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
      }
    }
    for (FileName file : Images.listed(entry.getSpec().getImagesList())) {
      Set<String> lots = byListedFile.get(file.key());
      if (lots != null && view.getReofferedAs().isEmpty()) {
        lots.add(view.getLot());
      }
    }
  }

  public Matches finish() {
    Map<String, Long> copies =
        names.stream()
            .map(FileName::of)
            .filter(FileName::isPicture)
            .collect(groupingBy(FileName::key, counting()));
    var matches = new Matches(new LinkedHashMap<>(), new ArrayList<>());
    for (String name : names) {
      FileName file = FileName.of(name);
      Set<String> listing = byListedFile.getOrDefault(file.key(), Set.of());
      List<String> lots = listing.isEmpty() ? numbered(file) : List.copyOf(listing);
      String reason = whyNot(file, copies.getOrDefault(file.key(), 0L), lots, !listing.isEmpty());
      if (reason != null) {
        matches.unmatched().add(new Unmatched(name, reason));
      } else {
        lots.forEach(lot -> matches.lots().computeIfAbsent(lot, _ -> new ArrayList<>()).add(name));
      }
    }
    var order = Comparator.comparing(FileName::of, FileName.ORDER);
    matches.lots().values().forEach(files -> files.sort(order));
    return matches;
  }

  private static @Nullable String whyNot(
      FileName file, long copies, List<String> lots, boolean listed) {
    if (!file.isPicture()) {
      return "is not named as a JPEG, PNG, TIFF, WebP, GIF or BMP file; export it as JPEG";
    }
    if (copies > 1) {
      return "has the same name as another file, apart from case or type; leave one out";
    }
    if (lots.isEmpty()) {
      return "matches no lot; name it LOT_NUMBER, as in 27_1.jpg, or list it in the catalogue";
    }
    return lots.size() > 1 && !listed
        ? "could be for lot " + String.join(" or ", lots) + "; name it LOT_NUMBER"
        : null;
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
    return Stream.concat(Stream.of(file.stem()), Stream.ofNullable(file.beforeNumber()))
        .flatMap(number -> Stream.of(number, LOT_WORD.matcher(number).replaceFirst("")));
  }

  private static String loosely(String number) {
    String composed = Normalizer.normalize(number, Normalizer.Form.NFC);
    return ZEROS.matcher(composed.toLowerCase(Locale.ROOT)).replaceFirst("");
  }
}
