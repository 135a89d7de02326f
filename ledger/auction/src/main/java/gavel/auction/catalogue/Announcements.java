package gavel.auction.catalogue;

import gavel.auction.state.Code;
import gavel.auction.state.History;
import gavel.auction.state.Sale;
import gavel.auction.state.SaleViews;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.Announce;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.store.SaleState.Message;
import org.jspecify.annotations.Nullable;

/**
 * A sale's two public messages, for the room and for bidders' pages. They travel with its edition,
 * so that no lot's state grows.
 */
public final class Announcements {
  public static final int MAX_CHARS = 200;

  private Announcements() {}

  public static Result announce(WorkingSet workingSet, Sale sale, Command command) {
    Announce announce = command.getAnnounce();
    if (!announce.getToRoom() && !announce.getToBidders()) {
      return Code.INVALID.result("a message is for the room, for bidders or for everyone");
    }
    Result refusal = check("text", announce.getText());
    if (refusal != null) {
      return refusal;
    }
    var message = Message.newBuilder().setText(announce.getText().strip()).build();
    show(workingSet, sale, command, message, announce.getToRoom(), announce.getToBidders());
    return Result.newBuilder().setSale(SaleViews.of(workingSet.shard, sale)).build();
  }

  static @Nullable Result check(String field, String text) {
    return SizeLimits.fits(text, MAX_CHARS) && text.chars().noneMatch(Character::isISOControl)
        ? null
        : Code.INVALID.result(field + " may have " + MAX_CHARS + " characters, on one line");
  }

  static void paused(WorkingSet workingSet, Sale sale, Command command) {
    String text = command.getPause().getMessage().strip();
    if (!text.isEmpty()) {
      var message = Message.newBuilder().setText(text).setUntilResumed(true).build();
      show(workingSet, sale, command, message, /* toRoom= */ true, /* toBidders= */ true);
    }
  }

  static void resumed(WorkingSet workingSet, Sale sale, Command command) {
    show(
        workingSet,
        sale,
        command,
        Message.getDefaultInstance(),
        sale.state.getRoomMessage().getUntilResumed(),
        sale.state.getBiddersMessage().getUntilResumed());
  }

  private static void show(
      WorkingSet workingSet,
      Sale sale,
      Command command,
      Message message,
      boolean toRoom,
      boolean toBidders) {
    var state = sale.state;
    boolean room = toRoom && !state.getRoomMessage().equals(message);
    boolean bidders = toBidders && !state.getBiddersMessage().equals(message);
    if (room) {
      state.setRoomMessage(message);
    }
    if (bidders) {
      state.setBiddersMessage(message);
    }
    if (room || bidders) {
      String one = toRoom ? "room" : "bidders";
      workingSet.history.add(
          sale,
          History.byStaff(Event.Type.ANNOUNCED, command)
              .setMessage(message.getText())
              .setCode(toRoom && toBidders ? "everyone" : one));
    }
  }
}
