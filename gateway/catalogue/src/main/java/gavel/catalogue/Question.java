package gavel.catalogue;

import java.util.List;

/**
 * A column, or a row above the header, that the user must map or skip.
 *
 * @param name as the options map and skip take it
 * @param example some of what it holds
 * @param field what it is taken for, if the doubt is that another column is too; or empty
 * @param choices the fields that it may be mapped to
 */
public record Question(String name, String example, String field, List<String> choices) {}
