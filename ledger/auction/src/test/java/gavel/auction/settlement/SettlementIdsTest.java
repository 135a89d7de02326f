package gavel.auction.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettlementIdsTest {
  /** These came from 0.6.0. Another id for the same lot would charge its buyer again. */
  @ParameterizedTest
  @CsvSource({
    "spring, 1, stl_088d68db5e1d12ad70f93956287f8a5e",
    "spring, 007, stl_94995045d758d0fa58413e138e3eae52",
    "spring, 7, stl_e6e7560addb787b3ff37e54abcb0e6a1",
    "spring, 27A-R, stl_c7e77a4359786bbb5d94881e3aaabd8f",
    "ab, c, stl_181d1ffbea33d541ab6cabf28d5fc599",
    "a, bc, stl_e6562c51a17a9f9010f3cde897f8e5b3",
    "printemps-é, 壺, stl_70dfcbc2f5fe3cce75a7de909db8af4c",
  })
  void anIdNeverChanges(String sale, String lot, String id) {
    assertThat(SettlementIds.of(sale, lot)).isEqualTo(id);
  }
}
