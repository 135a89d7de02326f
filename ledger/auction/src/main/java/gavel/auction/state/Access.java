package gavel.auction.state;

import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Actor.Role;
import gavel.protocol.auction.Result;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Who may do what, and in which house. */
public final class Access {
  private Access() {}

  /** Staff roles include the ones below them. Staff are not bidders. */
  public static boolean hasRole(Actor actor, Role needed) {
    Role role = actor.getRole();
    if (role == Role.UNRECOGNIZED
        || (!actor.getPlatform().isEmpty() && needed != Role.ANONYMOUS)
        || !SizeLimits.isId(actor.getSubject())) {
      return false;
    }
    return needed == Role.BIDDER ? role == Role.BIDDER : role.getNumber() >= needed.getNumber();
  }

  public static boolean isOfHouse(Actor actor, Sale sale) {
    return actor.getHouse().equals(sale.record().getHouse());
  }

  /** The refusal, or null if the actor has the role in this sale's house. */
  public static @Nullable Result check(Actor actor, Role needed, Sale sale) {
    if (!hasRole(actor, needed)) {
      return forbidden(needed);
    }
    return isOfHouse(actor, sale) ? null : otherHouse(needed, sale);
  }

  public static Result otherHouse(Role needed, Sale sale) {
    return needed == Role.BIDDER
        ? Code.FORBIDDEN.result("the bidder belongs to another house")
        : noSuchSale(sale.id);
  }

  public static Result forbidden(Role needed) {
    return Code.FORBIDDEN.result("this needs the role " + needed.name().toLowerCase(Locale.ROOT));
  }

  /**
   * To callers it is as if there were no such sale, but a gateway can tell that the id is taken.
   */
  public static Result hidden(Sale draft) {
    return Code.result(noSuchSale(draft.id).getRefusal().toBuilder().setSale(draft.id));
  }

  /** Only its own house's staff learn that there was such a sale. */
  public static Result deleted(Actor actor, Sale sale) {
    return check(actor, Role.VIEWER, sale) == null
        ? Code.SALE_DELETED.result("the sale " + SizeLimits.quote(sale.id) + " has been deleted")
        : hidden(sale);
  }

  public static Result noSuchSale(String sale) {
    return Code.NO_SUCH_SALE.result("there is no sale " + SizeLimits.quote(sale));
  }
}
