package gavel.catalogue;

import java.util.List;

/**
 * Something that a column can hold.
 *
 * @param name its name in the schema, by which a ledger's refusal points at it
 * @param headings what houses call it, the usual name first
 */
record Field(String name, Use use, List<String> headings) {
  enum Use {
    REQUIRED,
    OPTIONAL,
    /** Any number of columns that the user maps to it. No heading is taken for it. */
    MAPPED,
    /** Any number of columns, numbered or not. */
    REPEATED,
    /** Any number of columns, each of which is saved under its own heading. */
    NAMED,
    /** Never saved, but it says what other columns mean, so it must agree with the sale. */
    CHECKED
  }

  static Field of(String name, Use use, String headings) {
    return new Field(name, use, List.of(headings.split(", ", 0)));
  }

  /** One of its headings, if this differs from that only in case, spaces and punctuation. */
  String usualSpelling(String heading) {
    return headings.stream()
        .filter(usual -> Headings.remark(heading).isEmpty())
        .filter(usual -> Headings.key(usual).equals(Headings.key(heading)))
        .findFirst()
        .orElse(heading);
  }

  String label() {
    return headings.getFirst();
  }
}
