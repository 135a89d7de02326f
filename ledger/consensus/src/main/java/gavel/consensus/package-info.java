/**
 * Raft with no threads, clock, sockets or files. Messages and ticks go into a {@link
 * gavel.consensus.Raft}, and what to save, send and apply comes out of its {@code poll()}.
 *
 * <h2>What the host does with each {@link gavel.consensus.Ready}</h2>
 *
 * <ol>
 *   <li>Queue the save, if there is one, behind the earlier ones. Each is written whole or not at
 *       all, and none survives a crash without those before it.
 *   <li>Send the messages at once. Those that depend on a write are not among them: the core holds
 *       them back.
 *   <li>Apply the committed entries in order. They are already synced here.
 *   <li>Answer the confirmed reads, from the state as it is after step 3.
 *   <li>Start streaming a snapshot to each listed peer that is not being sent one.
 * </ol>
 *
 * <p>When a save is synced, first update the witness, then call {@code saved(id)} and poll again.
 * The host may go on stepping, ticking and polling while a sync is under way. Messages may be lost,
 * repeated and reordered.
 *
 * <p>At start-up, fold the saves into a {@link gavel.consensus.SavedState}, and call its {@code
 * distrust()} unless the witness shows that the disk has forgotten no sync.
 *
 * <p>A broken invariant throws {@link java.lang.IllegalStateException}, and must stop the node.
 */
package gavel.consensus;
