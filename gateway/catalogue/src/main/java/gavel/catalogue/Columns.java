package gavel.catalogue;

import gavel.catalogue.ColumnChoices.Mapping;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.dhatim.fastexcel.reader.CellAddress;
import org.jspecify.annotations.Nullable;

/**
 * Decides what each of a file's columns is. One that holds data is read as a field, or is left out
 * because the user or a {@link Platform} says so. Any other refuses the file, for it may hold a
 * reserve, a bar or a seller.
 */
final class Columns {
  private final Row header;
  private final Headings headings;
  private final ColumnChoices choices;
  private final Faults faults;
  private final List<Platform> platforms;
  private final Map<String, String> aliases = new HashMap<>();

  /** Each column's first cell that is not empty. */
  private final List<SheetCell> examples = new ArrayList<>();

  private final Map<String, List<Integer>> byField = new HashMap<>();
  private final SortedSet<Integer> ignored = new TreeSet<>();

  /** In a text file, a cell beyond the last column is refused by {@link TextShape}. */
  Columns(Row header, List<Row> rows, boolean text, Headings headings, Faults faults) {
    this.header = header;
    this.headings = headings;
    this.faults = faults;
    choices = headings.choices();
    platforms = headings.platforms().stream().filter(known -> known.wrote(header)).toList();
    if (!headings.knowsAllRequired(header)) {
      platforms.forEach(platform -> aliases.putAll(platform.fields()));
    }
    int most = text ? TextShape.columns(header, rows) : Rows.MAX_COLUMNS;
    rows.forEach(row -> noteExamples(row, most));
    var unknown = new ArrayList<Integer>();
    int merged = 0;
    for (int column = 0; column < width(); column++) {
      merged = header.cell(column).kind() == SheetCell.Kind.COVERED ? merged : column;
      Field field = field(column);
      Mapping mapping = choices.mapping(nameInChoices(column));
      if (mapping != null && headings.isForeign(mapping)) {
        faults.add(
            Fault.ofRow(
                0,
                "\"%s\" cannot be mapped to \"%s\"; the fields are %s"
                    .formatted(mapping.column(), mapping.field(), headings.labels())));
        continue;
      }
      if (field != null) {
        assign(column, field);
      } else if (hasData(column) || !heading(column).isEmpty()) {
        ignored.add(column);
      }
      if (field == null && hasData(column) && !isLeftOut(column)) {
        if (field(merged) == null) {
          unknown.add(column);
        } else {
          faults.refuse(
              header, merged, "is merged over several columns; give each its own heading");
        }
      }
    }
    if (!choices.skipsUnknown()) {
      unknown.forEach(this::refuseUnknown);
    } else if (!unknown.isEmpty()) {
      refuseUnusedMappings();
    }
    for (Field field : headings.required()) {
      if (of(field.name()).isEmpty()) {
        faults.add(
            Fault.ofRow(
                header.number(),
                "a column must be headed one of %s, or be mapped to %s"
                    .formatted(field.headings(), field.label())));
      }
    }
    if (headings.required().stream().filter(field -> of(field.name()).isEmpty()).count()
        > (choices.skipsUnknown() ? 0 : unknown.size())) {
      askForRequired();
    }
  }

  /** Offers every column that is not yet a required one, since too few are unknown. */
  private void askForRequired() {
    for (int column = 0; column < width(); column++) {
      Field field = field(column);
      if (hasData(column) && (field == null || field.use() != Field.Use.REQUIRED)) {
        ask(name(column), column, field == null ? "" : field.label());
      }
    }
  }

  /** Asks about each column with this heading and data that is left out, unknown to the user. */
  List<Question> overlooked(Field field) {
    return ignored.stream()
        .filter(i -> hasData(i) && isHeaded(heading(i), field) && !choices.skips(nameInChoices(i)))
        .map(
            i ->
                new Question(
                    name(i), Faults.shorten(example(i)), field.label(), List.of(field.label())))
        .toList();
  }

  private static boolean isHeaded(String heading, Field field) {
    return Headings.key(heading).equals(Headings.key(field.label()));
  }

  /** The columns of the field with this name. */
  List<Integer> of(String field) {
    return byField.getOrDefault(field, List.of());
  }

  /**
   * Those of the field that a ledger objects to, which may be one attribute or item of metadata.
   */
  List<Integer> blamedFor(String field) {
    return byField.containsKey(field)
        ? of(field)
        : Stream.concat(of("attributes").stream(), of("metadata").stream())
            .filter(column -> Headings.key(heading(column)).equals(Headings.key(field)))
            .toList();
  }

  /** Whether the field's column is headed as that field, and not merely mapped to it. */
  boolean isHeadedAs(Field field) {
    return of(field.name()).stream().allMatch(i -> field.equals(headings.known(heading(i))));
  }

