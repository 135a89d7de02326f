package gavel.gateway.auth;

import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.routing.Outcome;
import java.util.function.Consumer;

/** Puts a question to the ledgers, and calls back on the asker's loop with OK or REFUSED. */
public interface Directory {
  void ask(Ask ask, Consumer<Outcome<Answer>> done);
}
