package gavel.gateway.stream;

import gavel.ports.Loop;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Bounds the work that metered streams, all together, add to one turn of a lane. Each stream has a
 * rate, but anyone can open more, and a lane whose turns are long looks dead to the ledgers.
 */
final class Turnstile {
  /** About a thousand watches. */
  static final int UNITS_A_TURN = 5_000;

  private final Loop loop;
  private final Queue<Inlet> waiting = new ArrayDeque<>();
  private int spent;
  private boolean turnAsked;

  Turnstile(Loop loop) {
    this.loop = loop;
  }

  boolean isOpen() {
    return spent < UNITS_A_TURN && waiting.isEmpty();
  }

  void spend(int units) {
    spent += units;
    askForATurn();
  }

  void await(Inlet inlet) {
    waiting.add(inlet);
    askForATurn();
  }

  private void askForATurn() {
    if (!turnAsked) {
      turnAsked = true;
      loop.schedule(0, this::turn);
    }
  }

  private void turn() {
    turnAsked = false;
    spent = 0;
    while (spent < UNITS_A_TURN && !waiting.isEmpty()) {
      spend(1);
      Inlet inlet = waiting.remove();
      if (inlet.passSome()) {
        waiting.add(inlet);
      }
    }
  }
}
