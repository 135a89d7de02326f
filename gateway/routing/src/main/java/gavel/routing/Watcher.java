package gavel.routing;

import com.google.protobuf.ByteString;

/** Follows one topic. */
public interface Watcher {
  /**
   * A committed LotView, never empty. Views can repeat and arrive out of order, and only {@link
   * Router#confirm} shows that one is current: keep the highest version.
   */
  void updated(ByteString view);

  /**
   * An owner has found no view, or no such sale. A view that came meanwhile may be the newer, so
   * only a later {@link Router#confirm} shows that it is gone.
   */
  default void missing() {}

  /** Whether only clients with no token want it, for whom an owner has less room. */
  default boolean isForStrangers() {
    return false;
  }

  /** The owner has gone quiet, so the last view may be out of date. */
  void stale();

  /** Follows {@link #stale}, once an owner's current view has been passed to {@link #updated}. */
  void fresh();
}
