"""A client that records what it sends to Gavel and gets back, and a judge of that record."""
