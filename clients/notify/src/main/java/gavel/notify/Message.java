package gavel.notify;

/**
 * A notice in words. None of them is a bidder's.
 *
 * @param id the same in every repeat
 * @param gist what it says that an earlier one under its key may not have
 * @param to an email address or a telephone number
 */
record Message(
    String id,
    Notice.Key key,
    String type,
    String gist,
    String to,
    String subject,
    String text,
    String url,
    String stopUrl)
    implements Verdict {}
