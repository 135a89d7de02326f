package gavel.auction.house;

import gavel.auction.state.Access;
import gavel.auction.state.Code;
import gavel.auction.state.Keys;
import gavel.auction.state.Problems;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Actor.Role;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.house.Profile;
import java.util.regex.Pattern;

/**
 * Bidders' profiles, each one record of bounded size. No answer is stored, so saving again takes no
 * more room and leaves no copy for an erasure to find. See journal/profiles.md.
 */
public final class Profiles {
  /** About what a full one takes. */
  private static final int BYTES = 1_000;

  private static final Pattern LINE = Pattern.compile("\\P{Cc}*");
  private static final Pattern LINES = Pattern.compile("[\\P{Cc}\\n]*");

  private final WorkingSet workingSet;

  public Profiles(WorkingSet workingSet) {
    this.workingSet = workingSet;
  }

  /** For a command whose actor is a bidder. */
  public Result save(Command command) {
    Profile given = command.getSaveProfile();
    String house = command.getActor().getHouse();
    var problems = new Problems();
    problems.require(!house.contains("\0"), "house", SizeLimits.ID_RULE);
    check("name", given.getName(), 200, LINE, problems);
    check("email", given.getEmail(), 254, LINE, problems);
    check("telephone", given.getTelephone(), 40, LINE, problems);
    check("address", given.getAddress(), 500, LINES, problems);
    if (problems.any()) {
      return problems.refusal();
    }
    Keys key = Keys.profile(house, command.getActor().getSubject());
    Profile saved = find(key);
    if (given.getOnlyNotices()) {
      return replace(house, key, saved, saved.toBuilder().mergeFrom(choices(given)));
    }
    if (saved.getKey().equals(command.getKey())) {
      Profile kept = details(saved).build();
      // An erasure has left nothing to compare.
      return kept.equals(details(given).build()) || kept.equals(Profile.getDefaultInstance())
          ? result(saved)
          : Code.KEY_REUSED.result("the key was used for other details");
    }
    if (command.hasBasedOn() && command.getBasedOn() != saved.getRevision()) {
      return Code.EDITED_MEANWHILE.result("the profile has been changed since; read it again");
    }
    var next = details(given).mergeFrom(choices(saved)).mergeFrom(choices(given));
    return replace(house, key, saved, next.setKey(command.getKey()));
  }

  /** Those about notices that have been made. */
  private static Profile choices(Profile profile) {
    var choices = Profile.newBuilder();
    if (profile.hasEmailNotices()) {
      choices.setEmailNotices(profile.getEmailNotices());
    }
    if (profile.hasTextNotices()) {
      choices.setTextNotices(profile.getTextNotices());
    }
    return choices.build();
  }

  private Result replace(String house, Keys key, Profile saved, Profile.Builder changed) {
    if (saved.getRevision() == 0) {
      workingSet.storedBytes.add(house, BYTES);
    }
    Profile next = changed.setRevision(workingSet.shard.nextRevision(saved)).build();
    workingSet.records.put(key, next);
    return result(next);
  }

  /** A bidder is given their own, whomever the query names. */
  public Result read(Query query) {
    Actor actor = query.getActor();
    boolean own = Access.hasRole(actor, Role.BIDDER);
    if (!own && !Access.hasRole(actor, Role.VIEWER)) {
      return Access.forbidden(Role.VIEWER);
    }
    return result(
        find(Keys.profile(actor.getHouse(), own ? actor.getSubject() : query.getBidder())));
  }

  private static Profile.Builder details(Profile profile) {
    return Profile.newBuilder()
        .setName(profile.getName())
        .setEmail(profile.getEmail())
        .setTelephone(profile.getTelephone())
        .setAddress(profile.getAddress());
  }

  private static void check(String field, String text, int most, Pattern form, Problems problems) {
    problems.require(
        SizeLimits.fits(text, most) && form.matcher(text).matches(),
        field,
        "may have " + most + " characters, and no control characters");
  }

  private Profile find(Keys key) {
    Profile saved = workingSet.records.find(key, Profile.parser());
    return saved == null ? Profile.getDefaultInstance() : saved;
  }

  private static Result result(Profile profile) {
    return Result.newBuilder().setProfile(profile.toBuilder().clearKey()).build();
  }
}