  /** The columns that nothing is saved from, by their headings or else their letters. */
  List<String> ignored() {
    return ignored.stream().map(i -> heading(i).isEmpty() ? letter(i) : heading(i)).toList();
  }

  void ignore(Field... unused) {
    Stream.of(unused).forEach(field -> ignored.addAll(of(field.name())));
  }

  /** Asks what the field's column is, unless the user has said. */
  void doubt(Field field, String why) {
    for (int column : of(field.name())) {
      if (!choices.settles(nameInChoices(column))) {
        faults.refuse(header, column, why);
        ask(name(column), column, "");
      }
    }
  }

  /** Refuses a file that has data for a field beside another that says the same thing. */
  void refuseBeside(Field field, Field other) {
    for (int column : of(field.name())) {
      if (hasData(column)) {
        of(other.name()).forEach(first -> refuseSecond(first, column, other));
      }
    }
  }

  private void noteExamples(Row row, int width) {
    for (int column = 0; column < Math.min(width, row.cells().size()); column++) {
      if (column == examples.size()) {
        examples.add(row.cell(column));
      } else if (!hasData(column)) {
        examples.set(column, row.cell(column));
      }
    }
  }

  private @Nullable Field field(int column) {
    String name = nameInChoices(column);
    if (choices.settles(name)) {
      return headings.match(name);
    }
    if (platforms.contains(Platform.GAVEL) && isHeaded(name, Catalogue.QUANTITY)) {
      return Catalogue.QUANTITY;
    }
    return headings.isAmbiguous(name)
        ? null
        : headings.known(aliases.getOrDefault(Headings.key(name), name));
  }

  private boolean isLeftOut(int column) {
    return choices.skips(nameInChoices(column))
        || (!headings.isAmbiguous(heading(column))
            && platforms.stream().anyMatch(platform -> platform.isUnused(heading(column))));
  }

  private void assign(int column, Field field) {
    List<Integer> found = byField.computeIfAbsent(field.name(), _ -> new ArrayList<>());
    if (!found.isEmpty()
        && !Set.of(Field.Use.REPEATED, Field.Use.MAPPED, Field.Use.NAMED).contains(field.use())) {
      refuseSecond(found.getFirst(), column, field);
    }
    found.add(column);
    if (field.use() == Field.Use.REPEATED && Headings.number(heading(column)) > found.size()) {
      faults.refuse(
          header,
          column,
          "would be saved as number " + found.size() + "; put the columns before it first");
    }
    if (field.use() == Field.Use.CHECKED) {
      ignored.add(column);
    }
  }

  private void refuseSecond(int first, int second, Field field) {
    faults.refuse(
        header, second, "means the same as the column \"" + heading(first) + "\"; skip one");
    boolean alike = Headings.key(heading(first)).equals(Headings.key(heading(second)));
    for (int column : List.of(first, second)) {
      ask(alike ? letter(column) : name(column), column, field.label());
    }
  }

  /** It suggests no field: what "yes" means under an unknown heading is for the user to say. */
  private void refuseUnknown(int column) {
    faults.refuse(
        header,
        column,
        "%s, and the column holds data such as %s; map \"%s\" to a field, or skip it"
            .formatted(
                heading(column).isEmpty() ? "has no heading" : "is not a known heading",
                Faults.quote(example(column)),
                name(column)));
    ask(name(column), column, "");
  }

  /** A house may keep mappings for other files, but a misspelt one must not cost a column. */
  private void refuseUnusedMappings() {
    Set<@Nullable Mapping> used = new HashSet<>();
    for (int column = 0; column < width(); column++) {
      used.add(choices.mapping(nameInChoices(column)));
    }
    for (Mapping mapping : choices.mappings()) {
      if (!used.contains(mapping) && !headings.isForeign(mapping)) {
        faults.add(
            Fault.ofRow(
                header.number(),
                ("there is no column \"%s\" to map, and it may be one of the unknown ones that would be"
                        + " skipped; correct the name, or skip those by theirs")
                    .formatted(mapping.column())));
      }
    }
  }

  private void ask(String name, int column, String field) {
    faults.ask(new Question(name, Faults.shorten(example(column)), field, headings.labels()));
  }

  /** A letter says more than a heading, which two columns may share. */
  private String nameInChoices(int column) {
    return choices.settles(letter(column)) ? letter(column) : heading(column);
  }

  private String name(int column) {
    String name = nameInChoices(column).replace('\n', ' ');
    return name.isEmpty() || name.length() > ColumnChoices.MAX_NAME_CHARS ? letter(column) : name;
  }

  String heading(int column) {
    return header.cell(column).text();
  }

  private static String letter(int column) {
    return "column " + CellAddress.convertNumToColString(column);
  }

  private int width() {
    return Math.max(header.cells().size(), examples.size());
  }

  private boolean hasData(int column) {
    return column < examples.size() && !examples.get(column).isEmpty();
  }

  private String example(int column) {
    return hasData(column) ? examples.get(column).shown() : "";
  }
}
