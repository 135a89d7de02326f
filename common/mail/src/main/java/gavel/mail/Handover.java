package gavel.mail;

/** What became of a message that a working server was offered. */
public sealed interface Handover {
  /** The server or the folder has it. */
  record Sent() implements Handover {}

  /** Its mailbox will never take it. */
  record Refused(String answer) implements Handover {}

  /** The server was given all of it and did not answer, so it may well be delivered. */
  record Unconfirmed(String cause) implements Handover {}
}
