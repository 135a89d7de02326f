package gavel.catalogue;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The usual columns of some program's files. A column may be listed as unused only if leaving it
 * out cannot change who may bid or what a bid buys a lot for.
 *
 * @param signature the headings by which its files are known; with none, it covers every file
 * @param fields the headings that mean a field in its files, if those lack the usual ones
 * @param unused the headings of what Gavel has no field for
 */
record Platform(Set<String> signature, Map<String, String> fields, Set<String> unused) {
  /** A sale's own results.csv. Its quantity is known to be that of a lot priced by the piece. */
  static final Platform GAVEL =
      of(
          "settlement_status",
          Map.of(),
          "status, buyer, paddle, hammer, premium, tax, total, price, bids, closed_at, settlement,"
              + " settlement_status, buyer_name, invoice, lines, platform");

  /** What the upload templates of LiveAuctioneers, HiBid and their like say of the goods. */
  private static final Platform ANY_CATALOGUE =
      of(
          "",
          Map.of(),
          "Category, Categories, Category Code, Subcategory, Origin, Style & Period, Creator, Artist,"
              + " Materials & Techniques, Medium, Circa, Provenance, Is Firearm, Height, Width, Depth,"
              + " Dimensions, Dimension Unit, Weight, Weight Unit, Quantity, Buy Now Price,"
              + " Exclude From Buy Now, Domestic Flat Shipping Price, Lot Reference Number,"
              + " Location Nickname, Sale Order, Inventory Type");

  private static final Platform LIVEAUCTIONEERS_EXPORT =
      of(
          "Lot, Lot ID, Pending Bids",
          Map.of(),
          "Lot ID, Reference Number, Bids, Pending Bids, Hits, Image Count, Live, Edited,"
              + " Shipping Height, Shipping Width, Shipping Depth, Shipping Dimension Unit,"
              + " Shipping Weight, Shipping Weight Unit, Shipping Quantity");

  private static final Platform THE_SALEROOM =
      of(
          "Number, StartPrice, CategoryCode",
          Map.of("Number", "Lot", "Main Image", "Image"),
          "Hammer, Lot Link, ExtraImages, BuyItNowPrice, Address, Postcode, TownCity, CountyState,"
              + " CountryCode, ShippingInfo");

  private static final Platform ANY_BIDDER_LIST =
      of(
          "",
          Map.of(),
          "Salutation, Company, Company Name, Phone, Phone Number, Telephone, Tel, Mobile, Fax,"
              + " Address, Address Line, Street, City, Town, County, Province, Postcode,"
              + " Postal Code, Zip, Zip Code, Country");

  /** Outside a postal address, a State may be that of the bidder's account. */
  private static final Platform WITH_CITIES = of("City", Map.of(), "State");

  /** A platform's own sums and words. The sale's charges, and its entry, stay as they are. */
  private static final Platform ANY_RESULTS =
      of(
          "",
          Map.of(),
          "Title, Lot Title, Description, Estimate, Low Estimate, High Estimate, Premium,"
              + " Buyer's Premium, Buyer Premium, Tax, VAT, Sales Tax, Total, Invoice, Invoice Number,"
              + " Lot Description, Estimate From, Estimate To");

  static final List<Platform> OF_RESULTS = List.of(ANY_RESULTS, ANY_BIDDER_LIST, WITH_CITIES);
  static final List<Platform> OF_CATALOGUES =
      List.of(ANY_CATALOGUE, GAVEL, LIVEAUCTIONEERS_EXPORT, THE_SALEROOM);
  static final List<Platform> OF_BIDDER_LISTS = List.of(ANY_BIDDER_LIST, WITH_CITIES);

  private static Platform of(String signature, Map<String, String> fields, String unused) {
    return new Platform(
        keys(signature),
        fields.entrySet().stream()
            .collect(toMap(field -> Headings.key(field.getKey()), Map.Entry::getValue)),
        keys(unused));
  }

  private static Set<String> keys(String headings) {
    return headings.isEmpty()
        ? Set.of()
        : Stream.of(headings.split(", ", 0)).map(Headings::key).collect(toSet());
  }

  boolean wrote(Row header) {
    return header.cells().stream()
        .map(cell -> Headings.key(cell.text()))
        .collect(toSet())
        .containsAll(signature);
  }

  /** A heading may be numbered, as Address 2 is. */
  boolean isUnused(String heading) {
    return unused.contains(Headings.unnumbered(Headings.key(heading)));
  }
}
