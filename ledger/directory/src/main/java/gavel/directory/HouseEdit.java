package gavel.directory;

import gavel.protocol.LostAddress;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Fact;
import gavel.protocol.house.Endpoint;
import gavel.protocol.house.HouseBidder;
import gavel.protocol.house.HouseChange;
import gavel.protocol.house.Webhook;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A request to change something of a house's, beside what is recorded. */
public record HouseEdit(HouseRecords records, HouseChange asked) {
  /** Each costs every owner of the house a read of all its events. */
  public static final int MAX_WEBHOOKS = 16;

  /** How long a secret that has been replaced goes on signing beside the new one. */
  private static final long FORMER_SECRET_MILLIS = 24 * 3_600_000L;

  /** Revisions follow the time. With this many to a millisecond, they never run ahead of it. */
  private static final long REVISIONS_A_MILLISECOND = 1000;

  /** What to record, or null for a copy or a request that is refused. */
  Fact.@Nullable Builder fact(long stamp) {
    if (asked.getRevision() != 0) {
      // A restore gives back what was recorded.
      return records.underKeyOf(asked) == null ? Fact.newBuilder().setHouseChange(asked) : null;
    }
    if (records.underKeyOf(asked) != null || refusal() != null || losesNothing()) {
      return null;
    }
    HouseChange last = Objects.requireNonNullElse(last(), HouseChange.getDefaultInstance());
    long next = Math.max(records.revision(asked.getHouse()), asked.getAccounts().getRevision()) + 1;
    var change =
        asked.toBuilder()
            .clearBasedOn()
            .setAt(stamp)
            .setRevision(Math.max(next, stamp * REVISIONS_A_MILLISECOND))
            .setCreated(last.getRevision() == 0);
    switch (asked.getSubjectCase()) {
      case ACCOUNTS -> change.setAccounts(merged(last.getAccounts(), asked.getAccounts(), stamp));
      case WEBHOOK -> change.setWebhook(merged(last.getWebhook(), asked.getWebhook(), stamp));
      case BIDDER -> change.setBidder(merged(last.getBidder(), asked.getBidder(), stamp));
      case RETENTION, SUBJECT_NOT_SET -> {}
    }
    return Fact.newBuilder().setHouseChange(change);
  }

  /** Once it has been logged: the first change under its key, or why there is none. */
  public Answer answer() {
    HouseChange first = records.underKeyOf(asked);
    if (first != null) {
      return Answer.newBuilder().setHouse(records.page(asked.getHouse(), List.of(first))).build();
    }
    if (losesNothing()) {
      return Answer.getDefaultInstance();
    }
    String refusal = refusal();
    return refusal == null
        ? ControlAnswers.unavailable("the change is not in this copy yet")
        : ControlAnswers.refused(refusal);
  }

  /** Whether a request asks for what was first recorded under its key, however it is written. */
  public static boolean isCopy(HouseChange asked, HouseChange first) {
    return asked.getSubjectCase() == first.getSubjectCase()
        && (asked.getDigest().equals(first.getDigest())
            || (asked.getReason().equals(first.getReason()) && asksFor(asked, first)));
  }

  private static boolean asksFor(HouseChange asked, HouseChange first) {
    return switch (asked.getSubjectCase()) {
      case ACCOUNTS ->
          asksFor(asked.getAccounts(), first.getAccounts(), first.getAt())
              && asked.getReplaced().equals(first.getReplaced());
      case WEBHOOK -> {
        Webhook made = first.getWebhook();
        yield asksFor(asked.getWebhook().getEndpoint(), made.getEndpoint(), first.getAt())
            && asked.getWebhook().toBuilder().setEndpoint(made.getEndpoint()).build().equals(made);
      }
      case BIDDER ->
          merged(first.getBidder(), asked.getBidder(), first.getAt()).equals(first.getBidder());
      case RETENTION -> asked.getRetention().equals(first.getRetention());
      case SUBJECT_NOT_SET -> false;
    };
  }

  /** A first secret is new whether or not that was asked for. */
  private static boolean asksFor(Endpoint asked, Endpoint made, long at) {
    boolean replacedSecret = made.getFormerUntil() == at + FORMER_SECRET_MILLIS;
    boolean firstSecret = made.getSince() == at && !replacedSecret;
    return asked.getUrl().equals(made.getUrl())
        && (firstSecret || asked.getNewSecret() == replacedSecret);
  }

  private @Nullable HouseChange last() {
    return records.last(asked);
  }

  /** Whether a recovery tells of an address that is recorded, or has since been replaced. */
  private boolean losesNothing() {
    return LostAddress.is(asked.getAccounts())
        && records.hasAccountsSince(asked.getHouse(), asked.getAccounts().getRevision());
  }

  private @Nullable String refusal() {
    HouseChange last = last();
    if (asked.hasBasedOn() && asked.getBasedOn() != (last == null ? 0 : last.getRevision())) {
      return "edited_meanwhile";
    }
    if (!asked.hasWebhook() || last != null) {
      return null;
    }
    if (asked.getWebhook().getDeleted()) {
      return "no_such_webhook";
    }
    return records.webhooks(asked.getHouse()).size() < MAX_WEBHOOKS ? null : "too_many_webhooks";
  }

  private static Webhook merged(Webhook last, Webhook asked, long stamp) {
    return asked.getDeleted()
        ? asked
        : asked.toBuilder()
            .setEndpoint(merged(last.getEndpoint(), asked.getEndpoint(), stamp))
            .build();
  }

  private static Endpoint merged(Endpoint last, Endpoint asked, long stamp) {
    var next = last.toBuilder().setUrl(asked.getUrl());
    if (last.getSince() == 0) {
      next.setSince(LostAddress.is(asked) ? asked.getSince() : stamp);
    }
    if (last.getSecret().isEmpty()) {
      next.setSecret(asked.getSecret());
    } else if (asked.getNewSecret()) {
      next.setSecret(asked.getSecret())
          .setFormerSecret(last.getSecret())
          .setFormerUntil(stamp + FORMER_SECRET_MILLIS);
    }
    return next.build();
  }

  private static HouseBidder merged(HouseBidder last, HouseBidder asked, long stamp) {
    return asked.getErases()
        ? asked.toBuilder().setStatus(last.getStatus()).setErasedAt(stamp).build()
        : asked.toBuilder().setErasedAt(last.getErasedAt()).build();
  }
}
