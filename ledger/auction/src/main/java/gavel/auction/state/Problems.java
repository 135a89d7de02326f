package gavel.auction.state;

import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.store.Import;
import java.util.ArrayList;
import java.util.List;

/** Collects everything that is wrong with a request, so that one refusal can list it all. */
public final class Problems {
  private static final int MAX_KEPT = 1_000;

  private final List<Refusal.Problem> problems = new ArrayList<>();
  private int unlisted;
  private boolean invalid;
  private Code conflict = Code.INVALID;
  private int index;
  private String id = "";

  public Problems() {}

  /** Carries on from what the earlier steps of an import kept. */
  public Problems(Import.Faults kept) {
    if (kept.getListedCount() > 0) {
      problems.addAll(kept.getListedList());
      unlisted = kept.getUnlisted();
      conflict = Code.valueOf(kept.getCode());
      invalid = conflict == Code.INVALID;
    }
  }

  public Import.Faults toKeep() {
    int listed = Math.min(problems.size(), MAX_KEPT);
    return Import.Faults.newBuilder()
        .addAllListed(problems.subList(0, listed))
        .setUnlisted(unlisted + problems.size() - listed)
        .setCode(code().name())
        .build();
  }

  /** Moves on to an item of a list. */
  public void at(int index, String id) {
    this.index = index;
    this.id = SizeLimits.isId(id) ? id : "";
  }

  public void require(boolean condition, String field, String rule) {
    if (!condition) {
      invalid = true;
      add(field, rule);
    }
  }

  /** Notes a field that is well formed, but that the sale's state does not allow. */
  public void conflict(Code code, String field, String reason) {
    conflict = code;
    add(field, reason);
  }

  public void title(String title) {
    require(!title.isBlank(), "title", "is required");
    line("title", title);
  }

  public void line(String field, String text) {
    require(
        SizeLimits.fits(text, SizeLimits.MAX_LINE),
        field,
        "is over " + SizeLimits.MAX_LINE + " characters");
  }

  public void text(String field, String text) {
    require(
        SizeLimits.fits(text, SizeLimits.MAX_TEXT),
        field,
        "is over " + SizeLimits.MAX_TEXT + " characters");
  }

  public void amount(String field, long amount) {
    require(SizeLimits.isAmount(amount), field, SizeLimits.AMOUNT_RULE);
  }

  public void amountOrZero(String field, long amount) {
    require(amount == 0 || SizeLimits.isAmount(amount), field, SizeLimits.AMOUNT_RULE);
  }

  public void within(String field, long value, long least, long most) {
    if (value < least || value > most) {
      require(false, field, "must be from " + least + " to " + most);
    }
  }

  public boolean any() {
    return !problems.isEmpty();
  }

  public Result refusal() {
    Refusal.Problem first = problems.getFirst();
    String detail =
        (first.getId().isEmpty() ? "" : SizeLimits.quote(first.getId()) + ": ")
            + first.getDetail()
            + (problems.size() == 1 ? "" : ", and " + (problems.size() + unlisted - 1) + " more");
    return Code.result(
        code().refusal(detail).addAllProblems(problems).setUnlistedProblems(unlisted));
  }

  private Code code() {
    return invalid ? Code.INVALID : conflict;
  }

  private void add(String field, String rule) {
    problems.add(
        Refusal.Problem.newBuilder()
            .setIndex(index)
            .setId(id)
            .setField(field)
            .setDetail(field + " " + rule)
            .build());
  }
}
