package gavel.client;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** What everyone may see of a lot. Money is in minor units. */
public record LotState(
    String sale,
    String lot,
    String title,
    long version,
    String status,
    @Nullable Long price,
    @Nullable Long ask,
    long bids,
    @Nullable Boolean reserveMet,
    @Nullable Instant endsAt) {}
