package gavel.catalogue;

/**
 * One thing wrong with a file.
 *
 * @param row as a spreadsheet numbers it; 0 for the file as a whole
 * @param column its heading; empty for a whole row
 * @param cell its address, such as C12; empty for a whole row
 */
public record Fault(int row, String column, String cell, String message) {
  static Fault ofRow(int row, String message) {
    return new Fault(row, "", "", message);
  }
}
