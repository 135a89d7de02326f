package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.directory.BroadcasterPool;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class BroadcasterSourcesTest {
  private long madeAt;

  private String sources(int count, String before, String after) {
    var pool = BroadcasterPool.newBuilder().setMadeAt(++madeAt);
    IntStream.range(0, count).forEach(it -> pool.addMembersBuilder().setUrl(before + it + after));
    return BroadcasterSources.of(pool.build());
  }

  @Test
  @Tag("known-limit")
  void aLargePoolInACloudsDomainAllowsThatCloudsOtherHosts() {
    assertThat(sources(33, "https://vm", ".cloud.example")).isEqualTo(" wss://*.cloud.example");
  }

  @Test
  void namesASmallPoolsHostsAndALargeOnesDomainsButNeverATopLevelOne() {
    assertThat(sources(2, "https://b", ".example.com"))
        .isEqualTo(" wss://b0.example.com wss://b1.example.com");
    assertThat(sources(900, "https://b", ".bid.example.com:8443"))
        .isEqualTo(" wss://*.bid.example.com:8443");
    assertThat(sources(40, "https://b", ".com")).doesNotContain("*");
    assertThat(sources(40, "http://10.0.0.", ":80"))
        .doesNotContain("*")
        .contains(" ws://10.0.0.9:");
  }
}
