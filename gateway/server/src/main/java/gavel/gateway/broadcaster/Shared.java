package gavel.gateway.broadcaster;

import static java.util.stream.Collectors.toUnmodifiableSet;

import gavel.gateway.Metrics;
import gavel.gateway.admission.BidRates;
import gavel.gateway.admission.Capacity;
import gavel.gateway.admission.ClientMemory;
import gavel.gateway.admission.Limits;
import gavel.gateway.admission.Places;
import gavel.gateway.api.Api;
import gavel.gateway.auth.IdentityProvider;
import gavel.gateway.auth.SelfMade;
import gavel.gateway.auth.Tokens;
import gavel.gateway.config.GatewayConfig;
import io.netty.handler.ssl.SslContext;
import java.time.InstantSource;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;

/** What a broadcaster's lanes have in common. For any thread. */
final class Shared {
  final GatewayConfig config;
  final Limits limits;
  final Tokens tokens;
  final ClientMemory memory;
  final Places places;
  final Metrics metrics;
  final PoolMetrics pool;
  final Api api;

  /** Open client sockets, from the moment that each is accepted. */
  final AtomicInteger sockets = new AtomicInteger();

  volatile boolean starting = true;
  volatile boolean draining;

  Shared(GatewayConfig config, IntSupplier capacity) {
    this.config = config;
    limits = config.limits();
    tokens = new Tokens(config.tokenSecrets(), config.providers(), InstantSource.system());
    memory = new ClientMemory(limits.clientBytes());
    places = new Places(limits.connections());
    metrics = new Metrics(config, sockets::get, capacity);
    pool = new PoolMetrics(metrics.registry);
    // It is not told whose providers let anyone sign up.
    var selfMade =
        new SelfMade(
            config.providers().stream().map(IdentityProvider::house).collect(toUnmodifiableSet()));
    var bidRates = new BidRates(limits.bidsPerSecond(), selfMade, System::nanoTime);
    api = new Api(config, tokens, bidRates, memory);
  }

  /** Only for a port that has TLS. */
  SslContext certificates() {
    return Objects.requireNonNull(config.tls()).get();
  }

  boolean isOutOfFiles() {
    return sockets.get() >= Capacity.MACHINE.sockets(limits.connections());
  }
}
