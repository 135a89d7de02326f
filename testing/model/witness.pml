/*
 * Replica 0's disk can be copied, and later swapped with the copy while the machine stays up. Its
 * witness then decides whether the disk is as proven as it says.
 *
 * Each sync carries a random mark, and the witness holds the last one. Marks never repeat, so all
 * that matters about a disk is whether it contains that mark.
 */

typedef Disk {
  byte term, log, voted, proven;
  byte stamp;
}

Disk spare;
bit copied;
byte stamp = 1;   /* what the disk in use shows to the witness */
byte witness = 1; /* in memory that outlives the process */

/* The witness is updated before anything that depends on the sync is sent. */
inline synced() {
  if
  :: ME == 0 ->
#if defined(WITNESS_INDEX)
     stamp = SIZE(entry[r[0].log].path);
#elif defined(WITNESS_COUNT)
     stamp = stamp + copied;
#else
     stamp = 1; spare.stamp = 0;
#endif
     witness = stamp
  :: else
  fi
}

/* Other shards share the disk, so a count can run far ahead with no change to this replica. */
#ifdef WITNESS_COUNT
#define OTHER_SHARDS_MAY_SYNC (ME == 0 && copied && stamp == 1)
#else
#define OTHER_SHARDS_MAY_SYNC false
#endif
inline syncOtherShards() {
  stamp = 20; witness = 20
}

#define MAY_COPY (ME == 0 && !copied)
inline copyDisk() {
  copied = 1;
  spare.term = r[0].term; spare.log = r[0].log; spare.voted = r[0].voted;
  spare.proven = r[0].proven; spare.stamp = stamp
}

hidden byte held;
#define SWAP(a, b) held = a; a = b; b = held

#define MAY_SWAP (ME == 0 && copied && MAY_FAIL)
inline swapDisk() {
  SWAP(spare.term, r[0].term); SWAP(spare.log, r[0].log); SWAP(spare.voted, r[0].voted);
  SWAP(spare.proven, r[0].proven); SWAP(spare.stamp, stamp);
  if
  :: stamp >= witness
  :: else -> distrust()
  fi
}
