/** A process that only shows prices: the gateway's fan-out and sessions, on bare sockets. */
@NullMarked
package gavel.gateway.broadcaster;

import org.jspecify.annotations.NullMarked;
