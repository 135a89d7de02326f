package gavel.load.staff;

import gavel.load.check.FinalState.Booking;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Follows what the accounts receiver books for one sale. */
public final class Bookings {
  private final Staff staff;
  private final String sale;
  private final List<Booking> fullPages = new ArrayList<>();
  private String cursor = "";

  public Bookings(Staff staff, String sale) {
    this.staff = staff;
    this.sale = sale;
  }

  /** All bookings so far. Only the last page, which may have grown, is read again. */
  public List<Booking> read() throws IOException, InterruptedException {
    while (true) {
      JsonNode page = staff.bookings(sale, cursor);
      List<Booking> bookings = page.path("settlements").valueStream().map(Booking::of).toList();
      if (page.path("next").isNull()) {
        List<Booking> all = new ArrayList<>(fullPages);
        all.addAll(bookings);
        return all;
      }
      fullPages.addAll(bookings);
      cursor = page.path("next").asString();
    }
  }
}
