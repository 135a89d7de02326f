-- Rows are only ever added, except that a shard's token rises.

CREATE TABLE bookings (
  number INTEGER PRIMARY KEY,
  id TEXT NOT NULL UNIQUE,
  -- Its own id, or for an adjustment, the id of the settlement that it corrects.
  settlement TEXT NOT NULL,
  sequence INTEGER NOT NULL,
  house TEXT NOT NULL,
  sale TEXT NOT NULL,
  body TEXT NOT NULL
) STRICT;
CREATE INDEX bookings_by_sale ON bookings (house, sale);
CREATE INDEX bookings_by_settlement ON bookings (settlement, sequence);

-- Debits are positive. The postings of one booking sum to zero.
CREATE TABLE postings (
  booking INTEGER NOT NULL REFERENCES bookings,
  line INTEGER NOT NULL,
  account TEXT NOT NULL,
  currency TEXT NOT NULL,
  amount INTEGER NOT NULL,
  PRIMARY KEY (booking, line)
) STRICT, WITHOUT ROWID;

CREATE TABLE fences (shard INTEGER PRIMARY KEY, token INTEGER NOT NULL) STRICT;

-- Bodies that arrived under an id that was booked with another.
CREATE TABLE conflicts (
  number INTEGER PRIMARY KEY,
  id TEXT NOT NULL,
  house TEXT NOT NULL,
  sale TEXT NOT NULL,
  body TEXT NOT NULL,
  UNIQUE (id, body)
) STRICT;

PRAGMA user_version = 1;
