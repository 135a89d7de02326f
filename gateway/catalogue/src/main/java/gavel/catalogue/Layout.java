package gavel.catalogue;

import gavel.auction.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Tells a file's rows of data from its title and its repeated headers, or refuses the file. */
final class Layout {
  private static final Pattern NUMBER = Pattern.compile("\\p{Sc}?\\d[\\d.,]{0,30}\\p{L}?");

  private final Headings headings;
  private final Row header;
  private final List<Integer> required;

  Layout(Headings headings, Row header) {
    this.headings = headings;
    this.header = header;
    required =
        IntStream.range(0, header.cells().size())
            .filter(column -> headings.isRequired(header.cell(column).text()))
            .boxed()
            .toList();
  }

  /** The rows under the header. Files that were joined, or printed in pages, repeat it. */
  List<Row> data(List<Row> all) throws BadFile {
    int place = all.indexOf(header);
    var data = new ArrayList<Row>();
    for (Row row : all.subList(place + 1, all.size())) {
      if (!repeatsHeader(row)) {
        if (namesAField(row) && headings.missing(row).isEmpty()) {
          throw twoHeaders(row, header);
        }
        data.add(row);
      }
    }
    if (data.size() > Limits.MAX_IMPORT) {
      throw Rows.tooMany(data.get(Limits.MAX_IMPORT).number());
    }
    for (int above = 0; above < place && !data.isEmpty(); above++) {
      Row row = all.get(above);
      if (above + 1 < place && headings.missing(row).isEmpty()) {
        throw twoHeaders(header, row);
      }
      if (isLike(row, data.getFirst())) {
        throw new BadFile(
            row.number(),
            "the row is above the header in row %d; move it below, or delete it"
                .formatted(header.number()));
      }
    }
    return data;
  }

  private boolean repeatsHeader(Row row) {
    int columns = header.cells().size();
    return row.cells().equals(header.cells())
        || (columns > 1
            && row.cells().size() == columns
            && IntStream.range(0, columns)
                .allMatch(i -> row.cell(i).text().equalsIgnoreCase(header.cell(i).text())));
  }

  private boolean namesAField(Row row) {
    return headings.match(row.cell(required.getFirst()).text()) != null;
  }

  /** Whether a row has what is required, with numbers where a row of data has them. */
  private boolean isLike(Row row, Row data) {
    List<Integer> numbers = required.stream().filter(i -> isNumber(data.cell(i))).toList();
    return !numbers.isEmpty()
        && numbers.stream().allMatch(i -> isNumber(row.cell(i)))
        && required.stream().noneMatch(i -> row.cell(i).isEmpty());
  }

  private static boolean isNumber(Cell cell) {
    return NUMBER.matcher(cell.text()).matches();
  }

  private static BadFile twoHeaders(Row second, Row first) {
    return new BadFile(
        second.number(),
        "this header differs from the one in row %d; make them the same, or import each list apart"
            .formatted(first.number()));
  }
}
