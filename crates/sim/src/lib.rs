//! A whole cluster in one thread, under seeded faults.
