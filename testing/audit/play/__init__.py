"""Makes a record: starts a cluster, plays on it, and breaks it. It judges nothing."""
