package gavel.gateway.wire;

import io.netty.buffer.ByteBuf;

/** What can be told of TLS input without decrypting it. */
final class TlsRecords {
  /** How much more than the least a record usually carries: its type, and Java's padding. */
  static final int SPREAD_BYTES = 17;

  private static final int HEADER_BYTES = 5;
  private static final int TAG_BYTES = 16;
  private static final int APPLICATION_DATA = 0x170303;

  private TlsRecords() {}

  /** A bound on what a read holds if it is just one record, and else {@code Integer.MAX_VALUE}. */
  static int mostPlainBytes(ByteBuf input) {
    int body = input.readableBytes() - HEADER_BYTES;
    boolean isOneRecord =
        body >= TAG_BYTES
            && input.getUnsignedMedium(input.readerIndex()) == APPLICATION_DATA
            && input.getUnsignedShort(input.readerIndex() + 3) == body;
    return isOneRecord ? body - TAG_BYTES : Integer.MAX_VALUE;
  }
}
