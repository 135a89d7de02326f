package gavel.simulator;

import gavel.protocol.wire.Topic;

/** Names a lot. */
record Lot(String sale, String id) {
  Topic topic() {
    return Topic.newBuilder().setSale(sale).setLot(id).build();
  }

  @Override
  public String toString() {
    return sale + "/" + id;
  }
}
