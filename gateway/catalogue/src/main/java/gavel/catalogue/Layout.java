package gavel.catalogue;

import gavel.auction.state.SizeLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Tells a file's rows of data from its title and its repeated headers, or refuses the file. */
final class Layout {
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
    if (data.size() > SizeLimits.MAX_IMPORT) {
      throw Rows.tooMany(data.get(SizeLimits.MAX_IMPORT).number());
    }
    for (int above = 0; above < place && !data.isEmpty(); above++) {
      Row row = all.get(above);
      if (above + 1 < place && headings.missing(row).isEmpty()) {
        throw twoHeaders(header, row);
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
    return !required.isEmpty() && headings.match(row.cell(required.getFirst()).text()) != null;
  }

  private static BadFile twoHeaders(Row second, Row first) {
    return new BadFile(
        second.number(),
        "this header differs from the one in row %d; make them the same, or import each list apart"
            .formatted(first.number()));
  }
}
